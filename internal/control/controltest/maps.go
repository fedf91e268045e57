// Package controltest provides cluster maps, volumes and a stub root for the tests of the control packages.
package controltest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

const (
	RackCount   = 33
	CohortCount = 3
)

// NewVolumes returns sealed 12+3 volumes, each in 15 random racks. Node N is in rack N%RackCount.
// One volume in CohortCount+1 spans cohorts.
func NewVolumes(nodeCount, volumeCount int) ([]volumemeta.VolumeState, planner.Environment) {
	code := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: erasure.Nested}
	profile := erasure.Profile{DataCount: 12, ParityCount: 3}
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.Settings{
		Code: code, DefaultProfile: profile, ScrubInterval: 1000 * time.Hour,
	}}}
	for id := 1; id <= nodeCount; id++ {
		delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, Epoch: 1, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(id), Name: fmt.Sprint(id), Rack: fmt.Sprint(id % RackCount),
			Cohort:    fmt.Sprint((id - 1) / RackCount % CohortCount),
			Roles:     []config.Role{config.RoleStorage},
			FreeBytes: 1 << 40, RepairFreeBytes: 1 << 40,
		}})
	}
	var states []volumemeta.VolumeState
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	for id := range shard.VolumeID(volumeCount) {
		state := volumemeta.VolumeState{Usage: volumemeta.Usage{
			LogicalBytes: 12 << 20, BlocksByUsedSlots: map[int]int64{12: 256},
		}}
		state.Volume = volumemeta.Volume{
			ID: id, Code: code, Profile: profile, IsSealed: true, Verified: volumemeta.ScrubMark{Time: now},
		}
		racks := random.Perm(RackCount)
		for slot, role := range code.ListRoles(profile) {
			position := CohortCount * random.IntN(nodeCount/RackCount/CohortCount)
			if cohort := int(id) % (CohortCount + 1); cohort < CohortCount {
				position += cohort
			} else {
				position += random.IntN(CohortCount)
			}
			node := topology.NodeID(1 + racks[slot] + RackCount*position)
			state.Shards = append(state.Shards,
				volumemeta.Shard{Number: state.ShardCount, Role: role, Node: node, AuditedEpoch: 1, IsTrimmed: true})
			state.ShardCount++
		}
		states = append(states, state)
	}
	return states, planner.Environment{Map: (&cluster.Map{}).ApplyDelta(delta), Now: now}
}

// NewRackEnvironment returns environment with the nodes of rack in state.
func NewRackEnvironment(environment planner.Environment, rack string, state cluster.NodeState) planner.Environment {
	delta := cluster.Delta{
		Version: environment.Map.Version + 1, Nodes: environment.Map.ListNodes(func(node cluster.Node) bool {
			return node.Rack == rack
		}),
	}
	for index := range delta.Nodes {
		delta.Nodes[index].State = state
	}
	environment.Map = environment.Map.ApplyDelta(delta)
	return environment
}

// NewMap returns the map of NewVolumes.
func NewMap(nodeCount int) *cluster.Map {
	_, environment := NewVolumes(nodeCount, 0)
	return environment.Map
}

// NewRackMap returns empty storage nodes in racks r0, r1 and so on, under a policy of dataCount+3.
func NewRackMap(dataCount int, rackSizes ...int) *cluster.Map {
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	delta.Config.Settings.DefaultProfile = erasure.Profile{DataCount: dataCount, ParityCount: 3}
	for rack, size := range rackSizes {
		for range size {
			id := len(delta.Nodes) + 1
			delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, Epoch: 1, NodeInfo: cluster.NodeInfo{
				ID: topology.NodeID(id), Name: fmt.Sprint(id), Rack: fmt.Sprint("r", rack),
				Roles:         []config.Role{config.RoleStorage},
				CapacityBytes: 1 << 40, FreeBytes: 1 << 40, RepairFreeBytes: 1 << 40,
			}})
		}
	}
	delta.Config = new(reconfig.RaiseFailureDomain(new(cluster.Map).ApplyDelta(delta)))
	return new(cluster.Map).ApplyDelta(delta)
}

// ChangeRack returns a map in which change has been applied to the nodes of a rack of NewRackMap.
func ChangeRack(clusterMap *cluster.Map, rack int, change func(*cluster.Node)) *cluster.Map {
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return node.Rack == fmt.Sprint("r", rack) })
	return clusterMap.PreviewNodes(cluster.ListNodeIDs(nodes), change)
}

// NodeOutages are the ways in which the map keeps rows off a node.
var NodeOutages = map[string]func(*cluster.Node){
	"down":        func(node *cluster.Node) { node.State = cluster.NodeDown },
	"lost":        func(node *cluster.Node) { node.State = cluster.NodeLost },
	"maintenance": func(node *cluster.Node) { node.Intent.MaintenanceExpiry = 1 },
	"full":        func(node *cluster.Node) { node.FreeBytes = 0 },
}

// NewCappedSplit returns an open volume, and an environment in which a capped wave splits it.
func NewCappedSplit(t *testing.T) (volumemeta.VolumeState, planner.Environment) {
	states, environment := NewVolumes(2*RackCount*CohortCount, 1)
	state := states[0]
	state.IsSealed = false
	environment.Map.Settings.ConversionCap, environment.Map.Settings.RepairCap = 0.1, 0.3
	config, err := reconfig.PlanWave(environment.Map, cluster.WaveRequest{Profile: erasure.Profile{DataCount: 6,
		ParityCount: 3}, Cohorts: []string{"0"}}, environment.Now)
	require.NoError(t, err)
	environment.Map.Config = config
	return state, environment
}

// RunStepsUntil applies the volume's steps, and returns them up to the first one of lastAction.
func RunStepsUntil(
	t *testing.T, state volumemeta.VolumeState, environment planner.Environment, lastAction planner.Action,
) (steps []planner.Step) {
	for {
		step := planner.Decide(state, environment)
		steps = append(steps, step)
		switch step.Action {
		case lastAction:
			return steps
		case planner.Build:
			state.Volume = *planner.ApplyBuild(&state.Volume, nil, volumemeta.BuildProgress{IsComplete: true})
		default:
			require.NotNil(t, step.Next, "step %d is %s, expected %s first", len(steps), step.Action, lastAction)
			state.Volume = *step.Next
		}
	}
}

// LoseFirstRack returns environment without the rack of the volume's first shard.
func LoseFirstRack(state volumemeta.VolumeState, environment planner.Environment) planner.Environment {
	return NewRackEnvironment(environment, environment.Map.Nodes[state.Shards[0].Node].Rack, cluster.NodeLost)
}
