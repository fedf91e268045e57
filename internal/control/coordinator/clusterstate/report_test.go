package clusterstate

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
	"restripe/internal/tablet"
)

func TestIncompleteReportIsRepeatedUntilTheDeadline(t *testing.T) {
	const upID, downID topology.NodeID = 1, 2
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{upID: {State: cluster.NodeUp}, downID: {}}}
	newAwaitingReport := func(id topology.NodeID) (report reporting.TabletReport) {
		report.Membership.Members = []tablet.Member{{Peer: topology.Peer{ID: id}, IsVoter: true, IsAwaited: true}}
		return report
	}
	complete, outdated := reporting.TabletReport{}, reporting.TabletReport{IsOutdated: true}
	// The tablet gives the answers in order, and then fails.
	for name, test := range map[string]struct {
		answers       []reporting.TabletReport
		expectedIndex int
	}{
		"complete at once":     {[]reporting.TabletReport{complete, outdated}, 0},
		"new leader":           {[]reporting.TabletReport{newAwaitingReport(upID), outdated, complete, outdated}, 2},
		"voter is down":        {[]reporting.TabletReport{newAwaitingReport(downID), complete}, 0},
		"failure after answer": {[]reporting.TabletReport{outdated, outdated}, 1},
		"deadline":             {slices.Repeat([]reporting.TabletReport{outdated}, 10), 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*repeatInterval+repeatInterval/2)
			defer cancel()
			answerIndex := 0
			report := completeReport(ctx, clusterMap, test.answers[0], func() (reporting.TabletReport, error) {
				if answerIndex+1 == len(test.answers) {
					return complete, errkind.Unavailable
				}
				answerIndex++
				return test.answers[answerIndex], nil
			})
			require.Equal(t, test.expectedIndex, answerIndex, name)
			require.Equal(t, test.answers[test.expectedIndex], report, name)
		})
	}
}
