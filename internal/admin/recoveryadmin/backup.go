package recoveryadmin

import (
	"context"

	"restripe/internal/admin/backup"
)

// BackUpMetadata writes a backup into a new directory.
func (client *Client) BackUpMetadata(ctx context.Context, directory string) (*backup.Manifest, error) {
	return backup.Create(ctx, client.Cluster, client.ClusterID, directory)
}

// RestoreMetadata restores the backup in directory onto the seeds, and returns once every tablet serves.
func (client *Client) RestoreMetadata(
	ctx context.Context, directory string, risks backup.RestoreRisks,
) (*backup.RestoreReport, error) {
	opened, err := backup.Open(directory)
	if err != nil {
		return nil, err
	}
	if !risks.MayLackMasterKey {
		if err := opened.CheckMasterKeyFile(client.MasterKeyPath); err != nil {
			return nil, err
		}
	}
	options := backup.RestoreOptions{ClusterID: client.ClusterID, Seeds: client.Seeds, RestoreRisks: risks}
	report, err := opened.Restore(ctx, client.Cluster.RPC, options)
	if err != nil {
		return nil, err
	}
	return report, client.WaitUntilReady(ctx, nil)
}
