package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/keyadmin"
	"restripe/internal/base/keyring"
	"restripe/internal/config"
)

func TestRestoreGivesNoAccessBack(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "1")
	keys := map[string]customerKey{}
	for _, customer := range []string{"revoked", "reduced", "suspended", "resumed", "unchanged"} {
		keys[customer] = cluster.createKey(customer, "--rights", "all")
		require.NoError(t, keys[customer].gateways[0].MakeBucket(t.Context(), customer, minio.MakeBucketOptions{}))
	}
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	cluster.runAdminCommand("metadata", "backup", backupDirectory)
	cluster.runAdminCommand("encryption", "add-master-key")
	activated := decodeJSON[keyadmin.EncryptionStatus](t, cluster.runAdminCommand("encryption", "activate", "--json"))
	cluster.runAdminCommand("key", "grant", keys["reduced"].AccessKey, "--bucket", "reduced", "--rights", "write")
	cluster.runAdminCommand("customer", "suspend", "suspended")
	cluster.runAdminCommand("customer", "suspend", "resumed")
	cluster.runAdminCommand("customer", "resume", "resumed")
	cluster.runAdminCommand("key", "revoke", keys["revoked"].AccessKey)

	masterKeyPath := filepath.Join(cluster.directory, "credentials", config.MasterKeyFileName)
	masters, err := keyring.ReadMasterKeys(masterKeyPath)
	require.NoError(t, err)
	// The second restore finds the restrictions only if the first has passed them on.
	for range 2 {
		cluster.wipeMetadata()
		require.NoError(t, config.WriteMasterKeys(masterKeyPath, masters[:1]))
		requireFailure(t, cluster.newAdminCommand("metadata", "restore", backupDirectory), "activated after the backup")
		require.NoError(t, config.WriteMasterKeys(masterKeyPath, masters))
		report := cluster.restoreMetadata(backupDirectory)
		require.Len(t, report.RepeatedRestrictions, 4)
		require.False(t, report.MayLackRestrictions)
		require.Empty(t, report.InactiveMasterKey)
		checkUsageNamesRollback(t, cluster, report.BackupTime)

		require.NoError(t, config.WriteMasterKeys(masterKeyPath, masters[1:]))
		status := decodeJSON[keyadmin.EncryptionStatus](t, cluster.runAdminCommand("encryption", "status", "--json"))
		require.Equal(t, activated.MasterKey, status.MasterKey)
		require.Empty(t, status.LostMasterKeys)
		for customer, expectedCode := range map[string]string{
			"revoked": "InvalidAccessKeyId", "reduced": "AccessDenied", "suspended": "AccessDenied",
			"resumed": "", "unchanged": "",
		} {
			_, err := keys[customer].gateways[0].ListObjectsV2(customer, "", "", "", "", 1)
			require.Equal(t, expectedCode == "", err == nil, "%s: %v", customer, err)
			require.Equal(t, expectedCode, minio.ToErrorResponse(err).Code, customer)
		}
	}
}

func TestQuarantineKeepsStorageNodes(t *testing.T) {
	c := startRoleCluster(t, 1, "1h")
	name, _ := c.putObjectsOnGateway()
	backupDirectory, seed := filepath.Join(t.TempDir(), "backup"), c.metadataNames[0]
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(append([]string{seed}, c.gatewayNames...)...)
	c.replaceDisks(seed)
	c.startNodes(append([]string{seed}, c.gatewayNames...)...)
	c.runAdminCommand("metadata", "restore", backupDirectory)
	c.runAdminCommand("wait", "healthy")
	c.runAdminCommand("node", "drain", name, "--wait")
	requireFailure(t, c.newAdminCommand("node", "remove", name), "may hold quarantined files")
	c.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	c.runAdminCommand("node", "remove", name)
}

// F808.
func checkUsageNamesRollback(t *testing.T, cluster *testCluster, backupTime time.Time) {
	output, message, err := captureOutput(cluster.newAdminCommand("usage", "--json"))
	require.NoError(t, err)
	require.Contains(t, message, "lacks the requests, ingress and egress")
	rollbacks := decodeJSON[customeradmin.UsageReport](t, output).Rollbacks
	require.Len(t, rollbacks, 1)
	require.WithinDuration(t, backupTime, rollbacks[0].BackupTime, time.Second)
	require.WithinRange(t, rollbacks[0].RestoredAt, backupTime, time.Now().Add(time.Minute))
}
