package server

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// maxAnnouncedWitnessCount is the number of announced nodes, the latest ones, that a server without a map asks for
// their machines.
const maxAnnouncedWitnessCount = 64

// waitForFirstMap keeps a server from trusting the clock of its own machine after a restart. The map of a new cluster
// is empty.
func (node *process) waitForFirstMap(ctx context.Context) (*cluster.Map, error) {
	_, err := node.cluster.SyncMapToVersion(ctx, 1)
	if errors.Is(err, cluster.ErrNotInitialized) {
		err = nil
	}
	return node.cluster.GetMap(), err
}

func (node *process) listClockWitnesses(ctx context.Context) ([]topology.Peer, error) {
	clusterMap, err := node.waitForFirstMap(ctx)
	return clusterMap.ListClockWitnesses(), err
}

// listMachineWitnesses uses the map of the server's own replica while the root has no leader. Otherwise the machine that
// boots first would take itself for the only one.
func (node *process) listMachineWitnesses(
	ctx context.Context, includesAbsent bool,
) (map[clock.MachineID]topology.Peer, error) {
	ownHost := node.agent.info.GetHost()
	clusterMap, err := node.waitForFirstMap(ctx)
	if clusterMap.Version != 0 {
		return clusterMap.ListMachineWitnesses(includesAbsent, ownHost), err
	}
	found := node.findMachineWitnesses(context.WithoutCancel(ctx))
	node.restore.mutex.Lock()
	host := node.restore.host
	node.restore.mutex.Unlock()
	if clusterMap = node.cluster.GetMap(); clusterMap.Version == 0 && err != nil && host != nil {
		if !slices.Contains(host.ListTablets(), metadata.RootTablet) {
			return found, tablet.ErrUnknownMachines
		}
		storedMap, _ := mapstore.ReadStoredMap(host)
		clusterMap = cmp.Or(storedMap, clusterMap)
	}
	witnesses := clusterMap.ListMachineWitnesses(includesAbsent, ownHost)
	maps.Copy(witnesses, found)
	return witnesses, err
}

// findMachineWitnesses asks the nodes that are known without a map for their machines. It waits for at most
// witnessCallTimeout, and returns early once there is a map.
func (node *process) findMachineWitnesses(ctx context.Context) map[clock.MachineID]topology.Peer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer clock.StartRepeating(ctx, clock.TickInterval, func(context.Context) bool {
		if node.cluster.GetMap().Version != 0 {
			cancel()
		}
		return true
	})()
	announced := node.restore.announced.Keys()
	peers := slices.Concat(
		listSeedPeers(node.settings.Seeds), node.agent.rootFile.contentAtStart.Witnesses, announced[max(0,
			len(announced)-maxAnnouncedWitnessCount):])
	client := node.newRPCClient()
	defer client.Close()
	witnesses := map[clock.MachineID]topology.Peer{}
	for peer, reply := range callPeers(ctx, client, peers, liveness.ProbeNode, liveness.ProbeRequest{}) {
		witnesses[reply.Info.Machine] = topology.Peer{ID: reply.Info.ID, Address: peer.Address}
	}
	return witnesses
}
