package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"restripe/internal/base/topology"
)

func (s *simulator) waitUntilIdle() {
	s.t.Helper()
	s.requireWithin(progressTimeout, "all running members are idle", func() bool {
		return !slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool { return node.replica != nil && !node.replica.IsIdle() })
	})
}

// wakeMembers acts as the probes of a router.
func (s *simulator) wakeMembers() { s.wakeNodes(s.nodes) }

func (s *simulator) wakeNodes(nodes []*simulatedNode) {
	for _, node := range nodes {
		if node.replica != nil {
			s.scheduleOnReplica(node, s.drawDuration(s.maxDelay), (*Replica).Wake)
		}
	}
}

func TestIdleTabletKeepsItsTermWithFewMessages(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.crashNode(s.getNode(7))
		s.runFor(20 * time.Second)
		s.waitUntilIdle()
		term, messageCount := s.getNode(1).replica.term, s.counts["messages"]
		s.runFor(time.Minute)
		const heartbeatCount = int(time.Minute/(TickInterval*IdleTickFactor*heartbeatTicks)) + 1
		require.LessOrEqual(t, s.counts["messages"]-messageCount, heartbeatCount*(6+5))

		s.checker.submitRead(s.getNode(1))
		s.requireWithin(2*MaxMessageDelay, "a read completes", func() bool { return s.checker.readCount == 1 })
		s.wakeMembers()
		s.runFor(2 * time.Second)
		s.requireWrite(s.getNode(1))
		require.Equal(t, term, s.getNode(1).replica.term)
	})
}

func TestLoneWritesCostFewHeartbeats(t *testing.T) {
	runScenario(t, func(s *simulator) {
		const writeCount, followerCount = 20, 6
		s.waitUntilIdle()
		term, messageCount := s.getNode(1).replica.term, s.counts["messages"]
		for range writeCount {
			s.requireWrite(s.getNode(1))
			s.runFor(time.Second + s.drawDuration(TickInterval))
		}
		// One append, at most two heartbeats, and their responses.
		require.LessOrEqual(t, s.counts["messages"]-messageCount, writeCount*followerCount*6)
		require.Equal(t, term, s.getNode(1).replica.term)
		for _, node := range s.nodes[:followerCount+1] {
			require.Equal(t, s.getNode(1).replica.storage.Applied, node.replica.storage.Applied)
		}
	})
}

func TestWokenFollowerIgnoresIdleHeartbeatsUntilItsLeaderIsActive(t *testing.T) {
	runScenario(t, func(s *simulator) {
		s.waitUntilIdle()
		leader, follower := s.getNode(1).replica, s.getNode(2).replica
		receiveHeartbeat := func(isIdle bool) {
			body := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), Term: new(leader.term)}
			follower.Receive(leader.options.Self, Message{Raft: &RaftMessage{Body: body}, IsIdle: isIdle})
		}
		follower.Wake()
		campaignTick := follower.campaignTick
		receiveHeartbeat(true)
		require.False(t, follower.IsIdle())
		require.Equal(t, campaignTick, follower.campaignTick)
		receiveHeartbeat(false)
		receiveHeartbeat(true)
		require.True(t, follower.IsIdle())
	})
}

func TestWakeOfAnIdleTabletKeepsALeaderThatIsBrieflyLate(t *testing.T) {
	runScenario(t, func(s *simulator) {
		leader := s.getNode(1)
		term := leader.replica.term
		for range 20 {
			s.waitUntilIdle()
			s.runFor(s.drawDuration(heartbeatTicks * IdleTickFactor * TickInterval))
			leader.isPaused = true
			s.wakeMembers()
			s.runFor(3 * TickInterval)
			s.resumeNode(leader)
			s.runFor(time.Second)
			require.Equal(t, term, leader.replica.term)
		}
	})
}

func TestIdleTabletReplacesItsLeader(t *testing.T) {
	for timeout, notifyMembers := range map[time.Duration]func(*simulator){
		time.Second:      (*simulator).wakeMembers,
		2 * time.Second:  func(s *simulator) { s.scheduleOnReplica(s.getNode(5), 0, (*Replica).Wake) },
		21 * time.Second: func(*simulator) {},
	} {
		runScenario(t, func(s *simulator) {
			s.waitUntilIdle()
			s.runFor(time.Second)
			start := s.now
			s.crashNode(s.getNode(1))
			notifyMembers(s)
			s.requireWrite(s.waitForLeader(2, 3, 4, 5, 6, 7))
			require.Less(t, s.now-start, timeout)
		})
	}
}

// reportStopped tells every replica, rightly or not, that the process of id has ended.
func (s *simulator) reportStopped(id topology.NodeID) {
	for _, node := range s.nodes {
		if node.replica == nil {
			continue
		}
		s.scheduleOnReplica(node, s.maxDelay+s.drawDuration(s.maxDelay), func(r *Replica) {
			if delay, campaign := r.ReportStopped(id); campaign != nil {
				s.scheduleOnReplica(node, delay, func(*Replica) { campaign() })
			}
		})
	}
}

func TestStoppedLeaderIsReplacedWithoutATimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var delays []time.Duration
	for seed := range uint64(failoverSeedCount) {
		delays = append(delays, measureFailover(t, seed, 0, writeAndProbes, func(s *simulator) {
			s.crashNode(s.getNode(1))
			s.crashNode(s.nodes[1+s.random.IntN(6)])
			s.reportStopped(1)
		}))
	}
	slices.Sort(delays)
	t.Logf("p50 %v, p99 %v, maximum %v", delays[len(delays)/2], delays[len(delays)*99/100], slices.Max(delays))
	require.Less(t, delays[len(delays)*9/10], 150*time.Millisecond)
	require.Less(t, slices.Max(delays), electionTicks*TickInterval)
}

// runBurstyClient alternates between silence, in which the tablet becomes idle, and requests, probes and false reports.
func (run *faultRun) runBurstyClient() {
	for range 10 {
		run.scheduleEvent(run.drawDuration(time.Second), run.submitRequests)
	}
	if run.drawChance(0.5) {
		run.wakeMembers()
	}
	if run.drawChance(0.1) {
		run.reportStopped(run.drawNodes(1)[0].peer.ID)
	}
	run.scheduleEvent(run.drawDuration(8*time.Second), run.runBurstyClient)
}

func TestSimulatedFaultsWithIdlePeriods(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(*seedCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Log(runSeedWithClient(t, seed, (*faultRun).runBurstyClient).counts)
		})
	}
}
