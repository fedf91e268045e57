package cluster

import (
	"restripe/internal/base/topology"
	"restripe/internal/tablet"
)

// TabletSizeUnit is the size up to which tablets count as equal.
const TabletSizeUnit = 64 << 20

// IsSizeOutdated reports whether byteCount differs enough from entry.Bytes to be worth a new version of the map.
func (entry Tablet) IsSizeOutdated(byteCount int64) bool {
	recorded, actual := max(entry.Bytes, TabletSizeUnit), max(byteCount, TabletSizeUnit)
	return max(recorded-actual, actual-recorded) > recorded/4
}

// serverLoads sums the replicas of each metadata server. A replica costs space by its size, and messages whatever its
// size, so it weighs its own size plus the mean of all.
type serverLoads struct {
	baseWeight int64
	// smallTabletBytes stands for the size of a tablet that has published none.
	smallTabletBytes int64
	weights, bytes   map[topology.NodeID]int64
}

func (current *Map) newServerLoads() serverLoads {
	tabletCount := int64(max(1, len(current.Tablets)))
	loads := serverLoads{
		smallTabletBytes: max(1, int64(current.estimateTabletBytes())/tabletCount),
		weights:          map[topology.NodeID]int64{},
		bytes:            map[topology.NodeID]int64{},
	}
	hasSizes := false
	for _, entry := range current.Tablets {
		loads.baseWeight += max(entry.Bytes, TabletSizeUnit) / tabletCount
		hasSizes = hasSizes || entry.Bytes > 0
	}
	if hasSizes {
		loads.smallTabletBytes = min(loads.smallTabletBytes, TabletSizeUnit)
	}
	for _, entry := range current.Tablets {
		for _, member := range entry.Members {
			loads.addReplicas(member.ID, entry, 1)
		}
	}
	return loads
}

func (loads serverLoads) getWeight(entry Tablet) int64 {
	return loads.baseWeight + max(entry.Bytes, TabletSizeUnit)
}

func (loads serverLoads) getBytes(entry Tablet) int64 {
	if entry.Bytes > TabletSizeUnit {
		return entry.Bytes
	}
	return loads.smallTabletBytes
}

func (loads serverLoads) addReplicas(server topology.NodeID, entry Tablet, count int64) {
	loads.weights[server] += count * loads.getWeight(entry)
	loads.bytes[server] += count * loads.getBytes(entry)
}

// hasCapacity keeps equal loads from filling a small server. A capacity of 0 is unknown, and one of 1 holds no replica.
func (loads serverLoads) hasCapacity(server Node, added Tablet) bool {
	requiredBytes := tablet.AmpleSpaceFactor * (loads.bytes[server.ID] + loads.getBytes(added))
	return server.MetadataCapacityBytes == 0 || server.MetadataCapacityBytes >= requiredBytes
}
