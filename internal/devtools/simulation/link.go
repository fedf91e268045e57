package simulation

import (
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/metadata"
)

const (
	linkLogInterval     = 10 * time.Millisecond
	logEntriesPerSecond = int(time.Second / linkLogInterval)
)

// linkLog holds what one direction of a link has carried under the conversion cap, with headers and acknowledgements.
type linkLog struct {
	// startTime is zero while the log is off.
	startTime time.Time
	classes   []qos.Class
	// byteCounts has an element for each linkLogInterval.
	byteCounts []int64
}

func (log *linkLog) addPacket(crossingTime time.Time, class qos.Class, crossed packet) {
	if log.startTime.IsZero() || !slices.Contains(log.classes, class) {
		return
	}
	index := int(crossingTime.Sub(log.startTime) / linkLogInterval)
	log.byteCounts = append(log.byteCounts, make([]int64, max(0, index+1-len(log.byteCounts)))...)
	log.byteCounts[index] += int64(headerBytes + len(crossed.payload))
}

// summarizeBytes returns the total, and the highest rate in bytes per second over any period of 1 to 2 seconds.
func (log *linkLog) summarizeBytes() (totalBytes int64, maxRate float64) {
	totals := []int64{0}
	for _, byteCount := range log.byteCounts {
		totalBytes += byteCount
		for entryCount := logEntriesPerSecond; entryCount <= min(len(totals), 2*logEntriesPerSecond); entryCount++ {
			periodBytes := totalBytes - totals[len(totals)-entryCount]
			maxRate = max(maxRate, divideCounts(periodBytes*int64(logEntriesPerSecond), int64(entryCount)))
		}
		totals = append(totals, totalBytes)
	}
	return totalBytes, maxRate
}

// LinkReport gives the conversion and control traffic of the storage machines as shares of their conversion caps.
// For a collection without a wave it gives the packing traffic, whose own cap is equal.
type LinkReport struct {
	// PeakShare is the highest of any machine and direction, over any period of 1 to 2 seconds.
	PeakShare float64
	// MeanShare is the mean of all machines over the wave, and BusiestShare that of the busiest machine and direction.
	MeanShare, BusiestShare float64
}

func (report LinkReport) String() string {
	return fmt.Sprintf("of the cap, %.1f%% in the mean, %.1f%% on the busiest, %.1f%% at the peak",
		100*report.MeanShare, 100*report.BusiestShare, 100*report.PeakShare)
}

func (c *simulatedCluster) startLinkLogs(classes ...qos.Class) {
	c.world.runLocked(func() {
		for _, logged := range c.storageMachines {
			logged.sentLog = linkLog{startTime: time.Now(), classes: classes}
			logged.receivedLog = logged.sentLog
		}
	})
}

func (c *simulatedCluster) evaluateLinkLogs(waveSeconds float64) (report LinkReport) {
	linkRate := float64(c.scenario.NodeLinkBytesPerSecond) * float64(c.scenario.NodesPerMachine)
	capRate := metadata.NewDefaultSettings().ConversionCap * linkRate
	var shares []float64
	c.world.runLocked(func() {
		for _, logged := range c.storageMachines {
			for _, log := range []*linkLog{&logged.sentLog, &logged.receivedLog} {
				totalBytes, maxRate := log.summarizeBytes()
				report.PeakShare = max(report.PeakShare, maxRate/capRate)
				shares = append(shares, float64(totalBytes)/capRate)
			}
		}
	})
	if waveSeconds > 0 {
		for _, share := range shares {
			report.MeanShare += share / waveSeconds / float64(len(shares))
		}
		report.BusiestShare = slices.Max(shares) / waveSeconds
	}
	return report
}
