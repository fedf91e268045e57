package tablet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
)

func TestAnsweredRequestsLeaveNoOutcome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.incrementRange("key", 1, 20)
	_, leader := c.waitForLeader()
	waitUntil(t, "only the counter remains", func() bool {
		byteCount, err := leader.GetByteCount()
		return err == nil && byteCount == int64(len("ukey")+8+8)
	})
}

func TestOutcomeOfARetriedRequestIsNotReleased(t *testing.T) {
	t.Parallel()
	requests, releases := make(chan RequestID, 3), make(chan []RequestID, 3)
	endpoint := startScriptedMember(t, rpctest.NewCredentials(t), 1, func(_ context.Context, request callRequest) callReply {
		reply := callReply{IsLeader: true, Leader: topology.Peer{ID: 1}, Term: 1, Applied: 1, Body: []byte{0}, Disposition: dispositionAnswered, HasOutcome: true}
		switch request.Method {
		case string(releaseMethod):
			ids, _ := codec.Decode[[]RequestID](request.Body)
			releases <- ids
			reply.HasOutcome = false
		case string(scriptedMethod):
			if requests <- request.Request; len(requests) == 1 {
				reply.Disposition = dispositionInterrupted
			}
		}
		return reply
	})
	router := NewRouter(endpoint.Client, func(ID) []topology.Peer { return []topology.Peer{endpoint.Peer} })
	for range 2 {
		_, err := scriptedMethod.Call(t.Context(), router, testTablet, "")
		require.NoError(t, err)
	}
	require.Equal(t, <-requests, <-requests, "the first call is sent twice")
	require.Equal(t, []RequestID{<-requests}, <-releases)
}
