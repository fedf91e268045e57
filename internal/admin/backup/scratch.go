package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"restripe/internal/base/codec"
)

const (
	scratchMemTableBytes = 16 << 20
	scratchCacheBytes    = 128 << 20
)

// scratchDatabase holds, in a temporary directory, the state of a restore that grows with the number of extents.
type scratchDatabase struct {
	directory  string
	database   *pebble.DB
	tableCount atomic.Uint32
	// failure is the latest error of a flush or a compaction. Pebble would repeat those until its writes stall.
	failure atomic.Pointer[error]
}

// scratchLogger keeps Pebble's routine messages out of the command's output.
type scratchLogger struct{ pebble.Logger }

func (scratchLogger) Infof(format string, arguments ...any) {
	slog.Debug("temporary database", "message", fmt.Sprintf(format, arguments...))
}

func createScratchDatabase() (*scratchDatabase, error) {
	directory, err := os.MkdirTemp("", "restripe-restore-")
	if err != nil {
		return nil, fmt.Errorf("a restore needs a temporary directory, which TMPDIR selects: %w", err)
	}
	scratch := &scratchDatabase{directory: directory}
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: scratchMemTableBytes, MemTableStopWritesThreshold: 4,
		CacheSize: scratchCacheBytes, MaxOpenFiles: 256,
		Logger:        scratchLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{BackgroundError: func(err error) { scratch.failure.Store(&err) }},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if scratch.database, err = pebble.Open(directory, options); err != nil {
		return nil, errors.Join(fmt.Errorf("create a temporary database in %s: %w", directory, err),
			os.RemoveAll(directory))
	}
	return scratch, nil
}

// removeFiles only logs a failure, which does not affect the restore.
func (scratch *scratchDatabase) removeFiles() {
	if err := errors.Join(scratch.database.Close(), os.RemoveAll(scratch.directory)); err != nil {
		slog.Warn("failed to remove the temporary database", "directory", scratch.directory, "error", err)
	}
}

// scratchTable is a sorted map in a scratchDatabase. It is safe for concurrent use.
type scratchTable[Value any] struct {
	scratch *scratchDatabase
	// The table's keys are prefix and a suffix, and precede upperBound.
	prefix, upperBound []byte
	hasEntries         atomic.Bool
}

func newScratchTable[Value any](scratch *scratchDatabase) *scratchTable[Value] {
	number := scratch.tableCount.Add(1)
	return &scratchTable[Value]{
		scratch: scratch, prefix: binary.BigEndian.AppendUint32(nil, number),
		upperBound: binary.BigEndian.AppendUint32(nil, number+1),
	}
}

func (table *scratchTable[Value]) putEntry(key []byte, value Value) error {
	if failure := table.scratch.failure.Load(); failure != nil {
		return fmt.Errorf("write the temporary database in %s, whose parent TMPDIR selects: %w",
			table.scratch.directory, *failure)
	}
	table.hasEntries.Store(true)
	return table.scratch.database.Set(slices.Concat(table.prefix, key), codec.Encode(value), pebble.NoSync)
}

func (table *scratchTable[Value]) getEntry(key []byte) (value Value, exists bool, err error) {
	encoded, closer, err := table.scratch.database.Get(slices.Concat(table.prefix, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return value, false, nil
	} else if err != nil {
		return value, false, err
	}
	defer closer.Close()
	value, err = codec.Decode[Value](encoded)
	return value, err == nil, err
}

// visitEntries calls visit in key order, until it fails.
func (table *scratchTable[Value]) visitEntries(visit func(key []byte, value Value) error) error {
	iterator, err := table.scratch.database.NewIter(&pebble.IterOptions{
		LowerBound: table.prefix, UpperBound: table.upperBound,
	})
	if err != nil {
		return err
	}
	for iterator.First(); err == nil && iterator.Valid(); iterator.Next() {
		var value Value
		if value, err = codec.Decode[Value](iterator.Value()); err == nil {
			err = visit(slices.Clone(iterator.Key()[len(table.prefix):]), value)
		}
	}
	return errors.Join(err, iterator.Close())
}
