package kv_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/kv/kvtest"
)

type lookupCountingStore struct {
	kvtest.Store
	lookupCount int
}

func (store *lookupCountingStore) Get(key []byte) []byte {
	store.lookupCount++
	return store.Store.Get(key)
}

func TestBulkInsertSkipsLookupsAndEqualsSingleWrites(t *testing.T) {
	const writeCount = 300
	newPut := func(index int) kv.Write {
		return kv.Write{Operation: kv.OperationPut, Key: fmt.Appendf(nil, "%03d", index), Operand: []byte("value")}
	}
	for name, test := range map[string]struct {
		existingIndex int
		appended      []kv.Write
		skipsLookups  bool
	}{
		"empty range":      {writeCount, nil, true},
		"first key exists": {0, nil, false},
		"last key exists":  {writeCount - 1, nil, false},
		"repeated key":     {writeCount, []kv.Write{newPut(writeCount - 1)}, false},
		"descending key":   {writeCount, []kv.Write{newPut(7)}, false},
	} {
		prefix, writes := kv.Prefix("p"), []kv.Write{newPut(test.existingIndex)}
		for index := range writeCount {
			writes = append(writes, newPut(index))
		}
		writes = append(writes, test.appended...)
		expected, store := &kvtest.Store{}, &lookupCountingStore{}
		for index := range writes {
			kv.ApplyCommand(expected, prefix, 1, &kv.Command{Writes: writes[index : index+1]})
		}
		request, outcome := kv.RequestID{BaseIndex: 1}, []byte("outcome")
		kv.ApplyCommand(expected, prefix, 1, &kv.Command{Request: request, Outcome: outcome})
		kv.ApplyCommand(store, prefix, 1, &kv.Command{Writes: writes[:1]})
		kv.ApplyCommand(store, prefix, 1, &kv.Command{Request: request, Outcome: outcome, Writes: writes[1:]})
		require.Equal(t, listRecords(expected), listRecords(store), name)
		require.Equal(t, test.skipsLookups, store.lookupCount < writeCount, name)
	}
}
