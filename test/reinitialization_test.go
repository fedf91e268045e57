package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/config"
)

// waitUntilRootFilesList waits until the root-record file of each of holders has the addresses of all of listed.
func (c *roleCluster) waitUntilRootFilesList(holders, listed []string) {
	c.t.Helper()
	waitUntil(c.t, "the nodes have stored the root's record", func() bool {
		return !slices.ContainsFunc(holders, func(name string) bool {
			content, _ := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return slices.ContainsFunc(c.listAddresses(listed), func(address string) bool { return !strings.Contains(string(content), address) })
		})
	})
}

// initializeAgain creates a new cluster with the same credentials. The nodes keptNames keep their directories, and stay stopped.
func (c *roleCluster) initializeAgain(repairDelay string, keptNames ...string) {
	c.killAllNodes()
	emptied := slices.DeleteFunc(c.listNames(), func(name string) bool { return slices.Contains(keptNames, name) })
	for _, name := range emptied {
		require.NoError(c.t, os.RemoveAll(c.getPath(name, "")))
	}
	c.startNodes(emptied...)
	c.runAdminCommand("init", "--tablets", "1", "--repair-delay", repairDelay)
	c.waitUntilRegistered(emptied...)
}

func (c *roleCluster) waitUntilRegistered(names ...string) {
	c.t.Helper()
	for _, name := range names {
		waitUntil(c.t, name+" has registered", func() bool { return strings.Contains(c.readLog(name), "registered with the cluster") })
	}
}

func TestRestoreEpochOfAnEarlierClusterStopsNoNode(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	backupDirectory, servers := filepath.Join(t.TempDir(), "backup"), slices.Concat(c.metadataNames, c.gatewayNames)
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(servers...)
	storageNode, gateway := c.storageNames[0], c.gatewayNames[0]
	for _, name := range slices.Concat(servers, []string{storageNode}) {
		require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(name, ""), "metadata")))
		require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(name, ""), "root-record")))
	}
	c.startNodes(servers...)
	c.runAdminCommand("metadata", "restore", backupDirectory)
	c.waitUntilUp(c.listNames()...)
	c.waitUntilRootFilesList([]string{storageNode, gateway}, c.metadataNames)

	c.initializeAgain("1h", storageNode, gateway)
	c.startNodes(storageNode)
	waitUntil(t, "the earlier cluster's storage node is refused", func() bool { return strings.Contains(c.readLog(storageNode), "before the latest init") })
	c.startNodes(gateway)
	waitUntil(t, "the earlier cluster's gateway has registered", func() bool {
		for _, name := range servers {
			require.NotContains(t, c.readLog(name), "has been restored", "node %s", name)
		}
		return strings.Contains(c.readLog(gateway), "registered with the cluster")
	})
	c.killNodes(storageNode)
	require.NoError(t, os.RemoveAll(c.getPath(storageNode, "")))
	c.startNodes(storageNode)
	c.waitUntilUp(c.listNames()...)
}

func TestMembersOfAnEarlierClusterBlockNoColdStart(t *testing.T) {
	c := startRoleCluster(t, 13, "3s")
	replaced := c.waitUntilUp().Tablets[0].Members[0]
	c.killNodes(replaced)
	members := c.waitForStatus("the root has replaced a member", func(status admin.Status) bool {
		return status.Tablets[0].CurrentVoterCount == 12 && !slices.Contains(status.Tablets[0].Members, replaced)
	}).Tablets[0].Members
	// The file of a gateway also lists witnesses, so only that of a storage node shows that the record has been sent.
	c.waitUntilRootFilesList(c.storageNames, members)

	c.initializeAgain("3s", c.gatewayNames...)
	c.startNodes(c.gatewayNames...)
	members = c.waitUntilUp(c.listNames()...).Tablets[0].Members
	c.waitUntilRootFilesList(members, c.gatewayNames)
	c.killAllNodes()
	c.startNodes(slices.Concat(c.storageNames, c.gatewayNames, members[2:])...)
	c.waitUntilRegistered(c.gatewayNames...)
}

// The majority of the 21 witnesses needs all nodes that start.
func TestColdStartFindsWitnessesAtTheirNewAddresses(t *testing.T) {
	c := startRoleCluster(t, 10, "3s")
	c.waitUntilRootFilesList(c.metadataNames, c.listNames())
	c.killAllNodes()
	moved := slices.Concat(c.storageNames[:1], c.gatewayNames)
	addresses := c.listAddresses(moved)
	for index, name := range moved {
		node := c.nodes[name]
		node.Address, node.Seeds = addresses[(index+1)%len(addresses)], c.listAddresses(c.metadataNames)
		c.nodes[name] = node
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
	}
	c.startNodes(slices.Concat(moved, c.metadataNames[2:])...)
	c.waitUntilRegistered(moved...)
}
