package controller

import (
	"context"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/metadata"
	"restripe/internal/storage/shardclient"
)

// memberProbeTimeout bounds the wait of a client's request for the read of one packed extent.
const memberProbeTimeout = 2 * time.Second

// checkExtentLoss is the metadata.GoneExtentCheck of clusterMap. The record does not say which chunks of an undecodable block are intact, so
// it reads a packed extent that touches one before it reports a final loss.
func checkExtentLoss(client *shardclient.Client, clusterMap *cluster.Map, volume *metadata.Volume, extent metadata.Extent) (isGone, mayRecover bool) {
	isGone, mayRecover = redundancy.IsExtentLost(clusterMap, volume, extent)
	if isGone || !extent.IsPacked() || !volume.HasUndecodableBlock(extent) {
		return isGone, mayRecover
	}
	if mayRecover {
		return true, true
	}
	ctx, cancel := context.WithTimeout(context.Background(), memberProbeTimeout)
	defer cancel()
	condition := probeExtent(ctx, client, clusterMap, volume, extent).Condition
	return condition >= redundancy.Unverified, condition == redundancy.Unverified || ctx.Err() != nil
}
