package erasure

import "slices"

var readPlans = newCache[string, readPlanResult]()

type readPlanResult struct {
	plan *Plan
	err  error
}

// GetReadPlan is NewPlan for targets that are all on request.ComputeNode, which holds no source. Such a plan depends
// only on the roles and on which sources share a node, so it is cached. The caller must not change it, and must not use
// its node numbers.
func GetReadPlan(request Request) (*Plan, error) {
	key := make([]byte, 0, 2+5*len(request.Sources)+3*len(request.Targets))
	key = append(key, byte(request.UsedSlots), byte(len(request.Targets)))
	for _, target := range request.Targets {
		key = append(key, target.Role.Index, target.Role.Start, target.Role.End)
	}
	for _, source := range request.Sources {
		firstIndex := slices.IndexFunc(request.Sources, func(other Shard) bool { return other.Node == source.Node })
		key = append(key, source.Role.Index, source.Role.Start, source.Role.End, byte(firstIndex), byte(firstIndex>>8))
	}
	if err := request.validate(); err != nil {
		return nil, err
	}
	result := readPlans.getOrCompute(string(key), func() (result readPlanResult) {
		result.plan, result.err = NewPlan(request)
		return result
	})
	return result.plan, result.err
}
