package crash

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
)

// breakOutgoingLinks restarts isolated with an IPv6 source address, which reaches no other node. It still answers calls.
// It returns once the failed calls to callee have put the node into the expected state.
func (c *testCluster) breakOutgoingLinks(isolated, callee *testNode, expected cluster.NodeState) {
	c.stopNodes(isolated)
	isolated.settings.SourceAddress = "::1"
	c.startNodes(isolated)
	credentials, err := rpc.LoadCredentials(c.metadataNodes[0].settings.CredentialsFile)
	require.NoError(c.t, err)
	metadataClient := rpc.NewClient(credentials, &rpc.Meter{})
	defer metadataClient.Close()
	c.waitUntil("the failed calls of a node have excluded it", func() string {
		record := c.getNodeRecord(isolated)
		_, err := coordinator.ProbePeer.Call(c.ctx, metadataClient, record.GetPeer(), c.getNodeRecord(callee).GetPeer())
		if record.State != expected || record.DownReason != cluster.BrokenLink {
			return fmt.Sprintf("state %s, reason %v, error %v", record.State, record.DownReason, err)
		}
		return ""
	})
}

func TestRepairReadsFromAnExcludedNodeBesideThreeLosses(t *testing.T) {
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.rackCount, options.settings.TabletCount, options.settings.RepairDelay = 25, 5, 1, time.Hour
	c := startCluster(t, options)
	objects, volume, _ := c.putSealedRow()
	nodes := c.listSlotNodes(volume, 0, 1, 2, 3, 4, 5)
	otherRackIndex := 3 + slices.IndexFunc(nodes[3:], func(node *testNode) bool { return node.settings.Rack != nodes[1].settings.Rack })
	c.stopNodes(nodes[1], nodes[2], nodes[otherRackIndex])
	c.breakOutgoingLinks(nodes[0], c.metadataNodes[0], cluster.NodeDown)
	c.settings.RepairDelay = 0
	require.NoError(t, c.admin.UpdateSettings(c.ctx, c.settings))
	c.waitUntil("the lost slots are rebuilt", func() string {
		clusterMap, current := c.syncMap(), c.getVolume(volume.ID)
		for _, entry := range current.Shards {
			if !clusterMap.IsShardHealthy(entry) || len(current.UndecodableBlocks) > 0 {
				return fmt.Sprint(c.getStatus().Problems)
			}
		}
		return ""
	})
	require.Equal(t, cluster.BrokenLink, c.getNodeRecord(nodes[0]).DownReason)
	c.stopNodes(nodes[0])
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
