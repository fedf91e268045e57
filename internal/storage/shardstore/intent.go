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
	intentNamePrefix    = "intent-"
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

func (covered region) getFileName() string {
	return fmt.Sprintf("%s%d-%d-%s", intentNamePrefix, intentFormatVersion, covered.index, GetFileName(covered.id))
}

func parseIntentName(name string) (covered region, err error) {
	if fields := strings.SplitN(name, "-", 4); len(fields) == 4 {
		// The comparison with the canonical name rejects an invalid field.
		index, _ := strconv.ParseUint(fields[2], 10, 32)
		covered.index = int64(index)
		covered.id, _, _ = parseFileName(fields[3])
	}
	if covered.getFileName() != name {
		return covered, errkind.Invalid.Errorf("file %s is not of write intent format %d, which this version reads",
			name, intentFormatVersion)
	}
	return covered, nil
}

// writeIntents records in the shard directory which regions may have blocks that only a separate journal holds.
//
// A power loss can leave such a block allocated but torn, and the journal may be lost, replaced or stale by the next
// start. So an empty file is durable from before the first record of a region until its last one is checkpointed, and
// an audit verifies the checksums of each region whose file an earlier process has left. See journal/flash-journal.md.
type writeIntents struct {
	directory Directory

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

	// creationMutex guards isDurable.
	creationMutex sync.Mutex
	isDurable     bool
}

// loadWriteIntents takes the names of the files in directory.
func loadWriteIntents(directory Directory, names []string) (*writeIntents, error) {
	intents := &writeIntents{directory: directory, byRegion: map[region]*writeIntent{}}
	for _, name := range names {
		if !strings.HasPrefix(name, intentNamePrefix) {
			continue
		}
		covered, err := parseIntentName(name)
		if err != nil {
			return nil, err
		}
		intents.byRegion[covered] = &writeIntent{isInherited: true, isDurable: true}
	}
	if len(intents.byRegion) == 0 {
		return intents, nil
	}
	// A killed process may have left a directory entry unsynced.
	return intents, directory.Sync()
}

// runWithIntent calls appendRecord once the region of record has a durable intent.
func (intents *writeIntents) runWithIntent(record journalRecord, appendRecord func() error) error {
	covered := region{record.id, record.blocks.Start / regionBlocks}
	intent := intents.addWriters(covered, 1)
	defer intents.addWriters(covered, -1)
	if err := intent.createFile(intents.directory, covered); err != nil {
		return err
	}
	return appendRecord()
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

func (intent *writeIntent) createFile(directory Directory, covered region) error {
	intent.creationMutex.Lock()
	defer intent.creationMutex.Unlock()
	if intent.isDurable {
		return nil
	}
	file, err := createFile(directory, covered.getFileName())
	if err != nil {
		return err
	}
	intent.isDurable = true
	return file.Close()
}

// removeIdleIntents removes the intents of the regions that have no record in journal. With keepsRecent, a region that
// still takes writes keeps its intent. No sync follows, because an intent that returns only costs a verification.
func (intents *writeIntents) removeIdleIntents(journal *journal, keepsRecent bool) {
	intents.mutex.Lock()
	defer intents.mutex.Unlock()
	for covered, intent := range intents.byRegion {
		isInUse := intent.isInherited || intent.writerCount > 0 || keepsRecent && intent.isRecent
		intent.isRecent = false
		if isInUse || journal.hasOverlap(covered.id, covered.getRanges()) {
			continue
		}
		err := intents.directory.RemoveFile(covered.getFileName())
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			delete(intents.byRegion, covered)
		}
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
