package erasure

import (
	"slices"

	"restripe/internal/base/errkind"
)

// ErrUndecodable means that the available shards do not determine a required shard.
const ErrUndecodable errkind.Kind = "undecodable"

// Shard is a role on a node.
type Shard struct {
	Role Role   `cbor:"1,keyasint"`
	Node uint64 `cbor:"2,keyasint"`
}

// Request asks how to derive Targets from Sources, for rows with UsedSlots data chunks. Shards that such a row
// does not store are ignored.
type Request struct {
	// Sources are the available shards, of any mixture of layouts. Earlier ones are preferred at equal cost.
	Sources []Shard `cbor:"1,keyasint"`
	Targets []Shard `cbor:"2,keyasint"`
	// UsedSlots is the number of data slots that are not implicit zeros.
	UsedSlots int `cbor:"3,keyasint"`
	// ComputeNode receives the inputs. If it is 0, the planner chooses among the target nodes.
	ComputeNode uint64 `cbor:"4,keyasint"`
	// Reencode selects the benchmark baseline: read every available data slot, read parity only to replace
	// missing data, and send every target whole.
	Reencode bool `cbor:"5,keyasint"`
}

// Term is one summand of a linear combination. Its coefficient is never zero.
type Term struct {
	Index       int  `cbor:"1,keyasint"`
	Coefficient byte `cbor:"2,keyasint"`
}

// Input is one chunk that Node evaluates and sends to the compute node.
type Input struct {
	Node uint64 `cbor:"1,keyasint"`
	// Terms index Request.Sources, all on Node.
	Terms []Term `cbor:"2,keyasint"`
}

// Output is the sum that the node of one target evaluates and stores.
type Output struct {
	// Target indexes Request.Targets.
	Target int `cbor:"1,keyasint"`
	// SourceTerms index Request.Sources, all on the target's node.
	SourceTerms []Term `cbor:"2,keyasint"`
	// ValueTerms index the rows of Plan.Matrix.
	ValueTerms []Term `cbor:"3,keyasint"`
}

// Plan derives the targets of one row: inputs travel to a compute node, and values from there to the target nodes.
type Plan struct {
	Inputs []Input `cbor:"1,keyasint"`
	// Matrix has one row per value and one column per input. A value is sent once to each node that uses it.
	Matrix [][]byte `cbor:"2,keyasint"`
	// Outputs has one element per stored target, in the order of Request.Targets.
	Outputs []Output `cbor:"3,keyasint"`
	// ComputeNodes all execute this plan at the same cost, so the caller may divide the rows among them.
	// It is empty if there are no inputs.
	ComputeNodes []uint64 `cbor:"4,keyasint"`
	Cost         Cost     `cbor:"5,keyasint"`
}

// NewPlan returns the plan with the fewest network chunks, then the fewest disk reads, among one candidate per
// source order of listSourceOrders. It fails with ErrUndecodable exactly if a target is outside the span of the
// sources.
func NewPlan(request Request) (*Plan, error) {
	if err := request.validate(); err != nil {
		return nil, err
	}
	p := newPlanner(request)
	if len(p.targetGroups) == 0 {
		return &Plan{}, nil
	}
	localModes := []bool{false}
	if !request.Reencode && p.hasLocalSources() {
		localModes = []bool{true, false}
	}
	var best *Plan
	for _, order := range p.listSourceOrders() {
		for _, deriveLocally := range localModes {
			plan, err := p.buildPlan(order, deriveLocally)
			if err != nil {
				return nil, err
			}
			if best == nil || plan.isPreferredTo(best) {
				best = plan
			}
		}
	}
	return best, nil
}

// FindSharedInput returns the index of the first input that reads every source of output, if output needs no value, and
// otherwise -1. The node of that input computes both from the same reads.
func (plan *Plan) FindSharedInput(output Output) int {
	if len(output.ValueTerms) > 0 {
		return -1
	}
	return slices.IndexFunc(plan.Inputs, func(input Input) bool {
		return !slices.ContainsFunc(output.SourceTerms, func(required Term) bool {
			return !slices.ContainsFunc(input.Terms, func(term Term) bool { return term.Index == required.Index })
		})
	})
}

func (request Request) validate() error {
	if request.UsedSlots < 0 || request.UsedSlots > MaxDataSlots {
		return errkind.Invalid.Errorf("used slot count %d is outside the range 0 to %d", request.UsedSlots, MaxDataSlots)
	}
	for _, shard := range slices.Concat(request.Sources, request.Targets) {
		if err := shard.Role.Validate(); err != nil {
			return err
		}
	}
	return nil
}

func (plan *Plan) isPreferredTo(other *Plan) bool {
	if plan.Cost.Network != other.Cost.Network {
		return plan.Cost.Network < other.Cost.Network
	}
	if plan.Cost.DiskRead != other.Cost.DiskRead {
		return plan.Cost.DiskRead < other.Cost.DiskRead
	}
	return slices.Compare(plan.listSourcesDescending(), other.listSourcesDescending()) < 0
}

// listSourcesDescending returns the indexes of the sources that the plan reads, latest first.
func (plan *Plan) listSourcesDescending() []int {
	indexes := make([]int, 0, plan.Cost.DiskRead)
	for _, input := range plan.Inputs {
		indexes = appendTermIndexes(indexes, input.Terms)
	}
	for _, output := range plan.Outputs {
		indexes = appendTermIndexes(indexes, output.SourceTerms)
	}
	slices.Sort(indexes)
	slices.Reverse(indexes)
	return indexes
}

// appendTermIndexes adds the indexes of terms to a set.
func appendTermIndexes(indexes []int, terms []Term) []int {
	for _, term := range terms {
		indexes = appendUnique(indexes, term.Index)
	}
	return indexes
}

func appendUnique[Element comparable](elements []Element, element Element) []Element {
	if slices.Contains(elements, element) {
		return elements
	}
	return append(elements, element)
}
