package routing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/codec"
	"restripe/internal/base/topology"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

const roundTrip = 2 * time.Millisecond

// viewMember is a scripted member, whose answer to a view is the index of its last entry.
type viewMember struct {
	// delay applies to every reply, and leaderDelay in addition to a view that it serves as the leader.
	delay, leaderDelay time.Duration
	lastIndex          uint64
	restoreEpoch       uint32
	refusesAnswers     bool
}

// viewTablet has 8 members, of which 5 are a quorum.
type viewTablet struct {
	delayedTablet
	mutex    sync.Mutex
	members  [8]viewMember
	leaderID topology.NodeID
	term     uint64

	leaderCallCount, readerCallCount, probeCount atomic.Int64
}

func (v *viewTablet) answerCall(
	ctx context.Context, self topology.Peer, peers []topology.Peer, request wire.CallRequest,
) (wire.CallReply, error) {
	v.mutex.Lock()
	member, leader := v.members[self.ID-1], peers[v.leaderID-1]
	reply := wire.CallReply{Term: v.term, Applied: 1, RestoreEpoch: member.restoreEpoch}
	v.mutex.Unlock()
	reply.Membership = replica.Membership{Index: 1, Peers: peers, Voters: []uint64{1, 2, 3, 4, 5, 6, 7, 8}}
	reply.Position = replica.LogPosition{Last: replica.EntryID{Term: 1, Index: member.lastIndex}, MembershipIndex: 1}
	reply.Leader, reply.IsLeader, reply.Body = leader, self == leader, codec.Encode(member.lastIndex)
	switch {
	case request.Method == "":
		v.probeCount.Add(1)
	case request.IsPositionRequest:
	case request.IsQuorumRead:
		v.readerCallCount.Add(1)
		if !member.refusesAnswers {
			reply.Disposition = wire.DispositionAnswered
		}
	case reply.IsLeader:
		v.leaderCallCount.Add(1)
		reply.Disposition, member.delay = wire.DispositionAnswered, member.delay+member.leaderDelay
	}
	return reply, clock.Sleep(ctx, member.delay)
}

// updateMembers also resets the counts.
func (v *viewTablet) updateMembers(update func(isLeader bool, index int, member *viewMember)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := range v.members {
		update(topology.NodeID(index+1) == v.leaderID, index, &v.members[index])
	}
	v.leaderCallCount.Store(0)
	v.readerCallCount.Store(0)
	v.probeCount.Store(0)
}

func (v *viewTablet) setLeaderDelay(delay time.Duration) {
	v.updateMembers(func(_ bool, _ int, member *viewMember) { member.leaderDelay = delay })
}

// runViews starts one view per interval, requires their answers to be expected, and returns the longest duration.
func (v *viewTablet) runViews(t *testing.T, viewCount int, interval time.Duration, expected uint64) time.Duration {
	var views sync.WaitGroup
	durations := make([]time.Duration, viewCount)
	for index := range viewCount {
		views.Go(func() {
			startedAt := time.Now()
			answer, err := CallView[uint64](t.Context(), v.router, testTablet, scriptedMethod, "")
			assert.NoError(t, err)
			assert.Equal(t, expected, answer)
			durations[index] = time.Since(startedAt)
		})
		time.Sleep(interval)
	}
	views.Wait()
	return slices.Max(durations)
}

func runViewTablet(t *testing.T, test func(*testing.T, *viewTablet)) {
	v := &viewTablet{leaderID: 1, term: 1}
	v.updateMembers(func(_ bool, _ int, member *viewMember) { member.delay, member.lastIndex = roundTrip, 10 })
	v.runTest(t, v.answerCall, func(t *testing.T) {
		v.runViews(t, 1, time.Second, 10)
		test(t, v)
	})
}

func TestSlowLeaderIsBypassedUntilItRecovers(t *testing.T) {
	runViewTablet(t, func(t *testing.T, v *viewTablet) {
		const viewCount, interval = 160, 50 * time.Millisecond
		v.setLeaderDelay(40 * time.Millisecond)
		require.Equal(t, minHedgeDelay+roundTrip, v.runViews(t, viewCount, interval, 10))
		v.setLeaderDelay(40 * time.Millisecond)
		v.runViews(t, viewCount, interval, 10)
		require.EqualValues(t, viewCount/leaderSampleInterval, v.leaderCallCount.Load())
		require.EqualValues(t, viewCount, v.readerCallCount.Load(), "one member runs each read")
		require.Zero(t, v.probeCount.Load(), "probes would wake an idle tablet")

		v.setLeaderDelay(0)
		v.runViews(t, 3*viewCount, interval, 10)
		v.setLeaderDelay(0)
		require.Equal(t, roundTrip, v.runViews(t, viewCount, interval, 10))
		require.Zero(t, v.readerCallCount.Load())
	})
}

func TestDelayOfAllMembersCausesFewQuorumReads(t *testing.T) {
	runViewTablet(t, func(t *testing.T, v *viewTablet) {
		const viewCount = 2000
		for range 2 {
			v.updateMembers(func(_ bool, _ int, member *viewMember) { member.delay = 60 * time.Millisecond })
			v.runViews(t, viewCount, 10*time.Millisecond, 10)
		}
		require.Less(t, v.readerCallCount.Load(), int64(viewCount/20))
	})
}

func TestQuorumReadsExceedTheirRateOnlyForAnUnresponsiveLeader(t *testing.T) {
	runViewTablet(t, func(t *testing.T, v *viewTablet) {
		const viewCount, interval = 1000, time.Millisecond
		// The last views end after the second.
		const budget = viewCallRate*11/10 + viewCallBurst - viewCount
		v.setLeaderDelay(10 * time.Millisecond)
		v.runViews(t, viewCount, interval, 10)
		require.LessOrEqual(t, v.readerCallCount.Load(), int64(budget/quorumReadCallCount))
		v.setLeaderDelay(time.Hour)
		require.LessOrEqual(t, v.runViews(t, viewCount, interval, 10), 2*unresponsiveLeaderDelay)
	})
}

func TestQuorumReadFindsAMemberThatCanAnswer(t *testing.T) {
	for name, update := range map[string]func(index int, member *viewMember){
		"the fastest members lag": func(index int, member *viewMember) {
			if index >= 4 {
				member.lastIndex, member.delay = 9, roundTrip/2
			}
		},
		"two members have an unapplied write": func(index int, member *viewMember) {
			member.refusesAnswers = index == 1 || index == 2
		},
		"three members are paused": func(index int, member *viewMember) {
			if index < 3 {
				member.delay = time.Hour
			}
		},
		"the fastest member has a higher log of another restore epoch": func(index int, member *viewMember) {
			if index == 1 {
				member.lastIndex, member.restoreEpoch, member.delay = 99, 1, roundTrip/2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runViewTablet(t, func(t *testing.T, v *viewTablet) {
				v.updateMembers(func(_ bool, index int, member *viewMember) {
					member.leaderDelay = time.Hour
					update(index, member)
				})
				require.Less(t, v.runViews(t, 50, 20*time.Millisecond, 10), 30*time.Millisecond)
			})
		})
	}
}

func TestViewsThatBypassTheLeaderFindItsSuccessor(t *testing.T) {
	runViewTablet(t, func(t *testing.T, v *viewTablet) {
		v.setLeaderDelay(time.Second)
		v.runViews(t, 20, 20*time.Millisecond, 10)
		v.mutex.Lock()
		v.leaderID, v.term, v.members[0].delay = 2, 2, time.Hour
		v.mutex.Unlock()
		v.runViews(t, 1, time.Second, 10)
		require.Same(t, v.router.getServer(2), v.router.getRoute(testTablet).getLeaderServer())
	})
}

func TestLeaderThatIsLateButFasterThanTheHedgeIsNotBypassed(t *testing.T) {
	runViewTablet(t, func(t *testing.T, v *viewTablet) {
		const viewCount = 100
		v.setLeaderDelay(minHedgeDelay - roundTrip/2)
		v.runViews(t, viewCount, 50*time.Millisecond, 10)
		require.EqualValues(t, viewCount, v.readerCallCount.Load())
		require.EqualValues(t, viewCount, v.leaderCallCount.Load())
	})
}
