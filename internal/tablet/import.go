package tablet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
)

const (
	// importedVersion is the Raft index of a tablet's initial state, so every later write has a higher version.
	importedVersion = 1
	maxGapCount     = 8
)

// OfflineDatabase is the database of a stopped Host, opened for ImportRecords.
type OfflineDatabase struct {
	*pebble.DB
	directory string
	// mutex serializes the updates of the byte counts.
	mutex sync.Mutex
}

// OpenOfflineDatabase opens the directory of the stopped host self.
func OpenOfflineDatabase(directory string, self topology.NodeID) (*OfflineDatabase, error) {
	options := newPebbleOptions()
	options.ErrorIfNotExists, options.Logger = true, pebbleLogger{fail: func(err error) { panic(err) }}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	if err := checkIdentity(database, self); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &OfflineDatabase{DB: database, directory: directory}, nil
}

// ImportBatch collects the writes of an ImportRecords.
type ImportBatch struct {
	store     *overlayStore
	prefix    kv.Prefix
	byteDelta int64
}

// RunTransaction adds the writes of function to the batch. Its Get sees those of earlier transactions, its Scan
// does not, and it must not call DeleteRange.
func (batch *ImportBatch) RunTransaction(function func(*Transaction) error) error {
	transaction := &Transaction{
		reader: &stateReader{source: batch.store.pebbleSource, view: kv.View{Source: batch.store, Prefix: batch.prefix}},
	}
	// There is no leader, and so no cluster time.
	transaction.time, transaction.isTimeRead = clock.ReadWallClock().WallTime, true
	if err := function(transaction); err != nil {
		return err
	}
	batch.byteDelta += kv.ApplyWrites(batch.store, batch.prefix, importedVersion, transaction.command.Writes)
	return batch.store.err
}

// ImportRecords bulk-loads the batch that fill writes into all replicas of a tablet, without Raft. It builds the large
// tablets of benchmarks, and is not atomic. No log entry that a replica has yet to apply may touch the batch's keys.
// Calls that write distinct keys may run concurrently.
func ImportRecords(ctx context.Context, id ID, replicas []*OfflineDatabase, fill func(*ImportBatch) error) error {
	batch := &ImportBatch{store: &overlayStore{writes: map[string][]byte{}, cachedReads: map[string][]byte{}}}
	var highestIndex uint64
	for _, database := range replicas {
		source := &pebbleSource{reader: database}
		if prefix, appliedIndex, err := replica.ReadDataPrefix(source, getTabletPrefix(id)); err != nil {
			return err
		} else if appliedIndex >= highestIndex {
			batch.store.pebbleSource, batch.prefix, highestIndex = source, prefix, appliedIndex
		}
	}
	if err := fill(batch); err != nil {
		return err
	}
	keys := slices.Sorted(maps.Keys(batch.store.writes))
	for _, database := range replicas {
		if err := database.ingestBatch(ctx, id, batch, keys); err != nil {
			return err
		}
	}
	return nil
}

// ingestBatch starts a new table whenever the first byte of the tablet key changes, so that batches which append to
// several key ranges do not overlap.
func (database *OfflineDatabase) ingestBatch(ctx context.Context, id ID, batch *ImportBatch, keys []string) error {
	prefix, _, err := replica.ReadDataPrefix(&pebbleSource{reader: database}, getTabletPrefix(id))
	for len(keys) > 0 && err == nil {
		rangePrefix := keys[0][:len(prefix)+2]
		keyCount, _ := slices.BinarySearchFunc(
			keys, rangePrefix,
			func(key, target string) int { return cmp.Or(cmp.Compare(key[:len(target)], target), -1) },
		)
		err, keys = database.ingestKeys(ctx, prefix, batch.store.writes, keys[:keyCount]), keys[keyCount:]
	}
	if err != nil {
		return err
	}
	database.mutex.Lock()
	defer database.mutex.Unlock()
	store := newBatchStore(database.DB)
	kv.AddByteCount(store, prefix, batch.byteDelta)
	return store.commitWrites()
}

// ingestKeys replaces the start of each key with prefix, because the generations of replicas can differ.
func (database *OfflineDatabase) ingestKeys(
	ctx context.Context, prefix kv.Prefix, values map[string][]byte, keys []string,
) error {
	table, err := createTableFile(vfs.Default, database.directory)
	if err != nil {
		return err
	}
	encoded := slices.Clone(prefix)
	for _, key := range keys {
		encoded = append(encoded[:len(prefix)], key[len(prefix):]...)
		if values[key] == nil {
			err = table.Delete(encoded)
		} else {
			err = table.Set(encoded, values[key])
		}
		if err != nil {
			return errors.Join(err, table.discardTable())
		}
	}
	return table.ingestInto(ctx, database.DB)
}

// overlayStore implements kv.Store in memory, on top of a database. A nil value in writes is a deletion.
type overlayStore struct {
	*pebbleSource
	writes, cachedReads map[string][]byte
	// gaps holds the latest key ranges that the database lacks. Most keys of an import fall into a few of them.
	gaps []keyRange
}

type keyRange struct{ start, end []byte }

func (store *overlayStore) Get(key []byte) []byte {
	if value, isFound := store.writes[string(key)]; isFound {
		return slices.Clone(value)
	}
	isInGap := func(gap keyRange) bool { return bytes.Compare(gap.start, key) <= 0 && bytes.Compare(key, gap.end) < 0 }
	if store.cachedReads[string(key)] == nil && !slices.ContainsFunc(store.gaps, isInGap) {
		gap := keyRange{slices.Clone(key), []byte{tabletTag + 1}}
		store.Scan(gap.start, gap.end, func(nextKey, value []byte) bool {
			gap.end, store.cachedReads[string(nextKey)] = slices.Clone(nextKey), slices.Clone(value)
			return false
		})
		store.gaps = append(store.gaps[max(0, len(store.gaps)-maxGapCount):], gap)
	}
	return slices.Clone(store.cachedReads[string(key)])
}

func (store *overlayStore) Set(key, value []byte) { store.writes[string(key)] = slices.Clone(value) }

func (store *overlayStore) Delete(key []byte) { store.Set(key, nil) }

func (store *overlayStore) DeleteRange(_, _ []byte) {
	store.recordError(errkind.Invalid.Errorf("an import cannot delete a range"))
}
