package voterplan

import (
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/tablet"
)

// serverLoads sums the replicas of each metadata server. A replica costs space by its size, and messages whatever its
// size, so it weighs its own size plus the mean of all.
type serverLoads struct {
	baseWeight int64
	// smallTabletBytes stands for the size of a tablet that has published none.
	smallTabletBytes int64
	weights, bytes   map[topology.NodeID]int64
}

func newServerLoads(current *cluster.Map) serverLoads {
	tabletCount := int64(max(1, len(current.Tablets)))
	loads := serverLoads{
		smallTabletBytes: max(1, int64(estimateTabletBytes(current))/tabletCount),
		weights:          map[topology.NodeID]int64{},
		bytes:            map[topology.NodeID]int64{},
	}
	hasSizes := false
	for _, entry := range current.Tablets {
		loads.baseWeight += max(entry.Bytes, cluster.TabletSizeUnit) / tabletCount
		hasSizes = hasSizes || entry.Bytes > 0
	}
	if hasSizes {
		loads.smallTabletBytes = min(loads.smallTabletBytes, cluster.TabletSizeUnit)
	}
	for _, entry := range current.Tablets {
		for _, member := range entry.Members {
			loads.addReplicas(member.ID, entry, 1)
		}
	}
	return loads
}

func (loads serverLoads) getWeight(entry cluster.Tablet) int64 {
	return loads.baseWeight + max(entry.Bytes, cluster.TabletSizeUnit)
}

func (loads serverLoads) getBytes(entry cluster.Tablet) int64 {
	if entry.Bytes > cluster.TabletSizeUnit {
		return entry.Bytes
	}
	return loads.smallTabletBytes
}

func (loads serverLoads) addReplicas(server topology.NodeID, entry cluster.Tablet, count int64) {
	loads.weights[server] += count * loads.getWeight(entry)
	loads.bytes[server] += count * loads.getBytes(entry)
}

// hasCapacity keeps equal loads from filling a small server. A capacity of 0 is unknown, and one of 1 holds no replica.
func (loads serverLoads) hasCapacity(server cluster.Node, added cluster.Tablet) bool {
	requiredBytes := tablet.AmpleSpaceFactor * (loads.bytes[server.ID] + loads.getBytes(added))
	return server.MetadataCapacityBytes == 0 || server.MetadataCapacityBytes >= requiredBytes
}
