package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/base/statefile"
	"restripe/internal/config"
)

// retiredKeysFile lists the master keys that a run has removed from the hosts' copies. The copy of a host that was not
// listed then keeps such a key, and lacks the later one that shows its retirement.
var retiredKeysFile = statefile.Format[[]keyring.Fingerprint]{FileName: "retired.json", Version: 1}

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
	if err := requireRetirement(directory, masters, copyPaths, fetchRing); err != nil {
		return nil, err
	}
	return masters, nil
}

// droppedKey is a master key that the copy at copyPath has, and the administrator's file lacks.
type droppedKey struct {
	fingerprint keyring.Fingerprint
	copyPath    string
	// laterKeys follow it in that copy.
	laterKeys keyring.MasterKeys
}

// requireRetirement fails unless the cluster has retired every key of the copies that masters lacks.
func requireRetirement(
	directory string, masters keyring.MasterKeys, copyPaths []string, fetchRing func() (keyring.Ring, error),
) error {
	droppedKeys, err := listDroppedKeys(masters, copyPaths)
	if err != nil || len(droppedKeys) == 0 {
		return err
	}
	newMissingError := func(key droppedKey) error {
		return errkind.Conflict.Errorf("%s lacks master key %s, which %s has",
			filepath.Join(directory, config.MasterKeyFileName), key.fingerprint, key.copyPath)
	}
	ring, err := fetchRing()
	if err != nil {
		return fmt.Errorf("%w: restore it from that file, or repeat the command once the cluster can confirm "+
			"that the key is retired: %w", newMissingError(droppedKeys[0]), err)
	}
	retired, err := retiredKeysFile.Load(vfs.Default, directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	active := ring.GetMasterKey()
	for _, key := range droppedKeys {
		// A key that follows the active one may be about to be activated, or a restore has undone its activation.
		if key.laterKeys.HasKey(active) && !slices.Contains(retired, key.fingerprint) {
			retired = append(retired, key.fingerprint)
		}
	}
	for _, key := range droppedKeys {
		if !masters.HasKey(active) || !slices.Contains(retired, key.fingerprint) ||
			slices.Contains(ring.ListMasterKeys(), key.fingerprint) {
			return fmt.Errorf("%w, and the cluster has not retired: restore it from that file", newMissingError(key))
		}
	}
	return retiredKeysFile.Save(vfs.Default, directory, retired)
}

func listDroppedKeys(masters keyring.MasterKeys, copyPaths []string) ([]droppedKey, error) {
	var droppedKeys []droppedKey
	for _, copyPath := range copyPaths {
		copied, err := keyring.ReadMasterKeys(copyPath)
		if err != nil {
			return nil, err
		}
		for index, key := range copied {
			if !masters.HasKey(key.Fingerprint) {
				droppedKeys = append(droppedKeys, droppedKey{key.Fingerprint, copyPath, copied[index+1:]})
			}
		}
	}
	return droppedKeys, nil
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
