package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"restripe/internal/base/keyring"
	"restripe/internal/base/statefile"
)

// MasterKeyFileName is the default name of the file with a cluster's master keys.
const MasterKeyFileName = "master.key"

// GetMasterKeyFile applies the default to MasterKeyFile.
func (admin Admin) GetMasterKeyFile() string {
	return cmp.Or(admin.MasterKeyFile, filepath.Join(filepath.Dir(admin.CredentialsFile), MasterKeyFileName))
}

// AddMasterKey appends a new key to the file at path, which it creates if necessary. It keeps the file's text, and a
// symbolic link to it.
func AddMasterKey(path string) (keyring.MasterKey, error) {
	key := keyring.GenerateMasterKey()
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return key, WriteMasterKeys(path, keyring.MasterKeys{key})
	}
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return key, fmt.Errorf("find the master key file: %w", err)
	}
	if _, err := keyring.ReadMasterKeys(path); err != nil {
		return key, err
	}
	content, err := statefile.ReadText(path)
	if err != nil {
		return key, err
	}
	if !bytes.HasSuffix(content, []byte("\n")) {
		content = append(content, '\n')
	}
	return key, writeMasterKeyFile(path, key.AppendLine(content))
}

// WriteMasterKeys returns once the file and its name are durable.
func WriteMasterKeys(path string, keys keyring.MasterKeys) error {
	return writeMasterKeyFile(path, keys.EncodeFile())
}

func writeMasterKeyFile(path string, content []byte) error {
	if err := WriteSecretFile(path, content); err != nil {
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
