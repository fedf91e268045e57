package test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/config"
)

func TestRestoreOntoANewHostFindsLaterNodes(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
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
	waitUntil(t, "another node has stored the join", func() bool {
		content, err := os.ReadFile(filepath.Join(c.nodes[c.storageNames[0]].Directory, "protection.json"))
		return err == nil && regexp.MustCompile(fmt.Sprintf(`"storage_join_count": ?%d\b`, len(c.storageNames))).Match(content)
	})

	c.killNodes(append([]string{seed}, c.gatewayNames...)...)
	moved := c.nodes[seed]
	moved.Address = fmt.Sprint("127.0.0.1:", lastPort-1)
	c.nodes[seed] = moved
	c.setRoles(seed, config.RoleMetadata)
	c.setAdminSeeds(seed)
	c.replaceDisks(seed)
	c.startNodes(seed)
	arguments := []string{"metadata", "restore", backupDirectory, "--risk-losing-writes", "--max-missing-nodes", "0", "--json"}
	requireFailure(t, c.newAdminCommand(arguments...), "1 of the storage nodes that joined after the backup")

	hostDirectory := filepath.Join(c.directory, "hosts", name)
	require.NoError(t, os.MkdirAll(hostDirectory, 0o700))
	require.NoError(t, os.Link(c.getPath(name, ".yaml"), filepath.Join(hostDirectory, name+".yaml")))
	output := c.runAdminCommand(arguments...)
	require.Equal(t, len(c.storageNames)+1, decodeJSON[backup.RestoreReport](t, output).NodeCount)
}
