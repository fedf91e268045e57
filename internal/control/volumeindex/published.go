package volumeindex

import (
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
)

// MaxPassInterval bounds the delay of the steps that only the passing of time makes due.
const MaxPassInterval = 2 * time.Second

// maxSummaryAge is the age from which a published summary is outdated, because the scheduler is not keeping up.
const maxSummaryAge = MaxPassInterval + 15*time.Second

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
	summary     reporting.Summary
	publishedAt time.Time
}

// recordDamage must follow the MarkChanged of the damaged volume.
func (publisher *summaryPublisher) recordDamage() { publisher.damageCount.Add(1) }

func (publisher *summaryPublisher) getBasis(clusterMap *cluster.Map) summaryBasis {
	return summaryBasis{clusterMap, publisher.damageCount.Load()}
}

// publishSummary requires the mutex of the index.
func (publisher *summaryPublisher) publishSummary(view *View, basis summaryBasis) {
	published := &publishedSummary{basis, reporting.NewSummary(), time.Now()}
	for _, entry := range view.Entries {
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

// GetSummary never blocks. isOutdated is TabletReport.IsOutdated under clusterMap. The caller must not change the
// summary's maps or slices.
func (publisher *summaryPublisher) getSummary(clusterMap *cluster.Map) (summary reporting.Summary, isOutdated bool) {
	published := publisher.latest.Load()
	if published == nil {
		return reporting.NewSummary(), true
	}
	hasChangedNodes := published.clusterMap.Version < clusterMap.Version &&
		len(listChangedNodes(published.clusterMap, clusterMap)) > 0
	hasNewDamage := published.damageCount != publisher.damageCount.Load()
	return published.summary, hasChangedNodes || hasNewDamage || time.Since(published.publishedAt) > maxSummaryAge
}

// WaitForPublishedSummary returns once the published summary is not outdated under clusterMap, or after timeout.
func (index *Index) WaitForPublishedSummary(ctx context.Context, clusterMap *cluster.Map, timeout time.Duration) {
	index.publisher.waitForCurrentSummary(ctx, clusterMap, timeout, index.RequestPass)
}

// GetPublishedReport never blocks. It returns the summary of the latest pass and its age, without a Membership. The
// caller must not change the summary's maps or slices.
func (index *Index) GetPublishedReport(clusterMap *cluster.Map) reporting.TabletReport {
	published := index.publisher.latest.Load()
	if published == nil {
		return reporting.TabletReport{IsOutdated: true, IsSummaryMissing: true}
	}
	report := reporting.TabletReport{SummaryAge: time.Since(published.publishedAt)}
	report.Summary, report.IsOutdated = index.publisher.getSummary(clusterMap)
	return report
}
