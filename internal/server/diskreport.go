package server

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/storage/shardstore"
)

const (
	diskSampleInterval = time.Second
	// A disk is slow if a moving average over about diskSampleCount samples has a slow call in over maxSlowShare of them.
	diskSampleCount = 20
	maxSlowShare    = 0.35
	// shardListingTimeout bounds the delay of a start beside a hung shard disk.
	shardListingTimeout = 3 * time.Second
)

// watchDiskLatency maintains hasSlowDisk on a storage node.
func (node *agent) watchDiskLatency(ctx context.Context) {
	slowShare := 0.0
	for clock.Sleep(ctx, diskSampleInterval) == nil {
		slowShare -= slowShare / diskSampleCount
		if node.store.GetOldestCallAge() >= coordinator.SlowDiskCallDuration {
			slowShare += 1.0 / diskSampleCount
		}
		node.hasSlowDisk.Store(slowShare > maxSlowShare)
	}
}

// addStoreRefusals reports a shard disk that refuses writes as full, so that placement avoids it.
func addStoreRefusals(reply *coordinator.ProbeReply, refusals shardstore.Refusals) {
	reply.Disk.Refusals.Shards = describeRefusal(refusals.Shards)
	reply.Disk.Refusals.Journal = describeRefusal(refusals.Journal)
	if refusals.Shards != nil {
		reply.Info.FreeBytes = 0
		reply.Info.RepairFreeBytes = 0
	}
}

// describeRefusal returns "" for nil.
func describeRefusal(refusal error) string {
	if refusal == nil {
		return ""
	}
	return refusal.Error()
}

// watchUnservedShards maintains hasUnservedShards on a node without the storage role. It continues after an empty listing,
// because a disk may be mounted later. A failed listing changes nothing.
func (node *agent) watchUnservedShards(ctx context.Context) {
	for {
		if hasData, err := node.directory.hasShardData(); err == nil {
			node.hasUnservedShards.Store(hasData)
		}
		if clock.Sleep(ctx, diskSampleInterval) != nil {
			return
		}
	}
}

// retryShardListing clears hasUnservedShards on a storage node whose first listing has failed or timed out, if it has no data.
// It ends at the first result, because a directory that is emptied under an open store requires a restart.
func (node *agent) retryShardListing(ctx context.Context) {
	for node.hasUnservedShards.Load() {
		if hasData, err := node.directory.hasShardData(); err == nil {
			// The registration may have cleared the flag meanwhile.
			node.hasUnservedShards.CompareAndSwap(true, hasData)
			return
		}
		if clock.Sleep(ctx, diskSampleInterval) != nil {
			return
		}
	}
}

// checkShardDataWithTimeout returns the result of hasShardData. It returns true after an error or shardListingTimeout, because a failed
// or hung disk may have shard files.
func (directory nodeDirectory) checkShardDataWithTimeout(ctx context.Context) bool {
	ctx, cancel := clock.WithRunningTimeout(ctx, shardListingTimeout)
	defer cancel()
	result := make(chan bool, 1)
	go func() {
		hasData, err := directory.hasShardData()
		result <- hasData || err != nil
	}()
	select {
	case hasData := <-result:
		return hasData
	case <-ctx.Done():
		return true
	}
}

// hasShardData reports whether a shard file, or a journal file that has not been erased, exists.
func (directory nodeDirectory) hasShardData() (bool, error) {
	shardNames, shardErr := directory.listDataFiles(config.ShardSubdirectory)
	journalNames, journalErr := directory.listDataFiles(journalSubdirectory)
	hasData := len(shardNames) > 0 || slices.ContainsFunc(journalNames, func(name string) bool {
		file, err := directory.fileSystem.Open(filepath.Join(directory.path, journalSubdirectory, name))
		if err != nil {
			return true
		}
		defer func() { _ = file.Close() }()
		return !shardstore.IsJournalFileErased(file)
	})
	if hasData {
		return true, nil
	}
	return false, errors.Join(shardErr, journalErr)
}

// listDataFiles returns the names in subdirectory that have a format extension, unlike lost+found. An absent subdirectory has none.
func (directory nodeDirectory) listDataFiles(subdirectory string) ([]string, error) {
	names, err := directory.fileSystem.List(filepath.Join(directory.path, subdirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(filepath.Ext(name), ".v") }), err
}
