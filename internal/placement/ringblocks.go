package placement

import (
	"math/big"
	"math/rand/v2"
	"slices"
)

// minLargeRingSize is the number of nodes from which blockLayout applies. A smaller ring has short passes, so its order
// of the racks changes often, and whole blocks would sample too many of its nodes twice.
const minLargeRingSize = 2000

// blockLayout samples a large ring. With evenly spaced slots, the racks at multiples of that distance from a lost rack
// would be sources of all its repairs in a pass, and other racks of none.
//
// The ring is cut into one arc per slot, and each arc into blockLength cells. A block takes one node of each cell, and
// distributes them over blockLength node sets, each with one node per arc. In block b, the cells of arc a are shifted
// by a*b sets. As blockLength is prime, two cells of different arcs share one set in blockLength blocks (a transversal
// design). Cells are contiguous parts of hosts, so every pair of hosts shares about the same number of sets.
//
// A set serves rotationCount volumes, with its slots exchanged, as on a small ring. More sets would raise the
// probability that simultaneous failures destroy some volume.
type blockLayout struct {
	slotOrder                              []int
	blockLength, blockCount, rotationCount int
}

func newBlockLayout(nodeCount int, slotOrder []int, periodCount int) blockLayout {
	slotCount := len(slotOrder)
	blockLength := slotCount
	for !big.NewInt(int64(blockLength)).ProbablyPrime(0) {
		blockLength++
	}
	cellCount := blockLength * slotCount
	return blockLayout{slotOrder, blockLength, (nodeCount + cellCount - 1) / cellCount, slotCount / periodCount}
}

// sampleVolume uses every set of a pass once, and thus every node, before it uses any set again.
func (layout blockLayout) sampleVolume(getRing func(pass uint64) weightedNodes, volumeIndex uint64) []Node {
	setCount := uint64(layout.blockLength * layout.blockCount)
	setIndex, round := int(volumeIndex%setCount), volumeIndex/setCount
	pass, rotation := round/uint64(layout.rotationCount), int(round%uint64(layout.rotationCount))
	nodes := layout.listSets(getRing(pass), pass, setIndex/layout.blockLength)[setIndex%layout.blockLength]
	// In the ring's order, the arcs at certain distances would always be in the same half, and repair each other in 6+3.
	positions := rand.New(rand.NewPCG(pass, uint64(setIndex)+1)).Perm(len(nodes))
	slots := make([]Node, len(nodes))
	for arc, node := range nodes {
		slots[layout.slotOrder[(positions[arc]+rotation)%len(slots)]] = node
	}
	return slots
}

// listSets returns the node sets of block, each in the order of the arcs.
func (layout blockLayout) listSets(ring weightedNodes, pass uint64, block int) [][]Node {
	sets, random := make([][]Node, layout.blockLength), rand.New(rand.NewPCG(pass, 0))
	for index := range sets {
		sets[index] = make([]Node, 0, len(layout.slotOrder))
	}
	cellCount, phase := float64(layout.blockLength*len(layout.slotOrder)), (float64(block)+0.5)/float64(layout.blockCount)
	for arc := range layout.slotOrder {
		setIndexes := random.Perm(layout.blockLength)
		for cell := range setIndexes {
			setIndexes[cell] = (setIndexes[cell] + arc*block) % layout.blockLength
		}
		for cell := range setIndexes {
			node := ring.findNode((float64(arc*layout.blockLength+cell) + phase) / cellCount)
			// A rack can continue from the previous arc. Its node then takes a free set with the fewest slots in it.
			if countInRack(sets[setIndexes[cell]], node.Rack) > 0 {
				best := slices.MinFunc(setIndexes[cell:], func(left, right int) int {
					return countInRack(sets[left], node.Rack) - countInRack(sets[right], node.Rack)
				})
				setIndexes[slices.Index(setIndexes, best)], setIndexes[cell] = setIndexes[cell], best
			}
			sets[setIndexes[cell]] = append(sets[setIndexes[cell]], node)
		}
	}
	return sets
}
