package controller

import (
	"restripe/internal/cluster"
	"restripe/internal/shard"
)

// CheckWritable returns the error that a client's write gets if no volume can be placed under clusterMap.
func CheckWritable(clusterMap *cluster.Map) error {
	trial := allocator{clusterMap: clusterMap, allocationRequest: allocationRequest{use: shard.ClientUse}}
	_, _, err := trial.placeVolume(0)
	return err
}
