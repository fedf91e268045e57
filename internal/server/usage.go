package server

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"restripe/internal/cluster/usage"
	"restripe/internal/gateway/s3"
)

// trafficFlushTimeout bounds the delay of a stop while the root tablet is unavailable.
const trafficFlushTimeout = time.Second

// startTrafficMeter returns the observers of a gateway's finished requests and running downloads, and the function that
// sends the last report.
func (node *process) startTrafficMeter(ctx context.Context) (
	observe func(s3.Outcome), observeEgress func(customer, bucket string, byteCount int64), stop func(),
) {
	meter := usage.NewTrafficMeter(node.agent.info.ID, node.cluster.Router)
	reportCtx, stopReports := context.WithCancel(ctx)
	node.startTask(reportCtx, meter.RunReports)
	observe = func(outcome s3.Outcome) {
		// A customer does not pay for the failures of the cluster.
		if outcome.Customer == "" || outcome.Status >= http.StatusInternalServerError {
			return
		}
		activity := usage.Activity{
			RequestCount: 1, IngressBytes: outcome.ReceivedBytes,
			EgressBytes: outcome.SentBytes - outcome.ObservedEgressBytes,
		}
		if outcome.Method != http.MethodGet && outcome.Method != http.MethodHead {
			activity.WriteRequestCount = 1
		}
		meter.AddActivity(outcome.Customer, outcome.Bucket, activity)
	}
	observeEgress = func(customer, bucket string, byteCount int64) {
		if customer != "" {
			meter.AddActivity(customer, bucket, usage.Activity{EgressBytes: byteCount})
		}
	}
	return observe, observeEgress, func() {
		stopReports()
		ctx, cancel := context.WithTimeout(ctx, trafficFlushTimeout)
		defer cancel()
		if err := meter.FlushReports(ctx); err != nil {
			slog.Warn("the last requests of this gateway may be missing from the usage", "error", err)
		}
	}
}
