package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"restripe/internal/config"
	"restripe/internal/erasure"
)

// CanSpreadOverRacks reports whether nodeCount of nodes can be chosen with at most rackLimit in each rack.
func CanSpreadOverRacks(nodes []Node, nodeCount, rackLimit int) bool {
	positionCount := 0
	for _, rackSize := range countRackNodes(nodes) {
		positionCount += min(rackSize, rackLimit)
	}
	return positionCount >= nodeCount
}

// IsRackTolerant reports whether nodes can hold a stripe of profile that survives the loss of any rack.
func IsRackTolerant(nodes []Node, profile erasure.Profile) bool {
	return CanSpreadOverRacks(nodes, profile.GetWidth(), profile.ParityCount)
}

// IsPermanent reports whether the node is neither replaced nor draining. It may be down, lost, full or in maintenance.
func (node Node) IsPermanent() bool { return node.State != NodeReplaced && !node.Intent.IsDraining }

// RequiresRackTolerance reports whether every new volume under a policy of profile must survive the loss of any rack.
// That depends only on the permanent storage nodes, so no fault ends the requirement.
func (current *Map) RequiresRackTolerance(profile erasure.Profile) bool {
	return IsRackTolerant(current.ListNodes(func(node Node) bool { return node.IsPermanent() && node.HasRole(config.RoleStorage) }), profile)
}

// DescribeRacks returns the number of nodes in each rack, such as "4 in r0, 3 in r1".
func DescribeRacks(nodes []Node) string {
	rackSizes := countRackNodes(nodes)
	var parts []string
	for _, rack := range slices.Sorted(maps.Keys(rackSizes)) {
		parts = append(parts, fmt.Sprintf("%d in %s", rackSizes[rack], rack))
	}
	return strings.Join(parts, ", ")
}

func countRackNodes(nodes []Node) map[string]int {
	rackSizes := map[string]int{}
	for _, node := range nodes {
		rackSizes[node.Rack]++
	}
	return rackSizes
}
