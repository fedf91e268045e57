package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
)

func (c *roleCluster) waitForVoterCount(voterCount int) {
	c.t.Helper()
	c.waitForStatus(fmt.Sprintf("every tablet has %d voters", voterCount), func(status admin.Status) bool { return hasVoterCount(status, voterCount) })
}

func TestColdStartWithNineOfTwelveServersNeedsNoDelay(t *testing.T) {
	c := startRoleClusterWithRacks(t, 12, 4, "1h")
	objects := c.putObjects("objects/", 1)
	c.restartWithout(3)
	c.verifyObjects(append(objects, c.putObjects("later/", 1)...))

	absent := c.restartWithout(4)
	requireFailure(t, c.newAdminCommand("status"), "run `restripe node declare-lost "+strings.Join(absent, " ")+" --risk-losing-writes`")
	c.runAdminCommand(append([]string{"node", "declare-lost", "--risk-losing-writes"}, absent...)...)
	c.verifyObjects(objects)
}

func TestThreeOldDisksOfTwelveAndSilentHoldersLoseNoWrite(t *testing.T) {
	const silenceDuration = 12 * time.Second
	c := startRoleCluster(t, 12, "1h")
	members := c.waitUntilUp().Tablets[1].Members
	quorum := len(members)/2 + 1
	stale, holders, lagging := members[:3], members[3:quorum], members[quorum:]
	c.putObjects("overwritten/", 1)
	c.copyDisks(stale...)
	c.killNodes(lagging...)
	objects := append(c.putObjects("overwritten/", 2), c.putObjects("added/", 1)...)
	c.killAllNodes()
	c.revertDisks(stale...)

	c.startNodes(slices.DeleteFunc(c.listNames(), func(name string) bool { return slices.Contains(holders, name) })...)
	startedAt := time.Now()
	waitUntil(t, "silenceDuration has passed", func() bool {
		if err := c.client.VerifyObjects(t.Context(), objects); err != nil {
			require.Equal(t, 503, getStatusCode(err), "%v", err)
		}
		return time.Since(startedAt) > silenceDuration
	})
	c.startNodes(holders[0])
	c.verifyObjects(append(objects, c.putObjects("later/", 1)...))
}

func TestTwelveVotersShrinkAndGrowWithTheirServers(t *testing.T) {
	c := startRoleClusterWithRacks(t, 12, 4, "1h")
	objects := c.putObjects("objects/", 1)
	for index, voterCount := range []int{11, 10, 9} {
		c.runAdminCommand("node", "drain", "--wait", c.metadataNames[index])
		c.waitForVoterCount(voterCount)
	}
	c.runAdminCommand(append([]string{"node", "drain", "--cancel"}, c.metadataNames[:3]...)...)
	c.waitForVoterCount(12)

	rack := []string{c.metadataNames[0], c.metadataNames[4], c.metadataNames[8]}
	c.killNodes(rack...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitUntilLost(rack...)
	objects = append(objects, c.putObjects("later/", 1)...)
	c.startNodes(rack...)
	c.waitForVoterCount(12)
	c.verifyObjects(objects)
}

func (c *roleCluster) waitUntilLost(names ...string) {
	c.t.Helper()
	c.waitForStatus(fmt.Sprint(names, " are lost"), func(status admin.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool {
			return slices.Contains(names, node.Name) && node.State != "lost"
		})
	})
}

// Only 2 disks are rolled back. All other faults are kills.
func TestTwoOldDisksOfTwelveServersLoseNoWriteAfterARackOutage(t *testing.T) {
	c := startRoleClusterWithRacks(t, 12, 4, "1h")
	c.putObjects("overwritten/", 1)
	rack := []string{c.metadataNames[0], c.metadataNames[4], c.metadataNames[8]}
	c.killNodes(rack...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitUntilLost(rack...)
	running := slices.DeleteFunc(slices.Clone(c.metadataNames), func(name string) bool { return slices.Contains(rack, name) })
	stale, holders, lagging := running[:2], running[2:7], running[7:]
	c.killNodes(stale...)
	for _, name := range stale {
		requireSuccess(t, newCommand(t, nil, "cp", "-a", c.getPath(name, ""), c.getPath(name, ".copy")))
	}
	c.startNodes(stale...)
	c.putObjects("overwritten/", 2)
	c.waitForStatus("9 of 12 voters are current", func(status admin.Status) bool {
		return !slices.ContainsFunc(status.Tablets, func(entry admin.TabletStatus) bool {
			return entry.CurrentVoterCount != 9 || len(entry.Members) != 12
		})
	})
	c.killNodes(lagging...)
	objects := c.putObjects("overwritten/", 3)
	c.killAllNodes()
	c.revertDisks(stale...)

	c.startNodes(slices.Concat(rack, stale, lagging, c.storageNames, c.gatewayNames)...)
	for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(pollInterval) {
		err := c.client.VerifyObjects(t.Context(), objects)
		require.Equal(t, 503, getStatusCode(err), "%v", err)
	}
	c.startNodes(holders[:2]...)
	c.verifyObjects(objects)
}

func TestClusterOfFormat2GrowsToTwelveVoters(t *testing.T) {
	acquireClusterSlot(t)
	stored, cluster := readArchive[fixture](t, "testdata/cluster-v2.gob.gz"), newFixtureCluster(t)
	cluster.extractFixture(stored)
	cluster.startNodes()
	cluster.waitForNodes()
	for _, voterCount := range []int{8, 12} {
		cluster.addMetadataServers(voterCount - 1 - (len(cluster.nodes) - fixtureNodeCount))
		waitUntil(t, fmt.Sprintf("every tablet has %d voters", voterCount), func() bool { return hasVoterCount(cluster.waitForNodes(), voterCount) })
	}
	cluster.verifyFixture(stored)
}
