package ranges

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

const (
	sampleSize = 64
	// peakHalfLife keeps a pause of the clients from undoing a split.
	peakHalfLife = time.Minute
	// minPeakRate is the number of writes per second below which a bucket is forgotten.
	minPeakRate = 1
	// A pause of the clients does not undo the splits of a sequence for sequenceHoldFactor times its duration, up to
	// maxSequenceHold.
	sequenceHoldFactor = 10
	maxSequenceHold    = 5 * time.Minute
)

// keySample holds a uniform sample of the keys that a bucket has written in one window.
type keySample struct {
	writeCount int
	keys       []string
}

// bucketWrites describes the recent writes of a bucket on one tablet. Rates are per second.
type bucketWrites struct {
	// rate is the lower one of the last two windows, and so ignores a burst.
	rate, latestRate, peakRate float64
	// keys and previousKeys are the sorted samples of those windows.
	keys, previousKeys []string
	// sequenceHold grows while an ascending sequence has more than minSequenceRate, and otherwise runs out.
	sequenceHold time.Duration
}

// selectSplitKey returns a key that has divided the writes of both windows. A single ascending sequence has none:
// whichever tablet owns the last range takes all its writes.
func (writes bucketWrites) selectSplitKey() (key string, isFound bool) {
	previous := writes.previousKeys
	// The candidates alternate around the median.
	for offset := range len(previous) / 2 {
		key = previous[len(previous)/2+(offset+1)/2*(1-2*(offset%2))]
		lowerCount, _ := slices.BinarySearch(writes.keys, key)
		if 4*lowerCount > len(writes.keys) && 4*lowerCount < 3*len(writes.keys) {
			return key, true
		}
	}
	return "", false
}

func (writes bucketWrites) getMedianKey() string {
	if len(writes.keys) == 0 {
		return ""
	}
	return writes.keys[len(writes.keys)/2]
}

// isAscending reports whether the written keys have passed most of those of the previous window.
func (writes bucketWrites) isAscending() bool {
	return len(writes.previousKeys) > 0 && writes.getMedianKey() > writes.previousKeys[3*len(writes.previousKeys)/4]
}

// writeMeter measures the writes of one tablet. It is safe for concurrent use.
type writeMeter struct {
	mutex   sync.Mutex
	samples map[bucketmeta.BucketID]*keySample
	// recent is replaced by each endWindow, and never modified.
	recent map[bucketmeta.BucketID]bucketWrites
	// busyDuration grows while the sum of the rates exceeds splitWriteRate, and otherwise shrinks as fast.
	busyDuration time.Duration
}

func (meter *writeMeter) recordWrite(address metadata.ObjectAddress) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.samples == nil {
		meter.samples = map[bucketmeta.BucketID]*keySample{}
	}
	sample := meter.samples[address.Bucket]
	if sample == nil {
		sample = &keySample{}
		meter.samples[address.Bucket] = sample
	}
	sample.writeCount++
	if len(sample.keys) < sampleSize {
		sample.keys = append(sample.keys, address.Key)
	} else if index := rand.IntN(sample.writeCount); index < sampleSize {
		sample.keys[index] = address.Key
	}
}

func (meter *writeMeter) endWindow(duration time.Duration) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	next := map[bucketmeta.BucketID]bucketWrites{}
	decay := math.Exp2(-duration.Seconds() / peakHalfLife.Seconds())
	for id, previous := range meter.recent {
		if peakRate := previous.peakRate * decay; peakRate >= minPeakRate {
			next[id] = bucketWrites{peakRate: peakRate, sequenceHold: max(0, previous.sequenceHold-duration)}
		}
	}
	totalRate := 0.0
	for id, sample := range meter.samples {
		previous, latestRate := meter.recent[id], float64(sample.writeCount)/duration.Seconds()
		slices.Sort(sample.keys)
		rate := min(latestRate, previous.latestRate)
		totalRate += rate
		writes := bucketWrites{
			rate: rate, latestRate: latestRate, peakRate: max(rate, next[id].peakRate),
			keys: sample.keys, previousKeys: previous.keys, sequenceHold: next[id].sequenceHold,
		}
		if rate > minSequenceRate && writes.isAscending() {
			writes.sequenceHold = min(previous.sequenceHold+sequenceHoldFactor*duration, maxSequenceHold)
		}
		next[id] = writes
	}
	meter.samples, meter.recent = nil, next
	if totalRate > splitWriteRate {
		meter.busyDuration += duration
	} else {
		meter.busyDuration = max(0, meter.busyDuration-duration)
	}
}

func (meter *writeMeter) getBusyDuration() time.Duration {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.busyDuration
}

func (meter *writeMeter) getRecentWrites() map[bucketmeta.BucketID]bucketWrites {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.recent
}
