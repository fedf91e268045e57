package tablet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
)

func TestOnlyLastingDelaysCountAsSlowness(t *testing.T) {
	var meter loadMeter
	recordDelays := func(tickCount int, delays ...time.Duration) hostLoad {
		for tick := range tickCount {
			meter.recordDelay(delays[tick%len(delays)], replica.TickInterval)
		}
		return meter.load
	}
	healthy, busy := recordDelays(600, time.Millisecond), hostLoad{LeaderCount: 2}
	require.True(t, busy.isBusierThan(healthy))
	require.False(t, hostLoad{LeaderCount: 1}.isBusierThan(healthy))
	require.False(t, recordDelays(1, time.Minute).isSlowerThan(healthy), "one pause")
	slow := recordDelays(20, 0, 80*time.Millisecond)
	require.True(t, slow.isSlowerThan(healthy))
	require.False(t, slow.isSlowerThan(slow))
	require.False(t, busy.isBusierThan(recordDelays(100, 0)), "a host that was slow 10 s ago")
}

func TestHandoverSkipsUnsuitableMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 4, HostOptions{MayLead: func(id topology.NodeID) bool { return id != 2 }})
	c.nodes[2].host.HandOverLeaders()
	// A handover can lapse on a starved machine, and an election can have any result.
	waitUntil(t, "node 4 leads", func() bool {
		node, _ := c.findLeader()
		if node != nil && node != c.nodes[3] {
			node.host.HandOverLeaders()
		}
		return node == c.nodes[3]
	})
	leaders := c.nodes[3].host.listLeaders()
	c.nodes[0].host.HandOverLeaders()
	c.nodes[3].host.transferLeaders(t.Context(), leaders, func(hostLoad) bool { return true }, func(_ *Leader, successor topology.Peer) {
		t.Errorf("node %s is the successor, although 1 and 3 are stopping and 2 may not lead", successor.ID)
	})
}

func TestRefusedConnectionsAreEvidenceOfAStoppedPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, HostOptions{})
	require.False(t, c.nodes[0].host.isRefusingConnections(c.peers[1]))
	c.crashNodes(c.nodes[1])
	waitUntil(t, "node 2 refuses connections", func() bool { return c.nodes[0].host.isRefusingConnections(c.peers[1]) })
}
