package planner_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

const joinedRackSeedCount = 200

// F1432, F1460, F1461, F1463. The files of random racks get random names between repairs, drains, rebalances and
// conversions. No step may make the loss of a recorded rack fatal, and an idle volume survives the recorded racks and
// the joined ones wherever its profile fits them.
func TestUnconfirmedRacksCostNoProtection(t *testing.T) {
	checkCounts := map[string]int{}
	for seed := range uint64(joinedRackSeedCount) {
		s := newJoinedRackSimulator(t, seed)
		events := []func(){
			s.changeConfiguredRack, s.stopNodes, s.startAllNodes, s.replaceRandomDisk, s.drainNodes, s.rebalanceVolume,
			s.convertPolicy, s.addDomain,
		}
		s.changeConfiguredRack()
		for range topologyEventCount {
			pickElement(s.random, events)()
			s.assignOwnHosts()
			s.runUntilIdle()
			checkCounts[s.checkIdleVolume()]++
			require.Empty(t, s.violation, strings.Join(s.history, "; "))
		}
	}
	require.Greater(t, checkCounts["recorded"], joinedRackSeedCount/2)
	require.Greater(t, checkCounts["joined"], joinedRackSeedCount/2)
}

func newJoinedRackSimulator(t *testing.T, seed uint64) *topologySimulator {
	random := rand.New(rand.NewPCG(seed, 3))
	s := &topologySimulator{
		usesRacks: true, domainIndexes: map[topology.NodeID]int{}, domainCount: 5 + random.IntN(3),
		cohorts: []string{cohortName},
	}
	options := modelOptions{
		basis:     pickElement(random, allBases),
		profile:   pickElement(random, []erasure.Profile{narrowProfile, wideProfile}),
		nodeCount: 15 + random.IntN(10), rackCount: s.domainCount, seed: seed,
	}
	s.model = newModel(t, options)
	for index, node := range s.nodes {
		if index < wideProfile.GetWidth() {
			s.assignDomain(node, index%s.domainCount)
		} else {
			s.assignDomain(node, random.IntN(s.domainCount))
		}
	}
	s.record.IsSealed, s.rootMap.FormatVersion = true, release.Level5
	s.recordEvent("seed %d: %d nodes, %d racks, %s", seed, options.nodeCount, s.domainCount, options.profile)
	s.assignOwnHosts()
	s.runUntilIdle()
	return s
}

// assignOwnHosts keeps the tolerance of a host from implying that of a recorded rack.
func (s *topologySimulator) assignOwnHosts() {
	for _, node := range s.nodes {
		node.Host = node.Name
	}
}

// changeConfiguredRack gives the files of one recorded rack the name of any rack.
func (s *topologySimulator) changeConfiguredRack() {
	recorded, configured := pickElement(s.random, s.nodes).Rack, pickElement(s.random, s.nodes).Rack
	nodes := s.rootMap.ListNodes(func(node cluster.Node) bool { return node.Rack == recorded })
	for index := range nodes {
		if nodes[index].UnconfirmedLabels = nil; configured != recorded {
			nodes[index].UnconfirmedLabels = &cluster.NodeLabels{Rack: configured, Cohort: cohortName}
		}
	}
	s.applyDelta(cluster.Delta{Version: s.rootMap.Version + 1, Nodes: nodes})
	s.recordEvent("the files of %s name %s", recorded, configured)
}

// replaceRandomDisk lets the repair of a failed disk finish before its replacement joins. All nodes must be up.
func (s *topologySimulator) replaceRandomDisk() {
	if slices.ContainsFunc(s.listMembers(), func(node *modelNode) bool { return !node.isUp }) {
		return
	}
	node := pickElement(s.random, s.listMembers())
	s.crashNode(node)
	s.recordEvent("the disk of %s fails", node.Name)
	s.runUntilIdle()
	s.replaceDisk(node)
	s.assignDomain(s.nodes[len(s.nodes)-1], s.domainIndexes[node.ID])
}

// rebalanceVolume begins a move, which runUntilIdle finishes and checks.
func (s *topologySimulator) rebalanceVolume() {
	s.setRebalance(true)
	s.syncMaps(cluster.NodeLost)
	if w := s.startRebalanceWorker(); w.step.Action == planner.Begin {
		wasTolerant := len(s.listFatalDomains(s.record.Shards)) == 0
		w.runRemainingPhases()
		s.recordEvent("rebalance")
		s.runUntil(planner.Commit)
		s.startWorker().runRemainingPhases()
		if wasTolerant && len(s.listFatalDomains(s.record.Shards)) > 0 {
			s.recordViolation("a rebalance makes the loss of a recorded rack fatal")
		}
	}
}

// checkIdleVolume returns the coarsest racks that it has checked beside a join: "joined", "recorded" or "".
func (s *topologySimulator) checkIdleVolume() (checked string) {
	if s.record.Operation != nil ||
		slices.ContainsFunc(s.record.Shards, func(entry volumemeta.Shard) bool { return !s.getNode(entry.Node).isUp }) {
		return ""
	}
	hasJoin := len(s.rootMap.ListNodes(func(node cluster.Node) bool { return node.GetRack() != node.Rack })) > 0
	for _, kind := range []string{"recorded", "joined"} {
		getRack := func(id topology.NodeID) string {
			if kind == "joined" {
				return s.rootMap.Nodes[id].GetRack()
			}
			return s.getNode(id).Rack
		}
		rackNodes, chunkCount := map[string][]topology.NodeID{}, 0
		for _, node := range s.listMembers() {
			if rack := getRack(node.ID); node.isUp {
				if rackNodes[rack] = append(rackNodes[rack], node.ID); len(rackNodes[rack]) <= s.record.Profile.ParityCount {
					chunkCount++
				}
			}
		}
		if chunkCount < s.record.Profile.GetWidth() {
			break
		}
		for rack, nodes := range rackNodes {
			if !isDecodable(s.record.Shards, dataSlotCount, nodes) {
				s.recordViolation(fmt.Sprintf("the idle volume does not survive the %s rack %s", kind, rack))
			}
		}
		if hasJoin {
			checked = kind
		}
	}
	return checked
}
