package routing

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/tablet/wire"
)

// runModelView does the bookkeeping of CallView for a leader that answers after latency.
func runModelView(r *route, latency time.Duration) (isHedged bool) {
	time.Sleep(time.Second)
	r.router.quorumReadDelay.recordView()
	isHedged = latency > r.getQuorumReadDelay(time.Now())
	if isHedged {
		r.noteQuorumRead()
	}
	time.Sleep(latency)
	r.callAnsweredAt = time.Now()
	r.noteViewDuration(latency)
	return isHedged
}

func TestQuorumReadsAreAFixedShareOfViewsAtAnyLoad(t *testing.T) {
	const viewCount, tabletCount = 10_000, 132
	for _, median := range []time.Duration{5 * time.Millisecond, 15 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			router, random, hedgedCount := NewRouter(nil, nil), rand.New(rand.NewPCG(1, 2)), 0
			for range viewCount {
				latency := time.Duration(float64(median) * math.Exp(1.1*random.NormFloat64()))
				if runModelView(router.getRoute(wire.ID(random.IntN(tabletCount))), latency) {
					hedgedCount++
				}
			}
			require.InDelta(t, quorumReadShare, float64(hedgedCount)/viewCount, 0.015, "median %v", median)
		})
	}
}

func TestSilentLeaderRaisesTheHedgeDelayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRouter(nil, nil).getRoute(1)
		runModelView(r, time.Millisecond)
		for range 100 {
			r.noteQuorumRead()
		}
		require.InEpsilon(t, (1+hedgeDelayStep)*float64(minQuorumReadDelay), r.router.quorumReadDelay.getDelay(), 0.001)
	})
}

func TestQuorumReadWaitsWhileTheLeaderAnswersOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startedAt := newRoute(&Router{}, testTablet), time.Now()
		go func() {
			for range 100 {
				time.Sleep(10 * time.Millisecond)
				r.noteLeaderReply(wire.CallReply{})
			}
		}()
		require.NoError(t, r.waitForUnresponsiveLeader(t.Context(), startedAt))
		require.Equal(t, time.Second+minQuorumReadDelay, time.Since(startedAt))
	})
}

func TestRepliesToProbesDoNotPostponeAQuorumRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startedAt := newRoute(&Router{}, testTablet), time.Now()
		time.AfterFunc(minQuorumReadDelay/2, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.handleProbeReply(path{}, wire.CallReply{IsLeader: true, Leader: topology.Peer{ID: 1}})
		})
		require.NoError(t, r.waitForUnresponsiveLeader(t.Context(), startedAt))
		require.Equal(t, minQuorumReadDelay, time.Since(startedAt))
	})
}
