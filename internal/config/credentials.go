package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"restripe/internal/base/errkind"
	"restripe/internal/rpc"
)

const (
	// AdminName is the holder name of the administrator's credentials.
	AdminName = "admin"
	// AdministratorsSubdirectory holds the files of further administrators, within the directory of the authority.
	AdministratorsSubdirectory = "administrators"
	// AuthorityFileName is the file whose key signs the credentials of a cluster.
	AuthorityFileName = "authority.key"
)

// GetCredentialsPath returns the file in directory that holds the credentials of name.
func GetCredentialsPath(directory, name string) string {
	return filepath.Join(directory, name+".pem")
}

// IssueCredentials writes the CredentialsFile of each node, unless it exists and has the node's roles, and then the
// administrator's file in directory. It signs with the authority in directory, which it creates for a new cluster.
func IssueCredentials(directory string, nodes []Server) error {
	issuer, err := loadOrCreateIssuer(directory)
	if err != nil {
		return err
	}
	admin := Server{
		Admin: Admin{CredentialsFile: GetCredentialsPath(directory, AdminName)}, Name: AdminName,
		Roles: []Role{RoleAdmin},
	}
	for _, holder := range append(slices.Clip(nodes), admin) {
		subject := rpc.Holder{Name: holder.Name}
		if existing, err := rpc.LoadCredentials(holder.CredentialsFile); err == nil && existing.GetHolder().Name == holder.Name {
			if slices.Equal(existing.GetRoles(), slices.Sorted(slices.Values(holder.Roles))) {
				continue
			}
			subject = existing.GetHolder()
		}
		if err := issuer.IssueFile(holder.CredentialsFile, subject, holder.Roles...); err != nil {
			return err
		}
	}
	return nil
}

func loadOrCreateIssuer(directory string) (*Issuer, error) {
	issuer, err := LoadIssuer(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return issuer, err
	}
	if _, err := os.Lstat(GetCredentialsPath(directory, AdminName)); err == nil {
		return nil, errkind.NotFound.Errorf("directory %s holds the credentials of a cluster, but not its %s",
			directory, AuthorityFileName)
	}
	authority, err := rpc.NewAuthority()
	if err != nil {
		return nil, err
	}
	if err := writeAuthority(filepath.Join(directory, AuthorityFileName), authority); err != nil {
		return nil, err
	}
	return LoadIssuer(directory)
}

// WriteSecretFile atomically replaces path with a file that only its owner can read.
func WriteSecretFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600, renameio.IgnoreUmask(), renameio.WithTempDir(filepath.Dir(path)))
}
