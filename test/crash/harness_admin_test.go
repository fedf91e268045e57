package crash

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/coordinator/sweep"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata"
	"restripe/internal/placement"
)

func (c *testCluster) getStatus() *statusadmin.Status {
	c.t.Helper()
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	return status
}

// collectGarbage also requires that all packing and compaction has succeeded.
func (c *testCluster) collectGarbage() *statusadmin.Status {
	c.t.Helper()
	require.NoError(c.t, c.admin.CollectGarbage(c.ctx, true))
	status := c.getStatus()
	require.Equal(c.t, statusadmin.PackingStatus{
		PackedBytes: status.Packing.PackedBytes, CompactedBytes: status.Packing.CompactedBytes,
	}, status.Packing)
	return status
}

func (c *testCluster) drainNodes(nodes ...*testNode) {
	require.NoError(c.t, c.admin.StartDrain(c.ctx, selectNodes(nodes...), false))
	require.NoError(c.t, c.admin.WaitForDrain(c.ctx, selectNodes(nodes...), func(string) {}))
}

func (c *testCluster) waitUntilEmpty(nodes []*testNode) {
	c.t.Helper()
	c.waitUntil("the drained nodes are empty", func() string {
		if index := slices.IndexFunc(nodes, (*testNode).hasShardBytes); index >= 0 {
			return "a shard file on node " + nodes[index].settings.Name
		}
		return ""
	})
}

func (c *testCluster) waitForSweeps() {
	c.t.Helper()
	c.waitUntil("all nodes are swept", func() string {
		if nodeCount, err := sweep.CountPending.Call(c.ctx, c.client.Router, metadata.RootTablet, 0); err != nil ||
			nodeCount > 0 {
			return fmt.Sprintf("%d nodes, error %v", nodeCount, err)
		}
		return ""
	})
}

func (c *testCluster) requireFailureDomain(expected placement.Domain) {
	c.t.Helper()
	require.Equal(c.t, expected, c.syncMap().FailureDomain)
}

func (c *testCluster) setPackDelay(delay time.Duration) {
	c.t.Helper()
	c.settings.PackDelay = delay
	require.NoError(c.t, c.admin.UpdateSettings(c.ctx, c.settings))
}

// requireRefusedStart starts nodes, and requires that each exits with expected.
func (c *testCluster) requireRefusedStart(expected error, nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		node.startServer()
		c.waitUntil("node "+node.settings.Name+" exits", func() string {
			if node.hasExited() {
				return ""
			}
			return "it runs"
		})
		require.ErrorIs(c.t, node.stopServer(), expected)
	}
}

const (
	smallCapacityBytes = 4 << 20
	reservedBytes      = 1 << 20
)

// fillCluster writes objects until one is refused, which must be with status 507, and returns the others.
func (c *testCluster) fillCluster(keyPrefix string) (objects []workload.Object) {
	c.t.Helper()
	for {
		object := workload.Object{Key: fmt.Sprintf("%s%06d", keyPrefix, len(objects)), Version: 1, Size: 2 * rowSize}
		if err := c.s3.PutObjects(c.ctx, []workload.Object{object}); err != nil {
			response, _ := errors.AsType[minio.ErrorResponse](err)
			require.Equal(c.t, http.StatusInsufficientStorage, response.StatusCode, "error: %v", err)
			return objects
		}
		objects = append(objects, object)
	}
}

// limitFreeSpace sizes the disks of nodes so that clients may write freeBytes more to each,
// and waits until the map says so. The map ignores changes of less than an eighth.
func (c *testCluster) limitFreeSpace(freeBytes int64, nodes ...*testNode) {
	c.t.Helper()
	setCapacities := func() {
		for _, node := range nodes {
			node.shardDisk.SetCapacity(node.sumAllocatedBytes() + reservedBytes + freeBytes)
		}
	}
	for _, node := range nodes {
		c.waitUntil(fmt.Sprintf("the map lists %d free bytes", freeBytes), func() string {
			// A write that its gateway has abandoned can still change the allocated bytes.
			setCapacities()
			if recorded := c.getNodeRecord(node).FreeBytes; max(recorded-freeBytes, freeBytes-recorded) > recorded/8 {
				return fmt.Sprintf("node %s has %d", node.settings.Name, recorded)
			}
			return ""
		})
	}
}

func (c *testCluster) requireBlockedBySpace(started *waveadmin.ConversionReport) *waveadmin.ConversionReport {
	c.t.Helper()
	report, err := c.admin.WaitForConversion(c.ctx, started, nil)
	require.ErrorContains(c.t, err, "no space")
	require.Equal(c.t, waveadmin.ConversionBlocked, report.State)
	for _, blocked := range report.Blocked {
		require.Regexp(c.t, `^no space: node n\d+.* \d+ bytes`, blocked.Reason)
	}
	return report
}
