package routing

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

func TestSlowLeaderCostsTwoProbesPerRound(t *testing.T) {
	t.Parallel()
	const memberCount = 12
	credentials := rpctest.NewCredentials(t)
	var probeCounts [memberCount]atomic.Int64
	var members []topology.Peer
	var router *Router
	for index := range memberCount {
		endpoint := startScriptedMember(t, credentials, topology.NodeID(index+1), func(context.Context, wire.CallRequest) wire.CallReply {
			probeCounts[index].Add(1)
			if index > 0 {
				return wire.CallReply{Membership: replica.Membership{Index: 1}}
			}
			return wire.CallReply{IsLeader: true, Leader: topology.Peer{ID: 1}}
		})
		members, router = append(members, endpoint.Peer), NewRouter(endpoint.Client, nil)
	}
	r := router.getRoute(testTablet)
	r.membership, r.waiterCount = replica.Membership{Index: 1, Peers: members}, 1
	r.confirmLeader(path{node: members[0]}, wire.CallReply{})
	r.probes[r.target.path] = &probeState{result: resultLeader}
	for range memberCount - 1 {
		r.mutex.Lock()
		r.leaderRepliedAt = time.Now().Add(-time.Hour)
		r.mutex.Unlock()
		r.startProbeRound(nil, false)
		require.Eventually(t, func() bool {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return !r.mayFindLeader()
		}, 30*time.Second, 5*time.Millisecond, "all probes have ended")
	}
	require.EqualValues(t, memberCount-1, probeCounts[0].Load())
	for index := 1; index < memberCount; index++ {
		require.EqualValues(t, 1, probeCounts[index].Load(), "member %d", index+1)
	}
}
