package server

import (
	"context"
	"errors"

	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator"
)

// listClockWitnesses waits for the first map, so that the only member of a tablet does not trust its own clock after a restart.
func (node *process) listClockWitnesses(ctx context.Context) ([]topology.Peer, error) {
	clusterMap, err := node.cluster.SyncMapToVersion(ctx, 1)
	if errors.Is(err, coordinator.ErrNotInitialized) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return clusterMap.ListClockWitnesses(), nil
}
