package config

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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
