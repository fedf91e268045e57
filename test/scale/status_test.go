package scale

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// TestStatusOfLargeCluster has enough nodes and tablets for status to use the published summaries.
func TestStatusOfLargeCluster(t *testing.T) {
	options := clusterOptions{
		rackCount: 8, storageNodesPerRack: 8, cohortCount: 2, serverCount: 16, serverCoreCount: 1, tabletCount: 28,
	}
	c := &controlPlane{
		scaleCluster: startCluster(t, options), volumeCount: 56,
		volumeCountsByRack: make([]atomic.Int64, options.rackCount),
	}

	// The import stops and restarts all metadata servers. A volume is audited only if the epoch of one of its nodes
	// rises.
	storageNodes := c.client.GetMap().ListNodes(cluster.Node.IsUpStorage)
	require.Len(t, storageNodes, c.rackCount*c.storageNodesPerRack)
	c.importVolumes()
	c.runAsAdmin("cold-start-s", c.waitUntilHealthy)
	for _, node := range storageNodes {
		require.Equal(t, node.Epoch, c.client.GetMap().Nodes[node.ID].Epoch, node.Name)
	}
	status := c.waitForStatus(func(status *statusadmin.Status) bool { return len(status.Problems) == 0 })
	require.Equal(t, c.volumeCount, status.VolumeCount)
	require.Len(t, status.Tablets, 1+c.tabletCount)

	c.requireStatusWithoutDelegate()

	// Servers that are late cause no outage until the failure detector has confirmed that they are down.
	_, lateServers := c.selectQuorumVictims()
	c.signalProcesses(syscall.SIGSTOP, lateServers)
	late := c.measureStatus("late-status-s")
	c.signalProcesses(syscall.SIGCONT, lateServers)
	if !slices.ContainsFunc(late.Nodes, func(node statusadmin.NodeStatus) bool { return node.State != "up" }) {
		require.Equal(t, status.Outages, late.Outages)
		require.False(t, late.IsFaultToleranceKnown)
		require.GreaterOrEqual(t, late.MinFaultTolerance, 0)
	}
	require.False(t, late.IsHealthy)
	require.Positive(t, late.StaleTabletCount)
	require.Equal(t, status.LogicalBytes, late.LogicalBytes)
	c.waitForStatus(func(status *statusadmin.Status) bool { return len(status.Problems) == 0 })

	// Every status that follows the death of a node has a problem, whether or not the map and the summaries reflect it
	// yet.
	c.singleNode.killNodes()
	c.waitForStatus(func(status *statusadmin.Status) bool {
		require.NotEmpty(t, status.Problems)
		return status.RepairVolumeCount > 0
	})

	id, victims := c.selectQuorumVictims()
	for _, victim := range victims {
		victim.killNodes()
	}
	status = c.waitForStatus(func(status *statusadmin.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool {
			namesAllVictims := !slices.ContainsFunc(victims, func(victim *process) bool {
				return !strings.Contains(problem, victim.nodes[0].Name)
			})
			return strings.HasPrefix(problem, fmt.Sprintf("tablet %d has no quorum without", id)) && namesAllVictims
		})
	})
	require.Negative(t, status.MinFaultTolerance)
	require.Positive(t, status.UnavailableTabletCount)
	require.GreaterOrEqual(t, status.StaleTabletCount, status.UnavailableTabletCount)
	require.Positive(t, status.StaleSeconds)
	require.Equal(t, c.volumeCount, status.VolumeCount)
}

// requireStatusWithoutDelegate pauses a server just before each status, until one finds no other node late.
func (c *controlPlane) requireStatusWithoutDelegate() {
	clusterMap := c.client.GetMap()
	index := slices.IndexFunc(c.servers, func(server *process) bool {
		return !clusterMap.Tablets[metadata.RootTablet].HasMember(findNode(clusterMap, server).ID)
	})
	delegate := c.servers[index : index+1]
	expected := fmt.Sprintf("node %s did not answer in time", delegate[0].nodes[0].Name)
	c.runAsAdmin("delegate-status-s", func(ctx context.Context, client *admin.Client) error {
		return waitUntil(ctx, func() (bool, error) {
			c.signalProcesses(syscall.SIGSTOP, delegate)
			status, err := client.GetStatus(ctx)
			c.signalProcesses(syscall.SIGCONT, delegate)
			c.waitForStatus(func(status *statusadmin.Status) bool { return len(status.Problems) == 0 })
			return err == nil && slices.Contains(status.Unknowns, expected), err
		})
	})
}

func (c *scaleCluster) signalProcesses(signal syscall.Signal, processes []*process) {
	for _, target := range processes {
		require.NoError(c.tb, target.command.Process.Signal(signal))
	}
}

// waitForStatus returns the first status for which isExpected holds.
func (c *scaleCluster) waitForStatus(isExpected func(*statusadmin.Status) bool) (status *statusadmin.Status) {
	c.runAsAdmin("status-wait-s", func(ctx context.Context, client *admin.Client) error {
		return waitUntil(ctx, func() (isDone bool, err error) {
			status, err = client.GetStatus(ctx)
			return err == nil && isExpected(status), err
		})
	})
	return status
}

// selectQuorumVictims returns an object tablet and half of its servers, of which at most 3 are members of the root.
func (c *scaleCluster) selectQuorumVictims() (tablet.ID, []*process) {
	clusterMap, err := c.client.SyncMap(c.tb.Context())
	require.NoError(c.tb, err)
	for _, id := range clusterMap.ListObjectTablets() {
		var rootServers, otherServers []*process
		for _, server := range c.servers {
			switch node := findNode(clusterMap, server); {
			case !clusterMap.Tablets[id].HasMember(node.ID):
			case clusterMap.Tablets[metadata.RootTablet].HasMember(node.ID):
				rootServers = append(rootServers, server)
			default:
				otherServers = append(otherServers, server)
			}
		}
		if len(otherServers) > 0 {
			return id, append(otherServers, rootServers...)[:6]
		}
	}
	require.FailNow(c.tb, "no tablet has a member outside the root")
	return 0, nil
}
