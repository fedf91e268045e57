package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/liveness"
)

const seedProbeInterval = time.Second

// addressResolver finds the metadata servers whose address has changed since a tablet's membership recorded it.
type addressResolver struct {
	cluster *mapclient.Client
	seeds   []string
	// identities maps each address that has answered a probe to its cluster.NodeInfo.
	identities sync.Map
}

// listAddresses implements tablet.HostOptions.ListAddresses.
func (resolver *addressResolver) listAddresses(id topology.NodeID) (addresses []string) {
	for _, seed := range resolver.seeds {
		if info, isIdentified := resolver.identities.Load(seed); isIdentified && info.(cluster.NodeInfo).ID == id {
			addresses = append(addresses, seed)
		}
	}
	if address := resolver.cluster.GetMap().Nodes[id].Address; address != "" {
		addresses = append(addresses, address)
	}
	return addresses
}

// identifySeeds probes the seeds until there is a map or ctx ends.
func (resolver *addressResolver) identifySeeds(ctx context.Context) {
	runUntilFirstMap(ctx, resolver.cluster, "identify the seeds", seedProbeInterval, func(ctx context.Context) error {
		unidentified := slices.DeleteFunc(listSeedPeers(resolver.seeds), func(seed topology.Peer) bool {
			_, isIdentified := resolver.identities.Load(seed.Address)
			return isIdentified
		})
		for peer, reply := range callPeers(ctx, resolver.cluster.RPC, unidentified, liveness.ProbeNode,
			liveness.ProbeRequest{}) {
			resolver.identities.Store(peer.Address, reply.Info)
		}
		return nil
	})
}
