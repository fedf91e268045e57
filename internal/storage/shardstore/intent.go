package shardstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

const (
	intentFormatVersion = 1
	// IntentNamePrefix starts the name of each write intent.
	IntentNamePrefix = "intent-"
	// regionBlocks trades one sync of the directory per region against the bytes that an audit reads after a crash.
	regionBlocks = 64 << 20 / shard.BlockSize
)

// region is the part of a shard that one write intent covers.
type region struct {
	id    shard.ID
	index int64
}

// getRanges includes the end of a write that starts in the region.
func (covered region) getRanges() shard.Ranges {
	return shard.NewRanges(covered.index*regionBlocks, regionBlocks+maxJournaledBlocks)
}

// getFileName lacks the suffix of a shard file, so that a pattern for those matches no intent.
func (covered region) getFileName() string {
	return fmt.Sprintf("%s%d-%d-%s", IntentNamePrefix, intentFormatVersion, covered.index, covered.id)
}

func parseIntentName(name string) (covered region, err error) {
	if fields := strings.SplitN(name, "-", 4); len(fields) == 4 {
		// The comparison with the canonical name rejects an invalid field.
		index, _ := strconv.ParseUint(fields[2], 10, 32)
		covered.index = int64(index)
		covered.id, _, _ = parseFileName(fmt.Sprintf("%s.v%d", fields[3], formatVersion))
	}
	if covered.getFileName() != name {
		return covered, errkind.Invalid.Errorf("file %s is not of write intent format %d, which this version reads",
			name, intentFormatVersion)
	}
	return covered, nil
}

// writeIntents records in the shard directory which regions may have blocks that only the journal holds.
//
// A power loss can leave such a block allocated but torn, and the journal may be lost, damaged or stale by the next
// start. So an empty file is durable from before the first record of a region until its last one is checkpointed, and
// an audit verifies the checksums of each region whose file an earlier process has left. See journal/flash-journal.md.
type writeIntents struct {
	directory Directory
	syncs     *syncHistory

	// mutex is acquired before that of the journal. It is held during the removal of a file.
	mutex    sync.Mutex
	byRegion map[region]*writeIntent
}

type writeIntent struct {
	// isInherited is true from the start until an audit finds no torn block, or the shard is deleted.
	isInherited bool
	// isRecent is true if a write has used the intent since the last call of removeIdleIntents.
	isRecent    bool
	writerCount int

	// creationMutex guards the following fields.
	creationMutex sync.Mutex
	exists        bool
	createdAt     syncPosition
	isDurable     bool
}

// loadWriteIntents takes the names of the files in directory.
func loadWriteIntents(directory Directory, syncs *syncHistory, names []string) (*writeIntents, error) {
	intents := &writeIntents{directory: directory, syncs: syncs, byRegion: map[region]*writeIntent{}}
	for _, name := range names {
		if !strings.HasPrefix(name, IntentNamePrefix) {
			continue
		}
		covered, err := parseIntentName(name)
		if err != nil {
			return nil, err
		}
		intents.byRegion[covered] = &writeIntent{isInherited: true, exists: true, isDurable: true}
	}
	if len(intents.byRegion) == 0 {
		return intents, nil
	}
	// A killed process may have left a directory entry unsynced.
	return intents, directory.Sync()
}

func getRegion(id shard.ID, blocks shard.Range) region {
	return region{id, blocks.Start / regionBlocks}
}

// acquireIntent keeps the intent of covered until release is called. It creates the file without a sync, so that
// the first write to a shard needs one sync of the directory for both of its new files.
func (intents *writeIntents) acquireIntent(covered region) (waitUntilDurable func() error, release func()) {
	intent := intents.addWriters(covered, 1)
	intent.creationMutex.Lock()
	// syncIntent repeats a failed creation, and returns its error.
	_ = intents.createFileLocked(covered, intent)
	intent.creationMutex.Unlock()
	return func() error { return intents.syncIntent(covered, intent) }, func() { intents.addWriters(covered, -1) }
}

func (intents *writeIntents) addWriters(covered region, count int) *writeIntent {
	intents.mutex.Lock()
	defer intents.mutex.Unlock()
	intent := intents.byRegion[covered]
	if intent == nil {
		intent = &writeIntent{}
		intents.byRegion[covered] = intent
	}
	intent.writerCount += count
	intent.isRecent = true
	return intent
}

func (intents *writeIntents) createFileLocked(covered region, intent *writeIntent) error {
	if intent.exists {
		return nil
	}
	failedCount := intents.syncs.getPosition().failedCount
	file, err := intents.directory.OpenFile(covered.getFileName(), OpenOrCreate)
	if err != nil {
		return err
	}
	intent.exists, intent.createdAt = true, syncPosition{intents.syncs.getPosition().startedCount, failedCount}
	return file.Close()
}

// syncIntent removes the file after a failed sync, because a second sync could succeed without writing its entry.
func (intents *writeIntents) syncIntent(covered region, intent *writeIntent) error {
	intent.creationMutex.Lock()
	defer intent.creationMutex.Unlock()
	if err := intents.createFileLocked(covered, intent); err != nil || intent.isDurable {
		return err
	}
	if err := intents.syncs.syncChangesBefore(intent.createdAt); err != nil {
		intent.exists = false
		return errors.Join(err, intents.directory.RemoveFile(covered.getFileName()))
	}
	intent.isDurable = true
	return nil
}

// removeIdleIntents removes the intents of the regions that have no record in journal. With keepsRecent, a region that
// still takes writes keeps its intent. No sync follows, because an intent that returns only costs a verification.
func (intents *writeIntents) removeIdleIntents(journal *journal, keepsRecent bool) {
	intents.mutex.Lock()
	defer intents.mutex.Unlock()
	for covered, intent := range intents.byRegion {
		if !keepsRecent || !intent.isRecent {
			intents.removeIfIdleLocked(journal, covered, intent)
		}
		intent.isRecent = false
	}
}

// removeShardIntents follows the deletion of a shard and of its records.
func (intents *writeIntents) removeShardIntents(journal *journal, id shard.ID) {
	intents.mutex.Lock()
	defer intents.mutex.Unlock()
	for covered, intent := range intents.byRegion {
		if covered.id == id {
			intent.isInherited = false
			intents.removeIfIdleLocked(journal, covered, intent)
		}
	}
}

func (intents *writeIntents) removeIfIdleLocked(journal *journal, covered region, intent *writeIntent) {
	if intent.isInherited || intent.writerCount > 0 || journal.hasOverlap(covered.id, covered.getRanges()) {
		return
	}
	err := intents.directory.RemoveFile(covered.getFileName())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		delete(intents.byRegion, covered)
	}
}

// listInheritedRanges returns the blocks of a shard that a crash may have left torn.
func (intents *writeIntents) listInheritedRanges(id shard.ID) (ranges shard.Ranges) {
	intents.mutex.Lock()
	defer intents.mutex.Unlock()
	for covered, intent := range intents.byRegion {
		if covered.id == id && intent.isInherited {
			ranges = ranges.AddRanges(covered.getRanges())
		}
	}
	return ranges
}

// releaseInheritedIntents declares that the shard has no torn block.
func (intents *writeIntents) releaseInheritedIntents(id shard.ID) {
	intents.mutex.Lock()
	defer intents.mutex.Unlock()
	for covered, intent := range intents.byRegion {
		if covered.id == id {
			intent.isInherited = false
		}
	}
}

// listTornBlocks returns the blocks of allocated that have an inherited intent and fail their checksums.
func (store *Store) listTornBlocks(id shard.ID, allocated shard.Ranges) (torn shard.Ranges, err error) {
	inherited := store.intents.listInheritedRanges(id)
	if len(inherited) == 0 {
		return nil, nil
	}
	err = store.handles.runWithFile(id, false, func(file *shardFile) error {
		// After a kill, the blocks may be intact only in the page cache.
		if err := file.waitForSync(file.getFailedCount()); err != nil {
			return err
		}
		file.DropCache(0, 0)
		for _, part := range splitAtSegments(allocated.IntersectRanges(inherited)) {
			mismatched, err := store.listMismatchedBlocks(file, id, part)
			if err != nil {
				return err
			}
			torn = torn.AddRanges(mismatched)
		}
		return nil
	})
	if err == nil && len(torn) == 0 {
		store.intents.releaseInheritedIntents(id)
	}
	return torn, err
}

// listMismatchedBlocks takes blocks of one segment.
func (store *Store) listMismatchedBlocks(file File, id shard.ID, part shard.Range) (shard.Ranges, error) {
	payload := pool.Get(int(part.Count) * shard.BlockSize)
	defer pool.Put(payload)
	transfers := appendVector(nil, GetBlockOffset(part.Start), payload)
	if err := store.runReads(qos.ClassScrub, file, transfers); err != nil {
		return nil, err
	}
	seed := shard.ComputeSeed(id.Volume, id.Role)
	var mismatched shard.Ranges
	err := visitEntries(file, shard.Ranges{part}, func(position, blockIndex int64, entry []byte) {
		payloadHash := xxh3.Hash(payload[position*shard.BlockSize:][:shard.BlockSize])
		expected := computeChecksum(seed, blockIndex, payloadHash, entry[:shard.TagSize])
		if binary.LittleEndian.Uint64(entry[shard.TagSize:]) != expected {
			mismatched = mismatched.AppendRange(shard.Range{Start: blockIndex, Count: 1})
		}
	})
	return mismatched, err
}
