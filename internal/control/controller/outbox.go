package controller

import (
	"context"
	"errors"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// deliveryInterval is the time in which an outbox collects a batch. It adds to the garbage delay of foreign contents.
const deliveryInterval = time.Second

// flushOutboxMethod returns once the homes know of all that the tablet has deleted, or that has expired in it.
const flushOutboxMethod tablet.Method[metadata.Empty, metadata.Empty] = "controller.FlushOutbox"

// FlushOutboxes must precede a request for a collection that is to cover foreign contents. It fails with
// metadata.ErrSuspended while a backup delays one.
func FlushOutboxes(ctx context.Context, client *cluster.Client, clusterMap *cluster.Map) error {
	return callTablets(ctx, client, clusterMap, flushOutboxMethod, metadata.Empty{}, func(metadata.Empty) {})
}

func newOutbox(lineage *lineageKeeper, router *tablet.Router) metadata.Outbox {
	return metadata.Outbox{Leader: lineage.leader, Router: router, ConfirmLineage: func(ctx context.Context) error {
		_, err := lineage.confirmLineage(ctx)
		return err
	}}
}

func runDeliveries(ctx context.Context, outbox metadata.Outbox) {
	clock.RunPeriodically(ctx, "deliver the outbox", deliveryInterval, func(ctx context.Context) error {
		hasMessages, err := outbox.HasMessages()
		if hasMessages {
			err = outbox.DeliverMessages(ctx)
		}
		if errors.Is(err, metadata.ErrSuspended) {
			return nil
		}
		return err
	})
}

func (c *controller) flushOutbox(ctx context.Context, _ metadata.Empty) (metadata.Empty, error) {
	if err := c.prepareCollection(ctx); err != nil {
		return metadata.Empty{}, err
	}
	return metadata.Empty{}, newOutbox(c.lineage, c.cluster.Router).DeliverMessages(ctx)
}
