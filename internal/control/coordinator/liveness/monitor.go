// Package liveness is the failure detector. It probes nodes and links, and records their states in the cluster map.
//
// A node is down only after probes from two machines have failed, or after it has reported a failed disk. A wrong
// verdict costs a seal and a sweep, never data.
package liveness

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

const (
	// probeInterval doubles in a cluster with delegates while no node is suspect.
	probeInterval = 500 * time.Millisecond
	minRoundGap   = 20 * time.Millisecond
	// ProbeTimeout is how long a request waits for a probe. The probe itself goes on.
	ProbeTimeout = 2 * time.Second
	// RoundTimeout is how long a round waits for its probes. Late ones count in a later round.
	RoundTimeout = 500 * time.Millisecond
	// delegateMargin is the part of a round's timeout that is left for the call to a delegate.
	delegateMargin = 150 * time.Millisecond
	// A node's secondary delegate probes it in one of this many rounds, which keeps their connection open.
	secondaryRoundInterval = 10
	// spaceIntervalPerNode times the node count is the least time between versions that only change free space or
	// outage durations.
	spaceIntervalPerNode = 2500 * time.Microsecond
)

// Monitor is the failure detector of one term. A wrong verdict costs a seal and a sweep, never data.
type Monitor struct {
	root   mapstore.Root
	ledger *rootlineage.Ledger
	// term outlives the requests that start probes.
	term   context.Context
	prober prober
	// lateProbers holds the delegates and witnesses that have a late call. They get no other.
	lateProbers sync.Map
	linkBrokers linkBrokers

	mutex        sync.Mutex
	observations map[topology.NodeID]*observation
	roundCount   uint64
	// spacePublishedAt is when a round last recorded changes of free space.
	spacePublishedAt time.Time
	// links holds the links that are suspect or broken.
	links map[link]*linkObservation
	// excludedAt holds the nodes that count as down because of broken links, and since when.
	excludedAt map[topology.NodeID]time.Time
	// conflictedAt holds the start of the outage of each node that has had a rack conflict since it was up.
	conflictedAt map[topology.NodeID]time.Time
	// emptyNodes are the storage nodes that hold no bytes of any current layout; see updateEmptyNodes.
	emptyNodes []topology.NodeID
	// inheritedAt is when this term took over the outages of earlier terms. inheritedExclusions holds the durations of
	// those that broken links had caused.
	inheritedAt         time.Time
	inheritedExclusions map[topology.NodeID]time.Duration
}

// NewMonitor returns a monitor without evidence. Its probes end with term.
func NewMonitor(term context.Context, root mapstore.Root, ledger *rootlineage.Ledger) *Monitor {
	return &Monitor{
		root: root, ledger: ledger, term: term, prober: prober{client: root.Client.RPC},
		observations: map[topology.NodeID]*observation{}, links: map[link]*linkObservation{},
	}
}

// RegisterHandlers makes host serve CheckNodes.
func RegisterHandlers(host *tablet.Host, lookup leaderterm.Lookup[Monitor]) {
	leaderterm.Handle(lookup, host, CheckNodes, (*Monitor).checkNodes)
}

// ListTasks returns the periodic work of the failure detector, which does not need the cluster time.
func (m *Monitor) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{Description: "monitor nodes", Interval: minRoundGap, Run: m.runPeriodicRound},
		{Description: "list empty nodes", Interval: emptyNodeCheckInterval, Run: m.updateEmptyNodes},
	}
}

// ProbeNodes returns once nodes have answered or failed, or after timeout. It does not wait for the delegated
// probes of nodes that are not up.
func (m *Monitor) ProbeNodes(
	ctx context.Context, clusterMap *cluster.Map, nodes []cluster.Node, timeout time.Duration,
) {
	m.probeGroups(ctx, clusterMap, m.assignGroups(m.ListDelegates(clusterMap), nodes), timeout)
}

// ProbeThroughSecondaries is ProbeNodes for nodes whose primary delegate has brought no answer, and may be the cause.
func (m *Monitor) ProbeThroughSecondaries(ctx context.Context, clusterMap *cluster.Map, nodes []cluster.Node) {
	if groups := m.assignSecondaries(clusterMap, nodes); len(groups) > 0 {
		m.probeGroups(ctx, clusterMap, groups, RoundTimeout)
	}
}

// assignSecondaries prefers the witness that a node has answered last, because both of its delegates may have a broken
// link.
func (m *Monitor) assignSecondaries(clusterMap *cluster.Map, nodes []cluster.Node) map[topology.Peer]groupRequest {
	delegates, groups := m.ListDelegates(clusterMap), map[topology.Peer]groupRequest{}
	findAnsweredServer := m.NewAnsweredServerLookup(clusterMap)
	for _, node := range nodes {
		primary, secondary := delegates.SelectDelegates(node)
		if server := cmp.Or(findAnsweredServer(node.ID, primary), secondary); server != (topology.Peer{}) {
			groups[server] = groups[server].addNode(node, true)
		}
	}
	return groups
}

// probeGroups has each node of groups probe its group. The zero peer stands for the coordinator.
func (m *Monitor) probeGroups(
	ctx context.Context, clusterMap *cluster.Map, groups map[topology.Peer]groupRequest, timeout time.Duration,
) {
	request := ProbeRequest{Root: new(m.getRootRecord(clusterMap)), Caps: &Caps{
		Conversion: clusterMap.Settings.ConversionCap, Repair: clusterMap.Settings.RepairCap,
		Pause: clusterMap.GetPause(),
	}}
	// The lineage is read after the heads, so it is not stale.
	heads := m.ListLineageHeads(clusterMap)
	if lineage, err := tablet.ViewUnconfirmed(m.root.Leader, m.ledger.ReadRootLineage); err == nil {
		if rootlineage.IsRefusedByMajority(lineage, heads) {
			// This is a second root, and the real members would wait for the members in its record.
			request.Root.Membership = tablet.Membership{}
		}
		request.LineageHead = lineage.GetHead()
		request.LineageHead.IssuerID = lineage.IssuerID
	}
	if HasDelegates(clusterMap) {
		request.MapVersion = clusterMap.Version
	}
	direct, getMachine := groups[topology.Peer{}], newMachineLookup(clusterMap)
	delete(groups, topology.Peer{})
	direct.Probe, direct.LinkBrokers = request, m.linkBrokers.listBrokers(clusterMap, direct)
	signalCount := len(direct.Awaited) + len(groups)
	finished := make(chan struct{}, signalCount)
	for index, peer := range append(direct.Awaited, direct.Unawaited...) {
		go func() {
			m.addResults(getMachine(m.root.Leader.GetNodeID()), time.Now(),
				m.prober.runProbe(m.term, peer, direct.getProbe(peer.ID))...)
			if index < len(direct.Awaited) {
				finished <- struct{}{}
			}
		}()
	}
	for peer, group := range groups {
		group.Probe, group.Wait = request, timeout-delegateMargin
		group.LinkBrokers = m.linkBrokers.listBrokers(clusterMap, group)
		go func() {
			m.probeThroughNode(peer, getMachine(peer.ID), group)
			finished <- struct{}{}
		}()
	}
	waitForSignals(ctx, finished, signalCount, timeout)
}

// getRootRecord returns a later restore epoch than the map's if a node of this cluster has reported one. This root has
// then missed a restore, and its probes stop every node that still follows it.
func (m *Monitor) getRootRecord(clusterMap *cluster.Map) cluster.RootRecord {
	record := clusterMap.GetRootRecord()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, seen := range m.observations {
		if seen.reply != nil && seen.reply.RootVersion.InitializationID == record.InitializationID &&
			seen.reply.RootVersion.RestoreEpoch > record.RestoreEpoch {
			record = cluster.RootRecord{
				RestoreEpoch: seen.reply.RootVersion.RestoreEpoch, InitializationID: record.InitializationID,
			}
		}
	}
	return record
}

// assignGroups returns the nodes that each delegate probes, and those of the coordinator under the zero peer.
func (m *Monitor) assignGroups(delegates Delegates, nodes []cluster.Node) map[topology.Peer]groupRequest {
	groups := map[topology.Peer]groupRequest{}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range nodes {
		primary, secondary := delegates.SelectDelegates(node)
		groups[primary] = groups[primary].addNode(node, node.State == cluster.NodeUp || len(delegates) == 0)
		if secondary != (topology.Peer{}) && (uint64(node.ID)+m.roundCount)%secondaryRoundInterval == 0 {
			groups[secondary] = groups[secondary].addNode(node, false)
		}
	}
	return groups
}

// probeThroughNode learns nothing from a delegate or witness that fails. A later round replaces that one. It waits for
// a slow one, because its reply holds answers that no other call will bring.
func (m *Monitor) probeThroughNode(peer topology.Peer, from machine, group groupRequest) {
	if _, isLate := m.lateProbers.Load(peer); isLate {
		return
	}
	ctx, cancel := clock.WithRunningTimeout(m.term, probeLifetime)
	defer cancel()
	defer m.lateProbers.CompareAndDelete(peer, &group)
	defer clock.StartRepeating(ctx, group.Wait+ProbeTimeout, func(context.Context) bool {
		m.lateProbers.Store(peer, &group)
		return false
	})()
	calledAt := time.Now()
	_ = m.root.Client.RPC.Health.RunWhileReachable(ctx, peer, func(ctx context.Context) error {
		results, err := probeGroupMethod.Call(ctx, m.root.Client.RPC, peer, group)
		m.addResults(from, calledAt, results...)
		return err
	})
}

func (m *Monitor) addResults(from machine, calledAt time.Time, results ...probeResult) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, result := range results {
		m.getObservation(result.Node).addResult(from, calledAt.Add(result.StartOffset), result)
		if result.Reply != nil {
			m.addSuspectLinks(result.Node, result.Reply.UnansweredPeers)
		}
	}
}

// runPeriodicRound also waits until the next round is due. It confirms the leadership first, because its probes set the
// nodes' caps.
func (m *Monitor) runPeriodicRound(ctx context.Context, _ *cluster.Map) error {
	clusterMap, err := m.root.ViewMap(ctx)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	err = m.runRound(ctx, clusterMap)
	delay := probeInterval
	if HasDelegates(clusterMap) {
		delay -= time.Since(startedAt)
		if !m.hasSuspects(clusterMap) {
			delay += probeInterval
		}
	}
	return errors.Join(err, clock.Sleep(ctx, delay))
}

func (m *Monitor) hasSuspects(clusterMap *cluster.Map) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, seen := range m.observations {
		if seen.isSuspect() && clusterMap.Nodes[id].State == cluster.NodeUp {
			return true
		}
	}
	return false
}

func (m *Monitor) runRound(ctx context.Context, clusterMap *cluster.Map) error {
	startedAt := time.Now()
	delegates := m.ListDelegates(clusterMap)
	m.probeGroups(ctx, clusterMap, m.assignGroups(delegates, clusterMap.ListNodes(IsMonitored)), RoundTimeout)
	if m.markLateNodes(clusterMap, startedAt) {
		m.probeGroups(ctx, clusterMap, m.assignWitnesses(clusterMap, delegates), RoundTimeout)
		delegates = m.ListDelegates(clusterMap)
	}
	return m.EditWithEvidence(ctx, func(editor mapstore.Editor, _ Evidence) {
		m.inheritOutages(editor.Map)
		m.startLinkProbes(editor.Map, delegates)
		m.updateExcludedNodes(editor.Map)
		m.recordVerdicts(editor)
	})
}

func (m *Monitor) markLateNodes(clusterMap *cluster.Map, roundStartedAt time.Time) (hasLateNode bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundCount++
	for id := range clusterMap.Nodes {
		seen := m.getObservation(id)
		seen.isLate = !seen.hasAnsweredSince(roundStartedAt)
		hasLateNode = hasLateNode || seen.isLate
	}
	return hasLateNode
}

// getObservation requires m.mutex.
func (m *Monitor) getObservation(id topology.NodeID) *observation {
	if m.observations[id] == nil {
		m.observations[id] = &observation{}
	}
	return m.observations[id]
}

// recordVerdicts requires m.mutex.
func (m *Monitor) recordVerdicts(editor mapstore.Editor) {
	isSpaceDue := !HasDelegates(editor.Map) ||
		time.Since(m.spacePublishedAt) > time.Duration(len(editor.Nodes))*spaceIntervalPerNode
	for id, node := range editor.Nodes {
		seen := m.observations[id]
		if excludedAt, isExcluded := m.excludedAt[id]; isExcluded {
			seen = &observation{
				failedAt: excludedAt, confirmedAt: time.Now(), failure: probeFailure{Reason: cluster.BrokenLink},
				isDown: true,
			}
		}
		if seen == nil || node.State == cluster.NodeReplaced {
			continue
		}
		next := seen.applyEvidence(node, editor.GetRepairDelay(node), editor.FormatVersion)
		if editor.HasRackConflict(next) {
			seen = m.observeRackConflict(node)
			next = seen.applyEvidence(recordRackConflict(node, next), editor.GetRepairDelay(node), editor.FormatVersion)
		} else if next.State == cluster.NodeUp {
			delete(m.conflictedAt, id)
		}
		next.OutageDuration = seen.getRecordedOutage(next, editor.Settings.RepairDelay)
		if isSpaceDue || next.OutageDuration < node.OutageDuration || mapstore.HasStateChanged(node, next) ||
			(node.FreeBytes == 0) != (next.FreeBytes == 0) {
			editor.UpdateNode(node, next)
			editor.ResumeQuarantineIfUnsurveyed(next)
		}
	}
	if isSpaceDue {
		m.spacePublishedAt = time.Now()
	}
}

// NodeCheck compares the nodes that are up in clusterMap with their answers since a time; see ListUnconfirmedNodes.
type NodeCheck struct {
	Map                     *cluster.Map
	Since                   time.Time
	Unresponsive, Restarted []topology.NodeID
}

// RunNodeCheck runs a round, and checks the map that follows it. Results also arrive while the round commits its
// verdicts, so that map may lack a failure or a restart that the observations have. In a cluster with delegates,
// where some reply is usually late, an answer counts if it precedes the call by at most maxAge.
func (m *Monitor) RunNodeCheck(ctx context.Context, maxAge time.Duration) (check NodeCheck, err error) {
	check.Since = time.Now()
	clusterMap, err := m.root.ViewMap(ctx)
	if err != nil {
		return check, err
	}
	if HasDelegates(clusterMap) {
		check.Since = check.Since.Add(-min(maxAge, ProbeTimeout))
	}
	if err := m.runRound(ctx, clusterMap); err != nil {
		return check, err
	}
	if check.Map, err = m.root.ViewMap(ctx); err != nil {
		return check, err
	}
	nodes := check.Map.ListNodes(func(node cluster.Node) bool { return node.State == cluster.NodeUp })
	check.Unresponsive, check.Restarted = m.ListUnconfirmedNodes(nodes, check.Since)
	return check, nil
}

// checkNodes returns the nodes that are up, but have not answered RunNodeCheck in the epoch that the map has.
func (m *Monitor) checkNodes(ctx context.Context, maxAge time.Duration) ([]topology.NodeID, error) {
	check, err := m.RunNodeCheck(ctx, maxAge)
	return append(check.Unresponsive, check.Restarted...), err
}
