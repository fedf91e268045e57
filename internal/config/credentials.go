package config

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
)

// AdminName is the holder name of the administrator's credentials.
const AdminName = "admin"

// GetCredentialsPath returns the file in directory to which GenerateCredentials writes the credentials of name.
func GetCredentialsPath(directory, name string) string {
	return filepath.Join(directory, name+".pem")
}

// GenerateCredentials creates a certificate authority and writes one file per node name, then the file of
// AdminName, whose presence marks a complete set. It refuses to replace a complete set. The authority's key is not stored.
func GenerateCredentials(directory string, nodeNames []string) error {
	names := append(slices.Clone(nodeNames), AdminName)
	for index, name := range names {
		if err := validateName("name", name); err != nil {
			return err
		}
		if slices.Contains(names[:index], name) {
			return errkind.Invalid.Errorf("duplicate name %q: node names must be distinct and differ from %q", name, AdminName)
		}
	}
	if _, err := os.Lstat(GetCredentialsPath(directory, AdminName)); err == nil {
		return errkind.Conflict.Errorf("directory %s already holds the credentials of a cluster", directory)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := rpc.NewAuthority()
	if err != nil {
		return err
	}
	for _, name := range names {
		encoded, err := authority.IssueCredentials(name)
		if err != nil {
			return err
		}
		path := GetCredentialsPath(directory, name)
		if err := renameio.WriteFile(path, encoded, 0o600, renameio.IgnoreUmask(), renameio.WithTempDir(directory)); err != nil {
			return err
		}
	}
	return nil
}

// GenerateS3Keys returns a random access key and secret key.
func GenerateS3Keys() (accessKey, secretKey string) {
	return rand.Text()[:20], (rand.Text() + rand.Text())[:40]
}
