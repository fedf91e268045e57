package tablet

import (
	"bytes"
	"cmp"
	"time"

	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/wire"
)

// MaxBatchBytes limits the conditions, writes and outcome of one transaction.
const MaxBatchBytes = wire.MaxBatchBytes

// Reader reads one consistent state of a tablet. It is not safe for concurrent use.
type Reader interface {
	// Get returns a value that the caller owns, and the Raft index of the key's last write. Version
	// 0 means that the key is absent.
	Get(key []byte) (value []byte, version uint64, err error)
	// Scan visits [start, end) in order; an empty end means no upper bound. The slices are valid
	// only during visit, which may call Get and Scan.
	Scan(start, end []byte, visit func(key, value []byte, version uint64) (more bool, err error)) error
}

type stateReader struct {
	source *pebbleSource
	view   kv.View
}

func (reader *stateReader) Get(key []byte) ([]byte, uint64, error) {
	value, version := reader.view.Get(key)
	return value, version, reader.source.err
}

func (reader *stateReader) Scan(start, end []byte, visit func(key, value []byte, version uint64) (bool, error)) (err error) {
	reader.view.Scan(start, end, func(key, value []byte, version uint64) (more bool) {
		more, err = visit(key, value, version)
		return more && err == nil
	})
	return cmp.Or(reader.source.err, err)
}

// Transaction records reads as conditions and buffers writes. Its reads do not see its own writes.
// Writes take effect in the order of the calls. It copies its arguments.
type Transaction struct {
	leader  *Leader
	reader  *stateReader
	command kv.Command
	// time is the result of GetTime once isTimeRead is set.
	time       time.Time
	isTimeRead bool
	rangeCheck *rangeCheck
}

// GetTabletID returns the tablet that runs the transaction.
func (transaction *Transaction) GetTabletID() ID { return transaction.leader.GetID() }

// Get implements Reader.
func (transaction *Transaction) Get(key []byte) ([]byte, uint64, error) {
	value, version, err := transaction.reader.Get(key)
	transaction.command.Keys = append(transaction.command.Keys, kv.KeyCondition{Key: bytes.Clone(key), Version: version})
	return value, version, err
}

// Scan implements Reader. The condition covers the range up to the key at which visit stopped.
func (transaction *Transaction) Scan(start, end []byte, visit func(key, value []byte, version uint64) (bool, error)) error {
	condition := kv.RangeCondition{Start: bytes.Clone(start), End: bytes.Clone(end)}
	err := transaction.reader.Scan(start, end, func(key, value []byte, version uint64) (bool, error) {
		condition.KeyCount, condition.MaxVersion = condition.KeyCount+1, max(condition.MaxVersion, version)
		more, err := visit(key, value, version)
		if !more || err != nil {
			condition.End = append(bytes.Clone(key), 0)
		}
		return more, err
	})
	transaction.command.Ranges = append(transaction.command.Ranges, condition)
	return err
}

// Put sets key to value, which may be empty.
func (transaction *Transaction) Put(key, value []byte) {
	transaction.addWrite(kv.OperationPut, key, value)
}

// Delete removes key.
func (transaction *Transaction) Delete(key []byte) {
	transaction.addWrite(kv.OperationDelete, key, nil)
}

// DeleteRange removes [start, end), without a condition. An empty end means no upper bound.
func (transaction *Transaction) DeleteRange(start, end []byte) {
	transaction.addWrite(kv.OperationDeleteRange, start, end)
}

// Add adds delta to the counter at key, without a condition. A counter of 0 is an absent key.
func (transaction *Transaction) Add(key []byte, delta int64) {
	transaction.addWrite(kv.OperationAdd, key, kv.EncodeCounter(delta))
}

func (transaction *Transaction) addWrite(operation kv.Operation, key, operand []byte) {
	write := kv.Write{Operation: operation, Key: bytes.Clone(key), Operand: bytes.Clone(operand)}
	transaction.command.Writes = append(transaction.command.Writes, write)
}

// DecodeCounter returns the count in a value that Add wrote, and 0 for that of an absent key.
func DecodeCounter(value []byte) int64 { return kv.DecodeCounter(value) }
