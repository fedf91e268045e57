package coordinator

import (
	"context"
	"maps"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// RelayRegistration makes a metadata server call RegisterNode. A storage node thereby contacts one server,
// instead of searching all seeds for the root's leader.
const RelayRegistration rpc.Method[topology.Peer, metadata.Empty] = "coordinator.RelayRegistration"

const registerNodesMethod tablet.Method[[]topology.Peer, nodeErrors] = "coordinator.RegisterNodes"

// RegisterNode adds a node to the map once the coordinator or its delegate has reached it at its address.
func RegisterNode(ctx context.Context, client *cluster.Client, peer topology.Peer) error {
	failures, err := registerNodesMethod.Call(ctx, client.Router, metadata.RootTablet, []topology.Peer{peer})
	if err != nil {
		return err
	}
	return failures[peer.ID].DecodeError()
}

func (service *Service) relayRegistration(ctx context.Context, peer topology.Peer) (metadata.Empty, error) {
	failures, err := service.registrations.SubmitRequest(ctx, peer, func(ctx context.Context, peers []topology.Peer) (nodeErrors, error) {
		return registerNodesMethod.Call(ctx, service.cluster.Router, metadata.RootTablet, peers)
	})
	if err != nil {
		return metadata.Empty{}, err
	}
	return metadata.Empty{}, failures[peer.ID].DecodeError()
}

func (m *monitor) registerNodes(ctx context.Context, peers []topology.Peer) (nodeErrors, error) {
	clusterMap, err := m.viewMap(ctx, m.leader)
	if err != nil {
		return nil, err
	}
	nodes := make([]cluster.Node, len(peers))
	for index, peer := range peers {
		nodes[index] = cluster.Node{NodeInfo: cluster.NodeInfo{ID: peer.ID, Address: peer.Address}, State: cluster.NodeUp}
	}
	startedAt := time.Now()
	m.probeNodes(ctx, clusterMap, nodes, probeTimeout+roundTimeout)
	var failures nodeErrors
	err = m.editMap(ctx, m.leader, func(editor mapEditor) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		failures = nodeErrors{}
		holders := editor.indexNameHolders()
		for _, peer := range peers {
			if err := editor.refuseRemovedNode(peer.ID); err != nil {
				failures[peer.ID] = errkind.EncodeError(err)
			} else if info, err := m.observations[peer.ID].getInfoSince(startedAt); err != nil {
				failures[peer.ID] = errkind.EncodeError(errkind.Unavailable.Errorf("the coordinator cannot reach this node at its address: %w", err))
			} else if err := editor.refuseForeignNode(m.observations[peer.ID].reply); err != nil {
				failures[peer.ID] = errkind.EncodeError(err)
			} else if err := editor.claimName(holders, info); err != nil {
				failures[peer.ID] = errkind.EncodeError(err)
			}
		}
		return nil
	})
	return failures, err
}

// refuseForeignNode keeps a cluster that init has created on wiped seeds from overwriting the shards of its predecessor,
// whose volume IDs it reuses. A restored cluster issues new IDs, and accepts the nodes that its backup lacks.
func (editor mapEditor) refuseForeignNode(reply *ProbeReply) error {
	_, isKnown, err := editor.findNode(reply.Info.ID)
	if err != nil || isKnown || !reply.HasJoined || !reply.Info.HasRole(config.RoleStorage) || editor.Restore.Epoch > 0 {
		return err
	}
	return errkind.Conflict.Errorf("node %s holds shards from before the latest init: restore the metadata, or empty its directory", reply.Info.Name)
}

// indexNameHolders returns the nodes that have not been replaced, by name.
func (editor mapEditor) indexNameHolders() map[string]cluster.Node {
	holders := make(map[string]cluster.Node, len(editor.Nodes))
	for node := range maps.Values(editor.Nodes) {
		if node.State != cluster.NodeReplaced {
			holders[node.Name] = node
		}
	}
	return holders
}

// claimName gives a node its name. An earlier holder of the name is replaced, unless it is still up elsewhere.
// A new node inherits that holder's rack and cohort, so that an empty disk does not bypass their confirmation.
func (editor mapEditor) claimName(holders map[string]cluster.Node, info cluster.NodeInfo) error {
	node, isKnown, err := editor.findNode(info.ID)
	if err != nil {
		return err
	}
	if other, exists := holders[info.Name]; exists && other.ID != info.ID {
		if other.State == cluster.NodeUp && other.Address != info.Address {
			return errkind.Conflict.Errorf("the node at %s is up and already has the name %q", other.Address, info.Name)
		}
		if !isKnown {
			node.Rack, node.Cohort = other.Rack, other.Cohort
		}
		editor.updateNode(other, cluster.Node{NodeInfo: other.NodeInfo, State: cluster.NodeReplaced, Epoch: other.Epoch, ReturnCount: other.ReturnCount})
	}
	if holders[node.Name].ID == node.ID {
		delete(holders, node.Name)
	}
	holders[info.Name] = applyInfo(node, info)
	editor.updateNode(node, holders[info.Name])
	return nil
}
