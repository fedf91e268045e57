package planner_test

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

// The checker reads the disks and has its own field arithmetic. It trusts neither the planner nor the
// health that the record claims.

func multiplyElements(a, b byte) (product byte) {
	for ; b != 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ 0x1d*(a>>7)
	}
	return product
}

var powersOfTwo = func() (powers [4 * dataSlotCount]byte) {
	powers[0] = 1
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = multiplyElements(powers[exponent-1], 2)
	}
	return powers
}()

// isDecodable reports whether the chunks outside lostNodes determine all usedSlots data chunks.
func isDecodable(chunks []volumemeta.Shard, usedSlots int, lostNodes []topology.NodeID) bool {
	var isPresent [dataSlotCount]bool
	equations := make([][dataSlotCount]byte, 0, 16)
	for _, chunk := range chunks {
		switch {
		case slices.Contains(lostNodes, chunk.Node):
		case chunk.Role.IsData():
			isPresent[chunk.Role.Index] = true
		default:
			var equation [dataSlotCount]byte
			for slot := chunk.Role.Start; slot < chunk.Role.End; slot++ {
				equation[slot] = powersOfTwo[chunk.Role.Index*slot]
			}
			equations = append(equations, equation)
		}
	}
	for slot := range usedSlots {
		if isPresent[slot] {
			continue
		}
		pivotIndex := slices.IndexFunc(equations, func(equation [dataSlotCount]byte) bool {
			return equation[slot] != 0
		})
		if pivotIndex < 0 {
			return false
		}
		pivot := equations[pivotIndex]
		for index, equation := range equations {
			for column := slot; column < usedSlots && equation[slot] != 0; column++ {
				equations[index][column] = multiplyElements(equation[column],
					pivot[slot]) ^ multiplyElements(pivot[column], equation[slot])
			}
		}
	}
	return true
}

// survivesLosses tries every way to add lossCount of candidates to lostNodes.
func survivesLosses(chunks []volumemeta.Shard, usedSlots, lossCount int, candidates, lostNodes []topology.NodeID) bool {
	if lossCount <= 0 {
		return isDecodable(chunks, usedSlots, lostNodes)
	}
	for index, node := range candidates {
		if !survivesLosses(chunks, usedSlots, lossCount-1, candidates[index+1:], append(lostNodes, node)) {
			return false
		}
	}
	return true
}

// listReadableChunks returns the committed shards from which row can be read now.
func (m *model) listReadableChunks(row int) []volumemeta.Shard {
	return slices.DeleteFunc(m.record.ListCommittedShards(), func(entry volumemeta.Shard) bool {
		node := m.getNode(entry.Node)
		return !node.isUp || node.files[entry.Number].getValidRows()&(1<<row) == 0
	})
}

// checkRows asserts that each live row is decodable, and that the disks hold every chunk of its code
// except those that an injected fault has destroyed.
func (m *model) checkRows() {
	if m.isDeleted {
		require.Zero(m.t, m.liveRows, "the volume was deleted with live rows")
		return
	}
	for _, role := range m.record.Code.ListRoles(m.record.Profile) {
		index := slices.IndexFunc(m.record.Shards, func(entry volumemeta.Shard) bool { return entry.Role == role })
		if index < 0 {
			m.t.Fatalf("incomplete code: profile %s has no shard %s", m.record.Profile, role)
		}
		entry := m.record.Shards[index]
		heldRows := m.getNode(entry.Node).files[entry.Number].getValidRows()
		if missing := m.selectStoredRows(role, m.liveRows&^heldRows&^m.destroyedRows[entry.Number]); missing != 0 {
			m.t.Fatalf("incomplete code: shard %s of profile %s lacks rows %b", role, m.record.Profile, missing)
		}
	}
	for row := range m.liveRows.iterateRows() {
		if !isDecodable(m.listReadableChunks(row), m.usedSlots[row], nil) {
			m.t.Fatalf("data loss: row %d is undecodable", row)
		}
	}
}

// checkRetirement runs after each swap. If the swap dropped a committed shard, each live row must survive
// the loss of ParityCount nodes, less one for each node with a fault that the worker could not know of.
func (w *worker) checkRetirement() {
	if !slices.ContainsFunc(w.state.ListCommittedShards(),
		func(entry volumemeta.Shard) bool { return !w.record.HasShard(entry.Number) }) {
		return
	}
	nodes, excusedNodes := map[topology.NodeID]bool{}, map[topology.NodeID]bool{}
	for _, entry := range w.record.Shards {
		if nodes[entry.Node] = true; w.hasUndetectableFault(entry) {
			excusedNodes[entry.Node] = true
		}
	}
	lossCount := w.record.Profile.ParityCount - len(excusedNodes)
	for row := range w.liveRows.iterateRows() {
		if !survivesLosses(w.listReadableChunks(row), w.usedSlots[row], lossCount, slices.Sorted(maps.Keys(nodes)),
			make([]topology.NodeID, 0, 4)) {
			w.t.Fatalf("unsafe retirement: row %d of profile %s does not survive %d node losses", row, w.record.Profile,
				lossCount)
		}
	}
}

// hasUndetectableFault is true for a fault after the worker's I/O, and for corruption that nothing has
// reported. A merge must have scrubbed within scrubInterval, so older corruption does not excuse it. Nor does
// corruption that a conversion must find.
func (w *worker) hasUndetectableFault(entry volumemeta.Shard) bool {
	node, previous := w.getNode(entry.Node), w.state.RetiringProfile
	isMerge := previous != nil && previous.DataCount < w.record.Profile.DataCount
	isLatent := entry.Damage == volumemeta.Intact && node.files[entry.Number].corruptRows&w.liveRows != 0 &&
		!w.mustFindCorruption(entry)
	return !node.faultTime.Before(w.ioTime) ||
		isLatent && (!isMerge || w.environment.Now.Sub(w.corruptionTimes[entry.Number]) <= scrubInterval)
}

// checkConvergence runs the volume until it waits, and asserts that it is whole in the expected profile.
func (m *model) checkConvergence(expected erasure.Profile) {
	m.t.Helper()
	step := m.runUntil(planner.Wait)
	if m.isDeleted {
		return
	}
	require.NoError(m.t, step.Err)
	require.Equal(m.t, expected, m.record.Profile)
	require.Nil(m.t, m.record.Operation)
	require.Empty(m.t, m.record.Retiring)
	require.Nil(m.t, m.record.RetiringProfile)
	require.Len(m.t, m.record.Shards, len(m.record.Code.ListRoles(expected)))
	for _, entry := range m.record.Shards {
		node := m.getNode(entry.Node)
		require.True(m.t, m.cachedMap.IsShardHealthy(entry), "shard %s is not healthy", entry.Role)
		require.Zero(m.t, m.selectStoredRows(entry.Role, m.liveRows)&^node.files[entry.Number].getValidRows(),
			"shard %s lacks rows", entry.Role)
	}
	slots := m.record.ListSlotNodes()
	for stripe := range slices.Chunk(slots[:dataSlotCount], expected.DataCount) {
		nodes := slices.Sorted(slices.Values(slices.Concat(stripe, slots[dataSlotCount:])))
		require.Len(m.t, slices.Compact(nodes), expected.DataCount+expected.ParityCount, "a stripe shares a node")
	}
}
