package crash

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// waitUntilAnnounced returns once a metadata server has heard of node, so that a restore finds it.
func (c *testCluster) waitUntilAnnounced(node *testNode) {
	c.t.Helper()
	c.waitUntil("node "+node.settings.Name+" is announced", func() string {
		for _, seed := range c.metadataNodes {
			state, err := coordinator.InspectNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: seed.settings.Address}, metadata.Empty{})
			if err == nil && slices.ContainsFunc(state.AnnouncedNodes, func(peer topology.Peer) bool { return peer.Address == node.settings.Address }) {
				return ""
			}
		}
		return "no seed lists " + node.settings.Address
	})
}

// F297: the restored cluster refuses a removed node, so no volume may list its stale files.
func TestRestoreIgnoresNodeThatWasRemovedBeforeTheBackup(t *testing.T) {
	c := startCluster(t, newSpareNodeOptions())
	objects := c.putObjects("large/", []int64{rowSize})
	_, holders := c.locateRowHolders(objects[0])
	removed := holders[0]
	c.waitUntil("the node knows that it has joined", func() string {
		reply, err := coordinator.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: removed.settings.Address}, coordinator.ProbeRequest{})
		if err != nil || !reply.HasJoined {
			return fmt.Sprintf("HasJoined is false, error %v", err)
		}
		return ""
	})
	c.stopNodes(removed)
	c.waitUntil("the node is down", func() string {
		if c.getNodeRecord(removed).State == cluster.NodeUp {
			return "up"
		}
		return ""
	})
	require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(removed), true, false))
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	directory := c.backUpMetadata()

	c.wipeMetadata()
	c.startMetadataServers()
	// The seeds would refuse the revoked certificate, and the restore would never see the node.
	_, err := c.admin.ReissueCredentials(c.ctx, "", removed.settings.CredentialsFile)
	require.NoError(t, err)
	removed.startServer()
	// The server exits with coordinator.ErrNodeRemoved if it registers before the stop.
	defer func() { _ = removed.stopServer() }()
	c.waitUntilAnnounced(removed)
	report, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
	require.NoError(t, err)
	require.Equal(t, len(c.listNodes())-1, report.NodeCount)
	require.Empty(t, report.MissingNodes)
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// F293: the last step of a restore registers every reached node, and fails for the second node with a name.
func TestRestoreRefusesDuplicateNamesBeforeItClaimsTheMetadataServers(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	directory, renamed := c.backUpMetadata(), c.storageNodes[1]
	originalName := renamed.settings.Name
	c.wipeMetadata()
	c.startMetadataServers()
	restartWithName := func(name string) {
		c.stopNodes(renamed)
		renamed.settings.Name = name
		renamed.startServer()
		c.waitUntil("the renamed node answers", func() string {
			if _, err := coordinator.InspectNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: renamed.settings.Address}, metadata.Empty{}); err != nil {
				return err.Error()
			}
			return ""
		})
	}
	restartWithName(c.storageNodes[0].settings.Name)
	_, err := c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{MaxMissingNodeCount: 3})
	require.ErrorContains(t, err, "have the same name")

	restartWithName(originalName)
	_, err = c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{MaxMissingNodeCount: 3})
	require.NoError(t, err)
}
