package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

// With three voters gone, the winner needs every remaining vote. A sync outlasts campaignSpacing, so the second member
// is due to campaign before the first one's request for votes has been sent.
func TestSlowSyncsDoNotSplitTheVoteAfterThreeCrashes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const syncDelay = 2 * campaignSpacing
	var delays []time.Duration
	for seed := range uint64(failoverSeedCount) {
		delays = append(delays, measureFailover(t, seed, 0, writeAndProbes, func(s *simulator) {
			s.minSyncDelay = syncDelay
			s.crashNode(s.getNode(1))
			for _, index := range s.random.Perm(6)[:2] {
				s.crashNode(s.nodes[1+index])
			}
			s.reportStopped(1)
		}))
	}
	slices.Sort(delays)
	t.Logf("p50 %v, p90 %v, p99 %v, maximum %v", delays[len(delays)/2], delays[len(delays)*9/10], delays[len(delays)*99/100], slices.Max(delays))
	// An election and the first write take about five syncs. A split vote adds two ticks and another election.
	require.Less(t, slices.Max(delays), 250*time.Millisecond)
}

func TestOverlappingPreVotesDoNotSplitTheVote(t *testing.T) {
	s := startScenario(t, 0)
	s.runFor(time.Second)
	s.maxDelay = time.Nanosecond
	s.getExtraDelay = func(_, _ topology.NodeID, _ Message) time.Duration { return time.Millisecond }
	for _, node := range s.nodes[:3] {
		s.crashNode(node)
	}
	s.runFor(TickInterval)
	term := s.getNode(4).replica.term
	for _, node := range s.nodes[3:7] {
		node.replica.forgetLeader()
		node.replica.startCampaign()
		s.flushNode(node)
	}
	require.Equal(t, term+1, s.waitForLeader(4, 5, 6, 7).replica.term)
}
