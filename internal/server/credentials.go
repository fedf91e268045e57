package server

import (
	"context"

	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage"
)

func (node *process) startCredentialTasks(ctx context.Context) {
	credentials := node.cluster.RPC.GetCredentials()
	membership.DescribeCredentials.Handle(node.server, func(context.Context, metadata.Empty) (rpc.Description, error) {
		return credentials.Describe(), nil
	})
	membership.GetStoredKey.Handle(node.server, func(context.Context, metadata.Empty) (storage.AccessKey, error) {
		return node.agent.protection.getRecord().ShardAccessKey, nil
	})
	node.startTask(ctx, func(ctx context.Context) { credentials.WatchFile(ctx, node.settings.CredentialsFile) })
	node.startTask(ctx, node.cluster.ApplyRevocations)
}

// syncMapUnlessRevoked succeeds on a revoked node, which refuses S3 requests whatever its map says.
func (node *agent) syncMapUnlessRevoked(ctx context.Context) error {
	credentials := node.cluster.RPC.GetCredentials()
	err := credentials.RunUntilRevoked(ctx, func(ctx context.Context) error {
		_, err := node.cluster.SyncMap(ctx)
		return err
	})
	if credentials.IsRevoked() {
		return nil
	}
	return err
}

// registerUnlessRevoked turns the revocation of the node's certificate into a final refusal.
func (node *agent) registerUnlessRevoked(ctx context.Context, state *registration) error {
	credentials := node.cluster.RPC.GetCredentials()
	err := credentials.RunUntilRevoked(ctx, func(ctx context.Context) error { return node.registerNode(ctx, state) })
	if !credentials.IsRevoked() {
		return credentials.ExplainOutage(err)
	}
	return membership.ErrNodeRemoved.Errorf(
		"node %s has been removed from the cluster, or its certificate %s revoked: "+
			"run `restripe credentials reissue` on its file, and after a removal empty its directory to join as a "+
			"new node",
		node.info.Name, credentials.GetSerial())
}
