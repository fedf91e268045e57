package storage

import (
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/shard"
)

const (
	// slowReadDuration applies to one call on the disk, so it excludes the waits for a cap or for other classes.
	slowReadDuration = time.Second
	// slowSourceExpiry is how long a builder avoids a slow source before it reads from it again.
	slowSourceExpiry = time.Minute
)

// readTimedSlice reads from the store, and updates hasSlowReads in a repair.
func (service *Service) readTimedSlice(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	if qos.GetClass(ctx) == qos.ClassRepair {
		defer func(startedAt time.Time) { service.hasSlowReads.Store(time.Since(startedAt) >= slowReadDuration) }(time.Now())
	}
	return service.store.Read(ctx, id, ranges, buffer)
}

// slowSources holds the time.Time at which each topology.NodeID has last reported a slow read.
type slowSources struct{ reportTimes sync.Map }

func (sources *slowSources) recordReport(id topology.NodeID, hasSlowReads bool) {
	if hasSlowReads {
		sources.reportTimes.Store(id, time.Now())
	}
}

func (sources *slowSources) isSlow(source Location) bool {
	value, _ := sources.reportTimes.Load(source.Peer.ID)
	reportedAt, isReported := value.(time.Time)
	return isReported && time.Since(reportedAt) < slowSourceExpiry
}

// avoidSlowSources returns a plan of a repair without the slow sources if that needs no more inputs, and otherwise plan.
func (current *attempt) avoidSlowSources(plan *candidatePlan) *candidatePlan {
	isSlow := current.client.slowSources.isSlow
	if current.builder == nil || current.waitsForSources || !slices.ContainsFunc(plan.sources, isSlow) {
		return plan
	}
	alternative, err := current.findPlan(func(source Location) bool { return current.isTrusted(source) && !isSlow(source) })
	if err != nil || len(alternative.Inputs) > len(plan.Inputs) {
		return plan
	}
	return alternative
}
