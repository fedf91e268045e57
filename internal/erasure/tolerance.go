package erasure

import (
	"slices"
	"strings"
)

type tolerancePattern struct {
	// nodeSignatures is the sorted list of what each node holds, without node IDs.
	nodeSignatures string
	usedSlots      int
}

var faultTolerances = newCache[tolerancePattern, int]()

// GetFaultTolerance returns the largest number of further node losses after which a row with usedSlots data
// chunks is always decodable, or -1 if it is undecodable now. A usedSlots of 0 counts as 1.
func GetFaultTolerance(available []Shard, usedSlots int) int {
	usedSlots = max(usedSlots, 1)
	signatures := listNodeSignatures(available, usedSlots)
	pattern := tolerancePattern{nodeSignatures: strings.Join(signatures, signatureSeparator), usedSlots: usedSlots}
	return faultTolerances.getOrCompute(pattern, func() int {
		search := newCutSearch(signatures, usedSlots)
		return search.findMinimumCut(0, 0, len(signatures)) - 1
	})
}

// A signature is the Index, Start and End of each role on a node. No valid role has a byte of the separator.
const (
	roleByteCount      = 3
	signatureSeparator = "\xff"
)

func listNodeSignatures(shards []Shard, usedSlots int) []string {
	groups := groupByNode(shards, listStoredIndexes(shards, usedSlots))
	signatures := make([]string, len(groups))
	signature := make([]byte, 0, MaxDataSlots*roleByteCount)
	for groupIndex, group := range groups {
		signature = signature[:0]
		for _, index := range group.indexes {
			role := shards[index].Role
			signature = append(signature, role.Index, role.Start, role.End)
		}
		signatures[groupIndex] = string(signature)
	}
	slices.Sort(signatures)
	return signatures
}

// nodeClass is a set of nodes that hold the same roles. Losing only some of them loses no information.
type nodeClass struct {
	nodeCount int
	dataSlots slotMask
	// parityRows has one row per parity role and one column per used slot.
	parityRows [][]byte
	isLost     bool
}

// cutSearch finds the fewest nodes whose loss makes a row undecodable, by branch and bound.
type cutSearch struct {
	classes   []nodeClass
	usedSlots int
}

func newCutSearch(signatures []string, usedSlots int) *cutSearch {
	search := &cutSearch{usedSlots: usedSlots}
	for index, signature := range signatures {
		if index > 0 && signature == signatures[index-1] {
			search.classes[len(search.classes)-1].nodeCount++
			continue
		}
		class := nodeClass{nodeCount: 1}
		for fields := range slices.Chunk([]byte(signature), roleByteCount) {
			if role := (Role{Index: fields[0], Start: fields[1], End: fields[2]}); role.IsData() {
				class.dataSlots |= role.getSlotMask(usedSlots)
			} else {
				class.parityRows = append(class.parityRows, role.GetCoefficients(usedSlots))
			}
		}
		search.classes = append(search.classes, class)
	}
	return search
}

// findMinimumCut returns the size of the smallest undecodable loss that adds classes from firstClass onward to
// the lostCount nodes already lost, or bound if none is smaller.
func (search *cutSearch) findMinimumCut(firstClass, lostCount, bound int) int {
	if !search.isDecodable() {
		return lostCount
	}
	for index := firstClass; index < len(search.classes); index++ {
		if class := &search.classes[index]; lostCount+class.nodeCount < bound {
			class.isLost = true
			bound = search.findMinimumCut(index+1, lostCount+class.nodeCount, bound)
			class.isLost = false
		}
	}
	return bound
}

// isDecodable reports whether the surviving parity has full rank on the missing data slots.
func (search *cutSearch) isDecodable() bool {
	var availableSlots slotMask
	var parityRows [][]byte
	for _, class := range search.classes {
		if !class.isLost {
			availableSlots |= class.dataSlots
			parityRows = append(parityRows, class.parityRows...)
		}
	}
	var missingSlots []int
	for slot := range search.usedSlots {
		if availableSlots&(1<<slot) == 0 {
			missingSlots = append(missingSlots, slot)
		}
	}
	return len(reduceMatrix(selectColumns(parityRows, missingSlots))) == len(missingSlots)
}
