package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/config"
)

// loadMasterKeys creates the master key of a new cluster. It returns none for an existing cluster that has none.
// It fails if a host's directory has a key that the administrator's file lacks, because that key would be overwritten,
// unless the cluster has retired it.
func loadMasterKeys(
	directory string, nodes []config.Server, fetchRing func() (keyring.Ring, error),
) (keyring.MasterKeys, error) {
	if err := config.CreateFirstMasterKey(directory); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, config.MasterKeyFileName)
	masters, err := keyring.ReadMasterKeys(path)
	if err != nil {
		return nil, err
	}
	copyPaths, err := listMasterKeyCopies(directory, nodes)
	if err != nil {
		return nil, err
	}
	fetchRing = sync.OnceValues(fetchRing)
	for _, copyPath := range copyPaths {
		copied, err := keyring.ReadMasterKeys(copyPath)
		if err != nil {
			return nil, err
		}
		for index, key := range copied {
			if masters.HasKey(key.Fingerprint) {
				continue
			}
			missingErr := errkind.Conflict.Errorf("%s lacks master key %s, which %s has", path, key.Fingerprint, copyPath)
			ring, err := fetchRing()
			if err != nil {
				return nil, fmt.Errorf("%w: restore it from that file, or repeat the command once the cluster can confirm "+
					"that the key is retired: %w", missingErr, err)
			}
			// A key that follows the active one may be about to be activated, or a restore has undone its activation.
			active := ring.GetMasterKey()
			if !masters.HasKey(active) || !copied[index+1:].HasKey(active) ||
				slices.Contains(ring.ListMasterKeys(), key.Fingerprint) {
				return nil, fmt.Errorf("%w, and the cluster has not retired: restore it from that file", missingErr)
			}
		}
	}
	return masters, nil
}

// listMasterKeyCopies returns the paths of the copies on the hosts of nodes. The directory of another host is never
// rewritten, and lacks the later keys, so its copy counts only if there is no other.
func listMasterKeyCopies(directory string, nodes []config.Server) ([]string, error) {
	paths, err := fs.Glob(os.DirFS(directory), hostsSubdirectory+"/*/"+config.MasterKeyFileName)
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, node := range nodes {
		isListed[getNodeDirectory(directory, node)] = true
	}
	var listedPaths []string
	for index, path := range paths {
		paths[index] = filepath.Join(directory, path)
		if isListed[filepath.Dir(paths[index])] {
			listedPaths = append(listedPaths, paths[index])
		}
	}
	if len(listedPaths) == 0 {
		return paths, nil
	}
	return listedPaths, nil
}

// writeHostMasterKeys gives masters to the hosts of gateways, and to no others.
func writeHostMasterKeys(directory string, nodes []config.Server, masters keyring.MasterKeys) error {
	if len(masters) == 0 {
		return nil
	}
	needsKeys := map[string]bool{}
	for _, node := range nodes {
		path := filepath.Join(getNodeDirectory(directory, node), config.MasterKeyFileName)
		needsKeys[path] = needsKeys[path] || slices.Contains(node.Roles, config.RoleGateway)
	}
	for path, isNeeded := range needsKeys {
		if isNeeded {
			if err := config.WriteMasterKeys(path, masters); err != nil {
				return err
			}
		} else if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
