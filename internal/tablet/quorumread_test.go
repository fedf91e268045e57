package tablet

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet/wire"
)

// listCountsMethod returns the counts of the keys from its request on, and fails if there are none.
const listCountsMethod Method[string, map[string]int64] = "listCounts"

func listCounts(reader Reader, start string) (map[string]int64, error) {
	counts := map[string]int64{}
	err := reader.Scan([]byte(start), nil, func(key, value []byte, _ uint64) (bool, error) {
		counts[string(key)] = DecodeCounter(value)
		return true, nil
	})
	if err == nil && len(counts) == 0 {
		err = errkind.NotFound.Errorf("no key follows %q", start)
	}
	return counts, err
}

// callUntilConfirmed repeats a read whose members had an unapplied write to its keys. Each attempt has a new
// router, because slow reads can raise the delay of a quorum read above the attempt's timeout.
func callUntilConfirmed[Response any](
	c *testCluster, method Method[string, Response], key string,
) (response Response, err error) {
	waitUntil(c.t, "a quorum confirms the read", func() bool {
		router := c.newInformedRouter()
		ctx, cancel := context.WithTimeout(c.t.Context(), 300*time.Millisecond)
		defer cancel()
		response, err = method.CallView(ctx, router, testTablet, key)
		return !errors.Is(err, context.DeadlineExceeded)
	})
	return response, err
}

// Followers learn of a commit only with the next message, so each read finds the latest write in their tails.
func TestQuorumAnswersTheReadsThatTheLeaderDoesNot(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 5, 5, HostOptions{})
	for _, node := range c.nodes {
		getCountMethod.HandleView(node.host, readCount)
		listCountsMethod.HandleView(node.host, listCounts)
		for _, method := range []string{string(getCountMethod), string(listCountsMethod)} {
			node.host.handlers.Store(
				method,
				handlerFunc(func(ctx context.Context, _ *Leader, _ RequestID, _ []byte) ([]byte, error) {
					return blockUntilCancelled[string, []byte](ctx, method)
				}),
			)
		}
	}
	expectedCounts := map[string]int64{}
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		c.requireCall(incrementMethod, key, 1)
		count, err := callUntilConfirmed(c, getCountMethod, key)
		require.NoError(t, err)
		require.EqualValues(t, 1, count)

		c.requireCall(incrementMethod, key, 2)
		expectedCounts[key] = 2
		counts, err := callUntilConfirmed(c, listCountsMethod, "")
		require.NoError(t, err)
		require.Equal(t, expectedCounts, counts)
	}
	_, err := callUntilConfirmed(c, listCountsMethod, "g")
	require.ErrorIs(t, err, errkind.NotFound)
}

func TestMemberThatLacksTheRecordedMembershipAnswersNoQuorumRead(t *testing.T) {
	t.Parallel()
	var recordedIndex atomic.Uint64
	c := startCluster(t, 1, 1, HostOptions{GetRecordedMembership: func(ID) (Membership, error) {
		return Membership{Index: recordedIndex.Load()}, nil
	}})
	getCountMethod.HandleView(c.nodes[0].host, readCount)
	c.requireCall(incrementMethod, "key", 1)
	fetchDisposition := func() wire.Disposition {
		request := wire.CallRequest{
			Format: wire.Format, Tablet: testTablet, Method: string(getCountMethod), Body: codec.Encode("key"),
			IsQuorumRead: true,
		}
		reply, err := wire.CallMethod.Call(t.Context(), c.client, c.peers[0], request)
		assert.NoError(t, err)
		return reply.Disposition
	}
	waitUntil(t, "the member answers", func() bool { return fetchDisposition() == wire.DispositionAnswered })
	recordedIndex.Store(1000)
	require.Equal(t, wire.DispositionNotRun, fetchDisposition())
}
