package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

const (
	collectionCheckInterval = 100 * time.Millisecond
	collectionInterval      = 2 * time.Second
	expiryInterval          = 30 * time.Second
	lifecycleInterval       = 10 * time.Second
	markerInterval          = 10 * time.Minute
)

// collectGarbage frees deleted data after the garbage delay, or at once on an administrator's request.
func (c *controller) collectGarbage(ctx context.Context) {
	var collectedAt, expiredAt, markersCollectedAt time.Time
	clock.RunPeriodically(ctx, "collect garbage", collectionCheckInterval, func(ctx context.Context) error {
		clusterMap, now := c.cluster.GetMap(), time.Now()
		isRequested := clusterMap.CollectionEpoch > c.collectedEpoch.Load()
		if !isRequested && now.Sub(collectedAt) < collectionInterval {
			return nil
		}
		collectedAt = now
		clusterTime := c.leader.GetClock().GetTime()
		cutoffs := metadata.Cutoffs{
			Garbage: clusterTime.Add(-clusterMap.Settings.GarbageDelay), Upload: clusterTime.Add(-clusterMap.Settings.UploadExpiry), Lease: c.getLeaseCutoff(),
		}
		// Markers need the root tablet, whose absence must not stop the rest.
		var markerErr error
		if isRequested || now.Sub(markersCollectedAt) > markerInterval {
			markerErr, markersCollectedAt = metadata.CollectMarkers(ctx, c.leader, c.cluster.Router), now
		}
		if isRequested || now.Sub(expiredAt) > expiryInterval {
			if err := errors.Join(metadata.ExpireUploads(ctx, c.leader, cutoffs), metadata.ExpirePins(ctx, c.leader, cutoffs.Lease)); err != nil {
				return err
			}
			expiredAt = now
		}
		if isRequested {
			cutoffs.Garbage = c.leader.GetClock().GetTime()
		}
		err := c.freeGarbage(ctx, cutoffs.Garbage)
		if err == nil && isRequested {
			err = c.leader.WaitForReleases(ctx)
		}
		if err = errors.Join(err, markerErr); err == nil {
			c.collectedEpoch.Store(clusterMap.CollectionEpoch)
		}
		return err
	})
}

// getLeaseCutoff expires no lease early in a term, because holders could not renew during the election.
func (c *controller) getLeaseCutoff() time.Time {
	if time.Since(c.startedAt) <= metadata.LeaseDuration {
		return time.Time{}
	}
	return c.leader.GetClock().GetTime()
}

// freeGarbage frees the unpinned garbage, old copies included, that was enqueued before cutoff. When it returns, the index
// knows of all that has been freed, also by a concurrent call.
func (c *controller) freeGarbage(ctx context.Context, cutoff time.Time) error {
	c.garbageMutex.Lock()
	defer c.garbageMutex.Unlock()
	volumes, err := metadata.CollectGarbage(ctx, c.leader, metadata.Cutoffs{Garbage: cutoff, Lease: c.getLeaseCutoff()})
	c.noteChanges(slices.Collect(maps.Keys(volumes))...)
	return err
}

// noteChanges follows a commit that may have made a step of the volumes due.
func (c *controller) noteChanges(ids ...shard.VolumeID) {
	if len(ids) > 0 {
		c.index.markChanged(ids...)
		c.wakeScheduler()
	}
}

// applyLifecycle runs the daily pass of each bucket's lifecycle rules, and the pass that follows a change of the rules.
func (c *controller) applyLifecycle(ctx context.Context) {
	clock.RunPeriodically(ctx, "apply lifecycle rules", lifecycleInterval, func(ctx context.Context) error {
		// Rules may have been removed, and versions locked, since the backup.
		if c.cluster.GetMap().Restore.HasQuarantine {
			return nil
		}
		return metadata.ApplyLifecycle(ctx, c.leader, c.cluster.Router, c.leader.GetClock().GetTime)
	})
}
