package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
)

// lagOneDisk commits writes that only the first quorum of metadata servers holds. It kills the others, and gives the last
// one of that quorum an older disk. It returns the latest versions, the servers that still hold them, and the stopped ones.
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
	status := c.waitForStatus("the holders of the lost writes have diverged", func(status admin.Status) bool {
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

// waitForReplacement returns the members of a tablet once they exclude names, and no server has two replicas that could move.
func (c *roleCluster) waitForReplacement(tabletID int, names ...string) []string {
	c.t.Helper()
	return c.waitForStatus(fmt.Sprint(names, " are replaced"), func(status admin.Status) bool {
		excluded := slices.Concat(names, status.Tablets[1-tabletID].Members)
		return status.IsHealthy && !slices.ContainsFunc(status.Tablets[tabletID].Members, func(name string) bool { return slices.Contains(excluded, name) })
	}).Tablets[tabletID].Members
}

// The former members are a quorum of the membership that they remember, and nobody who knows a later one answers their polls.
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
