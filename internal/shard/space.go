package shard

import (
	"context"

	"restripe/internal/base/errkind"
)

// ErrAwaitsRetirement postpones a lease of ReplacementUse until other conversions have deleted their old parity on the
// node.
const ErrAwaitsRetirement errkind.Kind = "awaits retirement"

// SpaceUse says how much of a node's unused space a writer may take.
type SpaceUse uint8

// The uses, in the order in which a disk that fills up refuses them. R is the node's reserved space. No use may take
// the last R/2, which belongs to the metadata.
const (
	// GrowthUse is a conversion that leaves more bytes on the node than it found. It stops at 2R, so clients keep R.
	GrowthUse SpaceUse = iota
	// ClientUse stops at R.
	ClientUse
	// ReplacementUse is a conversion whose retirement frees at least as many bytes on the node as it has written. It stops
	// at 3R/4, so that a cluster which refuses clients can still be merged, and repair keeps R/4 meanwhile.
	ReplacementUse
	// RepairUse stops at R/2.
	RepairUse
	// SpaceUseCount is the number of uses.
	SpaceUseCount
)

func (use SpaceUse) String() string {
	return [SpaceUseCount]string{"a conversion that adds parity", "clients", "a conversion that replaces parity", "repair"}[use]
}

// GetFreeBytes returns what use may still write to a node, given the same figure for ClientUse and RepairUse, and R.
func (use SpaceUse) GetFreeBytes(clientFreeBytes, repairFreeBytes, reservedBytes int64) int64 {
	switch use {
	case GrowthUse:
		return max(0, clientFreeBytes-reservedBytes)
	case ReplacementUse:
		return max(0, repairFreeBytes-reservedBytes/4)
	case RepairUse:
		return repairFreeBytes
	default:
		return clientFreeBytes
	}
}

type spaceUseKey struct{}

// WithSpaceUse returns a context whose writes of qos.ClassPacking are limited by use.
func WithSpaceUse(ctx context.Context, use SpaceUse) context.Context {
	return context.WithValue(ctx, spaceUseKey{}, use)
}

// GetSpaceUse returns the use of WithSpaceUse, or else GrowthUse.
func GetSpaceUse(ctx context.Context) SpaceUse {
	use, _ := ctx.Value(spaceUseKey{}).(SpaceUse)
	return use
}
