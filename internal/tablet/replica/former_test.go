package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/kv/kvtest"
)

// replaceAllMembers moves the tablet to new nodes while 3 members are down, and then stops the first members.
// returning holds those 3, and oldCount more with a disk from before the move. The rest are in retired.
func replaceAllMembers(t *testing.T, seed uint64, voterCount, oldCount int) (s *simulator, returning, retired []*simulatedNode, recorded Membership) {
	s = newSimulator(t, seed, 2*voterCount, voterCount)
	for _, node := range s.nodes[:voterCount] {
		s.bootstrapNode(node)
	}
	s.requireWrite(s.waitForLeader(1))
	s.runFor(time.Second)
	followers, newIDs := s.shuffleNodes(s.nodes[1:voterCount]), listNodeIDs(s.nodes[voterCount:])
	returning, retired = followers[:3+oldCount], append(slices.Clone(followers[3+oldCount:]), s.getNode(1))
	backups := listDurableStates(returning[3:])
	for _, node := range returning[:3] {
		s.crashNode(node)
	}
	var successors []topology.Peer
	for _, node := range s.nodes[voterCount:] {
		successors = append(successors, node.peer)
	}
	(&faultRun{simulator: s}).requireMembers(successors)
	s.runFor(s.drawDuration(6 * time.Second))
	leader := s.waitForLeader(newIDs...)
	s.requireWrite(leader)
	for _, node := range retired {
		s.crashNode(node)
	}
	for i, node := range returning[3:] {
		s.rollBackNode(node, backups[i])
	}
	return s, returning, retired, leader.replica.GetStatus().Membership
}

// One retired member also returns in some seeds, so that the former members are a majority of 8. It is intact or empty.
func TestFormerMembersWithOneOldDiskElectNoLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, voterCount := range []int{8, 7} {
		runSeeds(t, fmt.Sprint(voterCount, " voters"), func(t *testing.T, seed uint64) time.Duration {
			s, returning, retired, _ := replaceAllMembers(t, seed, voterCount, 1)
			if seed%3 == 1 {
				s.rollBackNode(retired[0], &kvtest.Store{})
			}
			returning = slices.Concat(returning, retired[:min(seed%3, 1)])
			s.isolateGroup(listNodeIDs(returning)...)
			s.startNodes(returning)
			s.requireNoLeader(3*longSilence, returning)
			return 0
		})
	}
}

// The former members are a majority of their membership. They read the record late, at different times.
func TestFormerMembersWithSeveralOldDisksWaitForTheRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, voterCount := range []int{8, 7} {
		runSeeds(t, fmt.Sprint(voterCount, " voters"), func(t *testing.T, seed uint64) time.Duration {
			s, returning, retired, recorded := replaceAllMembers(t, seed, voterCount, 2+int(seed%2))
			readTimes := map[*simulatedNode]time.Duration{}
			for _, node := range returning {
				readTimes[node] = s.now + 2*longSilence + s.drawDuration(2*longSilence)
			}
			s.getRecordedMembership = func(node *simulatedNode) (Membership, bool) {
				if s.now < readTimes[node] {
					return Membership{}, false
				}
				return recorded, true
			}
			s.startNodes(returning)
			s.declareLost(retired)
			s.requireNoLeader(5*longSilence, returning)
			for _, node := range returning {
				require.Nil(t, node.replica, "%s keeps its replica", node.peer.Address)
			}
			return 0
		})
	}
}

// Seven replies complete a recovery. Only one former member reads the record, which takes 3 s.
func TestSevenFormerMembersWaitForAPendingRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSeeds(t, "8 voters", func(t *testing.T, seed uint64) time.Duration {
		s, returning, _, recorded := replaceAllMembers(t, seed, 8, 4)
		reader := returning[seed%7]
		isPending := true
		s.getRecordedMembership = func(node *simulatedNode) (Membership, bool) {
			if node == reader && !isPending {
				return recorded, true
			}
			return Membership{}, node != reader
		}
		s.isolateGroup(listNodeIDs(returning)...)
		s.startNodes(returning)
		s.requireNoLeader(3*time.Second, returning)
		isPending = false
		s.requireNoLeader(3*longSilence, returning)
		return 0
	})
}

// The record still shows the first membership, and is known to all. That makes no difference with one old disk.
func TestRecordThatLagsAChangeElectsNoFormerMember(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSeeds(t, "8 voters", func(t *testing.T, seed uint64) time.Duration {
		s, returning, retired, _ := replaceAllMembers(t, seed, 8, 1)
		first := Membership{Term: 1, Index: 1, Peers: s.members, Voters: listIDs(s.members)}
		s.getRecordedMembership = func(*simulatedNode) (Membership, bool) { return first, true }
		s.startNodes(returning)
		s.declareLost(retired)
		s.requireNoLeader(3*longSilence, returning)
		s.requireNextWrite(time.Second)
		return 0
	})
}

// The group is running and has a quorum when its members read a record that lists none of them.
func TestLeaderThatTheRecordExcludesStepsDown(t *testing.T) {
	runScenario(t, func(s *simulator) {
		successor := s.getNode(8).peer
		recorded := Membership{Term: 100, Index: 1000, Peers: []topology.Peer{successor}, Voters: []uint64{uint64(successor.ID)}}
		s.getRecordedMembership = func(*simulatedNode) (Membership, bool) { return recorded, true }
		s.runFor(2 * TickInterval)
		require.Empty(t, s.listLeaders())
		s.requireNoLeader(time.Minute, s.nodes)
	})
}

// The root accepts the lineage of a copy from within a change of members, so only the recovery can stop such copies.
// The record never shows the change. Every node that lacks the latest write starts beside the three copies.
func TestDisksCopiedDuringAChangeOfMembersElectNoLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const voterCount, replacedCount, oldCount = 12, 5, 3
	for stage, isReached := range map[string]func(Membership) bool{
		"learners": func(membership Membership) bool { return len(membership.Peers) > voterCount },
		"joint":    func(membership Membership) bool { return len(membership.OutgoingVoters) > 0 },
	} {
		runSeeds(t, stage, func(t *testing.T, seed uint64) time.Duration {
			s := newSimulator(t, seed, voterCount+replacedCount, voterCount)
			for _, node := range s.nodes[:voterCount] {
				s.bootstrapNode(node)
			}
			leader := s.waitForLeader(1)
			s.requireWrite(leader)
			s.runFor(time.Second)
			followers := s.shuffleNodes(s.nodes[1:voterCount])
			replaced, stale := followers[:replacedCount], followers[replacedCount:][:oldCount]
			successors := []topology.Peer{leader.peer}
			for _, node := range slices.Concat(followers[replacedCount:], s.nodes[voterCount:]) {
				successors = append(successors, node.peer)
			}
			run := &faultRun{simulator: s}
			run.changeMembers(successors, func() {})
			s.requireWithin(progressTimeout, stage, func() bool { return isReached(leader.replica.GetStatus().Membership) })
			s.runFor(s.drawDuration(5 * time.Millisecond))
			backups := listDurableStates(stale)
			s.isolateGroup(listNodeIDs(replaced)...)
			run.requireMembers(successors)
			s.requireNextWrite(progressTimeout)
			for _, node := range s.nodes {
				s.crashNode(node)
			}
			for index, node := range stale {
				s.rollBackNode(node, backups[index])
			}
			s.healNetwork()
			s.startNodes(stale, replaced)
			s.requireNoLeader(3*longSilence, stale, replaced)
			s.startNodes(s.nodes)
			s.requireNextWrite(progressTimeout)
			return 0
		})
	}
}
