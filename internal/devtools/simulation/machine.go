package simulation

import (
	"time"

	"restripe/internal/base/qos"
)

// MachineModel describes the processor and the link of a machine, which all its nodes share.
type MachineModel struct {
	CoreCount          int
	LinkBytesPerSecond float64
	// PacketMicroseconds is the processor time for sending or receiving a packet to or from another machine, and
	// ByteNanoseconds that for each of its bytes.
	PacketMicroseconds, ByteNanoseconds float64
	// HandshakeMicroseconds is the processor time of each side of a TLS handshake.
	HandshakeMicroseconds float64
}

// Counters are totals of one or more machines. They omit the traffic within a machine.
type Counters struct {
	// Traffic is what the machines sent, by the class of the connection.
	Traffic                             [qos.ClassCount]TrafficCounters
	ReceivedPacketCount, HandshakeCount int64
	ProcessorTime, DiskTime             time.Duration
	DiskOperationCount, SeekCount       int64
	// BackgroundDiskBytes were read past the page cache, or written and then dropped from it. Clients cause neither.
	BackgroundDiskBytes int64
}

// TrafficCounters include the packets that only acknowledge, open or close.
type TrafficCounters struct {
	PacketCount, ByteCount, ConnectionCount int64
}

// addCounters adds factor times other.
func (counters *Counters) addCounters(other Counters, factor int64) {
	for class, traffic := range other.Traffic {
		counters.Traffic[class].PacketCount += factor * traffic.PacketCount
		counters.Traffic[class].ByteCount += factor * traffic.ByteCount
		counters.Traffic[class].ConnectionCount += factor * traffic.ConnectionCount
	}
	counters.ReceivedPacketCount += factor * other.ReceivedPacketCount
	counters.HandshakeCount += factor * other.HandshakeCount
	counters.ProcessorTime += time.Duration(factor) * other.ProcessorTime
	counters.DiskTime += time.Duration(factor) * other.DiskTime
	counters.DiskOperationCount += factor * other.DiskOperationCount
	counters.SeekCount += factor * other.SeekCount
	counters.BackgroundDiskBytes += factor * other.BackgroundDiskBytes
}

// fifoResource serves one request at a time, in the order of reservation.
type fifoResource struct{ idleTime time.Time }

// reserveTime returns when a request ends that is ready at readyTime.
func (resource *fifoResource) reserveTime(readyTime time.Time, duration time.Duration) time.Time {
	if resource.idleTime.Before(readyTime) {
		resource.idleTime = readyTime
	}
	resource.idleTime = resource.idleTime.Add(duration)
	return resource.idleTime
}

type machine struct {
	world                            *world
	host                             string
	model                            MachineModel
	processor, sendLink, receiveLink fifoResource
	// A machine that is cut off reaches only itself.
	isCutOff bool
	counters Counters
	// sentLog and receivedLog are empty until the work begins.
	sentLog, receivedLog linkLog
}

func (world *world) addMachine(host string, model MachineModel) *machine {
	world.machines[host] = &machine{world: world, host: host, model: model}
	return world.machines[host]
}

func (machine *machine) reserveProcessor(readyTime time.Time, cost time.Duration) time.Time {
	machine.counters.ProcessorTime += cost
	return machine.processor.reserveTime(readyTime, cost/time.Duration(machine.model.CoreCount))
}

func (model MachineModel) divideSpeed(factor float64) MachineModel {
	model.LinkBytesPerSecond /= factor
	model.PacketMicroseconds *= factor
	model.ByteNanoseconds *= factor
	model.HandshakeMicroseconds *= factor
	return model
}

func (model MachineModel) getPacketCost(sent packet) time.Duration {
	nanoseconds := 1000*model.PacketMicroseconds + model.ByteNanoseconds*float64(len(sent.payload))
	return time.Duration(nanoseconds)
}

func (model MachineModel) getLinkTime(sent packet) time.Duration {
	return getTransferTime(int64(headerBytes+len(sent.payload)), model.LinkBytesPerSecond)
}

func getTransferTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return convertSeconds(float64(byteCount) / bytesPerSecond)
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// sendPacket calls onArrival when sent reaches the link of destination.
func (machine *machine) sendPacket(destination *machine, class qos.Class, sent packet, onArrival func()) {
	world, arrivalTime := machine.world, time.Now()
	switch {
	case machine == destination:
	case world.isCharging:
		machine.counters.Traffic[class].PacketCount++
		machine.counters.Traffic[class].ByteCount += int64(len(sent.payload))
		processedTime := machine.reserveProcessor(arrivalTime, machine.model.getPacketCost(sent))
		// The link of destination receives the packet while this one sends it, so only the former adds its transfer
		// time.
		linkTime := machine.model.getLinkTime(sent)
		departureTime := machine.sendLink.reserveTime(processedTime, linkTime)
		machine.sentLog.addPacket(departureTime, class, sent)
		arrivalTime = departureTime.Add(world.latency - linkTime)
	default:
		// This is earlier than any later packet arrives once the charges have begun.
		arrivalTime = arrivalTime.Truncate(world.latency).Add(world.latency)
	}
	world.scheduleEvent(arrivalTime, onArrival)
}

// receivePacket calls onDelivery when the link and the processor have handled received.
func (machine *machine) receivePacket(source *machine, class qos.Class, received packet, onDelivery func()) {
	world := machine.world
	if machine == source || !world.isCharging {
		onDelivery()
		return
	}
	world.scheduleEvent(machine.receiveLink.reserveTime(time.Now(), machine.model.getLinkTime(received)), func() {
		machine.receivedLog.addPacket(time.Now(), class, received)
		cost := machine.model.getPacketCost(received)
		machine.counters.ReceivedPacketCount++
		if received.isHandshake {
			machine.counters.HandshakeCount++
			cost += time.Duration(1000 * machine.model.HandshakeMicroseconds)
		}
		world.scheduleEvent(machine.reserveProcessor(time.Now(), cost), onDelivery)
	})
}
