package controller

import (
	"context"
	"errors"
	"slices"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/packing"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// oldCopyDivisor bounds the logical bytes of all old copies by this share of the free space. With their parity, the moves
// that await a release thus take at most a fifth of the space that would be free without them.
const oldCopyDivisor = 8

// errAwaitsOldCopies ends a pass that has used up its allowance. It is no failure.
var errAwaitsOldCopies = errors.New("further moves await the release of old copies")

// getCopyAllowance returns the logical bytes after which a pass starts no further move. It is positive if the tablet has no
// old copy, so a full cluster moves one row per tablet at a time.
func getCopyAllowance(clusterMap *cluster.Map, volumes []packing.Volume) int64 {
	var freeBytes int64
	for _, node := range clusterMap.Nodes {
		if isServingStorage(node) {
			freeBytes += node.GetFreeBytes(shard.ReplacementUse)
		}
	}
	allowance := max(1, freeBytes/oldCopyDivisor/int64(clusterMap.Settings.TabletCount))
	for index := range volumes {
		allowance -= volumes[index].Usage.OldCopyBytes
	}
	return allowance
}

// selectSpaceUse returns the limit of a move whose copy is not larger than its sources.
func selectSpaceUse(clusterMap *cluster.Map, row packing.Row) shard.SpaceUse {
	switch {
	case !row.FreesSpace():
		return shard.GrowthUse
	case hasEnoughSpace(clusterMap, shard.ClientUse):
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
		if source := sources[member.Extent.Volume]; source != nil {
			growthBytes += float64(member.Extent.Length) * (profile.GetOverhead() - member.GetOverhead(source))
		}
	}
	return growthBytes > 0
}

// allocateDestination returns the destination of row, and the limit of its writes. A copy that is larger than its sources has
// the limit of a split. Without that space, or if their own conversion is blocked, it keeps their profile, and the policy converts it like them.
func (m *mover) allocateDestination(ctx context.Context, request allocationRequest, row packing.Row, sources sourceVolumes) (Reservation, shard.SpaceUse, error) {
	reservation, err := m.allocateBlocks(ctx, request)
	if err != nil || request.use == shard.GrowthUse || !sources.isCopyLarger(row, reservation.Volume.Profile) {
		return reservation, request.use, err
	}
	clusterMap, growth := m.cluster.GetMap(), request
	growth.use = shard.GrowthUse
	isBlocked := slices.ContainsFunc(row.Members, func(member packing.Candidate) bool { return member.IsConversionBlocked })
	if !isBlocked && (&allocator{clusterMap: clusterMap, allocationRequest: growth}).canStoreRow(&reservation.Volume) {
		return reservation, growth.use, nil
	}
	if (isBlocked || !hasEnoughSpace(clusterMap, growth.use)) && hasEnoughSpace(clusterMap, request.use) {
		for _, source := range sources {
			request.profile = cluster.CombineProfiles(request.profile, source.Profile)
		}
		reservation, err = m.allocateBlocks(ctx, request)
		if err == nil && reservation.Volume.Profile == request.profile {
			return reservation, request.use, nil
		}
	}
	reservation, err = m.allocateBlocks(ctx, growth)
	return reservation, growth.use, err
}
