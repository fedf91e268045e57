package build_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/storage/build"
)

// delayedNodes delays each ListJobs of delayedNode by delay.
type delayedNodes struct {
	*testCluster
	delayedNode topology.NodeID
	delay       time.Duration
}

func (nodes delayedNodes) ListJobs(ctx context.Context, node topology.NodeID, key build.Key) ([]build.ListedJob, error) {
	if node == nodes.delayedNode {
		if err := clock.Sleep(ctx, nodes.delay); err != nil {
			return nil, err
		}
	}
	return nodes.testCluster.ListJobs(ctx, node, key)
}

func (c *testCluster) listBusyNodes(key build.Key) (busyNodes []topology.NodeID) {
	synctest.Wait()
	for _, node := range c.builders {
		for _, job := range c.nodes[node].ListJobs(key) {
			if !job.IsFinished {
				busyNodes = append(busyNodes, node)
				break
			}
		}
	}
	return busyNodes
}

// F290
func TestCancelBuildReachesASlowNodeAndKeepsOtherBuilds(t *testing.T) {
	runWithCluster(t, 9, time.Minute, func(t *testing.T, c *testCluster) {
		cancelled, other := newPlan(1, qos.ClassConversion, 90*batchBlocks), newPlan(2, qos.ClassConversion, 90*batchBlocks)
		for _, plan := range []build.Plan{cancelled, other} {
			driver := c.startDriver(t, plan, 0)
			runDriver(driver, time.Second)
			driver.Close()
		}
		require.Equal(t, c.builders, c.listBusyNodes(cancelled.Key))

		startTime := time.Now()
		build.CancelBuild(t.Context(), delayedNodes{c, 9, 5 * time.Second}, cancelled.Key, c.builders)
		require.Equal(t, time.Second, time.Since(startTime))
		require.Equal(t, []topology.NodeID{9}, c.listBusyNodes(cancelled.Key))
		time.Sleep(4 * time.Second)
		require.Empty(t, c.listBusyNodes(cancelled.Key))
		require.Equal(t, c.builders, c.listBusyNodes(other.Key))

		startTime = time.Now()
		build.CancelBuild(t.Context(), c, other.Key, c.builders)
		require.Zero(t, time.Since(startTime))
		require.Empty(t, c.listBusyNodes(other.Key))
	})
}
