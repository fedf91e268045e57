package planner_test

import (
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

const (
	dataSlotCount = 12
	scrubInterval = 100 * time.Hour
	diskBytes     = 1 << 30
	cohortName    = "default"
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
	allBases      = []erasure.Basis{erasure.Nested, erasure.Separate}
)

// rowSet has one bit per row. A row is one block long, and its index is its block offset.
type rowSet uint64

func (rows rowSet) iterateRows() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := rows; remaining != 0 && yield(bits.TrailingZeros64(uint64(remaining))); {
			remaining &= remaining - 1
		}
	}
}

// shardFile models one file. Its corrupt rows pass an audit, and fail a read or a scrub.
type shardFile struct{ rows, corruptRows rowSet }

func (file shardFile) getValidRows() rowSet { return file.rows &^ file.corruptRows }

// modelNode is the true state of a node, which the cluster maps follow with a lag.
type modelNode struct {
	cluster.NodeInfo
	intent           cluster.NodeIntent
	isUp, isReplaced bool
	// isCutOff means that the node is not up although its process runs. It returns without a restart.
	isCutOff        bool
	files, snapshot map[uint32]shardFile
	// faultTime is the time of the last crash, rollback or corruption.
	faultTime time.Time
}

// model is one volume, its tablet's records, and the disks of a cluster.
type model struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	// nodes[index] has the ID index+1.
	nodes []*modelNode
	// rootMap is the coordinator's map, and cachedMap the controller's copy.
	rootMap, cachedMap *cluster.Map
	writeFailures      map[topology.NodeID]string

	record    volumemeta.VersionedVolume
	isDeleted bool
	// usedSlots has the used slot count of each row ever written.
	usedSlots           []int
	liveRows, freedRows rowSet
	// uncommittedRows have been written by a move that may still commit. Faults count against them as against live
	// rows.
	uncommittedRows rowSet
	// destroyedRows has, by shard number, the rows that injected faults have destroyed.
	destroyedRows map[uint32]rowSet
	// corruptionTimes has, by shard number, the time of the last corruption.
	corruptionTimes map[uint32]time.Time
	// corruptionWaves has, by shard number, the latest wave at the last corruption. Later waves began after it.
	corruptionWaves map[uint32]uint64
	// discoveryTime is when the record last gained a damaged shard from a step other than a scrub.
	discoveryTime time.Time
	// rowScrubs has, by row, the time and the controller's latest wave at its last scrub.
	rowScrubs [64]volumemeta.ScrubMark
	// eventCounts counts the actions and races that have occurred, by name.
	eventCounts map[string]int
}

type modelOptions struct {
	basis                erasure.Basis
	profile              erasure.Profile
	nodeCount, rackCount int
	seed                 uint64
}

// newModel returns an open volume with three rows. With fewer nodes than slots, slots i and i+6 share a node.
func newModel(t *testing.T, options modelOptions) *model {
	code := erasure.Code{
		DataSlots: dataSlotCount, ParitySlots: max(3, options.profile.ParityCount), Basis: options.basis,
	}
	m := &model{
		t: t, random: rand.New(rand.NewPCG(options.seed, 0)), now: time.Unix(1<<30, 0), rootMap: &cluster.Map{},
		writeFailures: map[topology.NodeID]string{}, destroyedRows: map[uint32]rowSet{},
		corruptionTimes: map[uint32]time.Time{},
		corruptionWaves: map[uint32]uint64{}, eventCounts: map[string]int{},
	}
	m.rootMap.Settings = metadata.Settings{Code: code, DefaultProfile: options.profile, ScrubInterval: scrubInterval}
	m.addNodes(options.nodeCount, options.rackCount)
	volume := volumemeta.Volume{
		ID: shard.VolumeID(options.seed + 1), Code: code, Profile: options.profile, CreatedAt: m.now,
		Verified: volumemeta.ScrubMark{Time: m.now},
	}
	for _, role := range code.ListRoles(options.profile) {
		index := code.GetSlot(role)
		if options.nodeCount < dataSlotCount+options.profile.ParityCount && index >= dataSlotCount/2 {
			index -= dataSlotCount / 2
		}
		volume.Shards = append(volume.Shards,
			volumemeta.Shard{Number: volume.ShardCount, Role: role, Node: m.nodes[index].ID, AuditedEpoch: 1})
		volume.ShardCount++
	}
	m.record = volumemeta.VersionedVolume{Volume: volume, Version: 1}
	for _, usedSlots := range []int{dataSlotCount, 3, dataSlotCount} {
		m.writeRow(usedSlots)
	}
	return m
}

func (m *model) getNode(id topology.NodeID) *modelNode { return m.nodes[id-1] }

func (m *model) getSlotNode(slot int) *modelNode { return m.getNode(m.record.ListSlotNodes()[slot]) }

func (m *model) addNode(rack string) {
	id := len(m.nodes) + 1
	m.nodes = append(m.nodes, &modelNode{isUp: true, files: map[uint32]shardFile{}, NodeInfo: cluster.NodeInfo{
		ID: topology.NodeID(id), Name: fmt.Sprintf("node%02d", id), Rack: rack, Cohort: cohortName,
		Roles: []config.Role{config.RoleStorage}, FreeBytes: diskBytes, RepairFreeBytes: diskBytes,
	}})
}

// addNodes assigns the new nodes to the first rackCount racks in turn, and publishes them.
func (m *model) addNodes(nodeCount, rackCount int) {
	for range nodeCount {
		m.addNode(fmt.Sprintf("rack%d", len(m.nodes)%rackCount))
	}
	m.syncMaps(cluster.NodeDown)
}

// probeNodes updates rootMap as the failure detector does. A node that is not up gets downState.
func (m *model) probeNodes(downState cluster.NodeState) {
	delta := cluster.Delta{Version: m.rootMap.Version + 1}
	for _, node := range m.nodes {
		entry := m.rootMap.Nodes[node.ID]
		switch {
		case node.isReplaced:
			entry.State = cluster.NodeReplaced
		case !node.isUp && entry.State != cluster.NodeLost && node.intent.MaintenanceExpiry != 0:
			entry.State = cluster.NodeDown
		case !node.isUp && entry.State != cluster.NodeLost:
			entry.State = downState
		case node.isUp && (entry.Epoch == 0 || entry.Incarnation != node.Incarnation):
			entry.State, entry.Epoch = cluster.NodeUp, entry.Epoch+1
		case node.isUp:
			entry.State = cluster.NodeUp
		}
		entry.NodeInfo, entry.Intent = node.NodeInfo, node.intent
		delta.Nodes = append(delta.Nodes, entry)
	}
	m.applyDelta(delta)
}

// applyDelta ends an edit of rootMap as the coordinator does.
func (m *model) applyDelta(delta cluster.Delta) {
	delta.Config = new(reconfig.RaiseFailureDomain(m.rootMap.ApplyDelta(delta)))
	m.rootMap = m.rootMap.ApplyDelta(delta)
}

func (m *model) syncMaps(downState cluster.NodeState) {
	m.probeNodes(downState)
	m.cachedMap = m.rootMap
}

func (m *model) publishConfig(next cluster.Config) {
	m.applyDelta(cluster.Delta{Version: m.rootMap.Version + 1, Config: &next})
}

// startWave has no effect if the cluster has too few nodes for profile.
func (m *model) startWave(request cluster.WaveRequest) error {
	next, err := reconfig.PlanWave(m.rootMap, request, m.now)
	m.publishConfig(next)
	return err
}

func (m *model) setWaveState(state cluster.WaveState) error {
	next := *m.rootMap
	err := reconfig.SetWaveState(&next, state)
	m.publishConfig(next.Config)
	return err
}

// convertTo starts a wave that the controller sees at once.
func (m *model) convertTo(profile erasure.Profile) {
	require.NoError(m.t, m.startWave(cluster.WaveRequest{Profile: profile}))
	m.cachedMap = m.rootMap
}

// writeRow commits a row only if the volume is open and every node has stored its chunk.
func (m *model) writeRow(usedSlots int) {
	row, isDurable := rowSet(1)<<len(m.usedSlots), true
	m.usedSlots = append(m.usedSlots, usedSlots)
	for _, entry := range m.record.Shards {
		isDurable = isDurable && m.writeChunks(entry, row)
	}
	if isDurable && !m.record.IsSealed {
		m.liveRows |= row
	}
}

// selectStoredRows returns those of rows that have a chunk of role.
func (m *model) selectStoredRows(role erasure.Role, rows rowSet) (stored rowSet) {
	for row := range rows.iterateRows() {
		if role.IsStored(m.usedSlots[row]) {
			stored |= 1 << row
		}
	}
	return stored
}

func (m *model) writeChunks(entry volumemeta.Shard, rows rowSet) bool {
	node := m.getNode(entry.Node)
	if !node.isUp || m.writeFailures[node.ID] != "" {
		return false
	}
	file, stored := node.files[entry.Number], m.selectStoredRows(entry.Role, rows)
	node.files[entry.Number] = shardFile{file.rows | stored, file.corruptRows &^ stored}
	return true
}

func (m *model) deleteRows(rows rowSet) {
	m.freedRows |= m.liveRows & rows
	m.liveRows &^= rows
}

func (m *model) readVolumeState() volumemeta.VolumeState {
	usage := volumemeta.Usage{BlocksByUsedSlots: map[int]int64{}}
	for row := range m.liveRows.iterateRows() {
		usage.LogicalBytes += int64(m.usedSlots[row]) * shard.BlockSize
		usage.BlocksByUsedSlots[m.usedSlots[row]]++
	}
	return volumemeta.VolumeState{VersionedVolume: m.record, Usage: usage, HasFreedRows: m.freedRows != 0}
}

func (m *model) crashNode(node *modelNode) {
	node.isUp, node.isCutOff, node.faultTime = false, false, m.now
}

func (m *model) cutOffNode(node *modelNode) {
	node.isUp, node.isCutOff, node.faultTime = false, node.isUp || node.isCutOff, m.now
}

// reconnectNode restarts a node that has crashed.
func (m *model) reconnectNode(node *modelNode) {
	if node.isCutOff {
		node.isUp, node.isCutOff = true, false
	} else {
		m.restartNode(node)
	}
}

func (m *model) restartNode(node *modelNode) {
	node.isUp = !node.isReplaced
	node.Incarnation++
}

// restoreDisk crashes node and replaces its files.
func (m *model) restoreDisk(node *modelNode, files map[uint32]shardFile) {
	for number, file := range node.files {
		m.destroyedRows[number] |= file.getValidRows() &^ files[number].getValidRows()
	}
	node.files = map[uint32]shardFile{}
	maps.Copy(node.files, files)
	m.crashNode(node)
}

// replaceDisk gives node an empty disk, with which it joins as a new node.
func (m *model) replaceDisk(node *modelNode) {
	m.restoreDisk(node, nil)
	node.isReplaced = true
	m.addNode(node.Rack)
}

func (m *model) corruptChunks(entry volumemeta.Shard, rows rowSet) {
	node := m.getNode(entry.Node)
	if file := node.files[entry.Number]; file.rows&rows != 0 {
		node.files[entry.Number] = shardFile{file.rows, file.corruptRows | file.rows&rows}
		m.destroyedRows[entry.Number] |= file.rows & rows
		node.faultTime, m.corruptionTimes[entry.Number] = m.now, m.now
		m.corruptionWaves[entry.Number] = m.rootMap.Wave.ID
	}
}

func (node *modelNode) setFreeBytes(freeBytes int64) {
	node.FreeBytes, node.RepairFreeBytes = freeBytes, freeBytes
}
