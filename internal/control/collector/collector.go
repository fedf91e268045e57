// Package collector frees the rows of a tablet's deleted and expired contents, after the garbage delay or on request.
// It also delivers the tablet's outbox and applies lifecycle rules.
//
// It changes only metadata: package converter punches the freed rows. The old copy of a moved row is freed only after
// the nodes of the new copy have stored the count of moved bytes.
package collector

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fencing"
	"restripe/internal/control/reporting"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardclient"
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

// Dependencies are what a collector reads and notifies.
type Dependencies struct {
	Leader  *tablet.Leader
	Cluster *mapclient.Client
	Storage *shardclient.Client
	Lineage *fencing.Keeper
	Index   *volumeindex.Index
}

// Collector frees the rows of one tablet's deleted contents for one term of leadership.
type Collector struct {
	Dependencies
	startedAt   time.Time
	collections requestQueue
	deliveries  deliverer
	// garbageMutex serializes FreeGarbage.
	garbageMutex sync.Mutex
	announcer    moveAnnouncer
}

// New must be called at the start of the term, from which it delays the expiry of leases.
func New(dependencies Dependencies) *Collector {
	return &Collector{Dependencies: dependencies, startedAt: time.Now()}
}

// Run collects garbage, delivers the outbox and applies lifecycle rules until ctx ends.
func (collector *Collector) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { collector.deliveries.runDeliveries(ctx, collector.newOutbox()) })
	tasks.Go(func() { collector.applyLifecycle(ctx) })
	collector.collectGarbage(ctx)
}

// GetCollectedRequest returns the latest request whose garbage has been freed, or nil.
func (collector *Collector) GetCollectedRequest() *Request {
	return collector.collections.collected.Load()
}

// GetRequestSignal returns the signal that follows each change of GetCollectedRequest.
func (collector *Collector) GetRequestSignal() *clock.Signal {
	return &collector.collections.changed
}

// GetOutboxBacklog describes the messages that the latest delivery has left.
func (collector *Collector) GetOutboxBacklog() reporting.OutboxBacklog {
	return collector.deliveries.getBacklog()
}

// collectGarbage frees deleted data after the garbage delay, or at once on an administrator's request.
func (collector *Collector) collectGarbage(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		collector.collections.acceptRequests(ctx, collector.Cluster, collector.Leader, collector.prepareCollection)
	})
	// Markers need the root tablet, which must not delay the rest.
	tasks.Go(func() { clock.RunPeriodically(ctx, "collect bucket markers", markerInterval, collector.collectMarkers) })
	var collectedAt, expiredAt time.Time
	// served is the request that this leader has been serving since the cluster time servedSince. Later requests wait
	// for it, because each has to await a renewal of the pins.
	var served *Request
	var servedSince time.Time
	clock.RunPeriodically(ctx, "collect garbage", collectionCheckInterval, func(ctx context.Context) (err error) {
		collector.collections.changed.WaitUntil(ctx, time.Until(collectedAt.Add(collectionInterval)), func() bool {
			return served != nil || collector.collections.getPendingRequest() != nil
		})
		if pending := collector.collections.getPendingRequest(); served == nil && pending != nil {
			if servedSince, err = collector.Leader.GetConfirmedTime(ctx); err != nil {
				return err
			}
			served = pending
		}
		now := time.Now()
		if served == nil && now.Sub(collectedAt) < collectionInterval {
			return nil
		}
		collectedAt = now
		cutoffs := collector.getCutoffs()
		if now.Sub(expiredAt) > expiryInterval {
			if err := expireRecords(ctx, collector.Leader, cutoffs); err != nil {
				return err
			}
			expiredAt = now
		}
		if served == nil {
			return collector.FreeGarbage(ctx, cutoffs)
		}
		isFinished, err := collector.serveCollection(ctx, served, servedSince)
		if isFinished {
			served = nil
		}
		return err
	})
}

func (collector *Collector) collectMarkers(ctx context.Context) error {
	return metadata.CollectMarkers(ctx, collector.Leader, collector.Cluster.Router)
}

func (collector *Collector) getCutoffs() metadata.Cutoffs {
	settings, now := collector.Cluster.GetMap().Settings, collector.Leader.GetClock().GetTime()
	return metadata.Cutoffs{
		Garbage: now.Add(-settings.GarbageDelay), Upload: now.Add(-settings.UploadExpiry),
		Lease: collector.getLeaseCutoff(),
	}
}

func expireRecords(ctx context.Context, leader *tablet.Leader, cutoffs metadata.Cutoffs) error {
	return errors.Join(
		metadata.CorrectFutureTimes(ctx, leader),
		metadata.ExpireUploads(ctx, leader, cutoffs),
		metadata.ExpirePins(ctx, leader, cutoffs.Lease),
		metadata.CollectStaleIndexes(ctx, leader),
	)
}

// prepareCollection turns what has expired into garbage. It first corrects the time of a leader that was suspended.
func (collector *Collector) prepareCollection(ctx context.Context) error {
	if _, err := collector.Leader.GetConfirmedTime(ctx); err != nil {
		return err
	}
	if err := collector.collectMarkers(ctx); err != nil {
		return err
	}
	return expireRecords(ctx, collector.Leader, collector.getCutoffs())
}

// serveCollection frees the garbage below the index of request. It is finished once every entry that remains has a
// reader after the cluster time since, and every unfinished body a writer.
func (collector *Collector) serveCollection(
	ctx context.Context, request *Request, since time.Time,
) (isFinished bool, err error) {
	cutoffs := collector.getCutoffs()
	cutoffs.Index = request.index
	if err := metadata.ExpireBodies(ctx, collector.Leader, cutoffs.Lease); err != nil {
		return false, err
	}
	// The bodies that have ended by this read are in the queue.
	hasBody, err := tablet.View(ctx, collector.Leader, func(reader tablet.Reader) (bool, error) {
		return metadata.HasBodyWithoutWriter(reader, request.index, since)
	})
	if err != nil {
		return false, err
	}
	if err := collector.FreeGarbage(ctx, cutoffs); err != nil {
		return false, err
	}
	if err := collector.Leader.WaitForReleases(ctx); err != nil {
		return false, err
	}
	hasGarbage, err := metadata.HasGarbageWithoutReader(ctx, collector.Leader, request.index, since)
	if err != nil || hasGarbage || hasBody {
		return false, errors.Join(err, clock.Sleep(ctx, pinCheckInterval))
	}
	err = collector.collections.markCollected(ctx, collector.Leader, request)
	return err == nil, err
}

// getLeaseCutoff expires no lease early in a term, because holders could not renew during the election.
func (collector *Collector) getLeaseCutoff() time.Time {
	if time.Since(collector.startedAt) <= metadata.LeaseDuration {
		return time.Time{}
	}
	return collector.Leader.GetClock().GetTime()
}

// FreeGarbage frees the unpinned garbage, old copies included, that cutoffs select. When it returns, the index
// knows of all that has been freed, also by a concurrent call.
func (collector *Collector) FreeGarbage(ctx context.Context, cutoffs metadata.Cutoffs) error {
	collector.garbageMutex.Lock()
	defer collector.garbageMutex.Unlock()
	if err := collector.announceMoves(ctx, cutoffs); err != nil {
		return err
	}
	volumes, err := metadata.CollectGarbage(ctx, collector.Leader, cutoffs)
	collector.Index.NoteChanges(slices.Collect(maps.Keys(volumes))...)
	return err
}

// applyLifecycle runs the daily pass of each bucket's lifecycle rules, and the pass that follows a change of the rules.
func (collector *Collector) applyLifecycle(ctx context.Context) {
	clock.RunPeriodically(ctx, "apply lifecycle rules", lifecycleInterval, func(ctx context.Context) error {
		// Rules may have been removed, and versions locked, since the backup.
		if collector.Cluster.GetMap().Restore.HasQuarantine {
			return nil
		}
		return metadata.ApplyLifecycle(ctx, collector.Leader, collector.Leader.GetClock().GetTime)
	})
}
