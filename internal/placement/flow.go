package placement

import (
	"math"
	"slices"
)

// flowNetwork computes a minimum-cost flow by successive shortest paths. Edges 2i and 2i+1 are each other's reverse.
type flowNetwork struct {
	vertexCount int
	edges       []flowEdge
}

type flowEdge struct {
	from, to         int
	residualCapacity int
	cost             int64
}

func (network *flowNetwork) reset(vertexCount int) {
	network.vertexCount, network.edges = vertexCount, network.edges[:0]
}

func (network *flowNetwork) addVertex() int {
	network.vertexCount++
	return network.vertexCount - 1
}

// addEdge requires a cost that is not negative, and returns the index of the edge.
func (network *flowNetwork) addEdge(from, to, capacity int, cost int64) int {
	network.edges = append(network.edges, flowEdge{from, to, capacity, cost}, flowEdge{to, from, 0, -cost})
	return len(network.edges) - 2
}

func (network *flowNetwork) isSaturated(edge int) bool {
	return network.edges[edge].residualCapacity == 0
}

// augmentFlow sends one unit along the cheapest residual path, found by Bellman-Ford. The cost is never negative.
func (network *flowNetwork) augmentFlow(source, sink int) (cost int64, found bool) {
	const unreached = math.MaxInt64
	distances := slices.Repeat([]int64{unreached}, network.vertexCount)
	parentEdges := make([]int, network.vertexCount)
	distances[source] = 0
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index := range network.edges {
			edge := &network.edges[index]
			if edge.residualCapacity > 0 && distances[edge.from] != unreached && distances[edge.from]+edge.cost < distances[edge.to] {
				distances[edge.to], parentEdges[edge.to], hasChanged = distances[edge.from]+edge.cost, index, true
			}
		}
	}
	if distances[sink] == unreached {
		return 0, false
	}
	for vertex := sink; vertex != source; vertex = network.edges[parentEdges[vertex]].from {
		network.edges[parentEdges[vertex]].residualCapacity--
		network.edges[parentEdges[vertex]^1].residualCapacity++
	}
	return distances[sink], true
}
