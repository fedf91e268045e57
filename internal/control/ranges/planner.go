package ranges

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const (
	planningInterval = time.Second
	// A scan of the counters, whose number grows with the tablet's buckets, takes 1/scanIdleFactor of the time.
	scanIdleFactor = 200
	// A tablet compares itself with destinationSampleSize random others, and considers its candidateCount first
	// buckets.
	destinationSampleSize = 4
	candidateCount        = 4
	// maxPlanningDelay bounds the backoff after plans without a result.
	maxPlanningDelay = time.Minute
	// loadTimeout skips a tablet that is slow to answer.
	loadTimeout = 2 * time.Second
	// sequenceSlack covers the time by which the writes of an ascending sequence can be out of order.
	sequenceSlack = 3 * time.Second
)

// errNoTransfer means that a plan has found nothing worth moving.
var errNoTransfer = errors.New("no transfer is useful")

// backoff spaces out the plans that find nothing. The zero value is due.
type backoff struct {
	delay   time.Duration
	retryAt time.Time
}

// runIfDue returns the unexpected errors of plan.
func (backoff *backoff) runIfDue(plan func() error) error {
	if time.Now().Before(backoff.retryAt) {
		return nil
	}
	err := plan()
	if err == nil {
		backoff.delay = 0
		return nil
	}
	backoff.delay = min(backoff.delay+backoff.delay/8+planningInterval/8, maxPlanningDelay)
	backoff.retryAt = time.Now().Add(backoff.delay)
	if errors.Is(err, errNoTransfer) || errors.Is(err, errkind.Conflict) || errors.Is(err, bucketmeta.ErrNoSuchBucket) {
		return nil
	}
	return err
}

// planner decides which keys an object tablet gives away, for one leadership.
type planner struct {
	cluster *mapclient.Client
	leader  *tablet.Leader
	writes  writeMeter
	sizes   atomic.Pointer[tabletSizes]

	// Only runPasses uses the remaining fields. scanTablet sets the first two.
	partialShares            map[bucketmeta.BucketID]metadata.PartialShare
	nextScanAt               time.Time
	sizeBackoff, loadBackoff backoff
	mergeBackoffs            map[bucketmeta.BucketID]*backoff
	// tailEnds holds the latest results of findTailEnd while the tablet is busy.
	tailEnds map[bucketmeta.BucketID]string
}

// tabletSizes is never modified.
type tabletSizes struct {
	versionCounts map[bucketmeta.BucketID]int64
	totalCount    int64
}

func newPlanner(client *mapclient.Client, leader *tablet.Leader) *planner {
	planner := &planner{cluster: client, leader: leader, tailEnds: map[bucketmeta.BucketID]string{}}
	planner.sizes.Store(&tabletSizes{})
	return planner
}

func (planner *planner) countVersions(id bucketmeta.BucketID) int64 {
	return planner.sizes.Load().versionCounts[id]
}

func (planner *planner) runPasses(ctx context.Context) {
	windowStart := time.Now()
	clock.RunPeriodically(ctx, "plan transfers of keys", planningInterval, func(ctx context.Context) error {
		planner.writes.endWindow(max(time.Since(windowStart), planningInterval))
		windowStart = time.Now()
		clusterMap := planner.cluster.GetMap()
		splitCount := clusterMap.Settings.RangeSplitObjects
		if splitCount == 0 || clusterMap.Restore.HasQuarantine {
			return nil
		}
		var loadErr error
		if planner.writes.getBusyDuration() > 0 {
			loadErr = planner.loadBackoff.runIfDue(func() error { return planner.planLoadSplit(ctx) })
		} else {
			planner.loadBackoff = backoff{}
			clear(planner.tailEnds)
		}
		// The other plans must not act twice on the same counts.
		if time.Now().Before(planner.nextScanAt) {
			return loadErr
		}
		if err := planner.scanTablet(); err != nil {
			return err
		}
		sizeErr := planner.sizeBackoff.runIfDue(func() error { return planner.planSizeSplit(ctx, splitCount) })
		return errors.Join(loadErr, sizeErr, planner.planMerges(ctx, splitCount))
	})
}

func (planner *planner) scanTablet() error {
	startedAt := time.Now()
	usages, err := tablet.ViewUnconfirmed(planner.leader, metadata.ReadBucketUsage)
	if err != nil {
		return err
	}
	sizes := &tabletSizes{versionCounts: map[bucketmeta.BucketID]int64{}}
	for id, usage := range usages {
		if count := usage.VersionCount + usage.DeleteMarkerCount; count > 0 {
			sizes.versionCounts[id] = count
			sizes.totalCount += count
		}
	}
	planner.sizes.Store(sizes)
	planner.partialShares, err = tablet.ViewUnconfirmed(planner.leader, metadata.ReadPartialShares)
	// A small tablet's scan is slow only if the process is short of CPU time, which says nothing about its cost.
	maxDelay := time.Duration(len(usages)+len(planner.partialShares)) * time.Millisecond
	planner.nextScanAt = time.Now().Add(min(scanIdleFactor*time.Since(startedAt), maxDelay))
	return err
}

func (planner *planner) getLoad(_ context.Context, bucket bucketmeta.BucketID) (tabletLoad, error) {
	return planner.measureLoad(bucket), nil
}

func (planner *planner) measureLoad(bucket bucketmeta.BucketID) tabletLoad {
	recent := planner.writes.getRecentWrites()
	load := tabletLoad{
		Tablet: planner.leader.GetID(), VersionCount: planner.sizes.Load().totalCount,
		BucketVersionCount: planner.countVersions(bucket), HasSequence: recent[bucket].sequenceHold > 0,
		BucketPeakRate: max(recent[bucket].peakRate, recent[bucket].latestRate),
		IsLowOnSpace:   len(planner.leader.ListMembersLowOnSpace()) > 0,
	}
	for _, writes := range recent {
		load.WriteRate += writes.latestRate
	}
	return load
}

func fetchLoad(
	ctx context.Context, router *routing.Router, id tablet.ID, bucket bucketmeta.BucketID,
) (tabletLoad, error) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return getLoadMethod.Call(ctx, router, id, bucket)
}

// selectDestination returns the tablet of a random sample of ids for which getScore is greatest, and that score. It
// returns 0 unless a score is positive.
func selectDestination(
	ctx context.Context, router *routing.Router, ids []tablet.ID, getScore func(tabletLoad) float64,
) (destination tablet.ID, maxScore float64) {
	for _, index := range rand.Perm(len(ids))[:min(len(ids), destinationSampleSize)] {
		if load, err := fetchLoad(ctx, router, ids[index], bucketmeta.BucketID{}); err == nil &&
			getScore(load) > maxScore {
			destination, maxScore = ids[index], getScore(load)
		}
	}
	return destination, maxScore
}

func (planner *planner) selectDestination(
	ctx context.Context, getExcess func(tabletLoad) float64,
) (destination tablet.ID, maxExcess float64) {
	ids := slices.DeleteFunc(planner.cluster.GetMap().ListObjectTablets(), func(id tablet.ID) bool {
		return id == planner.leader.GetID()
	})
	return selectDestination(ctx, planner.cluster.Router, ids, getExcess)
}

// planForBuckets passes the buckets with the greatest weights to plan, until one has a result.
func (planner *planner) planForBuckets(
	ctx context.Context, ids []bucketmeta.BucketID, getWeight func(bucketmeta.BucketID) float64,
	plan func(bucketmeta.Bucket) error,
) error {
	slices.SortFunc(ids, func(a, b bucketmeta.BucketID) int { return cmp.Compare(getWeight(b), getWeight(a)) })
	for _, id := range ids[:min(len(ids), candidateCount)] {
		bucket, err := planner.fetchIdleBucket(ctx, id)
		if err == nil {
			err = plan(bucket)
		}
		// A transfer that is running changes the load, and so ends the plan too.
		if !errors.Is(err, errNoTransfer) && !errors.Is(err, bucketmeta.ErrNoSuchBucket) {
			return err
		}
	}
	return errNoTransfer
}

func (planner *planner) fetchIdleBucket(ctx context.Context, id bucketmeta.BucketID) (bucketmeta.Bucket, error) {
	bucket, err := bucketmeta.GetBucketByID.Call(ctx, planner.cluster.Router, metadata.RootTablet, id)
	switch {
	case err != nil:
	case len(bucket.Directory.Ranges) == 0:
		err = errNoTransfer
	case bucket.Directory.IsBalancing(planner.leader.GetID()):
		err = errkind.Conflict.Errorf("bucket %q has a transfer", bucket.Name)
	}
	return bucket, err
}

// isTransferUseful is false for a transfer that would not serve its reason, and that a merge would therefore undo
// without end. A range with an oversized key stays a neighbour after its merge.
func isTransferUseful(
	reader tablet.Reader, request metadata.InspectionRequest, reason bucketmeta.TransferReason,
) (bool, error) {
	if reason == bucketmeta.Merge {
		hasOversizedKey, err := metadata.ContainsOversizedKey(reader, request.Bucket, request.Keys)
		return !hasOversizedKey, err
	}
	inspection, err := metadata.ReadKeyInspection(reader, request)
	return inspection.HasMovableKey || !inspection.HasOversizedKey && reason != bucketmeta.SizeSplit, err
}

func (planner *planner) beginTransfer(
	ctx context.Context, bucket bucketmeta.Bucket, region keyspace.Region, destination tablet.ID,
	reason bucketmeta.TransferReason,
) error {
	isUseful, err := tablet.ViewUnconfirmed(planner.leader, func(reader tablet.Reader) (bool, error) {
		return isTransferUseful(reader, metadata.InspectionRequest{Bucket: bucket.ID, Keys: region.Keys}, reason)
	})
	if err != nil {
		return err
	}
	if !isUseful {
		return errNoTransfer
	}
	_, err = bucketmeta.BeginTransfer.Call(ctx, planner.cluster.Router, metadata.RootTablet,
		bucketmeta.TransferRequest{
			Name: bucket.Name, ID: bucket.ID, Keys: region.Keys, Slots: region.Slots, Destination: destination,
			Reason: reason,
		})
	if err == nil {
		slog.Info("began a transfer of keys",
			"bucket", bucket.Name, "reason", reason, "tablet", planner.leader.GetID(), "destination", destination)
	}
	return err
}

// planSizeSplit gives away the last keys of a large bucket. Ascending keys thereby take their next contents along.
func (planner *planner) planSizeSplit(ctx context.Context, splitCount int64) error {
	own := planner.measureLoad(bucketmeta.BucketID{})
	if own.VersionCount <= splitCount {
		return nil
	}
	destination, excess := planner.selectDestination(ctx, func(load tabletLoad) float64 {
		return float64(countExcessVersions(own, load, splitCount))
	})
	if excess == 0 {
		return errNoTransfer
	}
	getWeight := func(id bucketmeta.BucketID) float64 { return float64(planner.countVersions(id)) }
	ids := slices.Collect(maps.Keys(planner.sizes.Load().versionCounts))
	return planner.planForBuckets(ctx, ids, getWeight, func(bucket bucketmeta.Bucket) error {
		keys, err := planner.selectKeysAfter(ctx, bucket, planner.countVersions(bucket.ID)-int64(excess))
		if err != nil {
			return err
		}
		return planner.beginTransfer(ctx, bucket, keyspace.Region{Keys: keys}, destination, bucketmeta.SizeSplit)
	})
}

// selectKeysAfter skips keptCount of the tablet's versions of bucket, and returns the rest of the range that follows.
// It leaves hashed ranges to the converter.
func (planner *planner) selectKeysAfter(
	ctx context.Context, bucket bucketmeta.Bucket, keptCount int64,
) (keyspace.KeyRange, error) {
	self := planner.leader.GetID()
	for _, region := range bucket.Directory.ListRegions(self) {
		keys := region.Keys
		if region.Slots != keyspace.AllSlots {
			continue
		}
		if keptCount <= 0 {
			return keys, nil
		}
		kept, count, err := metadata.SelectKeysByCount(ctx, planner.cluster.Router, self, bucket.ID, keys, keptCount)
		if err != nil || kept != keys {
			return keyspace.KeyRange{Start: kept.End, End: keys.End}, err
		}
		keptCount -= count
	}
	return keyspace.KeyRange{}, errNoTransfer
}

// planLoadSplit gives away the written range of a busy bucket, or a part if that has too many writes.
func (planner *planner) planLoadSplit(ctx context.Context) error {
	recent, own := planner.writes.getRecentWrites(), tabletLoad{}
	for _, writes := range recent {
		own.WriteRate += writes.rate
	}
	if own.WriteRate <= splitWriteRate {
		return nil
	}
	destination, excess := planner.selectDestination(ctx, func(load tabletLoad) float64 {
		return getExcessRate(own, load)
	})
	if excess == 0 {
		return errNoTransfer
	}
	getWeight := func(id bucketmeta.BucketID) float64 { return recent[id].rate }
	return planner.planForBuckets(ctx, slices.Collect(maps.Keys(recent)), getWeight,
		func(bucket bucketmeta.Bucket) error {
			owned := bucket.Directory.ListRegions(planner.leader.GetID())
			region, reason, isDue := selectLoadSplit(owned, recent[bucket.ID], excess)
			var err error
			switch {
			case !isDue:
			case reason == bucketmeta.TailSplit:
				region.Keys.End, isDue, err = planner.findTailEnd(bucket.ID, region.Keys)
			default:
				isDue = isLoadSplitDue(planner.countVersions(bucket.ID), planner.writes.getBusyDuration())
			}
			if err != nil || !isDue {
				return cmp.Or(err, errNoTransfer)
			}
			return planner.beginTransfer(ctx, bucket, region, destination, reason)
		})
}

// findTailEnd returns the first of keys that the sequence at their start has not just written. A sequence that
// overwrites keys has another one at each plan, and would have left the keys before their transfer.
func (planner *planner) findTailEnd(
	bucket bucketmeta.BucketID, keys keyspace.KeyRange,
) (end string, isStable bool, err error) {
	cutoff := planner.leader.GetClock().GetTime().Add(-sequenceSlack)
	end, err = tablet.ViewUnconfirmed(planner.leader, func(reader tablet.Reader) (string, error) {
		return metadata.FindOlderKey(reader, bucket, keys, cutoff)
	})
	isStable = end == keys.End || end == planner.tailEnds[bucket] && end > keys.Start
	planner.tailEnds[bucket] = end
	return end, isStable, err
}

// planMerges passes empty ranges, and the ranges of a bucket that has few versions here, to a neighbouring range.
func (planner *planner) planMerges(ctx context.Context, splitCount int64) (err error) {
	backoffs := map[bucketmeta.BucketID]*backoff{}
	for id, share := range planner.partialShares {
		candidates, versionCount := share.EmptyRanges, int64(0)
		if len(candidates) == 0 && planner.countVersions(id) < splitCount/mergeDivisor {
			candidates, versionCount = share.Ranges, planner.countVersions(id)
		}
		if len(candidates) == 0 {
			continue
		}
		backoffs[id] = cmp.Or(planner.mergeBackoffs[id], &backoff{})
		keys := candidates[rand.IntN(len(candidates))]
		err = cmp.Or(
			backoffs[id].runIfDue(func() error {
				return planner.planMerge(ctx, id, keys, versionCount, splitCount)
			}), err)
	}
	planner.mergeBackoffs = backoffs
	return err
}

func (planner *planner) planMerge(
	ctx context.Context, id bucketmeta.BucketID, keys keyspace.KeyRange, versionCount, splitCount int64,
) error {
	bucket, err := planner.fetchIdleBucket(ctx, id)
	if err != nil {
		return err
	}
	for _, neighbour := range bucket.Directory.ListNeighbours(keys, planner.leader.GetID()) {
		load, err := fetchLoad(ctx, planner.cluster.Router, neighbour, id)
		if err == nil && canMerge(planner.measureLoad(id), load, versionCount, splitCount) {
			return planner.beginTransfer(ctx, bucket, keyspace.Region{Keys: keys}, neighbour, bucketmeta.Merge)
		}
	}
	return errNoTransfer
}
