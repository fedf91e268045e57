package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/rpc"
)

const serverDocument = `seeds: [127.0.0.1:7000]
credentials_file: n00.pem
name: n00
rack: r0
roles: [Storage, metadata]
directory: data
address: 127.0.0.1:7001
capacity: 1048576
`

func writeDocument(t *testing.T, document string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "server.yaml")
	require.NoError(t, os.WriteFile(path, []byte(document), 0o600))
	return path
}

func TestLoadServerAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	path := writeDocument(t, "\ufeff"+strings.ReplaceAll(serverDocument, "\n", "\r\n"))
	expected := Server{
		Admin: Admin{Seeds: []string{"127.0.0.1:7000"}, CredentialsFile: filepath.Join(filepath.Dir(path), "n00.pem")},
		Name:  "n00", Rack: "r0", Cohort: DefaultCohort, Roles: []Role{RoleStorage, RoleMetadata},
		Directory: filepath.Join(filepath.Dir(path), "data"), Address: "127.0.0.1:7001",
		ListenAddress: "127.0.0.1:7001",
		LinkBandwidth: DefaultLinkBandwidth, Capacity: 1 << 20,
	}
	server, err := LoadServer(path)
	require.NoError(t, err)
	require.Equal(t, expected, server)

	admin, err := LoadAdmin(path)
	require.NoError(t, err)
	require.Equal(t, expected.Admin, admin)

	require.NoError(t, WriteFile(path, server))
	server, err = LoadServer(path)
	require.NoError(t, err)
	require.Equal(t, expected, server)
}

func TestLoadServerNamesTheCause(t *testing.T) {
	replaceText := func(original, replacement string) string {
		return strings.Replace(serverDocument, original, replacement, 1)
	}
	for expectedMessage, document := range map[string]string{
		`line 9: unknown key "raks"`:  serverDocument + "raks: 3\n",
		`"name" already defined`:      serverDocument + "name: n01\n",
		"more than one YAML document": serverDocument + "---\nname: n01\n",
		`invalid bandwidth "10"`:      serverDocument + "link_bandwidth: 10\n",
		"does not include gateway":    serverDocument + "s3_address: 127.0.0.1:7002\n",
		"without a port":              serverDocument + "source_address: 127.0.0.1:7002\n",
		`"10.0.0.0/33" is neither`:    serverDocument + "trusted_proxies: [10.0.0.0/33]\n",
		"the file is empty":           "",
		"rack is required":            replaceText("rack: r0\n", ""),
		"s3_address is required":      replaceText("metadata", "gateway"),
		`unknown role "disk"`:         replaceText("metadata", "disk"),
		`invalid name "../n00"`:       replaceText("name: n00", "name: ../n00"),
		`path "~/data" starts with`:   replaceText("directory: data", "directory: ~/data"),
		`path "$DISK" starts with`:    replaceText("directory: data", "directory: $DISK"),
		"wildcard host":               replaceText("127.0.0.1:7001", "0.0.0.0:7001"),
		"expected HOST:PORT":          replaceText("127.0.0.1:7000", "127.0.0.1"),
	} {
		_, err := LoadServer(writeDocument(t, document))
		require.ErrorIs(t, err, errkind.Invalid, expectedMessage)
		require.ErrorContains(t, err, expectedMessage)
		require.NotContains(t, err.Error(), "\n")
	}
}

func TestIssueCredentials(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	newNode := func(name string, roles ...Role) Server {
		return Server{Admin: Admin{CredentialsFile: GetCredentialsPath(directory, name)}, Name: name, Roles: roles}
	}
	require.NoError(t, IssueCredentials(directory, []Server{newNode("n00", RoleStorage)}))
	require.NoError(t,
		IssueCredentials(directory, []Server{newNode("n00", RoleStorage, RoleGateway), newNode("n01", RoleStorage)}))

	clusterIDs := map[string]bool{}
	for name, expectedRoles := range map[string][]Role{
		"n00": {RoleGateway, RoleStorage}, "n01": {RoleStorage}, AdminName: {RoleAdmin},
	} {
		path := GetCredentialsPath(directory, name)
		information, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), information.Mode())
		credentials, err := rpc.LoadCredentials(path)
		require.NoError(t, err)
		require.Equal(t, expectedRoles, credentials.GetRoles())
		clusterIDs[credentials.GetClusterID()] = true
	}
	require.Len(t, clusterIDs, 1)
}

func TestSyntaxErrorNamesPastedCharacters(t *testing.T) {
	_, err := decodeServer([]byte("```yaml\nname: a\n```\n"))
	require.ErrorContains(t, err, "line 1 is a Markdown code fence")
	_, err = decodeServer([]byte("name: a\nrack:\u00a0b\ncohort: c\n"))
	require.ErrorContains(t, err, "line 2 has a no-break space")
}
