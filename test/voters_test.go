package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/devtools/workload"
)

func (c *roleCluster) waitForVoterCount(voterCount int) {
	c.t.Helper()
	c.waitForStatus(fmt.Sprintf("every tablet has %d voters", voterCount), func(status statusadmin.Status) bool {
		return hasVoterCount(status, voterCount)
	})
}

func TestColdStartWithNineOfTwelveServersNeedsNoDelay(t *testing.T) {
	c := startRoleClusterWithRacks(t, 12, 4, "1h")
	objects := c.putObjects("objects/", 1)
	c.restartWithout(3)
	c.verifyObjects(append(objects, c.putObjects("later/", 1)...))

	absent := c.restartWithout(4)
	requireFailure(t, c.newAdminCommand("status"),
		"run `restripe node declare-lost "+strings.Join(absent, " ")+" --risk-losing-writes`")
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
	c.waitForStatus(fmt.Sprint(names, " are lost"), func(status statusadmin.Status) bool {
		return !slices.ContainsFunc(status.Nodes, func(node statusadmin.NodeStatus) bool {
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
	running := slices.DeleteFunc(slices.Clone(c.metadataNames), func(name string) bool {
		return slices.Contains(rack, name)
	})
	stale, holders, lagging := running[:2], running[2:7], running[7:]
	c.killNodes(stale...)
	for _, name := range stale {
		requireSuccess(t, newCommand(t, nil, "cp", "-a", c.getPath(name, ""), c.getPath(name, ".copy")))
	}
	c.startNodes(stale...)
	c.putObjects("overwritten/", 2)
	c.waitForStatus("9 of 12 voters are current", func(status statusadmin.Status) bool {
		return !slices.ContainsFunc(status.Tablets, func(entry statusadmin.TabletStatus) bool {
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
		waitUntil(t, fmt.Sprintf("every tablet has %d voters", voterCount), func() bool {
			return hasVoterCount(cluster.waitForNodes(), voterCount)
		})
	}
	cluster.verifyFixture(stored)
}

// lagOneDisk commits writes that only the first quorum of metadata servers holds. It kills the others, and gives the
// last one of that quorum an older disk. It returns the latest versions, the servers that still hold them, and the
// stopped ones.
func (c *roleCluster) lagOneDisk() (objects []workload.Object, holders, stopped []string) {
	quorum := len(c.metadataNames)/2 + 1
	stale := c.metadataNames[quorum-1]
	c.putObjects("overwritten/", 1)
	c.copyDisks(stale)
	c.killNodes(c.metadataNames[quorum:]...)
	objects = append(c.putObjects("overwritten/", 2), c.putObjects("added/", 1)...)
	c.killNodes(stale)
	c.revertDisks(stale)
	return objects, c.metadataNames[:quorum-1], c.metadataNames[quorum-1:]
}

func TestOldDiskAndThreePausesLoseNoWrite(t *testing.T) {
	t.Parallel()
	// With 7 servers, the repair delay ends during the pause. With 8, it would change the members before the pause.
	for serverCount, repairDelay := range map[int]string{7: "1s", 8: "1h"} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			c := startRoleCluster(t, serverCount, repairDelay)
			objects, holders, stopped := c.lagOneDisk()
			paused, restarted := holders[:3], holders[3:]
			c.sendSignal(syscall.SIGSTOP, paused...)
			c.killNodes(restarted...)
			c.startNodes(slices.Concat(stopped, restarted)...)
			waitUntil(t, "the gateways answer correctly, or name the paused servers", func() bool {
				err := c.client.VerifyObjects(t.Context(), objects)
				if err == nil {
					return true
				}
				require.Equal(t, 503, getStatusCode(err), "%v", err)
				return strings.Contains(err.Error(), "wait for "+strings.Join(c.listAddresses(paused), ", "))
			})

			c.sendSignal(syscall.SIGCONT, paused...)
			c.waitUntilUp(c.metadataNames...)
			// A restarted gateway reserves blocks anew, which would reuse those of the lost writes.
			c.killNodes(c.gatewayNames[0])
			c.startNodes(c.gatewayNames[0])
			objects = append(objects, c.putObjects("later/", 1)...)
			c.verifyObjects(objects)
			c.killNodes(paused...)
			c.verifyObjects(objects)
		})
	}
}

func TestStatusReportsReplicasThatDivergedAfterAnOverride(t *testing.T) {
	c := startRoleCluster(t, 7, "1h")
	_, holders, stopped := c.lagOneDisk()
	c.killAllNodes()
	c.startNodes(slices.Concat(stopped, c.storageNames, c.gatewayNames)...)
	c.runAdminCommand(append([]string{"node", "declare-lost", "--risk-losing-writes"}, c.listAddresses(holders)...)...)
	c.startNodes(holders...)
	status := c.waitForStatus("the holders of the lost writes have diverged", func(status statusadmin.Status) bool {
		return !slices.ContainsFunc(holders, func(name string) bool {
			return !strings.Contains(strings.Join(status.Problems, "\n"), "tablet 1 on node "+name+" has diverged")
		})
	})
	require.False(t, status.IsHealthy)

	for _, name := range holders {
		c.killNodes(name)
		require.NoError(t, os.Rename(filepath.Join(c.getPath(name, ""), "metadata"), c.getPath(name, ".diverged")))
		c.startNodes(name)
	}
	c.waitUntilUp(holders...)
}

// The former members are a quorum of the membership that they remember, and nobody who knows a later one answers their
// polls.
func TestFormerMembersElectNoSecondLeader(t *testing.T) {
	t.Parallel()
	for tabletID, tabletName := range []string{"root", "object tablet"} {
		t.Run(tabletName, func(t *testing.T) {
			c := startRoleClusterWithRacks(t, 39, 3, "3s")
			objects := c.putObjects("early/", 1)
			members := c.waitForReplacement(tabletID)
			former, retired := members[:len(members)/2+1], members[len(members)/2+1:]
			intact, stale := former[:4], former[4:]
			c.copyDisks(stale...)
			require.ElementsMatch(t, members, c.waitForReplacement(tabletID))

			c.killNodes(intact...)
			c.waitForReplacement(tabletID, intact...)
			c.runAdminCommand(append([]string{"node", "drain", "--wait"}, retired...)...)
			c.runAdminCommand(append([]string{"node", "remove"}, retired...)...)
			c.killNodes(slices.Concat(retired, stale)...)
			c.waitForReplacement(tabletID, members...)
			objects = append(objects, c.putObjects("late/", 1)...)

			c.revertDisks(stale...)
			c.startNodes(former...)
			waitUntil(t, "the former members have deleted their replicas", func() bool {
				deletedCount := 0
				for _, name := range former {
					require.NotContains(t, c.readLog(name), "became the leader", "former member %s", name)
					if strings.Contains(c.readLog(name), "deleted the replica") {
						deletedCount++
					}
				}
				return deletedCount == len(former)
			})

			// None of these seeds has a replica any more, and some are gone.
			c.setAdminSeeds(members...)
			c.killNodes(c.gatewayNames[0], c.storageNames[0])
			c.startNodes(c.gatewayNames[0], c.storageNames[0])
			c.waitUntilUp(slices.Concat(former, c.storageNames)...)
			c.runAdminCommand("gc", "--wait")
			c.verifyObjects(objects)

			removed := newCommand(t, nil, executable, "server", "--config", c.getPath(retired[0], ".yaml"))
			_, log, _ := captureOutput(removed)
			require.Equal(t, 3, removed.ProcessState.ExitCode(), log)
			require.NotContains(t, log, "became the leader")
		})
	}
}

// The root has other servers than the object tablet, so it keeps its record of the change.
func TestTabletThatHasLostAChangeOfMembersServesNoOldData(t *testing.T) {
	c := startRoleClusterWithRacks(t, 27, 3, "1h")
	members := c.waitForStatus("balancing has moved the object tablet off the root's servers",
		func(status statusadmin.Status) bool {
			return status.IsHealthy && len(status.Tablets[0].Members) == 12 && len(status.Tablets[1].Members) == 12 &&
				!slices.ContainsFunc(status.Tablets[1].Members, func(name string) bool {
					return slices.Contains(status.Tablets[0].Members, name)
				})
		}).Tablets[1].Members
	// An empty object has no shard that garbage collection could free.
	kept, deleted := workload.NewObjects("kept/", []int64{mebibyte}), workload.NewObjects("deleted/", []int64{0})
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(t.Context(), slices.Concat(kept, deleted)) })
	drained, stale := members[0], members[1:]
	c.copyDisks(stale...)
	c.runAdminCommand("node", "drain", "--wait", drained)
	current := c.waitUntilUp().Tablets[1].Members
	c.retryWhileUnavailable(func() error { return c.client.DeleteObjects(t.Context(), deleted) })

	stopped := slices.Concat(current, []string{drained})
	c.killNodes(stopped...)
	c.revertDisks(stale...)
	c.startNodes(stale...)
	waitUntil(t, "the servers with old disks have a map", func() bool {
		return !slices.ContainsFunc(stale, func(name string) bool {
			return !strings.Contains(c.readLog(name), "registered with the cluster")
		})
	})
	status := c.waitForStatus("the root refuses the tablet's leader", func(status statusadmin.Status) bool {
		return slices.ContainsFunc(status.Outages, func(outage string) bool {
			return strings.Contains(outage, "lineage") || strings.Contains(outage, "has lost the change of its members")
		})
	})
	// A gateway ignores a leader with an older membership until its first call has timed out.
	waitUntil(t, "a gateway reaches the leader", func() bool {
		err := c.client.VerifyObjects(t.Context(), deleted)
		require.Error(t, err, "the tablet serves a deleted object")
		return strings.Contains(err.Error(), "has lost the change of its members")
	})
	require.Error(t, c.client.DeleteObjects(t.Context(), kept), "the tablet acknowledges a write")
	require.Contains(t, fmt.Sprint(status.Outages), "take a new backup and restore it")
	require.Negative(t, status.MinFaultTolerance)

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(slices.DeleteFunc(slices.Concat(c.metadataNames, c.gatewayNames), func(name string) bool {
		return c.processes[name] == nil
	})...)
	for _, name := range c.metadataNames {
		require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(name, ""), "metadata")))
	}
	c.startNodes(slices.Concat(c.metadataNames, c.gatewayNames)...)
	c.runAdminCommand("metadata", "restore", backupDirectory)
	c.retryWhileUnavailable(func() error { return c.client.VerifyObjects(t.Context(), kept) })
}
