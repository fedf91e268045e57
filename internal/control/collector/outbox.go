package collector

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
	"restripe/internal/metadata/suspension"
	"restripe/internal/tablet"
)

// deliveryInterval is the time in which an outbox collects a batch. It adds to the garbage delay of foreign contents.
const deliveryInterval = time.Second

// maxCountedMessages bounds the scan that follows each failed delivery.
const maxCountedMessages = 10_000

// FlushOutbox returns once the homes know of all that the tablet has deleted, or that has expired in it.
const FlushOutbox tablet.Method[metadata.Empty, metadata.Empty] = "controller.FlushOutbox"

// FlushOutboxes must precede a request for a collection that is to cover foreign contents. It fails with
// suspension.ErrSuspended while a backup delays one.
func FlushOutboxes(ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map) error {
	return fanout.CallTablets(ctx, client, clusterMap, FlushOutbox, metadata.Empty{}, func(metadata.Empty) {})
}

func (collector *Collector) newOutbox() metadata.Outbox {
	return metadata.Outbox{Leader: collector.Leader, Router: collector.Cluster.Router,
		ConfirmLineage: func(ctx context.Context) error {
			_, err := collector.Lineage.ConfirmLineage(ctx)
			return err
		}}
}

// deliverer empties the outbox of a tablet in the background.
type deliverer struct {
	// backlog is nil if the latest delivery has succeeded.
	backlog atomic.Pointer[reporting.OutboxBacklog]
}

func (deliveries *deliverer) getBacklog() reporting.OutboxBacklog {
	return *cmp.Or(deliveries.backlog.Load(), &reporting.OutboxBacklog{})
}

func (deliveries *deliverer) runDeliveries(ctx context.Context, outbox metadata.Outbox) {
	clock.RunPeriodically(ctx, "deliver the outbox", deliveryInterval, func(ctx context.Context) error {
		messageCount, err := outbox.CountMessages(1)
		if messageCount > 0 {
			err = outbox.DeliverMessages(ctx)
		}
		if err == nil {
			deliveries.backlog.Store(nil)
			return nil
		}
		if messageCount, _ = outbox.CountMessages(maxCountedMessages); messageCount > 0 {
			// Each home that has failed adds a line.
			reason, _, _ := strings.Cut(err.Error(), "\n")
			deliveries.backlog.Store(&reporting.OutboxBacklog{MessageCount: messageCount, Reason: reason})
		}
		if errors.Is(err, suspension.ErrSuspended) {
			return nil
		}
		return err
	})
}

// FlushOutbox serves the method of that name.
func (collector *Collector) FlushOutbox(ctx context.Context, _ metadata.Empty) (metadata.Empty, error) {
	if err := collector.prepareCollection(ctx); err != nil {
		return metadata.Empty{}, err
	}
	return metadata.Empty{}, collector.newOutbox().DeliverMessages(ctx)
}
