package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

func hasLargeEntry(message Message) bool {
	if message.Raft == nil {
		return false
	}
	for _, entry := range message.Raft.Body.GetEntries() {
		if len(entry.GetData()) > 1400 {
			return true
		}
	}
	return false
}

func newPutCommand(valueSize int) *kv.Command {
	put := kv.Write{Operation: kv.OperationPut, Key: writerKey, Operand: make([]byte, valueSize)}
	return &kv.Command{Writes: []kv.Write{put}}
}

func (s *simulator) proposeLargeEntry(leader *simulatedNode) (isApplied *bool) {
	isApplied = new(false)
	command := newPutCommand(4096)
	s.runOnNode(leader, func() { leader.replica.Propose(command, func(kv.Result) { *isApplied = true }) })
	return isApplied
}

func TestLeaderWhoseLargeMessagesAreDroppedIsReplaced(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.isBlocked = func(from, _ topology.NodeID, message Message) bool { return from == 1 && hasLargeEntry(message) }
		s.proposeLargeEntry(s.getNode(1))
		successor := s.findLeader(6*time.Second, 2, 3, 4, 5, 6, 7)
		require.NotNil(t, successor, "the leader has kept the leadership")
		s.requireWrite(successor)
	})
}

func TestLeaderStaysWhileQuorumReceivesItsEntries(t *testing.T) {
	for name, injectFault := range map[string]func(*simulator){
		"a minority receives none": func(s *simulator) {
			s.isBlocked = func(_, to topology.NodeID, message Message) bool { return to > 4 && hasLargeEntry(message) }
		},
		"all syncs are slow": func(s *simulator) { s.minSyncDelay = 10 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulator) {
				term := s.getNode(1).replica.term
				injectFault(s)
				isApplied := s.proposeLargeEntry(s.getNode(1))
				s.runFor(25 * time.Second)
				require.True(t, *isApplied)
				require.Equal(t, term, s.waitForLeader(1).replica.term)
			})
		})
	}
}
