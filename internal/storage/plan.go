package storage

import (
	"math"
	"slices"

	"restripe/internal/erasure"
)

// ReaderNode stands for the caller in a plan. No storage node has this ID.
const ReaderNode = math.MaxUint64

// SourcePlan is a plan with the locations of its sources.
type SourcePlan struct {
	*erasure.Plan
	// Sources are those of the plan's request.
	Sources []Location
}

// NewShardTerms replaces the source indexes of terms by shard IDs.
func (plan *SourcePlan) NewShardTerms(terms []erasure.Term) []ShardTerm {
	converted := make([]ShardTerm, len(terms))
	for index, term := range terms {
		converted[index] = ShardTerm{Shard: plan.Sources[term.Index].Shard, Coefficient: term.Coefficient}
	}
	return converted
}

// NewSourcePlan plans with the sources for which isUsable holds.
func NewSourcePlan(request erasure.Request, sources []Location, isUsable func(Location) bool) (SourcePlan, error) {
	plan := SourcePlan{
		Sources: slices.DeleteFunc(slices.Clone(sources), func(source Location) bool { return !isUsable(source) }),
	}
	request.Sources = newPlanShards(plan.Sources)
	var err error
	if request.ComputeNode == ReaderNode {
		plan.Plan, err = erasure.GetReadPlan(request)
	} else {
		plan.Plan, err = erasure.NewPlan(request)
	}
	return plan, err
}

func newPlanShards(locations []Location) []erasure.Shard {
	shards := make([]erasure.Shard, len(locations))
	for index, location := range locations {
		shards[index] = erasure.Shard{Role: location.Shard.Role, Node: uint64(location.Peer.ID)}
	}
	return shards
}
