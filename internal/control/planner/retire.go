package planner

import (
	"errors"
	"slices"

	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// The retiring parity of a conversion may decode losses that the current layout cannot. It is dropped only if all of
// the following hold; see journal/merge-verification.md.
//
//  1. Every current shard has just passed an audit and a read of its sampled blocks.
//  2. No damage has been found since the last complete scrub began, other than by that scrub.
//  3. If the policy requires verification, that scrub began in the requesting wave or later.
//  4. If the conversion lowers the tolerance, that scrub began, or the volume was created, within the scrub interval.

// maxSampleCount keeps the samples of a volume within the 256 KiB of the stated bound. Each reads a block and its
// checksum page, so together they read at most 240 KiB.
const maxSampleCount = 30

// decideRetire is the last check before redundancy is given up.
func decideRetire(view *volumeView) Step {
	if len(view.Retiring) == 0 {
		return Step{}
	}
	if !view.hasShardsToRetire() {
		return awaitRelocation(view)
	}
	if err := view.checkLayoutHealth(); err != nil {
		return newWait(err)
	}
	if err := view.checkDecodableBlocks(); err != nil {
		return newWait(err)
	}
	if err := view.checkNoMaintenance(view.Shards); err != nil {
		return newWait(err)
	}
	// A restore cannot tell whether a current shard or a retiring one of its role is intact, and leaves such a volume
	// never scrubbed.
	if view.Verified.Time.IsZero() || view.Verified.IsPartial {
		return newScrubStep(view)
	}
	if view.RetiringProfile == nil {
		return Step{Action: Retire, Shards: view.Shards}
	}
	step := Step{Action: Retire, Shards: view.Shards, IsConversion: true}
	hold := newWait(checkRetirementHold(view))
	if hold.Err == nil && needsDisplacedParity(view) {
		hold = awaitRelocation(view)
		if hold.Action != Wait {
			return hold
		}
	}
	if hold.Err != nil {
		step = decideRetireLeaving(view, hold)
		if step.Action != RetireLeaving {
			return step
		}
	}
	if needsConversionScrub(view) || lowersTolerance(*view.RetiringProfile, view.Profile) &&
		!view.isVerifiedWithin(view.Map.Settings.ScrubInterval) {
		return newScrubStep(view)
	}
	return step
}

// checkRetirementHold fails if the parity of RetiringProfile must stay, however healthy the current layout is.
func checkRetirementHold(view *volumeView) error {
	switch {
	case view.Map.IsVolumePaused(&view.Volume):
		return errConversionPaused
	case lowersTolerance(*view.RetiringProfile, view.Profile) &&
		lowersTolerance(view.Map.GetTargetProfile(&view.Volume), view.Profile):
		return errors.New("the policy needs the retiring parity again")
	}
	return nil
}

// decideRetireOfCopies ends a repair or a move before a conversion begins, which may have to wait for long.
func decideRetireOfCopies(view *volumeView) Step {
	if view.RetiringProfile != nil {
		return Step{}
	}
	return decideRetire(view)
}

// needsConversionScrub reports whether condition 2 or 3 is unmet.
func needsConversionScrub(view *volumeView) bool {
	return view.HasUnscrubbedDamage || view.Verified.WaveID < view.Map.GetVerificationWaveID(&view.Volume)
}

// GetForcedScrubBytes returns about what the scrub reads that must precede the retirement of the volume's next
// conversion.
func GetForcedScrubBytes(state volumemeta.VolumeState, environment Environment) int64 {
	roles := state.Code.ListRoles(state.Profile)
	targetRoles := state.Code.ListRoles(environment.Map.GetTargetProfile(&state.Volume))
	retiresParity := slices.ContainsFunc(roles, func(role erasure.Role) bool {
		return !slices.Contains(targetRoles, role)
	})
	if !retiresParity || !needsConversionScrub(&volumeView{environment, state}) {
		return 0
	}
	return state.Usage.GetStoredBytes(roles...)
}

// SelectSamples returns the blocks that the Retire step of volume reads from each current shard, given the blocks that
// each must hold. Only the retirement of a conversion reads any.
//
// The first block finds an overwrite from the start of the file, and together with the median one any contiguous damage
// of half of the blocks or more. Every shard has the first. The median goes to as many as maxSampleCount allows, data
// first.
func SelectSamples(volume *volumemeta.Volume, expected []shard.Ranges) []shard.Ranges {
	samples := make([]shard.Ranges, len(expected))
	for index, ranges := range expected {
		if volume.RetiringProfile == nil || len(ranges) == 0 {
			continue
		}
		samples[index] = shard.NewRanges(ranges[0].Start, 1)
		if medianIndex := ranges.CountBlocks() / 2; medianIndex > 0 && len(expected)+index < maxSampleCount {
			_, secondHalf := ranges.SplitAt(medianIndex)
			samples[index] = samples[index].AppendRange(shard.Range{Start: secondHalf[0].Start, Count: 1})
		}
	}
	return samples
}
