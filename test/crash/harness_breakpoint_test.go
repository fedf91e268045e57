package crash

import (
	"bytes"
	"encoding/binary"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/fxamacker/cbor/v2"

	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

// stage is the progress of a conversion according to the volume record.
type stage int

const (
	stageOpen stage = iota
	stageSealed
	stagePending
	stageBuilt
	stageCommitted
	stageRetired
)

func (s stage) String() string {
	return [...]string{"open", "sealed", "pending", "built", "committed", "retired"}[s]
}

func getStage(volume *volumemeta.Volume, target erasure.Profile) stage {
	switch {
	case volume.Profile == target && len(volume.Retiring) == 0:
		return stageRetired
	case volume.Profile == target:
		return stageCommitted
	case volume.Operation != nil && volume.Operation.IsBuilt:
		return stageBuilt
	case volume.Operation != nil:
		return stagePending
	case volume.IsSealed:
		return stageSealed
	}
	return stageOpen
}

// shardCall is a file system call on a shard of the volume under test.
type shardCall struct {
	operation memfs.Operation
	// isNew is true for a shard that the conversion has added.
	isNew bool
	// isFirstParity is true for the shards of parity index 0.
	isFirstParity bool
}

// breakpoint stops the conversion of one volume at an exact step. It blocks every log sync that would make a
// record beyond lastStage durable, and the shard calls that shouldBlock selects.
type breakpoint struct {
	initial     *volumemeta.Volume
	target      erasure.Profile
	lastStage   stage
	shouldBlock func(shardCall) bool
	*callBlocker
	// record is the most advanced record whose sync was not blocked. The mutex of callBlocker guards it.
	record *volumemeta.Volume
}

// callBlocker holds file system calls until releaseCalls, or the end of the test.
type callBlocker struct {
	released chan struct{}

	mutex              sync.Mutex
	blockedCallCount   int
	isBlockingAllCalls bool
}

func (c *testCluster) newCallBlocker() *callBlocker {
	blocker := &callBlocker{released: make(chan struct{})}
	c.t.Cleanup(blocker.releaseCalls)
	return blocker
}

func (c *testCluster) setBreakpoint(
	initial *volumemeta.Volume, target erasure.Profile, lastStage stage, shouldBlock func(shardCall) bool,
) *breakpoint {
	b := &breakpoint{
		initial: initial, target: target, lastStage: lastStage, shouldBlock: shouldBlock, record: initial,
		callBlocker: c.newCallBlocker(),
	}
	for _, node := range c.listNodes() {
		node.shardDisk.SetInjector(b.interceptShardCall)
		node.setMetadataInjector(b.interceptMetadataCall)
	}
	return b
}

func (b *breakpoint) getState() (record *volumemeta.Volume, blockedCallCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.record, b.blockedCallCount
}

// blockAllCalls fixes one instant for all disks: a call that is running may still finish, but none that depends on it.
func (b *callBlocker) blockAllCalls() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isBlockingAllCalls = true
}

func (b *callBlocker) releaseCalls() {
	select {
	case <-b.released:
	default:
		close(b.released)
	}
}

func (b *callBlocker) blockCall(isSelected bool) {
	b.mutex.Lock()
	if isSelected {
		b.blockedCallCount++
	}
	isBlocked := isSelected || b.isBlockingAllCalls
	b.mutex.Unlock()
	if isBlocked {
		<-b.released
	}
}

func (b *breakpoint) describeShardCall(operation memfs.Operation, name string) (call shardCall, isVolumeShard bool) {
	isOld := slices.ContainsFunc(b.initial.Shards, func(entry volumemeta.Shard) bool {
		return getFileName(b.initial, entry) == name
	})
	return shardCall{
		operation, !isOld, strings.Contains(name, "-p0-"),
	}, strings.HasPrefix(name, b.initial.ID.String()+"-")
}

func (b *breakpoint) interceptShardCall(operation memfs.Operation, path string) error {
	call, isVolumeShard := b.describeShardCall(operation, filepath.Base(path))
	b.blockCall(isVolumeShard && b.shouldBlock != nil && b.shouldBlock(call))
	return nil
}

func (b *breakpoint) interceptMetadataCall(disk vfs.FS, operation errorfs.Op) error {
	isBeyondLastStage := false
	if isLogSync(operation) {
		records := findVolumeRecords(readWriteAheadLogs(disk, filepath.Dir(operation.Path)), b.initial.ID)
		b.mutex.Lock()
		for _, record := range records {
			if recordStage := getStage(record, b.target); recordStage > b.lastStage {
				isBeyondLastStage = true
			} else if recordStage > getStage(b.record, b.target) {
				b.record = record
			}
		}
		b.mutex.Unlock()
	}
	b.blockCall(isBeyondLastStage)
	return nil
}

func isLogSync(operation errorfs.Op) bool {
	return (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) &&
		filepath.Ext(operation.Path) == ".log"
}

// readWriteAheadLogs returns the batches in Pebble's logs. A log ends at its first error, which is the unwritten tail.
func readWriteAheadLogs(disk vfs.FS, directory string) []byte {
	var batches bytes.Buffer
	logs, _ := wal.Scan(wal.Dir{FS: disk, Dirname: directory})
	for _, log := range logs {
		reader := log.OpenForRead()
		for batch, _, err := reader.NextRecord(); err == nil; batch, _, err = reader.NextRecord() {
			_, _ = io.Copy(&batches, batch)
		}
		_ = reader.Close()
	}
	return batches.Bytes()
}

// findVolumeRecords decodes the CBOR maps in content that start with key 1, the 64-bit id, and key 2.
func findVolumeRecords(content []byte, id shard.VolumeID) (records []*volumemeta.Volume) {
	signature := append(binary.BigEndian.AppendUint64([]byte{0x01, 0x1b}, uint64(id)), 0x02)
	for offset := 1; offset < len(content); offset++ {
		distance := bytes.Index(content[offset:], signature)
		if distance < 0 {
			break
		}
		offset += distance
		record := &volumemeta.Volume{}
		if _, err := cbor.UnmarshalFirst(content[offset-1:], record); err == nil && len(record.Shards) > 0 {
			records = append(records, record)
		}
	}
	return records
}
