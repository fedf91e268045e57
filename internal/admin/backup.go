package admin

import (
	"context"
	"time"

	"restripe/internal/admin/backup"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
)

// BackUpMetadata writes a backup into a new directory.
func (client *recoveryClient) BackUpMetadata(ctx context.Context, directory string) (*backup.Manifest, error) {
	return backup.Create(ctx, client.cluster, client.clusterID, directory)
}

// RestoreMetadata restores the backup in directory onto the seeds, and returns once every tablet serves.
func (client *recoveryClient) RestoreMetadata(
	ctx context.Context, directory string, risks backup.RestoreRisks,
) (*backup.RestoreReport, error) {
	opened, err := backup.Open(directory)
	if err != nil {
		return nil, err
	}
	if !risks.MayLackMasterKey {
		if err := opened.CheckMasterKeyFile(client.masterKeyPath); err != nil {
			return nil, err
		}
	}
	options := backup.RestoreOptions{ClusterID: client.clusterID, Seeds: client.seeds, RestoreRisks: risks}
	report, err := opened.Restore(ctx, client.cluster.RPC, options)
	if err != nil {
		return nil, err
	}
	return report, client.WaitUntilReady(ctx, nil)
}

// requireNoEarlierCluster keeps a new cluster from issuing the identifiers of one that has lost all of its seeds' disks.
func (client *configClient) requireNoEarlierCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout*time.Duration(len(client.seeds)))
	defer cancel()
	for _, address := range client.seeds {
		state, err := membership.InspectNode.Call(ctx, client.cluster.RPC, topology.Peer{Address: address}, metadata.Empty{})
		if err != nil {
			return err
		}
		if len(state.AnnouncedNodes) > 0 {
			return errkind.Conflict.Errorf("storage node %s belongs to this cluster, whose metadata is missing: use restripe metadata restore", state.AnnouncedNodes[0].Address)
		}
	}
	return nil
}
