package test

import (
	"fmt"
	"os"
	"path/filepath"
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
	requireFailure(t, c.newAdminCommand("status"), "run `restripe node declare-lost "+strings.Join(absent, " ")+"`")
	c.runAdminCommand(append([]string{"node", "declare-lost"}, absent...)...)
	c.verifyObjects(objects)
}

func TestThreeOldDisksOfTwelveAndSilentHoldersLoseNoWrite(t *testing.T) {
	const repairDelay = 3 * time.Second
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
	for _, name := range c.metadataNames {
		content := fmt.Appendf(nil, `{"format_version":1,"repair_delay_ns":%d}`, repairDelay)
		require.NoError(t, os.WriteFile(filepath.Join(c.getPath(name, ""), "repair-delay.json"), content, 0o600))
	}

	c.startNodes(slices.DeleteFunc(c.listNames(), func(name string) bool { return slices.Contains(holders, name) })...)
	startedAt := time.Now()
	waitUntil(t, "four repair delays have passed", func() bool {
		if err := c.client.VerifyObjects(t.Context(), objects); err != nil {
			require.Equal(t, 503, getStatusCode(err), "%v", err)
		}
		return time.Since(startedAt) > 4*repairDelay
	})
	c.startNodes(holders[0])
	c.verifyObjects(append(objects, c.putObjects("later/", 1)...))
}

func TestTwelveVotersShrinkAndGrowWithTheirServers(t *testing.T) {
	c := startRoleClusterWithRacks(t, 12, 4, "1h")
	objects := c.putObjects("objects/", 1)
	for index, voterCount := range []int{11, 10, 8} {
		c.runAdminCommand("node", "drain", "--wait", c.metadataNames[index])
		c.waitForVoterCount(voterCount)
	}
	c.runAdminCommand(append([]string{"node", "drain", "--cancel"}, c.metadataNames[:3]...)...)
	c.waitForVoterCount(12)

	rack := []string{c.metadataNames[0], c.metadataNames[4], c.metadataNames[8]}
	c.killNodes(rack...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForVoterCount(8)
	objects = append(objects, c.putObjects("later/", 1)...)
	c.startNodes(rack...)
	c.waitForVoterCount(12)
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
