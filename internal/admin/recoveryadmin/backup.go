package recoveryadmin

import (
	"context"
	"path/filepath"
	"slices"

	"restripe/internal/admin/backup"
	"restripe/internal/admin/deploy"
	"restripe/internal/base/keyring"
	"restripe/internal/cluster"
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
	masters, err := keyring.ReadMasterKeys(client.MasterKeyPath)
	if err != nil && !risks.MayLackMasterKey {
		return nil, err
	}
	options := backup.RestoreOptions{
		ClusterID: client.ClusterID, Seeds: client.Seeds, MasterKeys: masters, RestoreRisks: risks,
	}
	if options.DeployedAddresses, err = deploy.ListStorageAddresses(filepath.Dir(client.CredentialsFile)); err != nil {
		return nil, err
	}
	report, err := opened.Restore(ctx, client.Cluster.RPC, options)
	if err != nil {
		return nil, err
	}
	isActivation := func(entry cluster.Restriction) bool { return entry.Kind == cluster.MasterKeyActivation }
	err = client.WaitUntilReady(ctx, nil)
	if err != nil || !slices.ContainsFunc(report.RepeatedRestrictions, isActivation) {
		return report, err
	}
	// The backup may precede the cluster's first master key.
	return report, client.SealSecrets(ctx)
}
