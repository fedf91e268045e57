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
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

// shiftClock moves a clock that has a time forward by offset, or gives one without a time that offset from the wall time.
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
