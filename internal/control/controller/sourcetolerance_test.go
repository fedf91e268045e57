package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/placement"
	"restripe/internal/tablet/tablettest"
)

func TestMoveKeepsRackToleranceThatOnlyTheReportedRacksGive(t *testing.T) {
	leader := tablettest.StartLeader(t)
	disputed, confirmed := newDisputedMaps(newRackMap(12, 8, 8), func(node cluster.Node) string { return fmt.Sprint("r", uint64(node.ID)%4) })
	a := newClientAllocator(disputed)
	require.Equal(t, "12+3", reserveVolume(t, leader, a).Profile.String())
	a.minReportedDomain = placement.RackDomain
	volume := reserveVolume(t, leader, a)
	requireRackTolerantSlots(t, confirmed, volume.Profile, volume.ListSlotNodes())
	require.Equal(t, volume.ID, reserveVolume(t, leader, a).ID)
}

func TestMoveThatBlocksAMergeAvoidsNarrowedVolumes(t *testing.T) {
	leader, a := tablettest.StartLeader(t), newClientAllocator(newRackMap(12, 4, 4, 4, 4))
	a.minDomain = placement.RackDomain
	require.True(t, reserveVolume(t, leader, a).IsNarrowed)
	a.blocksMerge = true
	volume := reserveVolume(t, leader, a)
	require.False(t, volume.IsNarrowed)
	require.Equal(t, volume.ID, reserveVolume(t, leader, a).ID)
}

// F280. Two racks give neither profile a tolerance.
func TestMoveKeepsTheProfileOfASourceThatAwaitsAReplacedRack(t *testing.T) {
	leader, a := tablettest.StartLeader(t), newClientAllocator(newRackMap(12, 8, 8))
	require.Equal(t, "12+3", reserveVolume(t, leader, a).Profile.String())
	a.sourceProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	tolerance := statemachine.SourceTolerance{Profile: a.sourceProfile, BlocksMerge: true, KeepsProfile: true}
	sourceVolumes{1: {tolerance: tolerance}}.requireTolerances(&a.allocationRequest)
	volume := reserveVolume(t, leader, a)
	require.Equal(t, a.sourceProfile, volume.Profile)
	require.False(t, volume.IsNarrowed)
	require.Equal(t, volume.ID, reserveVolume(t, leader, a).ID)
}

// No write profile of 6+2 survives the loss of one of two racks.
func TestMoveFallsBackToTheProfileThatGivesItsSourcesTolerance(t *testing.T) {
	leader, clusterMap := tablettest.StartLeader(t), newRackMap(6, 8, 8)
	clusterMap.Settings.DefaultProfile.ParityCount = 2
	a := newClientAllocator(clusterMap)
	a.sourceProfile = erasure.Profile{DataCount: 3, ParityCount: 3}
	require.Equal(t, "6+2", reserveVolume(t, leader, a).Profile.String())
	a.minDomain = placement.RackDomain
	volume := reserveVolume(t, leader, a)
	require.Equal(t, a.sourceProfile, volume.Profile)
	require.Equal(t, placement.RackDomain, clusterMap.GetToleratedDomain(&volume))
	require.Equal(t, volume.ID, reserveVolume(t, leader, a).ID)
}

func TestMoveFallsBackToTheProfileThatTheReportedRacksNeed(t *testing.T) {
	leader, clusterMap := tablettest.StartLeader(t), newRackMap(6, 16)
	clusterMap.Settings.DefaultProfile.ParityCount = 2
	disputed, confirmed := newDisputedMaps(clusterMap, func(node cluster.Node) string { return fmt.Sprint("r", uint64(node.ID)%2) })
	a := newClientAllocator(disputed)
	a.sourceProfile = erasure.Profile{DataCount: 3, ParityCount: 3}
	require.Equal(t, "6+2", reserveVolume(t, leader, a).Profile.String())
	a.minReportedDomain = placement.RackDomain
	volume := reserveVolume(t, leader, a)
	require.Equal(t, a.sourceProfile, volume.Profile)
	requireRackTolerantSlots(t, confirmed, volume.Profile, volume.ListSlotNodes())
}
