package health

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
)

const rackSize = 120

var clientContext = qos.WithClass(context.Background(), qos.ClassClient)

// peerBehavior describes how a peer answers the probes that start while it applies. The zero value answers at once.
type peerBehavior struct {
	isCutOff, isRefusing bool
	delay, diskDelay     time.Duration
}

type testNetwork struct {
	*Table
	mutex       sync.Mutex
	behaviors   map[topology.NodeID]peerBehavior
	probeCounts map[topology.NodeID]int
}

func runWithNetwork(t *testing.T, test func(*testing.T, *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{behaviors: map[topology.NodeID]peerBehavior{}, probeCounts: map[topology.NodeID]int{}}
		network.Table = NewTable(network.answerProbe)
		defer network.Close()
		test(t, network)
	})
}

func (network *testNetwork) answerProbe(ctx context.Context, peer topology.Peer) (Outcome, time.Duration) {
	network.mutex.Lock()
	behavior := network.behaviors[peer.ID]
	network.probeCounts[peer.ID]++
	network.mutex.Unlock()
	if behavior.isCutOff {
		<-ctx.Done()
	} else if behavior.delay > 0 {
		_ = clock.Sleep(ctx, behavior.delay)
	}
	if ctx.Err() != nil {
		return Cancelled, 0
	}
	if behavior.isRefusing {
		return Refused, 0
	}
	return Answered, behavior.diskDelay
}

func (network *testNetwork) setBehavior(id topology.NodeID, behavior peerBehavior) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.behaviors[id] = behavior
}

func (network *testNetwork) countProbes() (total int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, count := range network.probeCounts {
		total += count
	}
	return total
}

func (network *testNetwork) requireStateAfter(t *testing.T, delay time.Duration, expected State) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	require.Equal(t, expected.String(), network.GetState(topology.Peer{ID: 1}).String())
}

func (network *testNetwork) startClientCall(id topology.NodeID) *Call {
	return network.StartCall(clientContext, topology.Peer{ID: id})
}

func TestPeerThatIsCutOffBecomesSlowThenUnreachableAndReturns(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.setBehavior(1, peerBehavior{isCutOff: true})
		call := network.startClientCall(1)
		network.requireStateAfter(t, lateCallTimeout, Healthy)
		network.requireStateAfter(t, lateCallTimeout, Slow)
		network.requireStateAfter(t, UnreachableTimeout, Unreachable)
		call.Finish(Cancelled)
		require.LessOrEqual(t, network.countProbes(), 5)
		network.setBehavior(1, peerBehavior{})
		network.requireStateAfter(t, maxProbeInterval, Healthy)
	})
}

func TestOneCancelledReadFindsTheWholeRack(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		var rack []topology.Peer
		for id := range topology.NodeID(rackSize) {
			rack = append(rack, topology.Peer{ID: id + 1})
			network.setBehavior(id+1, peerBehavior{isCutOff: true})
		}
		network.SetRacks(func(topology.NodeID) []topology.Peer { return rack })
		network.startClientCall(1).Finish(Cancelled)
		network.requireStateAfter(t, 300*time.Millisecond, Slow)
		require.Len(t, network.ListPeers(Slow), rackSize)
		require.Equal(t, rackSize, network.countProbes())
		network.requireStateAfter(t, 100*time.Millisecond, Slow)
		require.Len(t, network.ListDelayedPeers(200*time.Millisecond), rackSize)
	})
}

func TestCallsThatGetAnswersCauseNoProbe(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.startClientCall(1).Finish(Answered)
		hedged := network.startClientCall(1)
		hedged.Finish(Cancelled)
		hedged.FrameCount.Add(1)
		transfer := network.StartCall(qos.WithClass(t.Context(), qos.ClassConversion), topology.Peer{ID: 1})
		poll := network.StartCall(WithLongPoll(t.Context(), time.Minute), topology.Peer{ID: 1})
		for range 60 {
			transfer.FrameCount.Add(1)
			time.Sleep(time.Second)
		}
		transfer.Finish(Answered)
		poll.Finish(Answered)
		require.Zero(t, network.countProbes())
	})
}

func TestLateCallToPromptPeerChangesNothing(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		for range 1000 {
			network.ReportLate(clientContext, topology.Peer{ID: 1}, 10*time.Millisecond)
			network.requireStateAfter(t, time.Millisecond, Healthy)
		}
		require.LessOrEqual(t, network.countProbes(), 11)
	})
}

func TestLateProbeAloneIsNoEvidenceOfTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		behavior peerBehavior
		isCause  bool
	}{
		"late answer": {peerBehavior{delay: 50 * time.Millisecond}, false},
		"no answer":   {peerBehavior{delay: time.Hour}, true},
		"slow disk":   {peerBehavior{diskDelay: 20 * time.Millisecond}, true},
	} {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			network.setBehavior(1, test.behavior)
			network.ReportLate(clientContext, topology.Peer{ID: 1}, 10*time.Millisecond)
			network.requireStateAfter(t, lateCallTimeout+20*time.Millisecond, Slow)
			require.Equal(t, test.isCause, network.IsCauseOfDelay(topology.Peer{ID: 1}), name)
		})
	}
}

func TestOverloadStartsBoundedProbes(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		for id := range topology.NodeID(4000) {
			network.ReportLate(clientContext, topology.Peer{ID: id + 1}, time.Millisecond)
		}
		synctest.Wait()
		require.Equal(t, proberStartBurst, network.countProbes())
	})
}

func TestPeerWithLateAnswersIsNeverUnreachable(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.setBehavior(1, peerBehavior{delay: 3 * time.Second})
		network.ReportLate(clientContext, topology.Peer{ID: 1}, lateCallTimeout)
		for range 600 {
			network.requireStateAfter(t, 100*time.Millisecond, Slow)
		}
	})
}

func TestSlowDiskIsAvoidedInProportionToItsDelay(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.setBehavior(1, peerBehavior{diskDelay: 150 * time.Millisecond})
		network.ReportLate(clientContext, topology.Peer{ID: 1}, 10*time.Millisecond)
		network.requireStateAfter(t, 0, Slow)
		require.Empty(t, network.ListDelayedPeers(200*time.Millisecond))
		network.setBehavior(1, peerBehavior{})
		network.requireStateAfter(t, 1499*time.Millisecond, Slow)
		network.requireStateAfter(t, time.Millisecond, Healthy)
	})
}

func TestPenaltyDoublesUntilPeerPassesTrial(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		requirePenalty := func(expected time.Duration) {
			network.AvoidPeer(topology.Peer{ID: 1}, 500*time.Millisecond)
			network.requireStateAfter(t, expected-time.Millisecond, Slow)
			network.AvoidPeer(topology.Peer{ID: 1}, 500*time.Millisecond)
			network.requireStateAfter(t, time.Millisecond, Healthy)
		}
		for _, seconds := range []time.Duration{5, 10, 20, 40, 40} {
			requirePenalty(seconds * time.Second)
		}
		time.Sleep(maxPenalty)
		requirePenalty(5 * time.Second)
		require.Zero(t, network.countProbes())
	})
}

func TestRefusingPeerIsProbedOnlyWhileItIsAskedAbout(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.setBehavior(1, peerBehavior{isRefusing: true})
		network.startClientCall(1).Finish(Refused)
		network.requireStateAfter(t, 0, Refusing)
		time.Sleep(2 * proberLifetime)
		probeCount := network.countProbes()
		time.Sleep(proberLifetime)
		require.Equal(t, probeCount, network.countProbes())
	})
}

func TestRunWhileReachableOutlastsOnlySlowPeers(t *testing.T) {
	for behavior, isCancelled := range map[peerBehavior]bool{{delay: 3 * time.Second}: false, {isCutOff: true}: true, {isRefusing: true}: true} {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			network.setBehavior(1, behavior)
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			err := network.RunWhileReachable(ctx, topology.Peer{ID: 1}, func(ctx context.Context) error {
				defer network.StartCall(ctx, topology.Peer{ID: 1}).Finish(Cancelled)
				<-ctx.Done()
				return ctx.Err()
			})
			if isCancelled {
				require.ErrorIs(t, err, ErrUnreachable)
				require.ErrorIs(t, err, errkind.Unavailable)
			} else {
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
		})
	}
}

// Each of 12 transfers waits for its pacing, and every answer takes a second.
func TestOverloadedPeersOfBackgroundCallsGetFewProbes(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		const peerCount, secondCount = 12, 120
		network.SetRacks(func(topology.NodeID) []topology.Peer { return []topology.Peer{{ID: 1}, {ID: 100}} })
		for id := range topology.NodeID(peerCount) {
			network.setBehavior(id+1, peerBehavior{delay: time.Second})
			defer network.StartCall(qos.WithClass(t.Context(), qos.ClassConversion), topology.Peer{ID: id + 1}).Finish(Answered)
		}
		for range secondCount {
			network.requireStateAfter(t, time.Second, Healthy)
		}
		require.LessOrEqual(t, network.countProbes(), peerCount*(2+secondCount/8))
	})
}

func TestLateAnswersOfOtherPeersExtendTheTimeout(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.setBehavior(1, peerBehavior{isCutOff: true})
		for id := range topology.NodeID(20) {
			network.setBehavior(id+2, peerBehavior{delay: time.Second})
			network.ReportLate(t.Context(), topology.Peer{ID: id + 2}, lateCallTimeout)
		}
		network.ReportLate(t.Context(), topology.Peer{ID: 1}, lateCallTimeout)
		network.requireStateAfter(t, UnreachableTimeout+time.Second, Healthy)
		network.requireStateAfter(t, UnreachableTimeout, Unreachable)
	})
}

func TestPeerThatWasAnsweringLateGetsMoreTime(t *testing.T) {
	for lastRoundTrip, isAnswered := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			const delay = 2 * UnreachableTimeout
			network.setBehavior(1, peerBehavior{delay: delay})
			err := network.RunAsProbe(
				t.Context(), topology.Peer{ID: 1}, lastRoundTrip,
				func(ctx context.Context) error { return clock.Sleep(ctx, delay) },
			)
			require.Equal(t, isAnswered, err == nil, err)
		})
	}
}
