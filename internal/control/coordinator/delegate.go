package coordinator

import (
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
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

// registerLivenessDelegate makes server relay the probes of links.
func registerLivenessDelegate(server *rpc.Server, client *mapclient.Client) {
	handleAsDelegate(server, client, probeLinkMethod, relayLinkProbe)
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

type delegate struct {
	peer topology.Peer
	hash uint64
}

func newDelegate(peer topology.Peer) delegate { return delegate{peer, xxh3.HashString(peer.Address)} }

// delegateSet is empty if the coordinator calls all nodes itself.
type delegateSet []delegate

// hasDelegates reports whether the cluster is too large for the root's leader to call every node itself.
func hasDelegates(clusterMap *cluster.Map) bool { return len(clusterMap.Nodes) > maxDirectNodeCount }

// listDelegates returns the metadata servers of a large cluster that are up and not suspect. If most are suspect, the
// fault is probably in this process, and all are returned, so that the others do not get the whole cluster.
func (m *monitor) listDelegates(clusterMap *cluster.Map) delegateSet {
	if !hasDelegates(clusterMap) {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var up, responsive delegateSet
	for _, node := range clusterMap.ListMetadataNodes() {
		if node.State != cluster.NodeUp {
			continue
		}
		up = append(up, newDelegate(node.GetPeer()))
		if m.isResponsive(node.GetPeer()) {
			responsive = append(responsive, newDelegate(node.GetPeer()))
		}
	}
	if 2*len(responsive) <= len(up) {
		return up
	}
	return responsive
}

// selectDelegates returns the two delegates with the highest affinity to node. The zero peer stands for the
// coordinator, which calls the metadata servers itself.
func (delegates delegateSet) selectDelegates(node cluster.Node) (primary, secondary topology.Peer) {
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

// callDelegate calls method on peer. For the zero peer it runs handler in this process.
func callDelegate[Request, Response any](
	ctx context.Context, client *mapclient.Client, peer topology.Peer, method rpc.Method[Request, Response],
	handler func(context.Context, *mapclient.Client, Request) (Response, error), request Request,
) (Response, error) {
	if peer == (topology.Peer{}) {
		return handler(ctx, client, request)
	}
	return method.Call(ctx, client.RPC, peer, request)
}

// nodeErrors holds the errors of those nodes of a request that had one, by address. Copies of a directory share an ID.
type nodeErrors map[string]*errkind.Encoded

// handleAsDelegate makes server serve the calls of callDelegate.
func handleAsDelegate[Request, Response any](
	server *rpc.Server, client *mapclient.Client, method rpc.Method[Request, Response],
	handler func(context.Context, *mapclient.Client, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (Response, error) {
		return handler(ctx, client, request)
	})
}
