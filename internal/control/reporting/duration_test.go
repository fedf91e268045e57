package reporting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
)

// newDurationMap has 4 nodes of one host, whose caps are 50 MB/s each.
func newDurationMap(sharesLink bool, buildRates [4]int64) *cluster.Map {
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	clusterMap.Settings.RepairCap, clusterMap.Settings.ConversionCap = 0.5, 0.5
	for index, rate := range buildRates {
		id := topology.NodeID(1 + index)
		clusterMap.Nodes[id] = cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: id, Host: "host", Roles: []config.Role{config.RoleStorage}, LinkBandwidth: 100e6,
			SharesLink: sharesLink,
			BuildRates: cluster.BuildRates{Read: rate, Write: rate, IsMeasured: rate > 0},
		}}
	}
	return clusterMap
}

func TestDrainTakesTheTimeOfItsSlowestLimit(t *testing.T) {
	for name, test := range map[string]struct {
		sharesLink      bool
		buildRates      [4]int64
		expectedSeconds float64
	}{
		"own link":        {expectedSeconds: 20_000 / drainCapShare},
		"shared link":     {sharesLink: true, expectedSeconds: 5000 / drainCapShare},
		"own disk":        {true, [4]int64{10e6, 1e9, 1e9, 1e9}, 100_000},
		"disks of cohort": {true, [4]int64{0, 1e6, 20e6, 1e9}, 50_000},
	} {
		duration := LinkDemands{1: {SentBytes: 1e12}}.EstimateDrain(newDurationMap(test.sharesLink, test.buildRates))
		require.InEpsilon(t, test.expectedSeconds, duration.Seconds(), 0.001, name)
	}
}

func TestWaveTakesTheTimeOfItsSlowestLimit(t *testing.T) {
	demand := LinkDemand{SentBytes: 600e9, ReceivedBytes: 300e9}
	demands := LinkDemands{1: demand, 2: demand, 3: demand, 4: demand}
	for name, test := range map[string]struct {
		buildRates      [4]int64
		expectedSeconds float64
	}{
		"caps":      {expectedSeconds: 16_000 / ownCapShare},
		"all disks": {[4]int64{10e6, 10e6, 10e6, 10e6}, 90_000 / meanDiskShare},
		"one disk":  {[4]int64{1e6, 1e9, 1e9, 1e9}, 900_000},
	} {
		duration := demands.EstimateWave(newDurationMap(false, test.buildRates), 4*800e9)
		require.InEpsilon(t, test.expectedSeconds, duration.Seconds(), 0.001, name)
	}
}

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
