package liveness

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/rpc"
)

// In a large cluster the coordinator reaches most nodes only through a delegate: the metadata server with the
// highest affinity to the node. The choice does not depend on the root's leader, so a failover opens no
// connection to those nodes. A delegate collects evidence and decides nothing.

// maxDirectNodeCount is the size of the largest cluster that needs no delegates.
const maxDirectNodeCount = 64

const probeLinkMethod rpc.Method[linkRequest, bool] = "coordinator.ProbeLink"

type linkRequest struct{ Caller, Callee topology.Peer }

// RegisterDelegateHandlers makes server relay the probes of links.
func RegisterDelegateHandlers(server *rpc.Server, client *mapclient.Client) {
	HandleAsDelegate(server, client, probeLinkMethod, relayLinkProbe)
}

func relayLinkProbe(ctx context.Context, client *mapclient.Client, request linkRequest) (bool, error) {
	return ProbePeer.Call(ctx, client.RPC, request.Caller, request.Callee)
}

// getAffinity is the rendezvous hash of two address hashes.
func getAffinity(nodeHash, serverHash uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := (nodeHash ^ serverHash) * multiplier
	return (mixed ^ mixed>>32) * multiplier
}

// RankSeeds returns seeds by falling affinity to the node at address, so its delegate comes first.
func RankSeeds(address string, seeds []string) []string {
	nodeHash := xxh3.HashString(address)
	return slices.SortedFunc(slices.Values(seeds), func(a, b string) int {
		return cmp.Compare(getAffinity(nodeHash, xxh3.HashString(b)), getAffinity(nodeHash, xxh3.HashString(a)))
	})
}

// Delegate is a metadata server that calls nodes for the root's leader.
type Delegate struct {
	peer topology.Peer
	hash uint64
}

// NewDelegate returns the delegate that runs on peer.
func NewDelegate(peer topology.Peer) Delegate { return Delegate{peer, xxh3.HashString(peer.Address)} }

// Delegates is empty if the coordinator calls all nodes itself.
type Delegates []Delegate

// HasDelegates reports whether the cluster is too large for the root's leader to call every node itself.
func HasDelegates(clusterMap *cluster.Map) bool { return len(clusterMap.Nodes) > maxDirectNodeCount }

// ListDelegates returns the metadata servers of a large cluster that are up and not suspect. If most are suspect, the
// fault is probably in this process, and all are returned, so that the others do not get the whole cluster.
func (m *Monitor) ListDelegates(clusterMap *cluster.Map) Delegates {
	if !HasDelegates(clusterMap) {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var up, responsive Delegates
	for _, node := range clusterMap.ListMetadataNodes() {
		if node.State != cluster.NodeUp {
			continue
		}
		up = append(up, NewDelegate(node.GetPeer()))
		if m.isResponsive(node.GetPeer()) {
			responsive = append(responsive, NewDelegate(node.GetPeer()))
		}
	}
	if 2*len(responsive) <= len(up) {
		return up
	}
	return responsive
}

// SelectDelegates returns the two delegates with the highest affinity to node. The zero peer stands for the
// coordinator, which calls the metadata servers itself.
func (delegates Delegates) SelectDelegates(node cluster.Node) (primary, secondary topology.Peer) {
	if node.HasRole(config.RoleMetadata) {
		return primary, secondary
	}
	nodeHash := xxh3.HashString(node.Address)
	var highest, secondHighest uint64
	for _, candidate := range delegates {
		if affinity := getAffinity(nodeHash, candidate.hash); affinity >= highest {
			primary, highest, secondary, secondHighest = candidate.peer, affinity, primary, highest
		} else if affinity >= secondHighest {
			secondary, secondHighest = candidate.peer, affinity
		}
	}
	return primary, secondary
}

// CallDelegate calls method on peer. For the zero peer it runs handler in this process.
func CallDelegate[Request, Response any](
	ctx context.Context, client *mapclient.Client, peer topology.Peer, method rpc.Method[Request, Response],
	handler func(context.Context, *mapclient.Client, Request) (Response, error), request Request,
) (Response, error) {
	if peer == (topology.Peer{}) {
		return handler(ctx, client, request)
	}
	return method.Call(ctx, client.RPC, peer, request)
}

// HandleAsDelegate makes server serve the calls of CallDelegate.
func HandleAsDelegate[Request, Response any](
	server *rpc.Server, client *mapclient.Client, method rpc.Method[Request, Response],
	handler func(context.Context, *mapclient.Client, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (Response, error) {
		return handler(ctx, client, request)
	})
}

// ListOtherServers returns the metadata servers that are responsive, except this one: those that are up, and then the
// excluded ones.
func (m *Monitor) ListOtherServers(clusterMap *cluster.Map) []topology.Peer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var up, excluded []topology.Peer
	for _, node := range clusterMap.ListMetadataNodes() {
		switch {
		case node.ID == m.root.Leader.GetNodeID():
		case node.State == cluster.NodeUp && m.isResponsive(node.GetPeer()):
			up = append(up, node.GetPeer())
		case node.IsExcluded() && m.isResponsive(node.GetPeer()):
			excluded = append(excluded, node.GetPeer())
		}
	}
	return append(up, excluded...)
}
