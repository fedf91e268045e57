package packing

import (
	"cmp"
	"slices"

	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// maxNegligibleBytes is the size up to which a sparse volume is copied to save one volume, however small the others
// are.
const maxNegligibleBytes = 256 << 20

// Volume is what the choice of work depends on.
type Volume struct {
	volumemeta.VolumeState
	// CapacityBlocks is positive, also if the record lacks it.
	CapacityBlocks int64
	// IsClosed is true if the volume is sealed, or takes no reservations and is about to be.
	IsClosed bool
	// AwaitsConversion is true until the latest wave has finished the volume.
	AwaitsConversion bool
	// IsUnreadable is true if too few of its shards are healthy. IsAuditing means that an audit is about to check some.
	IsUnreadable, IsAuditing bool
}

// HasOperation reports whether shards are being built, which would be wasted on rows that move away.
func HasOperation(volume *volumemeta.Volume) bool {
	return volume.Operation != nil || volume.Suspended != nil
}

// IsMovable reports whether members may leave the volume for another reason than the removal of deleted bytes.
func (volume *Volume) IsMovable() bool { return !volume.IsUnreadable && !HasOperation(&volume.Volume) }

// GetSettledBytes sums the members that stay in the volume unless it is compacted.
func (volume *Volume) GetSettledBytes() int64 {
	return volume.Usage.LogicalBytes - volume.Usage.OldCopyBytes - volume.Usage.UnpackedBytes
}

// isSparse compares blocks, not bytes, because a volume that moves have filled has used all of its blocks, whatever
// the shapes of its rows. The counters do not say which blocks hold settled members, so those are taken in proportion.
func (volume *Volume) isSparse() bool {
	var blockCount int64
	for _, blocks := range volume.Usage.BlocksByUsedSlots {
		blockCount += blocks
	}
	settledShare := float64(volume.GetSettledBytes()) / float64(volume.Usage.LogicalBytes)
	return 2*settledShare*float64(blockCount) < float64(volume.CapacityBlocks)
}

// Plan lists the volumes whose members a pass visits.
type Plan struct {
	// Unpacked volumes have small rows that may be due. The oldest is first.
	Unpacked []shard.VolumeID
	// Sparse volumes are to be emptied. The smallest is first.
	Sparse []shard.VolumeID
	// UnpackedBytes and SparseBytes are in those volumes.
	UnpackedBytes, SparseBytes int64
}

// PlanPass selects among all volumes of a tablet.
//
// A closed volume is sparse if less than half of it is in use. It is compacted only if it has something to merge with:
// smaller sparse volumes, an open packed volume, or the small rows of this pass. Unless it is negligible, those must
// have at least half of its size. Merging therefore copies a byte only a logarithmic number of times.
func (policy Policy) PlanPass(volumes []Volume) (plan Plan) {
	var sparse []*Volume
	var mergedBytes int64
	for index := range volumes {
		volume := &volumes[index]
		if volume.Kind == volumemeta.PackedVolume && !volume.IsClosed {
			mergedBytes += volume.GetSettledBytes()
		}
		if !volume.IsMovable() || !policy.IsDue(volume.CreatedAt) {
			continue
		}
		if volume.Usage.UnpackedBytes > 0 {
			plan.Unpacked = append(plan.Unpacked, volume.ID)
			plan.UnpackedBytes += volume.Usage.UnpackedBytes
		}
		// Lost rows cannot move, so their volume would never be dropped.
		if volume.IsClosed && volume.GetSettledBytes() > 0 && volume.isSparse() && !volume.AwaitsConversion &&
			!volume.HasLostRows {
			sparse = append(sparse, volume)
		}
	}
	slices.Sort(plan.Unpacked)
	slices.SortFunc(sparse, func(a, b *Volume) int {
		return cmp.Or(cmp.Compare(a.GetSettledBytes(), b.GetSettledBytes()), cmp.Compare(a.ID, b.ID))
	})
	// Only urgent small rows are certain to be moved.
	if policy.urgentAt.Equal(policy.dueAt) {
		mergedBytes += plan.UnpackedBytes
	}
	selectedCount := 0
	for index, volume := range sparse {
		byteCount := volume.GetSettledBytes()
		if mergedBytes > 0 && byteCount <= max(2*mergedBytes, maxNegligibleBytes) {
			selectedCount = index + 1
		}
		mergedBytes += volume.GetSettledBytes()
	}
	for _, volume := range sparse[:selectedCount] {
		plan.Sparse = append(plan.Sparse, volume.ID)
		plan.SparseBytes += volume.GetSettledBytes()
	}
	return plan
}

// SelectSurplus returns the open volumes to seal while no move is running: packed volumes without blocks to reserve,
// and the emptiest due volumes beyond getKeptCount of a kind. Gateways leave those after a peak, or when they have
// avoided nodes.
//
// backlogTarget is the GetOpenTarget of the moves that remain. So many packed volumes stay open too, because they would
// otherwise be sealed while they are sparse, and be compacted again ahead of that backlog.
func (policy Policy) SelectSurplus(
	volumes []Volume, getKeptCount func(volumemeta.VolumeKind) int, backlogTarget int,
) (surplus []shard.VolumeID) {
	writable := map[volumemeta.VolumeKind][]*Volume{}
	for index := range volumes {
		volume := &volumes[index]
		switch isExhausted := !volume.Allocation.ExhaustedAt.IsZero(); {
		case volume.IsClosed:
		case isExhausted && volume.Kind == volumemeta.PackedVolume:
			surplus = append(surplus, volume.ID)
		case !isExhausted && policy.IsDue(volume.CreatedAt):
			writable[volume.Kind] = append(writable[volume.Kind], volume)
		}
	}
	for kind, group := range writable {
		keptCount := getKeptCount(kind)
		if kind == volumemeta.PackedVolume {
			keptCount = max(keptCount, backlogTarget)
		}
		slices.SortFunc(group, func(a, b *Volume) int {
			return cmp.Or(cmp.Compare(b.Usage.LogicalBytes, a.Usage.LogicalBytes), cmp.Compare(b.ID, a.ID))
		})
		for _, volume := range group[min(keptCount, len(group)):] {
			surplus = append(surplus, volume.ID)
		}
	}
	slices.Sort(surplus)
	return surplus
}

// GetOpenTarget returns the number of packed volumes over which concurrent moves are spread. A node receives a chunk of
// every row of its volume, so few rows may share one. But no more are opened than remainingBytes will fill.
func (policy Policy) GetOpenTarget(remainingBytes int64, concurrency int) int {
	const minMovesPerVolume = 4
	return int(max(1, min(remainingBytes/policy.VolumeSize, int64(concurrency/minMovesPerVolume))))
}
