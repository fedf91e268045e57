package liveness

import (
	"sync"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// linkBrokers selects, for each host whose nodes share its link, the node that divides that link: the one with the
// lowest ID among those that are up. The zero value is ready.
type linkBrokers struct {
	mutex sync.Mutex
	// byHost is derived from the map of mapVersion.
	mapVersion uint64
	byHost     map[string]topology.Peer
}

// listBrokers returns the broker of each node of group that has one, or nil.
func (brokers *linkBrokers) listBrokers(
	clusterMap *cluster.Map, group groupRequest,
) (byNode map[topology.NodeID]topology.Peer) {
	byHost := brokers.indexByHost(clusterMap)
	if len(byHost) == 0 {
		return nil
	}
	byNode = map[topology.NodeID]topology.Peer{}
	for _, peers := range [][]topology.Peer{group.Awaited, group.Unawaited} {
		for _, peer := range peers {
			if node := clusterMap.Nodes[peer.ID]; node.SharesLink {
				byNode[peer.ID] = byHost[node.GetHost()]
			}
		}
	}
	return byNode
}

func (brokers *linkBrokers) indexByHost(clusterMap *cluster.Map) map[string]topology.Peer {
	brokers.mutex.Lock()
	defer brokers.mutex.Unlock()
	if brokers.byHost != nil && brokers.mapVersion == clusterMap.Version {
		return brokers.byHost
	}
	byHost := map[string]topology.Peer{}
	for _, node := range clusterMap.Nodes {
		if !node.SharesLink || node.State != cluster.NodeUp {
			continue
		}
		if selected, exists := byHost[node.GetHost()]; !exists || node.ID < selected.ID {
			byHost[node.GetHost()] = node.GetPeer()
		}
	}
	brokers.mapVersion, brokers.byHost = clusterMap.Version, byHost
	return byHost
}

// getProbe returns the probe of one node of the group.
func (group groupRequest) getProbe(node topology.NodeID) ProbeRequest {
	probe := group.Probe
	probe.LinkBroker = group.LinkBrokers[node]
	return probe
}
