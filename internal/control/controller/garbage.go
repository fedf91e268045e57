package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	collectionCheckInterval = 100 * time.Millisecond
	collectionInterval      = 2 * time.Second
	pinCheckInterval        = 500 * time.Millisecond
	expiryInterval          = 30 * time.Second
	lifecycleInterval       = 10 * time.Second
	markerInterval          = 10 * time.Minute
)

// collectGarbage frees deleted data after the garbage delay, or at once on an administrator's request.
func (c *controller) collectGarbage(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.collections.acceptRequests(ctx, c.cluster, c.leader, c.prepareCollection) })
	// Markers need the root tablet, which must not delay the rest.
	tasks.Go(func() { clock.RunPeriodically(ctx, "collect bucket markers", markerInterval, c.collectMarkers) })
	var collectedAt, expiredAt time.Time
	// served is the request that this leader has been serving since the cluster time servedSince. Later requests wait
	// for it, because each has to await a renewal of the pins.
	var served *collectionRequest
	var servedSince time.Time
	clock.RunPeriodically(ctx, "collect garbage", collectionCheckInterval, func(ctx context.Context) (err error) {
		c.collections.changed.WaitUntil(ctx, time.Until(collectedAt.Add(collectionInterval)), func() bool {
			return served != nil || c.collections.getPendingRequest() != nil
		})
		if pending := c.collections.getPendingRequest(); served == nil && pending != nil {
			if servedSince, err = c.leader.GetConfirmedTime(ctx); err != nil {
				return err
			}
			served = pending
		}
		now := time.Now()
		if served == nil && now.Sub(collectedAt) < collectionInterval {
			return nil
		}
		collectedAt = now
		cutoffs := c.getCutoffs()
		if now.Sub(expiredAt) > expiryInterval {
			if err := expireRecords(ctx, c.leader, cutoffs); err != nil {
				return err
			}
			expiredAt = now
		}
		if served == nil {
			return c.freeGarbage(ctx, cutoffs)
		}
		isFinished, err := c.serveCollection(ctx, served, servedSince)
		if isFinished {
			served = nil
		}
		return err
	})
}

func (c *controller) collectMarkers(ctx context.Context) error {
	return metadata.CollectMarkers(ctx, c.leader, c.cluster.Router)
}

func (c *controller) getCutoffs() metadata.Cutoffs {
	settings, now := c.cluster.GetMap().Settings, c.leader.GetClock().GetTime()
	return metadata.Cutoffs{
		Garbage: now.Add(-settings.GarbageDelay), Upload: now.Add(-settings.UploadExpiry), Lease: c.getLeaseCutoff(),
	}
}

func expireRecords(ctx context.Context, leader *tablet.Leader, cutoffs metadata.Cutoffs) error {
	return errors.Join(
		metadata.CorrectFutureTimes(ctx, leader),
		metadata.ExpireUploads(ctx, leader, cutoffs),
		metadata.ExpirePins(ctx, leader, cutoffs.Lease),
	)
}

// prepareCollection turns what has expired into garbage. It first corrects the time of a leader that was suspended.
func (c *controller) prepareCollection(ctx context.Context) error {
	if _, err := c.leader.GetConfirmedTime(ctx); err != nil {
		return err
	}
	if err := c.collectMarkers(ctx); err != nil {
		return err
	}
	return expireRecords(ctx, c.leader, c.getCutoffs())
}

// serveCollection frees the garbage below the index of request. It is finished once every entry that remains has a
// reader after the cluster time since, and every unfinished body a writer.
func (c *controller) serveCollection(
	ctx context.Context, request *collectionRequest, since time.Time,
) (isFinished bool, err error) {
	cutoffs := c.getCutoffs()
	cutoffs.Index = request.index
	if err := metadata.ExpireBodies(ctx, c.leader, cutoffs.Lease); err != nil {
		return false, err
	}
	// The bodies that have ended by this read are in the queue.
	hasBody, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) (bool, error) {
		return metadata.HasBodyWithoutWriter(reader, request.index, since)
	})
	if err != nil {
		return false, err
	}
	if err := c.freeGarbage(ctx, cutoffs); err != nil {
		return false, err
	}
	if err := c.leader.WaitForReleases(ctx); err != nil {
		return false, err
	}
	hasGarbage, err := metadata.HasGarbageWithoutReader(ctx, c.leader, request.index, since)
	if err != nil || hasGarbage || hasBody {
		return false, errors.Join(err, clock.Sleep(ctx, pinCheckInterval))
	}
	err = c.collections.markCollected(ctx, c.leader, request)
	return err == nil, err
}

// getLeaseCutoff expires no lease early in a term, because holders could not renew during the election.
func (c *controller) getLeaseCutoff() time.Time {
	if time.Since(c.startedAt) <= metadata.LeaseDuration {
		return time.Time{}
	}
	return c.leader.GetClock().GetTime()
}

// freeGarbage frees the unpinned garbage, old copies included, that cutoffs select. When it returns, the index
// knows of all that has been freed, also by a concurrent call.
func (c *controller) freeGarbage(ctx context.Context, cutoffs metadata.Cutoffs) error {
	c.garbageMutex.Lock()
	defer c.garbageMutex.Unlock()
	if err := c.announceMoves(ctx, cutoffs); err != nil {
		return err
	}
	volumes, err := metadata.CollectGarbage(ctx, c.leader, cutoffs)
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
		return metadata.ApplyLifecycle(ctx, c.leader, c.leader.GetClock().GetTime)
	})
}
