package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync"
	"syscall"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/errkind"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

const (
	probeInterval = 500 * time.Millisecond
	probeTimeout  = 2 * time.Second
	// roundTimeout is how long a round waits for its probes. Late ones count in a later round.
	roundTimeout = 500 * time.Millisecond
	// spaceChangeFraction is the relative change of free space that is worth a new map version.
	spaceChangeFraction = 8
)

// Methods of the root tablet that concern nodes.
const (
	// RegisterNode adds a node to the map once the coordinator has reached it at its address.
	RegisterNode tablet.Method[rpc.Peer, metadata.Empty] = "coordinator.RegisterNode"
	// CheckNodes probes all nodes now, and returns those that the map lists as up but that did not answer.
	CheckNodes tablet.Method[metadata.Empty, []rpc.NodeID] = "coordinator.CheckNodes"
)

// monitor is the failure detector of one term. A wrong verdict costs a seal and an audit, never data.
type monitor struct {
	*Service
	leader *tablet.Leader
	// term outlives the requests that start probes.
	term context.Context

	mutex        sync.Mutex
	observations map[rpc.NodeID]*observation
	// links holds the links that are suspect or broken.
	links map[link]*linkObservation
	// excludedAt holds the nodes that count as down because of broken links, and since when.
	excludedAt map[rpc.NodeID]time.Time
}

// observation is the evidence about one node, on this process's monotonic clock.
type observation struct {
	// info is from the latest successful probe, which started at answeredAt.
	info       *cluster.NodeInfo
	answeredAt time.Time
	// failedAt is the end of the first failed probe since then.
	failedAt time.Time
	isDown   bool
}

func newMonitor(term context.Context, service *Service, leader *tablet.Leader) *monitor {
	return &monitor{Service: service, leader: leader, term: term, observations: map[rpc.NodeID]*observation{}, links: map[link]*linkObservation{}}
}

func (m *monitor) probeNode(clusterMap *cluster.Map, peer rpc.Peer) (cluster.NodeInfo, error) {
	ctx, cancel := context.WithTimeout(m.term, probeTimeout)
	defer cancel()
	startedAt := time.Now()
	caps := Caps{Conversion: clusterMap.Settings.ConversionCap, Repair: clusterMap.Settings.RepairCap}
	reply, err := ProbeNode.Call(ctx, m.cluster.RPC, peer, ProbeRequest{Caps: &caps})
	isConclusive := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, ErrDiskFailed)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.observations[peer.ID] == nil {
		m.observations[peer.ID] = &observation{}
	}
	switch seen := m.observations[peer.ID]; {
	case startedAt.Before(seen.answeredAt):
	case err == nil:
		*seen = observation{info: &reply.Info, answeredAt: startedAt}
		m.addSuspectLinks(peer.ID, reply.UnansweredPeers)
	case seen.failedAt.IsZero():
		seen.failedAt, seen.isDown = time.Now(), isConclusive
	default:
		// Two failures that do not overlap, so that a pause of this process does not mark every node down.
		seen.isDown = seen.isDown || isConclusive || startedAt.After(seen.failedAt)
	}
	return reply.Info, err
}

func (m *monitor) runRound(ctx context.Context, _ *tablet.Leader, clusterMap *cluster.Map) error {
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return node.State != cluster.NodeReplaced })
	finished := make(chan struct{}, len(nodes))
	for _, node := range nodes {
		go func() {
			_, _ = m.probeNode(clusterMap, node.GetPeer())
			finished <- struct{}{}
		}()
	}
	waitCtx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	for range nodes {
		select {
		case <-finished:
		case <-waitCtx.Done():
		}
	}
	return m.editMap(ctx, m.leader, func(editor mapEditor) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.startLinkProbes(editor.Map)
		m.updateExcludedNodes()
		for id, node := range editor.Nodes {
			seen := m.observations[id]
			if excludedAt, isExcluded := m.excludedAt[id]; isExcluded {
				seen = &observation{failedAt: excludedAt, isDown: true}
			}
			if seen != nil && node.State != cluster.NodeReplaced {
				editor.updateNode(node, seen.applyEvidence(node, editor.Settings.RepairDelay))
			}
		}
		return nil
	})
}

func (editor mapEditor) updateNode(node, next cluster.Node) {
	if next.State != node.State || next.Epoch != node.Epoch {
		slog.Info("node changed", "node", next.Name, "id", next.ID, "state", next.State, "epoch", next.Epoch)
	}
	if !reflect.DeepEqual(node, next) {
		editor.putNode(next)
	}
}

func (seen *observation) applyEvidence(node cluster.Node, repairDelay time.Duration) cluster.Node {
	switch {
	case seen.isDown && time.Since(seen.failedAt) >= repairDelay:
		node.State = cluster.NodeLost
	case seen.isDown && node.State == cluster.NodeUp:
		node.State = cluster.NodeDown
	case seen.failedAt.IsZero():
		return applyInfo(node, *seen.info)
	}
	return node
}

// applyInfo returns the record of a node that has answered with info.
func applyInfo(node cluster.Node, info cluster.NodeInfo) cluster.Node {
	if node.State != cluster.NodeUp || node.Incarnation != info.Incarnation {
		return cluster.Node{NodeInfo: info, State: cluster.NodeUp, Epoch: node.Epoch + 1}
	}
	if hasSpaceChanged(node.FreeBytes, info.FreeBytes) || hasSpaceChanged(node.RepairFreeBytes, info.RepairFreeBytes) {
		node.NodeInfo = info
	}
	return node
}

func hasSpaceChanged(recorded, actual int64) bool {
	return max(recorded-actual, actual-recorded) > recorded/spaceChangeFraction
}

// registerNode gives the node its name. An earlier holder of the name is replaced, unless it is still up elsewhere.
func (m *monitor) registerNode(ctx context.Context, peer rpc.Peer) (metadata.Empty, error) {
	clusterMap, err := m.viewMap(ctx, m.leader)
	if err != nil {
		return metadata.Empty{}, err
	}
	info, err := m.probeNode(clusterMap, peer)
	if err != nil {
		return metadata.Empty{}, errkind.Unavailable.Errorf("the coordinator cannot reach this node at its address: %w", err)
	}
	return metadata.Empty{}, m.editMap(ctx, m.leader, func(editor mapEditor) error {
		for _, other := range editor.Nodes {
			if other.Name != info.Name || other.ID == info.ID || other.State == cluster.NodeReplaced {
				continue
			}
			if other.State == cluster.NodeUp && other.Address != info.Address {
				return errkind.Conflict.Errorf("the node at %s is up and already has the name %q", other.Address, info.Name)
			}
			editor.updateNode(other, cluster.Node{NodeInfo: other.NodeInfo, State: cluster.NodeReplaced, Epoch: other.Epoch})
		}
		editor.updateNode(editor.Nodes[info.ID], applyInfo(editor.Nodes[info.ID], info))
		return nil
	})
}

func (m *monitor) checkNodes(ctx context.Context, _ metadata.Empty) (silent []rpc.NodeID, err error) {
	startedAt := time.Now()
	clusterMap, err := m.viewMap(ctx, m.leader)
	if err != nil {
		return nil, err
	}
	if err := m.runRound(ctx, m.leader, clusterMap); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, node := range clusterMap.Nodes {
		if seen := m.observations[id]; node.State == cluster.NodeUp && (seen == nil || !seen.isDown && seen.answeredAt.Before(startedAt)) {
			silent = append(silent, id)
		}
	}
	return silent, nil
}
