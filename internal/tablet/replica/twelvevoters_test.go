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

// The holders of the write stay silent for 3 repair delays, whether or not 3 of them are declared lost.
func TestOldDisksAndSilentHoldersKeepTheWrite(t *testing.T) {
	for _, testCase := range []struct{ voterCount, oldCount int }{{12, 3}, {11, 2}, {16, 4}} {
		runSeeds(t, fmt.Sprintf("%+v", testCase), func(t *testing.T, seed uint64) time.Duration {
			s := startScenarioWithVoters(t, seed, testCase.voterCount)
			s.repairDelay = 3 * time.Second
			stale, holders, others := s.commitAndCutPower(testCase.oldCount, 0)
			s.startNodes(stale, others)
			s.declareLost(holders[:seed%4], false)
			s.requireNoLeader(3*s.repairDelay, stale, others)
			// One holder replies to polls, which completes the replies, and can neither be elected nor send its log.
			s.isBlocked = func(from, _ topology.NodeID, message Message) bool {
				return from == holders[0].peer.ID && message.Raft != nil
			}
			s.startNode(holders[0])
			s.requireNoLeader(2*s.repairDelay, stale, others)
			s.requireAgreement(2)
			return 0
		})
	}
}

// Three voters have an old disk, and any others are dead.
func TestColdStartWithOldDisksAndDeadVotersServesAtOnce(t *testing.T) {
	for _, testCase := range []struct{ voterCount, deadCount int }{{12, 3}, {11, 2}, {10, 1}, {16, 4}} {
		runSeeds(t, fmt.Sprintf("%+v", testCase), func(t *testing.T, seed uint64) time.Duration {
			s := startScenarioWithVoters(t, seed, testCase.voterCount)
			s.repairDelay = time.Hour
			s.getRecordedMembership = func(*simulatedNode) (Membership, bool) { return Membership{}, false }
			s.startNodes(s.shuffleNodes(slices.Concat(s.commitAndCutPower(3, 0)))[testCase.deadCount:])
			delay := s.requireNextWrite(5 * time.Second)
			s.requireAgreement(int64(len(s.checker.requests)))
			return delay
		})
	}
}

func TestColdStartOfTwelveVotersWithCutLinks(t *testing.T) {
	runSeeds(t, "3 with cut links", func(t *testing.T, seed uint64) time.Duration {
		s := startScenarioWithVoters(t, seed, 12)
		s.repairDelay = time.Hour
		s.appendUncommittedWrite()
		s.cutRandomLinks(3, []float64{0.3, 0.5, 0.7, 1}[seed%4])
		s.restartAllNodes()
		return s.requireNextWrite(10 * time.Second)
	})
}

// The declaration gives up only as many old disks as the remaining voters cannot rule out.
func TestColdStartOfTwelveVotersBeyondTheToleranceNeedsADeclaration(t *testing.T) {
	for _, deadCount := range []int{4, 5} {
		runSeeds(t, fmt.Sprint(deadCount, " dead"), func(t *testing.T, seed uint64) time.Duration {
			s := startScenarioWithVoters(t, seed, 12)
			s.repairDelay = 3 * time.Second
			stale, holders, others := s.commitAndCutPower(6-deadCount, 0)
			s.startNodes(stale, others, holders[deadCount:])
			s.requireNoLeader(3*s.repairDelay, s.nodes)
			s.declareLost(holders[:deadCount], false)
			delay := s.requireNextWrite(5 * time.Second)
			s.requireAgreement(int64(len(s.checker.requests)))
			return delay
		})
	}
}

// The 3 absent voters may be the only ones that have a write of 7: the 3 others may have old disks.
func TestColdStartOfTwelveVotersWithThreeAbsentAndOneEmptyWaits(t *testing.T) {
	for _, oldCount := range []int{2, 3} {
		runSeeds(t, fmt.Sprint(oldCount, " old disks"), func(t *testing.T, seed uint64) time.Duration {
			s := startScenarioWithVoters(t, seed, 12)
			s.repairDelay = 3 * time.Second
			stale, holders, others := s.commitAndCutPower(oldCount, 1)
			s.startNodes(stale, others, holders[3:])
			s.requireNoLeader(3*s.repairDelay, s.nodes)
			if oldCount == 3 {
				s.startNode(holders[0])
			} else {
				s.declareLost(holders[:3], false)
			}
			delay := s.requireNextWrite(5 * time.Second)
			s.requireAgreement(int64(len(s.checker.requests)))
			return delay
		})
	}
}

// Eight former members of 12 hear only each other, and no record contradicts them.
func TestFormerMembersOfTwelveWithThreeOldDisksElectNoLeader(t *testing.T) {
	runSeeds(t, "12 voters", func(t *testing.T, seed uint64) time.Duration {
		// Two of the 5 old disks stand for the further members that can miss a change.
		s, returning, _, _ := replaceAllMembers(t, seed, 12, 5)
		s.repairDelay = 3 * time.Second
		s.isolateGroup(listNodeIDs(returning)...)
		s.startNodes(returning)
		s.requireNoLeader(3*s.repairDelay, returning)
		return 0
	})
}

// Wherever 8 voters recover, a larger tablet with the same faults does too, and assumes at least as many old disks.
func TestLargerTabletsAreAsSafeAndAvailableAsEightVoters(t *testing.T) {
	evaluateRecovery := func(voterCount, emptyCount, lostCount, awaitedCount int, isDeclared bool) (staleCount int, isComplete bool) {
		set := replySet{replies: map[topology.NodeID]PollReply{}, absences: map[topology.NodeID]absence{}}
		set.isLost = func(id topology.NodeID) bool { return int(id) <= lostCount }
		var voters []uint64
		for index := range voterCount {
			id := topology.NodeID(index + 1)
			voters = append(voters, uint64(id))
			switch {
			case index < lostCount:
				set.absences[id] = absence{isDeclaredLost: isDeclared}
			case index < lostCount+emptyCount:
				set.replies[id] = PollReply{}
			case index >= lostCount+emptyCount+awaitedCount:
				set.replies[id] = PollReply{Last: EntryID{Term: 1, Index: 1}}
			}
		}
		_, isComplete = set.findFloor(Membership{Voters: voters})
		return set.getMaxStaleCount(voters), isComplete
	}
	for combination := range 128 {
		emptyCount, lostCount, awaitedCount, isDeclared := combination%4, combination/4%4, combination/16%4, combination >= 64
		minStaleCount, recovers := evaluateRecovery(8, emptyCount, lostCount, awaitedCount, isDeclared)
		for voterCount := 10; voterCount <= 16 && recovers; voterCount++ {
			staleCount, isComplete := evaluateRecovery(voterCount, emptyCount, lostCount, awaitedCount, isDeclared)
			description := fmt.Sprintf("%d voters, %d empty, %d lost, %d awaited", voterCount, emptyCount, lostCount, awaitedCount)
			require.True(t, isComplete, description)
			require.GreaterOrEqual(t, staleCount, minStaleCount, description)
		}
	}
}

func TestRandomFaultsWithTwelveVoters(t *testing.T) {
	for name, voterCounts := range map[string][]int{"always 12": {12}, "growing and shrinking": {8, 8, 9, 10, 11, 12, 12}} {
		runSeeds(t, name, func(t *testing.T, seed uint64) time.Duration {
			run := &faultRun{
				simulator: newSimulator(t, seed, 27, 12), toleratedCount: 3, backups: map[*simulatedNode][]*kvtest.Store{},
				voterCounts: voterCounts, toleratesAnySilence: slices.Min(voterCounts) == 12,
			}
			require.Positive(t, run.runAllEpisodes((*faultRun).runClient).counts["rollbacks"])
			return 0
		})
	}
}
