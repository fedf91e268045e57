package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

const rackCount = 33

// newTestIndex returns a decided index of sealed 12+3 volumes, each in 15 random racks. Node N is in rack N%rackCount.
func newTestIndex(nodeCount, volumeCount int) *volumeIndex {
	code, profile := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: erasure.Nested}, erasure.Profile{DataCount: 12, ParityCount: 3}
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.Settings{Code: code, DefaultProfile: profile, ScrubInterval: 1000 * time.Hour}}}
	for id := 1; id <= nodeCount; id++ {
		delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, Epoch: 1, NodeInfo: cluster.NodeInfo{
			ID: rpc.NodeID(id), Name: fmt.Sprint(id), Rack: fmt.Sprint(id % rackCount), Roles: []config.Role{config.RoleStorage},
			FreeBytes: 1 << 40, RepairFreeBytes: 1 << 40,
		}})
	}
	index, random, now := newVolumeIndex(), rand.New(rand.NewPCG(1, 1)), time.Now()
	for id := range shard.VolumeID(volumeCount) {
		state := metadata.VolumeState{Usage: metadata.Usage{LogicalBytes: 12 << 20, BlocksByUsedSlots: map[int]int64{12: 256}}}
		state.Volume = metadata.Volume{ID: id, Code: code, Profile: profile, IsSealed: true, Verified: metadata.ScrubMark{Time: now}}
		racks := random.Perm(rackCount)
		for slot, role := range code.ListRoles(profile) {
			node := rpc.NodeID(1 + racks[slot] + rackCount*random.IntN(nodeCount/rackCount))
			state.Shards = append(state.Shards, metadata.Shard{Number: state.ShardCount, Role: role, Node: node, AuditedEpoch: 1, IsTrimmed: true})
			state.ShardCount++
		}
		index.entries[id] = &indexEntry{state: state}
	}
	index.updateDecisions(statemachine.Environment{Map: (&cluster.Map{}).ApplyDelta(delta), Now: now}, nil)
	return index
}

func newRackEnvironment(environment statemachine.Environment, rack string, state cluster.NodeState) statemachine.Environment {
	delta := cluster.Delta{Version: environment.Map.Version + 1, Nodes: environment.Map.ListNodes(func(node cluster.Node) bool { return node.Rack == rack })}
	for index := range delta.Nodes {
		delta.Nodes[index].State = state
	}
	environment.Map = environment.Map.ApplyDelta(delta)
	return environment
}

func TestCachedDecisionsEqualFreshOnes(t *testing.T) {
	index, random := newTestIndex(3*rackCount, 100), rand.New(rand.NewPCG(2, 2))
	for round := range 20 {
		state := []cluster.NodeState{cluster.NodeUp, cluster.NodeDown, cluster.NodeLost}[random.IntN(3)]
		environment := newRackEnvironment(index.environment, fmt.Sprint(random.IntN(6)), state)
		if round == 10 {
			environment.Map.Policies = map[string]cluster.Policy{"": {Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}}
		}
		index.updateDecisions(environment, nil)
		for id, entry := range index.entries {
			fresh := *entry
			fresh.decideStep(environment, nil)
			require.Equal(t, fresh, *entry, "volume %s in round %d", id, round)
		}
	}
}

func TestMostEndangeredVolumesAreRepairedFirst(t *testing.T) {
	index := newTestIndex(3*rackCount, 100)
	index.updateDecisions(newRackEnvironment(newRackEnvironment(index.environment, "0", cluster.NodeLost), "1", cluster.NodeLost), nil)
	var tolerances []int
	for _, entry := range index.listRunnable() {
		require.Equal(t, rpc.ClassRepair, entry.step.Class)
		tolerances = append(tolerances, entry.summary.faultTolerance)
	}
	require.Equal(t, []int{1, 2}, slices.Compact(tolerances))
}

// BenchmarkTablet measures one tablet of 1,000 volumes on 4,000 nodes.
func BenchmarkTablet(b *testing.B) {
	index := newTestIndex(4000, 1000)
	healthy := index.environment
	lost := newRackEnvironment(healthy, "0", cluster.NodeLost)
	b.Run("queue the repairs of a rack", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			index.updateDecisions(healthy, nil)
			b.StartTimer()
			index.updateDecisions(lost, nil)
			index.listRunnable()
		}
	})
	b.Run("decide them with placement", func(b *testing.B) {
		for b.Loop() {
			for _, entry := range index.entries {
				statemachine.Decide(entry.state, lost)
			}
		}
	})
	b.Run("pass", func(b *testing.B) {
		for b.Loop() {
			index.updateDecisions(lost, nil)
			index.listRunnable()
		}
	})
	b.Run("summary", func(b *testing.B) {
		for b.Loop() {
			index.updateDecisions(lost, nil)
			summary := newSummary()
			for _, entry := range index.entries {
				summary.addVolume(entry)
			}
		}
	})
}
