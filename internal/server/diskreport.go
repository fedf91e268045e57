package server

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/storage/shardstore"
)

const (
	diskSampleInterval = time.Second
	// A disk is slow if a moving average over about diskSampleCount samples has a slow call in over maxSlowShare of
	// them.
	diskSampleCount = 20
	maxSlowShare    = 0.35
)

// watchDiskLatency maintains hasSlowDisk on a storage node.
func (node *agent) watchDiskLatency(ctx context.Context) {
	slowShare := 0.0
	for clock.Sleep(ctx, diskSampleInterval) == nil {
		slowShare -= slowShare / diskSampleCount
		if node.store.GetOldestCallAge() >= liveness.SlowDiskCallDuration {
			slowShare += 1.0 / diskSampleCount
		}
		node.hasSlowDisk.Store(slowShare > maxSlowShare)
	}
}

// addStoreRefusals reports a shard disk that refuses writes as full, so that placement avoids it.
func addStoreRefusals(reply *liveness.ProbeReply, refusals shardstore.Refusals) {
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
