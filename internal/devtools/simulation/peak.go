package simulation

import (
	"fmt"

	"restripe/internal/config"
)

// MachineLoad is what a machine handles in one second.
type MachineLoad struct {
	// PacketCount has the sent and the received packets, and HandshakeCount the dialed and the accepted connections.
	PacketCount, HandshakeCount float64
}

func (load MachineLoad) getMaximum(other MachineLoad) MachineLoad {
	return MachineLoad{max(load.PacketCount, other.PacketCount), max(load.HandshakeCount, other.HandshakeCount)}
}

// PeakReport has, for each count, the busiest second of the work.
type PeakReport struct {
	// Storage is the mean of the storage machines, and Metadata the busiest metadata server.
	Storage, Metadata MachineLoad
}

func (peaks PeakReport) String() string {
	return fmt.Sprintf("packets and handshakes per storage machine %.0f %.0f, on a metadata server %.0f %.0f",
		peaks.Storage.PacketCount, peaks.Storage.HandshakeCount, peaks.Metadata.PacketCount,
		peaks.Metadata.HandshakeCount)
}

// loadSample holds the totals of the storage machines, and those of each metadata server.
type loadSample struct {
	storage  Counters
	metadata []Counters
}

func (c *simulatedCluster) takeLoadSample() loadSample {
	sample := loadSample{storage: c.sumStorageCounters()}
	c.world.runLocked(func() {
		for _, server := range c.listNodes(config.RoleMetadata) {
			sample.metadata = append(sample.metadata, server.machine.counters)
		}
	})
	return sample
}

func computeLoad(start, end Counters, machineCount int) MachineLoad {
	end.addCounters(start, -1)
	packetCount := end.ReceivedPacketCount
	for _, traffic := range end.Traffic {
		packetCount += traffic.PacketCount
	}
	return MachineLoad{
		float64(packetCount) / float64(machineCount), float64(end.HandshakeCount) / float64(machineCount),
	}
}

// findPeaks takes one sample per sampleInterval.
func findPeaks(samples []loadSample, storageMachineCount int) (peaks PeakReport) {
	for endIndex := samplesPerSecond; endIndex < len(samples); endIndex++ {
		start, end := samples[endIndex-samplesPerSecond], samples[endIndex]
		peaks.Storage = peaks.Storage.getMaximum(computeLoad(start.storage, end.storage, storageMachineCount))
		for index := range end.metadata {
			peaks.Metadata = peaks.Metadata.getMaximum(computeLoad(start.metadata[index], end.metadata[index], 1))
		}
	}
	return peaks
}
