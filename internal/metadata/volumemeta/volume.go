package volumemeta

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// Volume is the only record that names the nodes and the parity of its rows.
type Volume struct {
	ID      shard.VolumeID  `cbor:"1,keyasint"`
	Code    erasure.Code    `cbor:"2,keyasint"`
	Profile erasure.Profile `cbor:"3,keyasint"`
	// IsSealed never reverts. From the seal on, the set of live rows only shrinks.
	IsSealed bool `cbor:"4,keyasint,omitempty"`
	// Shards has one committed shard for each role of Profile, in slot order. The shards of one slot share a node.
	Shards []Shard `cbor:"5,keyasint"`
	// Retiring shards were replaced by a commit. They serve reads and repair, and can be reinstated.
	Retiring []Shard `cbor:"6,keyasint,omitempty"`
	// RetiringProfile is the profile before the last conversion, until its parity has been retired.
	RetiringProfile *erasure.Profile `cbor:"7,keyasint,omitempty"`
	Operation       *Operation       `cbor:"8,keyasint,omitempty"`
	// ShardCount is the number of shard numbers issued. An unlisted shard below it is garbage.
	ShardCount uint32    `cbor:"9,keyasint"`
	CreatedAt  time.Time `cbor:"10,keyasint"`
	// CreationWave and CreationCollectionEpoch are the cluster's counters when the volume was created.
	CreationWave            uint64 `cbor:"11,keyasint,omitempty"`
	CreationCollectionEpoch uint64 `cbor:"12,keyasint,omitempty"`
	// Verified marks the start of the last finished scrub, or else the creation of the volume.
	Verified ScrubMark `cbor:"13,keyasint"`
	// Scrub is the scrub in progress.
	Scrub *ScrubProgress `cbor:"14,keyasint,omitempty"`
	// Suspended is a conversion that a repair has preempted. Its pending shards keep the rows that were built.
	Suspended *Operation `cbor:"15,keyasint,omitempty"`
	// HasUnscrubbedDamage is true from the discovery of any damage until a scrub completes, even if the shard has been
	// rebuilt: whatever damaged one shard may have damaged others. While it is true, no conversion retires parity.
	HasUnscrubbedDamage bool `cbor:"16,keyasint,omitempty"`
	// Kind never changes. It is PackedVolume exactly if ID.IsPacked.
	Kind VolumeKind `cbor:"17,keyasint,omitempty"`
	// CapacityBlocks is the number of blocks per shard at which reservations end. It is 0 in records format 1.
	CapacityBlocks int64 `cbor:"18,keyasint,omitempty"`
	// UndecodableBlocks are the blocks of live rows that a repair could not decode, and that any shard may lack.
	// ReadVolumeState omits those whose rows have been freed. The slice is never changed in place.
	UndecodableBlocks shard.Ranges `cbor:"19,keyasint,omitempty"`
	// Decoding is the latest attempt to decode UndecodableBlocks.
	Decoding DecodeProgress `cbor:"20,keyasint,omitzero"`
	// HasHadUndecodableBlocks never reverts, because the write of a Decode step can be delayed without bound.
	HasHadUndecodableBlocks bool `cbor:"22,keyasint,omitempty"`
	// IsNarrowed is true if the volume was created with another profile than its policy, usually for lack of nodes or
	// racks, or has entered a cohort with a stricter one, and still has that profile. It then follows a frozen policy
	// too. It is false in the destination of a move that keeps the rack or host tolerance of a split which was
	// cancelled, or undone by a restore.
	IsNarrowed bool `cbor:"25,keyasint,omitempty"`
	// HasLostRows is true if a restore has taken rows that are no longer stored off the live list. Usage.LogicalBytes
	// still counts them.
	HasLostRows bool `cbor:"30,keyasint,omitempty"`
}

// VolumeKind says which rows an open volume accepts.
type VolumeKind uint8

// The kinds of volume.
const (
	// GeneralVolume takes the large rows of gateways. One that was written in records format 1 also has small rows.
	GeneralVolume VolumeKind = iota
	// StagingVolume takes the small rows of gateways, until moves have packed them.
	StagingVolume
	// PackedVolume takes only the rows of moves.
	PackedVolume
)

// Shard is the entry of one shard file in a volume record.
type Shard struct {
	Number uint32          `cbor:"1,keyasint"`
	Role   erasure.Role    `cbor:"2,keyasint"`
	Node   topology.NodeID `cbor:"3,keyasint"`
	// AuditedEpoch is the node epoch in which the shard was written or last found to hold every live row.
	AuditedEpoch uint64 `cbor:"4,keyasint"`
	// IsTrimmed is true once blocks that belong to no live or freed row have been punched.
	IsTrimmed bool   `cbor:"5,keyasint,omitempty"`
	Damage    Damage `cbor:"6,keyasint,omitempty"`
	// HasMissedScrub is true for a retiring shard that Volume.Verified does not cover. Reinstating it clears
	// Verified.Time. It is also true for a pending shard whose operation was suspended during a scrub.
	HasMissedScrub bool `cbor:"7,keyasint,omitempty"`
	// Replacement is 0 in every committed shard.
	Replacement Replacement `cbor:"8,keyasint,omitempty"`
	// HasAllPunches is IsTrimmed for a pending or damaged shard, but does not spare it an audit once that is possible.
	HasAllPunches bool `cbor:"9,keyasint,omitempty"`
	// TrimmedEpoch is the node epoch of the last Trim step.
	TrimmedEpoch uint64 `cbor:"12,keyasint,omitempty"`
}

// Replacement is the state of a pending shard of a conversion that replaces a target that is lost or moves. The
// operation that has suspended the conversion builds all of its rows, so the conversion's progress does not apply to it.
type Replacement uint8

// A replacement is built once that operation has committed.
const (
	UnbuiltReplacement Replacement = iota + 1
	BuiltReplacement
)

// Damage is what is known to be wrong with a shard. It never decreases: repair builds a new shard.
type Damage uint8

// The levels of damage.
const (
	Intact Damage = iota
	// Incomplete shards lack blocks or have corrupt ones. Their other blocks remain usable.
	Incomplete
	// Inconsistent shards hold parity that passes its checksums but violates the parity equations.
	Inconsistent
)

// Operation is the recorded intent to replace a volume's layout.
type Operation struct {
	// Class is qos.ClassConversion, or qos.ClassRepair for repair, relocation and moves.
	Class   qos.Class       `cbor:"1,keyasint"`
	Profile erasure.Profile `cbor:"2,keyasint"`
	// Kept lists, by number, the existing shards of the new layout. Pending lists the others.
	Kept    []uint32 `cbor:"3,keyasint"`
	Pending []Shard  `cbor:"4,keyasint,omitempty"`
	// Every live block below NextBlock or in LaterSpans is durable in the pending shards. IsBuilt says so of all blocks.
	NextBlock int64 `cbor:"5,keyasint,omitempty"`
	IsBuilt   bool  `cbor:"6,keyasint,omitempty"`
	Reencode  bool  `cbor:"7,keyasint,omitempty"`
	// BuiltBlocks sums the chunk sizes of the rows that were built, by their used slot count. Some may have been freed
	// since.
	BuiltBlocks map[int]int64 `cbor:"8,keyasint,omitempty"`
	// Move is zero unless the operation copies shards at an administrator's request.
	Move MovePurpose `cbor:"9,keyasint,omitempty"`
	// LaterSpans start above NextBlock, and are never changed in place.
	LaterSpans shard.Ranges `cbor:"10,keyasint,omitempty"`
	// BuildNumber is 0 until a suspended operation resumes or has lost targets replaced. It is then the first number of
	// Pending[0].
	BuildNumber uint32 `cbor:"11,keyasint,omitempty"`
	// SpaceUse, if not nil, is the limit that applies to the pending shards. Otherwise that follows from Class. The
	// value is never changed in place.
	SpaceUse *shard.SpaceUse `cbor:"12,keyasint,omitzero"`
}

// GetBuildNumber identifies the operation's jobs within the volume. The operation must have pending shards.
func (operation *Operation) GetBuildNumber() uint32 {
	return cmp.Or(operation.BuildNumber, operation.Pending[0].Number)
}

// BuildProgress says that Rows, the live blocks of Spans, have become durable in all targets of a build.
type BuildProgress struct {
	Spans      shard.Ranges
	Rows       shard.RowSet
	IsComplete bool
	// UndecodableBlocks are the exception: the build has skipped them.
	UndecodableBlocks shard.Ranges
}

// MovePurpose is the request that a move serves.
type MovePurpose uint8

// The purposes.
const (
	DrainMove MovePurpose = iota + 1
	RebalanceMove
)

// IsMove accepts a nil operation, as does IsRepair.
func (operation *Operation) IsMove() bool { return operation != nil && operation.Move != 0 }

// IsRepair reports whether the operation restores redundancy or rack tolerance.
func (operation *Operation) IsRepair() bool {
	return operation != nil && operation.Class == qos.ClassRepair && !operation.IsMove()
}

// ListBuiltSpans returns the spans whose live blocks are durable in the pending shards.
func (operation *Operation) ListBuiltSpans() shard.Ranges {
	return append(shard.Ranges{}.AppendRange(shard.Range{Count: operation.NextBlock}), operation.LaterSpans...)
}

// AddProgress requires that progress covers no span that is built already.
func (operation *Operation) AddProgress(progress BuildProgress) {
	spans := operation.ListBuiltSpans().AddRanges(progress.Spans)
	if len(spans) > 0 && spans[0].Start == 0 {
		operation.NextBlock, spans = spans[0].Count, spans[1:]
	}
	operation.LaterSpans, operation.IsBuilt = append(shard.Ranges(nil), spans...), progress.IsComplete
	for usedSlots, ranges := range progress.Rows {
		if operation.BuiltBlocks == nil {
			operation.BuiltBlocks = map[int]int64{}
		}
		operation.BuiltBlocks[usedSlots] += ranges.CountBlocks()
	}
}

// ScrubMark is a time, and the cluster's count of scrub requests and its latest wave at that time.
type ScrubMark struct {
	Time  time.Time `cbor:"1,keyasint"`
	Epoch uint64    `cbor:"2,keyasint,omitempty"`
	// WaveID is 0 in the mark of a volume's creation, which no wave accepts as a verification.
	WaveID uint64 `cbor:"3,keyasint,omitempty"`
	// IsPartial means that the scrub has omitted shards that could not be repaired.
	IsPartial bool `cbor:"4,keyasint,omitempty"`
	// ShardNumbers lists the shards that a partial scrub has verified in all rows. The slice is never changed in place.
	ShardNumbers []uint32 `cbor:"5,keyasint,omitempty"`
}

// OmitsShard reports whether the scrub is partial, and has not verified entry.
func (mark ScrubMark) OmitsShard(entry Shard) bool {
	return mark.IsPartial && !slices.Contains(mark.ShardNumbers, entry.Number)
}

// ScrubProgress says that every live row below NextBlock has been verified since Started.
type ScrubProgress struct {
	Started   ScrubMark `cbor:"1,keyasint"`
	NextBlock int64     `cbor:"2,keyasint"`
}

// GetShardID returns the file name of one of the volume's shards.
func (volume *Volume) GetShardID(entry Shard) shard.ID {
	return shard.ID{Volume: volume.ID, Number: entry.Number, Role: entry.Role}
}

// ListCommittedShards returns the current shards followed by the retiring ones.
func (volume *Volume) ListCommittedShards() []Shard {
	return slices.Concat(volume.Shards, volume.Retiring)
}

// ListAllShards returns the committed shards followed by the pending ones, those of a suspended operation included.
func (volume *Volume) ListAllShards() []Shard {
	return slices.Concat(
		volume.Shards,
		volume.Retiring,
		volume.Operation.getPendingShards(),
		volume.Suspended.getPendingShards(),
	)
}

// ListBuildTargets returns the shards that the jobs of the volume's operation write.
func (volume *Volume) ListBuildTargets() []Shard {
	targets := slices.DeleteFunc(
		slices.Clone(volume.Operation.Pending),
		func(entry Shard) bool { return entry.Replacement == BuiltReplacement },
	)
	for _, entry := range volume.Suspended.getPendingShards() {
		if entry.Replacement == UnbuiltReplacement {
			targets = append(targets, entry)
		}
	}
	return targets
}

func (operation *Operation) getPendingShards() []Shard {
	if operation == nil {
		return nil
	}
	return operation.Pending
}

func (operation *Operation) cloneOperation() *Operation {
	if operation == nil {
		return nil
	}
	clone := *operation
	clone.Kept, clone.Pending, clone.BuiltBlocks = slices.Clone(
		operation.Kept,
	), slices.Clone(
		operation.Pending,
	), maps.Clone(
		operation.BuiltBlocks,
	)
	return &clone
}

// HasShard reports whether the record lists the shard number, in any state.
func (volume *Volume) HasShard(number uint32) bool {
	return volume.ContainsShard(func(entry Shard) bool { return entry.Number == number })
}

// ContainsShard reports whether isSelected holds for one of ListAllShards.
func (volume *Volume) ContainsShard(isSelected func(Shard) bool) bool {
	lists := [][]Shard{
		volume.Shards,
		volume.Retiring,
		volume.Operation.getPendingShards(),
		volume.Suspended.getPendingShards(),
	}
	return slices.ContainsFunc(lists, func(list []Shard) bool { return slices.ContainsFunc(list, isSelected) })
}

// ListSlotNodes returns the node of each data slot and then of each parity slot.
func (volume *Volume) ListSlotNodes() []topology.NodeID {
	nodes := make([]topology.NodeID, volume.Code.DataSlots+volume.Profile.ParityCount)
	for _, entry := range volume.Shards {
		nodes[volume.Code.GetSlot(entry.Role)] = entry.Node
	}
	return nodes
}

// SortShards puts Shards in slot order.
func (volume *Volume) SortShards() {
	slices.SortStableFunc(
		volume.Shards,
		func(a, b Shard) int { return volume.Code.GetSlot(a.Role) - volume.Code.GetSlot(b.Role) },
	)
}

// CloneVolume returns a copy that shares no mutable state with the volume.
func (volume *Volume) CloneVolume() Volume {
	clone := *volume
	clone.Shards, clone.Retiring = slices.Clone(volume.Shards), slices.Clone(volume.Retiring)
	clone.Operation, clone.Suspended = volume.Operation.cloneOperation(), volume.Suspended.cloneOperation()
	if volume.RetiringProfile != nil {
		clone.RetiringProfile = new(*volume.RetiringProfile)
	}
	if volume.Scrub != nil {
		clone.Scrub = new(*volume.Scrub)
	}
	return clone
}

// UpdateShard calls update on the entry with that number, if there is one.
func (volume *Volume) UpdateShard(number uint32, update func(*Shard)) {
	for _, list := range [][]Shard{volume.Shards, volume.Retiring, volume.Operation.getPendingShards(), volume.Suspended.getPendingShards()} {
		for index := range list {
			if list[index].Number == number {
				update(&list[index])
			}
		}
	}
}

// MarkDamage raises the damage of the shard with that number. New damage discards the scrub in progress, which may
// have passed the damaged rows before.
func (volume *Volume) MarkDamage(number uint32, damage Damage) {
	volume.UpdateShard(number, func(entry *Shard) {
		if damage > entry.Damage {
			entry.Damage, volume.HasUnscrubbedDamage, volume.Scrub = damage, true, nil
		}
	})
}
