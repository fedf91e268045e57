package planner

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// balanceToleranceDivisor makes two nodes count as even if their surpluses differ by a twentieth of a target.
const balanceToleranceDivisor = 20

// NodeLoad compares the bytes on a node with its share of its cohort's bytes.
type NodeLoad struct {
	_                        struct{} `cbor:",toarray"`
	StoredBytes, TargetBytes int64
}

func (load NodeLoad) getSurplus() int64 { return load.StoredBytes - load.TargetBytes }

// Balance holds the load of each node that takes part in a rebalance.
type Balance map[topology.NodeID]NodeLoad

// NewBalance divides the bytes of each selected cohort among its nodes that are in service, by capacity.
func NewBalance(clusterMap *cluster.Map, cohorts []string, storedBytes map[topology.NodeID]int64) Balance {
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.IsUpStorage() && node.IsInService() && node.CapacityBytes > 0 &&
			(len(cohorts) == 0 || slices.Contains(cohorts, node.Cohort))
	})
	cohortBytes, cohortCapacities, balance := map[string]float64{}, map[string]float64{}, Balance{}
	for _, node := range nodes {
		cohortBytes[node.Cohort] += float64(storedBytes[node.ID])
		cohortCapacities[node.Cohort] += float64(node.CapacityBytes)
	}
	for _, node := range nodes {
		share := float64(node.CapacityBytes) / cohortCapacities[node.Cohort]
		balance[node.ID] = NodeLoad{
			StoredBytes: storedBytes[node.ID], TargetBytes: int64(share * cohortBytes[node.Cohort]),
		}
	}
	return balance
}

func (balance Balance) compareSurpluses(a, b topology.NodeID) int {
	return cmp.Or(cmp.Compare(balance[a].getSurplus(), balance[b].getSurplus()), cmp.Compare(a, b))
}

// Rebalancer plans the moves of successive volumes. Each move lowers the number of shared volumes or else the sum of
// the squared surpluses, so a rebalance ends, and never returns to an earlier distribution.
type Rebalancer struct {
	Balance
	// ChangedLoads is the part of Balance that the planned moves have changed.
	ChangedLoads Balance
	environment  Environment
	// targets has, for each cohort, the nodes that were below their target at the start, the emptiest first.
	targets map[string][]*placement.Node
}

// NewRebalancer returns a planner that adds its moves to balance.
func NewRebalancer(environment Environment, balance Balance) *Rebalancer {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(balance)), func(id topology.NodeID) bool {
		_, exists := environment.Map.Nodes[id]
		return !exists || balance[id].getSurplus() >= 0
	})
	slices.SortFunc(ids, balance.compareSurpluses)
	targets := map[string][]*placement.Node{}
	for _, id := range ids {
		node := environment.Map.Nodes[id].GetPlacementNode()
		targets[node.Cohort] = append(targets[node.Cohort], &node)
	}
	return &Rebalancer{balance, Balance{}, environment, targets}
}

// addBytes records that a node has gained byteCount, which may be negative. It ignores a node that takes no part.
func (rebalancer *Rebalancer) addBytes(id topology.NodeID, byteCount int64) {
	load, isIncluded := rebalancer.Balance[id]
	if !isIncluded {
		return
	}
	targets := rebalancer.targets[rebalancer.environment.Map.Nodes[id].Cohort]
	compareTarget := func(target *placement.Node, id topology.NodeID) int {
		return rebalancer.compareSurpluses(topology.NodeID(target.ID), id)
	}
	index, isTarget := slices.BinarySearchFunc(targets, id, compareTarget)
	load.StoredBytes += byteCount
	rebalancer.Balance[id], rebalancer.ChangedLoads[id] = load, load
	if isTarget {
		target := targets[index]
		others := slices.Delete(targets, index, index+1)
		index, _ = slices.BinarySearchFunc(others, id, compareTarget)
		copy(targets[index+1:], others[index:])
		targets[index] = target
	}
}

// PlanMove returns the step that begins the volume's move and the bytes that it copies. The step is a Wait with an
// error if the volume cannot move yet, and one without if it need not move. A shared volume first returns to its
// primary cohort.
func (rebalancer *Rebalancer) PlanMove(state volumemeta.VolumeState) (step Step, movedBytes int64) {
	view := &volumeView{Environment: rebalancer.environment, VolumeState: state}
	slots, nodes, slotBytes, hasMove := view.listSlots(), view.ListSlotNodes(), map[int]int64{}, false
	for _, entry := range view.Shards {
		slotBytes[view.Code.GetSlot(entry.Role)] += view.Usage.GetStoredBytes(entry.Role)
	}
	moveSlot := func(slot int, target topology.NodeID) {
		if target != 0 && target != nodes[slot] {
			slots[slot], movedBytes, hasMove = view.Map.Nodes[target].GetPlacementNode(), movedBytes+slotBytes[slot],
				true
			rebalancer.addBytes(nodes[slot], -slotBytes[slot])
			rebalancer.addBytes(target, slotBytes[slot])
		}
	}
	if placed, isPlaced := rebalancer.placeInPrimaryCohort(view, slots); isPlaced {
		for slot, node := range placed {
			moveSlot(slot, topology.NodeID(node.ID))
		}
	} else {
		weakensRackSpread := newRackSpreadCheck(view)
		for _, slot := range slices.SortedFunc(maps.Keys(slotBytes),
			func(a, b int) int { return cmp.Or(rebalancer.compareSurpluses(nodes[b], nodes[a]), a-b) }) {
			moveSlot(slot, rebalancer.selectTarget(view, slots, slot, slotBytes[slot], weakensRackSpread))
		}
	}
	if !hasMove {
		return Step{}, 0
	}
	// The shards that a move replaces could be deleted only together with the parity that the pause holds. The moves
	// leave the balance again, so that other volumes make them instead.
	if view.RetiringProfile != nil && view.Map.IsVolumePaused(&view.Volume) {
		for slot, node := range slots {
			if target := topology.NodeID(node.ID); target != nodes[slot] {
				rebalancer.addBytes(nodes[slot], slotBytes[slot])
				rebalancer.addBytes(target, -slotBytes[slot])
			}
		}
		return newWait(blockedError{errConversionPaused}), 0
	}
	return beginRebalanceMove(view, slots), movedBytes
}

// placeInPrimaryCohort returns false unless slots are shared, and their primary cohort takes part and can hold them
// all.
func (rebalancer *Rebalancer) placeInPrimaryCohort(view *volumeView, slots []placement.Node) ([]placement.Node, bool) {
	if !placement.SpansCohorts(slots) {
		return nil, false
	}
	cohort, _ := placement.GetMostCommonCohort(slots)
	isInCohort := func(node placement.Node) bool { return node.Cohort == cohort }
	placed, isPlaced := newPlacer(view).placeInOneCohort(isInCohort, func(node placement.Node) bool {
		_, isIncluded := rebalancer.Balance[topology.NodeID(node.ID)]
		return isIncluded && isInCohort(node)
	})
	return placed, isPlaced && !losesMergeHostTolerance(view, placed) && !newRackSpreadCheck(view)(placed)
}

// losesMergeHostTolerance reports whether a pending merge passes checkTargetPlacement on the current slots and not on
// slots, so that it would undo the move. checkMovedSlots omits this, because no merge undoes a drain.
func losesMergeHostTolerance(view *volumeView, slots []placement.Node) bool {
	target := view.Map.GetTargetProfile(&view.Volume)
	return isMerge(view.Profile, target) && checkTargetPlacement(view, target, slots) != nil &&
		checkTargetPlacement(view, target, view.listSlots()) == nil
}

// newRackSpreadCheck returns whether the loss of some rack would cost a stripe more chunks on slots than that of any rack
// does now. It covers the volume's widest rows, in the present and the target profile, and both the joined and the
// recorded racks.
func newRackSpreadCheck(view *volumeView) (weakensRackSpread func(slots []placement.Node) bool) {
	getMaxCount := func(profile erasure.Profile, slots []placement.Node) [2]int {
		used := slices.Clone(slots)
		clear(used[view.Usage.GetMaxUsedSlots():view.Code.DataSlots])
		return [2]int{
			placement.GetMaxRackChunkCount(view.Code.DataSlots, profile, used),
			placement.GetMaxRackChunkCount(view.Code.DataSlots, profile,
				placement.RelabelAsRacks(used, placement.JoinedRackDomain)),
		}
	}
	getLimits := sync.OnceValue(func() map[erasure.Profile][2]int {
		current, target := view.listSlots(), view.Map.GetTargetProfile(&view.Volume)
		return map[erasure.Profile][2]int{
			view.Profile: getMaxCount(view.Profile, current), target: getMaxCount(target, current),
		}
	})
	return func(slots []placement.Node) bool {
		for profile, limits := range getLimits() {
			if counts := getMaxCount(profile, slots); counts[0] > limits[0] || counts[1] > limits[1] {
				return true
			}
		}
		return false
	}
}

// beginRebalanceMove suspends a paused conversion, as a drain does. It waits for any other work on the volume.
func beginRebalanceMove(view *volumeView, slots []placement.Node) Step {
	if view.isPaused(view.Operation) {
		view.Volume = abortOperation(view, true)
	}
	if err := view.checkLayoutHealth(); err != nil {
		return newWait(err)
	}
	if err := view.checkDecodableBlocks(); err != nil {
		return newWait(err)
	}
	if view.Operation != nil || view.Suspended != nil && !view.isPaused(view.Suspended) || view.hasShardsToRetire() {
		return newWait(errors.New("an earlier operation has not finished"))
	}
	return beginMove(view, volumemeta.RebalanceMove, slots)
}

// selectTarget returns the emptiest node of the same cohort that should take a slot of byteCount, or 0.
func (rebalancer *Rebalancer) selectTarget(
	view *volumeView, slots []placement.Node, slot int, byteCount int64, weakensRackSpread func([]placement.Node) bool,
) topology.NodeID {
	source := rebalancer.Balance[topology.NodeID(slots[slot].ID)]
	if source.getSurplus() <= 0 || byteCount == 0 {
		return 0
	}
	// The checks of a placement see only the rack and the host of a node without a slot. If they refuse it on a host of
	// its own, they refuse its whole rack.
	var refusedRacks []string
	var refusedHosts []*placement.Node
	reserved := view.listAddedSlotNodes()
	for _, target := range rebalancer.targets[slots[slot].Cohort] {
		isOnHost := func(other placement.Node) bool { return other.Rack == target.Rack && other.Host == target.Host }
		if slices.Contains(refusedRacks, target.Rack) ||
			slices.ContainsFunc(refusedHosts, func(other *placement.Node) bool { return isOnHost(*other) }) {
			continue
		}
		id := topology.NodeID(target.ID)
		surplus := rebalancer.Balance[id].getSurplus()
		if surplus >= 0 || source.getSurplus()-surplus <= max(byteCount, source.TargetBytes/balanceToleranceDivisor) {
			break
		}
		hasSlot := slices.Contains(reserved, id) ||
			slices.ContainsFunc(slots, func(other placement.Node) bool { return other.ID == uint64(id) })
		if hasSlot || !view.Map.Nodes[id].IsInService() || view.getFreeBytes(id, qos.ClassConversion) < byteCount {
			continue
		}
		moved := slices.Clone(slots)
		moved[slot] = *target
		switch {
		case !weakensRackSpread(moved) && !losesMergeHostTolerance(view, moved) && checkMovedSlots(view, moved,
			view.Profile, view.Map.GetTargetProfile(&view.Volume), view.getWidestProfile()) == nil:
			return id
		case slices.ContainsFunc(slots, isOnHost):
			refusedHosts = append(refusedHosts, target)
		default:
			refusedRacks = append(refusedRacks, target.Rack)
		}
	}
	return 0
}
