package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Three racks survive the loss of one at 6+3, and not at 12+3.
func TestOnlyTheFailureDomainSettingLowersTheTolerance(t *testing.T) {
	cluster := startCluster(t, "--nodes", "15", "--racks", "3", "--tablets", "1")
	getDomain := func() string {
		return decodeJSON[map[string]string](t, cluster.runAdminCommand("settings", "--json"))["failure_domain"]
	}
	objects := cluster.putObjects("objects/", []int64{3 * mebibyte})
	require.Equal(t, "rack", getDomain())
	cluster.requireCommandFailure("convert --to 12+3 --all", "restripe settings --failure-domain node")
	cluster.requireCommandFailure("settings --failure-domain room", "room")

	cluster.runAdminCommand("settings", "--failure-domain", "node")
	require.Equal(t, "node", getDomain())
	require.Contains(t, cluster.runAdminCommand("status"), "the failure domain has been lowered to node")
	cluster.runAdminCommand("convert", "--to", "12+3", "--all", "--wait")
	cluster.requireCommandFailure("settings --failure-domain rack", "too few racks")
	require.Equal(t, "node", getDomain())

	cluster.runAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	waitUntil(t, "the split has raised the failure domain", func() bool { return getDomain() == "rack" })
	cluster.verifyObjects(objects)
}
