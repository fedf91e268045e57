package server

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
)

// memberKeyStore gives a gateway its keys only while the node belongs to the cluster. A removed node exits when its
// registration is refused, which can be seconds after its start or its removal.
type memberKeyStore struct {
	*access.Vault
	agent *agent
	epoch *epochChecker
}

// GetKey precedes every other step of a request.
func (store memberKeyStore) GetKey(ctx context.Context, accessKey string) (access.Key, error) {
	// A node without a valid certificate cannot read the map with its removal.
	if store.agent.cluster.RPC.GetCredentials().IsRevoked() {
		return access.Key{}, store.agent.newMembershipError()
	}
	key, err := store.Vault.GetKey(ctx, accessKey)
	if err != nil {
		return key, err
	}
	if err := store.agent.requireMembership(ctx, store.agent.cluster); err != nil {
		return access.Key{}, err
	}
	if err := store.epoch.requireCurrentEpoch(ctx); err != nil {
		return access.Key{}, err
	}
	return key, nil
}

// mapSource is the part of a mapclient.Client that provides the map.
type mapSource interface {
	GetMap() *cluster.Map
	SyncMap(context.Context) (*cluster.Map, error)
}

// requireMembership needs no call once the node has a map that lists it.
func (node *agent) requireMembership(ctx context.Context, maps mapSource) error {
	// Only a map that is read after a registration must list the node, so this precedes the read.
	hasJoined := node.disk.GetIdentity().HasJoined
	self, exists := maps.GetMap().Nodes[node.info.ID]
	if !exists {
		clusterMap, err := maps.SyncMap(ctx)
		if err != nil {
			return errkind.Unavailable.Errorf("the gateway cannot read the cluster map: %w", err)
		}
		self, exists = clusterMap.Nodes[node.info.ID]
	}
	// A removed node soon leaves the map. So does a replaced one, which may register again.
	if self.Intent.IsRemoved || !exists && hasJoined {
		return node.newMembershipError()
	}
	return nil
}

func (node *agent) newMembershipError() error {
	return errkind.Unavailable.Errorf("node %s is not a member of the cluster", node.info.Name)
}
