package shardstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	journalFormatVersion = 1
	journalNamePrefix    = "journal-"
	// maxJournaledBlocks is the largest write for which a shared sync is worth writing the bytes twice.
	maxJournaledBlocks = 32
	// maxJournalFileBytes bounds each of the two files, and journalReserveFraction does so on a small disk.
	maxJournalFileBytes    = 32 << 20
	journalReserveFraction = 8
)

var (
	errJournalFull     = errors.New("the journal is full")
	errJournalDetached = errors.New("the journal directory has been removed, unmounted or replaced")
)

// journal makes small client writes to different shards durable with one sequential write and one sync.
//
// A journaled write is also applied to its shard file, unsynced, so readers find it there. A checkpoint syncs those
// files and then resets the segment. Whatever removes a block or writes it again first calls flushOverlap, so
// all records of a block are equal, and replay is idempotent and needs no order.
type journal struct {
	store     *Store
	directory *ownedDirectory
	// gate is that of the store if directory is on its disk, and otherwise nil.
	gate         *diskGate
	maxFileBytes int64
	segments     [2]*journalSegment
	// maxLoadedBytes is the largest size of the batches that an earlier process has left in a file. checkpointMutex
	// guards it.
	maxLoadedBytes int64

	// mutex guards pending, pendingReplays and the shards of each segment.
	mutex          sync.Mutex
	pending        *journalBatch
	pendingReplays map[shard.ID]pendingReplay
	// appendMutex guards activeIndex, isClosed of each segment, and the files of the segments that are not closed.
	appendMutex     sync.Mutex
	activeIndex     int
	detachedWarning sync.Once
	// checkpointMutex guards the files of the closed segments.
	checkpointMutex    sync.Mutex
	checkpointRequests chan struct{}
	stopCheckpoints    func()
}

// journalSegment takes batches until it is closed, and again after its checkpoint.
type journalSegment struct {
	journalFile
	isClosed bool
	// needsLoad is true while the records of an earlier process are unknown. journal.mutex guards it.
	needsLoad bool
	shards    map[shard.ID]*journaledShard
}

// journaledShard describes the records of one shard in one segment.
type journaledShard struct {
	// ranges is unordered.
	ranges []shard.Range
	// cached holds all of the records, or is zero.
	cached cacheState
	// hasFailedReplay keeps further writes of the shard out of the journal.
	hasFailedReplay bool
}

// cacheState identifies unsynced changes. They are intact as long as file is open and has had no further failed sync.
type cacheState struct {
	file        *shardFile
	failedCount uint64
}

// journalBatch collects the writes that arrive during the sync of the previous batch.
type journalBatch struct {
	records []journalRecord
	states  []cacheState
	done    chan struct{}
	err     error
}

// openJournal replays what a crash has left, and starts the checkpoints.
func openJournal(store *Store, directory *ownedDirectory, reservedBytes int64, isSeparate bool) (*journal, error) {
	opened := &journal{
		store:              store,
		directory:          directory,
		checkpointRequests: make(chan struct{}, 1),
		pendingReplays:     map[shard.ID]pendingReplay{},
		maxFileBytes:       min(maxJournalFileBytes, roundUpToPage(reservedBytes/journalReserveFraction)),
	}
	if !isSeparate && directory.IsRotational() {
		opened.gate = store.gate
	}
	for index := range opened.segments {
		name := fmt.Sprintf("%s%d.v%d", journalNamePrefix, index, journalFormatVersion)
		opened.segments[index] = &journalSegment{journalFile: journalFile{name: name}, shards: map[shard.ID]*journaledShard{}}
	}
	if err := opened.findSegments(); err != nil {
		return nil, errors.Join(err, opened.closeFiles())
	}
	// Other failures are retried. A node that cannot replace a damaged journal would stay up and never pass an audit.
	if _, err := opened.runCheckpoint(true); matchesAnyError(err, deviceErrors) {
		return nil, errors.Join(fmt.Errorf("replay the journal: %w", err), opened.closeFiles())
	}
	opened.stopCheckpoints = opened.startCheckpoints()
	return opened, nil
}

func (journal *journal) findSegments() error {
	names, err := journal.directory.ListFiles()
	if err != nil {
		return err
	}
	for _, name := range names {
		index := slices.IndexFunc(journal.segments[:], func(segment *journalSegment) bool { return segment.name == name })
		if index >= 0 {
			journal.segments[index].isClosed, journal.segments[index].needsLoad = true, true
		} else if strings.HasPrefix(name, journalNamePrefix) {
			return errkind.Invalid.Errorf(
				"file %s is not of journal format %d, the only one that this version supports",
				name,
				journalFormatVersion,
			)
		}
	}
	// A killed process may have left a directory entry unsynced.
	return journal.directory.Sync()
}

func (journal *journal) closeFiles() (err error) {
	journal.checkpointMutex.Lock()
	defer journal.checkpointMutex.Unlock()
	for _, segment := range journal.segments {
		err = errors.Join(err, segment.closeDescriptors())
	}
	return errors.Join(err, journal.directory.Close())
}

func (segment *journalSegment) addRecord(record journalRecord, cached cacheState) {
	journaled := segment.shards[record.id]
	if journaled == nil {
		journaled = &journaledShard{cached: cached}
		segment.shards[record.id] = journaled
	} else if journaled.cached != cached {
		journaled.cached = cacheState{}
	}
	journaled.ranges = append(journaled.ranges, record.blocks)
}

// acceptsWrite accepts a nil journal.
func (journal *journal) acceptsWrite(class qos.Class, id shard.ID, ranges shard.Ranges) bool {
	return journal != nil && class == qos.ClassClient && len(ranges) == 1 && ranges[0].Count <= maxJournaledBlocks &&
		!journal.hasFailedReplay(id)
}

// appendRecord returns nil once record is durable. It never waits for a checkpoint.
// The region of record must have a durable intent.
func (journal *journal) appendRecord(record journalRecord, cached cacheState) error {
	journal.mutex.Lock()
	isLeader := journal.pending == nil
	if isLeader {
		journal.pending = &journalBatch{done: make(chan struct{})}
	}
	batch := journal.pending
	batch.records, batch.states = append(batch.records, record), append(batch.states, cached)
	journal.mutex.Unlock()
	if isLeader {
		journal.appendMutex.Lock()
		// The batch takes further records until the gate admits it.
		batch.err = journal.gate.runOperation(func() error {
			journal.mutex.Lock()
			journal.pending = nil
			journal.mutex.Unlock()
			return journal.writeBatchLocked(batch, journal.selectSegmentLocked)
		})
		journal.appendMutex.Unlock()
		close(batch.done)
	}
	<-batch.done
	return batch.err
}

func (journal *journal) writeBatchLocked(
	batch *journalBatch,
	selectSegment func(batchBytes int64) (*journalSegment, error),
) error {
	maxBytes := batchHeaderSize
	for _, record := range batch.records {
		maxBytes += recordHeaderSize + 255 + len(record.entries) + len(record.payload)
	}
	encoded, allocation := allocateAligned(int(roundUpToPage(int64(maxBytes))))
	defer pool.Put(allocation)
	encoded = encoded[:batchHeaderSize]
	for _, record := range batch.records {
		encoded = record.appendEncoding(encoded)
	}
	segment, err := selectSegment(int64(len(encoded)))
	if err != nil {
		journal.store.health.journalRefusals.observeError(err)
		return err
	}
	// A batch that fails may reach the disk all the same.
	journal.mutex.Lock()
	for index, record := range batch.records {
		segment.addRecord(record, batch.states[index])
	}
	journal.mutex.Unlock()
	writtenBytes, err := segment.appendBatch(journal.directory, encoded, journal.maxFileBytes)
	journal.store.byteCounts[qos.ClassClient].written.Add(int64(writtenBytes))
	if err != nil {
		journal.closeSegmentLocked(segment)
	}
	return journal.store.health.observeError(err)
}

func (journal *journal) selectSegmentLocked(batchBytes int64) (*journalSegment, error) {
	if journalHeaderSize+batchBytes > journal.maxFileBytes {
		return nil, errJournalFull
	}
	if journal.directory.IsDetached() {
		journal.detachedWarning.Do(func() {
			slog.Warn(
				"small writes sync their shard files until the node restarts",
				"directory",
				journal.store.path,
				"error",
				errJournalDetached,
			)
		})
		return nil, errJournalDetached
	}
	for range journal.segments {
		segment := journal.segments[journal.activeIndex]
		if err := journal.abandonDetachedFileLocked(segment); err != nil {
			return nil, err
		}
		switch {
		case segment.isClosed:
		case segment.endOffset == 0:
			return segment, segment.resetFile(journal.directory)
		case segment.endOffset+batchBytes <= journal.maxFileBytes:
			return segment, nil
		default:
			journal.closeSegmentLocked(segment)
		}
		journal.activeIndex = (journal.activeIndex + 1) % len(journal.segments)
	}
	return nil, errJournalFull
}

// abandonDetachedFileLocked keeps further batches out of a file that a restart would not replay. The segment
// gets a new file once a checkpoint has made its records durable in their shards.
func (journal *journal) abandonDetachedFileLocked(segment *journalSegment) error {
	if segment.isClosed {
		return nil
	}
	if isDetached, err := segment.isDetached(); err != nil || !isDetached {
		return err
	}
	if len(segment.shards) > 0 {
		journal.closeSegmentLocked(segment)
		return nil
	}
	if err := journal.restoreSuperblock(); err != nil {
		return err
	}
	slog.Warn(
		"creating a journal file again, because another process has removed or changed it",
		"directory",
		journal.store.path,
		"file",
		segment.name,
	)
	err := segment.closeDescriptors()
	segment.journalFile = journalFile{name: segment.name}
	return err
}

func (journal *journal) closeSegmentLocked(segment *journalSegment) {
	segment.isClosed = true
	select {
	case journal.checkpointRequests <- struct{}{}:
	default:
	}
}
