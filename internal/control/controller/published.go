package controller

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// GetTabletReport returns what the status of the cluster needs from an object tablet.
const GetTabletReport tablet.Method[TabletReportRequest, TabletReport] = "controller.GetTabletReport"

// maxPassInterval bounds the delay of the steps that only the passing of time makes due.
const maxPassInterval = 2 * time.Second

// maxSummaryAge is the age from which a published summary is outdated, because the scheduler is not keeping up.
const maxSummaryAge = maxPassInterval + 15*time.Second

// TabletReportRequest asks for a report under a cluster map of at least MapVersion.
type TabletReportRequest struct {
	MapVersion uint64
	// UsesPublishedSummary selects the summary of the scheduler's latest pass, which needs neither the index's mutex nor
	// any decision. It lacks the fields that only waves and collections wait for.
	UsesPublishedSummary bool
	// MaxPassWait is how long an outdated published summary may wait for its replacement.
	MaxPassWait time.Duration
}

// TabletReport describes the members and the volumes of an object tablet.
type TabletReport struct {
	Membership Membership
	Summary    Summary
	// IsOutdated means that Summary may overstate the redundancy: it is missing or older than maxSummaryAge, or
	// precedes damage or a change of a node.
	IsOutdated bool
	// IsSummaryMissing means that the leader has not finished its first pass.
	IsSummaryMissing bool
	// SummaryAge is 0 unless the summary is a published one.
	SummaryAge time.Duration
}

// summaryPublisher holds the sum of the index after the scheduler's latest pass. It is safe for concurrent use.
type summaryPublisher struct {
	latest atomic.Pointer[publishedSummary]
	// damageCount is the number of commits that may have recorded damage. A volume loses redundancy only by
	// such a commit, or by a change of one of its nodes in the map.
	damageCount atomic.Uint64
	published   clock.Signal
}

// summaryBasis is taken before a refresh of the index, which therefore reflects at least this map and this damage.
type summaryBasis struct {
	clusterMap  *cluster.Map
	damageCount uint64
}

// publishedSummary is immutable.
type publishedSummary struct {
	summaryBasis
	summary     Summary
	publishedAt time.Time
}

// recordDamage must follow the markChanged of the damaged volume.
func (publisher *summaryPublisher) recordDamage() { publisher.damageCount.Add(1) }

func (publisher *summaryPublisher) getBasis(clusterMap *cluster.Map) summaryBasis {
	return summaryBasis{clusterMap, publisher.damageCount.Load()}
}

// publishSummary requires the mutex of the index.
func (publisher *summaryPublisher) publishSummary(view *indexView, basis summaryBasis) {
	published := &publishedSummary{basis, newSummary(), time.Now()}
	for _, entry := range view.entries {
		entry.addToSummary(&published.summary)
	}
	publisher.latest.Store(published)
	publisher.published.Notify()
}

// waitForCurrentSummary returns once the summary is not outdated under clusterMap, or after timeout.
func (publisher *summaryPublisher) waitForCurrentSummary(
	ctx context.Context, clusterMap *cluster.Map, timeout time.Duration, requestPass func(),
) {
	publisher.published.WaitUntil(ctx, timeout, func() bool {
		_, isOutdated := publisher.getSummary(clusterMap)
		if isOutdated {
			requestPass()
		}
		return !isOutdated
	})
}

// getSummary never blocks. isOutdated is TabletReport.IsOutdated under clusterMap. The caller must not change the summary's maps or slices.
func (publisher *summaryPublisher) getSummary(clusterMap *cluster.Map) (summary Summary, isOutdated bool) {
	published := publisher.latest.Load()
	if published == nil {
		return newSummary(), true
	}
	hasChangedNodes := published.clusterMap.Version < clusterMap.Version && len(listChangedNodes(published.clusterMap, clusterMap)) > 0
	hasNewDamage := published.damageCount != publisher.damageCount.Load()
	return published.summary, hasChangedNodes || hasNewDamage || time.Since(published.publishedAt) > maxSummaryAge
}

// countDamagedShards accepts nil, which is the record of a deleted volume.
func countDamagedShards(volume *metadata.Volume) (damagedCount int) {
	if volume == nil {
		return 0
	}
	for _, entry := range volume.ListAllShards() {
		if entry.Damage != metadata.Intact {
			damagedCount++
		}
	}
	return damagedCount
}

func (inspector *volumeInspector) getTabletReport(ctx context.Context, request TabletReportRequest) (report TabletReport, err error) {
	if request.UsesPublishedSummary {
		report, err = inspector.readPublishedSummary(ctx, request)
	} else {
		report.Summary, err = inspector.getSummary(ctx, SummaryRequest{MapVersion: request.MapVersion})
	}
	if err != nil {
		return report, err
	}
	report.Summary.Outbox = inspector.collector.getOutboxBacklog()
	report.Membership, err = inspector.getMembership()
	return report, err
}

// readPublishedSummary reads through the quorum, so a deposed leader does not answer.
func (inspector *volumeInspector) readPublishedSummary(ctx context.Context, request TabletReportRequest) (TabletReport, error) {
	clusterMap, err := inspector.cluster.SyncMapToVersion(ctx, request.MapVersion)
	if err != nil {
		return TabletReport{}, err
	}
	inspector.index.waitForPublishedSummary(ctx, clusterMap, request.MaxPassWait)
	return tablet.View(ctx, inspector.leader, func(reader tablet.Reader) (report TabletReport, err error) {
		report = inspector.index.getPublishedReport(clusterMap)
		if report.IsSummaryMissing {
			return report, nil
		}
		report.Summary.Converted, err = metadata.GetConvertedTotals(reader, clusterMap.Wave.ID)
		return report, cmp.Or(err, inspector.compactor.readSummary(reader, &report.Summary.Packing))
	})
}

// SumReports adds up the summaries of reports.
func SumReports(reports []TabletReport) Summary {
	total := newSummary()
	for _, report := range reports {
		total.addSummary(report.Summary)
	}
	return total
}

// waitForPublishedSummary returns once the published summary is not outdated under clusterMap, or after timeout.
func (index *volumeIndex) waitForPublishedSummary(ctx context.Context, clusterMap *cluster.Map, timeout time.Duration) {
	index.publisher.waitForCurrentSummary(ctx, clusterMap, timeout, index.requestPass)
}

// getPublishedReport never blocks. It returns the summary of the latest pass and its age, without a Membership. The
// caller must not change the summary's maps or slices.
func (index *volumeIndex) getPublishedReport(clusterMap *cluster.Map) TabletReport {
	published := index.publisher.latest.Load()
	if published == nil {
		return TabletReport{IsOutdated: true, IsSummaryMissing: true}
	}
	report := TabletReport{SummaryAge: time.Since(published.publishedAt)}
	report.Summary, report.IsOutdated = index.publisher.getSummary(clusterMap)
	return report
}
