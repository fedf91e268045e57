package tablet

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
)

func startSingleLeader(t *testing.T, options HostOptions) *Leader {
	t.Parallel()
	_, leader := startCluster(t, 1, 1, options).waitForLeader()
	return leader
}

func applyWrites(t testing.TB, leader *Leader, write func(*Transaction)) {
	_, err := Update(t.Context(), leader, RequestID{}, "", func(transaction *Transaction) (bool, error) {
		write(transaction)
		return true, nil
	})
	require.NoError(t, err)
}

func writeKeys(t testing.TB, leader *Leader, keysAndValues ...string) {
	applyWrites(t, leader, func(transaction *Transaction) {
		for i := 0; i < len(keysAndValues); i += 2 {
			transaction.Put([]byte(keysAndValues[i]), []byte(keysAndValues[i+1]))
		}
	})
}

func readKeys(t *testing.T, leader *Leader) map[string]string {
	values, err := View(t.Context(), leader, func(reader Reader) (map[string]string, error) {
		values := map[string]string{}
		return values, reader.Scan(nil, nil, func(key, value []byte, version uint64) (bool, error) {
			_, nestedVersion, err := reader.Get(key)
			require.Equal(t, version, nestedVersion)
			values[string(key)] = string(value)
			return true, err
		})
	})
	require.NoError(t, err)
	return values
}

func TestTransactionRerunsOnlyIfItsReadsChanged(t *testing.T) {
	leader := startSingleLeader(t, HostOptions{})
	putKey := func(key string) func(*Transaction) {
		return func(transaction *Transaction) { transaction.Put([]byte(key), nil) }
	}
	// The transaction gets "a" and the absent "b", and scans from "c" until it has seen "f".
	for name, test := range map[string]struct {
		write            func(*Transaction)
		expectedRunCount int
	}{
		"key overwritten":         {putKey("a"), 2},
		"absent key created":      {putKey("b"), 2},
		"phantom":                 {putKey("e"), 2},
		"last scanned key":        {putKey("f"), 2},
		"scanned key deleted":     {func(transaction *Transaction) { transaction.Delete([]byte("d")) }, 2},
		"scanned key replaced":    {func(transaction *Transaction) { transaction.Delete([]byte("d")); putKey("e")(transaction) }, 2},
		"key beyond the scan":     {putKey("f\x00"), 1},
		"key that was never read": {putKey("aa"), 1},
	} {
		for _, isReadOnly := range []bool{false, true} {
			applyWrites(t, leader, func(transaction *Transaction) { transaction.DeleteRange(nil, nil) })
			writeKeys(t, leader, "a", "", "d", "", "f", "", "h", "")
			runCount := 0
			_, err := Update(t.Context(), leader, RequestID{}, "", func(transaction *Transaction) (bool, error) {
				runCount++
				if runCount == 1 {
					applyWrites(t, leader, test.write)
				}
				if !isReadOnly {
					transaction.Put([]byte("output"), nil)
				}
				_, _, firstErr := transaction.Get([]byte("a"))
				_, _, secondErr := transaction.Get([]byte("b"))
				return true, errors.Join(
					firstErr,
					secondErr,
					transaction.Scan([]byte("c"), []byte("z"), func(key, _ []byte, _ uint64) (bool, error) {
						return string(key) != "f", nil
					}),
				)
			})
			require.NoError(t, err)
			require.Equal(t, test.expectedRunCount, runCount, "%s, isReadOnly=%v", name, isReadOnly)
		}
	}
}

func TestWritesApplyInOrder(t *testing.T) {
	leader := startSingleLeader(t, HostOptions{})
	applyWrites(t, leader, func(transaction *Transaction) {
		for i := range 1000 {
			transaction.Put(fmt.Appendf(nil, "many%d", i), nil)
		}
		transaction.Put([]byte("few1"), nil)
		transaction.DeleteRange([]byte("many"), []byte("many999"))
		transaction.DeleteRange([]byte("few"), []byte("few2"))
		transaction.DeleteRange([]byte("z"), []byte("a"))
		transaction.Put([]byte("many5"), []byte("again"))
		transaction.Add([]byte("counter"), 5)
		transaction.Add([]byte("counter"), -5)
	})
	require.Equal(t, map[string]string{"many5": "again", "many999": ""}, readKeys(t, leader))
}

func TestOutcomesAreStoredUnderTheRequestID(t *testing.T) {
	leader := startSingleLeader(t, HostOptions{})
	update := func(random byte, value string, functionErr error) (string, error) {
		id := RequestID{BaseIndex: 1, Random: [16]byte{random}}
		return Update(t.Context(), leader, id, "", func(transaction *Transaction) (string, error) {
			transaction.Put([]byte(value), nil)
			return value, functionErr
		})
	}
	for _, value := range []string{"first", "retry"} {
		stored, err := update(1, value, nil)
		require.NoError(t, err)
		require.Equal(t, "first", stored)
	}
	for _, functionErr := range []error{errkind.NotFound.Errorf("no such bucket"), nil} {
		_, err := update(2, "refused", functionErr)
		require.ErrorIs(t, err, errkind.NotFound)
		require.EqualError(t, err, "no such bucket")
	}
	_, err := update(3, "failed", errors.New("no kind"))
	require.EqualError(t, err, "no kind")
	_, err = update(3, "succeeded", nil)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"first": "", "succeeded": ""}, readKeys(t, leader))
}

func TestRequestBelowTheHorizonIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	leader := startSingleLeader(t, HostOptions{Retention: time.Second})
	id := RequestID{BaseIndex: 1}
	waitUntil(t, "the request expires", func() bool {
		count, err := incrementCount(t.Context(), leader, id, "key")
		require.True(t, count == 1 || errors.Is(err, errExpired))
		return err != nil
	})
	count, err := getCount(t.Context(), leader, RequestID{}, "key")
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}

// It runs alone: under the race detector its allocations stop the whole process for seconds.
func TestBatchSizeLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := startCluster(t, 3, 3, HostOptions{FileSystem: vfs.Default})
	c.waitForCurrentMembers()
	largest := fillRequest{Key: "key", ByteCount: MaxBatchBytes - 100}
	requireTrue(c, fillMethod, largest)
	_, err := fillMethod.Call(t.Context(), c.router, testTablet, fillRequest{Key: "key", ByteCount: MaxBatchBytes})
	require.ErrorIs(t, err, errkind.Invalid)
	requireTrue(c, hasFillMethod, largest)
}

func TestConcurrentIncrementsAreSerializable(t *testing.T) {
	leader := startSingleLeader(t, HostOptions{})
	const workerCount, incrementCount = 16, 20
	counts := make(chan int64, workerCount*incrementCount)
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() error {
			for range incrementCount {
				// Half of the workers take the lock, so that both ways of waiting meet.
				count, err := Update(
					t.Context(),
					leader,
					RequestID{},
					[]string{"", "key"}[worker%2],
					func(transaction *Transaction) (int64, error) {
						count, err := readCount(transaction, "key")
						transaction.Add([]byte("key"), 1)
						return count, err
					},
				)
				if err != nil {
					return err
				}
				counts <- count
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	close(counts)
	isSeen := map[int64]bool{}
	for count := range counts {
		isSeen[count] = true
	}
	require.Len(t, isSeen, workerCount*incrementCount)
	require.Empty(t, leader.locks.locks)
}

func TestLockWaitEndsWithItsContext(t *testing.T) {
	leader := startSingleLeader(t, HostOptions{})
	_, err := Update(t.Context(), leader, RequestID{}, "key", func(*Transaction) (int64, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		return incrementCount(ctx, leader, RequestID{}, "key")
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
