package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/metadata/volumemeta"
)

const (
	sampleInterval   = 100 * time.Millisecond
	samplesPerSecond = int(time.Second / sampleInterval)
	// The steady part of background work lies between these fractions of its bytes.
	steadyStartFraction, steadyEndFraction = 0.1, 0.8
)

// Report is the result of a scenario. All its times are virtual.
type Report struct {
	// HasFinished is true if the wave, the faults and all repair ended before the timeout.
	HasFinished bool
	// Problems are those of the latest status after the wave and the faults.
	Problems       []string
	Baseline, Work Phase
	Drains         []DrainReport
	// CollectionSeconds is 0 unless the scenario has CollectsGarbage.
	CollectionSeconds float64
	Wave              WaveReport
	Window            WindowReport
	Background        BackgroundReport
	Peaks             PeakReport
	Links             LinkReport
	// These nodes had no fault, but the map showed them as down or lost in some second.
	FalselyDownNodes, FalselyLostNodes []string
}

// Phase has the requests of a period, and the mean load of a storage machine or disk.
type Phase struct {
	Seconds                               float64
	Gets, Puts                            RequestReport
	ProcessorFraction, DiskFraction       float64
	SentPacketsPerSecond, SentMBPerSecond float64
	// The sizes are those at the end of the period.
	LogicalBytes, StoredBytes int64
	// Counters are the totals of all storage machines.
	Counters Counters
}

func newPhase(scenario Scenario, counters Counters, duration time.Duration) Phase {
	machineSeconds := float64(scenario.MachineCount) * duration.Seconds()
	phase := Phase{
		Seconds: duration.Seconds(), Counters: counters,
		ProcessorFraction: counters.ProcessorTime.Seconds() / machineSeconds /
			float64(scenario.StorageMachine.CoreCount),
		DiskFraction: counters.DiskTime.Seconds() / machineSeconds / float64(scenario.NodesPerMachine),
	}
	for _, traffic := range counters.Traffic {
		phase.SentPacketsPerSecond += float64(traffic.PacketCount) / machineSeconds
		phase.SentMBPerSecond += float64(traffic.ByteCount) / 1e6 / machineSeconds
	}
	return phase
}

func (phase Phase) writeProgress(output io.Writer, elapsed time.Duration, load PeakReport) {
	line := fmt.Sprintf("%4.0f s: processor %3.0f%%, disk %3.0f%%; %s; MB, packets and new connections:",
		elapsed.Seconds(), 100*phase.ProcessorFraction, 100*phase.DiskFraction, load)
	for class, traffic := range phase.Counters.Traffic {
		line += fmt.Sprintf(" %s %.1f %d %d;", qos.Class(class), float64(traffic.ByteCount)/1e6, traffic.PacketCount,
			traffic.ConnectionCount)
	}
	fmt.Fprintln(output, line)
}

// WaveReport compares a wave with its minimum cost.
type WaveReport struct {
	HasFinished               bool
	Seconds, ProgressFraction float64
	// PlannedSeconds is the duration by the dry run, and MinSeconds the least that the caps allow.
	PlannedSeconds, MinSeconds float64
	// VolumeCount and Minimum are those of the dry run.
	VolumeCount int
	Minimum     volumemeta.Traffic
	// The ratios are those of the cluster's own account.
	NetworkRatio, ReadRatio, WriteRatio float64
	// WireRatio is NetworkRatio by the simulator's own count, which includes what killed nodes never reported. It
	// omits the bytes between nodes of one machine.
	WireRatio float64
}

func newWaveReport(wave *waveadmin.ConversionReport, counters Counters) WaveReport {
	return WaveReport{
		HasFinished: wave.State == waveadmin.ConversionFinished, Seconds: wave.DurationSeconds,
		ProgressFraction: wave.ProgressFraction,
		NetworkRatio:     divideCounts(wave.Measured.NetworkBytes, wave.Minimum.NetworkBytes),
		WireRatio:        divideCounts(counters.Traffic[qos.ClassConversion].ByteCount, wave.Minimum.NetworkBytes),
		ReadRatio:        divideCounts(wave.Measured.DiskReadBytes, wave.Minimum.DiskReadBytes),
		WriteRatio:       divideCounts(wave.Measured.DiskWriteBytes, wave.Minimum.DiskWriteBytes),
	}
}

func divideCounts(dividend, divisor int64) float64 {
	return float64(dividend) / float64(max(1, divisor))
}

// BackgroundReport describes the connections of conversion and repair between storage machines.
type BackgroundReport struct {
	TrafficCounters
	PacketsPerMiB float64
	// DiskMBPerSecond is what a disk read and wrote for them while the work was steady, which omits its start and its
	// tail.
	DiskMBPerSecond float64
}

func (counters Counters) sumBackgroundTraffic() TrafficCounters {
	conversion, repair := counters.Traffic[qos.ClassConversion], counters.Traffic[qos.ClassRepair]
	return TrafficCounters{
		PacketCount: conversion.PacketCount + repair.PacketCount, ByteCount: conversion.ByteCount + repair.ByteCount,
		ConnectionCount: conversion.ConnectionCount + repair.ConnectionCount,
	}
}

// sampleBackgroundWork runs until ctx ends, and writes a line per second to progress.
func (c *simulatedCluster) sampleBackgroundWork(
	ctx context.Context, progress io.Writer,
) (BackgroundReport, PeakReport) {
	samples := []loadSample{c.takeLoadSample()}
	first := samples[0].storage
	printed, diskBytes := first, []int64{0}
	for clock.Sleep(ctx, sampleInterval) == nil {
		samples = append(samples, c.takeLoadSample())
		current := samples[len(samples)-1].storage
		diskBytes = append(diskBytes, current.BackgroundDiskBytes-first.BackgroundDiskBytes)
		if elapsed := time.Duration(len(diskBytes)-1) * sampleInterval; elapsed%time.Second == 0 {
			change := current
			change.addCounters(printed, -1)
			newPhase(c.scenario, change, time.Second).writeProgress(progress, elapsed,
				findPeaks(samples[len(samples)-1-samplesPerSecond:], c.scenario.MachineCount))
			printed = current
		}
	}
	total := c.sumStorageCounters()
	total.addCounters(first, -1)
	traffic := total.sumBackgroundTraffic()
	return BackgroundReport{
		TrafficCounters: traffic, PacketsPerMiB: divideCounts(traffic.PacketCount<<20, traffic.ByteCount),
		DiskMBPerSecond: computeSteadyRate(diskBytes) / 1e6 /
			float64(c.scenario.MachineCount*c.scenario.NodesPerMachine),
	}, findPeaks(samples, c.scenario.MachineCount)
}

// computeSteadyRate returns the growth per second of totals, which has one value per sampleInterval.
func computeSteadyRate(totals []int64) float64 {
	findFraction := func(fraction float64) int {
		index, _ := slices.BinarySearch(totals, int64(fraction*float64(totals[len(totals)-1])))
		return index
	}
	start, end := findFraction(steadyStartFraction), findFraction(steadyEndFraction)
	return divideCounts(totals[end]-totals[start], int64(end-start)) / sampleInterval.Seconds()
}

// WriteSummary writes the main figures as text.
func (report *Report) WriteSummary(output io.Writer) {
	for index, phase := range []Phase{report.Baseline, report.Work} {
		fmt.Fprintf(output,
			"%-8s %5.1f s: get p50 %.1f, p99 %.1f, max %.0f ms; put p50 %.0f, p99 %.0f, max %.0f ms; %d of %d refused, %d wrong %s%s\n",
			[]string{"baseline", "work"}[index], phase.Seconds, phase.Gets.P50Milliseconds, phase.Gets.P99Milliseconds,
			phase.Gets.MaxMilliseconds,
			phase.Puts.P50Milliseconds, phase.Puts.P99Milliseconds, phase.Puts.MaxMilliseconds,
			phase.Gets.RefusalCount+phase.Puts.RefusalCount, phase.Gets.Count+phase.Puts.Count,
			phase.Gets.WrongAnswerCount+phase.Puts.WrongAnswerCount, phase.Gets.FirstError, phase.Puts.FirstError)
		fmt.Fprintf(output,
			"  storage machine: processor %.0f%%, disk %.0f%%, sent %.0f packets/s and %.2f MB/s; in all %d disk operations, %d seeks\n",
			100*phase.ProcessorFraction, 100*phase.DiskFraction, phase.SentPacketsPerSecond, phase.SentMBPerSecond,
			phase.Counters.DiskOperationCount, phase.Counters.SeekCount)
		fmt.Fprintf(output,
			"  %d MiB stored for %d MiB; sent %d MiB for conversion, %d for repair and %d for packing\n",
			phase.StoredBytes>>20, phase.LogicalBytes>>20,
			phase.Counters.Traffic[qos.ClassConversion].ByteCount>>20,
			phase.Counters.Traffic[qos.ClassRepair].ByteCount>>20,
			phase.Counters.Traffic[qos.ClassPacking].ByteCount>>20)
	}
	for _, drain := range report.Drains {
		fmt.Fprintf(output, "drain: %.1f s (planned %.1f)\n", drain.Seconds, drain.PlannedSeconds)
	}
	if report.CollectionSeconds > 0 {
		fmt.Fprintf(output, "gc: %.1f s\n", report.CollectionSeconds)
	}
	wave, background := report.Wave, report.Background
	fmt.Fprintf(output,
		"wave: %.0f%% in %.1f s (planned %.1f, at least %.1f); times the minimum: network %.3f (on the wire %.3f), read %.3f, written %.3f\n",
		100*wave.ProgressFraction, wave.Seconds, wave.PlannedSeconds, wave.MinSeconds, wave.NetworkRatio,
		wave.WireRatio, wave.ReadRatio, wave.WriteRatio)
	fmt.Fprintf(output, "background: %d MiB, %.0f packets per MiB, %d connections, %.1f MB/s per disk\n",
		background.ByteCount>>20, background.PacketsPerMiB, background.ConnectionCount, background.DiskMBPerSecond)
	fmt.Fprintf(output, "links: %s\n", report.Links)
	fmt.Fprintf(output, "busiest second: %s\n", report.Peaks)
	fmt.Fprintf(output, "finished: %t; nodes without a fault: %d down, %d lost; problems: %q\n",
		report.HasFinished, len(report.FalselyDownNodes), len(report.FalselyLostNodes), report.Problems)
}
