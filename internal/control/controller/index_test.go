package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

const (
	rackCount   = 33
	cohortCount = 3
)

// newTestVolumes returns sealed 12+3 volumes, each in 15 random racks. Node N is in rack N%rackCount.
// One volume in cohortCount+1 spans cohorts.
func newTestVolumes(nodeCount, volumeCount int) ([]metadata.VolumeState, planner.Environment) {
	code, profile := erasure.Code{DataSlots: 12, ParitySlots: 3, Basis: erasure.Nested}, erasure.Profile{DataCount: 12, ParityCount: 3}
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.Settings{Code: code, DefaultProfile: profile, ScrubInterval: 1000 * time.Hour}}}
	for id := 1; id <= nodeCount; id++ {
		delta.Nodes = append(delta.Nodes, cluster.Node{State: cluster.NodeUp, Epoch: 1, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(id), Name: fmt.Sprint(id), Rack: fmt.Sprint(id % rackCount), Cohort: fmt.Sprint((id - 1) / rackCount % cohortCount),
			Roles:     []config.Role{config.RoleStorage},
			FreeBytes: 1 << 40, RepairFreeBytes: 1 << 40,
		}})
	}
	var states []metadata.VolumeState
	random, now := rand.New(rand.NewPCG(1, 1)), time.Now()
	for id := range shard.VolumeID(volumeCount) {
		state := metadata.VolumeState{Usage: metadata.Usage{LogicalBytes: 12 << 20, BlocksByUsedSlots: map[int]int64{12: 256}}}
		state.Volume = metadata.Volume{ID: id, Code: code, Profile: profile, IsSealed: true, Verified: metadata.ScrubMark{Time: now}}
		racks := random.Perm(rackCount)
		for slot, role := range code.ListRoles(profile) {
			position := cohortCount * random.IntN(nodeCount/rackCount/cohortCount)
			if cohort := int(id) % (cohortCount + 1); cohort < cohortCount {
				position += cohort
			} else {
				position += random.IntN(cohortCount)
			}
			node := topology.NodeID(1 + racks[slot] + rackCount*position)
			state.Shards = append(state.Shards, metadata.Shard{Number: state.ShardCount, Role: role, Node: node, AuditedEpoch: 1, IsTrimmed: true})
			state.ShardCount++
		}
		states = append(states, state)
	}
	return states, planner.Environment{Map: (&cluster.Map{}).ApplyDelta(delta), Now: now}
}

func newRackEnvironment(environment planner.Environment, rack string, state cluster.NodeState) planner.Environment {
	delta := cluster.Delta{Version: environment.Map.Version + 1, Nodes: environment.Map.ListNodes(func(node cluster.Node) bool { return node.Rack == rack })}
	for index := range delta.Nodes {
		delta.Nodes[index].State = state
	}
	environment.Map = environment.Map.ApplyDelta(delta)
	return environment
}

// changeConfig makes one of an administrator's changes.
func changeConfig(t *testing.T, clusterMap *cluster.Map, random *rand.Rand) {
	var err error
	switch choice := random.IntN(30); {
	case choice == 0:
		clusterMap.ScrubEpoch = 1 - clusterMap.ScrubEpoch
	case choice < 5:
		clusterMap.CollectionEpoch++
	case choice < 20 && clusterMap.Wave.IsActive():
		err = reconfig.SetWaveState(clusterMap, cluster.WaveState(random.IntN(int(cluster.WaveCancelled)+1)))
	default:
		profile := erasure.Profile{DataCount: 6 * (1 + random.IntN(2)), ParityCount: 3}
		clusterMap.Config, err = reconfig.PlanWave(clusterMap, cluster.WaveRequest{Profile: profile, Cohorts: []string{fmt.Sprint(random.IntN(cohortCount))}}, time.Time{})
	}
	require.NoError(t, err)
}

func TestCachedDecisionsEqualFreshOnes(t *testing.T) {
	index, random := newTestIndex(3*rackCount, 100), rand.New(rand.NewPCG(2, 2))
	for round := range 120 {
		state := []cluster.NodeState{cluster.NodeUp, cluster.NodeDown, cluster.NodeLost}[random.IntN(3)]
		environment := newRackEnvironment(index.environment, fmt.Sprint(random.IntN(6)), state)
		if round%4 > 0 {
			environment.Map = new(*index.environment.Map)
			changeConfig(t, environment.Map, random)
		}
		index.updateDecisions(environment, nil)
		for id, entry := range index.entries {
			fresh := *entry
			fresh.layout = nil
			fresh.decideStep(environment, nil)
			require.Equal(t, fresh, *entry, "volume %s in round %d", id, round)
		}
	}
}

// BenchmarkTablet measures one tablet of 1,000 volumes on 4,000 nodes.
func BenchmarkTablet(b *testing.B) {
	index := newTestIndex(4000, 1000)
	healthy := index.environment
	lost := newRackEnvironment(healthy, "0", cluster.NodeLost)
	b.Run("classify the repairs of a rack", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			index.updateDecisions(healthy, nil)
			b.StartTimer()
			index.updateDecisions(lost, nil)
		}
	})
	b.Run("decide them with placement", func(b *testing.B) {
		for b.Loop() {
			for _, entry := range index.entries {
				planner.Decide(entry.state, lost)
			}
		}
	})
	b.Run("settings change", func(b *testing.B) {
		for b.Loop() {
			changed := healthy
			changed.Map = new(*healthy.Map)
			changed.Map.Settings.GarbageDelay = index.environment.Map.Settings.GarbageDelay + 1
			index.updateDecisions(changed, nil)
		}
	})
	b.Run("plan a split of all", func(b *testing.B) {
		splitting := healthy
		splitting.Map = new(*healthy.Map)
		splitting.Map.Config, _ = reconfig.PlanWave(healthy.Map, cluster.WaveRequest{Profile: erasure.Profile{DataCount: 6, ParityCount: 3}}, time.Now())
		for b.Loop() {
			for _, entry := range index.entries {
				new(*entry).decideStep(splitting, nil)
			}
		}
	})
	b.Run("pass", func(b *testing.B) {
		for b.Loop() {
			index.updateDecisions(lost, nil)
		}
	})
	b.Run("summary", func(b *testing.B) {
		for b.Loop() {
			index.updateDecisions(lost, nil)
			summary := newSummary()
			for _, entry := range index.entries {
				entry.addToSummary(&summary)
			}
		}
	})
}

// newTestIndex returns a decided view of newTestVolumes.
func newTestIndex(nodeCount, volumeCount int) *indexView {
	states, environment := newTestVolumes(nodeCount, volumeCount)
	view := newIndexView(context.Background(), newTestBudget())
	for _, state := range states {
		view.entries[state.ID] = &indexEntry{state: state}
	}
	view.updateDecisions(environment, nil)
	return view
}

// newTestMap returns the map of newTestVolumes.
func newTestMap(nodeCount int) *cluster.Map {
	_, environment := newTestVolumes(nodeCount, 0)
	return environment.Map
}

// newTestBudget returns the budget of a process.
func newTestBudget() *budget.ControlBudget {
	return budget.NewControlBudget(runtime.GOMAXPROCS(0), &budget.ProcessDelayMeter{})
}
