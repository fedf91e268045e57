package tablet

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestColdStartWithServersThatRunWithEmptyDisks(t *testing.T) {
	t.Parallel()
	for name, changeNode := range map[string]func(*testCluster, *testNode){
		"new node IDs":       func(_ *testCluster, node *testNode) { node.peer.ID += 100 },
		"lost restore epoch": func(c *testCluster, _ *testNode) { c.options.GetRestoreEpoch = nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 8, 8, HostOptions{GetRestoreEpoch: func() uint32 { return 1 }})
			c.incrementRange("key", 1, 1)
			c.waitForCurrentMembers()
			c.crashNodes(c.nodes...)
			formerID := c.nodes[7].peer.ID
			for index, node := range c.nodes {
				if index >= 6 {
					node.disk = vfs.NewCrashableMem()
					changeNode(c, node)
				}
				c.startNode(node)
			}
			// Another node at a voter's address shows nothing about that voter's disk.
			if c.nodes[7].peer.ID != formerID {
				c.declareLost(c.nodes[:6], c.nodes[6:])
			}
			c.waitForLeader()
			c.incrementRange("key", 2, 2)
		})
	}
}
