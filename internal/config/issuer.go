package config

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"restripe/internal/base/statefile"
	"restripe/internal/rpc"
)

// A rotation moves the successor from nextFileName to AuthorityFileName, and its predecessor to previousFileName.
// Each change of these files is one rename or removal, and every credentials file follows from them, so an interrupted
// step can be repeated.
const (
	nextFileName     = "authority-next.key"
	previousFileName = "authority-previous.key"
)

// Issuer is the directory with a cluster's authority.
type Issuer struct {
	directory string
	// next and previous are nil outside their steps of a rotation.
	current, next, previous *rpc.Authority
}

// LoadIssuer fails with fs.ErrNotExist if directory lacks AuthorityFileName.
func LoadIssuer(directory string) (*Issuer, error) {
	issuer := &Issuer{directory: directory}
	for name, authority := range map[string]**rpc.Authority{
		AuthorityFileName: &issuer.current, nextFileName: &issuer.next, previousFileName: &issuer.previous,
	} {
		path := filepath.Join(directory, name)
		encoded, err := statefile.ReadText(path)
		if errors.Is(err, fs.ErrNotExist) && name != AuthorityFileName {
			continue
		}
		if err == nil {
			*authority, err = rpc.ParseAuthority(encoded)
		}
		if err != nil {
			return nil, fmt.Errorf("authority file %s: %w", path, err)
		}
	}
	// A promotion was interrupted after its first write.
	if issuer.previous != nil && issuer.previous.GetName() == issuer.current.GetName() {
		issuer.previous = nil
	}
	return issuer, nil
}

func writeAuthority(path string, authority *rpc.Authority) error {
	encoded, err := authority.Encode()
	if err != nil {
		return err
	}
	if err := WriteSecretFile(path, encoded); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetClusterID identifies the cluster of the authority.
func (issuer *Issuer) GetClusterID() string { return issuer.current.GetClusterID() }

// GetCurrentName names the authority that signs.
func (issuer *Issuer) GetCurrentName() string { return issuer.current.GetName() }

// GetNextName names the successor between AddSuccessor and PromoteSuccessor, and is otherwise empty.
func (issuer *Issuer) GetNextName() string {
	if issuer.next == nil {
		return ""
	}
	return issuer.next.GetName()
}

// HasPredecessor is true between PromoteSuccessor and RemovePredecessor.
func (issuer *Issuer) HasPredecessor() bool { return issuer.previous != nil }

func (issuer *Issuer) listAuthorities() (authorities []*rpc.Authority) {
	for _, authority := range []*rpc.Authority{issuer.current, issuer.next, issuer.previous} {
		if authority != nil {
			authorities = append(authorities, authority)
		}
	}
	return authorities
}

// IssueFile writes new credentials to path.
func (issuer *Issuer) IssueFile(path string, holder rpc.Holder, roles ...Role) error {
	credentials, err := issuer.issueCredentials(holder, roles)
	if err != nil {
		return err
	}
	return issuer.writeFile(path, credentials)
}

// IssueUnrevokedFile is IssueFile for the first generation, from that of holder on, that no server at seeds refuses.
func (issuer *Issuer) IssueUnrevokedFile(
	ctx context.Context, dialer rpc.Dialer, seeds []string, path string, holder rpc.Holder, roles ...Role,
) error {
	for ; ; holder.Generation++ {
		credentials, err := issuer.issueCredentials(holder, roles)
		if err != nil {
			return err
		}
		isRevoked, _ := rpc.IsRevokedBySeeds(ctx, dialer, credentials, seeds)
		if err := ctx.Err(); err != nil {
			return err
		}
		if !isRevoked {
			return issuer.writeFile(path, credentials)
		}
	}
}

// ReissueRevokedFile replaces the CredentialsFile of node if one of its seeds refuses that as revoked. hasAnswer is
// false if no seed has answered, so the file may be revoked.
func (issuer *Issuer) ReissueRevokedFile(ctx context.Context, dialer rpc.Dialer, node Server) (hasAnswer bool, err error) {
	credentials, err := rpc.LoadCredentials(node.CredentialsFile)
	if err != nil {
		return false, err
	}
	// A rotation skips a revoked file, and no seed completes a handshake with one of a former authority.
	if err := issuer.UpdateFile(node.CredentialsFile, credentials); err != nil {
		return false, err
	}
	if credentials, err = rpc.LoadCredentials(node.CredentialsFile); err != nil {
		return false, err
	}
	isRevoked, hasAnswer := rpc.IsRevokedBySeeds(ctx, dialer, credentials, node.Seeds)
	if !isRevoked {
		return hasAnswer, ctx.Err()
	}
	return true, issuer.IssueUnrevokedFile(ctx, dialer, node.Seeds, node.CredentialsFile, credentials.GetHolder(),
		node.Roles...)
}

// issueCredentials returns credentials that trust all authorities of the directory.
func (issuer *Issuer) issueCredentials(holder rpc.Holder, roles []Role) (*rpc.Credentials, error) {
	encoded, err := issuer.current.IssueToHolder(holder, roles...)
	if err != nil {
		return nil, err
	}
	credentials, err := rpc.ParseCredentials(encoded)
	if err != nil {
		return nil, err
	}
	if encoded, err = rpc.ReplaceAuthorities(credentials, issuer.listAuthorities()); err != nil {
		return nil, err
	}
	return rpc.ParseCredentials(encoded)
}

func (issuer *Issuer) writeFile(path string, credentials *rpc.Credentials) error {
	encoded, err := rpc.ReplaceAuthorities(credentials, issuer.listAuthorities())
	if err != nil {
		return err
	}
	return WriteSecretFile(path, encoded)
}

// ListFiles returns the credentials of the cluster in the directory and below it, by a path without symbolic links. It
// follows the links to files, but of those to directories only the directory itself and AdministratorsSubdirectory.
// A linked file that cannot be replaced is an error if the link has its holder's name. Any other is a copy, and omitted.
func (issuer *Issuer) ListFiles() (map[string]*rpc.Credentials, error) {
	directory, err := filepath.Abs(issuer.directory)
	if err != nil {
		return nil, err
	}
	files := map[string]*rpc.Credentials{}
	if err := issuer.collectFiles(directory, files); err != nil {
		return nil, err
	}
	directory = filepath.Join(directory, AdministratorsSubdirectory)
	if info, err := os.Stat(directory); err == nil && info.IsDir() {
		return files, issuer.collectFiles(directory, files)
	}
	return files, nil
}

func (issuer *Issuer) collectFiles(directory string, files map[string]*rpc.Credentials) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".pem" {
			return err
		}
		path, encoded, err := readRegularFile(filepath.Join(directory, name))
		// The directory may hold other PEM files, such as the certificate of the gateways, or an unreadable link to it.
		credentials, parseErr := rpc.ParseCredentials(encoded)
		isOfCluster := parseErr == nil && credentials.GetClusterID() == issuer.GetClusterID()
		if entry.Type().IsRegular() {
			if isOfCluster {
				files[path] = credentials
			}
			return err
		}
		if !isOfCluster {
			return nil
		}
		if err := checkReplacement(path); err == nil {
			files[path] = credentials
		} else if entry.Name() == GetCredentialsPath("", credentials.GetHolder().Name) {
			return fmt.Errorf("cannot replace the target of the symbolic link %s: %w; make its directory writable, "+
				"or put a copy of the file in place of the link", filepath.Join(directory, name), err)
		}
		return nil
	})
}

// checkReplacement fails if WriteSecretFile could not create its temporary file for path, or if path is mounted read-only.
func checkReplacement(path string) error {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) == nil && status.Flags&unix.ST_RDONLY != 0 {
		return fmt.Errorf("%s: %w", path, unix.EROFS)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	return file.Cleanup()
}

// readRegularFile resolves the symbolic links in path. content is nil for any other kind of file.
func readRegularFile(path string) (resolvedPath string, content []byte, err error) {
	resolvedPath, err = filepath.EvalSymlinks(path)
	if err != nil {
		return "", nil, err
	}
	if info, err := os.Stat(resolvedPath); err != nil || !info.Mode().IsRegular() {
		return "", nil, err
	}
	content, err = statefile.ReadText(resolvedPath)
	return resolvedPath, content, err
}

// UpdateFile gives the credentials at path the directory's authorities, and a certificate of the one that signs.
func (issuer *Issuer) UpdateFile(path string, credentials *rpc.Credentials) error {
	if holder := credentials.Describe(); holder.Issuer != issuer.GetCurrentName() {
		return issuer.IssueFile(path, credentials.GetHolder(), holder.Roles...)
	}
	return issuer.writeFile(path, credentials)
}

// AddSuccessor creates the next authority, unless it exists. It requires that there is no predecessor.
func (issuer *Issuer) AddSuccessor() error {
	if issuer.next != nil {
		return nil
	}
	successor, err := issuer.current.NewSuccessor()
	if err != nil {
		return err
	}
	issuer.next = successor
	return writeAuthority(filepath.Join(issuer.directory, nextFileName), successor)
}

// PromoteSuccessor makes the next authority sign, and keeps the current one trusted. It requires a successor.
func (issuer *Issuer) PromoteSuccessor() error {
	if err := writeAuthority(filepath.Join(issuer.directory, previousFileName), issuer.current); err != nil {
		return err
	}
	err := os.Rename(filepath.Join(issuer.directory, nextFileName), filepath.Join(issuer.directory, AuthorityFileName))
	if err != nil {
		return err
	}
	issuer.previous, issuer.current, issuer.next = issuer.current, issuer.next, nil
	return syncDirectory(issuer.directory)
}

// RemovePredecessor deletes the previous authority, if there is one.
func (issuer *Issuer) RemovePredecessor() error {
	if issuer.previous == nil {
		return nil
	}
	if err := os.Remove(filepath.Join(issuer.directory, previousFileName)); err != nil {
		return err
	}
	issuer.previous = nil
	return syncDirectory(issuer.directory)
}
