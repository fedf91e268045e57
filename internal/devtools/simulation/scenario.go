package simulation

import (
	"restripe/internal/erasure"
)

// Scenario is a cluster, its data and clients, and what happens to it after a baseline without background work.
type Scenario struct {
	// Seed determines the data, the requests and the seeks. The nodes' own random choices differ between runs.
	Seed uint64

	// MachineCount storage machines are spread over RackCount racks, and so are the metadata servers.
	MachineCount, NodesPerMachine, RackCount int
	MetadataServerCount, GatewayCount        int
	// ServerMachine is that of a metadata server or a gateway.
	StorageMachine, ServerMachine MachineModel
	Disk                          DiskModel
	LatencyMicroseconds           float64
	SegmentBytes                  int

	// NodeLinkBytesPerSecond is the link_bandwidth of each node, which need not be true.
	NodeLinkBytesPerSecond  int64
	TabletCount             int
	ChunkBytes, VolumeBytes int64
	RepairDelaySeconds      float64
	InitialProfile          erasure.Profile

	// The data set has LargeBytes in full rows, and SmallCount objects of SmallSizes, which the gets read.
	LargeBytes int64
	SmallCount int
	SmallSizes string
	// The rates are those of the whole cluster. A put has 512 KiB.
	GetsPerSecond, PutsPerSecond float64

	BaselineSeconds float64
	// TargetProfile is that of a wave that starts after the baseline. If it equals InitialProfile, none does.
	TargetProfile erasure.Profile
	Faults        []Fault
	// TimeoutSeconds limits the wait for the end of the wave, the faults and all repair.
	TimeoutSeconds float64
}

var (
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}

	// tunnelMachine is fitted to the machines of the cohort run, whose packets pass a tunnel in user space.
	tunnelMachine = MachineModel{CoreCount: 1, LinkBytesPerSecond: 50e6, PacketMicroseconds: 85, ByteNanoseconds: 10, HandshakeMicroseconds: 1500}
	// physicalMachine has a kernel network stack and a link of 10 Gbit/s.
	physicalMachine = MachineModel{CoreCount: 4, LinkBytesPerSecond: 1250e6, PacketMicroseconds: 10, ByteNanoseconds: 1, HandshakeMicroseconds: 700}

	solidStateDisk = DiskModel{BytesPerSecond: 500e6, LatencyMicroseconds: 200, HasWarmCache: true}
	hardDisk       = DiskModel{BytesPerSecond: 150e6, IsRotational: true}
)

// newCohortScenario is the split of the cohort run on machineCount machines, with the same client load per machine,
// and a quarter of the data.
func newCohortScenario(machineCount int) Scenario {
	server := tunnelMachine
	server.CoreCount, server.LinkBytesPerSecond = 4, 125e6
	return Scenario{
		Seed: 1, MachineCount: machineCount, NodesPerMachine: 4, RackCount: min(machineCount, 33), MetadataServerCount: 5, GatewayCount: 1 + machineCount/50,
		StorageMachine: tunnelMachine, ServerMachine: server, Disk: solidStateDisk, LatencyMicroseconds: 500, SegmentBytes: 59_948,
		NodeLinkBytesPerSecond: 12.5e6, TabletCount: 2 + machineCount/20, ChunkBytes: 1 << 20, VolumeBytes: 64 << 20, RepairDelaySeconds: 30,
		InitialProfile: wideProfile, TargetProfile: narrowProfile,
		LargeBytes: int64(machineCount) * 110 << 20, SmallCount: 100 * machineCount, SmallSizes: "48KiB-256KiB:60,256KiB-1MiB:40",
		GetsPerSecond: 2.8 * float64(machineCount), PutsPerSecond: 0.2 * float64(machineCount),
		BaselineSeconds: 10, TimeoutSeconds: 300,
	}
}

// newHardDiskScenario has one hard disk on each machine, at the mean client load of 4,000 nodes.
func newHardDiskScenario() Scenario {
	const nodeCount = 18
	scenario := newCohortScenario(nodeCount)
	scenario.NodesPerMachine, scenario.StorageMachine, scenario.ServerMachine, scenario.Disk = 1, physicalMachine, physicalMachine, hardDisk
	scenario.NodeLinkBytesPerSecond, scenario.LatencyMicroseconds, scenario.VolumeBytes = 1250e6, 100, 256<<20
	scenario.LargeBytes, scenario.SmallCount, scenario.SmallSizes = 3<<30, 200, "512KiB"
	scenario.GetsPerSecond, scenario.PutsPerSecond = nodeCount*2500.0/4000, nodeCount*4400.0/4000
	return scenario
}

// ListScenarios returns the predefined scenarios by name.
func ListScenarios() map[string]Scenario {
	scenarios := map[string]Scenario{"split": newCohortScenario(10), "cohort": newCohortScenario(33), "hard-disk-split": newHardDiskScenario()}
	addVariant := func(name, baseName string, modify func(*Scenario)) {
		scenario := scenarios[baseName]
		modify(&scenario)
		scenarios[name] = scenario
	}
	cutOffRack := func(scenario *Scenario) {
		scenario.Faults = []Fault{{Kind: FaultCutOff, Target: TargetRack, Index: 1, StartSeconds: 10}}
	}
	addVariant("rack-loss", "split", cutOffRack)
	addVariant("cohort-rack-loss", "cohort", cutOffRack)
	addVariant("overstated-link", "split", func(scenario *Scenario) { scenario.NodeLinkBytesPerSecond *= 10 })
	addVariant("crowded", "rack-loss", func(scenario *Scenario) { scenario.NodesPerMachine = 20 })
	addVariant("kills-and-pauses", "split", func(scenario *Scenario) {
		for index := range 4 {
			startSeconds := float64(3 + 10*index)
			scenario.Faults = append(scenario.Faults,
				Fault{Kind: FaultKill, Target: TargetLeader, Index: 1 + index%scenario.TabletCount, StartSeconds: startSeconds, DurationSeconds: 3},
				Fault{Kind: FaultPause, Target: TargetStorageNode, Index: 5 * index, StartSeconds: startSeconds + 2, DurationSeconds: 7})
		}
	})
	addVariant("hard-disk-repair", "hard-disk-split", func(scenario *Scenario) {
		scenario.TargetProfile, scenario.RepairDelaySeconds = scenario.InitialProfile, 5
		scenario.Faults = []Fault{{Kind: FaultKill, Target: TargetStorageNode}}
	})
	return scenarios
}
