// Package dashboardtest describes clusters that are too large to start in a test.
package dashboardtest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/erasure"
	"restripe/internal/telemetry"
)

// Source is a dashboard.Source with constant answers.
type Source struct {
	Status  statusadmin.Status
	Cohorts []waveadmin.Cohort
	Waves   []*waveadmin.ConversionReport
	Usage   customeradmin.UsageReport
	// Err, if set, is the error of GetRecentStatus and GetUsage.
	Err error
}

// NewSource returns a cluster of two cohorts. Its first rack is down, and a few other nodes are in each other state.
func NewSource(nodeCount, rackCount int) *Source {
	const cohortBytes = 20 << 50
	source := &Source{
		Status: statusadmin.Status{
			LogicalBytes: 2 * cohortBytes, StoredBytes: 3 * cohortBytes, Outages: []string{}, Problems: []string{},
			Warnings: []string{},
		},
	}
	source.Status.Health, source.Status.IsFaultToleranceKnown = statusadmin.HealthDegraded, true
	source.Status.Unknowns, source.Status.DownRacks = []string{}, []string{"rack0"}
	profile := erasure.Profile{DataCount: 6, ParityCount: 3}
	for _, name := range []string{"old", "new"} {
		cohort := waveadmin.Cohort{Name: name, Policy: profile, UpNodeCount: nodeCount / 2}
		cohort.LogicalBytes, cohort.LogicalBytesByProfile = cohortBytes, map[string]int64{profile.String(): cohortBytes}
		source.Cohorts = append(source.Cohorts, cohort)
	}
	for index := range nodeCount {
		node := statusadmin.NodeStatus{
			Name: fmt.Sprint("node", index), Rack: fmt.Sprint("rack", index%rackCount),
			Cohort: source.Cohorts[index%2].Name, State: "up",
		}
		node.CapacityBytes, node.FreeBytes = 20<<40, 5<<40
		switch {
		case index%rackCount == 0:
			node.State, node.Reason = "down", "no answer"
		case index%1000 == 500:
			node.State, node.Reason = "lost", "failed disk"
		case index%1000 == 600:
			node.IsDraining = true
		case index%1000 == 700:
			node.State, node.MaintenanceExpiry = "down", time.Now().Add(time.Hour)
		}
		source.Status.Nodes = append(source.Status.Nodes, node)
	}
	return source
}

// GetRecentStatus returns Status and Err.
func (source *Source) GetRecentStatus(context.Context, time.Duration) (*statusadmin.Status, error) {
	return &source.Status, source.Err
}

// ListCohorts returns a copy of Cohorts.
func (source *Source) ListCohorts(context.Context, []string) ([]waveadmin.Cohort, error) {
	return slices.Clone(source.Cohorts), nil
}

// GetUsage returns Usage and Err.
func (source *Source) GetUsage(context.Context, customeradmin.UsageQuery) (*customeradmin.UsageReport, error) {
	return &source.Usage, source.Err
}

// ListConversions returns Waves.
func (source *Source) ListConversions(context.Context, int) (waveadmin.ConversionHistory, error) {
	return waveadmin.ConversionHistory{Waves: source.Waves}, nil
}

// SumConversionCaps returns 0.
func (*Source) SumConversionCaps(*waveadmin.ConversionReport) float64 { return 0 }

// CollectReadLatencies returns no gateway.
func (*Source) CollectReadLatencies(context.Context) map[string]telemetry.ReadLatency { return nil }

// GetNodeMetrics knows no node.
func (*Source) GetNodeMetrics(_ context.Context, name string) ([]byte, error) {
	return nil, errkind.NotFound.Errorf("no node is named %q", name)
}
