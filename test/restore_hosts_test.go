package test

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/config"
)

// prepareRestoreOntoNewHost takes a backup, adds the storage node "later", and replaces the only seed by an empty one
// at an address that no running node knows. It returns the arguments of a restore that accepts no missing node.
func prepareRestoreOntoNewHost(t *testing.T) (c *roleCluster, arguments []string) {
	c = startRoleCluster(t, 1, "1h")
	backupDirectory, seed := filepath.Join(t.TempDir(), "backup"), c.metadataNames[0]
	c.runAdminCommand("metadata", "backup", backupDirectory)
	lastPort := int(netip.MustParseAddrPort(c.nodes[seed].Address).Port()) + reservedPortCount - 1

	const name = "later"
	later := c.nodes[c.storageNames[0]]
	later.Name, later.Directory, later.Address = name, c.getPath(name, ""), fmt.Sprint("127.0.0.1:", lastPort)
	later.CredentialsFile = config.GetCredentialsPath(c.directory, name)
	c.nodes[name], c.storageNames = later, append(c.storageNames, name)
	c.setRoles(name, config.RoleStorage)
	c.startNodes(name)
	c.waitUntilRegistered(name)
	waitUntil(t, "another node has stored the later one as a successor", func() bool {
		return slices.ContainsFunc(c.storageNames, func(name string) bool {
			content, _ := os.ReadFile(filepath.Join(c.nodes[name].Directory, "protection.json"))
			return bytes.Contains(content, []byte(later.Address))
		})
	})

	c.killNodes(append([]string{seed}, c.gatewayNames...)...)
	moved := c.nodes[seed]
	moved.Address = fmt.Sprint("127.0.0.1:", lastPort-1)
	c.nodes[seed] = moved
	c.setRoles(seed, config.RoleMetadata)
	c.setAdminSeeds(seed)
	c.replaceDisks(seed)
	c.startNodes(seed)
	return c, []string{
		"metadata", "restore", backupDirectory, "--risk-losing-writes", "--max-missing-nodes", "0", "--json",
	}
}

func TestRestoreOntoANewHostFindsLaterNodes(t *testing.T) {
	c, arguments := prepareRestoreOntoNewHost(t)
	output := c.runAdminCommand(arguments...)
	require.Equal(t, len(c.storageNames)+1, decodeJSON[backup.RestoreReport](t, output).NodeCount)
}

// A release without level 5 stores no successors.
func TestRestoreWithoutSuccessorsFindsLaterNodesInTheDeployment(t *testing.T) {
	c, arguments := prepareRestoreOntoNewHost(t)
	earlierNames := c.storageNames[:len(c.storageNames)-1]
	c.killNodes(earlierNames...)
	for _, name := range earlierNames {
		require.NoError(t, os.RemoveAll(filepath.Join(c.nodes[name].Directory, "protection.json")))
	}
	c.startNodes(earlierNames...)
	hostDirectory := filepath.Join(c.directory, "hosts", "later")
	require.NoError(t, os.MkdirAll(hostDirectory, 0o700))
	require.NoError(t, os.Link(c.getPath("later", ".yaml"), filepath.Join(hostDirectory, "later.yaml")))
	output := c.runAdminCommand(arguments...)
	require.Equal(t, len(c.storageNames)+1, decodeJSON[backup.RestoreReport](t, output).NodeCount)
}
