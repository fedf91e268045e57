package deploy

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"restripe/internal/config"
)

// ListStorageAddresses returns the addresses of the storage nodes whose files WriteFiles has written to directory. Any
// other directory has none.
func ListStorageAddresses(directory string) (addresses []string, err error) {
	paths, err := fs.Glob(os.DirFS(directory), hostsSubdirectory+"/*/*"+configSuffix)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		node, err := config.LoadServer(filepath.Join(directory, path))
		if err != nil {
			return nil, err
		}
		if slices.Contains(node.Roles, config.RoleStorage) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses, nil
}
