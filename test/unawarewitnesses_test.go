package test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
)

// This is TestEightFormerMembersFormNoSecondRoot, except that all storage nodes miss the change of members.
func TestFormerMembersFormNoSecondRootAmongUnawareWitnesses(t *testing.T) {
	c := startRoleCluster(t, 17, "1h")
	members := c.waitUntilUp().Tablets[0].Members
	c.waitUntilRootFilesList(members, c.storageNames)
	absent, stale := members[:5], members[5:8]
	c.copyDisks(stale...)
	c.killNodes(slices.Concat(absent, c.storageNames)...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForStatus("the root has replaced the absent members", func(status admin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool { return slices.Contains(absent, name) })
	})
	c.killAllNodes()
	c.revertDisks(stale...)

	c.startNodes(slices.Concat(c.storageNames, members[:8])...)
	c.requireNoRootLeader(members[:8], 15*time.Second)
	for _, name := range c.storageNames {
		require.NotContains(t, c.readLog(name), "registered with the cluster", name)
	}
}

// startFormerCluster restores a cluster without missedNodeCount storage nodes, and deletes the returned objects. Then only
// those nodes run, with the metadata servers and gateways from before the restore. The cluster also has objects of otherSizes.
func startFormerCluster(t *testing.T, missedNodeCount int, otherSizes ...int64) (*roleCluster, []workload.Object) {
	c := startRoleCluster(t, 1, "1h")
	// An empty object needs no storage node.
	objects, former := workload.NewObjects("empty/", []int64{0}), slices.Concat(c.metadataNames, c.gatewayNames)
	c.retryWhileUnavailable(func() error {
		return c.client.PutObjects(t.Context(), slices.Concat(objects, workload.NewObjects("other/", otherSizes)))
	})
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.copyDisks(former...)
	c.killNodes(slices.Concat(former, c.storageNames[:missedNodeCount])...)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(c.metadataNames[0], ""), "metadata")))
	c.startNodes(former...)
	c.runAdminCommand("metadata", "restore", backupDirectory, "--max-missing-nodes", strconv.Itoa(missedNodeCount))
	c.retryWhileUnavailable(func() error { return c.client.DeleteObjects(t.Context(), objects) })

	c.killAllNodes()
	c.revertDisks(former...)
	c.startNodes(slices.Concat(former, c.storageNames[:missedNodeCount])...)
	return c, objects
}

func TestIsolatedFormerClusterServesNothingAfterARestore(t *testing.T) {
	c, objects := startFormerCluster(t, 3)
	c.requireRefusal(objects, "only 6 of 12 witnesses answer")
	c.runAdminCommand("node", "declare-lost", "--risk-losing-writes", c.nodes[c.storageNames[3]].Address)
	c.requireRefusal(objects, "only 3 storage nodes answer")
}

func TestFormerClusterWithAnUndecodableVolumeServesNothingAfterARestore(t *testing.T) {
	c, objects := startFormerCluster(t, 4, 8*mebibyte)
	c.requireRefusal(objects, "only 4 storage nodes are up, which cannot decode all volumes")
}

// requireRefusal reads the deleted objects until the error contains expected. No read may succeed.
func (c *roleCluster) requireRefusal(objects []workload.Object, expected string) {
	t := c.t
	for deadline := time.Now().Add(commandTimeout); ; time.Sleep(pollInterval) {
		err := c.client.VerifyObjects(t.Context(), objects)
		require.Error(t, err, "the former cluster serves an object that the restored one has deleted")
		if strings.Contains(err.Error(), expected) {
			return
		}
		require.True(t, time.Now().Before(deadline), "unexpected error: %v", err)
	}
}
