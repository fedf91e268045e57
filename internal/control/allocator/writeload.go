package allocator

import (
	"math"
	"sync"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/shard"
)

const (
	// OpenVolumeTarget is the number of volumes of each kind over which a tablet spreads the rows of gateways at a low
	// rate.
	OpenVolumeTarget = 4
	// clusterOpenVolumeTarget bounds the sum of those volumes over the tablets, unless each has only one.
	clusterOpenVolumeTarget = 256
	// blocksPerSecondPerVolume is the rate of writes to each slot for which a tablet opens another volume. It is a full
	// row per second by default, and 2% of the time of a hard disk.
	blocksPerSecondPerVolume = (1 << 20) / shard.BlockSize
	// These are the time constants of the rates. Gateways report up to a reservation at once, which must not count as a
	// volume's rate.
	generalRatePeriod = 5 * time.Second
	stagingRatePeriod = time.Minute
	// keptPeakFactor keeps the volumes of a rate that fluctuates from being sealed and opened again.
	keptPeakFactor = 2
)

// getOpenVolumeTarget lowers OpenVolumeTarget if the tablets are so many that they spread the rows by themselves.
func getOpenVolumeTarget(tabletCount int) int {
	return min(OpenVolumeTarget, (clusterOpenVolumeTarget+tabletCount-1)/tabletCount)
}

// writeLoad measures the writes of gateways to one kind of volume in a tablet. It is safe for concurrent use.
type writeLoad struct {
	mutex     sync.Mutex
	updatedAt time.Time
	// blocksPerSecond is a moving average. peakVolumeCount is the highest result of recordBlocks, and decays with the
	// pack delay.
	blocksPerSecond, peakVolumeCount float64
}

// recordBlocks returns the number of open volumes that the rate needs, up to those that have a slot on each node.
func (load *writeLoad) recordBlocks(
	clusterMap *cluster.Map, kind volumemeta.VolumeKind, blockCount int64,
) (volumeCount int) {
	period, settings := generalRatePeriod, clusterMap.Settings
	if kind == volumemeta.StagingVolume {
		period = stagingRatePeriod
	}
	maxCount := len(clusterMap.ListServingStorage()) / (settings.Code.DataSlots + settings.Code.ParitySlots)
	load.mutex.Lock()
	defer load.mutex.Unlock()
	elapsed := time.Since(load.updatedAt)
	load.updatedAt = time.Now()
	load.blocksPerSecond = load.blocksPerSecond*getDecay(elapsed, period) + float64(blockCount)/period.Seconds()
	volumeCount = int(min(load.blocksPerSecond/blocksPerSecondPerVolume, float64(maxCount)))
	load.peakVolumeCount = max(load.peakVolumeCount*getDecay(elapsed, settings.PackDelay), float64(volumeCount))
	return volumeCount
}

// getKeptCount returns the number of open volumes beyond which the others are sealed.
func (load *writeLoad) getKeptCount(settings metadata.Settings) int {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	peak := load.peakVolumeCount * getDecay(time.Since(load.updatedAt), settings.PackDelay)
	return max(getOpenVolumeTarget(settings.TabletCount), int(keptPeakFactor*peak))
}

func getDecay(elapsed, period time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / max(period, time.Second).Seconds())
}
