package linkshare

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
)

func TestBusyNodesUseTheCapOfTheirHost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, busyCount := range []int{1, 4, 30} {
		runHost(t, 30, func(t *testing.T, host *testHost) {
			host.startTransfers(host.nodes[30-busyCount:]...)
			_, initialPeakShare := host.measureShares(2 * time.Second)
			meanShare, peakShare := host.measureShares(3 * time.Second)
			assert.LessOrEqual(t, max(initialPeakShare, peakShare), 1.0, "%d busy nodes", busyCount)
			assert.Greater(t, meanShare, 0.9, "%d busy nodes", busyCount)
		})
	}
}

// All nodes are busy, so each takes whatever it believes that it may.
func TestCapOfTheHostHoldsThroughFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const faultDuration = promiseDuration + 3*time.Second
	for name, injectFault := range map[string]func(*testHost){
		"broker stops": func(host *testHost) { host.nodes[0].stop() },
		"broker hangs": func(host *testHost) { host.nodes[0].resumeTime.Store(time.Now().Add(time.Hour).UnixNano()) },
		"broker answers late": func(host *testHost) {
			host.nodes[0].resumeTime.Store(time.Now().Add(2 * callTimeout).UnixNano())
		},
		"broker restarts": func(host *testHost) {
			host.nodes[0].stop()
			host.nodes[0] = host.startNode(0)
			host.selectBroker(0, host.nodes[0])
		},
		"member restarts without a broker": func(host *testHost) {
			host.nodes[1].stop()
			host.nodes[1] = host.startNode(1)
		},
		"member loses the broker": func(host *testHost) {
			host.nodes[1].resumeTime.Store(time.Now().Add(time.Hour).UnixNano())
		},
		"all members change the broker": func(host *testHost) { host.selectBroker(1, host.nodes...) },
		"members have two brokers":      func(host *testHost) { host.selectBroker(3, host.nodes[2:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runHost(t, 4, func(t *testing.T, host *testHost) {
				host.startTransfers(host.nodes...)
				time.AfterFunc(2*time.Second, func() { injectFault(host) })
				_, faultPeakShare := host.measureShares(faultDuration + 2*time.Second)
				meanShare, peakShare := host.measureShares(2 * time.Second)
				assert.LessOrEqual(t, max(faultPeakShare, peakShare), 1.0)
				assert.Greater(t, meanShare, 0.65, "three of the four nodes must have at least their own caps again")
			})
		})
	}
}

func TestNodesOfAHostShareItsDialRate(t *testing.T) {
	t.Parallel()
	const callCount, expectedRate = 60, hostCap / (256 << 10)
	for _, busyCount := range []int{1, 30} {
		runHost(t, 30, func(t *testing.T, host *testHost) {
			// The handler holds each connection, so each call needs one of its own.
			var dialCount atomic.Int64
			holdMethod.Handle(host.remote.server, func(ctx context.Context, _ bool) (bool, error) {
				dialCount.Add(1)
				<-ctx.Done()
				return true, nil
			})
			for index := range callCount {
				host.tasks.Go(func() {
					ctx := qos.WithClass(host.ctx, qos.ClassConversion)
					_, _ = holdMethod.Call(ctx, host.nodes[index%busyCount].client, host.remote.peer, true)
				})
			}
			time.Sleep(time.Second)
			assert.InDelta(t, expectedRate, dialCount.Load(), 3, "%d busy nodes", busyCount)
		})
	}
}

func TestWaitingMembersRetryInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, burstCount, burstBytes = 5, 100, 100 << 10
		broker := NewBroker()
		sendReport := func(node topology.NodeID, byteCount int, crossings []rpc.Crossing) time.Duration {
			request := report{
				Node: node, Echo: brokerTime{Incarnation: broker.incarnation, Elapsed: time.Since(broker.startedAt)},
				Burst: burstRequest{ByteCount: byteCount, Kind: reservationRequest},
			}
			request.Loads[0] = rpc.Load{CapRate: burstCount * burstBytes / memberCount, Crossings: crossings}
			answer, err := broker.answerReport(request)
			require.NoError(t, err)
			return answer.Delay
		}
		for node := range topology.NodeID(memberCount) {
			sendReport(node, 0, nil)
		}
		// These fill the window, and one expires every 10 ms.
		var crossings []rpc.Crossing
		for index := range time.Duration(burstCount) {
			crossings = append(crossings, rpc.Crossing{ByteCount: burstBytes, Lifetime: index * time.Second / burstCount})
		}
		sendReport(0, 0, crossings)
		var retryTimes [memberCount]time.Time
		for node := range topology.NodeID(memberCount) {
			time.Sleep(time.Microsecond)
			delay := sendReport(node, burstBytes, nil)
			require.Positive(t, delay)
			retryTimes[node] = time.Now().Add(delay)
		}
		for node := range topology.NodeID(memberCount) {
			time.Sleep(time.Until(retryTimes[node]))
			assert.Zero(t, sendReport(node, burstBytes, nil), "the first retry of member %d", node)
		}
	})
}

func TestBrokerRefusesInvalidRequests(t *testing.T) {
	for _, burst := range []burstRequest{{StreamIndex: -1}, {StreamIndex: streamCount}, {ByteCount: -1}, {Kind: 9}} {
		_, err := NewBroker().answerReport(report{Burst: burst})
		require.ErrorIs(t, err, errkind.Invalid)
	}
}
