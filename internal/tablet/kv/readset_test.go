package kv_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/tablet/kv"
)

func TestReadSetIsChangedOnlyByWritesToItsKeys(t *testing.T) {
	var reads kv.ReadSet
	reads.AddKey([]byte("b"))
	reads.AddRange([]byte("d"), []byte("f"))
	reads.AddRange([]byte("x"), nil)
	mayBeChangedBy := func(operation kv.Operation, key, operand string) bool {
		return reads.MayBeChangedBy(&kv.Command{Writes: []kv.Write{
			{Operation: kv.OperationPut, Key: []byte("a")}, {Operation: operation, Key: []byte(key), Operand: []byte(operand)},
		}})
	}
	for key, expected := range map[string]bool{"": false, "b": true, "b\x00": false, "d": true, "ez": true, "f": false, "x": true, "zz": true} {
		for _, operation := range []kv.Operation{kv.OperationPut, kv.OperationDelete, kv.OperationAdd} {
			assert.Equal(t, expected, mayBeChangedBy(operation, key, "z"), "operation %d on key %q", operation, key)
		}
	}
	for span, expected := range map[[2]string]bool{{"a", "b"}: false, {"a", "b\x00"}: true, {"c", "d"}: false, {"c", "g"}: true, {"f", "x"}: false, {"g", ""}: true} {
		assert.Equal(t, expected, mayBeChangedBy(kv.OperationDeleteRange, span[0], span[1]), "deletion of the range %q", span)
	}
}
