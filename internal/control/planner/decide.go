// Package planner decides the next step of a volume, and applies the results of steps to its record.
// It performs no I/O and keeps no state, so any leader of the volume's tablet resumes where another stopped.
//
// Every change of layout takes the same steps: Seal, Begin, Build, Commit, Retire.
package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

// These delays of a seal affect only how many rows are written twice.
const (
	// exhaustedSealDelay lets gateways use up their reservations.
	exhaustedSealDelay = 30 * time.Second
	// placementSealDelay lets the failure detector catch up with a gateway that has avoided a node.
	placementSealDelay = 5 * time.Second
)

// Action is a kind of step.
type Action uint8

// The actions. Seal, Begin, Abort and Commit only swap the record for Step.Next.
const (
	Wait Action = iota
	Seal
	Begin
	Abort
	Commit
	// Build writes the next batch of live rows to Step.Shards; see ApplyBuild.
	Build
	// Audit checks Step.Shards against the live rows; see ApplyAudit.
	Audit
	// Retire audits and samples Step.Shards, the current layout, and then drops the retiring shards; see SelectSamples and ApplyRetire.
	Retire
	// Punch frees the blocks of freed rows in Step.Shards; see ApplyPunch.
	Punch
	// Scrub verifies the next batch of live rows in Step.Shards; see ApplyScrub.
	Scrub
	// Delete removes a volume without live rows.
	Delete
	// Decode tries a batch of undecodable blocks again, and writes those that it decodes to Step.Shards; see ApplyDecode.
	Decode
	// Trim punches all but the live rows in Step.Shards, which an audit would find incomplete; see ApplyTrim.
	Trim
	// RetireLeaving is Retire for only the retiring shards on nodes that are draining or gone; see ApplyRetireLeaving.
	RetireLeaving
)

func (action Action) String() string {
	return [...]string{"wait", "seal", "begin", "abort", "commit", "build", "audit", "retire", "punch", "scrub", "delete", "decode", "trim", "retire leaving"}[action]
}

// Step is what to do next with a volume.
type Step struct {
	Action Action
	// Class selects the budget of the step.
	Class qos.Class
	// IsMove marks the steps of the repair class that serve a drain or a rebalance.
	IsMove bool
	// IsPeriodic marks a scrub that no request and no conversion awaits.
	IsPeriodic bool
	// IsConversion marks a Seal or a Retire that only a conversion needs.
	IsConversion bool
	// NeedsStoppedJobs marks an Abort that is not urgent, so that the running batches finish first.
	NeedsStoppedJobs bool
	Next             *volumemeta.Volume
	Shards           []volumemeta.Shard
	// Err says why some necessary work cannot start or has failed. IsBlocked means that waiting will not help.
	Err       error
	IsBlocked bool
	// WithoutConversion is nil unless a scheduler has found a conversion blocked; see DecideWithoutConversion.
	WithoutConversion *Step
}

// OmitBlockedConversion returns the step that describes the volume's drain, repair and scrub.
func (step Step) OmitBlockedConversion() Step { return *cmp.Or(step.WithoutConversion, &step) }

// IsIdle reports whether the volume has no work, as opposed to work that cannot start.
func (step Step) IsIdle() bool { return step.Action == Wait && step.Err == nil }

// Environment is what a decision depends on besides the volume.
type Environment struct {
	Map *cluster.Map
	Now time.Time
	// WriteFailures holds the recent error of each node whose disk refuses builds.
	WriteFailures map[topology.NodeID]string
	// MoveDestinations are the volumes into which rows are being moved.
	MoveDestinations []shard.VolumeID
	// MovingEpoch, unless 0, is the collection epoch whose requested moves are running.
	MovingEpoch uint64
	// FailedActions have just failed on the volume, the latest last. Any other step precedes them, so that they starve none.
	FailedActions []Action
}

func (environment Environment) hasWriteFailure(id topology.NodeID) bool {
	_, hasFailure := environment.WriteFailures[id]
	return hasFailure
}

// IsQuarantined reports whether a restore forbids the removal of blocks from the shard.
func (environment Environment) IsQuarantined(volume *volumemeta.Volume, entry volumemeta.Shard) bool {
	return environment.Map.Restore.IsQuarantined(volume.GetShardID(entry))
}

// PrecedesCollection reports whether a collection request has closed volume to new rows. Requests after MovingEpoch close no
// packed volume, because its seal would fail the running moves, and make the finished ones due for compaction again.
func (environment Environment) PrecedesCollection(volume *volumemeta.Volume) bool {
	if volume.Kind == volumemeta.PackedVolume && environment.MovingEpoch != 0 {
		return volume.CreationCollectionEpoch < environment.MovingEpoch
	}
	return volume.CreationCollectionEpoch < environment.Map.CollectionEpoch
}

// decision is one evaluation of the rules. A rule returns a Wait step if it has nothing to do.
type decision struct {
	Environment
	volumemeta.VolumeState
	// mayUseAnyNode offers a placement the nodes that are draining or in maintenance too.
	mayUseAnyNode bool
	// isPlacingConversion keeps a placement of the conversion class out of the space that is left to clients. A drain may use it.
	isPlacingConversion bool
	// placedSlotBytes, if not 0, replaces the size of a parity slot as the free space that a placement requires of a node.
	placedSlotBytes int64
	// requiredCohort, unless empty, is the only cohort whose nodes a placement is offered.
	requiredCohort string
	// keptShards are damaged shards that a repair does not rebuild.
	keptShards []volumemeta.Shard
}

// Decide returns the next step of a volume.
func Decide(state volumemeta.VolumeState, environment Environment) Step {
	d := &decision{Environment: environment, VolumeState: state}
	switch {
	case !d.IsSealed:
		return selectStep(d.decideSeal, d.decidePunch)
	case d.Usage.LogicalBytes == 0:
		return Step{Action: Delete}
	case d.Operation.IsRepair():
		return d.selectRule(d.decideAbort, d.decideUrgentAudit, d.decideProgress, d.decidePunch, d.decideAudit, d.decideTrim, d.decideScrub)
	case d.Operation != nil && d.Operation.IsBuilt:
		return d.selectRule(d.decideAbort, d.decidePunch, d.decideUrgentAudit, d.decideProgress, d.decideAudit, d.decideTrim, d.decideScrub)
	case d.Operation != nil:
		return d.selectRule(d.decideAbort, d.decidePunch, d.decideAudit, d.decideTrim, d.decideProgress, d.decideScrub)
	default:
		return d.decideWithoutOperation(d.decideVerifiedConversion)
	}
}

func (d *decision) decideWithoutOperation(decideConversion func() Step) Step {
	return d.selectRule(d.decideDiscard, d.decideRepair, d.decideAudit, d.decidePunch, d.decideTrim, d.decideDecode,
		d.decideDrain, d.decideRelocation, d.decideRetireOfCopies, decideConversion, d.decideRetire, d.decideScrub)
}

// DecideWithoutConversion returns the step of a sealed volume that ends its operation and begins no conversion. It serves
// only reports, because a conversion that cannot begin holds back no other work.
func DecideWithoutConversion(state volumemeta.VolumeState, environment Environment) *Step {
	state.Operation = nil
	step := (&decision{Environment: environment, VolumeState: state}).decideWithoutOperation(func() Step { return Step{} })
	step.Next, step.Shards = nil, nil
	return &step
}

// selectRule is selectStep, except that the steps of FailedActions come last, in that order. Each rule must therefore be
// safe whether or not an earlier one has a Begin or a step with I/O.
func (d *decision) selectRule(rules ...func() Step) Step {
	if len(d.FailedActions) == 0 {
		return selectStep(rules...)
	}
	var steps []Step
	for _, rule := range rules {
		if step := rule(); step.Action != Wait {
			steps = append(steps, step)
		}
	}
	if len(steps) == 0 {
		return selectStep(rules...)
	}
	return slices.MinFunc(steps, func(a, b Step) int {
		return d.getFailureIndex(a.Action) - d.getFailureIndex(b.Action)
	})
}

// getFailureIndex returns the index of action in FailedActions, or -1. A Begin counts as its Build, whose failure may abort the operation.
func (d *decision) getFailureIndex(action Action) int {
	if action == Begin {
		action = Build
	}
	return slices.Index(d.FailedActions, action)
}

// AwaitsRepairStep reports whether a relocation, a Decode step, the scrub of unverified shards or the retirement of rebuilt
// ones is possible, whatever the volume has to do first.
func AwaitsRepairStep(state volumemeta.VolumeState, clusterMap *cluster.Map) bool {
	d := &decision{Environment: Environment{Map: clusterMap}, VolumeState: state}
	isUnverified := d.IsSealed && d.Verified.Time.IsZero() && !slices.ContainsFunc(d.Shards, d.isUnhealthy)
	return !d.decideRelocation().IsIdle() || d.Operation == nil && (isUnverified || d.decideDecode().Action == Decode || d.decideRetireOfCopies().Action != Wait)
}

// NeedsTrim reports whether a sealed volume has a shard that may hold blocks of no live row, and can be punched now.
func NeedsTrim(state volumemeta.VolumeState, clusterMap *cluster.Map) bool {
	return state.IsSealed && state.ContainsShard((&decision{Environment: Environment{Map: clusterMap}, VolumeState: state}).needsTrim)
}

// Classify is Decide for a scheduler, which needs no Step.Next. It assumes that the repair of a node that is gone
// can begin, and so saves the placement, whose cost grows with the cluster.
func Classify(state volumemeta.VolumeState, environment Environment) Step {
	isGone := func(entry volumemeta.Shard) bool {
		return environment.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
	}
	if state.IsSealed && state.Operation == nil && slices.ContainsFunc(state.Shards, isGone) {
		return Step{Action: Begin, Class: qos.ClassRepair}
	}
	return Decide(state, environment)
}

// selectStep returns the first step that is not a Wait. Otherwise it returns the first Wait that has an
// error, preferring one that is blocked.
func selectStep(rules ...func() Step) (waiting Step) {
	for _, rule := range rules {
		step := rule()
		if step.Action != Wait {
			return step
		}
		if waiting.Err == nil || step.IsBlocked && !waiting.IsBlocked {
			waiting = step
		}
	}
	return waiting
}

func (d *decision) getNodeName(id topology.NodeID) string {
	return cmp.Or(d.Map.Nodes[id].Name, id.String())
}

func (d *decision) isUp(entry volumemeta.Shard) bool {
	return d.Map.Nodes[entry.Node].GetShardState() == cluster.NodeUp
}

func (d *decision) isUnhealthy(entry volumemeta.Shard) bool { return !d.Map.IsShardHealthy(entry) }

// requireHealthyLayout returns an error that names an unhealthy shard of the current layout, if there is one.
func (d *decision) requireHealthyLayout() error {
	index := slices.IndexFunc(d.Shards, d.isUnhealthy)
	if index < 0 {
		return nil
	}
	return fmt.Errorf("shard %s on node %s is not healthy", d.Shards[index].Role, d.getNodeName(d.Shards[index].Node))
}

func filterShards(shards []volumemeta.Shard, isSelected func(volumemeta.Shard) bool) []volumemeta.Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(entry volumemeta.Shard) bool { return !isSelected(entry) })
}

func (d *decision) decideSeal() Step {
	exhaustedAt := d.Allocation.ExhaustedAt
	// A move can take longer than the delay, so a packed volume is sealed when the moves into it have ended.
	isExhausted := d.Kind != volumemeta.PackedVolume && !exhaustedAt.IsZero() && d.Now.Sub(exhaustedAt) > exhaustedSealDelay
	needsSeal := slices.ContainsFunc(d.Shards, d.isUnhealthy) || slices.ContainsFunc(d.Shards, d.isOutOfService) || isExhausted ||
		d.PrecedesCollection(&d.Volume) || d.Map.HasCancelledProfile(&d.Volume) ||
		d.isScrubDue()
	isConversion := false
	if !needsSeal {
		change := selectStep(d.decideConversion, d.decideRelocation)
		if change.Action == Wait {
			return change
		}
		if d.CreationWave == d.Map.Wave.ID && (d.Now.Sub(d.CreatedAt) < placementSealDelay || slices.Contains(d.MoveDestinations, d.ID)) {
			return newWait(errors.New("the volume was placed around unreachable nodes"))
		}
		isConversion = change.Class == qos.ClassConversion
	}
	next := d.CloneVolume()
	next.IsSealed = true
	return Step{Action: Seal, Next: &next, IsConversion: isConversion}
}

// decidePunch skips nodes that are down, and quarantined shards. A later audit trims them.
func (d *decision) decidePunch() Step {
	if !d.HasFreedRows {
		return Step{}
	}
	return Step{Action: Punch, Shards: filterShards(d.ListAllShards(), func(entry volumemeta.Shard) bool {
		return d.isUp(entry) && !d.IsQuarantined(&d.Volume, entry)
	})}
}

func (d *decision) decideAudit() Step {
	shards := filterShards(d.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		return d.isUp(entry) && entry.Damage == volumemeta.Intact && (!entry.IsTrimmed && !d.IsQuarantined(&d.Volume, entry) || d.isUnhealthy(entry))
	})
	if len(shards) == 0 {
		return Step{}
	}
	return Step{Action: Audit, Shards: shards}
}

func (d *decision) needsTrim(entry volumemeta.Shard) bool {
	return (!entry.IsTrimmed && !entry.HasAllPunches || d.hasLostFence(entry)) && d.isUp(entry) && !d.IsQuarantined(&d.Volume, entry)
}

// hasLostFence reports whether a late write can reach a shard whose node has restarted, and so forgotten its freed blocks.
// It omits the shards that are audited after a restart.
func (d *decision) hasLostFence(entry volumemeta.Shard) bool {
	if max(entry.AuditedEpoch, entry.TrimmedEpoch) >= d.Map.Nodes[entry.Node].Epoch {
		return false
	}
	return entry.Damage != volumemeta.Intact && d.MayBeRewritten() || entry.HasAllPunches && !slices.Contains(d.ListCommittedShards(), entry)
}

// decideTrim covers the shards that decideAudit does not.
func (d *decision) decideTrim() Step {
	if !d.ContainsShard(d.needsTrim) {
		return Step{}
	}
	audited := d.decideAudit().Shards
	shards := filterShards(d.ListAllShards(), func(entry volumemeta.Shard) bool { return d.needsTrim(entry) && !slices.Contains(audited, entry) })
	if len(shards) == 0 {
		return Step{}
	}
	return Step{Action: Trim, Shards: shards}
}

// decideUrgentAudit interrupts an operation to audit the shards of restarted nodes, because they count as missing
// until then. A repair goes first unless those shards make the volume look unreadable.
func (d *decision) decideUrgentAudit() Step {
	audit := d.decideAudit()
	canWait := d.Operation.IsRepair() && len(filterShards(d.Shards, d.isUnhealthy)) <= d.Profile.ParityCount
	if canWait || !slices.ContainsFunc(audit.Shards, d.isUnhealthy) {
		return Step{}
	}
	return audit
}

// decideScrub waits for a shard that will soon return, be audited or be repaired. Otherwise it verifies the
// healthy shards, so that their damage does not accumulate, and again whenever an omitted shard has become healthy.
func (d *decision) decideScrub() Step {
	if !d.isScrubDue() && !d.canExtendPartialScrub() {
		return Step{}
	}
	if err := d.requireHealthyLayout(); err != nil && !d.mayStayUnhealthy() {
		return newWait(err)
	}
	step := d.newScrubStep()
	step.Shards = filterShards(d.Shards, d.Map.IsShardHealthy)
	step.IsPeriodic = d.Verified.Epoch >= d.Map.ScrubEpoch && !d.hasShardsToRetire() && !d.Verified.IsPartial && !d.Verified.Time.IsZero()
	return step
}

// mayStayUnhealthy reports whether a repair is impossible, or a maintenance has delayed the scrub beyond its interval.
func (d *decision) mayStayUnhealthy() bool {
	isStoppedForMaintenance := func(entry volumemeta.Shard) bool { return d.isInMaintenance(entry) && !d.isUp(entry) }
	isDelayed := IsScrubOverdue(&d.Volume, d.Environment) && slices.ContainsFunc(d.Shards, isStoppedForMaintenance)
	return (isDelayed || slices.ContainsFunc(d.Shards, d.needsRebuild)) && !d.Operation.IsRepair() && d.decideRepair().Action == Wait
}

// IsScrubOverdue reports whether the last scrub of volume began more than the scrub interval ago.
func IsScrubOverdue(volume *volumemeta.Volume, environment Environment) bool {
	return environment.Now.Sub(volume.Verified.Time) > environment.Map.Settings.ScrubInterval
}

func (d *decision) canExtendPartialScrub() bool {
	isVerifiable := func(entry volumemeta.Shard) bool { return d.Verified.OmitsShard(entry) && !d.isUnhealthy(entry) }
	return d.Verified.IsPartial && (slices.ContainsFunc(d.Shards, isVerifiable) || !slices.ContainsFunc(d.Shards, d.isUnhealthy))
}

func (d *decision) needsRebuild(entry volumemeta.Shard) bool {
	return entry.Damage != volumemeta.Intact || d.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
}

func (d *decision) isScrubDue() bool {
	delay := getScrubDelay(d.ID, d.Verified.Time, d.Map.Settings.ScrubInterval)
	return d.Verified.Epoch < d.Map.ScrubEpoch || !d.isVerifiedWithin(delay)
}

// isVerifiedWithin distrusts a time in the future, which only a wrong clock can have stored.
func (d *decision) isVerifiedWithin(maxAge time.Duration) bool {
	age := d.Now.Sub(d.Verified.Time)
	return age >= -clock.MaxSkew && age <= maxAge
}
