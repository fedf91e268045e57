package coordinator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// restoreMap reaches all nodes of backup except missingIDs, as changeInfo leaves them.
func restoreMap(t *testing.T, backup *cluster.Map, changeInfo func(*cluster.NodeInfo), missingIDs ...topology.NodeID) *cluster.Map {
	return restoreEarlierMap(t, backup, backup, changeInfo, missingIDs...)
}

// restoreEarlierMap is restoreMap for the nodes of latest.
func restoreEarlierMap(t *testing.T, backup, latest *cluster.Map, changeInfo func(*cluster.NodeInfo), missingIDs ...topology.NodeID) *cluster.Map {
	request := RestoredMap{Map: cluster.Delta{Config: &backup.Config, Nodes: slices.Collect(maps.Values(backup.Nodes))}}
	for id, node := range latest.Nodes {
		if changeInfo(&node.NodeInfo); !slices.Contains(missingIDs, id) {
			request.ReachedNodes = append(request.ReachedNodes, node.NodeInfo)
		}
	}
	leader := tablettest.StartLeader(t)
	_, err := finishRestore(t.Context(), leader, tablet.RequestID{}, request)
	require.NoError(t, err)
	restored, err := NewService(nil).viewMap(t.Context(), leader)
	require.NoError(t, err)
	return restored
}

// newHostChange moves node 4 to the host hostIndex, with the disk of nextID.
func newHostChange(nextID topology.NodeID, hostIndex int) func(*cluster.NodeInfo) {
	return func(info *cluster.NodeInfo) {
		if info.ID == 4 {
			info.ID, info.Address = nextID, getHostAddress(hostIndex, 4)
		}
	}
}

func TestRestoreKeepsTheHostToleranceOfWritesAfterAChangeOfHost(t *testing.T) {
	backup := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3).initialMap
	for _, nextID := range []topology.NodeID{4, 99} {
		for _, missingIDs := range [][]topology.NodeID{nil, {1, 2}, {5, 6}, {7, 8, 9}} {
			restored := restoreMap(t, backup, newHostChange(nextID, 0), missingIDs...)
			require.Equal(t, cluster.Policy{Profile: narrowHostProfile, IsFrozen: true}, restored.GetPolicy("c0"), "disk %s without %v", nextID, missingIDs)
		}
		require.Empty(t, restoreMap(t, backup, newHostChange(nextID, 5)).Policies)
	}
}

func TestRestoreAfterNewAddressesOfAllHostsKeepsThePolicy(t *testing.T) {
	for profile, hostSizes := range map[erasure.Profile][]int{narrowHostProfile: {8, 8}, wideHostProfile: {3, 3, 3, 3, 3}} {
		backup := newHostFixture(t, profile, hostSizes...).initialMap
		// The offset 1 gives each host the former address of another one.
		for _, offset := range []int{1, 10} {
			for _, missingIDs := range [][]topology.NodeID{nil, {4}, {4, 5, 6}, {1, 9, 15}} {
				restored := restoreMap(t, backup, func(info *cluster.NodeInfo) {
					info.Address = getHostAddress(int(info.ID-1)/hostSizes[0]+offset, info.ID)
				}, missingIDs...)
				require.Empty(t, restored.Policies, "%s, offset %d, without %v", profile, offset, missingIDs)
			}
		}
	}
}

func TestRestoreCancelsOnlyAWaveThatAChangeOfHostMakesIntolerant(t *testing.T) {
	for _, state := range []cluster.WaveState{cluster.WaveRunning, cluster.WavePaused} {
		backup := *newHostFixture(t, narrowHostProfile, 3, 3, 3, 3, 3).initialMap
		var err error
		backup.Config, err = backup.PlanWave(cluster.WaveRequest{Profile: wideHostProfile, Verify: true}, time.Now())
		require.NoError(t, err)
		require.NoError(t, backup.SetWaveState(state))

		restored := restoreMap(t, &backup, newHostChange(4, 5))
		require.Equal(t, state, restored.Wave.State)
		require.Equal(t, backup.Policies, restored.Policies)

		restored = restoreMap(t, &backup, newHostChange(4, 0))
		require.Equal(t, cluster.WaveCancelled, restored.Wave.State)
		require.Equal(t, cluster.Policy{Profile: narrowHostProfile, IsFrozen: true, VerificationWaveID: backup.Wave.ID}, restored.GetPolicy("c0"))
		require.Equal(t, state == cluster.WavePaused, restored.IsCohortPaused("c0"))
	}
}

func TestRestoreKeepsAHostToleranceThatLaterNodesGave(t *testing.T) {
	backup, latest := newHostFixture(t, wideHostProfile, 3, 3, 3, 3).initialMap, newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3).initialMap
	require.Equal(t, narrowHostProfile, restoreEarlierMap(t, backup, latest, newHostChange(4, 0)).GetPolicy("c0").Profile)
	require.Empty(t, restoreEarlierMap(t, backup, latest, newHostChange(4, 1)).Policies)
}

func TestRestoreCountsNoHostTwiceForLaterNodes(t *testing.T) {
	backup, latest := newHostFixture(t, narrowHostProfile, 8, 5).initialMap, newHostFixture(t, narrowHostProfile, 8, 8).initialMap
	require.Empty(t, restoreEarlierMap(t, backup, latest, func(info *cluster.NodeInfo) {
		info.Address = getHostAddress(10+int(info.ID-1)/8, info.ID)
	}).Policies, "new addresses")
	require.Empty(t, restoreEarlierMap(t, backup, latest, func(info *cluster.NodeInfo) {
		if info.ID > 8 {
			info.ID, info.Address = 100+info.ID, getHostAddress(10, info.ID)
		}
	}).Policies, "a replaced host")
	backup = newHostFixture(t, wideHostProfile, 3, 2, 4, 3, 3).initialMap
	require.Empty(t, restoreMap(t, backup, newHostChange(99, 1)).Policies, "a replaced disk")
}
