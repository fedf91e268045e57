package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv"
)

const (
	failoverSeedCount = 300
	maxFailoverDelay  = 1300 * time.Millisecond
	// A router probes the members once it has waited routerProbeDelay for a reply.
	routerProbeDelay    = 150 * time.Millisecond
	routerProbeInterval = 100 * time.Millisecond
)

// leaderContact is what a router delivers to the former leader.
type leaderContact int

const (
	noContact leaderContact = iota
	probesOnly
	writeAndProbes
)

// measureFailover returns the virtual time from injectFault to the next leader's first write. The fault comes under
// writes, or after a pause in which the tablet may have become idle. Only then does the write's router wake the
// members.
func measureFailover(
	t *testing.T, seed uint64, pause time.Duration, contact leaderContact, injectFault func(*simulator),
) time.Duration {
	s := startScenario(t, seed)
	s.maxDelay, s.maxSyncDelay = 3*time.Millisecond, 10*time.Millisecond
	for endTime := s.now + s.drawDuration(time.Second); s.now < endTime; s.runFor(s.drawDuration(TickInterval)) {
		s.checker.submitWrite(s.getNode(1))
	}
	s.runFor(pause)
	if pause == 0 && s.drawChance(0.5) {
		// The last entry reaches only some members.
		s.isBlocked = func(from, _ topology.NodeID, _ Message) bool { return from == 1 && s.drawChance(0.5) }
		s.checker.submitWrite(s.getNode(1))
		s.runFor(time.Millisecond)
		s.isBlocked = func(_, _ topology.NodeID, _ Message) bool { return false }
	}
	faultTime := s.now
	injectFault(s)
	probedNodes := s.nodes
	if contact == noContact {
		probedNodes = s.nodes[1:]
	}
	if contact == writeAndProbes && s.getNode(1).isUp {
		s.checker.submitWrite(s.getNode(1))
	}
	for delay := routerProbeDelay; pause > 0 && delay < maxFailoverDelay; delay += routerProbeInterval {
		s.scheduleEvent(delay, func() { s.wakeNodes(probedNodes) })
	}
	s.requireWrite(s.waitForLeader(2, 3, 4, 5, 6, 7))
	return s.now - faultTime
}

func TestFailoverDelayInVirtualTime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, injectFault := range map[string]func(*simulator){
		"leader crashed":     func(s *simulator) { s.crashNode(s.getNode(1)) },
		"three paused":       func(s *simulator) { s.nodes[0].isPaused, s.nodes[1].isPaused, s.nodes[6].isPaused = true, true, true },
		"three partitioned":  func(s *simulator) { s.isolateGroup(1, 3, 4) },
		"leader only sends":  func(s *simulator) { s.isBlocked = func(_, to topology.NodeID, _ Message) bool { return to == 1 } },
		"three only send":    func(s *simulator) { s.isBlocked = func(_, to topology.NodeID, _ Message) bool { return to <= 3 } },
		"three only receive": func(s *simulator) { s.isBlocked = func(from, _ topology.NodeID, _ Message) bool { return from <= 3 } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var delays []time.Duration
			for seed := range uint64(failoverSeedCount) {
				delays = append(delays, measureFailover(t, seed, 0, writeAndProbes, injectFault))
				if seed%3 == 0 {
					pause := time.Duration(seed+1) * 10 * time.Millisecond
					for _, contact := range []leaderContact{noContact, probesOnly, writeAndProbes} {
						delays = append(delays, measureFailover(t, seed, pause, contact, injectFault))
					}
				}
			}
			slices.Sort(delays)
			t.Logf("p50 %v, p99 %v, maximum %v", delays[len(delays)/2], delays[len(delays)*99/100], slices.Max(delays))
			require.LessOrEqual(t, slices.Max(delays), maxFailoverDelay)
		})
	}
}

func TestElectionEndsWhenSyncsOutlastItsTimeout(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.minSyncDelay = 1500 * time.Millisecond
		s.crashNode(s.getNode(1))
		s.requireWithin(time.Minute, "a leader is elected", func() bool { return len(s.listLeaders()) > 0 })
	})
}

func TestKeepAlivesPreserveTheTerm(t *testing.T) {
	for _, blocked := range [][]topology.NodeID{{1}, {2, 3, 4, 5, 6, 7}} {
		runScenario(t, func(s *simulator) {
			term := s.getNode(1).replica.term
			for range 30 {
				for _, id := range blocked {
					s.getNode(id).isPaused = true
					for _, peer := range s.members {
						if (id == 1) != (peer.ID == 1) {
							s.sendMessage(s.getNode(id), Envelope{To: peer, Message: Message{KeepAliveTerm: term}})
						}
					}
				}
				s.runFor(TickInterval)
			}
			s.requireAgreement(1)
			require.Equal(t, term, s.waitForLeader(1).replica.term)
		})
	}
}

func TestTicksWithoutTimeoutsDeposeNoLeader(t *testing.T) {
	runScenario(t, func(s *simulator) {
		for _, node := range s.nodes[:7] {
			for range 30 {
				node.replica.TickWithoutTimeouts()
			}
			require.EqualValues(t, 1, node.replica.GetStatus().Leader.ID)
		}
	})
}

func TestLargeAppendIsNotRepeatedWhileAFollowerSyncs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := startScenario(t, 0)
	leader, appendCount := s.getNode(1), 0
	s.minSyncDelay = 2 * time.Second
	s.isBlocked = func(_, to topology.NodeID, message Message) bool {
		if to == 2 && message.Raft != nil && len(message.Raft.Body.GetEntries()) > 0 {
			appendCount++
		}
		return false
	}
	command := newPutCommand(8 << 20)
	s.runOnNode(leader, func() {
		leader.replica.ReportUnreachable(2)
		leader.replica.Propose(command, func(kv.Result) {})
	})
	s.runFor(3 * time.Second)
	require.Equal(t, 1, appendCount)
	require.Equal(t, leader.replica.GetStatus().Applied, s.getNode(2).replica.GetStatus().Applied)
}

func TestTransferMovesLeadershipOrLapses(t *testing.T) {
	for seed := range uint64(50) {
		s := startScenario(t, seed)
		s.checker.submitWrite(s.getNode(1))
		s.getNode(1).replica.TransferLeadership(5)
		successor := s.waitForLeader(5)
		s.requireWrite(successor)

		s.crashNode(s.getNode(2))
		successor.replica.TransferLeadership(2)
		s.runFor((raftElectionTicks + 1) * TickInterval)
		s.requireWrite(successor)
	}
}
