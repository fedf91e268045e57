package allocator

import (
	"errors"
	"fmt"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// CheckWritable returns the error that a client's write gets if no volume can be placed under clusterMap.
func CheckWritable(clusterMap *cluster.Map) error {
	trial := volumeSelector{clusterMap: clusterMap, Request: Request{Use: shard.ClientUse}}
	_, _, err := trial.placeVolume(0)
	return err
}

// ErrDestinationOutdated is no failure. The next pass uses another destination.
var ErrDestinationOutdated = errors.New("the destination of a move no longer satisfies the policy or the failure domain")

// CheckDestination fails if destination violates the failure domain, because a move releases the old copies. It also
// fails if destination is less durable than SourceProfile, and than a destination that would be reserved now.
func CheckDestination(clusterMap *cluster.Map, sourceProfile erasure.Profile, destination *volumemeta.Volume) error {
	if !clusterMap.SurvivesFailureDomain(destination) {
		return ErrDestinationOutdated
	}
	selector := volumeSelector{clusterMap: clusterMap, Request: Request{SourceProfile: sourceProfile}}
	for _, profile := range []erasure.Profile{sourceProfile, selector.getPolicyProfile(destination.ListSlotNodes())} {
		if cluster.CombineProfiles(destination.Profile, profile) == destination.Profile {
			return nil
		}
	}
	return ErrDestinationOutdated
}

// CanUseVolume reports whether the nodes of volume accept a row of request under clusterMap.
func (request Request) CanUseVolume(clusterMap *cluster.Map, volume *volumemeta.Volume) bool {
	return (&volumeSelector{clusterMap: clusterMap, Request: request}).canStoreRow(volume)
}

// HasEnoughSpace reports whether hasEnoughNodes holds for those that accept rows for use, without the avoided ones.
func HasEnoughSpace(clusterMap *cluster.Map, use shard.SpaceUse, avoided ...topology.NodeID) bool {
	type key struct {
		use     shard.SpaceUse
		avoided string
	}
	return cluster.DeriveFromVersion(clusterMap, key{use, fmt.Sprint(slices.Sorted(slices.Values(avoided)))},
		func() bool {
			return hasEnoughNodes(clusterMap, func(node cluster.Node) bool {
				return acceptsRows(clusterMap, node, use) && !slices.Contains(avoided, node.ID)
			})
		})
}

// HasEnoughServingNodes reports whether the nodes that are up and in service hold a volume of the full width.
func HasEnoughServingNodes(clusterMap *cluster.Map) bool {
	type key struct{}
	return cluster.DeriveFromVersion(clusterMap, key{}, func() bool {
		return hasEnoughNodes(clusterMap, isServingStorage)
	})
}

// hasEnoughNodes reports whether a new volume on the writable nodes would be as wide as one on all nodes that are
// neither lost nor draining. Slots that share a node and narrower stripes cost space, a repair and a merge, which a
// move can avoid by waiting. The protection of a move's destination does not depend on it.
func hasEnoughNodes(clusterMap *cluster.Map, isWritable func(cluster.Node) bool) bool {
	remaining, writable := clusterMap.ListNodes(cluster.Node.IsRemainingStorage), clusterMap.ListNodes(isWritable)
	for cohort := range clusterMap.CountCohortNodes() {
		policy := clusterMap.GetPolicy(cohort).Profile
		if cluster.GetAttainableDomain(writable, policy) < cluster.GetAttainableDomain(remaining, policy) {
			return false
		}
	}
	return len(writable) >= min(len(remaining), clusterMap.Settings.Code.DataSlots+clusterMap.GetMaxParityCount())
}

func isServingStorage(node cluster.Node) bool { return node.IsUpStorage() && node.IsInService() }

func acceptsRows(clusterMap *cluster.Map, node cluster.Node, use shard.SpaceUse) bool {
	return node.IsUpStorage() && node.IsInService() &&
		clusterMap.HasCapacityForRow(node, clusterMap.GetPolicy(node.Cohort).Profile, use)
}
