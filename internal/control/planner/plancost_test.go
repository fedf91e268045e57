package planner_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

const (
	smallNodeCount = 4 * controltest.RackCount * controltest.CohortCount
	siteNodeCount  = 10 * smallNodeCount
)

// planSetup prepares a plan in environment, and returns the function that adds one volume to it.
type planSetup func(testing.TB, planner.Environment) func(volumemeta.VolumeState) planner.Step

func newDrainSetup(isDrained func(cluster.Node) bool, allowsOtherCohorts bool) planSetup {
	return func(_ testing.TB, environment planner.Environment) func(volumemeta.VolumeState) planner.Step {
		environment.Map = environment.Map.PreviewNodes(cluster.ListNodeIDs(environment.Map.ListNodes(isDrained)),
			cluster.NewDrainChange(allowsOtherCohorts)).WithDerivedValues()
		return func(state volumemeta.VolumeState) planner.Step { return planner.PlanDrain(state, environment) }
	}
}

var planSetups = map[string]planSetup{
	"drain of a rack":   newDrainSetup(func(node cluster.Node) bool { return node.Rack == "0" }, false),
	"drain of a cohort": newDrainSetup(func(node cluster.Node) bool { return node.Cohort == "0" }, true),
	"wave to 6+4": func(tb testing.TB, environment planner.Environment) func(volumemeta.VolumeState) planner.Step {
		environment.Map.Settings.Code.ParitySlots = 4
		config, err := reconfig.PlanWave(environment.Map,
			cluster.WaveRequest{Profile: erasure.Profile{DataCount: 6, ParityCount: 4}}, environment.Now)
		require.NoError(tb, err)
		environment.Map.Config = config
		return func(state volumemeta.VolumeState) planner.Step {
			state.Code.ParitySlots = 4
			return planner.Classify(state, environment)
		}
	},
	"rebalance to an empty rack": func(
		_ testing.TB, environment planner.Environment,
	) func(volumemeta.VolumeState) planner.Step {
		balance := planner.Balance{}
		for id, node := range environment.Map.Nodes {
			balance[id] = planner.NodeLoad{StoredBytes: 33 << 35, TargetBytes: 32 << 35}
			if node.Rack == "0" {
				balance[id] = planner.NodeLoad{TargetBytes: 32 << 35}
			}
		}
		rebalancer := planner.NewRebalancer(environment, balance)
		return func(state volumemeta.VolumeState) planner.Step {
			step, _ := rebalancer.PlanMove(state)
			return step
		}
	},
}

func preparePlan(
	tb testing.TB, setup planSetup, nodeCount int,
) ([]volumemeta.VolumeState, func(volumemeta.VolumeState) planner.Step) {
	states, environment := controltest.NewVolumes(nodeCount, 200)
	environment.Map.Config = reconfig.RaiseFailureDomain(environment.Map)
	planVolume := setup(tb, environment)
	// The first volumes fill the caches of the map.
	for _, state := range states[:len(states)/2] {
		planVolume(state)
	}
	return states[len(states)/2:], planVolume
}

// Each list of nodes and each check of a placement allocates, so the allocated bytes count that work.
func TestPlanOfAVolumeDoesNotGrowWithTheNodeCount(t *testing.T) {
	for name, setup := range planSetups {
		t.Run(name, func(t *testing.T) {
			bytesPerVolume := map[int]uint64{}
			for _, nodeCount := range []int{smallNodeCount, siteNodeCount} {
				states, planVolume := preparePlan(t, setup, nodeCount)
				var before, after runtime.MemStats
				beginCount := 0
				runtime.ReadMemStats(&before)
				for _, state := range states {
					if planVolume(state).Action == planner.Begin {
						beginCount++
					}
				}
				runtime.ReadMemStats(&after)
				require.Greater(t, beginCount, len(states)/5)
				bytesPerVolume[nodeCount] = (after.TotalAlloc - before.TotalAlloc) / uint64(len(states))
			}
			require.Less(t, bytesPerVolume[siteNodeCount], 3*bytesPerVolume[smallNodeCount]/2)
		})
	}
}

func BenchmarkPlanOfAVolume(b *testing.B) {
	for name, setup := range planSetups {
		b.Run(name, func(b *testing.B) {
			states, planVolume := preparePlan(b, setup, siteNodeCount)
			for index := 0; b.Loop(); index++ {
				planVolume(states[index%len(states)])
			}
		})
	}
}
