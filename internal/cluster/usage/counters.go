package usage

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/tablet"
)

// getCounters is a method of object tablets.
const getCounters tablet.Method[counterRequest, counterReport] = "usage.GetCounters"

type counterRequest struct {
	// Transferring lists the buckets whose versions are counted where they were written, not where they are now.
	Transferring []bucketmeta.BucketID
	// IsLinearizable costs a round of Raft messages, which an idle tablet would otherwise not send.
	IsLinearizable bool
	// OmitsBuckets leaves counterReport.Buckets empty.
	OmitsBuckets bool
}

type counterReport struct {
	// IsCounted is false, and Buckets empty, while the tablet is counting the records from before its counters.
	IsCounted bool
	Buckets   map[bucketmeta.BucketID]metadata.BucketUsage
	// ForeignParts is included in Buckets.
	ForeignParts map[metadata.ContentID]metadata.ForeignParts `cbor:",omitempty"`
	EndedUploads []metadata.ContentID                         `cbor:",omitempty"`
}

func readCounterReport(reader tablet.Reader, request counterRequest) (report counterReport, err error) {
	report.IsCounted, err = metadata.IsUsageCounted(reader)
	if err != nil || !report.IsCounted {
		return report, err
	}
	if report.ForeignParts, err = metadata.ReadForeignParts(reader); err != nil || request.OmitsBuckets {
		return report, err
	}
	if report.EndedUploads, err = metadata.ReadEndedUploads(reader); err != nil {
		return report, err
	}
	if report.Buckets, err = metadata.ReadBucketUsage(reader); err != nil {
		return report, err
	}
	for _, id := range request.Transferring {
		transferred, err := metadata.ReadTransferredUsage(reader, id)
		if err != nil {
			return report, err
		}
		if transferred != (metadata.BucketUsage{}) {
			usage := report.Buckets[id]
			usage.AddUsage(transferred, -1)
			report.Buckets[id] = usage
		}
	}
	return report, nil
}

// tabletSource reaches the object tablets.
type tabletSource interface {
	listTablets(context.Context) ([]tablet.ID, error)
	getCounters(context.Context, tablet.ID, counterRequest) (counterReport, error)
}

type remoteTablets struct{ cluster *mapclient.Client }

func (tablets remoteTablets) listTablets(ctx context.Context) ([]tablet.ID, error) {
	clusterMap, err := tablets.cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return clusterMap.ListObjectTablets(), nil
}

func (tablets remoteTablets) getCounters(
	ctx context.Context, id tablet.ID, request counterRequest,
) (counterReport, error) {
	return getCounters.Call(ctx, tablets.cluster.Router, id, request)
}

// recountRunner recounts a tablet once the root has asked for its counters, which it does not during a restore.
type recountRunner struct {
	// permit limits a server to one recount at a time.
	permit chan struct{}
	// requests holds a channel of capacity 1 for each *tablet.Leader.
	requests sync.Map
}

func (runner *recountRunner) serveCounters(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, request counterRequest,
) (report counterReport, err error) {
	read := func(reader tablet.Reader) (counterReport, error) { return readCounterReport(reader, request) }
	if request.IsLinearizable {
		report, err = tablet.View(ctx, leader, read)
	} else {
		report, err = tablet.ViewUnconfirmed(leader, read)
	}
	if requests, isRunning := runner.requests.Load(leader); isRunning && err == nil && !report.IsCounted {
		select {
		case requests.(chan struct{}) <- struct{}{}:
		default:
		}
	}
	return report, err
}

func (runner *recountRunner) runLeader(ctx context.Context, leader *tablet.Leader) {
	requests := make(chan struct{}, 1)
	runner.requests.Store(leader, requests)
	defer runner.requests.Delete(leader)
	clock.RunPeriodically(ctx, "count the usage of existing objects", 0, func(ctx context.Context) error {
		select {
		case <-requests:
			return runner.recountTablet(ctx, leader)
		case <-ctx.Done():
			return nil
		}
	})
}

// recountTablet pauses after each page for as long as that has taken, so it uses at most half a core.
func (runner *recountRunner) recountTablet(ctx context.Context, leader *tablet.Leader) error {
	select {
	case runner.permit <- struct{}{}:
		defer func() { <-runner.permit }()
	case <-ctx.Done():
		return nil
	}
	resumedAt := time.Now()
	return metadata.RecountUsage(ctx, leader, func() error {
		err := clock.Sleep(ctx, time.Since(resumedAt))
		resumedAt = time.Now()
		return err
	})
}
