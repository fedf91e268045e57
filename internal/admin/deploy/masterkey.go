package deploy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/config"
)

// loadMasterKeys creates the master key of a new cluster. It returns none for an existing cluster that has none.
// It fails if a host's directory has a key that the administrator's file lacks, because that key would be overwritten.
func loadMasterKeys(directory string) (keyring.MasterKeys, error) {
	if err := config.CreateFirstMasterKey(directory); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, config.MasterKeyFileName)
	masters, err := keyring.ReadMasterKeys(path)
	if err != nil {
		return nil, err
	}
	copyPaths, err := fs.Glob(os.DirFS(directory), hostsSubdirectory+"/*/"+config.MasterKeyFileName)
	if err != nil {
		return nil, err
	}
	for _, copyPath := range copyPaths {
		copyPath = filepath.Join(directory, copyPath)
		copied, err := keyring.ReadMasterKeys(copyPath)
		if err != nil {
			return nil, err
		}
		for _, key := range copied {
			if !masters.HasKey(key.Fingerprint) {
				return nil, errkind.Conflict.Errorf("%s lacks master key %s, which %s has: restore it from that file",
					path, key.Fingerprint, copyPath)
			}
		}
	}
	return masters, nil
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
