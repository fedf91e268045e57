package planner

import (
	"slices"

	"restripe/internal/base/qos"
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

// decideVerifiedConversion runs a scrub that is known to be necessary before a merge begins, so that the new parity of
// the waiting volumes does not fill the disks. decideRetire remains the check that safety depends on.
func decideVerifiedConversion(view *volumeView) Step {
	step := decideWithUnscrubbedShards(view, decideConversion)
	if err := view.checkDecodableBlocks(); step.Action == Begin && err != nil {
		return newWait(err)
	}
	if step.Action == Begin && lowersTolerance(view.Profile, step.Next.Operation.Profile) &&
		needsConversionScrub(view) {
		return newScrubStep(view)
	}
	return step
}

func decideConversion(view *volumeView) Step {
	target := view.Map.GetTargetProfile(&view.Volume)
	if target == view.Profile {
		return Step{}
	}
	if err := view.checkConversionHold(); err != nil {
		return newWait(err)
	}
	if err := view.checkLayoutHealth(); err != nil && lowersTolerance(view.Profile, target) {
		return newWait(err)
	}
	// Another draw of the slots that a suspended conversion has placed would discard its progress.
	if view.Suspended != nil && view.Suspended.Profile == target && target.ParityCount != view.Profile.ParityCount {
		slots := view.assignSlots(view.resizeSlots(view.listSlots(), target), view.Suspended.Pending)
		if checkTargetPlacement(view, target, slots) == nil {
			return beginOperation(view, qos.ClassConversion, target, slots)
		}
	}
	conversionPlacer := &placer{volumeView: view, isPlacingConversion: true}
	slots := view.resizeSlots(view.listSlots(), target)
	if target.ParityCount > view.Profile.ParityCount {
		// After a failure the added slots stay empty, and Relocate fills them.
		if drawn, isDrawn := conversionPlacer.drawVacatedSlots(qos.ClassConversion, target, nil); isDrawn {
			slots = drawn
		} else if placed, err := placement.PlaceSlots(conversionPlacer.newPlacementRequest(qos.ClassConversion, target,
			slots)); err == nil {
			slots = placed
		}
	}
	if checkTargetPlacement(view, target, slots) == nil {
		return beginOperation(view, qos.ClassConversion, target, slots)
	}
	return conversionPlacer.retryForDataSlots(target, func(nodes *placer) Step {
		return beginConversionWithMoves(view, nodes.newPlacementRequest(qos.ClassConversion, target, slots))
	})
}

// beginConversionWithMoves converts to request.Profile, which request.Current does not suit.
func beginConversionWithMoves(view *volumeView, request placement.Request) Step {
	target, slots := request.Profile, request.Current
	if relocated, isBetter := placement.Relocate(request); isBetter {
		slots = relocated
	}
	if err := checkTargetPlacement(view, target, slots); err != nil {
		return newWait(err)
	}
	// A relocation precedes the conversion only if every placement of target also suits the current profile.
	// Otherwise one operation does both, so that no committed layout has two chunks of a stripe on a node.
	if isMerge(view.Profile, target) {
		// A slot in another cohort can cancel or pause the merge, and decideRelocation would then undo the move.
		if isRelocationUseful(view, view.newVolumeOnSlots(slots), view.listSlots()) {
			return newWait(view.newPlacementError("too few nodes with free space in the volume's cohorts: %s needs %d",
				target, target.GetWidth()))
		}
		return beginRelocation(view, shard.GrowthUse, slots)
	}
	return beginOperation(view, qos.ClassConversion, target, slots)
}

// GetForcedMoveBytes returns the size of the shards that the conversion of a volume has to rebuild on other nodes,
// because their slots would share a node or lose the rack tolerance.
func GetForcedMoveBytes(state volumemeta.VolumeState, environment Environment) (byteCount int64) {
	step := decideConversion(&volumeView{environment, state})
	if step.Action != Begin {
		return 0
	}
	for _, entry := range step.Next.Operation.Pending {
		if slices.ContainsFunc(state.Shards, func(current volumemeta.Shard) bool {
			return current.Role == entry.Role &&
				current.Node != entry.Node
		}) {
			byteCount += state.Usage.GetStoredBytes(entry.Role)
		}
	}
	return byteCount
}
