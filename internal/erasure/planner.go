package erasure

import (
	"cmp"
	"slices"
)

// planner turns an order of the sources into a plan:
//
//  1. Each target is expressed in the earliest independent sources, optionally those on its own node first.
//  2. The remote parts of the targets of one node are reduced to their rank. These are the values.
//  3. The contributions of one source node to all values are reduced to their rank. These are the inputs.
type planner struct {
	Request
	// generator has one row per used slot, and one column per source followed by one per target.
	generator [][]byte
	// storedSources indexes the sources that are not implicit zeros.
	storedSources []int
	sourceGroups  []nodeGroup
	targetGroups  []nodeGroup
}

// nodeGroup indexes the stored sources, or the stored targets, of one node.
type nodeGroup struct {
	node    uint64
	indexes []int
}

func newPlanner(request Request) *planner {
	roles := make([]Role, 0, len(request.Sources)+len(request.Targets))
	for _, shard := range slices.Concat(request.Sources, request.Targets) {
		roles = append(roles, shard.Role)
	}
	p := &planner{Request: request, storedSources: listStoredIndexes(request.Sources, request.UsedSlots)}
	p.sourceGroups = groupByNode(request.Sources, p.storedSources)
	p.targetGroups = groupByNode(request.Targets, listStoredIndexes(request.Targets, request.UsedSlots))
	p.generator = transposeMatrix(buildCoefficientMatrix(roles, request.UsedSlots))
	return p
}

func listStoredIndexes(shards []Shard, usedSlots int) []int {
	indexes := make([]int, 0, len(shards))
	for index, shard := range shards {
		if shard.Role.IsStored(usedSlots) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// groupByNode groups shards[indexes], with the nodes in order of first appearance.
func groupByNode(shards []Shard, indexes []int) []nodeGroup {
	groups := make([]nodeGroup, 0, len(indexes))
	for offset, index := range indexes {
		if groupIndex := findGroup(groups, shards[index].Node); groupIndex >= 0 {
			groups[groupIndex].indexes = append(groups[groupIndex].indexes, index)
		} else {
			groups = append(groups, nodeGroup{node: shards[index].Node, indexes: indexes[offset : offset+1 : offset+1]})
		}
	}
	return groups
}

func findGroup(groups []nodeGroup, node uint64) int {
	return slices.IndexFunc(groups, func(group nodeGroup) bool { return group.node == node })
}

func (p *planner) hasLocalSources() bool {
	return slices.ContainsFunc(
		p.targetGroups,
		func(group nodeGroup) bool { return findGroup(p.sourceGroups, group.node) >= 0 },
	)
}

func (p *planner) buildPlan(order []int, deriveLocally bool) (*Plan, error) {
	plan := &Plan{}
	// values has one row per value and one column per source.
	var values [][]byte
	for _, targets := range p.targetGroups {
		var localSources []int
		if groupIndex := findGroup(p.sourceGroups, targets.node); deriveLocally && groupIndex >= 0 {
			localSources = p.sourceGroups[groupIndex].indexes
		}
		solutions, err := p.solveTargets(slices.Concat(localSources, order), targets.indexes)
		if err != nil {
			return nil, err
		}
		outputs := make([]Output, len(solutions))
		for index, solution := range solutions {
			outputs[index] = Output{Target: targets.indexes[index], SourceTerms: extractTerms(solution, localSources)}
		}
		values = p.appendValues(values, solutions, outputs)
		plan.Outputs = append(plan.Outputs, outputs...)
	}
	slices.SortFunc(plan.Outputs, func(left, right Output) int { return cmp.Compare(left.Target, right.Target) })
	if len(values) > 0 {
		p.assignInputs(plan, values)
	}
	p.assignCost(plan)
	return plan, nil
}

// solveTargets expresses each target in the earliest independent sources of order. The result has one row per
// target and one column per source.
func (p *planner) solveTargets(order, targets []int) ([][]byte, error) {
	columns := slices.Grow(order, len(targets))
	for _, target := range targets {
		columns = append(columns, len(p.Sources)+target)
	}
	system := selectColumns(p.generator, columns)
	solutions := newMatrix(len(targets), len(p.Sources))
	for row, pivot := range reduceMatrix(system) {
		if pivot >= len(order) {
			return nil, p.newUndecodableError(targets[pivot-len(order)])
		}
		for index, solution := range solutions {
			solution[order[pivot]] = system[row][len(order)+index]
		}
	}
	return solutions, nil
}

func (p *planner) newUndecodableError(target int) error {
	roles := make([]Role, len(p.storedSources))
	for index, source := range p.storedSources {
		roles[index] = p.Sources[source].Role
	}
	return ErrUndecodable.Errorf("shard %s of a row with %d used slots cannot be derived from the available shards %v",
		p.Targets[target].Role, p.UsedSlots, roles)
}

// extractTerms moves the nonzero coefficients of the given sources out of solution.
func extractTerms(solution []byte, sources []int) []Term {
	var terms []Term
	for _, source := range sources {
		if solution[source] != 0 {
			terms = append(terms, Term{Index: source, Coefficient: solution[source]})
			solution[source] = 0
		}
	}
	return terms
}

// appendValues appends a basis of the solutions of one target node to values, and sets the ValueTerms of its outputs.
func (p *planner) appendValues(values, solutions [][]byte, outputs []Output) [][]byte {
	if p.Reencode {
		for index := range outputs {
			outputs[index].ValueTerms = []Term{{Index: len(values) + index, Coefficient: 1}}
		}
		return append(values, solutions...)
	}
	reduced := transposeMatrix(solutions)
	for row, pivot := range reduceMatrix(reduced) {
		for index, coefficient := range reduced[row] {
			if coefficient != 0 {
				outputs[index].ValueTerms = append(outputs[index].ValueTerms, Term{Index: len(values), Coefficient: coefficient})
			}
		}
		values = append(values, solutions[pivot])
	}
	return values
}

// assignInputs factors values into plan.Matrix times plan.Inputs.
func (p *planner) assignInputs(plan *Plan, values [][]byte) {
	plan.Inputs = make([]Input, 0, len(p.storedSources))
	// Each input is reduced so that its pivot source has coefficient 1 and appears in no other input. The
	// column of that source in values is therefore the column of the input in plan.Matrix.
	pivotSources := make([]int, 0, len(p.storedSources))
	for _, group := range p.sourceGroups {
		if len(group.indexes) > 1 && !p.Reencode {
			reduced := selectColumns(values, group.indexes)
			for row, pivot := range reduceMatrix(reduced) {
				plan.Inputs = append(plan.Inputs, Input{Node: group.node, Terms: listTerms(reduced[row], group.indexes)})
				pivotSources = append(pivotSources, group.indexes[pivot])
			}
			continue
		}
		for _, source := range group.indexes {
			if p.isSourceRequired(source, values) {
				plan.Inputs = append(plan.Inputs, Input{Node: group.node, Terms: []Term{{Index: source, Coefficient: 1}}})
				pivotSources = append(pivotSources, source)
			}
		}
	}
	plan.Matrix = selectColumns(values, pivotSources)
}

func listTerms(coefficients []byte, indexes []int) []Term {
	terms := make([]Term, 0, len(indexes))
	for column, coefficient := range coefficients {
		if coefficient != 0 {
			terms = append(terms, Term{Index: indexes[column], Coefficient: coefficient})
		}
	}
	return terms
}

// isSourceRequired reports whether a value depends on source. The baseline also reads the first copy of every data
// slot.
func (p *planner) isSourceRequired(source int, values [][]byte) bool {
	if role := p.Sources[source].Role; p.Reencode && role.IsData() {
		return source == slices.IndexFunc(p.Sources, func(shard Shard) bool { return shard.Role == role })
	}
	return slices.ContainsFunc(values, func(value []byte) bool { return value[source] != 0 })
}
