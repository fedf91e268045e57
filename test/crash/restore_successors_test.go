package crash

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/adminconn"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/metadata"
)

func (c *testCluster) waitUntilRecordsStored() {
	c.waitUntil("every node that is up has its protection record", func() string {
		pendingIDs, err := adminconn.CallRoot(c.ctx, c.admin.Conn, protection.ListPendingNodes, metadata.Empty{})
		if err != nil {
			return err.Error()
		}
		for _, id := range pendingIDs {
			if node := c.syncMap().Nodes[id]; node.State == cluster.NodeUp {
				return "node " + node.Name
			}
		}
		return ""
	})
}

// F1260, F1264: the count of absent later nodes must not depend on the restores that have preceded.
func TestRepeatedRestoresCountExactlyTheAbsentLaterNodes(t *testing.T) {
	options := newSpareNodeOptions()
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, slices.Concat(c.metadataNodes, c.storageNodes[:15]))
	directory, later := c.backUpMetadata(), c.storageNodes[15:]
	c.startNodes(later...)
	c.waitUntilRecordsStored()
	c.wipeMetadata()
	c.stopNodes(later...)
	require.Len(t, c.restoreWithMissingNodes(directory, len(later)).MissingNodes, len(later))

	c.startNodes(later...)
	c.waitUntilRecordsStored()
	c.wipeMetadata()
	c.stopNodes(later[0])
	require.Len(t, c.restoreMetadata(directory).MissingNodes, 1)
}
