package server

import (
	"context"
	"errors"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
)

// waitForFirstMap keeps a server from trusting the clock of its own machine after a restart. The map of a new cluster is empty.
func (node *process) waitForFirstMap(ctx context.Context) (*cluster.Map, error) {
	_, err := node.cluster.SyncMapToVersion(ctx, 1)
	if errors.Is(err, coordinator.ErrNotInitialized) {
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
	return clusterMap.ListMachineWitnesses(), err
}
