// Package redundancy derives from the cluster map whether rows and extents are healthy, readable or lost.
//
// Its functions do no I/O. A node that is only down never makes an extent lost.
package redundancy

import (
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// Condition says what is known about the redundancy of a row or an object.
type Condition uint8

// The conditions, from the best to the worst.
const (
	Healthy Condition = iota
	// Degraded is below full redundancy, and readable.
	Degraded
	// Unverified is readable only from shards that are unaudited, are on excluded nodes, or have damage in some block.
	Unverified
	// Unreadable lacks too many shards now.
	Unreadable
)

func (condition Condition) String() string {
	return [...]string{"healthy", "degraded", "unverified", "unreadable"}[condition]
}

// Health is the condition of a row or an object, and the further node losses that it is known to survive.
type Health struct {
	Condition      Condition
	FaultTolerance int
}

// LostRowHealth is the health of a row that a restore has found to be no longer stored.
var LostRowHealth = Health{Unreadable, -1}

// CombineHealth returns the health of an object that consists of a and b.
func CombineHealth(a, b Health) Health {
	return Health{max(a.Condition, b.Condition), min(a.FaultTolerance, b.FaultTolerance)}
}

// GetRowHealth returns the health of the row of extent in volume. A packed member needs only its own chunks, so it
// can be readable in a row that is not.
func GetRowHealth(current *cluster.Map, volume *volumemeta.Volume, extent shard.Extent) Health {
	usedSlots := extent.GetShape(volume.Code.DataSlots).UsedSlots
	var healthy, reachable []erasure.Shard
	for _, entry := range volume.ListCommittedShards() {
		held := erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)}
		if current.IsShardHealthy(entry) {
			healthy = append(healthy, held)
		}
		if current.Nodes[entry.Node].MayAnswerReads() && entry.Damage != volumemeta.Inconsistent {
			reachable = append(reachable, held)
		}
	}
	switch tolerance := erasure.GetFaultTolerance(healthy, usedSlots); {
	case volume.HasUndecodableBlock(extent) && extent.IsPacked():
		return Health{Unverified, min(tolerance, -1)}
	case volume.HasUndecodableBlock(extent):
		return Health{Unreadable, min(tolerance, -1)}
	case tolerance >= volume.Profile.ParityCount:
		return Health{Healthy, tolerance}
	case tolerance >= 0:
		return Health{Degraded, tolerance}
	case isMemberDecodable(healthy, extent):
		return Health{Degraded, 0}
	case erasure.GetFaultTolerance(reachable, usedSlots) >= 0 || isMemberDecodable(reachable, extent):
		return Health{Unverified, tolerance}
	default:
		return Health{Unreadable, tolerance}
	}
}

// isMemberDecodable reports whether extent is a packed member whose chunks follow from available.
func isMemberDecodable(available []erasure.Shard, extent shard.Extent) bool {
	if !extent.IsPacked() || len(available) == 0 {
		return false
	}
	request, chunkSize := erasure.Request{
		Sources: available, UsedSlots: extent.Shape.UsedSlots,
	}, extent.Shape.GetChunkSize()
	for slot := extent.Offset / chunkSize; slot*chunkSize < extent.Offset+extent.Length; slot++ {
		request.Targets = append(request.Targets,
			erasure.Shard{Role: erasure.NewDataRole(int(slot)), Node: available[0].Node})
	}
	_, err := erasure.NewPlan(request)
	return err == nil
}

// DescribeShard returns "healthy", or the reason why a shard is not.
func DescribeShard(current *cluster.Map, entry volumemeta.Shard) string {
	switch node := current.Nodes[entry.Node]; {
	case node.State != cluster.NodeUp:
		return "node " + node.State.String()
	case !node.IsUpStorage():
		return "node without the storage role"
	case entry.Damage != volumemeta.Intact:
		return "damaged"
	case !current.IsShardHealthy(entry):
		return "unaudited"
	default:
		return "healthy"
	}
}
