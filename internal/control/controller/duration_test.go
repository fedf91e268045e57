package controller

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
			ID: id, Host: "host", Roles: []config.Role{config.RoleStorage}, LinkBandwidth: 100e6, SharesLink: sharesLink,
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
