package tablet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/wire"
)

const readTimeMethod Method[struct{}, time.Time] = "test.ReadTime"

func readTime(ctx context.Context, leader *Leader, id RequestID, _ struct{}) (time.Time, error) {
	return Update(ctx, leader, id, "", func(transaction *Transaction) (time.Time, error) { return transaction.GetTime(), nil })
}

func newRemoteClock(wallTime time.Time) wire.WallClock {
	return wire.WallClock{UnixMicroseconds: wallTime.UnixMicro(), Machine: clock.GetMachineID() + 1}
}

// startMemberWithWitnesses starts the only member of tablet 1, and a witness on each of two other machines.
func startMemberWithWitnesses(t *testing.T, readWitnessTime func(index int32) (time.Time, error)) (*Host, *routing.Router) {
	credentials := rpctest.NewCredentials(t)
	var witnesses []topology.Peer
	for index := range int32(2) {
		witness := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(2 + index)})
		clockMethod.Handle(witness.Server, func(context.Context, clockRequest) (wire.WallClock, error) {
			wallTime, err := readWitnessTime(index)
			reply := newRemoteClock(wallTime)
			reply.Machine += clock.MachineID(index)
			return reply, err
		})
		witnesses = append(witnesses, witness.Peer)
	}
	member := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	host, err := OpenHost(HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: member.Peer, Server: member.Server, Client: member.Client,
		ListClockWitnesses: func(context.Context) ([]topology.Peer, error) { return witnesses, nil },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	readTimeMethod.Handle(host, readTime)
	require.NoError(t, Bootstrap(t.Context(), member.Client, 1, []topology.Peer{member.Peer}))
	require.Eventually(t, func() bool { return host.GetLeader(1) != nil }, time.Minute, time.Millisecond)
	return host, routing.NewRouter(member.Client, func(ID) []topology.Peer { return []topology.Peer{member.Peer} })
}

// The witnesses are a year ahead, so the only member has the wrong clock.
func TestWitnessesOutvoteTheOnlyMember(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var answeringCount atomic.Int32
	host, router := startMemberWithWitnesses(t, func(index int32) (time.Time, error) {
		if index >= answeringCount.Load() {
			return time.Time{}, errkind.Unavailable.Errorf("witness %d is down", index)
		}
		return time.Now().AddDate(1, 0, 0), nil
	})

	// While nothing confirms a time, only the transactions that read it wait.
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*clockRetryInterval)
		_, err := readTimeMethod.Call(ctx, router, 1, struct{}{})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = Update(t.Context(), host.GetLeader(1), RequestID{}, "", func(transaction *Transaction) (struct{}, error) {
			transaction.Put([]byte("key"), nil)
			return struct{}{}, nil
		})
		require.NoError(t, err)
		answeringCount.Add(1)
	}
	now, err := readTimeMethod.Call(t.Context(), router, 1, struct{}{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().AddDate(1, 0, 0), now, time.Minute)
	require.WithinDuration(t, now, router.GetClock().GetTime(), time.Minute)
}

// A suspension stops both clocks of the member's machine, which is the same as advancing every other clock.
func TestResumedLeaderCommitsNoEarlyTime(t *testing.T) {
	t.Parallel()
	var suspendedDayCount, readingCount atomic.Int64
	getTrueTime := func() time.Time { return time.Now().AddDate(0, 0, int(suspendedDayCount.Load())) }
	host, router := startMemberWithWitnesses(t, func(int32) (time.Time, error) {
		readingCount.Add(1)
		return getTrueTime(), nil
	})
	callFromOtherMachine := func() (time.Time, error) {
		return readTime(context.WithValue(t.Context(), callerClockKey{}, newRemoteClock(getTrueTime())), host.GetLeader(1), RequestID{}, struct{}{})
	}
	for name, call := range map[string]func() (time.Time, error){
		"a caller on another machine":  callFromOtherMachine,
		"a caller on the same machine": func() (time.Time, error) { return readTimeMethod.Call(t.Context(), router, 1, struct{}{}) },
		"background work":              func() (time.Time, error) { return readTime(t.Context(), host.GetLeader(1), RequestID{}, struct{}{}) },
	} {
		for range 3 {
			suspendedDayCount.Add(1)
			now, err := call()
			require.NoError(t, err)
			require.WithinDuration(t, getTrueTime(), now, time.Minute, name)
		}
	}

	const callCount = 200
	readingCount.Store(0)
	for range callCount {
		_, err := callFromOtherMachine()
		require.NoError(t, err)
	}
	require.Less(t, readingCount.Load(), int64(callCount), "a caller whose clock agrees needs no round")
}
