package config

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/rpc"
)

func TestIssueCredentialsReplacesCertificateOfOtherNode(t *testing.T) {
	directory := t.TempDir()
	var nodes []Server
	for _, name := range []string{"disk1", "disk2"} {
		admin := Admin{CredentialsFile: GetCredentialsPath(directory, name)}
		nodes = append(nodes, Server{Admin: admin, Name: name, Roles: []Role{RoleStorage}})
	}
	require.NoError(t, IssueCredentials(directory, nodes[:1]))
	encoded, err := os.ReadFile(nodes[0].CredentialsFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(nodes[1].CredentialsFile, encoded, 0o600))
	require.NoError(t, IssueCredentials(directory, nodes))
	first, err := rpc.LoadCredentials(nodes[0].CredentialsFile)
	require.NoError(t, err)
	second, err := rpc.LoadCredentials(nodes[1].CredentialsFile)
	require.NoError(t, err)
	require.NotEqual(t, first.GetSerial(), second.GetSerial())
}

// F1568.
func TestListFilesReturnsEachLinkedFileOnce(t *testing.T) {
	directory, otherDirectory := t.TempDir(), t.TempDir()
	alice := Server{Name: "alice", Roles: []Role{RoleAdmin}}
	alice.CredentialsFile = GetCredentialsPath(filepath.Join(otherDirectory, "people"), alice.Name)
	require.NoError(t, IssueCredentials(directory, []Server{alice}))
	adminPath := GetCredentialsPath(otherDirectory, AdminName)
	require.NoError(t, os.Rename(GetCredentialsPath(directory, AdminName), adminPath))
	for name, target := range map[string]string{
		"admin.pem": adminPath, "second.pem": "admin.pem", "dangling.pem": "missing", "directory.pem": ".",
		AdministratorsSubdirectory: filepath.Dir(alice.CredentialsFile),
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
	issuer, err := LoadIssuer(directory)
	require.NoError(t, err)
	files, err := issuer.ListFiles()
	require.NoError(t, err)
	require.Len(t, files, 2)
	require.Contains(t, files, adminPath)
	require.Contains(t, files, alice.CredentialsFile)
}

// F1569.
func TestReusedNameGetsAFileOfTheCurrentAuthority(t *testing.T) {
	directory := t.TempDir()
	node := Server{Name: "disk1", Roles: []Role{RoleStorage}}
	node.CredentialsFile = GetCredentialsPath(directory, node.Name)
	require.NoError(t, IssueCredentials(directory, []Server{node}))
	issuer, err := LoadIssuer(directory)
	require.NoError(t, err)
	require.NoError(t, issuer.AddSuccessor())
	require.NoError(t, issuer.PromoteSuccessor())
	require.NoError(t, issuer.RemovePredecessor())

	_, err = issuer.ReissueRevokedFile(t.Context(), rpc.NewOSNetwork(nil), node)
	require.NoError(t, err)
	credentials, err := rpc.LoadCredentials(node.CredentialsFile)
	require.NoError(t, err)
	require.Equal(t, issuer.GetCurrentName(), credentials.Describe().Issuer)
	require.Equal(t, []string{issuer.GetCurrentName()}, credentials.Describe().Authorities)
}

// F1635.
func TestListFilesChecksThatALinkedFileCanBeReplaced(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, IssueCredentials(directory, nil))
	adminPath := GetCredentialsPath(directory, AdminName)
	encoded, err := os.ReadFile(adminPath)
	require.NoError(t, err)
	// The name of the temporary file exceeds NAME_MAX, which unlike a permission also applies to root.
	targetPath := filepath.Join(t.TempDir(), strings.Repeat("x", 255))
	require.NoError(t, os.WriteFile(targetPath, encoded, 0o600))
	require.NoError(t, os.Symlink(targetPath, filepath.Join(directory, "admin-backup.pem")))
	issuer, err := LoadIssuer(directory)
	require.NoError(t, err)
	files, err := issuer.ListFiles()
	require.NoError(t, err)
	require.Len(t, files, 1)
	require.Contains(t, files, adminPath)

	require.NoError(t, os.Rename(filepath.Join(directory, "admin-backup.pem"), adminPath))
	_, err = issuer.ListFiles()
	require.ErrorContains(t, err, "cannot replace the target of the symbolic link "+adminPath)
}

// F1680.
func TestListFilesSkipsALinkToAReadOnlyMountPoint(t *testing.T) {
	// The thread has the mount namespace, and ends with the test.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skipf("needs a mount namespace: %v", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		t.Skipf("needs the right to mount: %v", err)
	}
	directory, targetPath := t.TempDir(), filepath.Join(t.TempDir(), "operator.pem")
	require.NoError(t, IssueCredentials(directory, nil))
	encoded, err := os.ReadFile(GetCredentialsPath(directory, AdminName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(targetPath, encoded, 0o600))
	require.NoError(t, os.Symlink(targetPath, filepath.Join(directory, "operator.pem")))
	issuer, err := LoadIssuer(directory)
	require.NoError(t, err)
	files, err := issuer.ListFiles()
	require.NoError(t, err)
	require.Len(t, files, 2)

	if err := unix.Mount(targetPath, targetPath, "", unix.MS_BIND, ""); err != nil {
		t.Skipf("needs a bind mount: %v", err)
	}
	defer func() { require.NoError(t, unix.Unmount(targetPath, 0)) }()
	if err := unix.Mount("", targetPath, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""); err != nil {
		t.Skipf("needs a read-only bind mount: %v", err)
	}
	files, err = issuer.ListFiles()
	require.NoError(t, err)
	require.Len(t, files, 1)
	require.Contains(t, files, GetCredentialsPath(directory, AdminName))
}
