package compactor

import (
	"context"
	"errors"

	"restripe/internal/cluster"
	"restripe/internal/control/allocator"
	"restripe/internal/control/packing"
	"restripe/internal/control/volumeapi"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// oldCopyDivisor bounds the logical bytes of all old copies by this share of the free space. With their parity, the
// moves that await a release thus take at most a fifth of the space that would be free without them.
const oldCopyDivisor = 8

// errAwaitsOldCopies ends a pass that has used up its allowance. It is no failure.
var errAwaitsOldCopies = errors.New("further moves await the release of old copies")

// getFreeShare returns a share of the bytes that are free for use.
func getFreeShare(clusterMap *cluster.Map, use shard.SpaceUse, share float64) float64 {
	type key shard.SpaceUse
	return share * cluster.DeriveFromVersion(clusterMap, key(use), func() (freeBytes float64) {
		for _, id := range clusterMap.ListServingStorage() {
			freeBytes += float64(clusterMap.Nodes[id].GetFreeBytes(use))
		}
		return freeBytes
	})
}

// lacksConversionSpace reports whether the conversions that volumes await add more bytes than their tablet's share of
// the space.
func lacksConversionSpace(clusterMap *cluster.Map, volumes []packing.Volume, share float64) bool {
	var growthBytes float64
	for index := range volumes {
		volume := &volumes[index]
		growthBytes += float64(volume.GetSettledBytes()) * (clusterMap.GetTargetProfile(&volume.Volume).GetOverhead() - volume.Profile.GetOverhead())
	}
	return growthBytes > getFreeShare(clusterMap, shard.GrowthUse, share)
}

// getCopyAllowance returns the logical bytes of old copies from which a tablet starts no further move. It is positive,
// so a full cluster moves one row per tablet at a time.
func getCopyAllowance(clusterMap *cluster.Map, share float64) int64 {
	return max(1, int64(getFreeShare(clusterMap, shard.ReplacementUse, share))/oldCopyDivisor)
}

// selectSpaceUse returns the limit of a move whose copy is not larger than its sources.
func selectSpaceUse(clusterMap *cluster.Map, row packing.Row) shard.SpaceUse {
	switch {
	case !row.FreesSpace():
		return shard.GrowthUse
	case allocator.HasEnoughSpace(clusterMap, shard.ClientUse):
		return shard.ClientUse
	default:
		// Otherwise a full cluster could never free the deleted members of packed rows.
		return shard.ReplacementUse
	}
}

// isCopyLarger reports whether row takes more space under profile than its move frees.
func (sources sourceVolumes) isCopyLarger(row packing.Row, profile erasure.Profile) bool {
	var growthBytes float64
	for _, member := range row.Members {
		// Dead bytes include the members that earlier moves have copied, whose space is not free to be used again.
		if row.KeepsProfile {
			member.DeadRatio = 0
		}
		if source := sources[member.Extent.Volume]; source != nil {
			growthBytes += float64(member.Extent.Length) * (profile.GetOverhead() - member.GetOverhead(source))
		}
	}
	return growthBytes > 0
}

// allocateDestination returns the destination of row, and the limit of its writes. A copy that is larger than its
// sources has the limit of a split. Without that space, or if the pending conversions do not fit, it keeps their
// profile, and the policy converts it like them.
func (compactor *Compactor) allocateDestination(
	ctx context.Context, request allocator.Request, row packing.Row, sources sourceVolumes,
) (volumeapi.Reservation, shard.SpaceUse, error) {
	reservation, err := compactor.Allocator.AllocateBlocks(ctx, request)
	if err != nil || request.Use == shard.GrowthUse || !sources.isCopyLarger(row, reservation.Volume.Profile) {
		return reservation, request.Use, err
	}
	clusterMap, growth := compactor.Cluster.GetMap(), request
	growth.Use = shard.GrowthUse
	if !row.KeepsProfile && growth.CanUseVolume(clusterMap, &reservation.Volume) {
		return reservation, growth.Use, nil
	}
	if (row.KeepsProfile || !allocator.HasEnoughSpace(clusterMap, growth.Use)) &&
		allocator.HasEnoughSpace(clusterMap, request.Use) {
		request.Profile = request.SourceProfile
		reservation, err = compactor.Allocator.AllocateBlocks(ctx, request)
		if err == nil && reservation.Volume.Profile == request.Profile {
			return reservation, request.Use, nil
		}
	}
	reservation, err = compactor.Allocator.AllocateBlocks(ctx, growth)
	return reservation, growth.Use, err
}
