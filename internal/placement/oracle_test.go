package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"restripe/internal/erasure"
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
)

func newCluster(rackSizes ...int) []Node {
	var nodes []Node
	for rackIndex, size := range rackSizes {
		for range size {
			nodes = append(nodes, Node{ID: uint64(len(nodes) + 1), Rack: fmt.Sprint("rack", rackIndex), FreeBytes: 1 << 30})
		}
	}
	return nodes
}

// properties are the rules of PlaceSlots, computed without the package's functions for up to 10 racks.
type properties struct {
	Quality
	sharedSlotCount int
	// volumeExcess is the number of slots beyond ParityCount in a rack, summed over racks.
	volumeExcess int
	// imbalance is the sum of the squared slot counts of the racks.
	imbalance int
}

func measureProperties(request Request, slots []Node) properties {
	result := properties{Quality: Quality{true, true}}
	dataCount, parityCount := request.Profile.DataCount, request.Profile.ParityCount
	countSlots := func(start, end int) (sharedSlotCount int, rackCounts [10]int) {
		var seenNodes uint64
		for slot, node := range slots {
			if slot >= request.DataSlots || start <= slot && slot < end {
				sharedSlotCount += int(seenNodes >> node.ID & 1)
				seenNodes |= 1 << node.ID
				rackCounts[node.Rack[len("rack")]-'0']++
			}
		}
		return sharedSlotCount, rackCounts
	}
	for start := 0; start < request.DataSlots; start += dataCount {
		sharedSlotCount, rackCounts := countSlots(start, start+dataCount)
		result.HasDistinctNodes = result.HasDistinctNodes && sharedSlotCount == 0
		result.IsRackTolerant = result.IsRackTolerant && slices.Max(rackCounts[:]) <= parityCount
	}
	var rackCounts [10]int
	result.sharedSlotCount, rackCounts = countSlots(0, request.DataSlots)
	for _, count := range rackCounts {
		result.volumeExcess += max(count-parityCount, 0)
		result.imbalance += count * count
	}
	return result
}

func (p properties) getQualityRank() int {
	return 2*convertToInt(p.HasDistinctNodes) + convertToInt(p.IsRackTolerant)
}

// getPenalty returns a vector whose lexicographic minimum is the best placement.
func (p properties) getPenalty() []int {
	return []int{convertToInt(!p.IsRackTolerant), p.sharedSlotCount, p.volumeExcess, p.imbalance}
}

func convertToInt(value bool) int {
	if value {
		return 1
	}
	return 0
}

// enumeratePlacements calls visit with the properties of every placement with distinct nodes in each stripe, in
// which slot i has a node of choices[i].
func enumeratePlacements(request Request, choices [][]Node, visit func(properties)) {
	slots := make([]Node, len(choices))
	var assignSlot func(slot int)
	assignSlot = func(slot int) {
		if slot == len(slots) {
			visit(measureProperties(request, slots))
			return
		}
		stripeStart := 0
		if slot < request.DataSlots {
			stripeStart = slot - slot%request.Profile.DataCount
		}
		for _, slots[slot] = range choices[slot] {
			if !slices.Contains(slots[stripeStart:slot], slots[slot]) {
				assignSlot(slot + 1)
			}
		}
	}
	assignSlot(0)
}

// newRandomRequest returns a small request with a complete Current, which may violate any rule.
func newRandomRequest(random *rand.Rand) Request {
	shape := [][3]int{{4, 2, 1}, {4, 2, 2}, {4, 4, 2}, {3, 1, 1}, {3, 1, 2}, {2, 2, 2}, {2, 1, 3}}[random.IntN(7)]
	request := Request{DataSlots: shape[0], Profile: erasure.Profile{DataCount: shape[1], ParityCount: shape[2]}, Random: random}
	nodes, rackCount := make([]Node, 3+random.IntN(6)), 1+random.IntN(5)
	for index := range nodes {
		nodes[index] = Node{ID: uint64(index + 1), Rack: fmt.Sprint("rack", random.IntN(rackCount)), FreeBytes: random.Int64N(100)}
		if random.IntN(6) != 0 {
			request.Candidates = append(request.Candidates, nodes[index])
		}
	}
	permutation := random.Perm(len(nodes))
	for slot := range shape[0] + shape[2] {
		index := permutation[slot%len(nodes)]
		if random.IntN(8) == 0 {
			index = random.IntN(len(nodes))
		}
		request.Current = append(request.Current, nodes[index])
	}
	return request
}
