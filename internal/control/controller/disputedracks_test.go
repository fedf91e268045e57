package controller

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/tablet/tablettest"
)

// newDisputedMaps returns clusterMap after a restore, with each node configured with getRack, and the map with those racks confirmed.
func newDisputedMaps(clusterMap *cluster.Map, getRack func(cluster.Node) string) (disputed, confirmed *cluster.Map) {
	disputed, confirmed = clusterMap.PreviewNodes(nil, nil), clusterMap.PreviewNodes(nil, nil)
	disputed.Restore.Epoch = 1
	for _, node := range clusterMap.ListNodes(cluster.Node.IsPermanent) {
		info := node.NodeInfo
		info.Rack = getRack(node)
		node.SetInfo(info)
		disputed.Nodes[node.ID] = node
		node.Rack = strings.ToLower(info.Rack)
		confirmed.Nodes[node.ID] = node
	}
	return disputed, confirmed
}

// newRackChange takes the new rack by the name of a node or of its rack.
func newRackChange(racks map[string]string) func(cluster.Node) string {
	return func(node cluster.Node) string { return cmp.Or(racks[node.Name], racks[node.Rack], node.Rack) }
}

func TestNewVolumeSurvivesTheRecordedAndTheReportedRacks(t *testing.T) {
	for name, test := range map[string]struct {
		clusterMap      *cluster.Map
		getRack         func(cluster.Node) string
		expectedProfile string
	}{
		"moved node":        {newRackMap(12, 3, 3, 3, 3, 3), newRackChange(map[string]string{"4": "R0"}), "6+3"},
		"moved spare node":  {newRackMap(12, 4, 4, 4, 4, 4), newRackChange(map[string]string{"5": "r0"}), "12+3"},
		"three racks":       {newRackMap(6, 6, 6, 6), newRackChange(map[string]string{"7": "r0"}), "6+3"},
		"mistyped rack":     {newRackMap(12, 3, 3, 3, 3, 3), newRackChange(map[string]string{"4": "rl"}), "12+3"},
		"joined racks":      {newRackMap(12, 3, 3, 3, 3, 3), newRackChange(map[string]string{"r1": "r0"}), "6+3"},
		"rotated names":     {newRackMap(6, 6, 6, 6), newRackChange(map[string]string{"r0": "r1", "r1": "r2", "r2": "r0"}), "6+3"},
		"exchanged nodes":   {newRackMap(6, 5, 5, 5), newRackChange(map[string]string{"1": "r1", "2": "r1", "3": "r1", "r1": "r0"}), "3+3"},
		"all racks renamed": {newRackMap(12, 3, 3, 3, 3, 3), func(node cluster.Node) string { return "new-" + node.Rack }, "12+3"},
	} {
		t.Run(name, func(t *testing.T) {
			disputed, confirmed := newDisputedMaps(test.clusterMap, test.getRack)
			requireTolerantVolume := func(clusterMap *cluster.Map, volumeIndex int) string {
				profile, nodes, err := newClientAllocator(clusterMap).placeVolume(uint64(volumeIndex))
				require.NoError(t, err)
				requireRackTolerantSlots(t, disputed, profile, nodes)
				requireRackTolerantSlots(t, confirmed, profile, nodes)
				return profile.String()
			}
			for volumeIndex := range 30 {
				require.Equal(t, test.expectedProfile, requireTolerantVolume(disputed, volumeIndex))
				requireTolerantVolume(changeRack(disputed, volumeIndex%5, nodeOutages["down"]), volumeIndex)
			}
		})
	}
}

func TestNewVolumeSurvivesRacksThatTheBackupLacks(t *testing.T) {
	disputed, confirmed := newDisputedMaps(newRackMap(12, 25), func(node cluster.Node) string { return fmt.Sprint("r", int(node.ID)%5) })
	for volumeIndex := range uint64(30) {
		profile, nodes, err := newClientAllocator(disputed).placeVolume(volumeIndex)
		require.NoError(t, err)
		require.Equal(t, "12+3", profile.String())
		requireRackTolerantSlots(t, confirmed, profile, nodes)
	}
}

func TestNewVolumeSurvivesAMovedNodeBesideAMistypedOne(t *testing.T) {
	clusterMap := newRackMap(12, 3, 3, 3, 3, 3)
	disputed, _ := newDisputedMaps(clusterMap, newRackChange(map[string]string{"1": "ro", "4": "r0"}))
	_, actual := newDisputedMaps(clusterMap, newRackChange(map[string]string{"4": "r0"}))
	for volumeIndex := range uint64(30) {
		profile, nodes, err := newClientAllocator(disputed).placeVolume(volumeIndex)
		require.NoError(t, err)
		requireRackTolerantSlots(t, actual, profile, nodes)
	}
}

func TestReportedRacksWithoutToleranceOrWithoutARestoreChangeNoPlacement(t *testing.T) {
	singleRack, _ := newDisputedMaps(newRackMap(12, 3, 3, 3, 3, 3), func(cluster.Node) string { return "r0" })
	unrestored, _ := newDisputedMaps(newRackMap(12, 3, 3, 3, 3, 3), newRackChange(map[string]string{"4": "r0"}))
	unrestored.Restore.Epoch = 0
	distinctHosts := singleRack.PreviewNodes(cluster.ListNodeIDs(singleRack.ListNodes(cluster.Node.IsPermanent)), func(node *cluster.Node) {
		node.Address = "host" + node.Name + ":1"
	})
	for _, clusterMap := range []*cluster.Map{singleRack, distinctHosts, unrestored} {
		profile, nodes, err := newClientAllocator(clusterMap).placeVolume(0)
		require.NoError(t, err)
		require.Equal(t, "12+3", profile.String())
		requireRackTolerantSlots(t, clusterMap, profile, nodes)
	}
}

func TestWriteIsRefusedIfAllUsableNodesReportOneOfSeveralRacks(t *testing.T) {
	disputed, _ := newDisputedMaps(newRackMap(6, 6, 6, 6), newRackChange(map[string]string{"r1": "r0"}))
	require.NoError(t, CheckWritable(disputed))
	err := CheckWritable(changeRack(disputed, 2, nodeOutages["down"]))
	require.ErrorIs(t, err, errkind.Unavailable)
	require.ErrorContains(t, err, "restripe node confirm")
}

func TestOpenVolumeIsReplacedOnceForADisputedRack(t *testing.T) {
	leader, clusterMap := tablettest.StartLeader(t), newRackMap(12, 3, 4, 3, 3, 3)
	clusterMap.Restore.Epoch = 1
	exposed := reserveVolume(t, leader, newClientAllocator(clusterMap, 5))
	disputed, _ := newDisputedMaps(clusterMap, newRackChange(map[string]string{"4": "r0"}))
	replacement := reserveVolume(t, leader, newClientAllocator(disputed))
	require.NotEqual(t, exposed.ID, replacement.ID)
	require.Equal(t, replacement.ID, reserveVolume(t, leader, newClientAllocator(disputed)).ID)
}
