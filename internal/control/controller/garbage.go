package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	collectionCheckInterval = 100 * time.Millisecond
	collectionInterval      = 2 * time.Second
	pinCheckInterval        = 500 * time.Millisecond
	expiryInterval          = 30 * time.Second
	lifecycleInterval       = 10 * time.Second
	markerInterval          = 10 * time.Minute
)

// collectionRequest identifies a request. The epoch alone does not, because a restore can make the root issue it again.
type collectionRequest struct {
	Epoch       uint64    `cbor:"1,keyasint"`
	RequestedAt time.Time `cbor:"2,keyasint,omitzero"`
}

// collectedRequestTable holds the last request whose garbage has been freed, under collectedRequestKey.
const (
	collectedRequestTable = table.Table[collectionRequest](finishedRequestTable)
	collectedRequestKey   = "collected"
)

// collectGarbage frees deleted data after the garbage delay, or at once on an administrator's request.
func (c *controller) collectGarbage(ctx context.Context) {
	var collectedAt, expiredAt, markersCollectedAt time.Time
	// served has the request that this leader has been serving since the cluster time servedSince. Later requests wait for
	// it, because each has to await a renewal of the pins.
	var served *cluster.Config
	var servedSince time.Time
	clock.RunPeriodically(ctx, "collect garbage", collectionCheckInterval, func(ctx context.Context) error {
		clusterMap, now := c.cluster.GetMap(), time.Now()
		if served == nil || served.CollectionEpoch <= c.getCollectedEpoch() {
			served, servedSince = &clusterMap.Config, time.Time{}
		}
		isRequested, err := c.isCollectionPending(ctx, served)
		if err != nil || !isRequested && now.Sub(collectedAt) < collectionInterval {
			return err
		}
		collectedAt = now
		clusterTime := c.leader.GetClock().GetTime()
		// A time that is behind only postpones a background collection, but a request would finish without its latest deletions.
		if isRequested {
			if clusterTime, err = c.leader.GetConfirmedTime(ctx); err != nil {
				return err
			}
		}
		if servedSince.IsZero() {
			servedSince = clusterTime
		}
		cutoffs := metadata.Cutoffs{
			Garbage: clusterTime.Add(-clusterMap.Settings.GarbageDelay), Upload: clusterTime.Add(-clusterMap.Settings.UploadExpiry), Lease: c.getLeaseCutoff(),
		}
		// Markers need the root tablet, whose absence must not stop the rest.
		var markerErr error
		if isRequested || now.Sub(markersCollectedAt) > markerInterval {
			markerErr, markersCollectedAt = metadata.CollectMarkers(ctx, c.leader, c.cluster.Router), now
		}
		if isRequested || now.Sub(expiredAt) > expiryInterval {
			err := errors.Join(
				metadata.CorrectFutureTimes(ctx, c.leader), metadata.ExpireUploads(ctx, c.leader, cutoffs), metadata.ExpirePins(ctx, c.leader, cutoffs.Lease),
			)
			if err != nil {
				return err
			}
			expiredAt = now
		}
		if isRequested {
			cutoffs.Garbage = getRequestedCutoff(served, c.leader.GetClock().GetTime())
		}
		err = c.freeGarbage(ctx, cutoffs)
		if err == nil && isRequested {
			err = c.leader.WaitForReleases(ctx)
		}
		if err = errors.Join(err, markerErr); err != nil || !isRequested {
			return err
		}
		if isUnfinished, err := metadata.HasGarbageWithoutReader(ctx, c.leader, cutoffs.Garbage, servedSince); err != nil || isUnfinished {
			return errors.Join(err, clock.Sleep(ctx, pinCheckInterval))
		}
		return c.storeCollectedRequest(ctx, served)
	})
}

// requestEpochs are the counters of cluster.Config at one request.
type requestEpochs struct{ collection, packing uint64 }

func (c *controller) getCollectedEpoch() uint64 {
	if epochs := c.collectedEpochs.Load(); epochs != nil {
		return epochs.collection
	}
	return 0
}

// isCollectionPending reports whether neither this leader nor an earlier one has freed the garbage of the request in config.
func (c *controller) isCollectionPending(ctx context.Context, config *cluster.Config) (bool, error) {
	if config.CollectionEpoch <= c.getCollectedEpoch() {
		return false, nil
	}
	isPending, err := tablet.View(ctx, c.leader, func(reader tablet.Reader) (bool, error) {
		stored, _, err := collectedRequestTable.Get(reader, []byte(collectedRequestKey))
		return stored.Epoch != config.CollectionEpoch || !stored.RequestedAt.Equal(config.CollectionRequestedAt), err
	})
	if err == nil && !isPending {
		c.collectedEpochs.Store(&requestEpochs{config.CollectionEpoch, config.PackingEpoch})
	}
	return isPending, err
}

func (c *controller) storeCollectedRequest(ctx context.Context, config *cluster.Config) error {
	err := metadata.UpdateLocally(ctx, c.leader, "", func(transaction *tablet.Transaction) error {
		collectedRequestTable.Put(transaction, []byte(collectedRequestKey), collectionRequest{config.CollectionEpoch, config.CollectionRequestedAt})
		return nil
	})
	if err == nil {
		c.collectedEpochs.Store(&requestEpochs{config.CollectionEpoch, config.PackingEpoch})
	}
	return err
}

// getRequestedCutoff covers the deletions that precede the latest request. Later ones keep their delay, however late it is served.
func getRequestedCutoff(config *cluster.Config, now time.Time) time.Time {
	requestAge := now.Sub(config.CollectionRequestedAt.Add(clock.MaxSkew))
	return now.Add(-min(max(0, requestAge), config.Settings.GarbageDelay))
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
		return metadata.ApplyLifecycle(ctx, c.leader, c.cluster.Router, c.leader.GetClock().GetTime)
	})
}
