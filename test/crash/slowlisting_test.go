package crash

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
)

func TestNewStorageNodeReportsNoShardsAfterASlowListing(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	c := newTestCluster(t, options)
	c.createClients(c.createNodes(options), c.getTarget())
	node, diskResumed := c.storageNodes[0], make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(diskResumed) })
	node.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList && filepath.Base(operation.Path) == config.ShardSubdirectory {
			<-diskResumed
		}
		return nil
	})
	node.startServer()
	defer c.stopNodes(node)
	defer resumeDisk()
	waitForReport := func(expected bool) {
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		for {
			reply, err := coordinator.ProbeNode.Call(ctx, c.client.RPC, topology.Peer{Address: node.settings.Address}, coordinator.ProbeRequest{})
			if err == nil && reply.Disk.HasUnservedShards == expected {
				return
			}
			require.NoError(t, clock.Sleep(ctx, pollInterval), "HasUnservedShards is not %t: probe error %v", expected, err)
		}
	}
	waitForReport(true)
	resumeDisk()
	waitForReport(false)
}
