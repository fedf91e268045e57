package simulation

import (
	"context"
	"fmt"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/config"
)

// DrainReport compares a drain with its dry run.
type DrainReport struct{ Seconds, PlannedSeconds float64 }

// runDrains drains the scenario's nodes one after another.
func (c *simulatedCluster) runDrains(ctx context.Context) (reports []DrainReport, err error) {
	for _, member := range c.listNodes(config.RoleStorage)[:c.scenario.DrainCount] {
		selector := cluster.NodeSelector{Names: []string{member.settings.Name}}
		plan, err := c.admin.PlanDrain(ctx, selector, false)
		if err != nil {
			return nil, fmt.Errorf("plan the drain: %w", err)
		}
		startTime := time.Now()
		if err := c.admin.StartDrain(ctx, selector, false); err != nil {
			return nil, fmt.Errorf("start the drain: %w", err)
		}
		if err := c.admin.WaitForDrain(ctx, selector, func(string) {}); err != nil {
			return nil, fmt.Errorf("wait for the drain: %w", err)
		}
		reports = append(reports, DrainReport{time.Since(startTime).Seconds(), plan.DurationSeconds})
	}
	return reports, nil
}
