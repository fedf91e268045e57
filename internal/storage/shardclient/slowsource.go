package shardclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/storage"
)

// slowSourceExpiry is how long a builder avoids a slow source before it reads from it again.
const slowSourceExpiry = time.Minute

// stragglerFactor times the median input of a plan makes a source slow, if that is storage.SlowReadDuration or more.
const stragglerFactor = 4

// slowSources holds the time.Time at which each topology.NodeID has last reported a slow read, or has been a straggler.
type slowSources struct{ reportTimes sync.Map }

func (sources *slowSources) recordReport(id topology.NodeID, hasSlowReads bool) {
	if hasSlowReads {
		sources.reportTimes.Store(id, time.Now())
	}
}

// recordStragglers finds what no single disk call shows: a source whose disk, link, processor or pace has a queue that
// the other sources of plan do not have. plan has all of its inputs.
func (current *attempt) recordStragglers(plan *candidatePlan) {
	if len(plan.fetches) == 0 {
		return
	}
	var durations []time.Duration
	for _, input := range plan.fetches {
		durations = append(durations, input.duration)
	}
	median := slices.Sorted(slices.Values(durations))[(len(durations)-1)/2]
	for _, input := range plan.fetches {
		// The builder's own read may wait for memory, and another input in its place would cross the network.
		isStraggler := input.duration >= max(storage.SlowReadDuration, stragglerFactor*median) && input.source.Peer != *current.builder
		current.client.slowSources.recordReport(input.source.Peer.ID, isStraggler)
	}
}

func (sources *slowSources) isSlow(source storage.Location) bool {
	value, _ := sources.reportTimes.Load(source.Peer.ID)
	reportedAt, isReported := value.(time.Time)
	return isReported && time.Since(reportedAt) < slowSourceExpiry
}

func (job *reconstruction) mayAvoidSlowSources() bool {
	return job.builder != nil && !job.waitsForSources
}

// avoidSlowSources returns a plan of a repair that omits as many slow sources as it can without more inputs.
func (current *attempt) avoidSlowSources(plan *candidatePlan) *candidatePlan {
	isSlow := current.client.slowSources.isSlow
	if !current.mayAvoidSlowSources() || !slices.ContainsFunc(plan.Sources, isSlow) {
		return plan
	}
	var omitted []topology.NodeID
	for _, slow := range current.sources {
		if !isSlow(slow) {
			continue
		}
		if alternative := current.findAlternativePlan(plan, func(source storage.Location) bool {
			return source.Peer.ID == slow.Peer.ID || slices.Contains(omitted, source.Peer.ID)
		}); alternative != nil {
			plan, omitted = alternative, append(omitted, slow.Peer.ID)
		}
	}
	return plan
}

// findAlternativePlan returns a plan without the sources for which isOmitted holds and with no more inputs than plan,
// or nil.
func (current *attempt) findAlternativePlan(plan *candidatePlan, isOmitted func(storage.Location) bool) *candidatePlan {
	alternative, err := current.findPlan(
		func(source storage.Location) bool { return current.isTrusted(source) && !isOmitted(source) },
	)
	if err != nil || len(alternative.Inputs) > len(plan.Inputs) {
		return nil
	}
	return alternative
}

// hedgeSlowSources adds a plan without the sources whose disks delay the latest plan. An input may also be waiting for
// a cap, so it asks their nodes, but only once so few inputs are pending that other sources can replace them all.
func (current *attempt) hedgeSlowSources(ctx context.Context) {
	plan, slowSources := current.plans[len(current.plans)-1], &current.client.slowSources
	pending := slices.DeleteFunc(slices.Clone(plan.fetches), func(input *fetch) bool { return input.isDone })
	isPending := func(source storage.Location) bool {
		return slices.ContainsFunc(pending, func(input *fetch) bool { return input.source.Peer == source.Peer })
	}
	if current.findAlternativePlan(plan, isPending) == nil {
		return
	}
	// The replies must not count as progress of the batch.
	pingCtx, cancel := context.WithTimeout(
		rpc.WithTotalFrameCount(qos.WithClass(ctx, qos.ClassControl), nil),
		storage.SlowReadDuration/2,
	)
	defer cancel()
	// While inputs still arrive, the others may be waiting for their dials, and each ping would add a handshake.
	isAdvancing := slices.ContainsFunc(current.fetches, func(input *fetch) bool {
		return input.isDone && time.Since(input.startedAt)-input.duration < storage.SlowReadDuration/2
	})
	for _, input := range pending {
		slowSources.recordReport(
			input.source.Peer.ID,
			!isAdvancing && current.client.rpc.GetDiskDelay(pingCtx, input.source.Peer) >= storage.SlowReadDuration,
		)
	}
	if !slices.ContainsFunc(pending, func(input *fetch) bool { return slowSources.isSlow(input.source) }) {
		return
	}
	if alternative := current.findAlternativePlan(
		plan,
		func(source storage.Location) bool { return isPending(source) && slowSources.isSlow(source) },
	); alternative != nil {
		current.startPlan(ctx, alternative)
	}
}
