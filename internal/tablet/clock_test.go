package tablet

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
)

// The witnesses are a year ahead, so the only member has the wrong clock.
func TestWitnessesOutvoteTheOnlyMember(t *testing.T) {
	t.Parallel()
	const readTime Method[struct{}, time.Time] = "test.ReadTime"
	credentials := rpctest.NewCredentials(t)
	var witnesses []topology.Peer
	var answeringCount atomic.Int32
	for index := range int32(2) {
		witness := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(2 + index)})
		clockMethod.Handle(witness.Server, func(context.Context, clockRequest) (time.Time, error) {
			if index >= answeringCount.Load() {
				return time.Time{}, errkind.Unavailable.Errorf("witness %d is down", index)
			}
			return time.Now().AddDate(1, 0, 0), nil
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
	readTime.Handle(host, func(ctx context.Context, leader *Leader, id RequestID, _ struct{}) (time.Time, error) {
		return Update(ctx, leader, id, "", func(transaction *Transaction) (time.Time, error) { return transaction.GetTime(), nil })
	})
	require.NoError(t, Bootstrap(t.Context(), member.Client, 1, []topology.Peer{member.Peer}))
	require.Eventually(t, func() bool { return host.GetLeader(1) != nil }, time.Minute, time.Millisecond)
	router := NewRouter(member.Client, func(ID) []topology.Peer { return []topology.Peer{member.Peer} })

	// While nothing confirms a time, only the transactions that read it wait.
	for range witnesses {
		ctx, cancel := context.WithTimeout(t.Context(), 10*clockRetryInterval)
		_, err = readTime.Call(ctx, router, 1, struct{}{})
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = Update(t.Context(), host.GetLeader(1), RequestID{}, "", func(transaction *Transaction) (struct{}, error) {
			transaction.Put([]byte("key"), nil)
			return struct{}{}, nil
		})
		require.NoError(t, err)
		answeringCount.Add(1)
	}
	now, err := readTime.Call(t.Context(), router, 1, struct{}{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().AddDate(1, 0, 0), now, time.Minute)
	require.WithinDuration(t, now, router.GetClock().GetTime(), time.Minute)
}
