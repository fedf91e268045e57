package reporting

import (
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
)

// RackTolerance is what the loss of one rack would leave of a volume's current shards.
type RackTolerance struct {
	// parityCount is the fewest parities that a stripe keeps. It is negative if a stripe would be undecodable.
	parityCount int
	// criticalRacks are those whose loss leaves a stripe without a parity.
	criticalRacks []string
}

// GetRackTolerance counts the shards that are not healthy as lost already.
func GetRackTolerance(clusterMap *cluster.Map, state *volumemeta.VolumeState) RackTolerance {
	usedSlots, dataCount := max(1, state.Usage.GetMaxUsedSlots()), state.Profile.DataCount
	slots, isLost := state.ListSlotNodes(), make([]bool, state.Code.DataSlots+state.Profile.ParityCount)
	for _, entry := range state.Shards {
		if !clusterMap.IsShardHealthy(entry) {
			isLost[state.Code.GetSlot(entry.Role)] = true
		}
	}
	tolerance := RackTolerance{parityCount: state.Profile.ParityCount}
	for start := 0; start < usedSlots; start += dataCount {
		spareCount, chunkCounts := state.Profile.ParityCount, map[string]int{}
		for slot, id := range slots {
			isInStripe := slot >= state.Code.DataSlots || slot >= start && slot < min(start+dataCount, usedSlots)
			if isInStripe && isLost[slot] {
				spareCount--
			} else if isInStripe {
				chunkCounts[clusterMap.Nodes[id].GetRack()]++
			}
		}
		tolerance.parityCount = min(tolerance.parityCount, spareCount)
		for rack, chunkCount := range chunkCounts {
			tolerance.parityCount = min(tolerance.parityCount, spareCount-chunkCount)
			if chunkCount >= spareCount && !slices.Contains(tolerance.criticalRacks, rack) {
				tolerance.criticalRacks = append(tolerance.criticalRacks, rack)
			}
		}
	}
	slices.Sort(tolerance.criticalRacks)
	return tolerance
}

// RackLossTotals say what the loss of one rack would leave of the volumes of one or more tablets.
type RackLossTotals struct {
	// BytesByTolerance divides the logical bytes by the parities that they keep without their worst rack.
	BytesByTolerance map[int]int64 `cbor:"1,keyasint,omitempty"`
	// CriticalBytesByRack holds, for each rack, the logical bytes that keep no parity without it.
	CriticalBytesByRack map[string]int64 `cbor:"2,keyasint,omitempty"`
}

func (totals *RackLossTotals) allocateMaps() {
	if totals.BytesByTolerance == nil {
		totals.BytesByTolerance, totals.CriticalBytesByRack = map[int]int64{}, map[string]int64{}
	}
}

// AddVolume adds one volume.
func (totals *RackLossTotals) AddVolume(tolerance RackTolerance, logicalBytes int64) {
	totals.allocateMaps()
	totals.BytesByTolerance[tolerance.parityCount] += logicalBytes
	for _, rack := range tolerance.criticalRacks {
		totals.CriticalBytesByRack[rack] += logicalBytes
	}
}

// AddTotals requires that totals is zero, or only the result of earlier additions.
func (totals *RackLossTotals) AddTotals(other RackLossTotals) {
	totals.allocateMaps()
	for tolerance, byteCount := range other.BytesByTolerance {
		totals.BytesByTolerance[tolerance] += byteCount
	}
	for rack, byteCount := range other.CriticalBytesByRack {
		totals.CriticalBytesByRack[rack] += byteCount
	}
}
