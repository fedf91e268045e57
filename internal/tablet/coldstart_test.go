package tablet

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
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
	c := startCluster(t, 6, 3, HostOptions{GetRecordedMembership: func(ID) (Membership, error) { return *recorded.Load(), nil }})
	c.requireCall(incrementMethod, "key", 1)
	requireTrue(c, changeMembersMethod, c.peers[3:])
	_, leader := c.waitForLeader()
	recorded.Store(new(leader.GetMembership()))
	waitUntil(t, "the former member has deleted its replica", func() bool { return len(c.nodes[0].host.ListTablets()) == 0 })
	c.router = routing.NewRouter(c.client, func(ID) []topology.Peer { return []topology.Peer{{Address: c.peers[0].Address}} })
	c.requireCall(incrementMethod, "key", 2)
}
