package reporting

import (
	"time"

	"restripe/internal/control/replicaset"
	"restripe/internal/tablet"
)

// GetTabletReport returns what the status of the cluster needs from an object tablet.
const GetTabletReport tablet.Method[TabletReportRequest, TabletReport] = "controller.GetTabletReport"

// TabletReportRequest asks for a report under a cluster map of at least MapVersion.
type TabletReportRequest struct {
	MapVersion uint64
	// UsesPublishedSummary selects the summary of the scheduler's latest pass, which needs neither the index's mutex
	// nor any decision. It lacks the fields that only waves and collections wait for.
	UsesPublishedSummary bool
	// MaxPassWait is how long an outdated published summary may wait for its replacement.
	MaxPassWait time.Duration
}

// TabletReport describes the members and the volumes of an object tablet.
type TabletReport struct {
	Membership replicaset.Membership
	Summary    Summary
	// IsOutdated means that Summary may overstate the redundancy: it is missing or older than maxSummaryAge, or
	// precedes damage or a change of a node.
	IsOutdated bool
	// IsSummaryMissing means that the leader has not finished its first pass.
	IsSummaryMissing bool
	// SummaryAge is 0 unless the summary is a published one.
	SummaryAge time.Duration
}

// SumReports adds up the summaries of reports.
func SumReports(reports []TabletReport) Summary {
	total := NewSummary()
	for _, report := range reports {
		total.addSummary(report.Summary)
	}
	return total
}
