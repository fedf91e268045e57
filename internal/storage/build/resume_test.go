package build_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/storage/build"
)

func TestInterruptedBatchWaitsForTheBusyNodeWithItsInputs(t *testing.T) {
	runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
		plan := newPlan(1, qos.ClassConversion, 18*batchBlocks)
		driver := c.startDriver(t, plan, 0)
		runDriver(driver, 500*time.Millisecond)
		driver.CancelJobs()
		driver.Close()

		c.nodes[1].SetPaused(qos.ClassConversion, func(*build.Job) bool { return true })
		time.AfterFunc(5*time.Second, func() { c.nodes[1].SetPaused(qos.ClassConversion, nil) })
		plan.FormerBuilders = c.builders
		driver = c.startDriver(t, plan, 0)
		runDriver(driver, time.Hour)
		c.requireBuilt(t, driver, plan)
		require.Len(t, c.startedOn[0], 2)
		for startBlock, nodes := range c.startedOn {
			require.Equal(t, nodes[0], nodes[len(nodes)-1], "the nodes that have started the batch at block %d", startBlock)
		}
	})
}
