package server

import (
	"context"
	"errors"
	"maps"
	"slices"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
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

func (node *process) listMachineWitnesses(ctx context.Context) (map[clock.MachineID]topology.Peer, error) {
	clusterMap, err := node.waitForFirstMap(ctx)
	if clusterMap.Version != 0 {
		return clusterMap.ListMachineWitnesses(), err
	}
	witnesses := node.findMachineWitnesses(context.WithoutCancel(ctx))
	maps.Copy(witnesses, node.cluster.GetMap().ListMachineWitnesses())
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
