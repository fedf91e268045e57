package kv_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/kv/kvtest"
)

func TestReadSetIsChangedOnlyByWritesToItsKeys(t *testing.T) {
	var reads kv.ReadSet
	reads.AddKey([]byte("b"))
	reads.AddRange([]byte("d"), []byte("f"))
	reads.AddRange([]byte("x"), nil)
	mayBeChangedBy := func(operation kv.Operation, key, operand string, storedKeys ...string) bool {
		store := &kvtest.Store{}
		for _, storedKey := range storedKeys {
			kv.ApplyWrites(store, prefix, 1, []kv.Write{{Operation: kv.OperationPut, Key: []byte(storedKey)}})
		}
		return reads.MayBeChangedBy(encodeBatch(store, &kv.Command{Writes: []kv.Write{
			{Operation: kv.OperationPut, Key: []byte("a")},
			{Operation: operation, Key: []byte(key), Operand: []byte(operand)},
		}}))
	}
	assert.True(t, reads.MayBeChangedBy(encodeCommand(&kv.Command{})), "an entry of an earlier release")
	for key, expected := range map[string]bool{"": false, "b": true, "b\x00": false, "d": true, "ez": true, "f": false, "x": true, "zz": true} {
		for _, operation := range []kv.Operation{kv.OperationPut, kv.OperationDelete, kv.OperationAdd} {
			assert.Equal(t, expected, mayBeChangedBy(operation, key, "z", key), "operation %d on key %q", operation, key)
		}
	}
	for span, expected := range map[[2]string]bool{{"a", "b"}: false, {"a", "b\x00"}: true, {"c", "d"}: false, {"c", "g"}: true, {"f", "x"}: false, {"g", ""}: true} {
		// Only a range with many keys remains one in the entry.
		var storedKeys []string
		for index := range 300 {
			storedKeys = append(storedKeys, fmt.Sprint(span[0], index))
		}
		isChanged := mayBeChangedBy(kv.OperationDeleteRange, span[0], span[1], storedKeys...)
		assert.Equal(t, expected, isChanged, "deletion of the range %q", span)
	}
}
