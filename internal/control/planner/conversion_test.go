package planner_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

// fourDomainLabels places a volume so that it survives the loss of a domain at 6+3, and not with 12 data chunks.
const fourDomainLabels = "aabbcd" + "abccdd" + "abc"

// newTwoCohortModel has a 6+3 volume on fourDomainLabels, and a node of the other cohort for each letter of
// otherLabels.
func newTwoCohortModel(t *testing.T, domain placement.Domain, otherLabels string) *model {
	m := newLabelledModel(t, domain, fourDomainLabels+otherLabels)
	for _, node := range m.nodes[len(fourDomainLabels):] {
		node.Cohort = otherCohortName
	}
	m.syncMaps(cluster.NodeDown)
	require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
	return m
}

func (m *model) convertCohorts(profile erasure.Profile, cohorts ...string) {
	require.NoError(m.t, m.startWave(cluster.WaveRequest{Profile: profile, Cohorts: cohorts}))
	m.syncMaps(cluster.NodeDown)
}

func TestConversionMovesNoSlotToACohortThatOverridesItsTarget(t *testing.T) {
	for _, domain := range []placement.Domain{placement.RackDomain, placement.HostDomain} {
		for _, target := range []erasure.Profile{wideProfile, newProfile(12, 2)} {
			t.Run(fmt.Sprintf("%s/%s", domain, target), func(t *testing.T) {
				m := newTwoCohortModel(t, domain, "eeffgghh")
				m.convertCohorts(target, cohortName)
				m.requireWait(fmt.Sprintf("too few %ss", domain), true)
				require.Equal(t, map[string]int{cohortName: 15}, m.countCohortSlots())
				require.True(t, m.planEvenRebalance(cohortName).step.IsIdle())

				m.convertCohorts(target, otherCohortName)
				m.checkConvergence(target)
				require.Equal(t, domain, m.cachedMap.GetToleratedDomain(&m.record.Volume))
			})
		}
	}
}

func TestMergeMovesSlotsToTheCohortThatAllowsItsTarget(t *testing.T) {
	m := newTwoCohortModel(t, placement.HostDomain, "eee"+"fghijklmn")
	for _, node := range m.nodes[15:18] {
		node.Cohort = "third"
	}
	m.syncMaps(cluster.NodeDown)
	m.convertCohorts(wideProfile, cohortName, "third")
	m.checkConvergence(wideProfile)
	require.Equal(t, map[string]int{cohortName: 12, "third": 3}, m.countCohortSlots())
}

func TestRebalanceKeepsTheHostToleranceOfAPendingMerge(t *testing.T) {
	for _, spareCohort := range []string{cohortName, otherCohortName} {
		t.Run(spareCohort, func(t *testing.T) {
			m := newLabelledModel(t, placement.HostDomain, fourDomainLabels+"eee")
			balance := planner.Balance{}
			for index, node := range m.nodes {
				balance[node.ID] = planner.NodeLoad{TargetBytes: diskBytes}
				if index >= len(fourDomainLabels) {
					node.Cohort, balance[node.ID] = spareCohort, planner.NodeLoad{StoredBytes: diskBytes}
				}
			}
			m.syncMaps(cluster.NodeDown)
			m.convertTo(wideProfile)
			m.runThrough(planner.Commit)
			m.runUntil(planner.Begin)
			require.Equal(t, narrowProfile, m.record.Profile)
			require.Equal(t, 3, m.countMaxSlotsOnHost())

			w := m.startWorker()
			step, _ := planner.NewRebalancer(w.environment, balance).PlanMove(w.state)
			require.True(t, step.IsIdle(), "the step is %s %v", step.Action, step.Err)
		})
	}
}

var fourParityProfile = erasure.Profile{DataCount: 12, ParityCount: 4}

func (m *model) raiseParitySlots() {
	next := m.rootMap.Config
	next.Settings.Code.ParitySlots = 4
	m.publishConfig(next)
}

// The volume precedes the fourth parity slot, unless all of its profiles have four parities.
func TestSimulationWithFourthParity(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	runSeeds(t, []string{"commit", "retire", "move commit", "empty disk"},
		func(t *testing.T, seed uint64) map[string]int {
			random := rand.New(rand.NewPCG(seed, 4))
			s := &simulator{
				profiles: []erasure.Profile{narrowProfile, wideProfile, fourParityProfile}, maxFaultCount: 3,
			}
			if seed%4 == 0 {
				s.profiles, s.maxFaultCount = []erasure.Profile{{DataCount: 6, ParityCount: 4}, fourParityProfile}, 4
			}
			s.hasMoves = seed%3 == 0
			s.model = newModel(t, modelOptions{
				basis: pickElement(random, allBases), profile: pickElement(random, s.profiles[:2]), seed: seed,
				nodeCount: pickElement(random, []int{16, 18, 22}),
				rackCount: pickElement(random, []int{1, 4, 5, 6, 8, 30}),
			})
			s.raiseParitySlots()
			s.runEvents()
			s.recoverCluster()
			require.NoError(t, s.record.Code.ValidateProfile(s.record.Profile))
			return s.eventCounts
		})
}

func TestSpaceChangesOfAnAddedParitySlot(t *testing.T) {
	m := newModel(t, modelOptions{basis: erasure.Nested, profile: wideProfile, nodeCount: 16, rackCount: 8})
	state := m.readVolumeState()
	changes := planner.ListSpaceChanges(&state, fourParityProfile, false)
	require.Len(t, changes, 1)
	require.Equal(t, state.Usage.GetStoredBytes(erasure.NewParityRole(3, 0, 12)), changes[0].WrittenBytes)
}

func TestFullClusterRepairsBeyondItsReserves(t *testing.T) {
	m := newConvertingModel(t, narrowProfile, narrowProfile, 16, 8)
	for _, node := range m.nodes {
		node.setFreeBytes(0)
	}
	m.crashNode(m.getSlotNode(0))
	m.syncMaps(cluster.NodeLost)
	var violation error
	if step := m.runUntil(planner.Wait); step.IsBlocked {
		violation = step.Err
	}
	knownbug.ExpectFailure(t, "K20", violation)
}

// A scrub covers only the current shards, so its mark must not vouch for a retiring one.
func TestReversalRebuildsRetiringParityThatMissedAScrub(t *testing.T) {
	m := newMergedModel(t)
	retiring, findings := m.record.Retiring, planner.Findings{}
	require.NotEmpty(t, retiring)
	for _, entry := range m.record.Shards {
		findings[entry.Number] = planner.Confirmed
	}
	m.record.Volume = *planner.ApplyScrub(&m.record.Volume, m.getEnvironment(), findings,
		volumemeta.RowBatch{IsLast: true})
	m.convertTo(narrowProfile)
	m.checkConvergence(narrowProfile)
	for _, entry := range retiring {
		require.False(t, m.record.HasShard(entry.Number), "shard %s was reinstated", entry.Role)
	}
}

// fillNodesAfterScrub leaves no space to rebuild the retiring shards, which the scrub has missed.
func (m *model) fillNodesAfterScrub() {
	findings := planner.Findings{}
	for _, entry := range m.record.Shards {
		findings[entry.Number] = planner.Confirmed
	}
	m.record.Volume = *planner.ApplyScrub(&m.record.Volume, m.getEnvironment(), findings,
		volumemeta.RowBatch{IsLast: true})
	for _, node := range m.nodes {
		node.setFreeBytes(0)
	}
}

func TestReversalWithoutSpaceScrubsAndReinstatesItsOldParity(t *testing.T) {
	m := newMergedModel(t)
	m.fillNodesAfterScrub()
	m.syncMaps(cluster.NodeDown)
	m.convertTo(narrowProfile)
	m.runUntil(planner.Scrub)
	require.Equal(t, narrowProfile, m.record.Profile)
	require.NotEmpty(t, m.record.Retiring)
	m.checkConvergence(narrowProfile)
}

func TestRelocationWithoutSpaceScrubsAndReinstatesDisplacedShards(t *testing.T) {
	m, lostNodes := newRackOutageModel(t)
	for _, node := range lostNodes {
		m.restartNode(node)
	}
	m.fillNodesAfterScrub()
	m.syncMaps(cluster.NodeDown)
	m.runUntil(planner.Scrub)
	require.True(t, planner.IsRackTolerant(m.cachedMap, &m.record.Volume))
	require.NotEmpty(t, m.record.Retiring)
	m.checkConvergence(wideProfile)
}
