package kv

import (
	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

// RequestID identifies a request across retries. The zero value disables deduplication.
type RequestID struct {
	_ struct{} `cbor:",toarray"`
	// BaseIndex is a Raft index that the tablet had applied before the first attempt.
	BaseIndex uint64
	Random    [16]byte
}

// IsZero reports whether deduplication is disabled.
func (id RequestID) IsZero() bool { return id == RequestID{} }

// KeyCondition holds if Key has Version. Version 0 means absent.
type KeyCondition struct {
	_       struct{} `cbor:",toarray"`
	Key     []byte
	Version uint64
}

// RangeCondition holds if [Start, End) has KeyCount keys whose highest version is MaxVersion. Any
// put raises that version, and any delete without a put lowers the count.
type RangeCondition struct {
	_          struct{} `cbor:",toarray"`
	Start, End []byte
	KeyCount   uint64
	MaxVersion uint64
}

// Operation is the kind of a Write.
type Operation uint8

// Operations. The numbers are part of the log format.
const (
	OperationPut Operation = iota + 1
	OperationDelete
	OperationDeleteRange
	OperationAdd
)

// Write is one change. Operand is the value of a put, the end of a range, or an encoded counter delta.
type Write struct {
	_         struct{} `cbor:",toarray"`
	Operation Operation
	Key       []byte
	Operand   []byte
}

// Command is a conditional list of writes.
type Command struct {
	_       struct{} `cbor:",toarray"`
	Request RequestID
	Keys    []KeyCondition
	Ranges  []RangeCondition
	Writes  []Write
	// Outcome is stored under a non-zero Request, and must then be non-empty.
	Outcome []byte
	// Horizon, if above the current one, deletes the outcomes of requests with a lower BaseIndex.
	Horizon uint64
	// Released requests can never arrive again, so their outcomes are deleted.
	Released []RequestID
}

// elementOverheadBytes covers the lengths and numbers of one condition or write.
const elementOverheadBytes = 4

// MeasureSize returns the size of the conditions, the writes and the outcome.
func (command *Command) MeasureSize() int {
	size := len(command.Outcome) + elementOverheadBytes*(len(command.Keys)+len(command.Ranges)+len(command.Writes))
	for _, condition := range command.Keys {
		size += len(condition.Key)
	}
	for _, condition := range command.Ranges {
		size += len(condition.Start) + len(condition.End)
	}
	for _, write := range command.Writes {
		size += len(write.Key) + len(write.Operand)
	}
	return size
}

func decodeCommand(data []byte) (*Command, error) {
	command, err := codec.Decode[Command](data)
	if err != nil {
		return nil, errkind.Corrupt.Errorf("%w", err)
	}
	for _, write := range command.Writes {
		if write.Operation < OperationPut || write.Operation > OperationAdd {
			return nil, errkind.Corrupt.Errorf("write operation %d is unknown", write.Operation)
		}
	}
	return &command, nil
}

// Status says what became of a command.
type Status uint8

const (
	// StatusUnknown means that the request has no recorded outcome.
	StatusUnknown Status = iota
	// StatusApplied means that this command, or an earlier one with its RequestID, took effect.
	StatusApplied
	// StatusConflict means that a condition failed and nothing changed.
	StatusConflict
	// StatusExpired means that BaseIndex is below the horizon and nothing changed.
	StatusExpired
)

// Result is a Status and, with StatusApplied, the Outcome of the command that took effect.
type Result struct {
	Status  Status
	Outcome []byte
}
