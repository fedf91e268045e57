package planner_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
	"restripe/internal/shard"
)

var (
	drainIntent       = cluster.NodeIntent{IsDraining: true}
	maintenanceIntent = cluster.NodeIntent{MaintenanceExpiry: 1}
)

func (m *model) setRebalance(isRunning bool) {
	next := m.rootMap.Config
	if next.Rebalance = (cluster.Rebalance{}); isRunning {
		next.Rebalance.StartedAt = m.now
	}
	m.publishConfig(next)
}

// startRebalanceWorker begins a move as the controller does, on a balance with random loads.
func (m *model) startRebalanceWorker() *worker {
	balance, w := planner.Balance{}, m.startWorker()
	for _, node := range m.nodes {
		balance[node.ID] = planner.NodeLoad{
			StoredBytes: m.random.Int64N(100 * shard.BlockSize), TargetBytes: 50 * shard.BlockSize,
		}
	}
	w.step, _ = planner.NewRebalancer(w.environment, balance).PlanMove(w.state)
	return w
}

func (m *model) requireNoShardOn(node *modelNode) {
	m.t.Helper()
	require.False(m.t, slices.ContainsFunc(m.record.ListAllShards(), func(entry volumemeta.Shard) bool {
		return entry.Node == node.ID
	}), node.Name)
}

func newMoveModel(t *testing.T, profile erasure.Profile, nodeCount, rackCount int) *model {
	return newModel(t, modelOptions{
		basis: erasure.Nested, profile: profile, nodeCount: nodeCount, rackCount: rackCount,
	})
}

func TestDrainCopiesAtFullRedundancy(t *testing.T) {
	for _, slot := range []int{0, dataSlotCount} {
		m := newMoveModel(t, narrowProfile, 18, 6)
		node := m.getSlotNode(slot)
		node.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		m.runThrough(planner.Begin)
		request := erasure.Request{UsedSlots: dataSlotCount}
		for _, entry := range m.record.Shards {
			request.Sources = append(request.Sources, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
		for _, entry := range m.record.Operation.Pending {
			request.Targets = append(request.Targets, erasure.Shard{Role: entry.Role, Node: uint64(entry.Node)})
		}
		plan, err := erasure.NewPlan(request)
		require.NoError(t, err)
		chunkCount := len(request.Targets)
		require.Equal(t, erasure.Cost{DiskRead: chunkCount, DiskWrite: chunkCount, Network: chunkCount}, plan.Cost)
		for w := m.startWorker(); w.step.Action != planner.Wait; w = m.startWorker() {
			w.runRemainingPhases()
			require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
		}
		m.checkConvergence(narrowProfile)
		m.requireNoShardOn(node)
		require.Empty(t, node.files)
	}
}

func TestDrainIsBlockedWithTheReason(t *testing.T) {
	for expectedReason, prepare := range map[string]func(*model){
		"too few other nodes": func(*model) {},
		"too few other racks": func(m *model) { m.addNode(m.getSlotNode(1).Rack) },
		"with free space": func(m *model) {
			m.addNode(m.getSlotNode(0).Rack)
			m.nodes[15].FreeBytes = 0
		},
	} {
		m := newMoveModel(t, wideProfile, 15, 5)
		prepare(m)
		// ReservedBytes leaves no space for the split to a profile that fits the other nodes, and limits no move.
		for _, node := range m.nodes {
			node.ReservedBytes = node.FreeBytes
		}
		m.getSlotNode(0).intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		decided := m.runUntil(planner.Wait)
		require.Equal(t, wideProfile, m.record.Profile)
		reported := planner.DecideWithoutConversion(m.readVolumeState(), m.getEnvironment())
		for _, step := range []planner.Step{decided, *reported} {
			require.True(t, step.IsBlocked)
			require.ErrorContains(t, step.Err, expectedReason)
		}
	}
}

func TestDrainMovesOtherSlotsToKeepTheToleratedDomain(t *testing.T) {
	// The groups are the nodes of two stripes, of the parity slots, and those without a slot.
	for _, labels := range []string{
		"aabbcc" + "aabbcc" + "abc" + "a", "aaabcd" + "aaabcd" + "bcd" + "aa", "aaabcd" + "bbccdd" + "bcd" + "a",
	} {
		for _, domain := range []placement.Domain{placement.RackDomain, placement.HostDomain} {
			for slot := range dataSlotCount + narrowProfile.ParityCount {
				t.Run(fmt.Sprintf("%s/%s/slot %d", labels, domain, slot), func(t *testing.T) {
					m := newLabelledModel(t, domain, labels)
					m.checkDrainKeepsTolerance(m.getSlotNode(slot), domain)
				})
			}
		}
	}
}

func TestDrainMovesOtherSlotsToNodesWithoutRoomForParity(t *testing.T) {
	m := newLabelledModel(t, placement.RackDomain, "aabbcc"+"aabbcc"+"abc"+"a")
	m.record.IsSealed = true
	for _, node := range m.nodes[:dataSlotCount] {
		node.FreeBytes = m.readVolumeState().Usage.GetStoredBytes(m.record.Shards[0].Role)
	}
	m.checkDrainKeepsTolerance(m.getSlotNode(dataSlotCount+2), placement.RackDomain)
}

// newLabelledModel returns a volume of narrowProfile, with one node for each letter of labels, which names its rack or
// its host.
func newLabelledModel(t *testing.T, domain placement.Domain, labels string) *model {
	m := newMoveModel(t, narrowProfile, len(labels), 1)
	for index, node := range m.nodes {
		label := labels[index : index+1]
		if node.Address = label + ":7100"; domain == placement.RackDomain {
			node.Rack, node.Address = label, node.Name+":7100"
		}
	}
	return m
}

// checkDrainKeepsTolerance drains node, and requires after each step that the volume survives the loss of a domain or
// of 3 nodes.
func (m *model) checkDrainKeepsTolerance(node *modelNode, domain placement.Domain) {
	node.intent = drainIntent
	m.syncMaps(cluster.NodeDown)
	require.Equal(m.t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	for w := m.startWorker(); w.step.Action != planner.Wait; w = m.startWorker() {
		w.runRemainingPhases()
		require.Equal(m.t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
		require.Equal(m.t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	}
	require.NoError(m.t, m.decideStep().Err)
	m.checkConvergence(narrowProfile)
	m.requireNoShardOn(node)
}

func TestCancelledDrainDiscardsItsCopy(t *testing.T) {
	m := newMoveModel(t, wideProfile, 18, 6)
	slots, node := m.record.ListSlotNodes(), m.getSlotNode(0)
	node.intent = drainIntent
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Build)
	node.intent = cluster.NodeIntent{}
	m.syncMaps(cluster.NodeDown)
	m.checkConvergence(wideProfile)
	require.Equal(t, slots, m.record.ListSlotNodes())
}

func TestRepairPreemptsDrainAndMayUseDrainingNode(t *testing.T) {
	m := newMoveModel(t, wideProfile, 16, 16)
	draining := m.getSlotNode(0)
	draining.intent = drainIntent
	m.syncMaps(cluster.NodeDown)
	m.runThrough(planner.Build)
	m.corruptChunks(m.record.Shards[1], m.liveRows)
	m.record.MarkDamage(m.record.Shards[1].Number, volumemeta.Incomplete)
	require.Equal(t, planner.Abort, m.decideStep().Action)
	m.checkConvergence(wideProfile)
	m.requireNoShardOn(draining)

	m.crashNode(m.getSlotNode(5))
	m.syncMaps(cluster.NodeLost)
	require.True(t, m.runUntil(planner.Wait).IsBlocked)
	require.Equal(t, draining, m.getSlotNode(5))
}

func TestDrainProceedsWhileWaveIsPaused(t *testing.T) {
	for _, slot := range []int{0, dataSlotCount} {
		m := newMoveModel(t, wideProfile, 18, 6)
		m.convertTo(narrowProfile)
		m.runThrough(planner.Build)
		require.NoError(t, m.setWaveState(cluster.WavePaused))
		node := m.getSlotNode(slot)
		node.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		require.ErrorContains(t, m.runUntil(planner.Wait).Err, "paused")
		m.requireNoShardOn(node)
		m.convertTo(narrowProfile)
		m.checkConvergence(narrowProfile)
	}
}

func TestMaintenanceIsRepairedOnlyWhenEndangered(t *testing.T) {
	for lostCount, isRebuilt := range []bool{false, false, true} {
		m := newMoveModel(t, wideProfile, 20, 20)
		node := m.getSlotNode(0)
		node.intent = maintenanceIntent
		m.crashNode(node)
		for slot := range lostCount {
			m.crashNode(m.getSlotNode(slot + 1))
		}
		m.syncMaps(cluster.NodeLost)
		m.runUntil(planner.Wait)
		require.Equal(t, isRebuilt, m.getSlotNode(0) != node, "with %d lost nodes", lostCount)
	}
}

func TestMergeKeepsOldParityDuringMaintenance(t *testing.T) {
	m := newMoveModel(t, narrowProfile, 18, 6)
	m.getSlotNode(0).intent = maintenanceIntent
	m.syncMaps(cluster.NodeDown)
	m.convertTo(wideProfile)
	require.ErrorContains(t, m.runUntil(planner.Wait).Err, "in maintenance")
	require.NotEmpty(t, m.record.Retiring)
}

func TestRebalanceConvergesWithinCohorts(t *testing.T) {
	const volumeCount, oldNodeCount = 200, 18
	m := newMoveModel(t, wideProfile, oldNodeCount+8, 6)
	for index, node := range m.nodes {
		if node.CapacityBytes = diskBytes; index >= oldNodeCount+6 {
			node.Cohort = "other"
		}
	}
	m.nodes[oldNodeCount].CapacityBytes /= 2
	m.setRebalance(true)
	m.syncMaps(cluster.NodeDown)
	states := make([]volumemeta.VolumeState, volumeCount)
	for index := range states {
		states[index] = m.readVolumeState()
		states[index].Volume = m.record.CloneVolume()
		states[index].Usage.BlocksByUsedSlots = map[int]int64{dataSlotCount: 1 + m.random.Int64N(100)}
		for slot := range states[index].Shards {
			states[index].Shards[slot].Node = m.nodes[(index+slot)%oldNodeCount].ID
		}
	}
	getBalance := func() planner.Balance {
		storedBytes := map[topology.NodeID]int64{}
		for _, state := range states {
			for _, entry := range state.Shards {
				storedBytes[entry.Node] += state.Usage.GetStoredBytes(entry.Role)
			}
		}
		return planner.NewBalance(m.cachedMap, nil, storedBytes)
	}
	var totalBytes, minimumBytes int64
	for load := range maps.Values(getBalance()) {
		minimumBytes += max(0, load.TargetBytes-load.StoredBytes)
	}
	for passCount, previousBytes := 0, int64(-1); totalBytes != previousBytes; passCount++ {
		require.Less(t, passCount, 5, "the rebalance does not converge")
		rebalancer := planner.NewRebalancer(m.getEnvironment(), getBalance())
		merged := getBalance()
		previousBytes = totalBytes
		for index := range states {
			if step, byteCount := rebalancer.PlanMove(states[index]); byteCount > 0 {
				totalBytes += byteCount
				states[index].Volume = *step.Next
				states[index].Operation.IsBuilt = true
				states[index].Volume = *planner.Decide(states[index], m.getEnvironment()).Next
				states[index].Retiring = nil
				require.True(t, planner.IsRackTolerant(m.cachedMap, &states[index].Volume))
			}
		}
		maps.Copy(merged, rebalancer.ChangedLoads)
		require.Equal(t, getBalance(), merged)
		require.Equal(t, totalBytes == previousBytes, len(rebalancer.ChangedLoads) == 0)
	}
	t.Logf("moved %d bytes, and the minimum is %d", totalBytes, minimumBytes)
	require.LessOrEqual(t, totalBytes, minimumBytes*105/100)
	for id, load := range getBalance() {
		if m.getNode(id).Cohort == cohortName {
			require.InEpsilon(t, load.TargetBytes, load.StoredBytes, 0.12, "node %d", id)
		} else {
			require.Zero(t, load.StoredBytes)
		}
	}
}

// The racks have 4, 4, 4, 4 and 3 nodes, and the dead node is in the last.
func TestDrainFinishesBesideADeadNodeOfAnotherRack(t *testing.T) {
	drainNode := func(drainedIndex int, hasDeadNode bool) error {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 19, rackCount: 5})
		if hasDeadNode {
			m.crashNode(m.nodes[4])
			m.syncMaps(cluster.NodeLost)
		}
		m.runUntil(planner.Wait)
		require.Equal(t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))

		drained := m.nodes[drainedIndex]
		drained.intent = drainIntent
		m.syncMaps(cluster.NodeLost)
		step := m.runUntil(planner.Wait)
		require.NotContains(t, m.record.ListSlotNodes(), drained.ID)
		if m.record.ContainsShard(func(entry volumemeta.Shard) bool { return entry.Node == drained.ID }) {
			return fmt.Errorf("the draining node %s keeps a retiring shard: %w", drained.Name, step.Err)
		}
		return nil
	}
	var violation error
	for drainedIndex := range 4 {
		require.NoError(t, drainNode(drainedIndex, false), "without the dead node")
		violation = errors.Join(violation, drainNode(drainedIndex, true))
	}
	require.NoError(t, violation)
}

// Each stripe has at most 2 chunks in one of 6 racks, and a seventh rack has 3 empty nodes.
func TestRebalanceKeepsTheParitiesThatARackLossLeaves(t *testing.T) { checkRebalanceSpread(t, false) }

// F1460: the files of one rack name another one.
func TestRebalanceBesideJoinedRacksKeepsTheRecordedSpread(t *testing.T) {
	checkRebalanceSpread(t, true)
}

func checkRebalanceSpread(t *testing.T, joinsRacks bool) {
	m := newMoveModel(t, narrowProfile, 15, 6)
	for range 3 {
		m.addNode("added")
	}
	m.record.IsSealed = true
	m.setRebalance(true)
	m.syncMaps(cluster.NodeDown)
	if joinsRacks {
		delta := cluster.Delta{Config: new(m.cachedMap.Config)}
		delta.Config.FormatVersion = release.Level5
		for _, node := range m.cachedMap.Nodes {
			if node.Rack == m.nodes[1].Rack {
				node.UnconfirmedLabels = &cluster.NodeLabels{Rack: m.nodes[0].Rack, Cohort: node.Cohort}
				delta.Nodes = append(delta.Nodes, node)
			}
		}
		m.cachedMap = m.cachedMap.ApplyDelta(delta)
	}
	balance := planner.Balance{}
	for index, node := range m.nodes {
		load := planner.NodeLoad{TargetBytes: 100 * shard.BlockSize}
		// Only the nodes of the first stripe's data have a surplus.
		if index < narrowProfile.DataCount {
			load.StoredBytes = 2 * load.TargetBytes
		} else if node.Rack != "added" {
			load.StoredBytes = load.TargetBytes
		}
		balance[node.ID] = load
	}
	step, _ := planner.NewRebalancer(m.getEnvironment(), balance).PlanMove(m.readVolumeState())
	require.Equal(t, planner.Begin, step.Action)
	require.Len(t, step.Next.Operation.Pending, 2, "the added rack takes 2 chunks of the stripe")
}
