package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/metadata"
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
		cutoffs := metadata.Cutoffs{Garbage: clusterTime.Add(-clusterMap.Settings.GarbageDelay), Upload: clusterTime.Add(-clusterMap.Settings.UploadExpiry)}
		// Holders could not renew during an election.
		if now.Sub(c.startedAt) > metadata.LeaseDuration {
			cutoffs.Lease = clusterTime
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
		volumes, err := metadata.CollectGarbage(ctx, c.leader, cutoffs)
		if len(volumes) > 0 {
			c.index.markChanged(slices.Collect(maps.Keys(volumes))...)
			c.wakeScheduler()
		}
		if err == nil && isRequested {
			err = c.leader.WaitForReleases(ctx)
		}
		if err = errors.Join(err, markerErr); err == nil {
			c.collectedEpoch.Store(clusterMap.CollectionEpoch)
		}
		return err
	})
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
