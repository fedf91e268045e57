package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/devtools/workload"
)

// The root has other servers than the object tablet, so it keeps its record of the change.
func TestTabletThatHasLostAChangeOfMembersServesNoOldData(t *testing.T) {
	c := startRoleClusterWithRacks(t, 27, 3, "1h")
	members := c.waitForStatus("balancing has moved the object tablet off the root's servers", func(status admin.Status) bool {
		return status.IsHealthy && len(status.Tablets[0].Members) == 12 && len(status.Tablets[1].Members) == 12 &&
			!slices.ContainsFunc(status.Tablets[1].Members, func(name string) bool { return slices.Contains(status.Tablets[0].Members, name) })
	}).Tablets[1].Members
	// An empty object has no shard that garbage collection could free.
	kept, deleted := workload.NewObjects("kept/", []int64{mebibyte}), workload.NewObjects("deleted/", []int64{0})
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(t.Context(), slices.Concat(kept, deleted)) })
	drained, stale := members[0], members[1:]
	c.copyDisks(stale...)
	c.runAdminCommand("node", "drain", "--wait", drained)
	current := c.waitUntilUp().Tablets[1].Members
	c.retryWhileUnavailable(func() error { return c.client.DeleteObjects(t.Context(), deleted) })

	stopped := slices.Concat(current, []string{drained})
	c.killNodes(stopped...)
	c.revertDisks(stale...)
	c.startNodes(stale...)
	waitUntil(t, "the servers with old disks have a map", func() bool {
		return !slices.ContainsFunc(stale, func(name string) bool { return !strings.Contains(c.readLog(name), "registered with the cluster") })
	})
	status := c.waitForStatus("the root refuses the tablet's leader", func(status admin.Status) bool {
		return slices.ContainsFunc(status.Outages, func(outage string) bool {
			return strings.Contains(outage, "lineage") || strings.Contains(outage, "has lost the change of its members")
		})
	})
	// A gateway ignores a leader with an older membership until its first call has timed out.
	waitUntil(t, "a gateway reaches the leader", func() bool {
		err := c.client.VerifyObjects(t.Context(), deleted)
		require.Error(t, err, "the tablet serves a deleted object")
		return strings.Contains(err.Error(), "has lost the change of its members")
	})
	require.Error(t, c.client.DeleteObjects(t.Context(), kept), "the tablet acknowledges a write")
	require.Contains(t, fmt.Sprint(status.Outages), "take a new backup and restore it")
	require.Negative(t, status.MinFaultTolerance)

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runAdminCommand("metadata", "backup", backupDirectory)
	c.killNodes(slices.DeleteFunc(slices.Concat(c.metadataNames, c.gatewayNames), func(name string) bool { return c.processes[name] == nil })...)
	for _, name := range c.metadataNames {
		require.NoError(t, os.RemoveAll(filepath.Join(c.getPath(name, ""), "metadata")))
	}
	c.startNodes(slices.Concat(c.metadataNames, c.gatewayNames)...)
	c.runAdminCommand("metadata", "restore", backupDirectory)
	c.retryWhileUnavailable(func() error { return c.client.VerifyObjects(t.Context(), kept) })
}
