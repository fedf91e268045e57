package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

var (
	refusingMember  = probeState{result: resultRefused}
	answeringMember = probeState{result: resultFollower}
	pausedMember    = probeState{isInFlight: true, result: resultTimeout, unansweredDuration: probeTimeout}
	// restartedMember refused the last probe, and has accepted the current one.
	restartedMember = probeState{isInFlight: true, result: resultRefused}
)

// newProbedRoute returns a route with 7 voters in the first states. Further states are those of other candidates.
func newProbedRoute(states ...probeState) *route {
	r := newRoute(nil, testTablet)
	for index, state := range states {
		peer := topology.Peer{ID: topology.NodeID(index + 1)}
		r.probes[path{node: peer}] = &state
		if index < 7 {
			r.membership.Peers, r.membership.Voters = append(
				r.membership.Peers, peer,
			), append(
				r.membership.Voters, uint64(peer.ID),
			)
		}
	}
	return r
}

func measureOutageDelay(r *route) (delay time.Duration) {
	for r.outage.cause = nil; r.outage.cause == nil; delay += probeInterval {
		r.assessOutage()
	}
	return delay
}

func TestOutageIsReportedAsSoonAsItsEvidenceAllows(t *testing.T) {
	refusing, answering, paused := refusingMember, answeringMember, pausedMember
	for name, test := range map[string]struct {
		states        []probeState
		expectedDelay time.Duration
		expectedCause string
	}{
		"4 refuse":              {[]probeState{refusing, refusing, refusing, refusing, answering, answering, paused}, refusalTimeout, "4 of its 7 members refuse"},
		"3 refuse":              {[]probeState{refusing, refusing, refusing, answering, answering, answering, answering}, noElectionTimeout, "have elected none"},
		"3 refuse, 1 is paused": {[]probeState{refusing, refusing, refusing, paused, answering, answering, answering}, noQuorumTimeout, "only 3 of its 7"},
		"the 4th has restarted": {[]probeState{refusing, refusing, refusing, restartedMember, answering, answering, answering}, noQuorumTimeout, "only 3 of its 7"},
		"a new member may lead": {[]probeState{refusing, refusing, refusing, refusing, paused, paused, paused, {isInFlight: true}}, noQuorumTimeout, "only 0 of its 7"},
		"no member is known":    {nil, noQuorumTimeout, "none of its members answers, or it does not exist yet"},
	} {
		r := newProbedRoute(test.states...)
		require.InDelta(t, test.expectedDelay, measureOutageDelay(r), float64(probeInterval), name)
		require.ErrorContains(t, r.outage.cause, test.expectedCause, name)
	}
}

func TestReportedOutageHoldsOnlyUntilAQuorumAnswers(t *testing.T) {
	r := newProbedRoute(
		pausedMember, pausedMember, pausedMember, pausedMember, answeringMember, answeringMember, answeringMember,
	)
	measureOutageDelay(r)
	r.outage.resumeProbing()
	require.Equal(t, probeInterval, measureOutageDelay(r))
	*r.probes[path{node: topology.Peer{ID: 1}}] = answeringMember
	require.Greater(t, measureOutageDelay(r), noElectionTimeout)
}

func TestEarlierOutageFailsNoCallBeforeItsFirstProbesHaveTimedOut(t *testing.T) {
	for name, member := range map[string]probeState{"no quorum": {result: resultFailed}, "no leader": answeringMember} {
		r := newProbedRoute(slices.Repeat([]probeState{member}, 7)...)
		measureOutageDelay(r)
		r.resumeProbing()
		r.assessOutage()
		require.NoError(t, r.outage.cause, "%s, before the first probe", name)
		for _, peer := range r.membership.Peers {
			r.probes[path{node: peer}] = &probeState{isInFlight: true, unansweredDuration: abandonPathDelay - probeInterval}
		}
		r.assessOutage()
		require.NoError(t, r.outage.cause, "%s, during the first probes", name)
		for _, state := range r.probes {
			state.unansweredDuration = abandonPathDelay
		}
		require.Equal(t, probeInterval, measureOutageDelay(r), name)
	}
}

func TestOutageNamesTheVotersThatARecoveryAwaits(t *testing.T) {
	states := []probeState{
		refusingMember,
		pausedMember,
		answeringMember,
		answeringMember,
		answeringMember,
		answeringMember,
		answeringMember,
	}
	// Member 3 answers the router, so its absence from this older reply is over.
	states[4].absentVoters = []topology.Peer{{ID: 2, Address: "b:1"}, {ID: 1, Address: "a:1"}, {ID: 3, Address: "c:1"}}
	r := newProbedRoute(states...)
	require.InDelta(t, noQuorumTimeout, measureOutageDelay(r), float64(probeInterval))
	require.ErrorContains(t, r.outage.cause, "`restripe node declare-lost a:1 b:1 --risk-losing-writes`")
}
