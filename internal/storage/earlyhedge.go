package storage

import (
	"context"
	"slices"
	"time"
)

// addEarlyHedge adds a plan without the inputs that have taken earlyHedgeDelay, provided that it needs at most one new
// call for each of them. That holds for a whole row, and not for a part of a wide one. It reports whether it added a plan.
// Such an input is no evidence against its node, because a fixed share of all inputs is that slow.
func (current *attempt) addEarlyHedge(ctx context.Context) bool {
	var slowInputs []*fetch
	for _, input := range current.fetches {
		if !input.isDone && time.Since(input.startedAt) >= current.earlyHedgeDelay*9/10 {
			slowInputs = append(slowInputs, input)
		}
	}
	plan, err := current.findPlan(func(source Location) bool {
		return current.isTrusted(source) && !slices.ContainsFunc(slowInputs, func(input *fetch) bool { return input.source.Peer.ID == source.Peer.ID })
	})
	if err != nil {
		return false
	}
	newCallCount := 0
	for _, input := range plan.Inputs {
		if current.findFetch(plan.newShardTerms(input.Terms)) == nil {
			newCallCount++
		}
	}
	if newCallCount == 0 || newCallCount > len(slowInputs) || current.countDecodeBytes(plan) > 0 {
		return false
	}
	current.startPlan(ctx, plan)
	return true
}
