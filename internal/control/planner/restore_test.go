package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// firstRestoredShardNumber is the first shard number of restore epoch 1.
const firstRestoredShardNumber = 1 << 24

// runAndRestore takes a backup, runs change to its end, and restores the backup with the latest racks and failure
// domain. Newer shards become retiring ones, and the files of the backup's layout still exist.
func (m *model) runAndRestore(change func()) {
	m.record.IsSealed = true
	backup, config, files := m.record.CloneVolume(), m.rootMap.Config, map[uint32]shardFile{}
	for _, entry := range backup.Shards {
		files[entry.Number] = m.getNode(entry.Node).files[entry.Number]
	}
	change()
	m.requireWait("", false)
	if m.rootMap.Wave.IsActive() {
		require.NoError(m.t, m.setWaveState(cluster.WaveFinished))
		m.cachedMap = m.rootMap
		m.requireWait("", false)
	}
	for _, entry := range backup.Shards {
		m.getNode(entry.Node).files[entry.Number] = files[entry.Number]
	}
	for _, entry := range m.record.Shards {
		entry.HasMissedScrub = true
		if !backup.HasShard(entry.Number) {
			backup.Retiring = append(backup.Retiring, entry)
		}
	}
	if m.record.Profile != backup.Profile {
		backup.RetiringProfile = new(m.record.Profile)
	}
	backup.Verified, backup.ShardCount = volumemeta.ScrubMark{}, firstRestoredShardNumber
	m.record.Volume = backup
	config.Restore.Epoch, config.FailureDomain = 1, m.rootMap.FailureDomain
	m.publishConfig(config)
	m.cachedMap = m.rootMap
}

// newUndoneSplitModel returns a volume at 12+3 on 3 domains of 6 nodes, whose split a restore has undone.
func newUndoneSplitModel(t *testing.T, basis erasure.Basis, domain placement.Domain) *model {
	m := newModel(t, modelOptions{basis: basis, profile: wideProfile, nodeCount: 18, rackCount: 1})
	m.assignDomains(domain, 6)
	m.runAndRestore(func() { m.convertTo(narrowProfile) })
	require.Equal(t, domain, m.rootMap.FailureDomain)
	return m
}

// The stripes of the backup fill two of the 4 racks, so only the copies of the later relocation survive a rack's loss.
func TestRestoredCopiesStayUntilTheVolumeIsRelocated(t *testing.T) {
	for _, basis := range allBases {
		for _, profile := range []erasure.Profile{wideProfile, narrowProfile} {
			t.Run(fmt.Sprint(basis, " ", profile), func(t *testing.T) {
				m := newModel(t, modelOptions{basis: basis, profile: profile, nodeCount: 16, rackCount: 2})
				m.assignDomains(placement.RackDomain, 8)
				m.runAndRestore(func() {
					m.assignDomains(placement.RackDomain, 4)
					m.convertTo(narrowProfile)
				})
				m.runWithDomainTolerance(placement.RackDomain)
				m.checkConvergence(narrowProfile)
				m.requireToleratedDomain(placement.RackDomain)
			})
		}
	}
}

func TestUndoneSplitIsRepeatedWithAnyPartOfItsParity(t *testing.T) {
	for name, isMissing := range map[string]func(volumemeta.Shard) bool{
		"all shards": func(volumemeta.Shard) bool { return false },
		"no shards":  func(volumemeta.Shard) bool { return true },
		"parity node down": func(entry volumemeta.Shard) bool {
			return !entry.Role.IsData() && entry.Role.Index == 0
		},
		"partial parity without data": func(entry volumemeta.Shard) bool {
			return entry.Role.IsData() || entry.Role.Index == 0
		},
	} {
		for _, domain := range sharedDomains {
			for _, basis := range allBases {
				t.Run(fmt.Sprint(name, "/", domain, "/", basis), func(t *testing.T) {
					m := newUndoneSplitModel(t, basis, domain)
					m.record.Retiring = slices.DeleteFunc(m.record.Retiring, isMissing)
					if len(m.record.Retiring) == 0 {
						m.record.RetiringProfile = nil
					}
					m.checkConvergence(narrowProfile)
					m.requireToleratedDomain(domain)
					m.requireMergeOnlyAtLowerDomain()
				})
			}
		}
	}
}

func TestRestoreSplitsNoVolumeThatTheFailureDomainAllows(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 3})
	m.setHosts(1)
	m.runAndRestore(func() {})
	m.checkConvergence(wideProfile)

	m.setFailureDomain(placement.RackDomain)
	m.checkConvergence(narrowProfile)
	m.requireToleratedDomain(placement.RackDomain)
}

func TestDrainFinishesBeforeAnUndoneSplitIsRepeated(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, domain := range sharedDomains {
		for _, basis := range allBases {
			for index := range 18 {
				t.Run(fmt.Sprint(domain, "/", basis, "/", index), func(t *testing.T) {
					m := newUndoneSplitModel(t, basis, domain)
					require.ErrorContains(t, m.startWave(cluster.WaveRequest{Profile: wideProfile}), "too few")
					m.nodes[index].intent = drainIntent
					m.syncMaps(cluster.NodeDown)
					m.runWithDomainTolerance(domain)
					m.requireNoShardOn(m.nodes[index])
				})
			}
		}
	}
}

// The hosts have 6 nodes each, so 6+3 stays host tolerant on the 15 nodes that remain.
func TestDrainsFinishAfterAnUndoneSplitIsRepeated(t *testing.T) {
	const hostCount, nodesPerHost = 3, 6
	for firstIndex := range nodesPerHost {
		t.Run(fmt.Sprint(firstIndex), func(t *testing.T) {
			m := newUndoneSplitModel(t, erasure.Nested, placement.HostDomain)
			m.checkConvergence(narrowProfile)
			for hostIndex := range hostCount {
				node := m.nodes[hostIndex*nodesPerHost+firstIndex]
				node.intent = drainIntent
				m.syncMaps(cluster.NodeDown)
				m.runWithDomainTolerance(placement.HostDomain)
				m.requireNoShardOn(node)
				m.requireToleratedDomain(placement.HostDomain)
			}
			m.requireMergeOnlyAtLowerDomain()
		})
	}
}

// Of 5 hosts in 3 racks, only the last has a spare node, so the repair puts a fourth chunk there.
func TestRestoredVolumeReturnsToItsPolicyAfterARepair(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 3})
	for index, node := range m.nodes {
		hostIndex := min(index/3, 4)
		node.Address, node.Rack = fmt.Sprintf("host%d:%d", hostIndex, index), fmt.Sprint("rack", hostIndex/2)
	}
	m.syncMaps(cluster.NodeDown)
	m.runAndRestore(func() {})
	m.checkConvergence(wideProfile)

	m.crashNode(m.nodes[0])
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	m.restartNode(m.nodes[0])
	m.syncMaps(cluster.NodeDown)
	m.convertTo(wideProfile)
	m.checkConvergence(wideProfile)
	m.requireToleratedDomain(placement.HostDomain)
}
