package tablet

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/rpc"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

func TestCallIsAuthorizedAtEachHop(t *testing.T) {
	const errDirect, errRelayed errkind.Kind = "denied at the first hop", "denied after the relay"
	c := startCluster(t, 3, 3, HostOptions{AuthorizeCall: func(_ context.Context, method string, isRelayed bool) error {
		switch {
		case method == string(incrementMethod) && !isRelayed:
			return errDirect
		case method == string(getCountMethod) && isRelayed:
			return errRelayed
		}
		return nil
	}})
	requireTrue(c, fillMethod, fillRequest{Key: "key"})
	_, err := incrementMethod.Call(t.Context(), c.router, testTablet, "key")
	require.ErrorIs(t, err, errDirect)

	for method, expected := range map[Method[string, int64]]error{incrementMethod: errDirect, getCountMethod: errRelayed} {
		request := wire.CallRequest{Format: wire.Format, Tablet: testTablet, Method: string(method), RelayTo: c.peers[1].ID}
		reply, err := wire.CallMethod.Call(t.Context(), c.client, c.peers[0], request)
		require.NoError(t, err)
		require.ErrorIs(t, reply.Error.DecodeError(), expected)
	}
}

// callerAuditor passes on the caller of each call of getCountMethod.
type callerAuditor struct {
	Auditor
	callers chan *rpc.Caller
}

func (callerAuditor) IsAudited(method string, _ *rpc.Caller) bool {
	return method == string(getCountMethod)
}

func (auditor callerAuditor) RunCall(ctx context.Context, _ *Leader, call Call, run func(context.Context) error) error {
	auditor.callers <- call.Caller
	return run(ctx)
}

func TestRelayedCallIsAuditedWithItsFirstCaller(t *testing.T) {
	auditor := callerAuditor{callers: make(chan *rpc.Caller, 100)}
	firstHops := make(chan *rpc.Caller, 1)
	recordFirstHop := func(ctx context.Context, method string, isRelayed bool) error {
		if method == string(getCountMethod) && !isRelayed {
			firstHops <- rpc.GetCaller(ctx)
		}
		return nil
	}
	c := startCluster(t, 3, 3, HostOptions{Auditor: auditor, AuthorizeCall: recordFirstHop})
	requireTrue(c, fillMethod, fillRequest{Key: "key"})
	// Only the leader runs the handler, so each member is the destination in turn.
	for index, deadline := 0, time.Now().Add(time.Minute); time.Now().Before(deadline); index++ {
		request := wire.CallRequest{
			Format: wire.Format, Tablet: testTablet, Method: string(getCountMethod), Body: codec.Encode("key"),
			Request: RequestID{BaseIndex: 1}, RelayTo: c.peers[(index+1)%3].ID, Caller: &rpc.Caller{Name: "forged"},
		}
		_, err := wire.CallMethod.Call(t.Context(), c.client, c.peers[index%3], request)
		require.NoError(t, err)
		if firstHop := <-firstHops; len(auditor.callers) > 0 {
			require.EqualExportedValues(t, firstHop, <-auditor.callers)
			return
		}
	}
	t.Fatal("no leader has run the call")
}

// shiftClock moves a clock that has a time forward by offset, or gives one without a time that offset from the wall
// time.
func shiftClock(shared *clock.Shared, offset time.Duration) {
	reading := clock.ReadWallClock()
	reading.WallTime = reading.WallTime.Add(offset)
	shared.ApplyReading(reading)
}

func (c *testCluster) sendIncrement(id RequestID, deadline time.Time) wire.CallReply {
	request := wire.CallRequest{
		Format: wire.Format, Tablet: testTablet, Method: string(incrementMethod), Body: codec.Encode("key"),
		Request: id, Deadline: wire.Deadline(deadline.UnixMicro()),
	}
	reply, err := wire.CallMethod.Call(c.t.Context(), c.client, c.peers[0], request)
	require.NoError(c.t, err)
	return reply
}

func TestLateAttemptHasNoEffectAndFindsAStoredOutcome(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.incrementRange("key", 1, 1)
	id := RequestID{BaseIndex: 1}
	require.Equal(t, wire.DispositionLate, c.sendIncrement(id, time.Now().Add(-time.Second)).Disposition)
	c.requireCall(getCountMethod, "key", 1)
	for _, deadline := range []time.Time{time.Now().Add(time.Hour), time.Now().Add(-time.Second)} {
		reply := c.sendIncrement(id, deadline)
		require.Equal(t, wire.DispositionAnswered, reply.Disposition)
		require.Equal(t, codec.Encode(2), reply.Body)
	}
	c.requireCall(getCountMethod, "key", 2)
}

func TestDeadlineThatPassesAfterTheTransactionPreventsItsProposal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	_, leader := c.waitForLeader()
	deadline := time.Now().Add(300 * time.Millisecond)
	ctx := context.WithValue(t.Context(), deadlineKey{}, wire.Deadline(deadline.UnixMicro()))
	_, err := Update(ctx, leader, RequestID{BaseIndex: 1}, "", func(transaction *Transaction) (bool, error) {
		transaction.Add([]byte("key"), 1)
		return true, leader.submitAction(ctx, func() { time.Sleep(time.Until(deadline) + 50*time.Millisecond) })
	})
	require.ErrorIs(t, err, errLate)
	c.requireCall(getCountMethod, "key", 0)
}

// An attempt of a router whose time is a minute behind equals one that was delayed by a minute.
func TestLateAttemptIsRepeatedOnlyWhileItsCallerWaits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.waitForLeader()
	errDisconnected := errors.New("the client has disconnected")
	var attemptCount atomic.Int32
	ctx := routing.WithAttemptCheck(t.Context(), func() error {
		if attemptCount.Add(1) > 1 {
			return errDisconnected
		}
		return nil
	})
	shiftClock(c.router.GetClock(), -time.Minute)
	_, err := incrementMethod.Call(ctx, c.router, testTablet, "key")
	require.ErrorIs(t, err, errDisconnected)
	c.requireCall(getCountMethod, "key", 0)

	c.router = routing.NewRouter(c.client, c.listCandidates)
	shiftClock(c.router.GetClock(), -time.Minute)
	c.requireCall(incrementMethod, "key", 1)
}

func TestReadIsCheckedAgainIfItsAnswerShowsThatTheTimeWasBehind(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	c.incrementRange("key", 1, 1)
	c.waitForCurrentMembers()
	var isLeaderUnresponsive atomic.Bool
	for _, node := range c.nodes {
		getCountMethod.HandleView(node.host, readCount)
		getCountMethod.Handle(node.host, func(ctx context.Context, leader *Leader, id RequestID, key string) (int64, error) {
			if isLeaderUnresponsive.Load() {
				return blockUntilCancelled[string, int64](ctx, key)
			}
			return getCount(ctx, leader, id, key)
		})
		waitUntil(t, "the host has a time", node.host.clock.HasTime)
	}
	errExpiredSignature, expiresAt := errors.New("the signature has expired"), time.Now().Add(-time.Minute)
	for _, isQuorumRead := range []bool{false, true} {
		isLeaderUnresponsive.Store(isQuorumRead)
		router := c.newInformedRouter()
		shiftClock(router.GetClock(), -time.Hour)
		ctx := routing.WithAttemptCheck(t.Context(), func() error {
			if router.GetClock().GetTime().After(expiresAt) {
				return errExpiredSignature
			}
			return nil
		})
		require.ErrorIs(t, runWithTimeout(t, func() error {
			_, err := getCountMethod.CallView(ctx, router, testTablet, "absent")
			return err
		}), errExpiredSignature, "isQuorumRead %v", isQuorumRead)
	}
}

func TestAnsweredRequestsLeaveNoOutcome(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.incrementRange("key", 1, 20)
	_, leader := c.waitForLeader()
	waitUntil(t, "only the counter remains", func() bool {
		byteCount, err := leader.GetByteCount()
		return err == nil && byteCount == int64(len("ukey")+8+8)
	})
}

func TestReleasesShareOneEntry(t *testing.T) {
	t.Parallel()
	const releaseCount = 50
	_, leader := startCluster(t, 1, 1, HostOptions{}).waitForLeader()
	ids := make([]RequestID, releaseCount)
	for index := range ids {
		ids[index] = RequestID{
			BaseIndex: leader.driver.status.Load().Applied,
			Random:    [len(kv.RequestID{}.Random)]byte{byte(index)},
		}
		_, err := incrementCount(t.Context(), leader, ids[index], "key")
		require.NoError(t, err)
	}
	firstIndex := leader.driver.status.Load().Applied
	for _, id := range ids {
		_, err := receiveRelease(t.Context(), leader, RequestID{}, []RequestID{id})
		require.NoError(t, err)
	}
	_, err := incrementCount(t.Context(), leader, RequestID{}, "key")
	require.NoError(t, err)
	byteCount, err := leader.GetByteCount()
	require.NoError(t, err)
	require.EqualValues(t, len("ukey")+8+8, byteCount, "a proposal takes the releases along")
	require.Less(t, leader.driver.status.Load().Applied, firstIndex+releaseCount/2)
}
