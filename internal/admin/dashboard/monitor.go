// Package dashboard serves a cluster's web dashboard and Prometheus metrics. It polls the cluster at a fixed interval,
// so the number of viewers and scrapers does not change the cluster's load.
package dashboard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/clock"
	"restripe/internal/telemetry"
)

const (
	// pollTimeout bounds one poll of the cluster. It exceeds the time after which a tablet without a leader counts as
	// unavailable.
	pollTimeout   = 40 * time.Second
	cohortTimeout = 5 * time.Second
	// shownWaveCount includes the latest wave.
	shownWaveCount = 13
)

// Source is the part of admin.Client that the dashboard uses.
type Source interface {
	GetRecentStatus(ctx context.Context, maxAge time.Duration) (*statusadmin.Status, error)
	ListCohorts(ctx context.Context, names []string) ([]waveadmin.Cohort, error)
	ListConversions(ctx context.Context, limit int) (waveadmin.ConversionHistory, error)
	SumConversionCaps(*waveadmin.ConversionReport) float64
	CollectReadLatencies(context.Context) map[string]telemetry.ReadLatency
	GetNodeMetrics(ctx context.Context, name string) ([]byte, error)
	GetUsage(context.Context, customeradmin.UsageQuery) (*customeradmin.UsageReport, error)
}

// snapshot is the immutable result of the polls so far.
type snapshot struct {
	// Error is that of the latest poll. The other fields are from the latest successful one.
	Error string `json:"error"`
	// Status is nil before the first successful poll. Its nodes are in Racks instead.
	Status     *statusadmin.Status `json:"status"`
	ObservedAt time.Time           `json:"observed_at"`
	Racks      []rack              `json:"racks"`
	// FreeBytes and CapacityBytes are those of the nodes that are up, as in `restripe status`.
	FreeBytes     int64 `json:"free_bytes"`
	CapacityBytes int64 `json:"capacity_bytes"`
	// nodes are those of Status, for the metrics. The page gets only Racks.
	nodes []statusadmin.NodeStatus
	// Cohorts lack their nodes too.
	Cohorts []waveadmin.Cohort `json:"cohorts"`
	// CohortError says why Cohorts is empty. Unlike Status, they need every tablet.
	CohortError string `json:"cohort_error,omitempty"`
	// EarlierWaves precede Status.Conversion, the latest first.
	EarlierWaves []*waveadmin.ConversionReport `json:"earlier_waves"`
	// History is in the order of time, and ends with the values at ObservedAt.
	History []point `json:"history"`
}

// Monitor polls a cluster.
type Monitor struct {
	source   Source
	interval time.Duration
	history  history
	// waves is the answer of ListConversions. Only its first element can have changed since.
	waves  []*waveadmin.ConversionReport
	latest atomic.Pointer[snapshot]
	usage  atomic.Pointer[usageSnapshot]
}

// NewMonitor returns a monitor that leaves interval between its polls.
func NewMonitor(source Source, interval time.Duration) *Monitor {
	monitor := &Monitor{source: source, interval: interval}
	monitor.latest.Store(&snapshot{})
	monitor.usage.Store(&usageSnapshot{})
	return monitor
}

// PollUntilDone returns when ctx ends.
func (monitor *Monitor) PollUntilDone(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	polls.Go(func() {
		clock.RunPeriodically(ctx, "poll the usage", usageIntervalFactor*monitor.interval, monitor.pollUsage)
	})
	clock.RunPeriodically(ctx, "poll the cluster", monitor.interval, monitor.pollCluster)
}

func (monitor *Monitor) pollCluster(ctx context.Context) error {
	next, err := monitor.collectSnapshot(ctx)
	if err != nil {
		next = new(*monitor.latest.Load())
		next.Error = err.Error()
	}
	monitor.latest.Store(next)
	return err
}

func (monitor *Monitor) collectSnapshot(ctx context.Context) (*snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := monitor.source.GetRecentStatus(ctx, monitor.interval)
	if err != nil {
		return nil, err
	}
	current := sample{time: time.Now(), wave: status.Conversion, repairVolumeCount: status.RepairVolumeCount}
	current.hasDownNode = slices.ContainsFunc(status.Nodes, func(node statusadmin.NodeStatus) bool {
		return node.State == stateDown
	})
	if current.wave != nil {
		current.capBytesPerSecond = monitor.source.SumConversionCaps(current.wave)
	}
	cohorts, cohortFailure := monitor.listCohorts(ctx, status)
	points := monitor.history.addSample(current, monitor.source.CollectReadLatencies(ctx))
	withoutNodes := *status
	withoutNodes.Nodes = nil
	next := &snapshot{
		Status: &withoutNodes, ObservedAt: current.time, Racks: groupByRack(status.Nodes), nodes: status.Nodes,
		Cohorts: cohorts, CohortError: cohortFailure, History: points,
	}
	next.EarlierWaves = monitor.listEarlierWaves(ctx, status.Conversion)
	for _, node := range status.Nodes {
		if node.State == stateUp {
			next.FreeBytes += node.FreeBytes
			next.CapacityBytes += node.CapacityBytes
		}
	}
	return next, nil
}

// listEarlierWaves asks the cluster only after the start of a wave. After a failure the next poll asks again.
func (monitor *Monitor) listEarlierWaves(
	ctx context.Context, latest *waveadmin.ConversionReport,
) []*waveadmin.ConversionReport {
	if latest == nil {
		return nil
	}
	if len(monitor.waves) == 0 || monitor.waves[0].WaveID != latest.WaveID {
		listed, err := monitor.source.ListConversions(ctx, shownWaveCount)
		if err != nil || len(listed.Waves) == 0 {
			return nil
		}
		monitor.waves = listed.Waves
	}
	return monitor.waves[1:]
}

// listCohorts asks nothing of tablets that have just failed to answer, which would delay the poll and add to their
// load.
func (monitor *Monitor) listCohorts(
	ctx context.Context, status *statusadmin.Status,
) (cohorts []waveadmin.Cohort, failure string) {
	for _, tablet := range status.Tablets {
		if tablet.Leader == "" {
			return nil, fmt.Sprintf("tablet %d did not answer", tablet.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, cohortTimeout)
	defer cancel()
	cohorts, err := monitor.source.ListCohorts(ctx, nil)
	if err != nil {
		return nil, err.Error()
	}
	for index := range cohorts {
		cohorts[index].Nodes = nil
	}
	return cohorts, ""
}
