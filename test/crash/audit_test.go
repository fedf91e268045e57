package crash

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/backup"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/audit"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func (c *testCluster) listAuditedMethods() (methods []string) {
	c.t.Helper()
	report, err := c.admin.ListAuditEvents(c.ctx, audit.Query{})
	require.NoError(c.t, err)
	for _, event := range report.Events {
		methods = append(methods, event.Method)
	}
	return methods
}

func TestAuditLogRecordsChangesAndSurvivesRestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	const secretKey = "a-secret-of-the-customer"
	grant := access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights}
	request := admin.KeyRequest{AccessKey: "AUDITED", SecretKey: secretKey, Customer: "acme", Grant: grant}
	_, err := c.admin.CreateKey(c.ctx, request)
	require.NoError(t, err)
	_, err = c.admin.CreateKey(c.ctx, request)
	require.ErrorContains(t, err, "already exists")
	_, err = c.admin.ChangeSettings(c.ctx, func(settings *metadata.Settings) error {
		settings.RepairDelay += time.Minute
		return nil
	})
	require.NoError(t, err)
	c.putObjects("objects/", []int64{1})
	_, err = c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	_, err = c.admin.ListKeys(c.ctx, "")
	require.NoError(t, err)
	directory := c.backUpMetadata()
	expected := []string{"coordinator.Initialize", "access.CreateKey", "coordinator.UpdateSettings", "tablet.export"}
	require.Equal(t, expected, c.listAuditedMethods())

	report, err := c.admin.ListAuditEvents(c.ctx, audit.Query{})
	require.NoError(t, err)
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.NotContains(t, string(encoded), secretKey)
	created := report.Events[1]
	require.Equal(t, "admin", created.Caller)
	require.Contains(t, string(created.Arguments), `"access_key":"AUDITED"`)
	require.WithinDuration(t, time.Now(), created.Time, testTimeout)

	c.wipeMetadata()
	c.startMetadataServers()
	_, err = c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
	require.NoError(t, err)
	require.Equal(t, append(expected, "coordinator.FinishRestore"), c.listAuditedMethods())
}
