package tablet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/pebblefs"
)

const (
	// diskFormat 2 adds two optional keys per replica, 3 the optional files of pebblefs.ChecksumFS, and 4 a format of log
	// entries, so that an upgrade changes only this number.
	diskFormat       = 4
	oldestDiskFormat = 1

	identityKey = "identity"
	tabletTag   = 't'

	memTableBytes     = 16 << 20
	defaultCacheBytes = 64 << 20
)

func getTabletPrefix(id ID) kv.Prefix {
	return binary.BigEndian.AppendUint32([]byte{tabletTag}, uint32(id))
}

func newPebbleOptions() *pebble.Options {
	pebbleOptions := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6,
		MemTableSize:       memTableBytes,
		// Writes go on through one slow flush.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		MaxOpenFiles:                256,
	}
	pebbleOptions.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return pebbleOptions
}

func openDatabase(options HostOptions, fileSystem *pebblefs.RetryingFS, fail func(error)) (*pebble.DB, error) {
	checksums := pebblefs.NewChecksumFS(fileSystem, options.Directory)
	if err := checksums.VerifyFiles(); err != nil {
		return nil, err
	}
	if err := makeRoomForOpen(options, checksums, fail); err != nil {
		return nil, err
	}
	pebbleOptions := newPebbleOptions()
	pebbleOptions.FS, pebbleOptions.CacheSize, pebbleOptions.Logger = checksums, options.CacheBytes, pebbleLogger{fail: fail}
	pebbleOptions.EventListener = &pebble.EventListener{
		BackgroundError: fileSystem.HandleBackgroundError,
		// The default calls Fatalf, which would park the reader instead of returning the error to it.
		DataCorruption: func(corruption pebble.DataCorruptionInfo) { fail(corruption.Details) },
	}
	database, err := pebble.Open(options.Directory, pebbleOptions)
	if err != nil {
		return nil, err
	}
	if err := checkIdentity(database, options.Self.ID); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// addAdvice tells the operator how to proceed if err reports a full disk or a damaged database.
func addAdvice(err error) error {
	switch {
	case pebblefs.IsOutOfSpace(err):
		return fmt.Errorf(
			"%w; the directory is intact and must be kept: free or add %d MiB on its file system, and start this node again",
			err, minWorkingBytes>>20,
		)
	case errors.Is(err, errkind.Corrupt) || pebble.IsCorruptionError(err):
		return fmt.Errorf("%w; the directory is corrupt: if every tablet has a leader on another server, move it aside and start this node again", err)
	}
	return err
}

// readIdentity verifies the format number and the owner of the database. A new database has format 0.
func readIdentity(database *pebble.DB, self topology.NodeID) (format byte, err error) {
	source := pebbleSource{reader: database}
	switch stored := source.Get([]byte(identityKey)); {
	case stored == nil:
		return 0, source.err
	case stored[0] < oldestDiskFormat || stored[0] > diskFormat || len(stored) != len(encodeIdentity(self)):
		return 0, errkind.Invalid.Errorf("disk format %d is unknown; this version reads formats %d to %d", stored[0], oldestDiskFormat, diskFormat)
	case !bytes.Equal(stored[1:], encodeIdentity(self)[1:]):
		return 0, errkind.Invalid.Errorf("the database belongs to node %v, not %v", topology.NodeID(binary.BigEndian.Uint64(stored[1:])), self)
	default:
		return stored[0], nil
	}
}

func encodeIdentity(self topology.NodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{diskFormat}, uint64(self))
}

// checkIdentity verifies the format number and the owner of the database, and records them in a new or older one.
func checkIdentity(database *pebble.DB, self topology.NodeID) error {
	if format, err := readIdentity(database, self); err != nil || format == diskFormat {
		return err
	}
	return database.Set([]byte(identityKey), encodeIdentity(self), pebble.Sync)
}

// listTablets returns the tablets that have any key.
func listTablets(database *pebble.DB) ([]ID, error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{tabletTag}, UpperBound: []byte{tabletTag + 1}})
	if err != nil {
		return nil, err
	}
	var ids []ID
	for isValid := iterator.First(); isValid; {
		id := ID(binary.BigEndian.Uint32(iterator.Key()[1:]))
		ids = append(ids, id)
		isValid = iterator.SeekGE(getTabletPrefix(id).GetEnd())
	}
	return ids, iterator.Close()
}

type pebbleLogger struct{ fail func(error) }

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("metadata database", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf parks its goroutine: Pebble would carry on as if the failed write had succeeded.
func (logger pebbleLogger) Fatalf(format string, arguments ...any) {
	logger.fail(fmt.Errorf(format, arguments...))
	select {}
}

// pebbleSource implements kv.Source. err is the first I/O error.
type pebbleSource struct {
	reader pebble.Reader
	err    error
	// sparseRanges, if not nil, receives the scanned ranges that consist mostly of deleted keys.
	sparseRanges chan<- keyRange
}

func (source *pebbleSource) recordError(err error) {
	if source.err == nil {
		source.err = err
	}
}

func (source *pebbleSource) Get(key []byte) []byte {
	value, closer, err := source.reader.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			source.recordError(err)
		}
		return nil
	}
	defer closer.Close()
	return bytes.Clone(value)
}

func (source *pebbleSource) Scan(start, end []byte, visit func(key, value []byte) bool) {
	iterator, err := source.reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		source.recordError(err)
		return
	}
	defer func() { source.recordError(iterator.Close()) }()
	if source.sparseRanges != nil {
		defer source.reportIfSparse(iterator, start, end)
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			source.recordError(err)
			return
		}
	}
}

// batchStore implements kv.Store on a batch that commitWrites makes visible atomically.
type batchStore struct {
	pebbleSource
	database *pebble.DB
	batch    *pebble.Batch
}

func newBatchStore(database *pebble.DB) *batchStore {
	batch := database.NewIndexedBatch()
	return &batchStore{pebbleSource: pebbleSource{reader: batch}, database: database, batch: batch}
}

func (store *batchStore) Set(key, value []byte) { store.recordError(store.batch.Set(key, value, nil)) }

func (store *batchStore) Delete(key []byte) { store.recordError(store.batch.Delete(key, nil)) }

func (store *batchStore) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		store.recordError(store.batch.DeleteRange(start, end, nil))
	}
}

// commitWrites does not sync. It commits nothing after a read error.
func (store *batchStore) commitWrites() error {
	if store.err != nil || store.batch.Empty() {
		return store.err
	}
	store.recordError(store.batch.Commit(pebble.NoSync))
	store.recordError(store.batch.Close())
	store.batch = store.database.NewIndexedBatch()
	store.reader = store.batch
	return store.err
}
