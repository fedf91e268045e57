package usage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

const (
	// counterTimeout bounds the wait for the tablets of one measurement.
	counterTimeout    = 5 * time.Second
	tabletConcurrency = 256
)

// bucketSum is the latest figure of a bucket, with the fields of its record that a measurement needs.
type bucketSum struct {
	BucketStorage
	id            bucketmeta.BucketID
	createdAt     time.Time
	recordVersion uint64
	// batchCount is the directory's version, which rises with each batch of a range transfer.
	batchCount  uint64
	hasTransfer bool
	// hasMoved means that a batch may have run since the previous scan of the buckets.
	hasMoved bool
}

// summation adds up the counters of the object tablets. It is not safe for concurrent use.
//
// The tablets are read at different times, so a batch of a range transfer could be counted twice or not at all. The
// tablets therefore leave transfers out for the buckets that have recently had one. Any other bucket whose directory
// has changed by the end of the measurement keeps its previous figure.
//
// A home counts the parts of a foreign upload until the owner's message arrives. Those parts are subtracted if the
// owner has reported the message, or if a later answer of the home lacks them. A message that the owner's report lacks
// has been delivered before that answer.
type summation struct {
	root    *tablet.Leader
	tablets tabletSource
	// buckets is ordered by name, and is replaced, never changed.
	buckets []bucketSum
	// reports holds the latest report of each tablet that has finished its recount.
	reports map[tablet.ID]counterReport
	// hasSums is set once every bucket has had a figure from all tablets.
	hasSums bool
}

// measurement is the result of summation.sumCounters.
type measurement struct {
	buckets []bucketSum
	// gap is Storage.Gap. A measurement with a gap isUsable if it has an earlier figure for all that it lacks.
	gap      string
	isUsable bool
	// hasOldSums means that a bucket has kept its previous figure, which a repetition would replace.
	hasOldSums bool
}

func (sums *summation) sumCounters(ctx context.Context, isLinearizable bool) (result measurement, err error) {
	if sums.buckets == nil {
		if sums.buckets, err = sums.scanBuckets(ctx); err != nil {
			return result, err
		}
	}
	request := counterRequest{IsLinearizable: isLinearizable}
	isAdjusted := map[bucketmeta.BucketID]bool{}
	for _, bucket := range sums.buckets {
		if bucket.hasMoved {
			request.Transferring = append(request.Transferring, bucket.id)
			isAdjusted[bucket.id] = true
		}
	}
	ids, err := sums.tablets.listTablets(ctx)
	if err != nil {
		return result, err
	}
	result.gap = sums.collectReports(ctx, ids, request)
	if gap := sums.removeDeliveredUploads(ctx, isLinearizable); result.gap == "" {
		result.gap = gap
	}
	if result.buckets, err = sums.scanBuckets(ctx); err != nil {
		return result, err
	}
	totals, hasAllReports := sums.sumReports(ids)
	for index := range result.buckets {
		if bucket := &result.buckets[index]; bucket.hasMoved && !isAdjusted[bucket.id] {
			result.hasOldSums = true
		} else {
			bucket.Usage = totals[bucket.id]
		}
	}
	sums.buckets = result.buckets
	sums.hasSums = hasAllReports && (sums.hasSums || !result.hasOldSums)
	result.isUsable = sums.hasSums
	if result.gap == "" && !result.isUsable {
		result.gap = "a range transfer began during the first measurement"
	}
	return result, nil
}

func (sums *summation) sumReports(
	ids []tablet.ID,
) (totals map[bucketmeta.BucketID]metadata.BucketUsage, isComplete bool) {
	totals, isComplete = make(map[bucketmeta.BucketID]metadata.BucketUsage, len(sums.buckets)), true
	foreignParts := map[metadata.ContentID]metadata.ForeignParts{}
	for _, id := range ids {
		isComplete = isComplete && sums.reports[id].IsCounted
		for bucket, usage := range sums.reports[id].Buckets {
			usage.AddUsage(totals[bucket], 1)
			totals[bucket] = usage
		}
		maps.Copy(foreignParts, sums.reports[id].ForeignParts)
	}
	for _, id := range ids {
		for _, upload := range sums.reports[id].EndedUploads {
			subtractParts(totals, foreignParts, upload)
		}
	}
	return totals, isComplete
}

// subtractParts removes upload, if uploads has it, from both maps.
func subtractParts(
	totals map[bucketmeta.BucketID]metadata.BucketUsage, uploads map[metadata.ContentID]metadata.ForeignParts,
	upload metadata.ContentID,
) {
	if parts, exists := uploads[upload]; exists {
		total := totals[parts.Bucket]
		total.AddUsage(parts.Usage, -1)
		totals[parts.Bucket] = total
		delete(uploads, upload)
	}
}

// collectReports returns the gap. A tablet that does not answer keeps its previous report.
func (sums *summation) collectReports(ctx context.Context, ids []tablet.ID, request counterRequest) string {
	return sums.callTablets(ctx, ids, request, func(id tablet.ID, report counterReport) { sums.reports[id] = report })
}

// removeDeliveredUploads asks the homes of foreign uploads again, and returns the gap.
func (sums *summation) removeDeliveredUploads(ctx context.Context, isLinearizable bool) string {
	var homes []tablet.ID
	for id, report := range sums.reports {
		if len(report.ForeignParts) > 0 {
			homes = append(homes, id)
		}
	}
	request := counterRequest{IsLinearizable: isLinearizable, OmitsBuckets: true}
	return sums.callTablets(ctx, homes, request, func(id tablet.ID, later counterReport) {
		report := sums.reports[id]
		for upload := range report.ForeignParts {
			if _, isPending := later.ForeignParts[upload]; !isPending {
				subtractParts(report.Buckets, report.ForeignParts, upload)
			}
		}
	})
}

// callTablets passes one report at a time to visit, and returns the gap that the other tablets leave.
func (sums *summation) callTablets(
	ctx context.Context, ids []tablet.ID, request counterRequest, visit func(tablet.ID, counterReport),
) string {
	ctx, cancel := clock.WithRunningTimeout(ctx, counterTimeout)
	defer cancel()
	var unanswered, uncounted []tablet.ID
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(tabletConcurrency)
	for _, id := range ids {
		calls.Go(func() error {
			report, err := sums.tablets.getCounters(ctx, id, request)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				unanswered = append(unanswered, id)
			case !report.IsCounted:
				uncounted = append(uncounted, id)
			default:
				visit(id, report)
			}
			return err
		})
	}
	var reasons []string
	if err := calls.Wait(); err != nil {
		slices.Sort(unanswered)
		reasons = append(reasons, fmt.Sprintf("tablets %v have not answered (%v)", unanswered, err))
	}
	if len(uncounted) > 0 {
		slices.Sort(uncounted)
		reasons = append(reasons, fmt.Sprintf("tablets %v are still counting their objects", uncounted))
	}
	return strings.Join(reasons, ", and ")
}

// scanBuckets returns the root's buckets with their previous figures. It decodes only the records that have changed.
func (sums *summation) scanBuckets(ctx context.Context) ([]bucketSum, error) {
	return tablet.View(ctx, sums.root, func(reader tablet.Reader) ([]bucketSum, error) {
		buckets, previous := make([]bucketSum, 0, len(sums.buckets)+1), sums.buckets
		visit := func(name []byte, version uint64, decode func() (bucketmeta.Bucket, error)) error {
			for len(previous) > 0 && previous[0].Name < string(name) {
				previous = previous[1:]
			}
			var bucket bucketSum
			if len(previous) > 0 && previous[0].Name == string(name) {
				bucket = previous[0]
			}
			bucket.hasMoved = bucket.hasTransfer
			if bucket.recordVersion != version {
				record, err := decode()
				if err != nil {
					return err
				}
				bucket.applyRecord(record, version)
			}
			buckets = append(buckets, bucket)
			return nil
		}
		err := bucketmeta.ScanBucketRecords(reader, visit)
		return buckets, err
	})
}

func (bucket *bucketSum) applyRecord(record bucketmeta.Bucket, version uint64) {
	if bucket.id != record.ID {
		*bucket = bucketSum{id: record.ID, createdAt: record.CreatedAt}
		bucket.Customer, bucket.Name = record.Owner, record.Name
	}
	directory := record.Directory
	bucket.hasTransfer = directory.IsBusy()
	bucket.hasMoved = bucket.hasMoved || bucket.hasTransfer || bucket.batchCount != directory.Version
	bucket.recordVersion, bucket.batchCount = version, directory.Version
}
