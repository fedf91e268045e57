package erasure

import (
	"fmt"
	"slices"
)

// Cost counts the chunks that one row moves.
type Cost struct {
	DiskRead  int `json:"disk_read" cbor:"1,keyasint"`
	DiskWrite int `json:"disk_write" cbor:"2,keyasint"`
	Network   int `json:"network" cbor:"3,keyasint"`
}

// assignCost sets plan.Cost and plan.ComputeNodes. A source is read once per input that uses it, and once per
// target node that uses it, other than for the outputs of FindSharedInput. An input or value that stays on the compute
// node costs no network.
func (p *planner) assignCost(plan *Plan) {
	plan.Cost = Cost{DiskWrite: len(plan.Outputs)}
	// endpoints has the node that sends each input and the node that receives each value.
	endpoints := make([]uint64, 0, len(plan.Inputs)+len(plan.Matrix))
	for _, input := range plan.Inputs {
		plan.Cost.DiskRead += len(input.Terms)
		endpoints = append(endpoints, input.Node)
	}
	for _, group := range p.targetGroups {
		var sources, values []int
		for _, output := range plan.Outputs {
			if p.Targets[output.Target].Node == group.node && plan.FindSharedInput(output) < 0 {
				sources = appendTermIndexes(sources, output.SourceTerms)
				values = appendTermIndexes(values, output.ValueTerms)
			}
		}
		plan.Cost.DiskRead += len(sources)
		for range values {
			endpoints = append(endpoints, group.node)
		}
	}
	if len(plan.Inputs) > 0 {
		plan.ComputeNodes, plan.Cost.Network = p.chooseComputeNodes(endpoints)
	}
}

// chooseComputeNodes returns the permitted nodes that leave the fewest endpoints remote, and that count.
func (p *planner) chooseComputeNodes(endpoints []uint64) (nodes []uint64, networkCost int) {
	candidates := p.targetGroups
	if p.ComputeNode != 0 {
		candidates = []nodeGroup{{node: p.ComputeNode}}
	}
	networkCost = len(endpoints)
	for _, candidate := range candidates {
		remoteCount := 0
		for _, endpoint := range endpoints {
			if endpoint != candidate.node {
				remoteCount++
			}
		}
		if remoteCount < networkCost {
			nodes, networkCost = nodes[:0], remoteCount
		}
		if remoteCount == networkCost {
			nodes = append(nodes, candidate.node)
		}
	}
	return nodes, networkCost
}

type conversion struct {
	code      Code
	from, to  Profile
	usedSlots int
}

var conversionCosts = newCache[conversion, Cost]()

// GetConversionCost returns the cost of the planner's conversion between two valid profiles, on a healthy volume
// whose slots are on distinct nodes. usedSlots must be between 0 and DataSlots.
func (code Code) GetConversionCost(from, to Profile, usedSlots int) Cost {
	return conversionCosts.getOrCompute(conversion{code, from, to, usedSlots}, func() Cost {
		sources := code.listShards(from)
		targets := slices.DeleteFunc(code.listShards(to), func(shard Shard) bool { return slices.Contains(sources, shard) })
		plan, err := NewPlan(Request{Sources: sources, Targets: targets, UsedSlots: usedSlots})
		if err != nil {
			panic(fmt.Sprintf("plan the conversion from %s to %s with %d used slots: %v", from, to, usedSlots, err))
		}
		return plan.Cost
	})
}

// GetRewriteCost returns the cost of reading a row through a gateway and writing it again under profile to.
func (code Code) GetRewriteCost(to Profile, usedSlots int) Cost {
	storedCount := len(listStoredIndexes(code.listShards(to), usedSlots))
	return Cost{DiskRead: usedSlots, DiskWrite: storedCount, Network: usedSlots + storedCount}
}

// listShards returns the shards of profile, with slot i on node i+1.
func (code Code) listShards(profile Profile) []Shard {
	var shards []Shard
	for _, role := range code.ListRoles(profile) {
		shards = append(shards, Shard{Role: role, Node: uint64(code.GetSlot(role)) + 1})
	}
	return shards
}
