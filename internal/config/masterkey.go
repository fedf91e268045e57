package config

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"restripe/internal/base/keyring"
)

// MasterKeyFileName is the default name of the file with a cluster's master keys.
const MasterKeyFileName = "master.key"

// GetMasterKeyFile applies the default to MasterKeyFile.
func (admin Admin) GetMasterKeyFile() string {
	return cmp.Or(admin.MasterKeyFile, filepath.Join(filepath.Dir(admin.CredentialsFile), MasterKeyFileName))
}

// AddMasterKey appends a new key to the file at path, which it creates if necessary.
func AddMasterKey(path string) (keyring.MasterKey, error) {
	keys, err := keyring.ReadMasterKeys(path)
	if err != nil {
		return keyring.MasterKey{}, err
	}
	keys = append(keys, keyring.GenerateMasterKey())
	return keys.GetNewest(), WriteMasterKeys(path, keys)
}

// WriteMasterKeys returns once the file and its name are durable.
func WriteMasterKeys(path string, keys keyring.MasterKeys) error {
	if err := WriteSecretFile(path, keys.EncodeFile()); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}

// CreateFirstMasterKey creates the master key file in a directory that does not hold the credentials of a cluster yet.
func CreateFirstMasterKey(directory string) error {
	path := filepath.Join(directory, MasterKeyFileName)
	for _, existing := range []string{
		path, filepath.Join(directory, AuthorityFileName), GetCredentialsPath(directory, AdminName),
	} {
		if _, err := os.Lstat(existing); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_, err := AddMasterKey(path)
	return err
}
