package tablet

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
				if runModelView(router.getRoute(ID(random.IntN(tabletCount))), latency) {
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
