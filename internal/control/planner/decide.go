// Package planner decides the next step of a volume, and applies the results of steps to its record.
// It performs no I/O and keeps no state, so any leader of the volume's tablet resumes where another stopped.
//
// Every change of layout takes the same steps: Seal, Begin, Build, Commit, Retire.
package planner

import (
	"cmp"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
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
	// Retire audits and samples Step.Shards, the current layout, and then drops the retiring shards; see SelectSamples
	// and ApplyRetire.
	Retire
	// Punch frees the blocks of freed rows in Step.Shards; see ApplyPunch.
	Punch
	// Scrub verifies the next batch of live rows in Step.Shards; see ApplyScrub.
	Scrub
	// Delete removes a volume without live rows.
	Delete
	// Decode tries a batch of undecodable blocks again, and writes those that it decodes to Step.Shards; see
	// ApplyDecode.
	Decode
	// Trim punches all but the live rows in Step.Shards, which an audit would find incomplete; see ApplyTrim.
	Trim
	// RetireLeaving is Retire for only the retiring shards on nodes that are draining or lost; see ApplyRetireLeaving.
	RetireLeaving
)

func (action Action) String() string {
	return [...]string{"wait", "seal", "begin", "abort", "commit", "build", "audit", "retire", "punch", "scrub",
		"delete", "decode", "trim", "retire leaving"}[action]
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
	// FailedActions have just failed on the volume, the latest last. Any other step precedes them, so that they starve
	// none.
	FailedActions []Action
	// isClassifying skips the searches that change only Step.Next; see Classify.
	isClassifying bool
}

func (environment Environment) hasWriteFailure(id topology.NodeID) bool {
	_, hasFailure := environment.WriteFailures[id]
	return hasFailure
}

// IsQuarantined reports whether a restore forbids the removal of blocks from the shard.
func (environment Environment) IsQuarantined(volume *volumemeta.Volume, entry volumemeta.Shard) bool {
	return environment.Map.Restore.IsQuarantined(volume.GetShardID(entry))
}

// PrecedesCollection reports whether a collection request has closed volume to new rows. Requests after MovingEpoch
// close no packed volume, because its seal would fail the running moves, and make the finished ones due for compaction
// again.
func (environment Environment) PrecedesCollection(volume *volumemeta.Volume) bool {
	if volume.Kind == volumemeta.PackedVolume && environment.MovingEpoch != 0 {
		return volume.CreationCollectionEpoch < environment.MovingEpoch
	}
	return volume.CreationCollectionEpoch < environment.Map.CollectionEpoch
}

// rule decides one kind of step. It returns a Wait if it has nothing to do.
type rule func(*volumeView) Step

// Decide returns the next step of a volume.
func Decide(state volumemeta.VolumeState, environment Environment) Step {
	view := &volumeView{Environment: environment, VolumeState: state}
	switch {
	case !view.IsSealed:
		return selectStep(view, decideSeal, decidePunch)
	case view.Usage.LogicalBytes == 0:
		return Step{Action: Delete}
	case view.Operation.IsRepair():
		return selectRule(view, decideAbort, decideUrgentAudit, decideProgress, decidePunch, decideAudit, decideTrim,
			decideScrub)
	case view.Operation != nil && view.Operation.IsBuilt:
		return selectRule(view, decideAbort, decidePunch, decideUrgentAudit, decideProgress, decideAudit, decideTrim,
			decideScrub)
	case view.Operation != nil:
		return selectRule(view, decideAbort, decidePunch, decideAudit, decideTrim, decideProgress, decideScrub)
	default:
		return decideWithoutOperation(view, decideVerifiedConversion)
	}
}

func decideWithoutOperation(view *volumeView, conversionRule rule) Step {
	return selectRule(view, decideDiscard, decideRepair, decideAudit, decidePunch, decideTrim, decideDecode,
		decideDrainWithMargin, decideRelocation, decideRetireOfCopies, conversionRule, decideRetire, decideScrub)
}

// DecideWithoutConversion returns the step of a sealed volume that ends its operation and begins no conversion. It
// serves only reports, because a conversion that cannot begin holds back no other work.
func DecideWithoutConversion(state volumemeta.VolumeState, environment Environment) *Step {
	state.Operation = nil
	step := decideWithoutOperation(&volumeView{environment, state}, func(*volumeView) Step { return Step{} })
	step.Next, step.Shards = nil, nil
	return &step
}

// selectRule is selectStep, except that the steps of FailedActions come last, in that order. Each rule must therefore
// be safe whether or not an earlier one has a Begin or a step with I/O.
func selectRule(view *volumeView, rules ...rule) Step {
	if len(view.FailedActions) == 0 {
		return selectStep(view, rules...)
	}
	var steps []Step
	for _, decide := range rules {
		if step := decide(view); step.Action != Wait {
			steps = append(steps, step)
		}
	}
	if len(steps) == 0 {
		return selectStep(view, rules...)
	}
	return slices.MinFunc(steps, func(a, b Step) int {
		return getFailureIndex(view, a.Action) - getFailureIndex(view, b.Action)
	})
}

// getFailureIndex returns the index of action in FailedActions, or -1. A Begin counts as its Build, whose failure may
// abort the operation.
func getFailureIndex(view *volumeView, action Action) int {
	if action == Begin {
		action = Build
	}
	return slices.Index(view.FailedActions, action)
}

// AwaitsRepairStep reports whether a relocation, a Decode step, the scrub of unverified shards or the retirement of
// rebuilt ones is possible, whatever the volume has to do first.
func AwaitsRepairStep(state volumemeta.VolumeState, clusterMap *cluster.Map) bool {
	view := &volumeView{Environment: Environment{Map: clusterMap}, VolumeState: state}
	isUnverified := view.IsSealed && view.Verified.Time.IsZero() && !slices.ContainsFunc(view.Shards, view.isUnhealthy)
	return !decideRelocation(view).IsIdle() || view.Operation == nil &&
		(isUnverified || decideDecode(view).Action == Decode || decideRetireOfCopies(view).Action != Wait)
}

// Classify is Decide for a scheduler, which needs no Step.Next. It assumes that the repair of a node that is lost
// can begin, and so saves the placement, whose cost grows with the cluster.
func Classify(state volumemeta.VolumeState, environment Environment) Step {
	needsRebuild := func(entry volumemeta.Shard) bool {
		return environment.Map.Nodes[entry.Node].GetShardState().NeedsRebuild()
	}
	if state.IsSealed && state.Operation == nil && slices.ContainsFunc(state.Shards, needsRebuild) {
		return Step{Action: Begin, Class: qos.ClassRepair}
	}
	environment.isClassifying = true
	return Decide(state, environment)
}

// selectStep returns the first step that is not a Wait. Otherwise it returns the first Wait that has an
// error, preferring one that is blocked.
func selectStep(view *volumeView, rules ...rule) (waiting Step) {
	for _, decide := range rules {
		step := decide(view)
		if step.Action != Wait {
			return step
		}
		if waiting.Err == nil || step.IsBlocked && !waiting.IsBlocked {
			waiting = step
		}
	}
	return waiting
}
