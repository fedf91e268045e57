package allocator

import (
	"math/rand/v2"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// placeVolume draws a cohort by free space and places a volume with its policy, or in another cohort with that one's
// policy if the first is too small. The policy becomes stricter if the volume has to span cohorts.
func (selector *volumeSelector) placeVolume(volumeIndex uint64) (erasure.Profile, []topology.NodeID, error) {
	pool := selector.clusterMap.GetPlacementPool(selector.Use)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	getNode := func(id uint64) cluster.Node { return selector.clusterMap.Nodes[topology.NodeID(id)] }
	cohort := pool.DrawCohort(func(id uint64) bool { return selector.isWritable(getNode(id)) }, random)
	policy := selector.getCohortProfile(cohort)
	slots, isPlaced := pool.PlaceVolume(placement.Draw{
		DataSlots: selector.clusterMap.Settings.Code.DataSlots, Profile: policy, Cohort: cohort, Random: random,
		IsCandidate: func(id uint64) bool {
			node := getNode(id)
			return selector.isWritable(node) && selector.clusterMap.HasCapacityForRow(node, policy, selector.Use)
		},
	}, volumeIndex)
	if isPlaced {
		return policy, listSlotIDs(slots), nil
	}
	return selector.searchAllNodes(cohort, volumeIndex)
}

func listSlotIDs(slots []placement.Node) []topology.NodeID {
	ids := make([]topology.NodeID, len(slots))
	for index, slot := range slots {
		ids[index] = topology.NodeID(slot.ID)
	}
	return ids
}

// searchAllNodes is placeVolume for a cohort whose nodes or racks are too few to satisfy every placement rule.
func (selector *volumeSelector) searchAllNodes(
	cohort string, volumeIndex uint64,
) (erasure.Profile, []topology.NodeID, error) {
	writable := selector.clusterMap.ListNodes(selector.isWritable)
	policy := selector.getCohortProfile(cohort)
	for mayChangeCohort := true; ; {
		profile, slots, err := selector.placeUnderPolicy(writable, cohort, policy, volumeIndex)
		if err != nil {
			return policy, nil, err
		}
		if mayChangeCohort && slots[0].Cohort != cohort && !placement.SpansCohorts(slots) {
			cohort, policy, mayChangeCohort = slots[0].Cohort, selector.getCohortProfile(slots[0].Cohort), false
			continue
		}
		nodes := listSlotIDs(slots)
		required := cluster.CombineProfiles(policy, selector.getPolicyProfile(nodes))
		if required == policy {
			return profile, nodes, nil
		}
		policy = required
	}
}

// placeUnderPolicy returns the widest write profile that survives the loss of FailureDomain, and its slots. A
// narrower one that has GetTargetRank precedes one that lacks it.
func (selector *volumeSelector) placeUnderPolicy(
	writable []cluster.Node, cohort string, policy erasure.Profile, volumeIndex uint64,
) (erasure.Profile, []placement.Node, error) {
	domain := selector.clusterMap.FailureDomain
	var widestProfile erasure.Profile
	var widestSlots []placement.Node
	for _, profile := range cluster.ListWriteProfiles(policy) {
		request := selector.newPlacementRequest(writable, cohort, profile)
		if len(request.Candidates) < selector.clusterMap.GetWriteNodeCount(policy) ||
			placement.GetAttainableDomain(request.Candidates, profile) < domain {
			continue
		}
		slots, err := placement.PlaceVolume(request, volumeIndex)
		if err != nil {
			continue
		}
		rank := placement.RankSlots(request.DataSlots, profile, slots)
		if rank >= selector.clusterMap.GetTargetRank() {
			return profile, slots, nil
		}
		if rank >= domain && widestSlots == nil {
			widestProfile, widestSlots = profile, slots
		}
	}
	if widestSlots != nil {
		return widestProfile, widestSlots, nil
	}
	return policy, nil, selector.newPlacementError(writable, policy, domain)
}

func (selector *volumeSelector) newPlacementRequest(
	writable []cluster.Node, cohort string, profile erasure.Profile,
) placement.Request {
	request := placement.Request{
		DataSlots: selector.clusterMap.Settings.Code.DataSlots, Profile: profile, Cohort: cohort,
		Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
	}
	for _, node := range writable {
		if selector.clusterMap.HasCapacityForRow(node, profile, selector.Use) {
			request.Candidates = append(request.Candidates, selector.getPlacementNode(node))
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(selector.Avoided))) {
		if node := selector.clusterMap.Nodes[id]; acceptsRows(selector.clusterMap, node, selector.Use) {
			request.Avoided = append(request.Avoided, selector.getPlacementNode(node))
		}
	}
	return request
}

// newPlacementError explains why the writable nodes hold no volume. The kind is NoSpace if they would with the full
// ones.
func (selector *volumeSelector) newPlacementError(
	writable []cluster.Node, policy erasure.Profile, domain placement.Domain,
) error {
	profiles, requiredCount := cluster.ListWriteProfiles(policy), selector.clusterMap.GetWriteNodeCount(policy)
	narrowest := profiles[len(profiles)-1]
	serving := selector.clusterMap.ListNodes(func(node cluster.Node) bool {
		return selector.isWritable(node) || isServingStorage(node) &&
			!acceptsRows(selector.clusterMap, node, selector.Use)
	})
	isForSpace := len(serving) >= requiredCount && cluster.GetAttainableDomain(serving, narrowest) >= domain
	const spreadFormat = "a write must survive the loss of a %s, which needs %d storage nodes with at most %d in each %[1]s; the nodes that %[4]s are %s"
	switch {
	case len(writable) < requiredCount && isForSpace:
		return errkind.NoSpace.Errorf("a write needs %d storage nodes with free space, and %d have some", requiredCount,
			len(writable))
	case len(writable) < requiredCount:
		return errkind.Unavailable.Errorf("a write needs %d storage nodes, and only %d are usable", requiredCount,
			len(writable))
	case !isForSpace:
		return errkind.Unavailable.Errorf(spreadFormat, domain, narrowest.GetWidth(), narrowest.ParityCount,
			"are usable", cluster.DescribeDomains(writable, domain))
	case cluster.GetAttainableDomain(writable, narrowest) < domain:
		return errkind.NoSpace.Errorf(spreadFormat, domain, narrowest.GetWidth(), narrowest.ParityCount,
			"have free space", cluster.DescribeDomains(writable, domain))
	default:
		return errkind.NoSpace.Errorf("a write needs a narrower stripe than %s, and too few storage nodes have free space for its parity", policy)
	}
}
