package workload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// newOperation returns an operation on a value whose size is 10 times its version.
func newOperation(kind operationKind, version uint64, callTime, returnTime time.Duration) operation {
	return operation{kind: kind, value: value{version, 10 * int64(version)}, callTime: callTime, returnTime: returnTime}
}

func newFailedWrite(kind operationKind, version uint64, callTime time.Duration) operation {
	write := newOperation(kind, version, callTime, callTime+1)
	write.isOutcomeUnknown = true
	return write
}

func newInvalidRangeRead(offset int64, callTime time.Duration) operation {
	return operation{
		kind: invalidRangeOperation, value: value{size: offset}, callTime: callTime, returnTime: callTime + 1,
	}
}

func TestCheckHistory(t *testing.T) {
	const put, get, remove = putOperation, getOperation, deleteOperation
	for name, testCase := range map[string]struct {
		history        []operation
		isLinearizable bool
	}{
		"stale read": {
			[]operation{newOperation(put, 2, 10, 11), newOperation(get, 1, 12, 13)}, false,
		},
		"old value during a put": {
			[]operation{newOperation(put, 2, 10, 14), newOperation(get, 1, 12, 13)}, true,
		},
		"lost write": {[]operation{newOperation(get, 0, 10, 11)}, false},
		"read after a delete": {
			[]operation{newOperation(remove, 0, 10, 11), newOperation(get, 1, 12, 13)}, false,
		},
		"version that was never written": {[]operation{newOperation(get, 7, 10, 11)}, false},
		"failed put applies late": {
			[]operation{newFailedWrite(put, 2, 10), newOperation(get, 1, 20, 21), newOperation(get, 2, 30, 31)}, true,
		},
		"failed put is reverted": {
			[]operation{newFailedWrite(put, 2, 10), newOperation(get, 2, 20, 21), newOperation(get, 1, 30, 31)}, false,
		},
		"failed put is read before call": {
			[]operation{newOperation(get, 2, 10, 11), newFailedWrite(put, 2, 20)}, false,
		},
		"failed delete applies late": {
			[]operation{newFailedWrite(remove, 0, 10), newOperation(put, 2, 20, 21), newOperation(get, 0, 30, 31)},
			true,
		},
		"range beyond the end":    {[]operation{newInvalidRangeRead(10, 10)}, true},
		"valid range is rejected": {[]operation{newInvalidRangeRead(9, 10)}, false},
	} {
		err := checkHistory("key", append(testCase.history, newOperation(put, 1, 1, 2)))
		if testCase.isLinearizable {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, WrongAnswer, name)
		}
	}
}

// appendReads appends enough sequential reads of version to end a segment.
func appendReads(history []operation, version uint64) []operation {
	for range 2 * minSegmentLength {
		callTime := history[len(history)-1].returnTime + 1
		history = append(history, newOperation(getOperation, version, callTime, callTime+1))
	}
	return history
}

func TestFailedDeleteAppliesOnceAcrossSegments(t *testing.T) {
	history := appendReads([]operation{newOperation(putOperation, 1, 1, 2), newFailedWrite(deleteOperation, 0, 3)}, 1)
	history = appendReads(history, 0)
	history = appendReads(append(history, newOperation(putOperation, 2, 10_000, 10_001)), 2)
	require.Greater(t, len(splitHistory(history)), 3)
	require.NoError(t, checkHistory("key", history))
	require.ErrorIs(t, checkHistory("key", appendReads(history, 0)), WrongAnswer)
}

// generateHistory returns a linearizable history of overlapping operations, in which 1 of failurePeriod writes fails.
func generateHistory(random *rand.Rand, operationCount, failurePeriod int) []operation {
	history := make([]operation, operationCount)
	var currentVersion uint64
	var commitTime time.Duration
	for index := range history {
		kind := []operationKind{putOperation, deleteOperation, getOperation, getOperation}[random.IntN(4)]
		commitTime += 10
		if index%isolatedReadPeriod <= 1 {
			kind, commitTime = getOperation, commitTime+100
		}
		version := map[operationKind]uint64{putOperation: uint64(index + 1), getOperation: currentVersion}[kind]
		history[index] = newOperation(kind, version, commitTime-time.Duration(random.IntN(30)),
			commitTime+time.Duration(random.IntN(30)))
		history[index].isOutcomeUnknown = kind != getOperation && random.IntN(failurePeriod) == 0
		if !history[index].isOutcomeUnknown || random.IntN(2) == 0 {
			currentVersion = version
		}
	}
	return history
}

func TestCheckHistoryMatchesPlainRegisterModel(t *testing.T) {
	register := porcupine.Model{
		Init: func() any { return value{} },
		Step: func(state, input, _ any) (bool, any) {
			current := input.(operation)
			return current.kind != getOperation || current.value == state, current.value
		},
	}
	random := rand.New(rand.NewPCG(1, 2))
	resultCounts := map[bool]int{}
	for range 3000 {
		history := generateHistory(random, 16, 3)
		if index := random.IntN(len(history)); history[index].kind == getOperation {
			history[index].value = history[random.IntN(len(history))].value
		}
		unbounded := convertOperations(history)
		for index := range unbounded {
			if history[index].isOutcomeUnknown {
				unbounded[index].Return = math.MaxInt64
			}
		}
		expected := porcupine.CheckOperations(register, unbounded)
		require.Equal(t, expected, checkHistory("key", history) == nil, "%v", history)
		resultCounts[expected]++
	}
	require.Greater(t, min(resultCounts[true], resultCounts[false]), 300)
}

func TestLongHistoryIsCheckedInBoundedSegments(t *testing.T) {
	history := generateHistory(rand.New(rand.NewPCG(3, 4)), 50_000, 100)
	for _, segment := range splitHistory(boundFailedWrites(history)) {
		require.LessOrEqual(t, len(segment), 4*isolatedReadPeriod)
	}
	require.NoError(t, checkHistory("key", history))
}

func BenchmarkCheckMillionOperations(b *testing.B) {
	history := generateHistory(rand.New(rand.NewPCG(3, 4)), 1_000_000, 100)
	for b.Loop() {
		require.NoError(b, checkHistory("key", history))
	}
}
