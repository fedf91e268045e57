package routing

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/wire"
)

const (
	testTablet     wire.ID = 7
	scriptedMethod         = "scripted"
)

// startScriptedMember serves wire.CallMethod with answer in place of a host.
func startScriptedMember(
	t *testing.T, credentials *rpc.Credentials, id topology.NodeID,
	answer func(context.Context, wire.CallRequest) wire.CallReply,
) *rpctest.Endpoint {
	endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id})
	wire.CallMethod.Handle(endpoint.Server, func(ctx context.Context, request wire.CallRequest) (wire.CallReply, error) {
		return answer(ctx, request), nil
	})
	return endpoint
}

func TestExpiredRequestIsRestampedOnlyIfNeverApplied(t *testing.T) {
	t.Parallel()
	callScript := func(dispositions ...wire.Disposition) (baseIndexes []uint64, err error) {
		requests := make(chan uint64, maxAttemptCount)
		endpoint := startScriptedMember(
			t,
			rpctest.NewCredentials(t),
			1,
			func(_ context.Context, request wire.CallRequest) wire.CallReply {
				reply := wire.CallReply{IsLeader: true, Leader: topology.Peer{ID: 1}, Term: 1, Body: []byte{0}}
				if request.Method != "" {
					reply.Disposition = dispositions[len(requests)]
					requests <- request.Request.BaseIndex
				}
				reply.Applied = 100 + uint64(len(requests))
				return reply
			},
		)
		router := NewRouter(endpoint.Client, func(wire.ID) []topology.Peer { return []topology.Peer{endpoint.Peer} })
		_, err = Call[int64](t.Context(), router, testTablet, scriptedMethod, "")
		for range len(requests) {
			baseIndexes = append(baseIndexes, <-requests)
		}
		return baseIndexes, err
	}
	baseIndexes, err := callScript(wire.DispositionExpired, wire.DispositionAnswered)
	require.NoError(t, err)
	require.Equal(t, []uint64{100, 101}, baseIndexes)

	baseIndexes, err = callScript(wire.DispositionInterrupted, wire.DispositionExpired)
	require.ErrorIs(t, err, ErrUnknownOutcome)
	require.Equal(t, []uint64{100, 100}, baseIndexes)
}

func TestOutcomeOfARetriedRequestIsNotReleased(t *testing.T) {
	t.Parallel()
	requests, releases := make(chan kv.RequestID, 3), make(chan []kv.RequestID, 3)
	endpoint := startScriptedMember(
		t,
		rpctest.NewCredentials(t),
		1,
		func(_ context.Context, request wire.CallRequest) wire.CallReply {
			reply := wire.CallReply{
				IsLeader:    true,
				Leader:      topology.Peer{ID: 1},
				Term:        1,
				Applied:     1,
				Body:        []byte{0},
				Disposition: wire.DispositionAnswered,
				HasOutcome:  true,
			}
			switch request.Method {
			case wire.ReleaseMethod:
				ids, _ := codec.Decode[[]kv.RequestID](request.Body)
				releases <- ids
				reply.HasOutcome = false
			case scriptedMethod:
				requests <- request.Request
				if len(requests) == 1 {
					reply.Disposition = wire.DispositionInterrupted
				}
			}
			return reply
		},
	)
	router := NewRouter(endpoint.Client, func(wire.ID) []topology.Peer { return []topology.Peer{endpoint.Peer} })
	for range 2 {
		_, err := Call[int64](t.Context(), router, testTablet, scriptedMethod, "")
		require.NoError(t, err)
	}
	require.Equal(t, <-requests, <-requests, "the first call is sent twice")
	require.Equal(t, []kv.RequestID{<-requests}, <-releases)
}
