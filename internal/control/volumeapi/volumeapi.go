// Package volumeapi defines the calls that a gateway makes to a tablet about its volumes.
package volumeapi

import (
	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// ReportDamage tells a volume's controller that a shard failed a read, so that it is rebuilt.
const ReportDamage tablet.Method[DamageReport, metadata.Empty] = "controller.ReportDamage"

// DamageReport names a shard of the extent's volume that failed its checksums within the extent, or differs from its
// digest.
type DamageReport struct {
	Extent      shard.Extent
	ShardNumber uint32
}

// ReserveBlocks hands a gateway an unused range of an open volume.
const ReserveBlocks tablet.Method[ReservationRequest, Reservation] = "controller.ReserveBlocks"

// ReservationRequest asks for BlockCount blocks in a volume of Kind that has no shard on the Avoided nodes.
type ReservationRequest struct {
	BlockCount int64
	Avoided    []topology.NodeID
	Kind       volumemeta.VolumeKind
	// UsedBlockCount is the number of blocks of Kind in the tablet that the gateway has given to rows since its last
	// request.
	UsedBlockCount int64
}

// Reservation is a range of blocks that only its holder may write, once.
type Reservation struct {
	Volume volumemeta.Volume
	Blocks shard.Range
	// OpenTarget is the number of volumes over which the tablet spreads the rows of gateways.
	OpenTarget int
}

// ReportReuse seals a volume in which a new row was refused with shard.ErrReused, or by a node with shard.ErrSealed.
// If the volume is open, its records have regressed by an unknown distance, so its next blocks would be refused too.
const ReportReuse tablet.Method[shard.VolumeID, metadata.Empty] = "controller.ReportReuse"
