package kv

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"restripe/internal/base/errkind"
)

// The first byte of a log entry is its format.
const (
	// commandFormat is one Command, which each replica executes. Only logs of earlier releases hold it.
	commandFormat = 1
	// changesFormat is a sequence of changes. Each is an Operation, a key without the state's prefix, and an operand.
	changesFormat = 2
)

// Batch executes commands on the leader, and encodes their net changes as one log entry. The other replicas thus
// read nothing. The entry is valid only on the state from which it was computed, which Raft's log matching ensures.
// See journal/commit-batches.md.
type Batch struct {
	overlay *overlay
	prefix  Prefix
	index   uint64
}

// NewBatch starts the entry at index. source must hold the state after all earlier entries. It is not changed.
func NewBatch(source Source, prefix Prefix, index uint64) *Batch {
	return &Batch{overlay: newOverlay(source), prefix: prefix, index: index}
}

// AddCommand executes command after the earlier ones. The result holds once the entry is committed.
func (batch *Batch) AddCommand(command *Command) Result {
	return ApplyCommand(batch.overlay, batch.prefix, batch.index, command)
}

// GetWrittenBytes returns the size of the keys and values that the commands have written.
func (batch *Batch) GetWrittenBytes() int { return batch.overlay.writtenBytes }

// EncodeEntry returns the data for ApplyEntry. It omits the versions of user values, which equal the entry's index.
func (batch *Batch) EncodeEntry() []byte {
	data := append(make([]byte, 0, 1+batch.GetWrittenBytes()), changesFormat)
	appendChange := func(operation Operation, key, operand []byte) {
		data = append(data, byte(operation))
		data = protowire.AppendBytes(data, key[len(batch.prefix):])
		data = protowire.AppendBytes(data, operand)
	}
	for _, span := range batch.overlay.deletedRanges {
		appendChange(OperationDeleteRange, span.start, span.end[len(batch.prefix):])
	}
	for key, value := range batch.overlay.listWrittenRecords {
		switch {
		case value == nil:
			appendChange(OperationDelete, key, nil)
		case key[len(batch.prefix)] == userTag:
			appendChange(OperationPut, key, value[versionSize:])
		default:
			appendChange(OperationPut, key, value)
		}
	}
	return data
}

// visitChanges decodes an entry of changesFormat. Each key has at least its tag.
func visitChanges(data []byte, visit func(change Write)) error {
	if len(data) == 0 || data[0] != changesFormat {
		return errkind.Corrupt.Errorf("entry format %v is unknown; this version reads formats %d and %d",
			data[:min(1, len(data))], commandFormat, changesFormat)
	}
	for data = data[1:]; len(data) > 0; {
		operation := Operation(data[0])
		if operation < OperationPut || operation > OperationDeleteRange {
			return errkind.Corrupt.Errorf("write operation %d is unknown", operation)
		}
		key, keySize := protowire.ConsumeBytes(data[1:])
		if len(key) == 0 {
			return errkind.Corrupt.Errorf("the key of a change is empty or truncated")
		}
		operand, operandSize := protowire.ConsumeBytes(data[1+keySize:])
		if operandSize < 0 {
			return errkind.Corrupt.Errorf("the operand of the change of key %q is truncated", key)
		}
		visit(Write{Operation: operation, Key: key, Operand: operand})
		data = data[1+keySize+operandSize:]
	}
	return nil
}

// ApplyEntry changes the state under prefix by the non-empty data of the log entry at index.
func ApplyEntry(store Store, prefix Prefix, index uint64, data []byte) error {
	if len(data) > 0 && data[0] == commandFormat {
		command, err := decodeCommand(data[1:])
		if err == nil {
			ApplyCommand(store, prefix, index, command)
		}
		return err
	}
	var key, value []byte
	return visitChanges(data, func(change Write) {
		key = append(append(key[:0], prefix...), change.Key...)
		switch {
		case change.Operation == OperationDelete:
			store.Delete(key)
		case change.Operation == OperationDeleteRange:
			value = append(append(value[:0], prefix...), change.Operand...)
			store.DeleteRange(key, value)
		case change.Key[0] == userTag:
			value = append(binary.BigEndian.AppendUint64(value[:0], index), change.Operand...)
			store.Set(key, value)
		default:
			store.Set(key, change.Operand)
		}
	})
}
