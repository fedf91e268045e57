package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

// prepareNineFormerMembers returns a stopped cluster, in which the servers former lack a change of the root's members that all storage nodes have stored.
func prepareNineFormerMembers(t *testing.T) (c *roleCluster, former []string) {
	c = startRoleCluster(t, 17, "1h")
	members := c.waitUntilUp().Tablets[0].Members
	c.waitUntilRootFilesList(members, c.storageNames)
	absent, stale, former := members[:5], members[5:9], members[:9]
	c.copyDisks(stale...)
	c.killNodes(absent...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForStatus("the root has replaced the absent members", func(status admin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool { return slices.Contains(absent, name) })
	})
	waitUntil(t, "the storage nodes have stored the new members", func() bool {
		return !slices.ContainsFunc(c.storageNames, func(name string) bool {
			content, err := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return err != nil || slices.ContainsFunc(c.listAddresses(absent), func(address string) bool { return strings.Contains(string(content), address) })
		})
	})
	c.runAdminCommand("settings", "--repair-delay", "7h")
	c.killAllNodes()
	c.revertDisks(stale...)
	return c, former
}

func TestNineFormerMembersFormNoSecondRoot(t *testing.T) {
	c, former := prepareNineFormerMembers(t)
	c.startNodes(former...)
	waitUntil(t, "status names the witnesses", func() bool {
		_, stderr, _ := captureOutput(c.newAdminCommand("status"))
		require.False(t, c.hasLedRoot(former), "a former member leads a second root")
		return strings.Contains(stderr, "witnesses answer: start the other nodes")
	})

	// A declaration ends the wait for silent witnesses, and one that runs still stops the former members.
	c.startNodes(c.storageNames[0])
	waitUntil(t, "the witness has answered", func() bool { return strings.Contains(c.readLog(former[0]), "only 10 of 28") })
	declaration := c.newAdminCommand("node", "declare-lost", "--risk-losing-writes", c.nodes[c.storageNames[1]].Address)
	requireFailure(t, declaration, "the declaration has reached")
	c.requireNoRootLeader(former, 5*time.Second)
}
