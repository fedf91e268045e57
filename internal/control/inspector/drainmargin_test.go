package inspector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

// drainFixture holds equal 12+3 volumes on the nodes of a map of controltest.NewRackMap.
type drainFixture struct {
	environment planner.Environment
	states      []volumemeta.VolumeState
	shardBytes  int64
}

// newDrainFixture places volumeCount volumes. getShardCapacity returns the number of shards that fit on a node.
func newDrainFixture(
	t *testing.T, clusterMap *cluster.Map, volumeCount int, random *rand.Rand,
	getShardCapacity func(topology.NodeID) int64,
) *drainFixture {
	templates, environment := controltest.NewVolumes(controltest.RackCount*controltest.CohortCount, 1)
	template := templates[0]
	f := &drainFixture{environment: environment, shardBytes: template.Usage.GetStoredBytes(template.Shards[0].Role)}
	f.environment.Map = clusterMap.PreviewNodes(clusterMap.ListServingStorage(), func(node *cluster.Node) {
		node.FreeBytes = getShardCapacity(node.ID) * f.shardBytes
		node.ReservedBytes = node.FreeBytes / 50
	})
	for id := range shard.VolumeID(volumeCount) {
		request := placement.Request{DataSlots: template.Code.DataSlots, Profile: template.Profile, Random: random}
		for _, node := range f.environment.Map.ListNodes(func(node cluster.Node) bool { return node.FreeBytes > 0 }) {
			candidate := node.GetPlacementNode()
			candidate.FreeBytes = node.FreeBytes
			request.Candidates = append(request.Candidates, candidate)
		}
		slots, err := placement.PlaceSlots(request)
		require.NoError(t, err)
		state := template
		state.Volume = template.CloneVolume()
		state.ID = id
		for slot, node := range slots {
			state.Shards[slot].Node = topology.NodeID(node.ID)
			subtractFreeBytes(f.environment.Map, state.Shards[slot].Node, f.shardBytes)
		}
		f.states = append(f.states, state)
	}
	return f
}

func (f *drainFixture) newDrainEnvironment(ids ...topology.NodeID) planner.Environment {
	draining := f.environment
	draining.Map = draining.Map.PreviewNodes(ids, cluster.NewDrainChange(false)).WithDerivedValues()
	return draining
}

func (f *drainFixture) isDrainAccepted(ids ...topology.NodeID) bool {
	preview, draining := reporting.NewPreview(), f.newDrainEnvironment(ids...)
	return !slices.ContainsFunc(f.states, func(state volumemeta.VolumeState) bool {
		return planDrain(preview, state, draining).IsBlocked
	})
}

// F1269: the nodes of the racks that the drain makes small fill first, and the last volumes may need them.
func TestAcceptedDrainFinishesInAnotherOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	drainingIDs := []topology.NodeID{1, 10, 11}
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newDrainFixture(t, controltest.NewRackMap(12, 3, 3, 3, 3, 3, 3, 2), 180, random,
			func(id topology.NodeID) int64 {
				if slices.Contains([]topology.NodeID{3, 9, 18, 19}, id) {
					return 210
				}
				return 150
			})
		require.False(t, f.isDrainAccepted(drainingIDs...), "seed %d is not at the limit", seed)
		for !f.isDrainAccepted(drainingIDs...) {
			for _, entry := range f.states[0].Shards {
				subtractFreeBytes(f.environment.Map, entry.Node, -f.shardBytes)
			}
			f.states = f.states[1:]
		}
		draining := f.newDrainEnvironment(drainingIDs...)
		for _, index := range random.Perm(len(f.states)) {
			step := planner.Decide(f.states[index], draining)
			require.NoError(t, step.Err, "seed %d", seed)
			if step.Action == planner.Begin {
				for _, entry := range step.Next.Operation.Pending {
					subtractFreeBytes(draining.Map, entry.Node, f.shardBytes)
				}
			} else {
				require.False(t, f.states[index].ContainsShard(func(entry volumemeta.Shard) bool {
					return slices.Contains(drainingIDs, entry.Node)
				}), "seed %d: the step is %s", seed, step.Action)
			}
		}
	}
}

// The margin must neither refuse nor block the replacement of a full node by an equal one, nor cost a rack tolerance.
func TestDrainUsesTheMarginOfItsOnlyEquivalentTarget(t *testing.T) {
	const volumeCount, drainingID, replacementID = 100, 1, 4
	clusterMap := controltest.NewRackMap(12, 4, 4, 3, 3, 3)
	spareIDs := []topology.NodeID{replacementID, 8}
	f := newDrainFixture(t, clusterMap, volumeCount, rand.New(rand.NewPCG(1, 1)), func(id topology.NodeID) int64 {
		if slices.Contains(spareIDs, id) {
			return 0
		}
		return volumeCount
	})
	f.environment.Map = f.environment.Map.PreviewNodes(spareIDs, func(node *cluster.Node) {
		node.FreeBytes, node.ReservedBytes = volumeCount*f.shardBytes, 2*f.shardBytes
	})
	require.True(t, f.isDrainAccepted(drainingID))
	draining := f.newDrainEnvironment(drainingID)
	for _, state := range f.states {
		step := planner.Decide(state, draining)
		require.Equal(t, planner.Begin, step.Action, step.Err)
		require.Len(t, step.Next.Operation.Pending, 1)
		require.EqualValues(t, replacementID, step.Next.Operation.Pending[0].Node)
		subtractFreeBytes(draining.Map, replacementID, f.shardBytes)
	}
}

// F1510: four racks cannot hold 12+3, so each volume first adds a shard to each of its three parity nodes.
func TestDrainCheckSumsTheGrowthOfItsSplits(t *testing.T) {
	const volumeCount = 20
	drainingIDs := []topology.NodeID{1, 2, 3}
	for freeShardCount, isExpected := range map[int64]bool{volumeCount / 2: false, 2 * volumeCount: true} {
		f := newDrainFixture(t, controltest.NewRackMap(12, 3, 3, 3, 3, 3), volumeCount, rand.New(rand.NewPCG(1, 1)),
			func(topology.NodeID) int64 { return volumeCount + freeShardCount })
		// All volumes have their parity on the same nodes, and only those are short of space.
		for index := range f.states {
			for slot := range f.states[index].Shards {
				f.states[index].Shards[slot].Node = topology.NodeID(1 + slot%5*3 + slot/5)
			}
		}
		parityIDs := f.states[0].ListSlotNodes()[f.states[0].Code.DataSlots:]
		f.environment.Map = f.environment.Map.PreviewNodes(f.environment.Map.ListServingStorage(), func(node *cluster.Node) {
			if !slices.Contains(parityIDs, node.ID) {
				node.FreeBytes = 10 * volumeCount * f.shardBytes
			}
		})
		preview, draining := reporting.NewPreview(), f.newDrainEnvironment(drainingIDs...)
		var step planner.Step
		for _, state := range f.states {
			step = planDrain(preview, state, draining)
		}
		require.Equal(t, isExpected, !step.IsBlocked, "%d free shards", freeShardCount)
		if step.IsBlocked {
			require.ErrorContains(t, step.Err, "its conversion to 6+3 cannot begin: no space")
		}
	}
}

// F1592: the draining nodes hold all parity, and have room for the split of only a few volumes at a time.
func TestDrainCheckOmitsTheGrowthOnDrainingNodes(t *testing.T) {
	const volumeCount = 20
	drainingIDs := []topology.NodeID{13, 14, 15}
	f := newDrainFixture(t, controltest.NewRackMap(12, 3, 3, 3, 3, 3), volumeCount, rand.New(rand.NewPCG(1, 1)),
		func(id topology.NodeID) int64 {
			if slices.Contains(drainingIDs, id) {
				return volumeCount + volumeCount/2
			}
			return 10 * volumeCount
		})
	for index := range f.states {
		for slot := range f.states[index].Shards {
			f.states[index].Shards[slot].Node = topology.NodeID(1 + slot)
		}
	}
	require.True(t, f.isDrainAccepted(drainingIDs...))
}
