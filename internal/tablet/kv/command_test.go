package kv_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/kv/kvtest"
)

var prefix = kv.Prefix("p")

// encodeCommand returns a log entry of the earlier releases.
func encodeCommand(command *kv.Command) []byte { return append([]byte{1}, codec.Encode(command)...) }

func encodeBatch(source kv.Source, commands ...*kv.Command) []byte {
	batch := kv.NewBatch(source, prefix, 1)
	for _, command := range commands {
		batch.AddCommand(command)
	}
	return batch.EncodeEntry()
}

func TestUnknownFormatAndOperationAreRefused(t *testing.T) {
	unknownOperation := encodeCommand(&kv.Command{Writes: []kv.Write{{Operation: 99}}})
	for _, data := range [][]byte{nil, {3}, unknownOperation, {2, 99, 1, 'u', 0}} {
		err := kv.ApplyEntry(&kvtest.Store{}, prefix, 1, data)
		require.ErrorIs(t, err, errkind.Corrupt)
		require.ErrorContains(t, err, "is unknown")
	}
}

func TestRequestIDIsCheckedBeforeConditionsUntilTheHorizon(t *testing.T) {
	store := &kvtest.Store{}
	create := &kv.Command{
		Request: kv.RequestID{BaseIndex: 5}, Outcome: []byte("created"),
		Keys: []kv.KeyCondition{{Key: []byte("k")}}, Writes: []kv.Write{{Operation: kv.OperationPut, Key: []byte("k")}},
	}
	applied := kv.Result{Status: kv.StatusApplied, Outcome: create.Outcome}
	require.Equal(t, applied, kv.ApplyCommand(store, prefix, 6, create))
	kv.ApplyCommand(store, prefix, 7, &kv.Command{Horizon: 5})
	require.Equal(t, applied, kv.ApplyCommand(store, prefix, 8, create))
	kv.ApplyCommand(store, prefix, 9, &kv.Command{Horizon: 6})
	kv.ApplyCommand(store, prefix, 10, &kv.Command{Horizon: 2})
	require.Equal(t, kv.StatusExpired, kv.ApplyCommand(store, prefix, 11, create).Status)
	require.Equal(t, 3, store.CountKeys(), "the key, the horizon and the byte count")
	_, version := kv.View{Source: store, Prefix: prefix}.Get([]byte("k"))
	require.EqualValues(t, 6, version)
}

func TestByteCountEqualsAScan(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), &kvtest.Store{}
	drawKey := func() []byte { return fmt.Append(nil, random.IntN(2000)) }
	for index := uint64(10); index < 1000; index++ {
		command := &kv.Command{
			Request: kv.RequestID{BaseIndex: index}, Outcome: drawKey(), Horizon: index / 400 * 400,
			Released: []kv.RequestID{{BaseIndex: index - random.Uint64N(40)}},
		}
		for range 30 {
			operation := []kv.Operation{kv.OperationPut, kv.OperationPut, kv.OperationDelete, kv.OperationAdd}[random.IntN(4)]
			if random.IntN(2000) == 0 {
				operation = kv.OperationDeleteRange
			}
			command.Writes = append(command.Writes, kv.Write{Operation: operation, Key: drawKey(), Operand: drawKey()})
		}
		kv.ApplyCommand(store, prefix, index, command)
		expected := -int64(len("s") + 8)
		store.Scan(prefix, prefix.GetEnd(), func(key, value []byte) bool {
			expected += int64(len(key) - len(prefix) + len(value))
			return true
		})
		require.Equal(t, expected, kv.View{Source: store, Prefix: prefix}.GetByteCount(), "index %d", index)
	}
}

func FuzzApplyCommand(f *testing.F) {
	command := &kv.Command{Horizon: 3, Ranges: []kv.RangeCondition{{Start: []byte("z")}}, Writes: []kv.Write{
		{Operation: kv.OperationDeleteRange}, {Operation: kv.OperationAdd, Operand: kv.EncodeCounter(1)},
	}}
	f.Add(encodeCommand(command))
	entry := encodeBatch(&kvtest.Store{}, command)
	for size := range len(entry) {
		f.Add(entry[:size+1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		store := &kvtest.Store{}
		store.Set([]byte("o"), []byte("below"))
		store.Set([]byte("q"), []byte("above"))
		if err := kv.ApplyEntry(store, prefix, 1, data); err != nil {
			require.ErrorIs(t, err, errkind.Corrupt)
		}
		store.DeleteRange(prefix, []byte("q"))
		require.Equal(t, 2, store.CountKeys(), "an entry changes only keys under its prefix")
	})
}
