package tablet

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

func TestNewLeaderAwaitsSlowVotersBeforeItRefusesGrowth(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var firstMembers atomic.Pointer[[]Member]
	c := startCluster(t, 5, 5, HostOptions{OnLeadership: func(_ context.Context, leader *Leader) { firstMembers.Store(new(leader.ListMembers())) }})
	_, followers := c.waitForCurrentMembers()
	isResumed := make(chan struct{})
	defer close(isResumed)
	for _, node := range followers[2:] {
		node.interceptSyncs(func() error {
			<-isResumed
			return nil
		})
	}
	firstMembers.Store(nil)
	waitUntil(t, "another voter leads", func() bool {
		if node, leader := c.findLeader(); leader != nil && firstMembers.Load() == nil {
			_ = leader.TransferLeadership(t.Context(), followers[slices.IndexFunc(followers, func(other *testNode) bool { return other != node })].peer.ID)
		}
		return firstMembers.Load() != nil
	})
	isLow := func(id topology.NodeID) bool { return id == followers[1].peer.ID }
	require.NoError(t, CheckVoterSpace(*firstMembers.Load(), isLow))
	waitUntil(t, "the leader refuses growth, since its quorum still needs the low voter", func() bool {
		_, leader := c.findLeader()
		return leader != nil && CheckVoterSpace(leader.ListMembers(), isLow) != nil
	})
}
