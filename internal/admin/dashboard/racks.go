package dashboard

import (
	"maps"
	"slices"

	"restripe/internal/admin/statusadmin"
)

// The states of a node that the dashboard distinguishes.
const (
	stateUp          = "up"
	stateDraining    = "draining"
	stateMaintenance = "maintenance"
	stateDown        = "down"
	stateLost        = "lost"
)

var nodeStates = []string{stateUp, stateDraining, stateMaintenance, stateDown, stateLost}

type rack struct {
	Name  string `json:"name"`
	Nodes []node `json:"nodes"`
	// IsDown means that every node is down or lost.
	IsDown bool `json:"down"`
}

type node struct {
	Name   string `json:"name"`
	Cohort string `json:"cohort"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`
	// IsStopped means that the node is in maintenance and down.
	IsStopped     bool `json:"stopped,omitempty"`
	capacityBytes int64
	freeBytes     int64
}

func (entry node) hasFailed() bool { return entry.State == stateDown || entry.State == stateLost }

// getNodeState counts a node in maintenance as such even while it is down, because its stop was planned.
func getNodeState(status statusadmin.NodeStatus) string {
	switch {
	case !status.MaintenanceExpiry.IsZero() && status.State != stateLost:
		return stateMaintenance
	case status.IsDraining && status.State == stateUp:
		return stateDraining
	}
	return status.State
}

// groupByRack returns the racks in the order of their names.
func groupByRack(nodes []statusadmin.NodeStatus) (racks []rack) {
	members := map[string][]node{}
	for _, status := range nodes {
		state := getNodeState(status)
		isStopped := state == stateMaintenance && status.State == stateDown
		members[status.Rack] = append(members[status.Rack],
			node{status.Name, status.Cohort, state, status.Reason, isStopped, status.CapacityBytes, status.FreeBytes})
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		racks = append(racks, rack{name, members[name], !slices.ContainsFunc(members[name], func(entry node) bool {
			return !entry.hasFailed()
		})})
	}
	return racks
}
