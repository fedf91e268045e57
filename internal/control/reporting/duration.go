package reporting

import (
	"cmp"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/workload"
	"restripe/internal/shard"
)

// The shares of a limit that builds reach, and the time for their start and end. See journal/durations.md.
const (
	// These apply to the sum of all links, which are never all busy. One that several nodes share is idle less often.
	ownCapShare, sharedCapShare = 0.82, 0.88
	// busiestCapShare applies to the bytes that a link must carry in a wave, beside which its nodes build some rows.
	busiestCapShare = 0.75
	// drainCapShare applies to a link that only sends or only receives.
	drainCapShare = 0.9
	// meanDiskShare is the part of the time in which the mean disk is busy.
	meanDiskShare = 0.85
	rampDuration  = 2 * time.Second
	// transfersPerBatch is that of a split.
	transfersPerBatch = 8
	// maxEstimatedSeconds, about 30 years, keeps a time.Duration from overflowing.
	maxEstimatedSeconds = 1e9
)

// demandTimes are the seconds that some demands take at the full rate of each limit.
type demandTimes struct {
	busiestLink, busiestDisk float64
	// meanDisk covers the disks with a known rate.
	meanDisk float64
	// usableRate and meanRate are the usable sum and the mean of the caps of the links with a demand.
	usableRate, meanRate float64
}

func (demands LinkDemands) computeTimes(clusterMap *cluster.Map, capShare float64) (times demandTimes) {
	capRates, linkDemands := map[cluster.LinkID]float64{}, map[cluster.LinkID]LinkDemand{}
	diskCount := 0
	nodes := clusterMap.ListNodes(cluster.Node.IsUpStorage)
	cohortRates := computeMedianRates(nodes)
	for _, node := range nodes {
		link := node.GetLinkID()
		capRates[link] += capShare * float64(node.LinkBandwidth)
		demand, exists := demands[node.ID]
		if !exists {
			continue
		}
		linkDemands[link] = linkDemands[link].addDemand(demand)
		rates := node.BuildRates
		if !rates.IsMeasured {
			rates = cmp.Or(cohortRates[node.Cohort], rates)
		}
		if rates.IsKnown() {
			seconds := rates.GetSeconds(demand.SentBytes, demand.ReceivedBytes)
			times.busiestDisk = max(times.busiestDisk, seconds)
			times.meanDisk += seconds
			diskCount++
		}
	}
	times.meanDisk /= float64(max(1, diskCount))
	for link, demand := range linkDemands {
		usableShare := ownCapShare
		if link.IsShared() {
			usableShare = sharedCapShare
		}
		times.usableRate += usableShare * capRates[link]
		times.meanRate += capRates[link] / float64(len(linkDemands))
		byteCount := float64(max(demand.SentBytes, demand.ReceivedBytes))
		times.busiestLink = max(times.busiestLink, byteCount/max(1, capRates[link]))
	}
	return times
}

// computeMedianRates returns the median of the measured BuildRates of each cohort, whose disks are alike.
func computeMedianRates(nodes []cluster.Node) map[string]cluster.BuildRates {
	ratesByCohort := map[string][]cluster.BuildRates{}
	for _, node := range nodes {
		if node.BuildRates.IsMeasured {
			ratesByCohort[node.Cohort] = append(ratesByCohort[node.Cohort], node.BuildRates)
		}
	}
	medians := map[string]cluster.BuildRates{}
	for cohort, rates := range ratesByCohort {
		slices.SortFunc(rates, func(a, b cluster.BuildRates) int { return cmp.Compare(a.Read, b.Read) })
		medians[cohort] = rates[len(rates)/2]
	}
	return medians
}

// EstimateWave returns how long the conversion cap and the disks let a wave take that has these demands and sends
// networkBytes in all. It returns 0 for a wave that sends nothing.
func (demands LinkDemands) EstimateWave(clusterMap *cluster.Map, networkBytes int64) time.Duration {
	times := demands.computeTimes(clusterMap, clusterMap.Settings.ConversionCap)
	if networkBytes == 0 || times.meanRate == 0 {
		return 0
	}
	linkSeconds := max(float64(networkBytes)/times.usableRate, times.busiestLink/busiestCapShare)
	seconds := max(linkSeconds, times.busiestDisk, times.meanDisk/meanDiskShare)
	// The first batches start together, and the last ones end alone.
	batchBlocks, _ := workload.SizeBatches(qos.ClassConversion, times.meanRate, 1)
	return addOverhead(seconds, float64(transfersPerBatch*batchBlocks*shard.BlockSize)/times.meanRate)
}

// EstimateDrain is EstimateWave for copies of shards under the repair cap.
func (demands LinkDemands) EstimateDrain(clusterMap *cluster.Map) time.Duration {
	times := demands.computeTimes(clusterMap, clusterMap.Settings.RepairCap)
	return addOverhead(max(times.busiestLink/drainCapShare, times.busiestDisk), 0)
}

// addOverhead at most doubles seconds.
func addOverhead(seconds, tailSeconds float64) time.Duration {
	seconds += min(seconds, rampDuration.Seconds()+tailSeconds)
	return time.Duration(min(seconds, maxEstimatedSeconds) * float64(time.Second))
}
