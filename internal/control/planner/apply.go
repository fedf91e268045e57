package planner

import (
	"slices"
	"time"

	"restripe/internal/metadata/volumemeta"
)

// Finding is what a step learned about one shard.
type Finding uint8

// The findings. A shard that is absent from Findings was not reached.
const (
	NotReached Finding = iota
	Confirmed
	FoundIncomplete
	FoundInconsistent
)

// Findings holds the finding of each shard number.
type Findings map[uint32]Finding

func (findings Findings) confirmsAll(shards []volumemeta.Shard) bool {
	return !slices.ContainsFunc(shards, func(entry volumemeta.Shard) bool {
		return findings[entry.Number] != Confirmed
	})
}

// applyDamage returns a copy of volume in which the damage among findings is recorded.
func applyDamage(volume *volumemeta.Volume, findings Findings) *volumemeta.Volume {
	next := volume.CloneVolume()
	for number, finding := range findings {
		switch finding {
		case FoundIncomplete:
			next.MarkDamage(number, volumemeta.Incomplete)
		case FoundInconsistent:
			next.MarkDamage(number, volumemeta.Inconsistent)
		}
	}
	return &next
}

// commitOperation installs the new layout. No shard leaves the record: the replaced ones are retiring.
func commitOperation(volume *volumemeta.Volume) *volumemeta.Volume {
	next := volume.CloneVolume()
	operation := next.Operation
	for _, entry := range volume.ListBuildTargets() {
		if entry.Replacement == volumemeta.UnbuiltReplacement {
			next.UpdateShard(entry.Number, func(built *volumemeta.Shard) {
				built.Replacement = volumemeta.BuiltReplacement
			})
		}
	}
	resolveReplacements(&next)
	for index := range operation.Pending {
		operation.Pending[index].Replacement, operation.Pending[index].HasMissedScrub = 0, false
	}
	next.Shards, next.Retiring, next.Operation = nil, nil, nil
	roles := volume.Code.ListRoles(operation.Profile)
	kept := filterShards(volume.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return slices.Contains(operation.Kept, entry.Number)
	})
	for _, entry := range slices.Concat(operation.Pending, volume.ListCommittedShards()) {
		// The layout has no vacant role for the pending shards of beginParityMove and decideStripeParity.
		if slices.Contains(kept, entry) || slices.Contains(operation.Pending, entry) &&
			slices.Contains(roles, entry.Role) && !containsRole(kept, entry) {
			next.Shards = append(next.Shards, entry)
		} else {
			next.Retiring = append(next.Retiring, entry)
		}
	}
	next.SortShards()
	hasMissedScrub := slices.ContainsFunc(volume.Operation.Pending, func(entry volumemeta.Shard) bool {
		return entry.HasMissedScrub
	})
	reinstatesUnscrubbed := slices.ContainsFunc(next.Shards, func(entry volumemeta.Shard) bool {
		return entry.HasMissedScrub
	})
	for index := range next.Shards {
		next.Shards[index].HasMissedScrub = false
	}
	if replacesCopyWithOriginal(volume) || reinstatesUnscrubbed || hasMissedScrub {
		// Verified does not cover a shard of the new layout, so a whole scrub is due, and precedes any retirement.
		next.Verified.Time, next.Scrub = time.Time{}, nil
	}
	next.Profile = operation.Profile
	if next.Profile != volume.Profile {
		next.IsNarrowed = false
		// After two conversions without a retirement, the stronger of the earlier profiles is at stake.
		if previous := volume.RetiringProfile; previous == nil || !lowersTolerance(*previous, next.Profile) {
			next.RetiringProfile = new(volume.Profile)
		}
	}
	if len(next.Retiring) == 0 {
		next.RetiringProfile = nil
	}
	// A Decode step does not write to the shards of a suspended conversion.
	if len(next.UndecodableBlocks) > 0 {
		next.Suspended = nil
	}
	return &next
}

// replacesCopyWithOriginal reports whether the operation reinstates a retiring shard whose role a current one has.
func replacesCopyWithOriginal(volume *volumemeta.Volume) bool {
	return slices.ContainsFunc(volume.Retiring, func(original volumemeta.Shard) bool {
		return slices.Contains(volume.Operation.Kept, original.Number) &&
			slices.ContainsFunc(volume.Shards, func(current volumemeta.Shard) bool {
				return current.Role == original.Role
			})
	})
}

// ApplyBuild records the damage that a build met, and its progress.
func ApplyBuild(volume *volumemeta.Volume, findings Findings, progress volumemeta.BuildProgress) *volumemeta.Volume {
	next := applyDamage(volume, findings)
	next.Operation.AddProgress(progress)
	next.SetUndecodableBlocks(volume.UndecodableBlocks.AddRanges(progress.UndecodableBlocks))
	return next
}

// ApplyAudit records an audit. environment is the one in which the step was decided, so a node that has
// restarted since is audited again.
func ApplyAudit(volume *volumemeta.Volume, environment Environment, findings Findings) *volumemeta.Volume {
	next := applyDamage(volume, findings)
	for number, finding := range findings {
		if finding == Confirmed {
			next.UpdateShard(number, func(entry *volumemeta.Shard) {
				entry.AuditedEpoch = environment.Map.Nodes[entry.Node].Epoch
				entry.IsTrimmed = !environment.IsQuarantined(volume, *entry)
			})
		}
	}
	return next
}

// ApplyRetire drops the retiring shards, except the displaced ones, if every current shard has just confirmed that it
// holds every live row, and its samples are intact. Their files may be deleted once the returned record is committed.
func ApplyRetire(volume *volumemeta.Volume, environment Environment, findings Findings) *volumemeta.Volume {
	next := ApplyAudit(volume, environment, findings)
	if findings.confirmsAll(volume.Shards) {
		next.Retiring, next.RetiringProfile = listDisplacedShards(next, environment.Map), nil
	}
	return next
}

// ApplyRetireLeaving is ApplyRetire for a volume whose old parity must stay.
func ApplyRetireLeaving(state volumemeta.VolumeState, environment Environment, findings Findings) *volumemeta.Volume {
	view := &volumeView{Environment: environment, VolumeState: state}
	next := ApplyAudit(&state.Volume, environment, findings)
	if findings.confirmsAll(listStayingShards(view)) {
		view.Volume = *next
		next.Retiring = listHeldShards(view)
		if len(next.Retiring) == 0 {
			next.RetiringProfile = nil
		}
	}
	return next
}

// ApplyPunch leaves the shards that missed a punch to their next audit or trim, and also the pending ones, to which a
// job of an earlier leader may still write the freed rows.
func ApplyPunch(volume *volumemeta.Volume, findings Findings) *volumemeta.Volume {
	next, committed := volume.CloneVolume(), volume.ListCommittedShards()
	for _, entry := range volume.ListAllShards() {
		if findings[entry.Number] != Confirmed || !slices.Contains(committed, entry) {
			hasAllPunches := findings[entry.Number] == Confirmed && (entry.IsTrimmed || entry.HasAllPunches)
			next.UpdateShard(entry.Number, func(missed *volumemeta.Shard) {
				missed.IsTrimmed, missed.HasAllPunches = false, hasAllPunches
			})
		}
	}
	return &next
}

// ApplyTrim changes neither IsTrimmed nor AuditedEpoch, because the shards have not been checked for missing blocks.
func ApplyTrim(volume *volumemeta.Volume, environment Environment, findings Findings) *volumemeta.Volume {
	next := applyDamage(volume, findings)
	for number, finding := range findings {
		next.UpdateShard(number, func(entry *volumemeta.Shard) {
			entry.HasAllPunches = finding == Confirmed
			if entry.HasAllPunches {
				entry.TrimmedEpoch = environment.Map.Nodes[entry.Node].Epoch
			}
		})
	}
	return next
}

// GetScrubProgress returns where the next Scrub step starts. A new request, of a scrub or of a verified
// conversion, restarts a scrub in progress.
func GetScrubProgress(volume *volumemeta.Volume, environment Environment) volumemeta.ScrubProgress {
	clusterMap, progress := environment.Map, volume.Scrub
	if progress != nil && progress.Started.Epoch >= clusterMap.ScrubEpoch &&
		progress.Started.WaveID >= clusterMap.GetVerificationWaveID(volume) {
		return *progress
	}
	return volumemeta.ScrubProgress{Started: volumemeta.ScrubMark{
		Time: environment.Now, Epoch: clusterMap.ScrubEpoch, WaveID: clusterMap.Wave.ID,
	}}
}

// ApplyScrub moves past batch only if it was clean, so a damaged batch is verified again after its repair.
func ApplyScrub(
	volume *volumemeta.Volume, environment Environment, findings Findings, batch volumemeta.RowBatch,
) *volumemeta.Volume {
	next := applyDamage(volume, findings)
	scrubbed := listScrubbedShards(volume, environment.Map)
	if !findings.confirmsAll(scrubbed) {
		// Damage that the scrub itself has found casts no doubt on its earlier batches.
		next.Scrub = volume.CloneVolume().Scrub
		return next
	}
	for index := range next.Retiring {
		next.Retiring[index].HasMissedScrub = true
	}
	for _, operation := range []*volumemeta.Operation{next.Operation, next.Suspended} {
		if operation != nil {
			for index := range operation.Pending {
				operation.Pending[index].HasMissedScrub = true
			}
		}
	}
	progress := GetScrubProgress(volume, environment)
	started := progress.Started
	if started.IsPartial || !slices.Equal(scrubbed, volume.Shards) {
		if !started.IsPartial && progress.NextBlock > 0 {
			// The earlier batches have verified the current layout, and no retiring shard.
			scrubbed = filterShards(volume.Shards, environment.Map.IsShardHealthy)
		}
		var numbers []uint32
		for _, entry := range slices.DeleteFunc(scrubbed, started.OmitsShard) {
			numbers = append(numbers, entry.Number)
		}
		started.IsPartial, started.ShardNumbers = true, numbers
	}
	next.Scrub = &volumemeta.ScrubProgress{Started: started, NextBlock: batch.EndBlock}
	if batch.IsLast {
		next.Verified, next.Scrub, next.HasUnscrubbedDamage = started, nil, started.IsPartial
	}
	return next
}

// ListDroppedShards returns the shards that volume lists and next, which may be nil, does not.
func ListDroppedShards(volume, next *volumemeta.Volume) []volumemeta.Shard {
	return filterShards(volume.ListAllShards(), func(entry volumemeta.Shard) bool {
		return next == nil || !next.HasShard(entry.Number)
	})
}

// CountDamagedShards accepts nil, which is the record of a deleted volume.
func CountDamagedShards(volume *volumemeta.Volume) (damagedCount int) {
	if volume == nil {
		return 0
	}
	for _, entry := range volume.ListAllShards() {
		if entry.Damage != volumemeta.Intact {
			damagedCount++
		}
	}
	return damagedCount
}
