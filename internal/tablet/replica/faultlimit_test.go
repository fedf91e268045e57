package replica

import (
	"testing"
	"time"
)

// The silence exceeds the default repair delay.
func TestTwoOldDisksAndThreeSilentHoldersKeepTheWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := startScenarioWithVoters(t, 1, 8)
	stale, _, others := s.commitAndCutPower(2, 0)
	s.startNodes(stale, others)
	s.requireNoLeader(16*time.Minute, stale, others)
	s.requireAgreement(2)
}
