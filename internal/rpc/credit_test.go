package rpc

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
)

// startStar keeps transfers running in both directions between node 0 and each other node.
func (network *simulatedNetwork) startStar() (sent, received *atomic.Int64) {
	for _, node := range network.nodes[1:] {
		network.startFlows(qos.ClassConversion, node.index, 0)
		network.startFlows(qos.ClassConversion, 0, node.index)
	}
	return &network.nodes[0].sent, &network.nodes[0].received
}

// A MiB fills 16 packets. This network has no acknowledgements, which add about half as many again.
func TestLowCapNeedsFewPackets(t *testing.T) {
	runNetwork(t, 5, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		for _, node := range network.nodes {
			network.startFlows(qos.ClassConversion, node.index, (node.index+1)%len(network.nodes))
			network.startFlows(qos.ClassConversion, node.index, (node.index+2)%len(network.nodes))
		}
		time.Sleep(20 * time.Second)
		var packetCount, byteCount int64
		for _, node := range network.nodes {
			packetCount += node.packetCount.Load()
			byteCount += node.sent.Load()
		}
		assert.Less(t, packetCount<<20/byteCount, int64(33))
		assert.Greater(t, byteCount, int64(20*len(network.nodes)*lowCapBytes*80/100))
	})
}

// The stalled peers have more connections than the window has bursts. They resume with credits that have expired.
func TestStalledPeersLeaveTheCapToOthers(t *testing.T) {
	const stallDuration = 20 * time.Second
	runNetwork(t, 7, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		sent, received := network.startStar()
		time.Sleep(3100 * time.Millisecond)
		network.resumeTime.Store(time.Now().Add(stallDuration).UnixNano())
		// A burst that was sent with a credit from before the stall stays in the kernel, and so in the sender's window.
		var queuedBytes atomic.Int64
		time.AfterFunc(stallDuration/2, func() {
			node := network.nodes[0]
			writtenBytes, _ := node.meter.GetByteCounts(qos.ClassConversion)
			queuedBytes.Store(writtenBytes - (node.sent.Load() - node.packetCount.Load()*packetOverheadBytes))
		})
		allWindows := measureWindows(25, sent, received)
		assert.Less(t, queuedBytes.Load(), int64(lowCapBytes/2))
		for direction, unusableBytes := range []int64{queuedBytes.Load(), 0} {
			windows := allWindows[direction]
			assert.LessOrEqual(t, slices.Max(windows), int64(lowCapBytes))
			assert.Greater(t, getSteadyMean(windows[5*samplesPerSecond:19*samplesPerSecond]), lowCapBytes*85/100-unusableBytes)
		}
	})
}

func TestTransferEndsOnAPathSlowerThanACredit(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		runNetwork(t, 2, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
			for _, node := range network.nodes {
				node.extraDelay.Store(int64(3 * minCreditLifetime))
			}
			require.NoError(t, network.transferOnce(qos.ClassConversion, 0, 1, isUpload))
		})
	}
}

func TestBurstsOfALowCapAreShortAndApart(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		_, received := network.startStar()
		time.Sleep(time.Second)
		for range 500 {
			initialBytes := received.Load()
			time.Sleep(10 * time.Millisecond)
			// These are 5 ms of a 400 Mbit/s link, and the end of another payload.
			require.Less(t, received.Load()-initialBytes, int64(250_000+len(transferPayload)%efficientBurstBytes))
		}
	})
}

func TestRatePacesBothDirections(t *testing.T) {
	const paceBytes = lowCapBytes / 2
	for _, limit := range []int64{0, lowCapBytes} {
		runNetwork(t, 4, limit, func(t *testing.T, network *simulatedNetwork) {
			network.nodes[0].meter.SetRate(qos.ClassConversion, paceBytes)
			sent, received := network.startStar()
			for _, windows := range measureWindows(15, sent, received) {
				assert.InEpsilon(t, paceBytes, getSteadyMean(windows), 0.05)
			}
		})
	}
}

func TestHigherRateAppliesToWaitingTransfersWithinTheCap(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		sent, received := network.startStar()
		time.Sleep(5 * time.Second)
		network.nodes[0].meter.SetRate(qos.ClassConversion, lowCapBytes/256)
		time.Sleep(2 * progressTimeout)
		network.nodes[0].meter.SetRate(qos.ClassConversion, 10*lowCapBytes)
		for _, windows := range measureWindows(5, sent, received) {
			assert.LessOrEqual(t, slices.Max(windows), int64(lowCapBytes))
			assert.Greater(t, getSteadyMean(windows), int64(lowCapBytes*80/100))
		}
	})
}

func TestQueueingDelayFollowsTheOwnLinkOnly(t *testing.T) {
	const delay = 30 * time.Millisecond
	for slowNode, expectedDelay := range []time.Duration{delay, 0} {
		runNetwork(t, 9, 4*lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
			network.startStar()
			meter := &network.nodes[0].meter
			time.Sleep(3 * time.Second)
			require.Less(t, meter.GetQueueingDelay(), time.Millisecond, "waits for the cap must not count")
			network.nodes[slowNode].extraDelay.Store(int64(delay))
			time.Sleep(3 * time.Second)
			require.InDelta(t, expectedDelay, meter.GetQueueingDelay(), float64(time.Millisecond))
		})
	}
}

func TestQueueingDelayCountsCreditsThatStayUnused(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startStar()
		time.Sleep(3 * time.Second)
		network.nodes[0].extraDelay.Store(int64(10 * time.Second))
		time.Sleep(3 * time.Second)
		require.Greater(t, network.nodes[0].meter.GetQueueingDelay(), time.Second)
	})
}

// newReadingConnection returns a connection of a throttled class from which one frame with body can be read.
func newReadingConnection(t *testing.T, frameType frameType, body any) *connection {
	encoded, err := binary.Append(nil, binary.BigEndian, body)
	require.NoError(t, err)
	connection := newConnection(newSocket(nil, &Meter{}, qos.ClassConversion), nil)
	connection.source = bytes.NewReader(encodeFrame(frameHeader{frameType, 0, len(encoded)}, encoded))
	return connection
}

func TestInvalidOffersAndCreditsAreRefused(t *testing.T) {
	for _, invalid := range []any{offer{0, 0}, offer{maxBodyBytes + 1, 0}, offer{1, -1}, offer{1, maxOfferDelay + 1}, uint64(1)} {
		_, err := newReadingConnection(t, frameOffer, invalid).readPayload(make([]byte, 1))
		require.Regexp(t, "invalid offer|unexpected frame", err, invalid)
	}
	const offeredBytes = 100
	for _, invalid := range []any{
		credit{0, 0, time.Second, 0}, credit{offeredBytes + 1, 0, time.Second, 0}, credit{1, -1, time.Second, 0}, credit{1, 0, 0, 0}, uint64(1),
	} {
		_, err := newReadingConnection(t, frameCredit, invalid).readCredit(offeredBytes)
		require.Regexp(t, "invalid credit|unexpected frame", err, invalid)
	}
}
