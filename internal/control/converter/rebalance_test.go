package converter

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/topology"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
)

func benchmarkMessage[Message any](b *testing.B, name string, message Message) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			_, err := codec.Decode[Message](codec.Encode(message))
			require.NoError(b, err)
		}
		b.ReportMetric(float64(len(codec.Encode(message))), "B/message")
	})
}

// BenchmarkRebalancePass measures one tablet's part of a pass, with 4,000 nodes and 1,000 volumes.
func BenchmarkRebalancePass(b *testing.B) {
	const nodeBytes = 20e12
	index := newTestView(4000, 1000)
	balance, usage := planner.Balance{}, reporting.UsageReport{Nodes: map[topology.NodeID]reporting.NodeUsage{}}
	// Real node IDs are random, so they take 8 bytes.
	sentBalance := planner.Balance{}
	for id := range index.Environment.Map.Nodes {
		balance[id] = planner.NodeLoad{StoredBytes: nodeBytes + int64(id) - 2000, TargetBytes: nodeBytes}
		sentBalance[^id] = balance[id]
	}
	for _, entry := range index.Entries {
		usage.AddVolume(index.Environment.Map, &entry.State, entry.Step)
	}
	benchmarkMessage(b, "loads", RebalanceRequest{Balance: sentBalance})
	benchmarkMessage(b, "usage", usage)
	for name, isShared := range map[string]bool{"plan-750-even-volumes": false, "plan-250-shared-volumes": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				rebalancer := planner.NewRebalancer(index.Environment, maps.Clone(balance))
				for _, entry := range index.Entries {
					_, spansCohorts := planner.GetPrimaryCohort(index.Environment.Map, &entry.State.Volume)
					if spansCohorts == isShared {
						rebalancer.PlanMove(entry.State)
					}
				}
			}
		})
	}
}
