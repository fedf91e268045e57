package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// sharedDomains can hold several chunks of a stripe.
var sharedDomains = []placement.Domain{placement.HostDomain, placement.RackDomain}

// assignDomains puts consecutive nodes on one host. For RackDomain each host is a rack too.
func (m *model) assignDomains(domain placement.Domain, nodesPerDomain int) {
	for index, node := range m.nodes {
		node.Address, node.Rack = fmt.Sprintf("host%d:%d", index/nodesPerDomain, index), "rack0"
		if domain == placement.RackDomain {
			node.Rack = fmt.Sprint("rack", index/nodesPerDomain)
		}
	}
	m.syncMaps(cluster.NodeDown)
}

// changeConfig publishes a configuration that the controller sees at once.
func (m *model) changeConfig(change func(*cluster.Config)) {
	next := m.rootMap.Config
	change(&next)
	m.publishConfig(next)
	m.cachedMap = m.rootMap
}

func (m *model) setFailureDomain(domain placement.Domain) {
	m.changeConfig(func(next *cluster.Config) { next.FailureDomain = domain })
}

func (m *model) requireToleratedDomain(expected placement.Domain) {
	m.t.Helper()
	require.Equal(m.t, expected, m.rootMap.GetToleratedDomain(&m.record.Volume))
}

// runWithDomainTolerance runs the volume until it is idle. Before each step its files must survive any domain's loss.
func (m *model) runWithDomainTolerance(domain placement.Domain) {
	m.t.Helper()
	getDomainName := func(entry volumemeta.Shard) string {
		return m.rootMap.Nodes[entry.Node].GetPlacementNode().GetDomainName(domain)
	}
	for range maxStepCount {
		for _, lost := range m.record.Shards {
			isLost := func(entry volumemeta.Shard) bool { return getDomainName(entry) == getDomainName(lost) }
			remaining := slices.DeleteFunc(m.listReadableChunks(0), isLost)
			require.True(m.t, isDecodable(remaining, dataSlotCount, nil), "without %v", getDomainName(lost))
		}
		step := m.decideStep()
		if step.Action == planner.Wait {
			break
		}
		m.runThrough(step.Action)
	}
	require.True(m.t, m.decideStep().IsIdle(), m.decideStep().Err)
}

func (m *model) requireMergeOnlyAtLowerDomain() {
	m.t.Helper()
	require.ErrorContains(m.t, m.startWave(cluster.WaveRequest{Profile: wideProfile}), "too few")
	m.setFailureDomain(placement.NodeDomain)
	m.convertTo(wideProfile)
	m.checkConvergence(wideProfile)
}

// repairWithoutNodes declares nodes lost or removed, and requires a repair to full redundancy.
func (m *model) repairWithoutNodes(nodes []*modelNode, isRemoved bool) {
	for _, node := range nodes {
		node.isUp, node.isReplaced = false, isRemoved
	}
	m.syncMaps(cluster.NodeLost)
	m.runUntil(planner.Wait)
	require.Equal(m.t, 3, planner.GetFaultTolerance(m.cachedMap, m.readVolumeState()))
}

// widePolicyCauses are the ways in which a volume at 6+3 gets a policy of 12+3 that its 3 domains cannot place.
var widePolicyCauses = map[string]func(*model, *cluster.Config){
	"cancelled split": func(_ *model, next *cluster.Config) {
		next.Policies = map[string]cluster.Policy{cohortName: {Profile: wideProfile, IsFrozen: true}}
	},
	"copy after a cancelled split": func(m *model, next *cluster.Config) {
		m.record.IsNarrowed = true
		next.Policies = map[string]cluster.Policy{cohortName: {Profile: wideProfile, IsFrozen: true}}
	},
	"restore": func(_ *model, next *cluster.Config) {
		next.Restore.Epoch, next.Settings.DefaultProfile = 1, wideProfile
	},
	"copy from another cohort": func(m *model, next *cluster.Config) {
		m.record.IsNarrowed = true
		next.Policies = map[string]cluster.Policy{
			cohortName: {Profile: wideProfile}, otherCohortName: {Profile: narrowProfile},
		}
	},
	"copy during a wave": func(m *model, next *cluster.Config) {
		m.record.IsNarrowed = true
		next.Policies = map[string]cluster.Policy{cohortName: {Profile: wideProfile}}
		next.Wave = cluster.Wave{
			ID: 1, State: cluster.WaveRunning,
			Targets:  map[string]erasure.Profile{cohortName: wideProfile},
			Previous: map[string]erasure.Profile{cohortName: narrowProfile},
		}
	},
}

const nodesPerLargeDomain = 16

func runDomainOutage(m *model, domain placement.Domain) {
	m.repairWithoutNodes(m.nodes[:nodesPerLargeDomain], false)
	require.Less(m.t, m.rootMap.GetToleratedDomain(&m.record.Volume), domain)
	require.Equal(m.t, narrowProfile, m.record.Profile)
	for _, node := range m.nodes[:nodesPerLargeDomain] {
		m.restartNode(node)
	}
	m.syncMaps(cluster.NodeLost)
	m.runWithDomainTolerance(domain)
}

// replaceDomains removes the nodes of removedCount domains, with a repair after each, before their replacements join.
func replaceDomains(m *model, domain placement.Domain, removedCount int) {
	for _, node := range m.nodes[:removedCount*nodesPerLargeDomain] {
		m.repairWithoutNodes([]*modelNode{node}, true)
		require.LessOrEqual(m.t, m.record.Profile.DataCount, narrowProfile.DataCount)
	}
	m.addDomains(domain, removedCount)
}

func (m *model) addDomains(domain placement.Domain, domainCount int) {
	for range domainCount * nodesPerLargeDomain {
		m.addNode("")
	}
	m.assignDomains(domain, nodesPerLargeDomain)
}

func TestVolumeKeepsTheFailureDomainUnderAWiderPolicy(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	histories := map[string]func(*model, placement.Domain){
		"idle":                 (*model).runWithDomainTolerance,
		"outage":               runDomainOutage,
		"one replaced domain":  func(m *model, domain placement.Domain) { replaceDomains(m, domain, 1) },
		"two replaced domains": func(m *model, domain placement.Domain) { replaceDomains(m, domain, 2) },
		"replacement of a dead domain": func(m *model, domain placement.Domain) {
			m.repairWithoutNodes(m.nodes[:nodesPerLargeDomain], false)
			m.addDomains(domain, 1)
		},
		"drain": func(m *model, domain placement.Domain) {
			drained := m.getSlotNode(0)
			drained.intent = drainIntent
			m.syncMaps(cluster.NodeDown)
			m.runWithDomainTolerance(domain)
			m.requireNoShardOn(drained)
		},
		"moved disks": func(m *model, _ placement.Domain) {
			for slot := range 4 {
				m.getSlotNode(slot).Address, m.getSlotNode(slot).Rack = fmt.Sprint("host0:", 100+slot), "rack0"
			}
			m.syncMaps(cluster.NodeDown)
			m.requireToleratedDomain(placement.NodeDomain)
		},
	}
	for cause, widenPolicy := range widePolicyCauses {
		for history, runHistory := range histories {
			for _, domain := range sharedDomains {
				t.Run(fmt.Sprint(cause, "/", history, "/", domain), func(t *testing.T) {
					m := newThreeDomainModel(t, domain, widenPolicy)
					runHistory(m, domain)
					m.requireWait("", false)
					require.Equal(t, narrowProfile, m.record.Profile)
					require.Empty(t, m.record.Retiring)
					m.requireToleratedDomain(domain)
					m.requireMergeOnlyAtLowerDomain()
				})
			}
		}
	}
}

// newThreeDomainModel returns a sealed packed volume at 6+3 that survives the loss of any of 3 racks or hosts.
func newThreeDomainModel(t *testing.T, domain placement.Domain, widenPolicy func(*model, *cluster.Config)) *model {
	options := modelOptions{basis: erasure.Nested, profile: narrowProfile, rackCount: 1}
	options.nodeCount = 3 * nodesPerLargeDomain
	m := newModel(t, options)
	m.assignDomains(domain, nodesPerLargeDomain)
	m.record.IsSealed, m.record.Kind = true, volumemeta.PackedVolume
	m.requireWait("", false)
	m.requireToleratedDomain(domain)
	m.changeConfig(func(next *cluster.Config) { widenPolicy(m, next) })
	return m
}

func TestFittedVolumeIsMergedOnceDomainsAreAdded(t *testing.T) {
	for _, domain := range sharedDomains {
		m := newThreeDomainModel(t, domain, widePolicyCauses["copy during a wave"])
		runDomainOutage(m, domain)
		m.addDomains(domain, 2)
		m.runWithDomainTolerance(domain)
		m.checkConvergence(wideProfile)
	}
}

func TestRestoredVolumeOnOneHostIsMerged(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 16, rackCount: 1})
	m.setHosts(16)
	m.record.IsSealed, m.record.Kind = true, volumemeta.PackedVolume
	m.changeConfig(func(next *cluster.Config) { widePolicyCauses["restore"](m, next) })
	m.checkConvergence(wideProfile)
}

// A disk moves between the commit and the retirement, and the only node that could take its slot is full.
func TestMergeKeepsTheOldParityThatTheFailureDomainNeeds(t *testing.T) {
	for _, domain := range sharedDomains {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 16, rackCount: 1})
		m.assignDomains(domain, 3)
		m.convertTo(wideProfile)
		m.runUntil(planner.Retire)
		spare := m.nodes[15]
		spare.setFreeBytes(0)
		m.nodes[6].Address, m.nodes[6].Rack = "host0:6", "rack0"
		m.syncMaps(cluster.NodeDown)
		m.requireWait("the replaced shards stay", false)
		require.NotEmpty(t, m.record.Retiring)

		spare.intent = drainIntent
		m.syncMaps(cluster.NodeDown)
		m.runWithDomainTolerance(domain)
		m.checkConvergence(narrowProfile)
	}
}

func TestConfirmedRackStopsAMerge(t *testing.T) {
	for _, nextAction := range []planner.Action{planner.Begin, planner.Commit, planner.Retire} {
		t.Run(nextAction.String(), func(t *testing.T) {
			m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 5})
			m.convertTo(wideProfile)
			m.runUntil(nextAction)
			m.nodes[1].Rack = m.nodes[3].Rack
			m.syncMaps(cluster.NodeDown)
			m.runWithDomainTolerance(placement.RackDomain)
			m.checkConvergence(narrowProfile)

			m.nodes[1].Rack = "unused"
			m.syncMaps(cluster.NodeDown)
			m.runWithDomainTolerance(placement.RackDomain)
			m.checkConvergence(wideProfile)
		})
	}
}

func TestReleaseIsRefusedIfADiskMovesDuringTheRetirement(t *testing.T) {
	for _, domain := range sharedDomains {
		m := newModel(t, modelOptions{basis: erasure.Nested, profile: narrowProfile, nodeCount: 15, rackCount: 1})
		m.assignDomains(domain, 3)
		m.convertTo(wideProfile)
		m.runUntil(planner.Retire)
		before := m.record.CloneVolume()
		m.runThrough(planner.Retire)
		require.NoError(t, planner.CheckRelease(m.rootMap, &before, &m.record.Volume))

		m.nodes[6].Address, m.nodes[6].Rack = "host0:6", "rack0"
		m.syncMaps(cluster.NodeDown)
		require.ErrorIs(t, planner.CheckRelease(m.rootMap, &before, &m.record.Volume), errkind.Conflict)
	}
}

func TestOpenVolumeThatViolatesTheFailureDomainIsSealedWhileItsSplitWaits(t *testing.T) {
	for name, holdSplit := range map[string]func(*model){
		"pause": func(m *model) { require.NoError(m.t, m.setWaveState(cluster.WavePaused)) },
		"no space": func(m *model) {
			for _, node := range m.nodes {
				node.setFreeBytes(0)
			}
		},
	} {
		for _, domain := range sharedDomains {
			t.Run(fmt.Sprint(name, "/", domain), func(t *testing.T) {
				m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 15, rackCount: 1})
				m.assignDomains(domain, 3)
				holdSplit(m)
				m.syncMaps(cluster.NodeDown)
				require.Equal(t, planner.Wait, m.decideStep().Action)

				m.nodes[6].Address, m.nodes[6].Rack = "host0:6", "rack0"
				m.syncMaps(cluster.NodeDown)
				require.Equal(t, planner.Seal, m.decideStep().Action)
			})
		}
	}
}
