package controller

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

// Tablets are unequal, so the cluster's workers and free space are divided in proportion to their backlogs. Only a tablet
// whose backlog exceeds its equal share of the workers reports it to the root. Every tablet keeps at least that share,
// so all together take at most twice the whole. See journal/unequal-tablets.md.

// exchangeBacklogs records the backlogs of one tablet on the root, and returns the sums of all tablets, or zeros
// while those are unknown.
const exchangeBacklogs tablet.Method[backlogReport, backlogs] = "controller.ExchangeBacklogs"

const (
	// The interval between the reports of a tablet doubles from minReportInterval, which lets the others report a backlog
	// that has the same cause.
	minReportInterval = 100 * time.Millisecond
	maxReportInterval = 2 * time.Second
	reportLifetime    = 3 * maxReportInterval
	// workersPerNode bounds the workers of one kind that the shares divide.
	workersPerNode = 2
	// maxWorkerLimit bounds the workers of one kind in a tablet, which share the cores of its leader.
	maxWorkerLimit = 256
)

// workKind is a qos.Class of the scheduler's steps, or moveWork.
type workKind uint8

const moveWork = workKind(qos.ClassCount)

// backlogs holds the number of volumes that await a worker or have one, by workKind. That of moveWork counts rows.
type backlogs [moveWork + 1]int64

type backlogReport struct {
	Tablet   tablet.ID
	Backlogs backlogs
}

// getEqualLimit returns the workers of kind that a tablet may always run. Moves have as many as a conversion.
func (kind workKind) getEqualLimit(clusterMap *cluster.Map) int {
	if kind == moveWork {
		return getWorkerLimit(clusterMap, qos.ClassConversion)
	}
	return getWorkerLimit(clusterMap, qos.Class(kind))
}

// workShares holds one tablet's shares. It is safe for concurrent use, and its zero value has equal shares.
type workShares struct {
	// hasNewBacklog, if not nil, wakes runReports.
	hasNewBacklog chan struct{}
	// isRepairDue is from the latest pass of the scheduler.
	isRepairDue atomic.Bool

	mutex sync.Mutex
	own   backlogs
	// fractions holds the tablet's part of the cluster's backlog of each kind, or 0.
	fractions [len(backlogs{})]float64
}

// newWorkShares returns equal shares, for which runReports can run.
func newWorkShares() *workShares { return &workShares{hasNewBacklog: make(chan struct{}, 1)} }

// setDueRepairs records whether the tablet has a repair that has not failed.
func (shares *workShares) setDueRepairs(isDue bool) { shares.isRepairDue.Store(isDue) }

// hasDueRepairs reports whether relocations and background compaction must yield to repair.
func (shares *workShares) hasDueRepairs() bool { return shares.isRepairDue.Load() }

// getClassLimit is getLimit for the steps of class.
func (shares *workShares) getClassLimit(clusterMap *cluster.Map, class qos.Class) int {
	return shares.getLimit(clusterMap, workKind(class))
}

// setBacklog records the number of volumes or rows that await work of kind.
func (shares *workShares) setBacklog(clusterMap *cluster.Map, kind workKind, backlog int64) {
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

// getFraction returns the tablet's part of the reported backlogs of kind, or 0 if its own is too short to be reported.
func (shares *workShares) getFraction(kind workKind) float64 {
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	return shares.fractions[kind]
}

// getShare returns the tablet's fraction of a resource that kind uses.
func (shares *workShares) getShare(clusterMap *cluster.Map, kind workKind) float64 {
	return max(shares.getFraction(kind), 1/float64(clusterMap.Settings.TabletCount))
}

// getLimit returns the number of workers of kind that the tablet may run.
func (shares *workShares) getLimit(clusterMap *cluster.Map, kind workKind) int {
	equalLimit := kind.getEqualLimit(clusterMap)
	clusterLimit := min(equalLimit*clusterMap.Settings.TabletCount, workersPerNode*len(clusterMap.Nodes))
	return min(max(equalLimit, int(shares.getShare(clusterMap, kind)*float64(clusterLimit))), maxWorkerLimit)
}

func (shares *workShares) getBacklogs() backlogs {
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	return shares.own
}

// applyTotals updates the fractions of the kinds that are positive in both earlier and reported, the last two reports.
func (shares *workShares) applyTotals(earlier, reported, totals backlogs) {
	shares.mutex.Lock()
	defer shares.mutex.Unlock()
	for kind, total := range totals {
		if total > 0 && earlier[kind] > 0 && shares.own[kind] > 0 {
			shares.fractions[kind] = float64(reported[kind]) / float64(total)
		}
	}
}

// runReports calls exchange while the tablet has a backlog, and once afterwards, until ctx ends. onChange follows each
// answer. A failure leaves the shares as they are.
func (shares *workShares) runReports(
	ctx context.Context, exchange func(context.Context, backlogs) (backlogs, error), onChange func(),
) {
	var earlier backlogs
	var interval time.Duration
	for {
		var due <-chan time.Time
		if earlier != (backlogs{}) {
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

// reportBacklogs exchanges the backlogs of the tablet id with the root until ctx ends. onChange follows each answer.
func (shares *workShares) reportBacklogs(ctx context.Context, client *mapclient.Client, id tablet.ID, onChange func()) {
	shares.runReports(ctx, func(ctx context.Context, own backlogs) (backlogs, error) {
		return exchangeBacklogs.Call(ctx, client.Router, metadata.RootTablet, backlogReport{id, own})
	}, onChange)
}

// backlogTable holds the reports that the root has received in one term. It is safe for concurrent use.
type backlogTable struct {
	// completeAt is when every tablet with a backlog has had the time to report it.
	completeAt time.Time

	mutex   sync.Mutex
	reports map[tablet.ID]receivedBacklogs
}

type receivedBacklogs struct {
	backlogs
	expiresAt time.Time
}

func newBacklogTable() *backlogTable {
	return &backlogTable{completeAt: time.Now().Add(2 * maxReportInterval), reports: map[tablet.ID]receivedBacklogs{}}
}

func (table *backlogTable) recordReport(_ context.Context, report backlogReport) (totals backlogs, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	now := time.Now()
	table.reports[report.Tablet] = receivedBacklogs{report.Backlogs, now.Add(reportLifetime)}
	maps.DeleteFunc(table.reports, func(_ tablet.ID, entry receivedBacklogs) bool { return now.After(entry.expiresAt) })
	if now.Before(table.completeAt) {
		return totals, nil
	}
	for _, entry := range table.reports {
		for kind, backlog := range entry.backlogs {
			totals[kind] += backlog
		}
	}
	return totals, nil
}

// getWorkerLimit returns the number of volumes on which class works at once in one tablet. The nodes queue the
// jobs of builds, so the limit only has to give each node several volumes to choose from.
func getWorkerLimit(clusterMap *cluster.Map, class qos.Class) int {
	switch class {
	case qos.ClassRepair, qos.ClassConversion:
		return min(max(2*len(clusterMap.Nodes)/clusterMap.Settings.TabletCount, 4), 64)
	case qos.ClassScrub:
		return 2
	default:
		return 16
	}
}
