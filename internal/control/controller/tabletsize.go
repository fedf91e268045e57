package controller

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/tablet"
)

const sizeReportInterval = time.Minute

// runSizeReports keeps the size in the tablet's record current, by which the root balances the replicas.
func runSizeReports(ctx context.Context, leader *tablet.Leader, client *mapclient.Client) {
	clock.RunPeriodically(ctx, "publish the size of the tablet", sizeReportInterval, func(ctx context.Context) error {
		byteCount, err := leader.GetByteCount()
		if err != nil || !client.GetMap().Tablets[leader.GetID()].IsSizeOutdated(byteCount) {
			return err
		}
		return client.PublishTablet(ctx, cluster.Tablet{ID: leader.GetID(), Bytes: max(1, byteCount)})
	})
}
