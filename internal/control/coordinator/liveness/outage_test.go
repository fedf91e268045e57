package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
)

// runTerm is one round of a new leader, after observe has added evidence about node 1. It returns that node's record.
func runTerm(f roottest.Fixture, observe func(*Monitor)) cluster.Node {
	m := NewMonitor(f.T.Context(), f.Root, nil)
	return f.MustEditMap(func(editor mapstore.Editor) error {
		m.inheritOutages(editor.Map)
		observe(m)
		m.recordVerdicts(editor)
		return nil
	}).Nodes[1]
}

// addOutage adds the failed probes of two machines at the start and the end of duration.
func addOutage(m *Monitor, duration time.Duration) {
	for _, startedAt := range []time.Time{time.Unix(1, 0), time.Unix(1, 0).Add(duration)} {
		for _, from := range []machine{"a", "b"} {
			m.addResults(from, startedAt, probeResult{Node: 1, Failure: unreachableFailure})
		}
	}
}

func TestRepairDelaySpansTerms(t *testing.T) {
	info := cluster.NodeInfo{ID: 1, Name: "n1"}
	f := roottest.New(t, cluster.Node{NodeInfo: info, State: cluster.NodeUp, Epoch: 1})
	require.Equal(t, cluster.NodeDown, runTerm(f, func(m *Monitor) { addOutage(m, 14*time.Minute) }).State)
	// An answer restarts the delay, even if no round records the node as up.
	require.Equal(t, cluster.NodeDown, runTerm(f, func(m *Monitor) {
		m.addResults("a", time.Unix(0, 0), probeResult{Node: 1, Reply: &ProbeReply{Info: info}})
		addOutage(m, 10*time.Minute)
	}).State)
	for range 29 {
		require.Equal(t, cluster.NodeDown, runTerm(f, func(m *Monitor) { addOutage(m, 10*time.Second) }).State)
	}
	require.Equal(t, cluster.NodeLost, runTerm(f, func(m *Monitor) { addOutage(m, 10*time.Second) }).State)

	returned := runTerm(f, func(m *Monitor) {
		m.addResults("a", time.Unix(0, 0), probeResult{Node: 1, Reply: &ProbeReply{Info: info}})
	})
	require.Equal(t, cluster.NodeUp, returned.State)
	require.Zero(t, returned.OutageDuration)
}

func TestExclusionSpansTerms(t *testing.T) {
	f := roottest.New(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1, Name: "n1"}, State: cluster.NodeUp, Epoch: 1})
	for _, expected := range []cluster.NodeState{cluster.NodeDown, cluster.NodeLost} {
		require.Equal(t, expected, runTerm(f, func(m *Monitor) {
			m.excludedAt = map[topology.NodeID]time.Time{
				1: time.Now().Add(-10*time.Minute - m.takeInheritedExclusion(1)),
			}
		}).State)
	}
}
