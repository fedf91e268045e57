package replica

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
)

// The other holders of the write are silent. With a relay, all replies between the racks pass through one member.
func TestRackOfOldDisksAndSilentHoldersKeepTheWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, testCase := range []struct {
		voterCount, rackSize int
		hasRelay             bool
	}{{12, 4, false}, {12, 4, true}, {11, 5, false}} {
		runSeeds(t, fmt.Sprintf("%+v", testCase), func(t *testing.T, seed uint64) time.Duration {
			s := startScenarioWithVoters(t, seed, testCase.voterCount)
			stale, holders, others := s.commitAndCutPower(testCase.rackSize, 0)
			for index, node := range slices.Concat(holders, others) {
				node.rack = fmt.Sprint("intact-", index%2)
			}
			for _, node := range stale {
				node.rack = "stale"
			}
			s.isBlocked = func(from, to topology.NodeID, _ Message) bool {
				return testCase.hasRelay && s.getNode(from).rack != s.getNode(to).rack &&
					from != others[0].peer.ID && to != others[0].peer.ID
			}
			s.startNodes(stale, others)
			s.requireNoLeader(3*longSilence, stale, others)
			s.healNetwork()
			s.startNodes(holders[:1])
			s.requireNextWrite(5 * time.Second)
			s.requireAgreement(int64(len(s.checker.requests)))
			return 0
		})
	}
}

// A write may be on any quorum. So the silent voters of a complete cold start, and the others of any rack that the
// tablet survives, must be fewer than a quorum. racks has a letter for each voter.
func TestColdStartRuleForEverySetOfSilentVoters(t *testing.T) {
	for racks, expectedTolerance := range map[string]int{
		"aaabbbcccddd": 3, "aaaabbbbcccc": 2, "aaaaabbbbbcc": 1, "aaaabbbbccc": 1, "aaaabbbccc": 1, "aaabbbcc": 1,
		"aaaabbbb": 1, "aaaaaabbbbbb": 1, "aaaaaaaaabbb": 3, "aaaaaaaaaaaa": 3,
	} {
		rackSizes := make([]int, 4)
		for _, rack := range racks {
			rackSizes[rack-'a']++
		}
		tolerance := len(racks)
		for silentMask := range uint(1) << len(racks) {
			silentCount := bits.OnesCount(silentMask)
			replyCounts, isComplete := runColdStartInRacks(racks, silentMask)
			if !isComplete {
				tolerance = min(tolerance, silentCount-1)
				continue
			}
			for index, size := range rackSizes {
				if 2*size < len(racks) && silentCount+replyCounts[index] > len(racks)/2 {
					require.Fail(t, "a rack of old disks can lose a write", "racks %s, silent %b", racks, silentMask)
				}
			}
		}
		require.Equal(t, expectedTolerance, tolerance, racks)
		require.Equal(t, expectedTolerance, GetColdStartTolerance(len(racks), rackSizes...), racks)
	}
}

// runColdStartInRacks returns the number of replies from each rack, and whether they are complete.
func runColdStartInRacks(racks string, silentMask uint) (replyCounts [4]int, isComplete bool) {
	set := replySet{
		replies: map[topology.NodeID]PollReply{}, racks: map[topology.NodeID]string{},
		isDeclaredLost: func(topology.NodeID) bool { return false },
	}
	var voters []uint64
	for index, rack := range racks {
		id := topology.NodeID(index + 1)
		voters = append(voters, uint64(id))
		if silentMask&(1<<index) == 0 {
			set.replies[id], set.racks[id] = PollReply{Last: EntryID{Term: 1, Index: 1}}, string(rack)
			replyCounts[rack-'a']++
		}
	}
	_, isComplete = set.findFloor(Membership{Voters: voters})
	return replyCounts, isComplete
}
