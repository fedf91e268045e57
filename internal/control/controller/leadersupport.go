package controller

import (
	"context"

	"restripe/internal/base/budget"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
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
	return budget.WithControlBudget(ctx, service.budget)
}

// IsExtentGone is the metadata.GoneExtentCheck of clusterMap.
func (service *Service) IsExtentGone(
	clusterMap *cluster.Map, volume *metadata.Volume, extent metadata.Extent,
) (isGone, mayRecover bool) {
	return checkExtentLoss(service.storage, clusterMap, volume, extent)
}
