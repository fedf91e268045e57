package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"restripe/internal/base/knownbug"
)

// In both tests 5 of 8 voters start with the same log, and 3 are silent. One needs a leader and the other forbids it.
// twelvevoters_test.go shows that 12 voters meet both requirements.

func TestTwoOldDisksAndThreeSilentHoldersKeepTheWrite(t *testing.T) {
	s := startScenarioWithVoters(t, 1, 8)
	stale, _, others := s.commitAndCutPower(2, 0)
	s.startNodes(stale, others)
	// The simulator's checker would end the test at the first commit, so this stops once a recovery has accepted the replies.
	var violation error
	s.runUntil(2*s.repairDelay, func() bool {
		for _, node := range stale {
			if node.replica != nil && node.replica.recovery != nil && node.replica.recovery.stage != stageSurvey {
				violation = fmt.Errorf("%s recovers with the count %d, but 2 writes were acknowledged", node.peer.Address, readCounter(node))
			}
		}
		return violation != nil
	})
	knownbug.ExpectFailure(t, "K2", violation)
}

func TestColdStartWithThreeDeadVotersServesAtOnce(t *testing.T) {
	s := startScenarioWithVoters(t, 1, 8)
	_, holders, others := s.commitAndCutPower(0, 0)
	started := slices.Concat(holders, others)[:5]
	s.startNodes(started)
	var violation error
	if s.findLeader(min(10*time.Second, s.repairDelay*9/10), listNodeIDs(started)...) == nil {
		violation = errors.New("5 intact voters of 8 elect no leader before the repair delay")
	}
	knownbug.ExpectFailure(t, "K15", violation)
}
