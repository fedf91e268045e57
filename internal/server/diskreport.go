package server

import (
	"context"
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

// watchUnservedShards maintains hasUnservedShards on a node without the storage role, until the files are gone.
func (node *agent) watchUnservedShards(ctx context.Context) {
	for node.directory.hasShardData() {
		if node.hasUnservedShards.Store(true); clock.Sleep(ctx, diskSampleInterval) != nil {
			return
		}
	}
	node.hasUnservedShards.Store(false)
}

// checkShardDataWithTimeout returns the result of hasShardData, or true after shardListingTimeout, because a hung disk may have shard files.
func (directory nodeDirectory) checkShardDataWithTimeout(ctx context.Context) bool {
	ctx, cancel := clock.WithRunningTimeout(ctx, shardListingTimeout)
	defer cancel()
	result := make(chan bool, 1)
	go func() { result <- directory.hasShardData() }()
	select {
	case hasData := <-result:
		return hasData
	case <-ctx.Done():
		return true
	}
}

// hasShardData reports whether a shard file, or a journal file that has not been erased, can be listed.
func (directory nodeDirectory) hasShardData() bool {
	return len(directory.listDataFiles(config.ShardSubdirectory)) > 0 || slices.ContainsFunc(directory.listDataFiles(journalSubdirectory), func(name string) bool {
		file, err := directory.fileSystem.Open(filepath.Join(directory.path, journalSubdirectory, name))
		if err != nil {
			return true
		}
		defer func() { _ = file.Close() }()
		return !shardstore.IsJournalFileErased(file)
	})
}

// listDataFiles returns the names in subdirectory that have a format extension, unlike lost+found.
func (directory nodeDirectory) listDataFiles(subdirectory string) []string {
	names, _ := directory.fileSystem.List(filepath.Join(directory.path, subdirectory))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(filepath.Ext(name), ".v") })
}
