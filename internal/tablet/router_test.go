package tablet

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

const scriptedMethod Method[string, int64] = "scripted"

func (c *testCluster) handleScripted(handler func(context.Context, *Leader, RequestID, string) (int64, error)) {
	for _, node := range c.nodes {
		scriptedMethod.Handle(node.host, handler)
	}
}

func TestRetryAfterLostReplyAppliesOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	c.waitForCurrentMembers()
	var runCount atomic.Int64
	committed := make(chan *testNode, 1)
	c.handleScripted(func(ctx context.Context, leader *Leader, id RequestID, key string) (int64, error) {
		count, err := incrementCount(ctx, leader, id, key)
		if err == nil && runCount.Add(1) == 1 {
			committed <- c.nodes[leader.driver.host.options.Self.ID-1]
			<-ctx.Done()
			return 0, ctx.Err()
		}
		return count, err
	})
	crashed := make(chan struct{})
	go func() {
		defer close(crashed)
		c.crashNodes(<-committed)
	}()
	c.requireCall(scriptedMethod, "key", 1)
	<-crashed
	c.requireCall(getCountMethod, "key", 1)
	require.Greater(t, runCount.Load(), int64(1))
}

func TestCallLeavesAPausedLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	leaderNode, _ := c.waitForCurrentMembers()
	c.requireCall(incrementMethod, "key", 1)
	// The old leader goes on claiming the leadership, and never answers the call.
	incrementMethod.Handle(leaderNode.host, func(context.Context, *Leader, RequestID, string) (int64, error) {
		<-t.Context().Done()
		return 0, t.Context().Err()
	})
	leaderNode.host.getDriver(testTablet).offerAction(func() { <-t.Context().Done() })
	c.requireCall(incrementMethod, "key", 2)
}

func TestSlowHandlerAndItsErrorAreNotRetried(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	var runCount atomic.Int64
	c.handleScripted(func(ctx context.Context, _ *Leader, _ RequestID, _ string) (int64, error) {
		runCount.Add(1)
		// This exceeds the time after which a router reports a missing quorum.
		_ = clock.Sleep(ctx, 6*time.Second)
		return 0, errkind.Unavailable.Errorf("too few storage nodes")
	})
	_, err := scriptedMethod.Call(t.Context(), c.router, testTablet, "")
	require.ErrorIs(t, err, errkind.Unavailable)
	require.EqualError(t, err, "too few storage nodes")
	require.EqualValues(t, 1, runCount.Load())
}

func TestProbesOfFollowersDoNotRepeatASlowCall(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	c.waitForCurrentMembers()
	// Only another Leader may run the handler again.
	var leaders sync.Map
	c.handleScripted(func(ctx context.Context, leader *Leader, _ RequestID, _ string) (int64, error) {
		if _, isRepeated := leaders.LoadOrStore(leader, true); isRepeated {
			return 0, errkind.Conflict.Errorf("one Leader ran the handler twice")
		}
		// A router would have left an unresponsive path by then.
		return 1, clock.Sleep(ctx, 1400*time.Millisecond)
	})
	c.requireCall(scriptedMethod, "", 1)
}

func TestMissingQuorumIsReportedAndHeals(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 8, 8, HostOptions{})
	_, followers := c.waitForCurrentMembers()
	c.requireCall(incrementMethod, "key", 1)
	c.crashNodes(followers[:4]...)
	_, err := getCountMethod.Call(t.Context(), c.router, testTablet, "key")
	require.ErrorIs(t, err, errkind.Unavailable)
	require.ErrorContains(t, err, "tablet 7 has no leader")

	c.startNode(followers[0])
	waitUntil(t, "calls succeed again", func() bool {
		count, err := getCountMethod.Call(t.Context(), c.router, testTablet, "key")
		return err == nil && count == 1
	})
}

func TestCallWaitsForQuorumWithinOutageTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	c.waitForCurrentMembers()
	c.crashNodes(c.nodes...)
	router := routing.NewRouter(c.client, c.listCandidates)
	router.SetOutageTimeout(time.Minute)
	result := make(chan error, 1)
	go func() {
		_, err := incrementMethod.Call(t.Context(), router, testTablet, "key")
		result <- err
	}()
	for range 3 {
		_, err := getCountMethod.Call(t.Context(), c.router, testTablet, "key")
		require.ErrorIs(t, err, errkind.Unavailable)
	}
	for _, node := range c.nodes {
		c.startNode(node)
	}
	require.NoError(t, <-result)
	count, err := getCountMethod.Call(t.Context(), router, testTablet, "key")
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}

func TestRouterFindsTheLeaderFromUnreliableSeeds(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 3, HostOptions{})
	_, others := c.waitForCurrentMembers()
	c.crashNodes(c.nodes[4])
	seeds := []topology.Peer{
		c.peers[4],
		{ID: 99, Address: c.peers[0].Address},
		{Address: c.peers[3].Address},
		{Address: others[0].peer.Address},
	}
	c.router = routing.NewRouter(c.client, func(ID) []topology.Peer { return seeds })
	c.requireCall(incrementMethod, "key", 1)
}

func TestRouterRelaysAroundAnUnreachableLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	leaderNode, followers := c.waitForCurrentMembers()
	// The router learns an address for the leader at which requests vanish; the members use the real one.
	silent := startScriptedMember(
		t,
		c.credentials,
		leaderNode.peer.ID,
		func(ctx context.Context, _ wire.CallRequest) wire.CallReply {
			<-ctx.Done()
			return wire.CallReply{}
		},
	)
	member := startScriptedMember(
		t,
		c.credentials,
		followers[0].peer.ID,
		func(ctx context.Context, request wire.CallRequest) wire.CallReply {
			reply, _ := followers[0].host.receiveCall(ctx, request)
			if reply.Leader.ID == leaderNode.peer.ID {
				reply.Leader = silent.Peer
			}
			reply.Membership.Peers = nil
			return reply
		},
	)
	c.router = routing.NewRouter(c.client, func(ID) []topology.Peer { return []topology.Peer{member.Peer} })
	c.incrementRange("key", 1, 3)
}

func TestLeaderWhoseRepliesAreLostIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	_, followers := c.waitForCurrentMembers()
	// The new server of this member accepts Raft messages, and answers no other call.
	faulty := followers[0]
	faulty.endpoint.Close()
	server := rpctest.StartEndpoint(t, c.credentials, faulty.peer).Server
	faulty.host.transport.Register(server)
	wire.CallMethod.Handle(server, blockUntilCancelled[wire.CallRequest, wire.CallReply])
	loadMethod.Handle(server, blockUntilCancelled[loadRequest, hostLoad])
	waitUntil(t, "the faulty member leads", func() bool {
		node, leader := c.findLeader()
		if leader != nil && node != faulty {
			_ = leader.TransferLeadership(t.Context(), faulty.peer.ID)
		}
		return node == faulty
	})
	c.requireCall(incrementMethod, "key", 1)
}

func blockUntilCancelled[Request, Response any](ctx context.Context, _ Request) (response Response, err error) {
	<-ctx.Done()
	return response, ctx.Err()
}

func TestRefusedConnectionsAreReportedAsTheCause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	c.waitForCurrentMembers()
	c.requireCall(incrementMethod, "key", 1)
	c.crashNodes(c.nodes...)
	_, err := getCountMethod.Call(t.Context(), c.router, testTablet, "key")
	require.ErrorIs(t, err, errkind.Unavailable)
	require.Regexp(t, "tablet 7 has no leader: [23] of its 3 members refuse connections", err.Error())
	require.Regexp(t, `\(no answer from [^ ,]+(, [^ ,]+){1,2}\)`, err.Error())
}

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

// maxDeliveredWriteBytes exceeds a TLS handshake message.
const maxDeliveredWriteBytes = 9000

// smallPacketDialer opens connections to address that deliver nothing from their first large write on.
type smallPacketDialer struct {
	net.Dialer
	address string
}

func (dialer *smallPacketDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := dialer.Dialer.DialContext(ctx, network, address)
	if err != nil || address != dialer.address {
		return connection, err
	}
	return &smallPacketConnection{Conn: connection}, nil
}

type smallPacketConnection struct {
	net.Conn
	isStalled bool
}

func (connection *smallPacketConnection) Write(data []byte) (int, error) {
	if connection.isStalled = connection.isStalled || len(data) > maxDeliveredWriteBytes; connection.isStalled {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func TestCallIsRelayedAroundALinkThatDropsLargePackets(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	leaderNode, _ := c.waitForCurrentMembers()
	client := rpc.NewClientWithDialer(&smallPacketDialer{address: leaderNode.peer.Address}, c.credentials, &rpc.Meter{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	count, err := incrementMethod.Call(
		ctx, routing.NewRouter(client, c.listCandidates), testTablet, strings.Repeat("k", 60_000),
	)
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}
