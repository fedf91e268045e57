package placement

import (
	"math/rand/v2"
	"slices"
	"sync"

	"restripe/internal/erasure"
)

const (
	// maxDrawCount bounds the rejection sampling of one node.
	maxDrawCount = 256
	// cachedRingCount covers the passes over which the volume indexes of the tablets and volume kinds are spread.
	cachedRingCount = 16
)

// Pool is an immutable index of nodes, which places a volume in time proportional to its slots. It finds only the
// placements that violate no rule of PlaceSlots. If it finds none, the caller has to search all candidates.
type Pool struct {
	all     weightedNodes
	cohorts map[string]*cohortPool
}

type cohortPool struct {
	weightedNodes
	// racks lists each rack of the cohort once.
	racks []string

	mutex sync.Mutex
	// rings holds the ring of at most cachedRingCount passes.
	rings map[uint64]weightedNodes
}

// Draw describes a volume to place on the nodes of a Pool.
type Draw struct {
	DataSlots int
	Profile   erasure.Profile
	Cohort    string
	// IsCandidate reports whether the node id may receive a slot.
	IsCandidate func(id uint64) bool
	Random      *rand.Rand
}

// NewPool takes ownership of nodes, in which each node is listed once.
func NewPool(nodes []Node) *Pool {
	members, racks := map[string][]Node{}, map[string][]string{}
	for _, node := range nodes {
		members[node.Cohort] = append(members[node.Cohort], node)
		racks[node.Cohort] = append(racks[node.Cohort], node.Rack)
	}
	pool := &Pool{all: newWeightedNodes(nodes), cohorts: map[string]*cohortPool{}}
	for name := range members {
		slices.Sort(racks[name])
		pool.cohorts[name] = &cohortPool{
			weightedNodes: newWeightedNodes(members[name]), racks: slices.Compact(racks[name]), rings: map[uint64]weightedNodes{},
		}
	}
	return pool
}

// DrawCohort draws a cohort by the free space of its candidates. If those are rare, it may return one without any.
func (pool *Pool) DrawCohort(isCandidate func(id uint64) bool, random *rand.Rand) string {
	node, _ := pool.all.drawNode(random, func(node Node) bool { return isCandidate(node.ID) })
	return node.Cohort
}

// PlaceVolume is the function PlaceVolume within draw.Cohort. The nodes that are no candidates count as avoided.
func (pool *Pool) PlaceVolume(draw Draw, volumeIndex uint64) (slots []Node, isPlaced bool) {
	cohort := pool.cohorts[draw.Cohort]
	if cohort == nil {
		return nil, false
	}
	slots = sampleRing(cohort.getRing, len(cohort.nodes), draw.DataSlots, draw.Profile.ParityCount, volumeIndex)
	for index, node := range slots {
		if !draw.IsCandidate(node.ID) {
			slots[index] = Node{}
		}
	}
	if filled, isFilled := pool.FillSlots(draw, slots); isFilled {
		return filled, true
	}
	// A node or a rack with a large share of the free space is sampled too often.
	return pool.FillSlots(draw, nil)
}

// FillSlots is PlaceSlots within draw.Cohort. Each empty slot of current gets an unused node in a rack with the fewest slots.
func (pool *Pool) FillSlots(draw Draw, current []Node) (slots []Node, isPlaced bool) {
	cohort := pool.cohorts[draw.Cohort]
	if cohort == nil {
		return nil, false
	}
	slots = newVolume(draw.DataSlots, draw.Profile, current).slots
	for range countEmpty(slots) {
		minSlotCount := cohort.getMinSlotCount(slots)
		node, isFound := cohort.drawNode(draw.Random, func(node Node) bool {
			return countInRack(slots, node.Rack) == minSlotCount && countOnNode(slots, node.ID) == 0 && draw.IsCandidate(node.ID)
		})
		if !isFound {
			return nil, false
		}
		fillFirstEmpty(slots, node)
	}
	merged := erasure.Profile{DataCount: draw.DataSlots, ParityCount: draw.Profile.ParityCount}
	quality := Evaluate(draw.DataSlots, merged, slots)
	return slots, quality.HasDistinctNodes && quality.IsRackTolerant && !exceedsJoinedRack(draw.DataSlots, merged, slots)
}

// getMinSlotCount returns the least number of slots in any rack. It visits at most one rack more than there are slots.
func (cohort *cohortPool) getMinSlotCount(slots []Node) int {
	minCount := len(slots)
	for index := 0; index < len(cohort.racks) && minCount > 0; index++ {
		minCount = min(minCount, countInRack(slots, cohort.racks[index]))
	}
	return minCount
}

func (cohort *cohortPool) getRing(pass uint64) weightedNodes {
	cohort.mutex.Lock()
	defer cohort.mutex.Unlock()
	if _, isCached := cohort.rings[pass]; !isCached {
		if len(cohort.rings) == cachedRingCount {
			clear(cohort.rings)
		}
		cohort.rings[pass] = shuffleRing(cohort.nodes, pass)
	}
	return cohort.rings[pass]
}

// weightedNodes gives each node an interval whose length is its free space.
type weightedNodes struct {
	nodes []Node
	ends  []float64
}

func newWeightedNodes(nodes []Node) weightedNodes {
	ends := make([]float64, len(nodes))
	var length float64
	for index, node := range nodes {
		length += float64(max(node.FreeBytes, 1))
		ends[index] = length
	}
	return weightedNodes{nodes, ends}
}

// findNode returns the node at fraction, which is between 0 and 1, of the total length.
func (weighted weightedNodes) findNode(fraction float64) Node {
	index, _ := slices.BinarySearch(weighted.ends, fraction*weighted.ends[len(weighted.ends)-1])
	return weighted.nodes[index]
}

// drawNode draws by free space until isAccepted holds. After maxDrawCount draws it returns the last one and false.
func (weighted weightedNodes) drawNode(random *rand.Rand, isAccepted func(Node) bool) (node Node, isFound bool) {
	for count := 0; count < maxDrawCount && len(weighted.nodes) > 0 && !isFound; count++ {
		node = weighted.findNode(random.Float64())
		isFound = isAccepted(node)
	}
	return node, isFound
}
