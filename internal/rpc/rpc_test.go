package rpc_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/rpc/rpctest"
)

const testMethod = rpc.Method[string, string]("test")

func startEndpoints(t testing.TB) (client, server *rpctest.Endpoint) {
	credentials := rpctest.NewCredentials(t)
	return rpctest.StartEndpoint(
			t,
			credentials,
			topology.Peer{ID: 1},
		), rpctest.StartEndpoint(
			t, credentials, topology.Peer{ID: 2},
		)
}

// handleEcho responds with the request message and payload, and returns the number of calls so far.
func handleEcho(server *rpctest.Endpoint) *atomic.Int64 {
	var callCount atomic.Int64
	testMethod.HandleStream(
		server.Server,
		func(_ context.Context, request string, payload io.Reader, respond rpc.Responder[string]) error {
			callCount.Add(1)
			received, err := io.ReadAll(payload)
			if err != nil {
				return err
			}
			return respond(request, rpc.NewPayload(received))
		},
	)
	return &callCount
}

func exchangePayloads(
	ctx context.Context, client, server *rpctest.Endpoint, payload io.Reader,
) (received []byte, err error) {
	_, err = testMethod.CallStream(
		ctx,
		client.Client,
		server.Peer,
		"",
		payload,
		func(_ string, body io.Reader) (err error) {
			received, err = io.ReadAll(body)
			return err
		},
	)
	return received, err
}

func TestPayloadsRoundTrip(t *testing.T) {
	client, server := startEndpoints(t)
	handleEcho(server)
	for _, size := range []int{0, 1, 4104, 16 << 10, 256<<10 - 5, 256 << 10, 3<<20 + 1} {
		expected := make([]byte, size)
		rand.Read(expected)
		for _, payload := range []io.Reader{
			rpc.NewPayload(expected[:size/3], nil, expected[size/3:]),
			iotest.HalfReader(bytes.NewReader(expected)),
		} {
			received, err := exchangePayloads(t.Context(), client, server, payload)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, received), "payload of %d bytes differs", size)
		}
	}
}

func TestForeignAuthorityIsRefused(t *testing.T) {
	_, server := startEndpoints(t)
	foreignClient, _ := startEndpoints(t)
	callCount := handleEcho(server)
	_, err := testMethod.Call(t.Context(), foreignClient.Client, server.Peer, "")
	require.ErrorIs(t, err, rpc.ErrTransport)
	require.ErrorContains(t, err, "unknown authority")
	require.Zero(t, callCount.Load())
}

func TestUndeliveredCalls(t *testing.T) {
	client, server := startEndpoints(t)
	callCount := handleEcho(server)
	requireNotDelivered := func(_ string, err error) {
		require.ErrorIs(t, err, rpc.ErrNotDelivered)
		require.Equal(t, errkind.Unavailable, errkind.GetKind(err))
		require.Zero(t, callCount.Load())
	}
	requireNotDelivered(
		testMethod.Call(t.Context(), client.Client, topology.Peer{ID: 3, Address: server.Peer.Address}, ""),
	)
	requireNotDelivered(rpc.Method[string, string]("unknown").Call(t.Context(), client.Client, server.Peer, ""))
	response, err := testMethod.Call(t.Context(), client.Client, topology.Peer{Address: server.Peer.Address}, "any node")
	require.NoError(t, err)
	require.Equal(t, "any node", response)
}

func TestErrorKindsCrossTheWire(t *testing.T) {
	client, server := startEndpoints(t)
	testMethod.HandleStream(
		server.Server,
		func(_ context.Context, kind string, _ io.Reader, _ rpc.Responder[string]) error {
			return errkind.Kind(kind).Errorf("handler failed")
		},
	)
	for _, kind := range []errkind.Kind{errkind.Corrupt, errkind.NoSpace, errkind.Unavailable, "custom", ""} {
		// The handler leaves this payload unread.
		_, err := testMethod.CallStream(
			t.Context(), client.Client, server.Peer, string(kind), rpc.NewPayload(make([]byte, 4<<20)), nil,
		)
		require.EqualError(t, err, "handler failed")
		require.Equal(t, kind, errkind.GetKind(err))
		require.NotErrorIs(t, err, rpc.ErrTransport)
	}
	_, err := rpc.Method[int, string](testMethod).Call(t.Context(), client.Client, server.Peer, 1)
	require.Equal(t, errkind.Invalid, errkind.GetKind(err))
}

func TestAbortedResponsePayloadIsNotCleanEOF(t *testing.T) {
	for _, size := range []int{0, 10, 1 << 20} {
		client, server := startEndpoints(t)
		testMethod.HandleStream(
			server.Server,
			func(_ context.Context, _ string, _ io.Reader, respond rpc.Responder[string]) error {
				return errors.Join(respond("", rpc.NewPayload(make([]byte, size))), errkind.Corrupt)
			},
		)
		_, err := exchangePayloads(t.Context(), client, server, nil)
		require.ErrorIs(t, err, rpc.ErrTransport)
		require.NotErrorIs(t, err, rpc.ErrNotDelivered)
	}
}

func TestAbortedRequestPayloadIsNotCleanEOF(t *testing.T) {
	client, server := startEndpoints(t)
	handlerResult := make(chan error, 1)
	testMethod.HandleStream(
		server.Server,
		func(_ context.Context, _ string, payload io.Reader, _ rpc.Responder[string]) error {
			_, err := io.ReadAll(payload)
			handlerResult <- err
			return err
		},
	)
	payload := io.MultiReader(rpc.NewPayload(make([]byte, 16<<20)), iotest.ErrReader(errors.New("source failed")))
	_, err := exchangePayloads(t.Context(), client, server, payload)
	require.ErrorContains(t, err, "source failed")
	require.Error(t, <-handlerResult)
}

// observedReader is an endless payload that records reads after the call has returned.
type observedReader struct{ hasReturned, wasReadLate atomic.Bool }

func (reader *observedReader) Read(buffer []byte) (int, error) {
	if reader.hasReturned.Load() {
		reader.wasReadLate.Store(true)
	}
	return len(buffer), nil
}

func TestPayloadIsNotReadAfterReturn(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	client, server := startEndpoints(t)
	testMethod.HandleStream(
		server.Server,
		func(_ context.Context, _ string, _ io.Reader, respond rpc.Responder[string]) error {
			return respond("", nil)
		},
	)
	var payloads [200]observedReader
	reusedBuffer := make([]byte, 2<<20)
	for index := range payloads {
		// The early response races with the upload, so either outcome is valid.
		_, _ = exchangePayloads(t.Context(), client, server, &payloads[index])
		payloads[index].hasReturned.Store(true)
		// The race detector reports a late read of this buffer.
		_, _ = exchangePayloads(t.Context(), client, server, rpc.NewPayload(reusedBuffer))
		clear(reusedBuffer)
	}
	server.Close()
	for index := range payloads {
		require.False(t, payloads[index].wasReadLate.Load(), "call %d", index)
	}
}

func TestCancellationReachesHandler(t *testing.T) {
	client, server := startEndpoints(t)
	ctx, cancel := context.WithCancel(t.Context())
	handlerResult := make(chan error, 1)
	testMethod.Handle(server.Server, func(handlerContext context.Context, _ string) (string, error) {
		cancel()
		<-handlerContext.Done()
		handlerResult <- handlerContext.Err()
		return "", handlerContext.Err()
	})
	_, err := testMethod.Call(ctx, client.Client, server.Peer, "")
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, <-handlerResult, context.Canceled)
}

func TestClassReachesHandler(t *testing.T) {
	client, server := startEndpoints(t)
	testMethod.Handle(
		server.Server, func(ctx context.Context, _ string) (string, error) { return qos.GetClass(ctx).String(), nil },
	)
	for class := range qos.ClassCount {
		response, err := testMethod.Call(qos.WithClass(t.Context(), class), client.Client, server.Peer, "")
		require.NoError(t, err)
		require.Equal(t, class.String(), response)
	}
}

func TestSocketBytesAreCountedByClass(t *testing.T) {
	const payloadSize = 4 << 20
	client, server := startEndpoints(t)
	handleEcho(server)
	_, err := exchangePayloads(
		qos.WithClass(t.Context(), qos.ClassConversion), client, server, rpc.NewPayload(make([]byte, payloadSize)),
	)
	require.NoError(t, err)
	// A sender counts after its system call, so only the receivers' counts are final here.
	for _, meter := range []*rpc.Meter{client.Meter, server.Meter} {
		sent, received := meter.GetByteCounts(qos.ClassConversion)
		require.Greater(t, received, int64(payloadSize))
		require.InEpsilon(t, payloadSize, received, 0.005)
		require.InEpsilon(t, payloadSize, sent, 0.1)
		sent, received = meter.GetByteCounts(qos.ClassClient)
		require.Zero(t, sent+received)
	}
}

func TestRestartedPeerFailsNoCall(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	client, peer := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}), topology.Peer{ID: 2}
	for range 3 {
		server := rpctest.StartEndpoint(t, credentials, peer)
		peer = server.Peer
		handleEcho(server)
		_, err := testMethod.Call(t.Context(), client.Client, peer, "")
		require.NoError(t, err)
		server.Close()
	}
}

// Handlers stop reading at any point, so their answers cross offers and credits.
func TestEarlyAnswersKeepConnectionsConsistent(t *testing.T) {
	client, server := startEndpoints(t)
	client.Meter.SetLimit(qos.ClassRepair, 20<<20)
	server.Meter.SetLimit(qos.ClassRepair, 10<<20)
	expected := make([]byte, 200_000)
	rand.Read(expected)
	method := rpc.Method[int, int]("prefix")
	method.HandleStream(
		server.Server,
		func(_ context.Context, length int, payload io.Reader, respond rpc.Responder[int]) error {
			prefix := make([]byte, length)
			if _, err := io.ReadFull(payload, prefix); err != nil {
				return err
			}
			return respond(length, rpc.NewPayload(prefix))
		},
	)
	for _, class := range []qos.Class{qos.ClassClient, qos.ClassRepair, qos.ClassConversion} {
		for _, length := range []int{0, 1, 65536, len(expected) - 1, len(expected)} {
			for _, payload := range []io.Reader{rpc.NewPayload(expected), bytes.NewReader(expected)} {
				_, err := method.CallStream(
					qos.WithClass(t.Context(), class),
					client.Client,
					server.Peer,
					length,
					payload,
					func(_ int, body io.Reader) error {
						received, err := io.ReadAll(body)
						require.True(t, bytes.Equal(expected[:length], received))
						return err
					},
				)
				require.NoError(t, err)
			}
		}
	}
}

// refusingDialer reaches every address but refusedAddress.
type refusingDialer struct {
	rpc.Dialer
	refusedAddress string
}

func (dialer refusingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if address == dialer.refusedAddress {
		return nil, syscall.ECONNREFUSED
	}
	return dialer.Dialer.DialContext(ctx, network, address)
}

func TestRelayForwardsOnlyItsMethodsAndKeepsTheirErrors(t *testing.T) {
	t.Parallel()
	const (
		prefix        rpc.RelayedPrefix    = "relayed."
		relayedMethod rpc.Method[int, int] = "relayed.Double"
		directMethod  rpc.Method[int, int] = "direct.Double"
	)
	credentials := rpctest.NewCredentials(t)
	relay, target := rpctest.StartEndpoint(
		t, credentials, topology.Peer{ID: 1},
	), rpctest.StartEndpoint(
		t, credentials, topology.Peer{ID: 2},
	)
	prefix.HandleRelayedCalls(relay.Server, relay.Client)
	for _, method := range []rpc.Method[int, int]{relayedMethod, directMethod} {
		method.Handle(target.Server, func(_ context.Context, value int) (int, error) {
			if value < 0 {
				return 0, errkind.Corrupt.Errorf("value %d is negative", value)
			}
			return 2 * value, nil
		})
	}
	caller := rpc.NewClientWithDialer(
		refusingDialer{rpc.NewOSNetwork(nil), target.Peer.Address}, credentials, &rpc.Meter{},
	)
	defer caller.Close()
	table := &rpc.RelayTable{Prefix: prefix}
	table.SwapRelays(map[topology.NodeID]topology.Peer{target.Peer.ID: relay.Peer})
	ctx := rpc.WithRelayTable(t.Context(), table)
	_, err := directMethod.Call(ctx, caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport)
	require.Eventually(
		t, func() bool { return caller.Health.GetState(target.Peer) > health.Slow }, time.Minute, time.Millisecond,
	)

	doubled, err := relayedMethod.Call(ctx, caller, target.Peer, 21)
	require.NoError(t, err)
	require.Equal(t, 42, doubled)
	_, err = relayedMethod.Call(ctx, caller, target.Peer, -1)
	require.Equal(t, errkind.Corrupt, errkind.GetKind(err))
	_, err = directMethod.Call(ctx, caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport, "a method without the prefix")
	_, err = relayedMethod.Call(t.Context(), caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport, "a context without the table")

	target.Close()
	_, err = relayedMethod.Call(ctx, caller, target.Peer, 1)
	require.ErrorIs(t, err, rpc.ErrTransport)
	require.NotErrorIs(t, err, rpc.ErrNotDelivered)
}
