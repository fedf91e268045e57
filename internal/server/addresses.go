package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const seedProbeInterval = time.Second

// addressResolver finds the metadata servers whose address has changed since a tablet's membership recorded it.
type addressResolver struct {
	cluster *cluster.Client
	seeds   []string
	// identities maps each address that has answered a probe to its cluster.NodeInfo.
	identities sync.Map
	// storedMap is that of this node's replica of the root. It is nil until that replica has waited for a voter.
	storedMap atomic.Pointer[cluster.Map]
}

// listAddresses implements tablet.HostOptions.ListAddresses.
func (resolver *addressResolver) listAddresses(id topology.NodeID) (addresses []string, isReplaced bool) {
	for _, seed := range resolver.seeds {
		if info, isIdentified := resolver.identities.Load(seed); isIdentified && info.(cluster.NodeInfo).ID == id {
			addresses = append(addresses, seed)
		}
	}
	clusterMap := resolver.cluster.GetMap()
	if address := clusterMap.Nodes[id].Address; address != "" {
		addresses = append(addresses, address)
	}
	return addresses, resolver.isReplacedVoter(clusterMap, id)
}

// isReplacedVoter reports whether a recovery may skip the repair delay for the node id. clusterMap may be empty.
func (resolver *addressResolver) isReplacedVoter(clusterMap *cluster.Map, id topology.NodeID) bool {
	if clusterMap.Version == 0 {
		return resolver.isReplacedRootMember(id)
	}
	node := clusterMap.Nodes[id]
	return node.State == cluster.NodeReplaced && !node.MayReturnWithDisk()
}

// isReplacedRootMember reports whether another node runs under the name of the node id, which is what makes a node cluster.NodeReplaced.
// A server with another name is no evidence, even at that node's address: the node may be starting elsewhere, and hold the latest writes.
func (resolver *addressResolver) isReplacedRootMember(id topology.NodeID) bool {
	storedMap := resolver.storedMap.Load()
	if storedMap == nil || storedMap.Nodes[id].MayReturnWithDisk() {
		return false
	}
	for _, value := range resolver.identities.Range {
		info := value.(cluster.NodeInfo)
		// A known node that was renamed has its own directory, so it is no evidence either.
		stored, isKnown := storedMap.Nodes[info.ID]
		if info.ID != id && info.Name == storedMap.Nodes[id].Name && (!isKnown || stored.Name == info.Name) {
			return true
		}
	}
	return false
}

// identifySeeds probes the seeds, and the addresses of the root's absent voters on host, until there is a map or ctx ends.
func (resolver *addressResolver) identifySeeds(ctx context.Context, host *tablet.Host) {
	defer resolver.storedMap.Store(nil)
	runUntilFirstMap(ctx, resolver.cluster, "identify the seeds", seedProbeInterval, func(ctx context.Context) error {
		addresses := map[string]bool{}
		for _, voter := range host.ListAbsentVoters(metadata.RootTablet) {
			addresses[voter.Address] = true
		}
		if len(addresses) > 0 {
			storedMap, _ := coordinator.ReadStoredMap(host)
			resolver.storedMap.Store(storedMap)
		}
		for _, seed := range resolver.seeds {
			if _, isIdentified := resolver.identities.Load(seed); !isIdentified {
				addresses[seed] = true
			}
		}
		for peer, reply := range callPeers(ctx, resolver.cluster.RPC, listSeedPeers(slices.Collect(maps.Keys(addresses))), coordinator.ProbeNode, coordinator.ProbeRequest{}) {
			resolver.identities.Store(peer.Address, reply.Info)
		}
		return nil
	})
}
