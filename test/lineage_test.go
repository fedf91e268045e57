package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
)

// replaceRootMembers replaces count members of the root tablet, one after another.
func (cluster *testCluster) replaceRootMembers(count int) {
	for range count {
		name := cluster.getStatus().Tablets[0].Leader
		cluster.runAdminCommand("node", "drain", name)
		waitUntil(cluster.t, name+" has left the root", func() bool {
			return !slices.Contains(cluster.getStatus().Tablets[0].Members, name)
		})
		cluster.runAdminCommand("node", "drain", "--cancel", name)
	}
}

// Every node must accept the deletions of the real cluster, whichever part of the lineage it has missed or forgotten.
func TestLineageRefusesNoLegitimateLeader(t *testing.T) {
	cluster := startCluster(t, "--tablets", "2", "--repair-delay", "1h")
	control := cluster.openProcessControl()
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{mebibyte}, 16))
	cluster.runAdminCommand("gc", "--wait")
	backupDirectory, oldDisk := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "disk")
	cluster.runAdminCommand("metadata", "backup", backupDirectory)
	nodes, rootMembers := cluster.readManifest().Nodes, cluster.getStatus().Tablets[0].Members
	absent := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool {
		return !slices.Contains(rootMembers, node.Name)
	})]
	stale := cluster.getManifestNode(rootMembers[0])

	require.NoError(t, control.KillNodes(absent.Name, stale.Name))
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(stale.Directory)))
	require.NoError(t, control.StartNodes(t.Context(), stale.Name))
	cluster.replaceRootMembers(4)
	require.NoError(t, control.KillNodes(stale.Name))
	require.NoError(t, os.RemoveAll(stale.Directory))
	require.NoError(t, os.Rename(oldDisk, stale.Directory))
	cluster.restartNodes([]string{absent.Name, stale.Name})
	cluster.convertAndWait("12+3")
	cluster.runAdminCommand("gc", "--wait")
	require.Empty(t, cluster.getStatus().Warnings)

	// The nodes know tokens that the backup lacks.
	cluster.wipeMetadata()
	cluster.restoreMetadata(backupDirectory)
	cluster.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	cluster.replaceRootMembers(1)
	cluster.verifyObjects(objects)
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), objects))
	cluster.runAdminCommand("gc", "--wait")
	require.Empty(t, listShardFiles(t, nodes...))
	require.Empty(t, cluster.getStatus().Warnings)
}

// Five members and a storage node miss a change of the root's members, and three more members return with disks from
// before it.
func TestEightFormerMembersFormNoSecondRoot(t *testing.T) {
	const repairDelay = 3 * time.Second
	c := startRoleCluster(t, 17, "1h")
	objects, members := c.putObjects("early/", 1), c.waitUntilUp().Tablets[0].Members
	absent, stale := slices.Concat(members[:5], c.storageNames[:1]), members[5:8]
	c.copyDisks(stale...)
	c.killNodes(absent...)
	c.runAdminCommand("settings", "--repair-delay", repairDelay.String())
	newMembers := c.waitForStatus("the root has replaced the absent members", func(status statusadmin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool {
			return slices.Contains(absent, name)
		})
	}).Tablets[0].Members
	waitUntil(t, "a storage node has stored the new members", func() bool {
		content, _ := os.ReadFile(filepath.Join(c.getPath(c.storageNames[1], ""), "root-record"))
		isListed := func(address string) bool { return strings.Contains(string(content), address) }
		return slices.ContainsFunc(c.listAddresses(newMembers), isListed) &&
			!slices.ContainsFunc(c.listAddresses(absent), isListed)
	})
	current := slices.DeleteFunc(slices.Clone(c.metadataNames), func(name string) bool {
		return slices.Contains(absent, name)
	})
	c.killAllNodes()
	c.revertDisks(stale...)

	c.startNodes(slices.Concat(c.storageNames, members[:8])...)
	startedAt := time.Now()
	waitUntil(t, "three repair delays have passed", func() bool {
		for _, name := range members[:8] {
			require.NotContains(t, c.readLog(name), "became the leader", "former member %s", name)
		}
		return time.Since(startedAt) > 3*repairDelay
	})

	c.startNodes(slices.Concat(c.gatewayNames, slices.DeleteFunc(current, func(name string) bool {
		return slices.Contains(stale, name)
	}))...)
	c.waitUntilUp(c.listNames()...)
	c.runAdminCommand("gc", "--wait")
	require.NotContains(t, c.runAdminCommand("status"), "lineage")
	c.verifyObjects(objects)
}

func TestDeclaredLossNeedsNoMajorityOfWitnesses(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	waitUntil(t, "the servers have stored their witnesses", func() bool {
		return !slices.ContainsFunc(c.metadataNames, func(name string) bool {
			content, _ := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return slices.ContainsFunc(c.listAddresses(c.storageNames), func(address string) bool {
				return !strings.Contains(string(content), address)
			})
		})
	})
	c.killAllNodes()
	c.startNodes(c.metadataNames[3:]...)
	c.runAdminCommand(append([]string{
		"node", "declare-lost", "--risk-losing-writes",
	}, c.listAddresses(c.metadataNames[:3])...)...)
}

func TestColdStartAfterAllMetadataServersHaveChangedTheirAddress(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	objects, seeds := c.putObjects("early/", 1), c.listAddresses(c.metadataNames)
	c.killAllNodes()
	for index, name := range c.metadataNames {
		node := c.nodes[name]
		node.Address, node.Seeds = seeds[(index+1)%len(seeds)], seeds
		c.nodes[name] = node
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
	}
	c.startNodes(c.listNames()...)
	c.waitUntilUp(c.listNames()...)
	c.verifyObjects(append(objects, c.putObjects("late/", 1)...))
}

// prepareNineFormerMembers returns a stopped cluster, in which the servers former lack a change of the root's members
// that all storage nodes have stored.
func prepareNineFormerMembers(t *testing.T) (c *roleCluster, former []string) {
	c = startRoleCluster(t, 17, "1h")
	members := c.waitUntilUp().Tablets[0].Members
	c.waitUntilRootFilesList(members, c.storageNames)
	absent, stale, former := members[:5], members[5:9], members[:9]
	c.copyDisks(stale...)
	c.killNodes(absent...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForStatus("the root has replaced the absent members", func(status statusadmin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool {
			return slices.Contains(absent, name)
		})
	})
	waitUntil(t, "the storage nodes have stored the new members", func() bool {
		return !slices.ContainsFunc(c.storageNames, func(name string) bool {
			content, err := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return err != nil || slices.ContainsFunc(c.listAddresses(absent), func(address string) bool {
				return strings.Contains(string(content), address)
			})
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
	waitUntil(t, "the witness has answered", func() bool {
		return strings.Contains(c.readLog(former[0]), "only 10 of 28")
	})
	declaration := c.newAdminCommand("node", "declare-lost", "--risk-losing-writes", c.nodes[c.storageNames[1]].Address)
	requireFailure(t, declaration, "the declaration has reached")
	c.requireNoRootLeader(former, 5*time.Second)
}
