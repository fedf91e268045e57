package controller

import (
	"context"

	"restripe/internal/base/budget"
	"restripe/internal/tablet"
)

// ConfirmLineage fails unless the root accepts the group of an object tablet's leader, with all that it has committed so far.
func (service *Service) ConfirmLineage(ctx context.Context, leader *tablet.Leader) error {
	state, err := service.registry.WaitForState(ctx, leader)
	if err == nil {
		_, err = state.lineage.confirmLineage(ctx)
	}
	return err
}

// WithControlBudget makes the scans of other background work share the budget of the controllers.
func (service *Service) WithControlBudget(ctx context.Context) context.Context {
	return budget.WithControlBudget(ctx, service.limits.budget)
}
