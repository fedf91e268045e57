package planner

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// lowersTolerance reports whether some set of losses is decodable under from and not under to.
func lowersTolerance(from, to erasure.Profile) bool {
	return from.DataCount%to.DataCount != 0 || to.ParityCount < from.ParityCount
}

// isMerge reports whether each stripe of to joins several stripes of from, with the same parity count.
func isMerge(from, to erasure.Profile) bool {
	return to != from && to.ParityCount == from.ParityCount && to.DataCount%from.DataCount == 0
}

func (d *decision) listSlots() []placement.Node { return d.Map.ListSlots(&d.Volume) }

// newVolumeOnSlots returns a copy of the volume whose current shards are on slots.
func (d *decision) newVolumeOnSlots(slots []placement.Node) *volumemeta.Volume {
	moved := d.CloneVolume()
	for index, entry := range moved.Shards {
		moved.Shards[index].Node = topology.NodeID(slots[d.Code.GetSlot(entry.Role)].ID)
	}
	return &moved
}

// resizeSlots drops the parity slots that profile lacks, and leaves those that it adds empty.
func (d *decision) resizeSlots(slots []placement.Node, profile erasure.Profile) []placement.Node {
	resized := make([]placement.Node, d.Code.DataSlots+profile.ParityCount)
	copy(resized, slots)
	return resized
}

// getFreeBytes returns the space that a new build of class may take on a node, or -1 if it accepts none.
func (d *decision) getFreeBytes(id topology.NodeID, class qos.Class) int64 {
	node := d.Map.Nodes[id]
	switch {
	case !node.IsUpStorage() || d.hasWriteFailure(id):
		return -1
	case class == qos.ClassRepair:
		return node.RepairFreeBytes
	case d.isPlacingConversion:
		return node.GetFreeBytes(shard.GrowthUse)
	default:
		return node.FreeBytes
	}
}

// newPlacementRequest offers the nodes on which class has room for any one slot of profile. An open volume is offered
// only nodes that a new volume may use too, because each of its successors would otherwise be sealed for the same reason.
func (d *decision) newPlacementRequest(class qos.Class, profile erasure.Profile, slots []placement.Node) placement.Request {
	request := placement.Request{
		DataSlots: d.Code.DataSlots, Profile: profile, Current: slots, Random: rand.New(rand.NewPCG(uint64(d.ID), d.Version)),
	}
	isCandidate := d.newCandidateFilter(class, profile)
	request.Candidates = make([]placement.Node, 0, len(d.Map.Nodes))
	for id, node := range d.Map.Nodes {
		if isCandidate(uint64(id)) {
			candidate := node.GetPlacementNode()
			candidate.FreeBytes = d.getFreeBytes(id, class)
			request.Candidates = append(request.Candidates, candidate)
		}
	}
	slices.SortFunc(request.Candidates, func(a, b placement.Node) int { return cmp.Compare(a.ID, b.ID) })
	return request
}

func (d *decision) decideRepair() Step { return selectStep(d.decideSlotRepair, d.decideStripeParity) }

// decideSlotRepair rebuilds damaged shards on their own nodes, and moves the slots whose nodes are gone or
// cannot take the rebuild.
func (d *decision) decideSlotRepair() Step {
	var vacated []int
	hasDamage := false
	for _, entry := range d.Shards {
		isDamaged := entry.Damage != volumemeta.Intact && d.isUp(entry)
		hasDamage = hasDamage || isDamaged
		mustMove := d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild() || isDamaged && !d.hasRoomForSlot(entry)
		if slot := d.Code.GetSlot(entry.Role); mustMove && !slices.Contains(vacated, slot) {
			vacated = append(vacated, slot)
		}
	}
	if len(vacated) == 0 && !hasDamage {
		return Step{}
	}
	if GetFaultTolerance(d.Map, d.VolumeState) < 1 {
		// The next loss would be fatal, so the repair does not count on the return of nodes in maintenance.
		vacated = append(vacated, d.listSlotIndexes(func(entry volumemeta.Shard) bool {
			return d.isInMaintenance(entry) && d.Map.Nodes[entry.Node].GetShardState() == cluster.NodeDown
		})...)
	}
	// A narrower target needs fewer nodes, so it may restore the redundancy that the current profile cannot.
	step := d.beginRepair(d.Profile, vacated)
	if target := d.Map.GetTargetProfile(&d.Volume); step.Action == Wait && target != d.Profile && !lowersTolerance(d.Profile, target) && !d.Map.IsVolumePaused(&d.Volume) {
		step = selectStep(func() Step { return step }, func() Step { return d.beginRepair(target, vacated) })
	}
	if step.Action != Wait {
		return step
	}
	// Inconsistent parity that cannot be rebuilt must not delay the other stripes.
	restricted := *d
	restricted.keptShards = d.listUnbuildableShards()
	for _, planner := range []*decision{&restricted, d} {
		if partial := planner.beginPartialRepair(vacated); partial.Action != Wait {
			return partial
		}
		if len(planner.keptShards) == 0 {
			break
		}
	}
	return step
}

// beginPartialRepair moves those of vacated that it can, because a slot without a node or without sources must not delay the others.
func (d *decision) beginPartialRepair(vacated []int) Step {
	var movable []int
	partial := d.beginRepair(d.Profile, nil)
	for _, slot := range vacated {
		if extended := d.beginRepair(d.Profile, append(movable, slot)); extended.Action != Wait {
			movable, partial = append(movable, slot), extended
		}
	}
	return partial
}

// hasRoomForSlot reports whether the node of entry can take a second copy of the damaged shards that it holds.
func (d *decision) hasRoomForSlot(entry volumemeta.Shard) bool {
	var requiredBytes int64
	for _, other := range d.Shards {
		if other.Node == entry.Node && other.Damage != volumemeta.Intact {
			requiredBytes += d.Usage.GetStoredBytes(other.Role)
		}
	}
	return d.getFreeBytes(entry.Node, qos.ClassRepair) >= requiredBytes
}

// beginRepair uses a node that is draining or in maintenance only if the others do not suffice.
func (d *decision) beginRepair(profile erasure.Profile, vacated []int) Step {
	placed, err := d.replaceSlots(qos.ClassRepair, profile, vacated)
	if err != nil {
		fallback := *d
		fallback.mayUseAnyNode = true
		placed, err = fallback.replaceSlots(qos.ClassRepair, profile, vacated)
	}
	if err != nil {
		return newWait(d.newPlacementError("no node with free space can take a lost shard: %w", err))
	}
	if profile == d.Profile {
		if preferred := d.preferOriginalDomains(qos.ClassRepair, vacated, placed); !slices.Equal(preferred, placed) {
			if step := d.recordOperation(&volumemeta.Operation{Class: qos.ClassRepair, Profile: profile}, preferred); step.Action == Begin {
				return step
			}
		}
	}
	operation := &volumemeta.Operation{Class: qos.ClassRepair, Profile: profile}
	if profile != d.Profile {
		// The added parity outlasts the outage, so it has the limit of a split.
		operation.SpaceUse = new(shard.GrowthUse)
	}
	return d.recordOperation(operation, placed)
}

// replaceSlots returns slots for profile in which other nodes, with room for class, have the vacated ones.
// It prefers the nodes with room for a parity slot, because those can also take a data slot of every stripe,
// but not to the tolerance of a rack or a host, nor to the volume's cohort.
func (d *decision) replaceSlots(class qos.Class, profile erasure.Profile, vacated []int) ([]placement.Node, error) {
	placed, err := d.placeVacatedSlots(class, profile, vacated)
	if len(vacated) == 0 {
		return placed, err
	}
	if err != nil {
		return d.placeOnSmallerNodes(class, profile, vacated, err)
	}
	if domain := placement.GetToleratedDomain(d.Code.DataSlots, profile, placed); domain < d.Map.GetToleratedDomain(&d.Volume) {
		retried, err := d.placeOnSmallerNodes(class, profile, vacated, placement.ErrTooFewNodes)
		if err == nil && placement.GetToleratedDomain(d.Code.DataSlots, profile, retried) > domain && d.hasRoomForMovedSlots(class, profile, retried) {
			placed = retried
		}
	}
	return d.preferOwnCohort(class, profile, vacated, placed), nil
}

// placeOnSmallerNodes is placeVacatedSlots with the nodes that have room only for a data slot. If it must also place a parity
// slot, its error is parityErr.
func (d *decision) placeOnSmallerNodes(class qos.Class, profile erasure.Profile, vacated []int, parityErr error) ([]placement.Node, error) {
	if slices.Max(vacated) >= d.Code.DataSlots || profile.ParityCount > d.Profile.ParityCount {
		if placer := d.newDataSlotPlacer(profile); placer != nil {
			if retried, err := placer.placeVacatedSlots(class, profile, vacated); err == nil && d.hasRoomForMovedSlots(class, profile, retried) {
				return retried, nil
			}
		}
		return nil, parityErr
	}
	// Rows fill the data slots in order, so the first is the largest.
	fallback := *d
	fallback.placedSlotBytes = max(1, d.getSlotBytes(slices.Min(vacated), profile))
	return fallback.placeVacatedSlots(class, profile, vacated)
}

func (d *decision) placeVacatedSlots(class qos.Class, profile erasure.Profile, vacated []int) ([]placement.Node, error) {
	if drawn, isDrawn := d.drawVacatedSlots(class, profile, vacated); isDrawn {
		return drawn, nil
	}
	slots := d.resizeSlots(d.listSlots(), profile)
	request := d.newPlacementRequest(class, profile, slots)
	for _, slot := range vacated {
		request.Candidates = slices.DeleteFunc(request.Candidates, func(node placement.Node) bool { return node.ID == slots[slot].ID })
		slots[slot] = placement.Node{}
	}
	var nodesByAlias map[uint64]placement.Node
	if !placement.Evaluate(d.Code.DataSlots, d.Profile, d.listSlots()).HasDistinctNodes {
		nodesByAlias = aliasRepeatedNodes(&request)
	}
	hasEmptyParity := slices.Contains(slots[d.Code.DataSlots:], placement.Node{})
	if hasEmptyParity && d.placedSlotBytes != 0 {
		if err := placement.FillParitySlots(&request, d.getSlotBytes(d.Code.DataSlots, profile)); err != nil {
			return nil, err
		}
	}
	placed, err := placement.PlaceSlots(request)
	// A parity slot needs a node that holds no data slot, and moving data slots may free one.
	if err != nil && hasEmptyParity {
		if relocated, isPlaced := placement.Relocate(request); isPlaced {
			placed, err = relocated, nil
		}
	}
	for slot, node := range placed {
		placed[slot] = cmp.Or(nodesByAlias[node.ID], node)
	}
	return placed, err
}

// aliasRepeatedNodes gives each repetition of a node in request.Current an ID of its own, and offers that node no further slot.
// A restore can put several slots of a stripe on one node. A placement would refuse those, and a relocation awaits the repair.
func aliasRepeatedNodes(request *placement.Request) (nodesByAlias map[uint64]placement.Node) {
	nodesByAlias = map[uint64]placement.Node{}
	for slot, node := range request.Current {
		if node != (placement.Node{}) && slices.Contains(request.Current[:slot], node) {
			request.Current[slot].ID, nodesByAlias[^uint64(slot)] = ^uint64(slot), node
			request.Candidates = slices.DeleteFunc(request.Candidates, func(candidate placement.Node) bool { return candidate.ID == node.ID })
		}
	}
	return nodesByAlias
}

func (d *decision) decideConversion() Step {
	target := d.Map.GetTargetProfile(&d.Volume)
	if target == d.Profile {
		return Step{}
	}
	if err := d.checkConversionHold(); err != nil {
		return newWait(err)
	}
	if err := d.requireHealthyLayout(); err != nil && lowersTolerance(d.Profile, target) {
		return newWait(err)
	}
	// Another draw of the slots that a suspended conversion has placed would discard its progress.
	if d.Suspended != nil && d.Suspended.Profile == target && target.ParityCount != d.Profile.ParityCount {
		if slots := d.assignSlots(d.resizeSlots(d.listSlots(), target), d.Suspended.Pending); d.checkTargetPlacement(target, slots) == nil {
			return d.beginOperation(qos.ClassConversion, target, slots)
		}
	}
	placer := *d
	placer.isPlacingConversion = true
	slots := d.resizeSlots(d.listSlots(), target)
	if target.ParityCount > d.Profile.ParityCount {
		// After a failure the added slots stay empty, and Relocate fills them.
		if placed, err := placement.PlaceSlots(placer.newPlacementRequest(qos.ClassConversion, target, slots)); err == nil {
			slots = placed
		}
	}
	if d.checkTargetPlacement(target, slots) == nil {
		return d.beginOperation(qos.ClassConversion, target, slots)
	}
	return placer.retryForDataSlots(target, func(placer *decision) Step {
		return d.beginConversionWithMoves(placer.newPlacementRequest(qos.ClassConversion, target, slots))
	})
}

// overridesConversion reports whether a slot on a node would give the volume a more durable target profile than target.
// A rebalance would return the slot, and the conversion would move it again. A conversion that only adds tolerance may use any node.
func (d *decision) overridesConversion(id topology.NodeID, target erasure.Profile) bool {
	return lowersTolerance(d.Profile, target) && cluster.CombineProfiles(target, d.Map.GetNodeTargetProfile(&d.Volume, id)) != target
}

// beginConversionWithMoves converts to request.Profile, which request.Current does not suit.
func (d *decision) beginConversionWithMoves(request placement.Request) Step {
	target, slots := request.Profile, request.Current
	if relocated, isBetter := placement.Relocate(request); isBetter {
		slots = relocated
	}
	if err := d.checkTargetPlacement(target, slots); err != nil {
		return newWait(err)
	}
	// A relocation precedes the conversion only if every placement of target also suits the current profile.
	// Otherwise one operation does both, so that no committed layout has two chunks of a stripe on a node.
	if isMerge(d.Profile, target) {
		// A slot in another cohort can cancel or pause the merge, and decideRelocation would then undo the move.
		if d.isRelocationUseful(d.newVolumeOnSlots(slots), d.listSlots()) {
			return newWait(d.newPlacementError("too few nodes with free space in the volume's cohorts: %s needs %d", target, target.GetWidth()))
		}
		return d.beginRelocation(shard.GrowthUse, slots)
	}
	return d.beginOperation(qos.ClassConversion, target, slots)
}

// GetForcedMoveBytes returns the size of the shards that the conversion of a volume has to rebuild on other nodes,
// because their slots would share a node or lose the rack tolerance.
func GetForcedMoveBytes(state volumemeta.VolumeState, environment Environment) (byteCount int64) {
	step := (&decision{Environment: environment, VolumeState: state}).decideConversion()
	if step.Action != Begin {
		return 0
	}
	for _, entry := range step.Next.Operation.Pending {
		if slices.ContainsFunc(state.Shards, func(current volumemeta.Shard) bool { return current.Role == entry.Role && current.Node != entry.Node }) {
			byteCount += state.Usage.GetStoredBytes(entry.Role)
		}
	}
	return byteCount
}

// checkTargetPlacement requires FailureDomain of a merge, and of any other conversion if the volume survives it now.
func (d *decision) checkTargetPlacement(target erasure.Profile, slots []placement.Node) error {
	if !placement.Evaluate(d.Code.DataSlots, target, slots).HasDistinctNodes {
		return d.newPlacementError("too few nodes with free space: %s needs %d", target, target.DataCount+target.ParityCount)
	}
	if lowersTolerance(d.Profile, target) {
		return d.checkFailureDomain(target, slots, d.Map.FailureDomain)
	}
	return d.checkFailureDomain(target, slots, min(d.Map.FailureDomain, d.Map.GetToleratedDomain(&d.Volume)))
}

// checkFailureDomain refuses slots on which profile tolerates a smaller domain than minDomain.
func (d *decision) checkFailureDomain(profile erasure.Profile, slots []placement.Node, minDomain placement.Domain) error {
	if placement.GetToleratedDomain(d.Code.DataSlots, profile, slots) < minDomain {
		return d.newPlacementError("too few %ss: %s would not survive the loss of a %[1]s", minDomain, profile)
	}
	return nil
}

// decideRelocation restores the tolerance of a rack or a host that a repair had to give up, or that added nodes allow.
func (d *decision) decideRelocation() Step {
	slots := d.listSlots()
	quality := placement.Evaluate(d.Code.DataSlots, d.Profile, slots)
	if slices.ContainsFunc(d.Shards, d.isUnhealthy) || quality.HasDistinctNodes && d.Map.SurvivesFailureDomain(&d.Volume) {
		return Step{}
	}
	if original, isBetter := d.findOriginalSlots(); isBetter && d.isRelocationUseful(&d.Volume, original) {
		if step := d.beginRelocation(shard.ClientUse, original); step.Action == Begin {
			return step
		}
	}
	if step := d.retryForDataSlots(d.Profile, (*decision).beginBetterPlacement); !step.IsIdle() {
		return step
	}
	return d.decideMoveToOriginalDomains()
}

func (d *decision) beginBetterPlacement() Step {
	relocated, isBetter := placement.Relocate(d.newPlacementRequest(qos.ClassConversion, d.Profile, d.listSlots()))
	if !isBetter || !d.isRelocationUseful(&d.Volume, relocated) {
		return Step{}
	}
	return d.beginRelocation(shard.ClientUse, relocated)
}

// isRelocationUseful reports whether slots give volume a tolerance that it lacks.
func (d *decision) isRelocationUseful(volume *volumemeta.Volume, slots []placement.Node) bool {
	if !placement.Evaluate(d.Code.DataSlots, d.Profile, d.Map.ListSlots(volume)).HasDistinctNodes {
		return true
	}
	return min(d.Map.FailureDomain, placement.GetToleratedDomain(d.Code.DataSlots, d.Profile, slots)) > d.Map.GetToleratedDomain(volume)
}

// beginRelocation copies shards to other nodes within the bandwidth of repair. It restores no lost shard, so it must leave
// the space that is reserved for that, and takes only the space of use.
func (d *decision) beginRelocation(use shard.SpaceUse, slots []placement.Node) Step {
	return d.recordOperation(&volumemeta.Operation{Class: qos.ClassRepair, Profile: d.Profile, SpaceUse: &use}, slots)
}

func (d *decision) beginOperation(class qos.Class, profile erasure.Profile, slots []placement.Node) Step {
	return d.recordOperation(&volumemeta.Operation{Class: class, Profile: profile, Reencode: class == qos.ClassConversion && d.Map.Wave.Reencode}, slots)
}

// recordOperation records the intent to store the operation's profile on slots. It keeps the shards that already fit,
// reinstates healthy retiring ones, and lists the others as pending under new numbers.
func (d *decision) recordOperation(operation *volumemeta.Operation, slots []placement.Node) Step {
	next, class, profile := d.CloneVolume(), operation.Class, operation.Profile
	// The volume may precede a rise of the cluster's parity slot count.
	next.Code.ParitySlots = max(next.Code.ParitySlots, profile.ParityCount)
	isUnchanged := profile == d.Profile
	for _, role := range d.Code.ListRoles(profile) {
		node := topology.NodeID(slots[d.Code.GetSlot(role)].ID)
		if kept, exists := d.findReusableShard(role, node, class); exists && (role.IsData() || !operation.Reencode) {
			operation.Kept = append(operation.Kept, kept.Number)
			isUnchanged = isUnchanged && slices.Contains(d.Shards, kept)
			continue
		}
		operation.Pending, isUnchanged = append(operation.Pending, d.newPendingShard(&next, role, node)), false
	}
	if isUnchanged {
		return Step{}
	}
	operation.IsBuilt, next.Operation = len(operation.Pending) == 0, operation
	if class == qos.ClassConversion {
		resumeConversion(&next)
	} else {
		d.replaceLostTargets(&next, slots)
	}
	if err := d.checkPendingShards(operation); err != nil {
		return newWait(err)
	}
	return Step{Action: Begin, Class: class, Next: &next}
}

// regressedShardNumberBit is the highest bit below the restore epoch. It keeps new shard numbers apart from those that
// regressed metadata has lost, because a restore can list only one file for each number.
const regressedShardNumberBit = 1 << 23

// newPendingShard issues the next shard number of next.
func (d *decision) newPendingShard(next *volumemeta.Volume, role erasure.Role, node topology.NodeID) volumemeta.Shard {
	if d.Map.Restore.HasLostMoves {
		next.ShardCount |= regressedShardNumberBit
	}
	next.ShardCount++
	return volumemeta.Shard{Number: next.ShardCount - 1, Role: role, Node: node, AuditedEpoch: d.Map.Nodes[node].Epoch, IsTrimmed: true}
}

// findReusableShard keeps a damaged shard only if this operation is not the one to rebuild it.
func (d *decision) findReusableShard(role erasure.Role, node topology.NodeID, class qos.Class) (volumemeta.Shard, bool) {
	for index, entry := range d.ListCommittedShards() {
		if entry.Role != role || entry.Node != node {
			continue
		}
		isCurrent := index < len(d.Shards)
		needsRebuild := entry.Damage != volumemeta.Intact && class == qos.ClassRepair && d.hasRoomForSlot(entry) && !slices.Contains(d.keptShards, entry)
		if isCurrent && !needsRebuild || d.Map.IsShardHealthy(entry) && !entry.HasMissedScrub {
			return entry, true
		}
	}
	return volumemeta.Shard{}, false
}

func (d *decision) checkPendingShards(operation *volumemeta.Operation) error {
	if err := d.requireNoMaintenance(operation.Pending); err != nil && operation.Class == qos.ClassConversion {
		return err
	}
	requiredBytes := map[topology.NodeID]int64{}
	for _, entry := range operation.Pending {
		// A resumed build holds part of its space already, and its lease asks for the rest.
		if len(operation.ListBuiltSpans()) == 0 {
			requiredBytes[entry.Node] += d.Usage.GetStoredBytes(entry.Role)
		}
		name, use := d.getNodeName(entry.Node), GetSpaceUse(&d.VolumeState, operation, entry.Node)
		switch freeBytes := d.Map.Nodes[entry.Node].GetFreeBytes(use); {
		case !d.isUp(entry):
			return d.newPlacementError("node %s is %s", name, d.Map.Nodes[entry.Node].GetShardState())
		case d.hasWriteFailure(entry.Node):
			return newBlockedError("node %s refuses writes: %s", name, d.WriteFailures[entry.Node])
		case freeBytes < requiredBytes[entry.Node]:
			return newBlockedError("no space: node %s has %d bytes free for %s, and %d are needed", name, freeBytes, use, requiredBytes[entry.Node])
		}
	}
	if operation.IsBuilt {
		return nil
	}
	return d.checkSources(operation)
}

func newPlanShards(shards []volumemeta.Shard) []erasure.Shard {
	converted := make([]erasure.Shard, len(shards))
	for index, entry := range shards {
		converted[index] = erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)}
	}
	return converted
}

// GetFaultTolerance returns how many further node losses every live row of a volume survives. It counts
// healthy shards only, and is negative if they do not suffice.
func GetFaultTolerance(clusterMap *cluster.Map, state volumemeta.VolumeState) int {
	healthy := filterShards(state.ListCommittedShards(), clusterMap.IsShardHealthy)
	return erasure.GetFaultTolerance(newPlanShards(healthy), max(1, state.Usage.GetMaxUsedSlots()))
}

// IsRackTolerant reports whether each stripe of a volume survives the loss of any one rack.
func IsRackTolerant(clusterMap *cluster.Map, volume *volumemeta.Volume) bool {
	return placement.Evaluate(volume.Code.DataSlots, volume.Profile, clusterMap.ListSlots(volume)).IsRackTolerant
}
