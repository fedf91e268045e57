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

// L24: no builder has finished a job of this driver, and the node with the last batch never has room for it.
func TestStalledJobMovesToABuilderWithoutAJob(t *testing.T) {
	for name, hasInputs := range map[string]bool{"new batch": false, "interrupted batch": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, 9, time.Second, func(t *testing.T, c *testCluster) {
				plan := newPlan(1, qos.ClassConversion, batchBlocks)
				if hasInputs {
					driver := c.startDriver(t, plan, 0)
					runDriver(driver, 500*time.Millisecond)
					driver.CancelJobs()
					driver.Close()
					plan.FormerBuilders = c.builders
				}
				for range 100 {
					defer c.nodes[1].TrackTransfer(qos.ClassConversion)()
				}
				driver := c.startDriver(t, plan, 0)
				runDriver(driver, 50*time.Second)
				require.Empty(t, driver.GetBuiltSpans())
				runDriver(driver, 30*time.Second)
				c.requireBuilt(t, driver, plan)
			})
		})
	}
}
