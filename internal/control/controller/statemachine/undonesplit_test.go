package statemachine_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/controller/statemachine"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

// firstRestoredShardNumber is the first shard number of restore epoch 1.
const firstRestoredShardNumber = 1 << 24

// runAndRestore takes a backup, runs change to its end, and restores the backup with split as Restore.UndoneSplit. Newer shards
// become retiring ones, and the files of the backup's layout still exist.
func (m *model) runAndRestore(split cluster.UndoneSplit, change func()) {
	m.record.IsSealed = true
	backup, config, files := m.record.CloneVolume(), m.rootMap.Config, map[uint32]shardFile{}
	for _, entry := range backup.Shards {
		files[entry.Number] = m.getNode(entry.Node).files[entry.Number]
	}
	change()
	m.requireWait("", false)
	for _, entry := range backup.Shards {
		m.getNode(entry.Node).files[entry.Number] = files[entry.Number]
	}
	for _, entry := range m.record.Shards {
		if entry.HasMissedScrub = true; !backup.HasShard(entry.Number) {
			backup.Retiring = append(backup.Retiring, entry)
		}
	}
	if m.record.Profile != backup.Profile {
		backup.RetiringProfile = new(m.record.Profile)
	}
	backup.Verified, backup.ShardCount = metadata.ScrubMark{}, firstRestoredShardNumber
	m.record.Volume, config.Restore = backup, cluster.Restore{Epoch: 1, UndoneSplit: split}
	m.publishConfig(config)
	m.cachedMap = m.rootMap
}

// setRacks records rackCount racks of consecutive nodes.
func (m *model) setRacks(rackCount int) {
	for index, node := range m.nodes {
		node.Rack = fmt.Sprint("rack", index*rackCount/len(m.nodes))
	}
	m.syncMaps(cluster.NodeDown)
}

// The stripes of the backup fill two of the 4 racks, so only the copies of the later relocation survive the loss of one.
func TestRestoredCopiesStayWhileOnlyTheReportedRacksNeedThem(t *testing.T) {
	for _, basis := range allBases {
		for _, profile := range []erasure.Profile{wideProfile, narrowProfile} {
			t.Run(fmt.Sprint(basis, " ", profile), func(t *testing.T) {
				m := newModel(t, modelOptions{basis: basis, profile: profile, nodeCount: 16, rackCount: 2})
				m.setRacks(2)
				m.runAndRestore(cluster.UndoneSplit{}, func() {
					m.setRacks(4)
					m.convertTo(narrowProfile)
				})
				m.setRacks(2)
				for index, node := range m.nodes {
					m.setReportedRack(node, fmt.Sprint("rack", index/4))
				}
				requireRackTolerance := func() {
					state := m.readVolumeState()
					require.True(t, statemachine.CanDecodeWithoutAnyRack(m.rootMap.ApplyReportedRacks(), &state, state.ListCommittedShards()))
				}
				m.runUntil(statemachine.Wait)
				requireRackTolerance()

				m.convertTo(narrowProfile)
				m.requireWait("the replaced shards stay", false)
				require.Nil(t, m.record.RetiringProfile, "the wave must finish")
				requireRackTolerance()

				m.rootMap = m.rootMap.ApplyReportedRacks()
				m.cachedMap = m.rootMap
				m.checkConvergence(narrowProfile)
				require.True(t, statemachine.IsRackTolerant(m.rootMap, &m.record.Volume))
			})
		}
	}
}

func TestVolumeWithoutSplitParityIsSplitForRacksOnlyIfItsPolicyIsRackTolerant(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 3})
	m.setHosts(1)
	m.runAndRestore(cluster.UndoneSplit{From: wideProfile, To: narrowProfile}, func() {})
	m.checkConvergence(wideProfile)

	// This is the state after the confirmation of fewer racks than the backup had.
	next := m.rootMap.Config
	next.Policies = map[string]cluster.Policy{cohortName: {Profile: narrowProfile, IsFrozen: true}}
	m.publishConfig(next)
	m.cachedMap = m.rootMap
	m.checkConvergence(narrowProfile)
	require.True(t, statemachine.IsRackTolerant(m.rootMap, &m.record.Volume))
}

func TestDrainRepeatsAnUndoneSplitThatNeedsTheDrainedNode(t *testing.T) {
	const nodeCount, domainCount = 18, 3
	for _, domain := range []placement.Domain{placement.HostDomain, placement.RackDomain} {
		for _, basis := range allBases {
			for index := range nodeCount {
				t.Run(fmt.Sprint(domain, " ", basis, " ", index), func(t *testing.T) {
					m := newModel(t, modelOptions{basis: basis, profile: wideProfile, nodeCount: nodeCount, rackCount: 1})
					m.setHosts(nodeCount / domainCount)
					split := cluster.UndoneSplit{From: wideProfile, To: narrowProfile}
					if domain == placement.RackDomain {
						split = cluster.UndoneSplit{}
						m.setRacks(domainCount)
					}
					m.runAndRestore(split, func() { m.convertTo(narrowProfile) })
					m.requireWait("too few", true)
					require.Equal(t, wideProfile, m.record.Profile)

					m.nodes[index].intent = drainIntent
					m.syncMaps(cluster.NodeDown)
					m.requireWait("too few", true)
					m.requireNoShardOn(m.nodes[index])
					for firstIndex := 0; firstIndex < nodeCount; firstIndex += nodeCount / domainCount {
						remaining := slices.DeleteFunc(m.listReadableChunks(0), func(entry metadata.Shard) bool {
							return m.getNode(entry.Node).GetHost() == m.nodes[firstIndex].GetHost()
						})
						require.True(t, isDecodable(remaining, dataSlotCount, nil), "without the host of node %d", firstIndex)
					}
				})
			}
		}
	}
}

// The pending merge is blocked until the next wave, so it must not prevent the relocation.
func TestRepeatedSplitIsRelocatedForHostsWithoutAMerge(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 18, rackCount: 1})
	m.runAndRestore(cluster.UndoneSplit{From: wideProfile, To: narrowProfile}, func() {})
	m.setHosts(6)
	m.requireWait("too few hosts", true)
	m.getSlotNode(0).Address = m.nodes[slices.IndexFunc(m.nodes, func(node *modelNode) bool { return node.GetHost() != m.getSlotNode(0).GetHost() })].Address + "0"
	m.syncMaps(cluster.NodeDown)
	m.runThrough(statemachine.Begin)
	require.Equal(t, narrowProfile, m.record.Operation.Profile)
	m.requireWait("too few hosts", true)
	require.Equal(t, placement.HostDomain, m.rootMap.GetToleratedDomain(&m.record.Volume))
}

func TestPartialSplitParityOnThreeHostsIsRebuiltAndMergedOnlyByAWave(t *testing.T) {
	for _, basis := range allBases {
		m := newModel(t, modelOptions{basis: basis, profile: wideProfile, nodeCount: 18, rackCount: 1})
		m.setHosts(6)
		m.runAndRestore(cluster.UndoneSplit{From: wideProfile, To: narrowProfile}, func() { m.convertTo(narrowProfile) })
		missingNode := m.getSlotNode(dataSlotCount)
		m.record.Retiring = slices.DeleteFunc(m.record.Retiring, func(entry metadata.Shard) bool { return entry.Node == missingNode.ID || entry.Role.IsData() })
		m.requireWait("too few hosts", true)
		require.Equal(t, narrowProfile, m.record.Profile)
		require.Equal(t, placement.HostDomain, m.rootMap.GetToleratedDomain(&m.record.Volume))

		m.convertTo(wideProfile)
		m.checkConvergence(wideProfile)
	}
}
