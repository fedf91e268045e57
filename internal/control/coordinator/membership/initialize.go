package membership

import (
	"cmp"
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Initialize creates a cluster.
const Initialize tablet.Method[InitializeRequest, metadata.Empty] = "coordinator.Initialize"

// InitializeRequest writes the first cluster map. A repeat with the same keys succeeds and changes nothing.
type InitializeRequest struct {
	Settings metadata.Settings
	FirstKey access.Key
	// Ring is empty for a cluster without a master key.
	Ring keyring.Ring
	// Nodes are registered at once, so that the first tablets are spread over all of them.
	Nodes []cluster.NodeInfo
}

func initializeCluster(
	ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request InitializeRequest,
) (metadata.Empty, error) {
	writeFirstMap := func(transaction *tablet.Transaction) error {
		if err := refuseInterruptedRestore(leader, transaction); err != nil {
			return err
		}
		if isRepeat, err := access.HasKeyPair(transaction, request.FirstKey); isRepeat || err != nil {
			return err
		}
		if _, exists, err := mapstore.ReadConfig(transaction); exists || err != nil {
			return cmp.Or(err, errkind.Conflict.Errorf(
				"the cluster is already initialized, and this run has stored no S3 key: `restripe key create` adds one"))
		}
		request.FirstKey.CreatedAt = transaction.GetTime()
		if err := access.PutFirstKey(transaction, request.FirstKey, request.Ring); err != nil {
			return err
		}
		if err := registerCertificate(transaction, tablet.GetAuditedCaller(ctx)); err != nil {
			return err
		}
		return mapstore.ApplyEdit(&cluster.Map{}, transaction, func(editor mapstore.Editor) error {
			editor.PutConfigWithWindow(cluster.Config{
				FormatVersion: selectInitialLevel(request.Nodes), Settings: request.Settings,
				InitializationID: cluster.NewInitializationID(),
			})
			seeds := make([]cluster.Node, len(request.Nodes))
			for index, info := range request.Nodes {
				seeds[index] = cluster.Node{NodeInfo: info, State: cluster.NodeUp, Epoch: 1}
				editor.PutNode(seeds[index])
			}
			if err := checkSeedRacks(seeds); err != nil {
				return err
			}
			return request.Settings.Validate()
		})
	}
	return tablet.Update(ctx, leader, id, mapstore.LockKey, func(
		transaction *tablet.Transaction,
	) (metadata.Empty, error) {
		return metadata.Empty{}, writeFirstMap(transaction)
	})
}

// selectInitialLevel returns the highest level that this binary and all of nodes support.
func selectInitialLevel(nodes []cluster.NodeInfo) release.Level {
	level := release.MaxLevel
	for _, node := range nodes {
		level = min(level, node.Release.MaxLevel)
	}
	return max(level, release.MinLevel)
}
