package server

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
)

// memberKeyStore gives a gateway its keys only while the node belongs to the cluster. A removed node exits when its
// registration is refused, which can be seconds after its start or its removal.
type memberKeyStore struct {
	*access.Cache
	agent *agent
}

// GetKey precedes every other step of a request.
func (store memberKeyStore) GetKey(ctx context.Context, accessKey string) (access.Key, error) {
	key, err := store.Cache.GetKey(ctx, accessKey)
	if err != nil {
		return key, err
	}
	if err := store.agent.requireMembership(ctx); err != nil {
		return access.Key{}, err
	}
	return key, nil
}

// requireMembership needs no call once the node has a map that lists it.
func (node *agent) requireMembership(ctx context.Context) error {
	self, exists := node.cluster.GetMap().Nodes[node.info.ID]
	if !exists {
		clusterMap, err := node.cluster.SyncMap(ctx)
		if err != nil {
			return errkind.Unavailable.Errorf("the gateway cannot read the cluster map: %w", err)
		}
		self, exists = clusterMap.Nodes[node.info.ID]
	}
	// A removed node soon leaves the map. So does a replaced one, which may register again.
	if self.Intent.IsRemoved || !exists && (node.identity.HasJoined || node.isRegistered.Load()) {
		return errkind.Unavailable.Errorf("node %s is not a member of the cluster", node.info.Name)
	}
	return nil
}
