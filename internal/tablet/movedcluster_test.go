package tablet

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/topology"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/routing"
)

func TestColdStartAtNewAddressesDoesNotWaitForEmptiedServers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 10, 10, HostOptions{})
	c.incrementRange("key", 1, 1)
	c.waitForCurrentMembers()
	c.crashNodes(c.nodes...)
	var seeds []topology.Peer
	for index, node := range c.nodes {
		if index >= 8 {
			node.disk, node.peer.ID = vfs.NewCrashableMem(), node.peer.ID+100
		}
		node.endpoint = rpctest.StartEndpoint(t, c.credentials, topology.Peer{ID: node.peer.ID, Address: newLoopbackAddress()})
		node.peer, seeds = node.endpoint.Peer, append(seeds, node.endpoint.Peer)
	}
	c.options.ListAddresses = func(id topology.NodeID) []string {
		if index := slices.IndexFunc(seeds, func(seed topology.Peer) bool { return seed.ID == id }); index >= 0 {
			return []string{seeds[index].Address}
		}
		return nil
	}
	for _, node := range c.nodes {
		c.startHost(node)
	}
	c.waitForLeader()
	c.router = routing.NewRouter(c.client, func(ID) []topology.Peer { return seeds })
	c.incrementRange("key", 2, 2)
}
