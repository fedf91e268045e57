package admin

import (
	"fmt"
	"time"

	"restripe/internal/base/topology"
)

// addClockSkews requires that the nodes have been added. A wrong clock is only a warning, because the other clocks outvote it.
func (status *Status) addClockSkews(skews map[topology.NodeID]time.Duration) {
	skewsByID := map[string]time.Duration{}
	for id, skew := range skews {
		skewsByID[id.String()] = skew.Round(time.Second)
	}
	for index, node := range status.Nodes {
		skew, isSkewed := skewsByID[node.ID]
		if !isSkewed {
			continue
		}
		direction := "ahead of"
		if skew < 0 {
			direction = "behind"
		}
		status.Nodes[index].ClockSkewSeconds = skew.Seconds()
		status.Warnings = append(status.Warnings, fmt.Sprintf("the clock of node %s is %s %s the cluster time", node.Name, skew.Abs(), direction))
	}
}
