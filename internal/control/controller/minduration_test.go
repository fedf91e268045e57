package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMinDurationPoolsTheCapsOfAHost(t *testing.T) {
	demands := LinkDemands{1: {SentBytes: 600e6, ReceivedBytes: 300e6}}
	for sharesLink, expectedSeconds := range map[bool]float64{false: 16, true: 4} {
		duration := demands.ComputeMinWaveDuration(newDurationMap(sharesLink, [4]int64{}), 800e6)
		require.InEpsilon(t, expectedSeconds, duration.Seconds(), 1e-4)
	}
}

// The split has 100 rows, so its sources send 600 bytes, its targets receive 300, and its builders send 200 and
// receive 500.
func TestMinDurationOfASplitFollowsItsPlacement(t *testing.T) {
	newLoad := func(sentBytes, receivedBytes int64, capRate float64) linkLoad {
		return linkLoad{LinkDemand{SentBytes: sentBytes, ReceivedBytes: receivedBytes}, capRate}
	}
	for name, test := range map[string]struct {
		loads           []linkLoad
		expectedSeconds float64
	}{
		"even":                    {[]linkLoad{newLoad(300, 150, 1), newLoad(300, 150, 1)}, 400},
		"builders even it out":    {[]linkLoad{newLoad(320, 200, 1), newLoad(280, 100, 1)}, 400},
		"proportional to the cap": {[]linkLoad{newLoad(450, 225, 3), newLoad(150, 75, 1)}, 200},
		// The links build (T-400)/2 and (T-150)/5 rows.
		"opposite directions": {[]linkLoad{newLoad(400, 150, 1), newLoad(200, 150, 1)}, 3300.0 / 7},
		"one slow source":     {[]linkLoad{newLoad(300, 150, 0.1), newLoad(300, 150, 10)}, 3000},
	} {
		require.InEpsilon(t, test.expectedSeconds, computeMinSeconds(test.loads, 800), 1e-4, name)
	}
}
