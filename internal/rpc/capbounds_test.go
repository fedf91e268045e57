package rpc

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/qos"
)

func TestPackingHasItsOwnCapBesideConversion(t *testing.T) {
	const secondCount = 10
	runNetwork(t, 5, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		meter := &network.nodes[0].meter
		meter.SetLimit(qos.ClassPacking, lowCapBytes)
		for _, node := range network.nodes[1:] {
			network.startFlows(qos.ClassConversion, 0, node.index)
			network.startFlows(qos.ClassPacking, 0, node.index)
		}
		assert.LessOrEqual(t, slices.Max(measureWindows(secondCount, &network.nodes[0].sent)[0]), int64(2*lowCapBytes))
		for _, class := range []qos.Class{qos.ClassConversion, qos.ClassPacking} {
			sentBytes, _ := meter.GetByteCounts(class)
			assert.LessOrEqual(t, sentBytes, int64(secondCount*lowCapBytes), class)
			assert.Greater(t, sentBytes, int64(secondCount*lowCapBytes*70/100), class)
		}
	})
}

func TestCapHoldsInWindowsJustOverOneSecond(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		sent, _ := network.startStar()
		var totals []int64
		var maxRate float64
		for endIndex := range 10 * samplesPerSecond {
			totals = append(totals, sent.Load())
			for sampleCount := samplesPerSecond; sampleCount <= min(endIndex, 2*samplesPerSecond); sampleCount++ {
				maxRate = max(maxRate, float64(totals[endIndex]-totals[endIndex-sampleCount])*samplesPerSecond/float64(sampleCount))
			}
			time.Sleep(time.Second / samplesPerSecond)
			synctest.Wait()
		}
		assert.LessOrEqual(t, maxRate, float64(lowCapBytes))
	})
}

func TestCapIncludesControlTrafficOfHalfTheCap(t *testing.T) {
	runNetwork(t, 9, lowCapBytes, func(t *testing.T, network *simulatedNetwork) {
		network.startControlCalls(network.nodes[0], "1", lowCapBytes/2)
		sent, _ := network.startStar()
		maxBytes := slices.Max(measureWindows(6, sent)[0][samplesPerSecond:])
		assert.LessOrEqual(t, maxBytes, int64(lowCapBytes))
	})
}

// The slowest second depends on the order of the turns, which differs between runs.
func TestStalledPeersLeaveMostOfALowCap(t *testing.T) {
	const limit, runCount = 2_500_000, 10
	var violation error
	for index := 0; index < runCount && violation == nil; index++ {
		runNetwork(t, 17, limit, func(_ *testing.T, network *simulatedNetwork) {
			network.payload = transferPayload[:300_000]
			sent, received := network.startStar()
			network.tasks.Go(network.stallRepeatedly)
			minBytes := slices.Min(slices.Concat(measureWindows(8, sent, received)...))
			violation = knownbug.CheckMinimum("the bytes of the slowest second, relative to the cap", float64(minBytes)/limit, 0.6)
		})
	}
	knownbug.ExpectFailure(t, "K42", violation)
}
