package crash

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

func TestFullMetadataServerDoesNotBlockOtherLearners(t *testing.T) {
	c := startSoleVoterCluster(t)
	first, full, spare := c.metadataNodes[1], c.metadataNodes[2], c.metadataNodes[3]
	// The disk fills when the first snapshot arrives, so the server is already a learner.
	full.fillMetadataDiskAtFirstSnapshot()
	defer func() {
		full.setMetadataInjector(nil)
		full.metadataCapacityBytes.Store(0)
		// A server that stops while it waits for space exits with an error.
		_ = full.stopServer()
	}()
	c.startNodes(full)
	c.startNodes(spare)
	expected := cluster.SortPeers([]topology.Peer{c.getNodeRecord(first).GetPeer(), c.getNodeRecord(spare).GetPeer()})
	c.waitForVoterCount(len(expected))
	c.waitUntil("the full server is no member", func() string {
		for _, entry := range c.syncMap().Tablets {
			if !slices.Equal(entry.Members, expected) {
				return fmt.Sprintf("%+v", entry)
			}
		}
		return ""
	})

	full.setMetadataInjector(nil)
	full.metadataCapacityBytes.Store(1 << 30)
	c.waitForVoterCount(3)
	require.False(t, full.hasExited())
}

func (node *testNode) fillMetadataDiskAtFirstSnapshot() {
	var temporaryFileCount atomic.Int32
	node.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		// The first temporary file holds Pebble's options.
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") && temporaryFileCount.Add(1) > 1 {
			node.metadataCapacityBytes.Store(1)
		}
		return nil
	})
}
