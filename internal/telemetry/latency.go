package telemetry

// latencyBounds are the upper bounds of the read latency buckets, in seconds. One is the target of 50 ms.
var latencyBounds = [...]float64{
	0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1,
	2.5, 5, 10, 30,
}

// ReadLatency is a histogram of the time to the first byte of GetObject.
type ReadLatency struct {
	// StartNanoseconds identifies the process that has counted.
	StartNanoseconds int64 `cbor:"1,keyasint"`
	// CumulativeCounts has the reads up to each of latencyBounds, and then all reads.
	CumulativeCounts [len(latencyBounds) + 1]uint64 `cbor:"2,keyasint"`
}

// AddIncrease adds the reads between two histograms of one gateway, which may have restarted in between.
func (total *ReadLatency) AddIncrease(later, earlier ReadLatency) {
	if later.StartNanoseconds != earlier.StartNanoseconds {
		earlier = ReadLatency{}
	}
	for index := range total.CumulativeCounts {
		total.CumulativeCounts[index] += later.CumulativeCounts[index] - earlier.CumulativeCounts[index]
	}
}

// CountReads returns the number of reads in the histogram.
func (total *ReadLatency) CountReads() uint64 { return total.CumulativeCounts[len(latencyBounds)] }

// EstimateQuantile interpolates within a bucket, like histogram_quantile in Prometheus. It returns seconds, or nil
// without reads.
func (total *ReadLatency) EstimateQuantile(quantile float64) *float64 {
	if total.CountReads() == 0 {
		return nil
	}
	rank := quantile * float64(total.CountReads())
	var lowerBound, lowerCount float64
	for index, bound := range latencyBounds {
		count := float64(total.CumulativeCounts[index])
		if count >= rank {
			return new(lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound, lowerCount = bound, count
	}
	return &lowerBound
}
