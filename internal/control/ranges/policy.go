package ranges

import (
	"slices"
	"time"

	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/tablet"
)

const (
	// splitWriteRate is the number of write transactions per second from which a tablet gives away written keys.
	// It is far below what a tablet can commit, because a saturated one must exceed it on any hardware.
	splitWriteRate = 250
	// From tailSplitRate on, the tablet shares an ascending sequence with another. That makes listings of the new keys
	// dearer until they are converted, which waits while the sequence has more than minSequenceRate on a tablet.
	tailSplitRate   = 2 * splitWriteRate
	minSequenceRate = splitWriteRate / 2
	// transferRate is an estimate of the versions that a transfer moves per second.
	transferRate = 5000
	// A tablet gives keys only to one that has less by imbalanceFactor, and evens out the difference. Each such
	// transfer lowers the sum of the squared sizes, so they come to an end.
	imbalanceFactor = 1.5
	// The versions of a bucket on one tablet merge below 1/mergeDivisor of the split threshold.
	mergeDivisor = 8
	// A bucket with less than minExcessShare of the excess writes is not worth a transfer.
	minExcessShare = 0.125
)

// tabletLoad is what a tablet tells the others that may give it keys of one bucket.
type tabletLoad struct {
	Tablet tablet.ID
	// VersionCount and WriteRate cover all buckets.
	VersionCount int64
	WriteRate    float64
	// BucketPeakRate is the recent maximum of that bucket's write rate.
	BucketPeakRate float64
	// BucketVersionCount is the tablet's share of that bucket.
	BucketVersionCount int64
	// HasSequence means that the bucket has recently had a fast ascending sequence on the tablet.
	HasSequence  bool
	IsLowOnSpace bool
}

// countExcessVersions returns how many versions source should give to destination, or 0.
func countExcessVersions(source, destination tabletLoad, splitCount int64) int64 {
	isImbalanced := float64(source.VersionCount) > imbalanceFactor*float64(destination.VersionCount)
	// The keys could be the written ones, which destination would pass on.
	isBusier := destination.WriteRate > max(source.WriteRate, splitWriteRate/2)
	if source.VersionCount <= splitCount || !isImbalanced || isBusier || destination.IsLowOnSpace {
		return 0
	}
	return (source.VersionCount - destination.VersionCount) / 2
}

// getExcessRate returns how many writes per second source should give to destination, or 0.
func getExcessRate(source, destination tabletLoad) float64 {
	if source.WriteRate <= splitWriteRate || source.WriteRate <= 2*destination.WriteRate || destination.IsLowOnSpace {
		return 0
	}
	return (source.WriteRate - destination.WriteRate) / 2
}

// isLoadSplitDue reports whether a load has lasted as long as the transfer of half of versionCount would. A burst of
// writes must not move millions of versions.
func isLoadSplitDue(versionCount int64, busyDuration time.Duration) bool {
	return float64(versionCount)/2 <= transferRate*busyDuration.Seconds()
}

// canMerge reports whether destination can take versionCount versions from source without a reason to split again.
func canMerge(source, destination tabletLoad, versionCount, splitCount int64) bool {
	fits := versionCount == 0 || destination.VersionCount+versionCount <= max(splitCount/2, source.VersionCount)
	return fits && source.BucketPeakRate+destination.BucketPeakRate < splitWriteRate/2 && !destination.IsLowOnSpace
}

// selectLoadSplit returns a part of the owned regions of a bucket that takes not much more than excessRate of its
// writes. The keys of a bucketmeta.TailSplit begin at the median written key.
func selectLoadSplit(
	owned []keyspace.Region, writes bucketWrites, excessRate float64,
) (region keyspace.Region, reason bucketmeta.TransferReason, isFound bool) {
	key, isDivisible := writes.selectSplitKey()
	if !isDivisible {
		key = writes.getMedianKey()
	}
	index := slices.IndexFunc(owned, func(region keyspace.Region) bool { return region.Keys.HasKey(key) })
	if index < 0 || writes.rate < excessRate*minExcessShare {
		return region, "", false
	}
	region = owned[index]
	isWholeShare, isSoleOwner := writes.rate <= imbalanceFactor*excessRate, region.Slots == keyspace.AllSlots
	if isWholeShare && isSoleOwner {
		return region, bucketmeta.LoadSplit, true
	}
	region.Keys.Start = key
	if isDivisible {
		return region, bucketmeta.LoadSplit, isSoleOwner
	}
	region.Slots = region.Slots.SelectHalf()
	return region, bucketmeta.TailSplit, region.Slots != "" && writes.rate > tailSplitRate && writes.isAscending()
}
