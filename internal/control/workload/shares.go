// Package workload divides the cluster's background workers among the tablets, and sizes the batches of builds for
// the caps.
package workload

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Tablets are unequal, so the cluster's workers and free space are divided in proportion to their backlogs. Only a
// tablet whose backlog exceeds its equal share of the workers reports it to the root. Every tablet keeps at least that
// share, so all together take at most twice the whole. See journal/unequal-tablets.md.

// ExchangeBacklogs records the backlogs of one tablet on the root, and returns the sums of all tablets, or zeros
// while those are unknown.
const ExchangeBacklogs tablet.Method[backlogReport, Backlogs] = "controller.ExchangeBacklogs"

const (
	// The interval between the reports of a tablet doubles from minReportInterval, which lets the others report a
	// backlog that has the same cause.
	minReportInterval = 100 * time.Millisecond
	maxReportInterval = 2 * time.Second
	reportLifetime    = 3 * maxReportInterval
	// workersPerNode bounds the workers of one kind that the shares divide.
	workersPerNode = 2
	// MaxWorkerLimit bounds the workers of one kind in a tablet, which share the cores of its leader.
	MaxWorkerLimit = 256
)

// Kind is a qos.Class of the scheduler's steps, or MoveWork.
type Kind uint8

// MoveWork is the kind of the compactor's moves.
const MoveWork = Kind(qos.ClassCount)

// Backlogs holds the number of volumes that await a worker or have one, by Kind. That of MoveWork counts rows.
type Backlogs [MoveWork + 1]int64

type backlogReport struct {
	Tablet   tablet.ID
	Backlogs Backlogs
}

// getEqualLimit returns the workers of kind that a tablet may always run.
func (kind Kind) getEqualLimit(clusterMap *cluster.Map) int {
	switch kind {
	case Kind(qos.ClassRepair), Kind(qos.ClassConversion), MoveWork:
		return min(max(workersPerNode*kind.countNodes(clusterMap)/clusterMap.Settings.TabletCount, 4), 64)
	case Kind(qos.ClassScrub):
		return 2
	default:
		return 16
	}
}

// countNodes returns the number of nodes that determines the workers of kind. A wave builds only on its own cohorts,
// where further workers would each hold a volume in conversion for longer, and end none sooner. The splits that a
// drain needs also run outside the wave, and during a pause.
func (kind Kind) countNodes(clusterMap *cluster.Map) int {
	nodeCount := len(clusterMap.Nodes)
	if kind != Kind(qos.ClassConversion) || !clusterMap.Wave.IsActive() {
		return nodeCount
	}
	type key struct{}
	for cohort, size := range cluster.DeriveFromMembership(clusterMap, key{}, clusterMap.CountCohortNodes) {
		isConverting := clusterMap.Wave.HasActiveCohort(cohort) && !clusterMap.IsCohortPaused(cohort)
		if !isConverting && !clusterMap.MaySplitForDrain(cohort) {
			nodeCount -= size
		}
	}
	return nodeCount
}

// Shares holds one tablet's shares. It is safe for concurrent use, and its zero value has equal shares.
type Shares struct {
	// hasNewBacklog, if not nil, wakes RunReports.
	hasNewBacklog chan struct{}
	// IsRepairDue is from the latest pass of the scheduler.
	isRepairDue atomic.Bool

	mutex sync.Mutex
	own   Backlogs
	// fractions holds the tablet's part of the cluster's backlog of each kind, or 0.
	fractions [len(Backlogs{})]float64
}

// NewShares returns equal shares, for which RunReports can run.
func NewShares() *Shares { return &Shares{hasNewBacklog: make(chan struct{}, 1)} }

// SetDueRepairs records whether the tablet has a repair that has not failed.
func (shares *Shares) SetDueRepairs(isDue bool) { shares.isRepairDue.Store(isDue) }

// HasDueRepairs reports whether relocations and background compaction must yield to repair.
func (shares *Shares) HasDueRepairs() bool { return shares.isRepairDue.Load() }

// GetClassLimit is GetLimit for the steps of class.
func (shares *Shares) GetClassLimit(clusterMap *cluster.Map, class qos.Class) int {
	return shares.GetLimit(clusterMap, Kind(class))
}

// SetBacklog records the number of volumes or rows that await work of kind.
func (shares *Shares) SetBacklog(clusterMap *cluster.Map, kind Kind, backlog int64) {
	if backlog <= int64(kind.getEqualLimit(clusterMap)) {
		backlog = 0
	}
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	if backlog == 0 {
		shares.fractions[kind] = 0
	} else if shares.own[kind] == 0 {
		select {
		case shares.hasNewBacklog <- struct{}{}:
		default:
		}
	}
	shares.own[kind] = backlog
}

// GetFraction returns the tablet's part of the reported backlogs of kind, or 0 if its own is too short to be reported.
func (shares *Shares) GetFraction(kind Kind) float64 {
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	return shares.fractions[kind]
}

// GetShare returns the tablet's fraction of a resource that kind uses.
func (shares *Shares) GetShare(clusterMap *cluster.Map, kind Kind) float64 {
	return max(shares.GetFraction(kind), 1/float64(clusterMap.Settings.TabletCount))
}

// GetLimit returns the number of workers of kind that the tablet may run.
func (shares *Shares) GetLimit(clusterMap *cluster.Map, kind Kind) int {
	equalLimit := kind.getEqualLimit(clusterMap)
	clusterLimit := min(equalLimit*clusterMap.Settings.TabletCount, workersPerNode*kind.countNodes(clusterMap))
	return min(max(equalLimit, int(shares.GetShare(clusterMap, kind)*float64(clusterLimit))), MaxWorkerLimit)
}

func (shares *Shares) getBacklogs() Backlogs {
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	return shares.own
}

// applyTotals updates the fractions of the kinds that are positive in both earlier and reported, the last two reports.
func (shares *Shares) applyTotals(earlier, reported, totals Backlogs) {
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	for kind, total := range totals {
		if total > 0 && earlier[kind] > 0 && shares.own[kind] > 0 {
			shares.fractions[kind] = float64(reported[kind]) / float64(total)
		}
	}
}

// RunReports calls exchange while the tablet has a backlog, and once afterwards, until ctx ends. onChange follows each
// answer. A failure leaves the shares as they are.
func (shares *Shares) RunReports(
	ctx context.Context, exchange func(context.Context, Backlogs) (Backlogs, error), onChange func(),
) {
	var earlier Backlogs
	var interval time.Duration
	for {
		var due <-chan time.Time
		if earlier != (Backlogs{}) {
			due = time.After(interval)
		}
		select {
		case <-ctx.Done():
			return
		case <-due:
			interval = min(2*interval, maxReportInterval)
		case <-shares.hasNewBacklog:
			interval = minReportInterval
		}
		reported := shares.getBacklogs()
		if totals, err := exchange(ctx, reported); err == nil {
			shares.applyTotals(earlier, reported, totals)
			onChange()
		}
		earlier = reported
		if clock.Sleep(ctx, minReportInterval/2) != nil {
			return
		}
	}
}

// ReportBacklogs exchanges the backlogs of the tablet id with the root until ctx ends. onChange follows each answer.
func (shares *Shares) ReportBacklogs(ctx context.Context, client *mapclient.Client, id tablet.ID, onChange func()) {
	shares.RunReports(ctx, func(ctx context.Context, own Backlogs) (Backlogs, error) {
		return ExchangeBacklogs.Call(ctx, client.Router, metadata.RootTablet, backlogReport{id, own})
	}, onChange)
}

// BacklogTable holds the reports that the root has received in one term. It is safe for concurrent use.
type BacklogTable struct {
	// completeAt is when every tablet with a backlog has had the time to report it.
	completeAt time.Time

	mutex   sync.Mutex
	reports map[tablet.ID]receivedBacklogs
}

type receivedBacklogs struct {
	Backlogs
	expiresAt time.Time
}

// NewBacklogTable returns the table of a new leader of the root.
func NewBacklogTable() *BacklogTable {
	return &BacklogTable{completeAt: time.Now().Add(2 * maxReportInterval), reports: map[tablet.ID]receivedBacklogs{}}
}

// RecordReport serves ExchangeBacklogs.
func (table *BacklogTable) RecordReport(_ context.Context, report backlogReport) (totals Backlogs, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	table.reports[report.Tablet] = receivedBacklogs{report.Backlogs, now.Add(reportLifetime)}
	maps.DeleteFunc(table.reports, func(_ tablet.ID, entry receivedBacklogs) bool { return now.After(entry.expiresAt) })
	if now.Before(table.completeAt) {
		return totals, nil
	}
	for _, entry := range table.reports {
		for kind, backlog := range entry.Backlogs {
			totals[kind] += backlog
		}
	}
	return totals, nil
}

// GetEqualWorkerLimit returns the number of volumes on which class works at once in one tablet. The nodes queue the
// jobs of builds, so the limit only has to give each node several volumes to choose from.
func GetEqualWorkerLimit(clusterMap *cluster.Map, class qos.Class) int {
	return Kind(class).getEqualLimit(clusterMap)
}
