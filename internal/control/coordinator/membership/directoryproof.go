package membership

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage"
)

// GetStoredKey is served by every node from level 5 on, to metadata servers. It returns the ShardAccessKey of the
// node's cluster.ProtectionRecord.
const GetStoredKey rpc.Method[metadata.Empty, storage.AccessKey] = "node.GetStoredKey"

// requireDirectory lets a storage certificate take the ID of a node with another name and address only if it has that
// node's directory, as after a renumbering or an exchange of disks. An ID is no secret, but the key in the directory is.
func (r *Registrar) requireDirectory(ctx context.Context, clusterMap *cluster.Map, candidate applicant) error {
	recorded, exists := clusterMap.Nodes[candidate.ID]
	if !exists || candidate.CertificateName == "" || candidate.CertificateName == recorded.Name ||
		candidate.Address == recorded.Address || clusterMap.FormatVersion < release.Level5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, liveness.ProbeTimeout)
	defer cancel()
	key, err := GetStoredKey.Call(ctx, r.root.Client.RPC, candidate.Peer, metadata.Empty{})
	if err != nil {
		return errkind.Unavailable.Errorf("the coordinator cannot reach this node at its address: %w", err)
	}
	if key != clusterMap.ShardAccessKey.DeriveNodeKey(candidate.ID) {
		return errkind.Invalid.Errorf("node %s has the ID of %s, but not its key: start it once with that name or at %s, "+
			"or empty its directory to join as a new node", candidate.CertificateName, recorded.Name, recorded.Address)
	}
	return nil
}
