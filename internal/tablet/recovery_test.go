package tablet

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/routing"
)

// declareLost sends each of running a declaration that names lost.
func (c *testCluster) declareLost(running, lost []*testNode) {
	var declaration LossDeclaration
	for _, node := range lost {
		declaration.Addresses = append(declaration.Addresses, node.peer.Address)
	}
	for _, node := range running {
		_, err := DeclareLost(c.t.Context(), c.client, node.peer, declaration)
		require.NoError(c.t, err)
	}
}

func TestRouterFindsTheLeaderThroughAFormerMember(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var recorded atomic.Pointer[Membership]
	recorded.Store(&Membership{})
	c := startCluster(
		t, 6, 3, HostOptions{GetRecordedMembership: func(ID) (Membership, error) { return *recorded.Load(), nil }},
	)
	c.requireCall(incrementMethod, "key", 1)
	requireTrue(c, changeMembersMethod, c.peers[3:])
	_, leader := c.waitForLeader()
	recorded.Store(new(leader.GetMembership()))
	waitUntil(
		t, "the former member has deleted its replica", func() bool { return len(c.nodes[0].host.ListTablets()) == 0 },
	)
	c.router = routing.NewRouter(
		c.client, func(ID) []topology.Peer { return []topology.Peer{{Address: c.peers[0].Address}} },
	)
	c.requireCall(incrementMethod, "key", 2)
}

func TestColdStartWithServersThatRunWithEmptyDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, changeNode := range map[string]func(*testCluster, *testNode){
		"new node IDs":       func(_ *testCluster, node *testNode) { node.peer.ID += 100 },
		"lost restore epoch": func(c *testCluster, _ *testNode) { c.options.GetRestoreEpoch = nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 8, 8, HostOptions{GetRestoreEpoch: func() uint32 { return 1 }})
			c.incrementRange("key", 1, 1)
			c.waitForCurrentMembers()
			c.crashNodes(c.nodes...)
			formerID := c.nodes[7].peer.ID
			for index, node := range c.nodes {
				if index >= 6 {
					node.disk = vfs.NewCrashableMem()
					changeNode(c, node)
				}
				c.startNode(node)
			}
			// Another node at a voter's address shows nothing about that voter's disk.
			if c.nodes[7].peer.ID != formerID {
				c.declareLost(c.nodes[:6], c.nodes[6:])
			}
			c.waitForLeader()
			c.incrementRange("key", 2, 2)
		})
	}
}

func TestColdStartAtNewAddressesDoesNotWaitForEmptiedServers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 10, 10, HostOptions{})
	c.incrementRange("key", 1, 1)
	c.waitForCurrentMembers()
	c.crashNodes(c.nodes...)
	var seeds []topology.Peer
	for index, node := range c.nodes {
		if index >= 8 {
			node.disk, node.peer.ID = vfs.NewCrashableMem(), node.peer.ID+100
		}
		node.endpoint = rpctest.StartEndpoint(
			t, c.credentials, topology.Peer{ID: node.peer.ID, Address: newLoopbackAddress()},
		)
		node.peer, seeds = node.endpoint.Peer, append(seeds, node.endpoint.Peer)
	}
	c.options.ListAddresses = func(id topology.NodeID) []string {
		if index := slices.IndexFunc(seeds, func(seed topology.Peer) bool { return seed.ID == id }); index >= 0 {
			return []string{seeds[index].Address}
		}
		return nil
	}
	for _, node := range c.nodes {
		c.startHost(node)
	}
	c.waitForLeader()
	c.router = routing.NewRouter(c.client, func(ID) []topology.Peer { return seeds })
	c.incrementRange("key", 2, 2)
}

func TestQuorumThatNeedsAMovedMemberConfirmsReadsAndTheTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	c.requireCall(incrementMethod, "key", 1)
	unmoved, followers := c.waitForCurrentMembers()
	moved := followers[0]
	c.crashNodes(moved)
	moved.peer.Address = newLoopbackAddress()
	c.startNode(moved)
	c.waitForCurrentMembers()
	c.crashNodes(followers[1])
	for name, confirm := range map[string]func(*Leader, context.Context) error{
		"a read": (*Leader).ConfirmRead, "the time": (*Leader).confirmTime,
	} {
		waitUntil(t, "a leader that has not moved confirms "+name, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			node, leader := c.findLeader()
			if node == moved {
				_ = leader.TransferLeadership(ctx, unmoved.peer.ID)
			}
			return leader != nil && node != moved && confirm(leader, ctx) == nil
		})
	}
}
