package test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/workload"
)

// Seven servers miss a restore onto the eighth: first in a pause, and then they start again with their replicas.
func TestServersThatMissedARestoreStop(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	objects, backupDirectory := c.putObjects("objects/", 1), filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	restored, former := slices.Concat(c.metadataNames[:1], c.gatewayNames), c.metadataNames[1:]
	c.killNodes(restored...)
	c.waitForStatus("the other servers lead", func(status statusadmin.Status) bool {
		return !slices.ContainsFunc(status.Tablets, func(entry statusadmin.TabletStatus) bool {
			return !slices.Contains(former, entry.Leader)
		})
	})
	c.sendSignal(syscall.SIGSTOP, former...)
	for _, name := range restored {
		node := c.nodes[name]
		node.Seeds = c.listAddresses(restored[:1])
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, "metadata")))
	}
	c.setAdminSeeds(restored[0])
	c.startNodes(restored...)
	c.runAdminCommand("metadata", "restore", backupDirectory)

	c.sendSignal(syscall.SIGCONT, former...)
	for _, name := range former {
		waitUntil(t, name+" exits", func() bool {
			return strings.Contains(c.readLog(name), "restripe: the cluster's metadata has been restored")
		})
	}
	c.killNodes(former...)

	// Only the storage nodes can now tell them.
	c.killNodes(restored...)
	for _, name := range former {
		requireFailure(t, newCommand(t, nil, executable, "server", "--config", c.getPath(name, ".yaml")),
			"are of restore epoch 0, and the cluster is in epoch 1")
	}
	c.startNodes(restored...)
	waitUntil(t, "the restored cluster serves", func() bool {
		return c.client.VerifyObjects(t.Context(), objects) == nil
	})
}

func TestServerThatMissedARestoreStopsAfterLateAnswersOfItsWitnesses(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	backupDirectory, restored, former := filepath.Join(t.TempDir(), "backup"), c.metadataNames[0], c.metadataNames[1]
	c.waitUntilRootFilesList([]string{former}, c.storageNames)
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(slices.Concat(c.metadataNames, c.gatewayNames)...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(restored, ""), "metadata")))
	node := c.nodes[restored]
	node.Seeds = []string{node.Address}
	require.NoError(t, config.WriteFile(c.getPath(restored, ".yaml"), node))
	c.setAdminSeeds(restored)
	c.startNodes(restored)
	c.runAdminCommand("metadata", "restore", backupDirectory, "--risk-losing-writes")
	c.waitForStatus("the restored root has probed the storage nodes", func(status statusadmin.Status) bool {
		return len(status.Problems) == 0
	})
	c.killNodes(restored)

	c.sendSignal(syscall.SIGSTOP, c.storageNames...)
	c.startNodes(former)
	waitUntil(t, "the server runs without its witnesses", func() bool {
		return strings.Contains(c.readLog(former), "witnesses answer")
	})
	c.sendSignal(syscall.SIGCONT, c.storageNames...)
	waitUntil(t, "the server exits", func() bool {
		return strings.Contains(c.readLog(former), "are of restore epoch 0, and the cluster is in epoch 1")
	})
}

// The nodes that do not answer could be running behind a partition.
func TestRestoreRefusesToLeaveAFormerClusterThatCouldServe(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	backupDirectory, restored := filepath.Join(t.TempDir(), "backup"), c.metadataNames[0]
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(slices.Concat(c.metadataNames, c.gatewayNames, c.storageNames[:4])...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(restored, ""), "metadata")))
	c.setAdminSeeds(restored)
	c.startNodes(restored)

	arguments := []string{"metadata", "restore", backupDirectory, "--max-missing-nodes", "4"}
	requireFailure(t, c.newAdminCommand(arguments...), "--risk-losing-writes")
	c.runAdminCommand(append(arguments, "--risk-losing-writes")...)
}

// This is TestEightFormerMembersFormNoSecondRoot, except that all storage nodes miss the change of members.
func TestFormerMembersFormNoSecondRootAmongUnawareWitnesses(t *testing.T) {
	c := startRoleCluster(t, 17, "1h")
	members := c.waitUntilUp().Tablets[0].Members
	c.waitUntilRootFilesList(members, c.storageNames)
	absent, stale := members[:5], members[5:8]
	c.copyDisks(stale...)
	c.killNodes(slices.Concat(absent, c.storageNames)...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForStatus("the root has replaced the absent members", func(status statusadmin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool {
			return slices.Contains(absent, name)
		})
	})
	c.killAllNodes()
	c.revertDisks(stale...)

	c.startNodes(slices.Concat(c.storageNames, members[:8])...)
	c.requireNoRootLeader(members[:8], 15*time.Second)
	for _, name := range c.storageNames {
		require.NotContains(t, c.readLog(name), "registered with the cluster", name)
	}
}

// startFormerCluster restores a cluster without missedNodeCount storage nodes, and deletes the returned objects. Then
// only those nodes run, with the metadata servers and gateways from before the restore. The cluster also has objects of
// otherSizes.
func startFormerCluster(t *testing.T, missedNodeCount int, otherSizes ...int64) (*roleCluster, []workload.Object) {
	c := startRoleCluster(t, 1, "1h")
	// An empty object needs no storage node.
	objects, former := workload.NewObjects("empty/", []int64{0}), slices.Concat(c.metadataNames, c.gatewayNames)
	c.retryWhileUnavailable(func() error {
		return c.client.PutObjects(t.Context(), slices.Concat(objects, workload.NewObjects("other/", otherSizes)))
	})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.copyDisks(former...)
	c.killNodes(slices.Concat(former, c.storageNames[:missedNodeCount])...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(c.metadataNames[0], ""), "metadata")))
	c.startNodes(former...)
	c.runAdminCommand("metadata", "restore", backupDirectory, "--max-missing-nodes", strconv.Itoa(missedNodeCount))
	c.retryWhileUnavailable(func() error { return c.client.DeleteObjects(t.Context(), objects) })

	c.killAllNodes()
	c.revertDisks(former...)
	c.startNodes(slices.Concat(former, c.storageNames[:missedNodeCount])...)
	return c, objects
}

func TestIsolatedFormerClusterServesNothingAfterARestore(t *testing.T) {
	c, objects := startFormerCluster(t, 3)
	c.requireRefusal(objects, "only 6 of 12 witnesses answer")
	c.runAdminCommand("node", "declare-lost", "--risk-losing-writes", c.nodes[c.storageNames[3]].Address)
	c.requireRefusal(objects, "only 3 storage nodes answer")
}

func TestFormerClusterWithAnUndecodableVolumeServesNothingAfterARestore(t *testing.T) {
	c, objects := startFormerCluster(t, 4, 8*mebibyte)
	c.requireRefusal(objects, "only 4 storage nodes are up, which cannot decode all volumes")
}

// requireRefusal reads the deleted objects until the error contains expected. No read may succeed.
func (c *roleCluster) requireRefusal(objects []workload.Object, expected string) {
	t := c.t
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(pollInterval) {
		err := c.client.VerifyObjects(t.Context(), objects)
		require.Error(t, err, "the former cluster serves an object that the restored one has deleted")
		if strings.Contains(err.Error(), expected) {
			return
		}
		require.True(t, time.Now().Before(deadline), "unexpected error: %v", err)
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
	waitUntil(t, "the earlier cluster's storage node is refused", func() bool {
		return strings.Contains(c.readLog(storageNode), "before the latest init")
	})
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
	members := c.waitForStatus("the root has replaced a member", func(status statusadmin.Status) bool {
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
