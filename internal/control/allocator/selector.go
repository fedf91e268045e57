package allocator

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/control/volumeapi"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

// volumeRotation spreads reservations over the open volumes.
type volumeRotation struct {
	reservationCount int
	// usable has the volumes that were usable without avoided nodes at the last scan. A busy tablet has hundreds, so
	// above OpenVolumeTarget a reservation reads only the one that it takes.
	usable []volumemeta.Volume
}

func (rotation *volumeRotation) selectNext(volumes []volumemeta.Volume) volumemeta.Volume {
	volume := volumes[rotation.reservationCount%len(volumes)]
	rotation.reservationCount++
	return volume
}

// allocationCursors holds the allocations that a transaction has changed, which its own reads do not see.
type allocationCursors map[shard.VolumeID]volumemeta.Allocation

// volumeSelector serves one reservation within one transaction.
type volumeSelector struct {
	tabletID    tablet.ID
	transaction *tablet.Transaction
	clusterMap  *cluster.Map
	rotation    *volumeRotation
	// cursors is nil if the transaction has no other reservation.
	cursors allocationCursors
	// ringIndex is for a new volume. It is nil if the root has issued none.
	ringIndex        *uint64
	hasCreatedVolume bool
	Request
}

// getCohortProfile returns the fitted profile of a new volume in cohort.
func (selector *volumeSelector) getCohortProfile(cohort string) erasure.Profile {
	return selector.clusterMap.FitProfile(cmp.Or(selector.Profile,
		selector.clusterMap.GetWriteProfile(cohort, selector.SourceProfile)))
}

// getPolicyProfile returns the fitted profile that satisfies the cohorts of all of nodes.
func (selector *volumeSelector) getPolicyProfile(nodes []topology.NodeID) (profile erasure.Profile) {
	var cohorts []string
	for _, id := range nodes {
		if cohort := selector.clusterMap.Nodes[id].Cohort; !slices.Contains(cohorts, cohort) {
			cohorts = append(cohorts, cohort)
			profile = cluster.CombineProfiles(profile, selector.getCohortProfile(cohort))
		}
	}
	return profile
}

func (selector *volumeSelector) getPlacementNode(node cluster.Node) placement.Node {
	placed := node.GetPlacementNode()
	placed.FreeBytes = node.GetFreeBytes(selector.Use)
	return placed
}

func (selector *volumeSelector) isWritable(node cluster.Node) bool {
	return acceptsRows(selector.clusterMap, node, selector.Use) && !slices.Contains(selector.Avoided, node.ID)
}

func (selector *volumeSelector) reserveBlocks(mayCreate bool) (reservation volumeapi.Reservation, err error) {
	if reservation, isReserved, err := selector.reserveFromRotation(); isReserved || err != nil {
		return reservation, err
	}
	open, err := volumemeta.ListWritableVolumes(selector.transaction)
	if err != nil {
		return reservation, err
	}
	open = slices.DeleteFunc(open, func(volume volumemeta.Volume) bool { return volume.Kind != selector.Kind })
	usable := selector.selectUsableVolumes(open)
	selector.updateRotation(open, usable)
	var allocation volumemeta.Allocation
	switch {
	case len(usable) >= selector.OpenTarget || selector.isOverdue && len(usable) > 0:
		reservation.Volume = selector.rotation.selectNext(usable)
		allocation, err = volumemeta.GetAllocation(selector.transaction, reservation.Volume.ID)
	case !mayCreate:
		err = errNeedsNewVolume
	default:
		if len(open) >= maxOpenVolumes+2*max(0, selector.OpenTarget-OpenVolumeTarget) {
			_, err = SealVolume(selector.transaction, open[0].ID)
		}
		if err == nil {
			reservation.Volume, allocation, err = selector.createVolume()
		}
	}
	if err != nil {
		return reservation, err
	}
	reservation.Blocks = selector.takeBlocks(reservation.Volume.ID, allocation)
	return reservation, nil
}

// takeBlocks advances the cursor of a volume, whose allocation was stored before the transaction.
func (selector *volumeSelector) takeBlocks(id shard.VolumeID, stored volumemeta.Allocation) shard.Range {
	allocation, isChanged := selector.cursors[id]
	if !isChanged {
		allocation = stored
	}
	blocks := volumemeta.ReserveBlocks(selector.transaction, id, allocation, selector.BlockCount)
	if selector.cursors != nil {
		allocation.NextBlock = blocks.GetEnd()
		selector.cursors[id] = allocation
	}
	return blocks
}

func (selector *volumeSelector) updateRotation(open, usable []volumemeta.Volume) {
	selector.rotation.usable = usable
	if len(selector.Avoided) > 0 && len(open) > OpenVolumeTarget {
		unrestricted := *selector
		unrestricted.Avoided = nil
		selector.rotation.usable = unrestricted.selectUsableVolumes(open)
	}
}

// reserveFromRotation reserves nothing if the rotation has too few volumes, or if its next one is no longer usable.
func (selector *volumeSelector) reserveFromRotation() (reservation volumeapi.Reservation, isReserved bool, err error) {
	candidates := selector.rotation.usable
	if len(selector.Avoided) > 0 {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(volume volumemeta.Volume) bool {
			return volume.ContainsShard(func(entry volumemeta.Shard) bool {
				return slices.Contains(selector.Avoided, entry.Node)
			})
		})
	}
	if len(candidates) <= OpenVolumeTarget || len(candidates) < selector.OpenTarget {
		return reservation, false, nil
	}
	id := selector.rotation.selectNext(candidates).ID
	// A sealed volume has no allocation.
	allocation, err := volumemeta.GetAllocation(selector.transaction, id)
	if err != nil || allocation.NextBlock >= allocation.EndBlock {
		return reservation, false, err
	}
	current, err := volumemeta.ReadVolume(selector.transaction, id)
	if err != nil || len(selector.selectUsableVolumes([]volumemeta.Volume{current.Volume})) == 0 {
		return reservation, false, err
	}
	return volumeapi.Reservation{Volume: current.Volume, Blocks: selector.takeBlocks(id, allocation)}, true, nil
}

// selectUsableVolumes drops the volumes that cannot take a row with the required protection, those that a wave or a
// collection has outdated, and those whose getLayoutCost is above that of a new volume.
func (selector *volumeSelector) selectUsableVolumes(open []volumemeta.Volume) []volumemeta.Volume {
	getNewCost := sync.OnceValue(func() int {
		profile, nodes, err := selector.placeVolume(0)
		if err != nil {
			return math.MaxInt
		}
		return selector.getLayoutCost(profile, nodes)
	})
	return slices.DeleteFunc(slices.Clone(open), func(volume volumemeta.Volume) bool {
		cost := selector.getLayoutCost(volume.Profile, volume.ListSlotNodes())
		return selector.isOutdated(&volume) || !selector.canStoreRow(&volume) || !selector.isProtected(&volume) ||
			cost > 0 && cost > getNewCost()
	})
}

func (selector *volumeSelector) isOutdated(volume *volumemeta.Volume) bool {
	environment := planner.Environment{Map: selector.clusterMap, MovingEpoch: selector.MovingEpoch}
	return environment.PrecedesCollection(volume) ||
		volume.CreationWave != selector.clusterMap.Wave.ID &&
			volume.Profile != selector.getPolicyProfile(volume.ListSlotNodes()) ||
		selector.Profile != erasure.Profile{} &&
			volume.Profile.ParityCount != selector.clusterMap.FitProfile(selector.Profile).ParityCount
}

// getLayoutCost orders layouts by whether they exceed a joined rack, then by how much narrower than their policy they
// are, and then by whether slots share a node. It is 0 for a layout that does none of that.
func (selector *volumeSelector) getLayoutCost(profile erasure.Profile, nodes []topology.NodeID) int {
	cost := 2 * max(0, selector.getPolicyProfile(nodes).DataCount/profile.DataCount-1)
	if len(slices.Compact(slices.Sorted(slices.Values(nodes)))) < len(nodes) {
		cost++
	}
	clusterMap, dataSlots := selector.clusterMap, len(nodes)-profile.ParityCount
	if clusterMap.HasJoinedRacks() &&
		placement.RankSlots(dataSlots, profile, clusterMap.ListPlacementNodes(nodes)) < clusterMap.GetTargetRank() {
		cost += 2 * dataSlots
	}
	return cost
}

func (selector *volumeSelector) canStoreRow(volume *volumemeta.Volume) bool {
	return !slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
		node := selector.clusterMap.Nodes[entry.Node]
		return !selector.clusterMap.IsShardHealthy(entry) || !selector.isWritable(node) ||
			!entry.Role.IsData() && !selector.clusterMap.HasCapacityForRow(node, volume.Profile, selector.Use)
	})
}

// isProtected can be false for an open volume after a change of the policy, of a node's rack, or of the set of racks.
func (selector *volumeSelector) isProtected(volume *volumemeta.Volume) bool {
	policy := selector.getPolicyProfile(volume.ListSlotNodes())
	return cluster.CombineProfiles(volume.Profile, policy) == volume.Profile &&
		selector.clusterMap.SurvivesFailureDomain(volume)
}

// TakeRingIndex falls back to a sequence of the tablet's own, which interleaves with those of the other tablets.
func (selector *volumeSelector) takeRingIndex() (uint64, error) {
	if selector.ringIndex != nil {
		return *selector.ringIndex, nil
	}
	index, err := volumemeta.TakeVolumeIndex(selector.transaction, getRingSequence(selector.Kind))
	return uint64(index)*uint64(selector.clusterMap.Settings.TabletCount) + uint64(selector.tabletID) - 1, err
}

func (selector *volumeSelector) createVolume() (volumemeta.Volume, volumemeta.Allocation, error) {
	settings, now := selector.clusterMap.Settings, selector.transaction.GetTime()
	index, err := selector.takeRingIndex()
	if err != nil {
		return volumemeta.Volume{}, volumemeta.Allocation{}, err
	}
	profile, nodes, err := selector.placeVolume(index)
	if err != nil {
		return volumemeta.Volume{}, volumemeta.Allocation{}, err
	}
	volume := volumemeta.Volume{
		Kind: selector.Kind, Code: settings.Code, Profile: profile, CreatedAt: now,
		CreationWave:            selector.clusterMap.Wave.ID,
		CreationCollectionEpoch: selector.clusterMap.CollectionEpoch,
		Verified:                volumemeta.ScrubMark{Time: now, Epoch: selector.clusterMap.ScrubEpoch},
		IsNarrowed:              profile != selector.clusterMap.GetPolicyProfile(nodes),
	}
	for _, role := range settings.Code.ListRoles(profile) {
		node := selector.clusterMap.Nodes[nodes[settings.Code.GetSlot(role)]]
		volume.Shards = append(volume.Shards,
			volumemeta.Shard{Number: volume.ShardCount, Role: role, Node: node.ID, AuditedEpoch: node.Epoch})
		volume.ShardCount++
	}
	volume.SortShards()
	selector.hasCreatedVolume = true
	volume.CapacityBlocks = GetCapacityBlocks(selector.clusterMap, &volume)
	allocation, err := volumemeta.CreateVolume(selector.transaction, selector.tabletID,
		selector.clusterMap.Restore.Epoch, &volume, volume.CapacityBlocks)
	return volume, allocation, err
}

// GetCapacityBlocks derives Volume.CapacityBlocks from the settings and the nodes if the record lacks it.
func GetCapacityBlocks(clusterMap *cluster.Map, volume *volumemeta.Volume) int64 {
	if volume.CapacityBlocks > 0 {
		return volume.CapacityBlocks
	}
	shardBytes := clusterMap.Settings.VolumeSize / int64(volume.Code.DataSlots)
	stripeCount := int64(max(2, volume.Code.DataSlots/volume.Profile.DataCount))
	for _, entry := range volume.Shards {
		shardBytes = min(shardBytes, clusterMap.Nodes[entry.Node].CapacityBytes/capacityFraction/stripeCount)
	}
	return max(1, shardBytes/shard.BlockSize)
}
