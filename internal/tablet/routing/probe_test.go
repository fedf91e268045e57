package routing

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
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
		endpoint := startScriptedMember(
			t,
			credentials,
			topology.NodeID(index+1),
			func(context.Context, wire.CallRequest) wire.CallReply {
				probeCounts[index].Add(1)
				if index > 0 {
					return wire.CallReply{Membership: replica.Membership{Index: 1}}
				}
				return wire.CallReply{IsLeader: true, Leader: topology.Peer{ID: 1}}
			},
		)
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

// pipeListener accepts the connections of a delayedTablet.
type pipeListener chan net.Conn

func (listener pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-listener; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}
func (listener pipeListener) Close() error { close(listener); return nil }
func (pipeListener) Addr() net.Addr        { return &net.UnixAddr{Name: "pipe"} }

// delayedTablet has 8 scripted members that answer after a delay, in virtual time. The first is the leader.
type delayedTablet struct {
	router    *Router
	listeners map[string]pipeListener
	// The delays are in nanoseconds. A call takes twice as long as a probe.
	leaderDelay, followerDelay atomic.Int64
	hasNoLeader                atomic.Bool
	followerProbeCount         atomic.Int64
	wakeCount                  atomic.Int64
}

// DialContext buffers each direction, as a socket does. On a single pipe, two ends that write at once block each other.
func (delayed *delayedTablet) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	dialed, dialedLink := net.Pipe()
	accepted, acceptedLink := net.Pipe()
	forwardBytes := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go forwardBytes(acceptedLink, dialedLink)
	go forwardBytes(dialedLink, acceptedLink)
	delayed.listeners[address] <- accepted
	return dialed, nil
}

func (delayed *delayedTablet) setDelay(delay time.Duration) {
	delayed.leaderDelay.Store(int64(delay))
	delayed.followerDelay.Store(int64(delay))
}

func (delayed *delayedTablet) makeCalls(t *testing.T, callCount int) {
	for range callCount {
		_, err := Call[int64](t.Context(), delayed.router, testTablet, scriptedMethod, "")
		require.NoError(t, err)
	}
}

func (delayed *delayedTablet) answerCall(
	ctx context.Context, self topology.Peer, members []topology.Peer, request wire.CallRequest,
) (wire.CallReply, error) {
	reply, delay := wire.CallReply{
		Term:       1,
		Applied:    1,
		Membership: replica.Membership{Index: 1, Peers: members},
	}, delayed.leaderDelay.Load()
	if self != members[0] {
		delayed.followerProbeCount.Add(1)
		delay = delayed.followerDelay.Load()
	}
	if request.Method == "" && !request.IsFirstSearch {
		delayed.wakeCount.Add(1)
	}
	if !delayed.hasNoLeader.Load() {
		reply.Leader, reply.IsLeader = members[0], self == members[0]
	}
	if request.Method != "" && reply.IsLeader {
		reply.Disposition, reply.Body = wire.DispositionAnswered, []byte{0}
		delay *= 2
	}
	return reply, clock.Sleep(ctx, time.Duration(delay))
}

// answerFunc scripts the reply of the member self.
type answerFunc func(
	ctx context.Context, self topology.Peer, members []topology.Peer, request wire.CallRequest,
) (wire.CallReply, error)

func runDelayedTablet(t *testing.T, test func(*testing.T, *delayedTablet)) {
	delayed := &delayedTablet{}
	delayed.runTest(t, delayed.answerCall, func(t *testing.T) { test(t, delayed) })
}

func (delayed *delayedTablet) runTest(t *testing.T, answer answerFunc, test func(*testing.T)) {
	credentials := rpctest.NewCredentials(t)
	synctest.Test(t, func(t *testing.T) {
		members := make([]topology.Peer, 8)
		delayed.listeners = map[string]pipeListener{}
		for index := range members {
			self := topology.Peer{ID: topology.NodeID(index + 1), Address: string(rune('a' + index))}
			listener, server := make(pipeListener, 64), rpc.NewServer(self.ID, credentials, &rpc.Meter{})
			members[index], delayed.listeners[self.Address] = self, listener
			wire.CallMethod.Handle(server, func(ctx context.Context, request wire.CallRequest) (wire.CallReply, error) {
				return answer(ctx, self, members, request)
			})
			go func() { _ = server.Serve(listener) }()
			defer server.Close()
		}
		client := rpc.NewClientWithDialer(delayed, credentials, &rpc.Meter{})
		defer client.Close()
		defer time.Sleep(time.Minute)
		delayed.router = NewRouter(client, func(wire.ID) []topology.Peer { return members })
		test(t)
	})
}

func TestOverloadCausesFewProbesAndDelaysNoLaterFailover(t *testing.T) {
	runDelayedTablet(t, func(t *testing.T, delayed *delayedTablet) {
		const callCount = 50
		delayed.setDelay(300 * time.Millisecond)
		delayed.makeCalls(t, callCount)
		delayed.followerProbeCount.Store(0)
		delayed.makeCalls(t, callCount)
		require.Less(t, delayed.followerProbeCount.Load(), int64(callCount))

		delayed.setDelay(time.Millisecond)
		delayed.makeCalls(t, callCount)
		time.Sleep(time.Second)
		delayed.followerProbeCount.Store(0)
		delayed.leaderDelay.Store(int64(time.Second))
		go delayed.makeCalls(t, 1)
		time.Sleep(minSlowCallDelay + time.Millisecond)
		require.EqualValues(t, 7, delayed.followerProbeCount.Load())
	})
}

func TestSlowMembersGetFewQuickProbes(t *testing.T) {
	countProbes := func(delay time.Duration) (probeCount int64) {
		runDelayedTablet(t, func(t *testing.T, delayed *delayedTablet) {
			delayed.setDelay(delay)
			delayed.makeCalls(t, 1)
			time.Sleep(time.Second)
			delayed.followerProbeCount.Store(0)
			delayed.hasNoLeader.Store(true)
			go delayed.makeCalls(t, 1)
			time.Sleep(quickProbeDuration)
			probeCount = delayed.followerProbeCount.Load()
			delayed.hasNoLeader.Store(false)
		})
		return probeCount / 7
	}
	require.GreaterOrEqual(t, countProbes(time.Millisecond), int64(15))
	require.LessOrEqual(t, countProbes(25*time.Millisecond), int64(4))
}

func TestFirstCallProbesOtherMembersOnlyIfOneIsLate(t *testing.T) {
	runDelayedTablet(t, func(t *testing.T, delayed *delayedTablet) {
		members, client := delayed.router.listCandidates(testTablet), delayed.router.client
		// Each router selects its first member at random.
		callWithNewRouter := func() (duration time.Duration, followerProbeCount int64) {
			delayed.router = NewRouter(client, func(wire.ID) []topology.Peer { return members })
			delayed.followerProbeCount.Store(0)
			startedAt := time.Now()
			delayed.makeCalls(t, 1)
			duration = time.Since(startedAt)
			time.Sleep(time.Minute)
			return duration, delayed.followerProbeCount.Load()
		}
		delayed.setDelay(time.Millisecond)
		for range 20 {
			_, followerProbeCount := callWithNewRouter()
			require.LessOrEqual(t, followerProbeCount, int64(1))
		}
		require.Zero(t, delayed.wakeCount.Load())
		delayed.followerDelay.Store(int64(time.Second))
		for range 20 {
			duration, _ := callWithNewRouter()
			require.Less(t, duration, 2*quickProbeInterval)
		}
		require.Positive(t, delayed.wakeCount.Load())
	})
}
