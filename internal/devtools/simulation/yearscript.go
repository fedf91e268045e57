package simulation

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/metadata/volumemeta"
)

// YearScript is a year in which cohorts age, disks fail and a cohort retires. Every volume starts as 6+3.
type YearScript struct {
	// Months lists those with a review, in ascending order. An event in another month does not happen.
	Months []int
	// Without AppliesAdvice the profile stays fixed.
	AppliesAdvice     bool
	FourthParityMonth int
	// Window is the conversion window. A review starts LeadSeconds before it opens.
	Window      string
	LeadSeconds float64

	Cohorts                          []CohortScript
	NodesPerCohort, RackCount        int
	ChunkBytes                       int64
	InitialRowCount, MonthlyRowCount int
}

// CohortScript is the life of one cohort. It retires in LastMonth, and loses one disk in each of FailureMonths.
type CohortScript struct {
	Name                  string
	FirstMonth, LastMonth int
	FailureMonths         []int
	// The annual failure rate of its drive model is InitialPercent until AgingMonth, and then rises each month.
	InitialPercent, AgingMonth, MonthlyIncrease float64
}

func (cohort CohortScript) isInService(month int) bool {
	return month >= cohort.FirstMonth && month <= cohort.LastMonth
}

func (cohort CohortScript) getFailurePercent(month float64) float64 {
	return cohort.InitialPercent + cohort.MonthlyIncrease*max(0, month-cohort.AgingMonth)
}

// NewYearScript returns three generations of disks, of which the oldest is replaced in autumn.
func NewYearScript() YearScript {
	const never = 100
	return YearScript{
		Months: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, AppliesAdvice: true, FourthParityMonth: 2,
		Window: "22:00-06:00 Europe/Berlin", LeadSeconds: 20,
		Cohorts: []CohortScript{
			{Name: "old", LastMonth: 10, FailureMonths: []int{4, 7}, InitialPercent: 6, MonthlyIncrease: 0.3},
			{
				Name: "aging", LastMonth: never, FailureMonths: []int{9, 12}, InitialPercent: 1.5, AgingMonth: 2,
				MonthlyIncrease: 0.8,
			},
			{Name: "new", FirstMonth: 7, LastMonth: never, FailureMonths: []int{11}, InitialPercent: 1},
		},
		NodesPerCohort: 20, RackCount: 10, ChunkBytes: 64 << 10, InitialRowCount: 160, MonthlyRowCount: 16,
	}
}

// getScenario returns the cluster without its storage machines.
func (script YearScript) getScenario() Scenario {
	const rowsPerVolume = 8
	return Scenario{
		Seed: 1, RackCount: script.RackCount, MetadataServerCount: 9, GatewayCount: 1, TabletCount: 1,
		StorageMachine: physicalMachine, ServerMachine: physicalMachine, Disk: solidStateDisk,
		LatencyMicroseconds: 100, SegmentBytes: 59_948,
		NodeLinkBytesPerSecond: int64(physicalMachine.LinkBytesPerSecond),
		ChunkBytes:             script.ChunkBytes,
		VolumeBytes:            rowsPerVolume * script.ChunkBytes * int64(wideProfile.DataCount),
		RepairDelaySeconds:     5, InitialProfile: narrowProfile,
	}
}

// YearReport is the result of a YearScript.
type YearReport struct {
	Months []MonthReport
	// Waves is the cluster's history, the latest first.
	Waves []*waveadmin.ConversionReport
	// WindowWaitCount reviews had a wave that waited for the window. BytesOutsideWindow were sent or converted
	// meanwhile.
	WindowWaitCount    int
	BytesOutsideWindow int64
	// The network bytes are the simulator's own count. Those of repairs include drains.
	ConversionNetworkBytes, RepairNetworkBytes int64
	// BackgroundDiskBytes also covers scrubs and packing.
	BackgroundDiskBytes int64
	// VerifiedObjectCount sums the objects that were read back after each review.
	VerifiedObjectCount int
}

// MonthReport is the state at the end of a review.
type MonthReport struct {
	Month                     int
	Time                      time.Time
	Events                    []string
	LogicalBytes, StoredBytes int64
	// Policies has the form "old 6+3" for each cohort.
	Policies []string
	// MinNines is the lowest durability among the cohorts, by the model of the advice.
	MinNines float64
}

func (month *MonthReport) setState(status *statusadmin.Status, cohorts []waveadmin.Cohort) {
	month.LogicalBytes, month.StoredBytes, month.MinNines = status.LogicalBytes, status.StoredBytes, math.MaxFloat64
	for _, cohort := range cohorts {
		month.Policies = append(month.Policies, fmt.Sprint(cohort.Name, " ", cohort.Policy))
		for _, option := range cohort.Advice.Options {
			if option.Profile == cohort.Policy {
				month.MinNines = min(month.MinNines, option.Nines)
			}
		}
	}
}

func (month MonthReport) writeLine(output io.Writer) {
	fmt.Fprintf(output, "%s: %3d MiB at %.3fx, %.1f nines; %s\n", month.Time.Format("2006-01-02 15:04"),
		month.LogicalBytes>>20,
		divideCounts(month.StoredBytes, month.LogicalBytes), month.MinNines,
		strings.Join(slices.Concat(month.Policies, month.Events), ", "))
}

// GetMeanOverhead returns the stored bytes of all reviews per logical byte.
func (report *YearReport) GetMeanOverhead() float64 {
	var storedBytes, logicalBytes int64
	for _, month := range report.Months {
		storedBytes, logicalBytes = storedBytes+month.StoredBytes, logicalBytes+month.LogicalBytes
	}
	return divideCounts(storedBytes, logicalBytes)
}

// SumWaves returns the measured bytes of all waves, their minimum, and those of full rewrites.
func (report *YearReport) SumWaves() (measured, minimum, fullRewrite volumemeta.Traffic) {
	for _, wave := range report.Waves {
		measured, minimum = measured.AddTraffic(wave.Measured), minimum.AddTraffic(wave.Minimum)
		fullRewrite = fullRewrite.AddTraffic(wave.FullRewrite)
	}
	return measured, minimum, fullRewrite
}

// WriteSummary writes a line per month, and the totals.
func (report *YearReport) WriteSummary(output io.Writer) {
	for _, month := range report.Months {
		month.writeLine(output)
	}
	const mebibyte = 1 << 20
	measured, minimum, fullRewrite := report.SumWaves()
	fmt.Fprintf(output, "mean space %.3fx; %d objects verified\n", report.GetMeanOverhead(), report.VerifiedObjectCount)
	fmt.Fprintf(output,
		"%d waves sent %.1f MiB (minimum %.1f, full rewrite %.1f), read %.1f (%.1f) and wrote %.1f (%.1f)\n",
		len(report.Waves),
		float64(measured.NetworkBytes)/mebibyte, float64(minimum.NetworkBytes)/mebibyte,
		float64(fullRewrite.NetworkBytes)/mebibyte,
		float64(measured.DiskReadBytes)/mebibyte, float64(minimum.DiskReadBytes)/mebibyte,
		float64(measured.DiskWriteBytes)/mebibyte, float64(minimum.DiskWriteBytes)/mebibyte)
	fmt.Fprintf(output, "%d reviews waited for the window, and moved %d bytes outside it\n", report.WindowWaitCount,
		report.BytesOutsideWindow)
	fmt.Fprintf(output,
		"on the wire: %d MiB for conversion, %d for repairs and drains; %d MiB of background disk transfers\n",
		report.ConversionNetworkBytes>>20, report.RepairNetworkBytes>>20, report.BackgroundDiskBytes>>20)
}
