// Package inspector answers the queries of package reporting from the state of one tablet's leader. It changes
// nothing.
package inspector

import (
	"cmp"
	"context"

	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/allocator"
	"restripe/internal/control/collector"
	"restripe/internal/control/compactor"
	"restripe/internal/control/converter"
	"restripe/internal/control/planner"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/control/sweeper"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

// Dependencies are the components whose state the reports describe.
type Dependencies struct {
	Leader    *tablet.Leader
	Cluster   *mapclient.Client
	Storage   *shardclient.Client
	Index     *volumeindex.Index
	Converter *converter.Converter
	Compactor *compactor.Compactor
	Collector *collector.Collector
	Deletions *sweeper.DeletionTracker
}

// Inspector answers the queries about one tablet. It has no state of its own.
type Inspector struct{ Dependencies }

// New returns the inspector of one term of leadership.
func New(dependencies Dependencies) *Inspector {
	return &Inspector{dependencies}
}

// GetMembership describes the tablet's Raft group and its failing deletions.
func (inspector *Inspector) GetMembership() (replicaset.Membership, error) {
	membership, err := replicaset.NewMembership(inspector.Leader)
	if failure := inspector.Deletions.GetFailure(); failure != nil {
		membership.DeletionFailure = failure.Error()
	}
	return membership, err
}

// GetCohortUsage serves reporting.GetCohortUsage.
func (inspector *Inspector) GetCohortUsage(ctx context.Context, mapVersion uint64) (reporting.CohortUsage, error) {
	usage := reporting.NewCohortUsage()
	clusterMap, err := inspector.Cluster.SyncMapToVersion(ctx, mapVersion)
	if err != nil {
		return usage, err
	}
	return usage, inspector.Index.UseView(ctx, nil, func(view *volumeindex.View) {
		for _, entry := range view.Entries {
			if entry.State.Usage.LogicalBytes > 0 {
				usage.AddVolume(clusterMap, &entry.State)
				if entry.AwaitsRepair() {
					usage.RepairVolumeCount++
				}
			}
		}
	})
}

// GetNodeUsage serves reporting.GetNodeUsage.
func (inspector *Inspector) GetNodeUsage(ctx context.Context, mapVersion uint64) (reporting.UsageReport, error) {
	report := reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{}}
	err := inspector.Index.VisitVolumes(ctx, mapVersion,
		func(entry *volumeindex.Entry, environment planner.Environment) {
			report.AddVolume(environment.Map, &entry.State, entry.Step)
		})
	return report, err
}

// GetTabletReport serves reporting.GetTabletReport.
func (inspector *Inspector) GetTabletReport(
	ctx context.Context, request reporting.TabletReportRequest,
) (report reporting.TabletReport, err error) {
	if request.UsesPublishedSummary {
		report, err = inspector.readPublishedSummary(ctx, request)
	} else {
		report.Summary, err = inspector.GetSummary(ctx, reporting.SummaryRequest{MapVersion: request.MapVersion})
	}
	if err != nil {
		return report, err
	}
	report.Summary.Outbox = inspector.Collector.GetOutboxBacklog()
	report.Membership, err = inspector.GetMembership()
	return report, err
}

// readPublishedSummary reads through the quorum, so a deposed leader does not answer.
func (inspector *Inspector) readPublishedSummary(
	ctx context.Context, request reporting.TabletReportRequest,
) (reporting.TabletReport, error) {
	clusterMap, err := inspector.Cluster.SyncMapToVersion(ctx, request.MapVersion)
	if err != nil {
		return reporting.TabletReport{}, err
	}
	inspector.Index.WaitForPublishedSummary(ctx, clusterMap, request.MaxPassWait)
	return tablet.View(ctx, inspector.Leader, func(reader tablet.Reader) (report reporting.TabletReport, err error) {
		report = inspector.Index.GetPublishedReport(clusterMap)
		if report.IsSummaryMissing {
			return report, nil
		}
		report.Summary.Converted, err = volumemeta.GetConvertedTotals(reader, clusterMap.Wave.ID)
		return report, cmp.Or(err, inspector.Compactor.ReadSummary(reader, &report.Summary.Packing))
	})
}

// GetSummary serves GetSummary.
func (inspector *Inspector) GetSummary(
	ctx context.Context, request reporting.SummaryRequest,
) (reporting.Summary, error) {
	summary := reporting.NewSummary()
	clusterMap, err := inspector.Cluster.SyncMapToVersion(ctx, request.MapVersion)
	if err != nil {
		return summary, err
	}
	if request.Preview != nil {
		clusterMap = clusterMap.WithDerivedValues()
		clusterMap.Config = *request.Preview
	}
	if err := allocator.WaitForAllocations(ctx, inspector.Leader); err != nil {
		return summary, err
	}
	if inspector.Compactor.GetFinishedEpoch() < cmp.Or(request.CollectionEpoch, clusterMap.CollectionEpoch) {
		summary.Collection.VolumeCount++
	}
	readTotals := func(reader tablet.Reader) (err error) {
		summary.Converted, err = volumemeta.GetConvertedTotals(reader, clusterMap.Wave.ID)
		return cmp.Or(err, inspector.Compactor.ReadSummary(reader, &summary.Packing))
	}
	var affectedEntries []*volumeindex.Entry
	err = inspector.Index.UseView(ctx, readTotals, func(view *volumeindex.View) {
		summary.ConvertingCounts = inspector.Converter.CountConvertingVolumes(view, clusterMap)
		summary.Collection.AddBacklog(view.GetCollectionBacklog(request.CollectionEpoch))
		affectedEntries = view.AddVolumes(&summary, clusterMap, request.Preview != nil)
		if len(request.UpNodes) > 0 {
			summary.LogicalBytesUnreachable = view.SumUnreachableBytes(request.UpNodes)
		}
	})
	if err == nil && request.Preview != nil {
		environment := inspector.Index.GetEnvironment(clusterMap)
		err = inspector.Index.VisitEntries(ctx, affectedEntries, func(entry *volumeindex.Entry) {
			entry.AddPreview(&summary, environment)
		})
	}
	if inspector.Deletions.HasPendingDeletions() {
		summary.CleanupCount = 1
	} else {
		summary.HasFailedDeletions = inspector.Deletions.GetFailure() != nil
	}
	return summary, err
}
