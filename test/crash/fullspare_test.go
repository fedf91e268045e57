package crash

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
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

// growTabletsToVoterCount gives the metadata disks a known size, without which a tablet keeps its base voter count.
func (c *testCluster) growTabletsToVoterCount(voterCount int) {
	for _, node := range c.metadataNodes {
		node.metadataCapacityBytes.Store(1 << 30)
	}
	c.waitForVoterCount(voterCount)
}

// A tablet has up to 12 voters, so 14 servers are the fewest that can replace both.
func TestLostVoterIsReplacedBesideAFullServer(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	options.storageNodeCount, options.rackCount, options.extraMetadataCount = 9, 7, 14-metadataNodeCount
	options.settings.RepairDelay, options.settings.TabletCount = time.Second, 4
	c := startCluster(t, options)
	c.growTabletsToVoterCount(12)
	objects := c.putObjects("objects/", smallSizes[:10])
	// Tablet 1 must choose between its two spares, of which one is full.
	isVoter := func(node *testNode) bool { return c.syncMap().Tablets[1].HasMember(c.getNodeRecord(node).ID) }
	candidates := c.metadataNodes[1:]
	spareIndex := slices.IndexFunc(candidates, func(node *testNode) bool { return !isVoter(node) })
	// The balancing may have added a learner.
	full := candidates[max(0, spareIndex)]
	lost := candidates[slices.IndexFunc(candidates, func(node *testNode) bool { return node != full && isVoter(node) })]
	full.metadataCapacityBytes.Store(1)
	defer func() {
		full.metadataCapacityBytes.Store(0)
		_ = full.stopServer()
	}()
	lostID := c.getNodeRecord(lost).ID
	c.stopNodes(lost)
	c.waitUntil("no tablet lists the lost server", func() string {
		for _, entry := range c.syncMap().Tablets {
			if entry.HasMember(lostID) {
				return fmt.Sprintf("%+v", entry)
			}
		}
		return ""
	})
	c.waitForVoterCount(12)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

func TestServerStopsWhileItsMetadataDiskIsFull(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	full := c.metadataNodes[1]
	var refusalCount atomic.Int64
	full.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite {
			return nil
		}
		refusalCount.Add(1)
		return syscall.ENOSPC
	})
	defer full.setMetadataInjector(nil)
	// A server syncs its log every few seconds, and repeats a write for as long as the disk is full.
	c.waitUntil("the server waits for space", func() string {
		if count := refusalCount.Load(); count < 3 {
			return fmt.Sprint(count, " writes have failed")
		}
		return ""
	})
	require.False(t, full.hasExited())
	stopped := make(chan error, 1)
	go func() { stopped <- full.stopServer() }()
	select {
	case err := <-stopped:
		t.Log("the server has exited with: ", err)
	case <-time.After(75 * time.Second):
		require.Fail(t, "the server has not stopped")
	}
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
