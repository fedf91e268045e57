package workload

import (
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

const (
	// The batches that a node runs at once read inFlightDuration of its cap from each source. Each has from
	// minBatchBlocks to storage.MaxPieceBlocks. Larger reads need fewer seeks and packets, but a builder that fails
	// wastes its batches; see journal/build-jobs.md.
	inFlightDuration = 540 * time.Millisecond
	minBatchBlocks   = 112
	// Under a low cap, a conversion has batches down to minLowCapBatchBlocks, because a pause, a punch and a scrub wait
	// for them. Smaller ones would spend the bound's 5% on headers and checksum pages; see
	// journal/bugs/k41-slow-pause.md.
	minLowCapBatchBlocks = 28
	// A conversion divides those bytes into up to conversionBatchCount batches, because with fewer its link is idle
	// more often.
	conversionBatchCount = 6
)

// SizeOperationBatches sizes the batches for the link of the operation's first target. A move may have that link to
// itself, whereas a wave or a repair occupies the other nodes of the link too.
func SizeOperationBatches(
	clusterMap *cluster.Map, operation *volumemeta.Operation,
) (batchBlocks int64, batchCount int) {
	target, linkNodeCount := clusterMap.Nodes[operation.Pending[0].Node], 1
	if !operation.IsMove() {
		linkNodeCount = clusterMap.CountLinkNodes(target)
	}
	capRate := GetCapShare(clusterMap, operation.Class) * float64(target.LinkBandwidth)
	return SizeBatches(operation.Class, capRate, linkNodeCount)
}

// SizeBatches takes the cap of one node, in bytes per second. It is the link that needs several batches to stay busy,
// so its linkNodeCount nodes divide them. Further ones would only lengthen the tail; see journal/wave-rate.md.
// All batches of a node together are no larger than build.DefaultBatchCount of the largest size.
func SizeBatches(class qos.Class, capRate float64, linkNodeCount int) (batchBlocks int64, batchCount int) {
	divideAmongNodes := func(count int64) int64 { return (count-1)/int64(linkNodeCount) + 1 }
	inFlightBlocks := int64(capRate*inFlightDuration.Seconds()) / shard.BlockSize
	linkBatchCount, minBlocks := int64(build.DefaultBatchCount), int64(minBatchBlocks)
	if class == qos.ClassConversion {
		linkBatchCount, minBlocks = conversionBatchCount, min(minBlocks, max(inFlightBlocks, minLowCapBatchBlocks))
	}
	batchBlocks = min(max(inFlightBlocks/divideAmongNodes(linkBatchCount), minBlocks), storage.MaxPieceBlocks)
	fittingCount := min(inFlightBlocks, build.DefaultBatchCount*storage.MaxPieceBlocks) / batchBlocks
	return batchBlocks, int(max(fittingCount, min(build.DefaultBatchCount, divideAmongNodes(linkBatchCount))))
}

// GetCapShare returns the share of each link that class may use.
func GetCapShare(clusterMap *cluster.Map, class qos.Class) float64 {
	if class == qos.ClassRepair {
		return clusterMap.Settings.RepairCap
	}
	return clusterMap.Settings.ConversionCap
}
