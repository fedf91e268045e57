package kv_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/kv/kvtest"
)

func listRecords(source kv.Source) (records []string) {
	source.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		records = append(records, string(key)+string(value))
		return true
	})
	return records
}

// drawCommand returns a command whose conditions hold in view.
func drawCommand(random *rand.Rand, view kv.View, index uint64) *kv.Command {
	drawKey := func() []byte { return fmt.Appendf(nil, "%03d", random.IntN(1000)) }
	drawID := func() kv.RequestID {
		return kv.RequestID{BaseIndex: index - random.Uint64N(10), Random: [16]byte{byte(random.IntN(10))}}
	}
	command := &kv.Command{Request: drawID(), Outcome: drawKey(), Horizon: index / 50 * 50}
	command.Released = []kv.RequestID{drawID()}
	key := drawKey()
	_, version := view.Get(key)
	command.Keys = []kv.KeyCondition{{Key: key, Version: version}}
	if random.IntN(2) == 0 {
		condition := kv.RangeCondition{Start: key, End: append(bytes.Clone(key[:2]), 0xff)}
		view.Scan(condition.Start, condition.End, func(_, _ []byte, version uint64) bool {
			condition.KeyCount, condition.MaxVersion = condition.KeyCount+1, max(condition.MaxVersion, version)
			return true
		})
		command.Ranges = []kv.RangeCondition{condition}
	}
	operations := []kv.Operation{kv.OperationPut, kv.OperationPut, kv.OperationDelete, kv.OperationAdd}
	for range random.IntN(100) {
		write := kv.Write{Operation: operations[random.IntN(len(operations))], Key: drawKey(), Operand: drawKey()}
		if random.IntN(400) == 0 {
			write.Operation = kv.OperationDeleteRange
		} else if write.Operation == kv.OperationAdd {
			write.Operand = kv.EncodeCounter(random.Int64N(3) - 1)
		}
		command.Writes = append(command.Writes, write)
	}
	return command
}

func TestEntryOfABatchEqualsItsCommands(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	expected, store, earlierRelease := &kvtest.Store{}, &kvtest.Store{}, &kvtest.Store{}
	statusCounts, rangeDeletionCount := map[kv.Status]int{}, 0
	for index := uint64(10); index < 400; index++ {
		batch := kv.NewBatch(store, prefix, index)
		for range 1 + random.IntN(8) {
			// A condition from before the batch may fail, and one from within it must hold.
			source := []kv.Source{store, expected}[random.IntN(2)]
			command := drawCommand(random, kv.View{Source: source, Prefix: prefix}, index)
			result := kv.ApplyCommand(expected, prefix, index, command)
			require.Equal(t, result, batch.AddCommand(command), "index %d", index)
			require.NoError(t, kv.ApplyEntry(earlierRelease, prefix, index, encodeCommand(command)))
			statusCounts[result.Status]++
		}
		entry := batch.EncodeEntry()
		if len(entry) > 1 && kv.Operation(entry[1]) == kv.OperationDeleteRange {
			rangeDeletionCount++
		}
		require.NoError(t, kv.ApplyEntry(store, prefix, index, entry))
		require.Equal(t, listRecords(expected), listRecords(store), "index %d", index)
	}
	require.Equal(t, listRecords(expected), listRecords(earlierRelease))
	require.Len(t, statusCounts, 3, "applied, conflicting and expired commands")
	require.Positive(t, rangeDeletionCount)
}

func TestSmallRangeDeletionsDoNotExceedTheSizeOfAnEntry(t *testing.T) {
	const rangeCount, keysPerRange, keySize = 40, 200, 1000
	store, command := &kvtest.Store{}, &kv.Command{}
	for rangeIndex := range byte(rangeCount) {
		for keyIndex := range byte(keysPerRange) {
			key := append([]byte{rangeIndex, keyIndex}, make([]byte, keySize)...)
			kv.ApplyWrites(store, prefix, 1, []kv.Write{{Operation: kv.OperationPut, Key: key}})
		}
		command.Writes = append(command.Writes, kv.Write{
			Operation: kv.OperationDeleteRange, Key: []byte{rangeIndex}, Operand: []byte{rangeIndex + 1},
		})
	}
	entry := encodeBatch(store, command)
	require.Less(t, len(entry), 5<<20)
	require.NoError(t, kv.ApplyEntry(store, prefix, 2, entry))
	require.Equal(t, 1, store.CountKeys(), "the byte count")
}
