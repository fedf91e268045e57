package liveness

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/rpc/health"
)

// A failed probe may be the fault of the prober's own network. So a node that has not answered in a round is also
// probed by a witness on another machine, and is down only if both fail. An answer to either one keeps it up.
// Two machines can have the same fault. So if more than a rack or a stripe's parities are late, more machines must fail
// than the cluster tolerates to be faulty.

// machine identifies a point from which probes are made.
type machine string

// newMachineLookup returns the machine of each node. If the whole cluster runs on one host, every process is a machine.
func newMachineLookup(clusterMap *cluster.Map) func(topology.NodeID) machine {
	firstHost := ""
	for _, node := range clusterMap.Nodes {
		firstHost = cmp.Or(firstHost, node.GetHost())
		if host := node.GetHost(); host != "" && host != firstHost {
			return func(id topology.NodeID) machine { return machine(clusterMap.Nodes[id].GetHost()) }
		}
	}
	return func(id topology.NodeID) machine { return machine(id.String()) }
}

// witnessCandidate is a node that is not known to be down.
type witnessCandidate struct {
	Delegate
	machine      machine
	rack         string
	isResponsive bool
}

// assignWitnesses returns the late nodes that each witness probes.
func (m *Monitor) assignWitnesses(clusterMap *cluster.Map, delegates Delegates) map[topology.Peer]groupRequest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	groups, getMachine := map[topology.Peer]groupRequest{}, newMachineLookup(clusterMap)
	servers := m.listWitnessCandidates(clusterMap.ListMetadataNodes(), getMachine)
	var allNodes []witnessCandidate
	extraWitnessCount := m.getExtraWitnessCount(clusterMap)
	for id, node := range clusterMap.Nodes {
		seen := m.getObservation(id)
		if !seen.isLate || !IsMonitored(node) || seen.failure.Reason == cluster.DiskFailed {
			continue
		}
		primary, _ := delegates.SelectDelegates(node)
		prober := clusterMap.Nodes[cmp.Or(primary.ID, m.root.Leader.GetNodeID())]
		witness, exists := selectWitness(seen.preferAnsweredMachine(servers, getMachine(prober.ID)), node,
			getMachine(prober.ID), prober.Rack)
		if !exists && allNodes == nil {
			allNodes = m.listWitnessCandidates(clusterMap.ListNodes(IsMonitored), getMachine)
		}
		if !exists {
			witness, exists = selectWitness(allNodes, node, getMachine(prober.ID), prober.Rack)
		}
		if !exists {
			// No other machine runs, so no other machine can be reaching the node.
			seen.confirmFailure(seen.lastFailedAt)
			continue
		}
		witnesses := []topology.Peer{witness}
		if node.State == cluster.NodeUp {
			witnesses = append(witnesses, selectExtraWitnesses(servers, node, extraWitnessCount, getMachine(prober.ID),
				getMachine(witness.ID))...)
		}
		// A node that is only slow costs no further connections.
		seen.extraWitnessCount = len(witnesses) - 1
		if seen.failedAt.IsZero() {
			witnesses = witnesses[:1]
		}
		// Every server tries once per outage, because the first two may have a broken link each.
		if seen.isDown && !seen.failure.IsRefusal {
			usedMachines := slices.AppendSeq([]machine{getMachine(prober.ID), getMachine(witness.ID)},
				maps.Keys(seen.machineFailures))
			witnesses = append(witnesses, selectExtraWitnesses(servers, node, 1, usedMachines...)...)
		}
		for _, peer := range witnesses {
			groups[peer] = groups[peer].addNode(node, node.State == cluster.NodeUp)
		}
	}
	return groups
}

// preferAnsweredMachine returns only the witness that the node has answered last, if that is responsive and has not
// failed since.
func (seen *observation) preferAnsweredMachine(candidates []witnessCandidate, proberMachine machine) []witnessCandidate {
	index := slices.IndexFunc(candidates, func(candidate witnessCandidate) bool {
		return candidate.machine == seen.answeredMachine && candidate.isResponsive
	})
	if _, hasFailed := seen.machineFailures[seen.answeredMachine]; index < 0 || hasFailed ||
		seen.answeredMachine == proberMachine {
		return candidates
	}
	return candidates[index : index+1]
}

// NewAnsweredServerLookup returns a function that finds the one of ListOtherServers whose probe a node has answered last.
// Its result is zero if there is none, or if that probe came from the machine of primary, the node's delegate.
func (m *Monitor) NewAnsweredServerLookup(
	clusterMap *cluster.Map,
) func(node topology.NodeID, primary topology.Peer) topology.Peer {
	getMachine, servers := newMachineLookup(clusterMap), map[machine]topology.Peer{}
	for _, server := range m.ListOtherServers(clusterMap) {
		servers[getMachine(server.ID)] = server
	}
	return func(node topology.NodeID, primary topology.Peer) topology.Peer {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		seen := m.observations[node]
		if seen == nil || seen.answeredMachine == getMachine(cmp.Or(primary.ID, m.root.Leader.GetNodeID())) {
			return topology.Peer{}
		}
		return servers[seen.answeredMachine]
	}
}

// ProbeApplicants is ProbeNodes for nodes that ask for their registration. One whose earlier probe has failed also gets
// a random server as a witness, so that no broken link keeps it out.
func (m *Monitor) ProbeApplicants(
	ctx context.Context, clusterMap *cluster.Map, nodes []cluster.Node, timeout time.Duration,
) {
	m.probeGroups(ctx, clusterMap, m.assignApplicants(clusterMap, nodes), timeout)
}

func (m *Monitor) assignApplicants(clusterMap *cluster.Map, nodes []cluster.Node) map[topology.Peer]groupRequest {
	groups, servers := m.assignGroups(m.ListDelegates(clusterMap), nodes), m.ListOtherServers(clusterMap)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range nodes {
		if seen := m.observations[node.ID]; seen != nil && !seen.failedAt.IsZero() && len(servers) > 0 {
			witness := servers[rand.IntN(len(servers))]
			groups[witness] = groups[witness].addNode(node, true)
		}
	}
	return groups
}

// IsMonitored reports whether the failure detector probes node.
func IsMonitored(node cluster.Node) bool { return node.State != cluster.NodeReplaced }

// The methods below require m.mutex.

// selectAnsweringNodes returns the observations that have a reply and are not down. It omits replaced, removed and
// refused nodes, whose last reply no probe updates.
func (m *Monitor) selectAnsweringNodes(clusterMap *cluster.Map) map[topology.NodeID]*observation {
	selected := map[topology.NodeID]*observation{}
	for id, node := range clusterMap.Nodes {
		if seen := m.observations[id]; IsMonitored(node) && seen != nil && seen.reply != nil && !seen.isDown {
			selected[id] = seen
		}
	}
	return selected
}

// getExtraWitnessCount returns 0 unless the late nodes that are up exceed both the parities of a stripe and one rack.
func (m *Monitor) getExtraWitnessCount(clusterMap *cluster.Map) int {
	late := clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.State == cluster.NodeUp && m.getObservation(node.ID).isLate
	})
	parityCount := clusterMap.Settings.Code.ParitySlots
	if len(late) <= parityCount || !slices.ContainsFunc(late, func(node cluster.Node) bool {
		return node.Rack != late[0].Rack
	}) {
		return 0
	}
	return parityCount - 1
}

func (m *Monitor) listWitnessCandidates(
	nodes []cluster.Node, getMachine func(topology.NodeID) machine,
) (candidates []witnessCandidate) {
	for _, node := range nodes {
		if seen := m.getObservation(node.ID); IsMonitored(node) && !seen.isDown && !seen.failure.IsRefusal {
			candidates = append(candidates, witnessCandidate{
				NewDelegate(node.GetPeer()), getMachine(node.ID), node.Rack, m.isResponsive(node.GetPeer()),
			})
		}
	}
	return candidates
}

// isResponsive is false too for a node that answers only its witness.
func (m *Monitor) isResponsive(peer topology.Peer) bool {
	return !m.observations[peer.ID].isSuspect() && m.root.Client.RPC.Health.GetState(peer) <= health.Slow
}

// selectWitness prefers a responsive candidate, then one outside the prober's rack, then the node's next delegate,
// which has a connection to it.
func selectWitness(
	candidates []witnessCandidate, node cluster.Node, proberMachine machine, proberRack string,
) (witness topology.Peer, exists bool) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate witnessCandidate) bool {
		return candidate.machine == proberMachine || candidate.peer.ID == node.ID
	})
	if len(candidates) == 0 {
		return witness, false
	}
	getRank := func(candidate witnessCandidate) (rank int) {
		if candidate.isResponsive {
			rank += 2
		}
		if candidate.rack != proberRack {
			rank++
		}
		return rank
	}
	nodeHash := xxh3.HashString(node.Address)
	return slices.MaxFunc(candidates, func(a, b witnessCandidate) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)),
			cmp.Compare(getAffinity(nodeHash, a.hash), getAffinity(nodeHash, b.hash)))
	}).peer, true
}

// selectExtraWitnesses returns up to witnessCount responsive candidates, each on another machine, and none on
// usedMachines.
func selectExtraWitnesses(
	candidates []witnessCandidate, node cluster.Node, witnessCount int, usedMachines ...machine,
) (witnesses []topology.Peer) {
	for range witnessCount {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate witnessCandidate) bool {
			return !candidate.isResponsive || slices.Contains(usedMachines, candidate.machine)
		})
		witness, exists := selectWitness(candidates, node, "", "")
		if !exists {
			break
		}
		index := slices.IndexFunc(candidates, func(candidate witnessCandidate) bool {
			return candidate.peer == witness
		})
		witnesses, usedMachines = append(witnesses, witness), append(usedMachines, candidates[index].machine)
	}
	return witnesses
}
