package tablet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
)

func TestSlowLeaderCostsTwoProbesPerRound(t *testing.T) {
	t.Parallel()
	const memberCount = 12
	credentials := rpctest.NewCredentials(t)
	var probeCounts [memberCount]atomic.Int64
	var members []topology.Peer
	var router *Router
	for index := range memberCount {
		endpoint := startScriptedMember(t, credentials, topology.NodeID(index+1), func(context.Context, callRequest) callReply {
			probeCounts[index].Add(1)
			if index > 0 {
				return callReply{Membership: Membership{Index: 1}}
			}
			return callReply{IsLeader: true, Leader: topology.Peer{ID: 1}}
		})
		members, router = append(members, endpoint.Peer), NewRouter(endpoint.Client, nil)
	}
	r := router.getRoute(testTablet)
	r.membership, r.waiterCount = Membership{Index: 1, Peers: members}, 1
	r.confirmLeader(path{node: members[0]}, callReply{})
	r.probes[r.target.path] = &probeState{result: resultLeader}
	for range memberCount - 1 {
		r.mutex.Lock()
		r.leaderRepliedAt = time.Now().Add(-time.Hour)
		r.mutex.Unlock()
		r.startProbeRound(nil, false)
		waitUntil(t, "all probes have ended", func() bool {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			return !r.mayFindLeader()
		})
	}
	require.EqualValues(t, memberCount-1, probeCounts[0].Load())
	for index := 1; index < memberCount; index++ {
		require.EqualValues(t, 1, probeCounts[index].Load(), "member %d", index+1)
	}
}
