package tablet

import (
	"sync"
	"time"
)

const (
	// minSlowDelay is the mean delay from which a host counts as slow, or as faulty if its load does not explain it.
	minSlowDelay = 15 * time.Millisecond
	// A faulty host hands over to one whose delay is slowDelayFactor times lower.
	slowDelayFactor = 8
	// recoveryDuration is the hysteresis: for so long a host that was faulty takes no leader from a running host, and
	// one that was slow or has started takes none for the sake of equal counts.
	recoveryDuration = 30 * time.Second
	// maxDelaySample and delaySampleCount keep a single pause from counting as slowness.
	maxDelaySample   = 100 * time.Millisecond
	delaySampleCount = 16
	// syncHopCount bounds the passes through the run queue that the duration of a sync includes.
	syncHopCount = 8
	// A process that uses busyUtilization of its cores can explain any scheduling delay, because it may share them.
	busyUtilization = 0.125
)

// hostLoad says how well a host would serve as a leader.
type hostLoad struct {
	LeaderCount int `cbor:"1,keyasint"`
	// Delay is the moving average, over ticks, of the scheduling delay or the longest sync, whichever is greater.
	Delay time.Duration `cbor:"2,keyasint"`
	// HealthyDuration is the time since the start, or since Delay was last minSlowDelay or more.
	HealthyDuration time.Duration `cbor:"3,keyasint"`
	IsStopping      bool          `cbor:"4,keyasint"`
	Padding         []byte        `cbor:"5,keyasint,omitempty"`
	// FaultDelay is the part of Delay that the load of the process does not explain, such as a slow disk or stolen CPU
	// time. Only that part stays behind when a leader moves.
	FaultDelay time.Duration `cbor:"170,keyasint,omitempty"`
	// CallRate is the number of calls per second that the leaders serve.
	CallRate float64 `cbor:"220,keyasint,omitempty"`
	// RemainingRecovery is positive until recoveryDuration after the host was last faulty.
	RemainingRecovery time.Duration `cbor:"171,keyasint,omitempty"`
}

func (load hostLoad) isFaulty() bool { return load.FaultDelay >= minSlowDelay }

func (load hostLoad) isSlowerThan(other hostLoad) bool {
	return load.isFaulty() && other.RemainingRecovery == 0 && other.Delay*slowDelayFactor <= load.FaultDelay
}

func (load hostLoad) isBusierThan(other hostLoad) bool {
	return other.HealthyDuration >= recoveryDuration && other.LeaderCount+2 <= load.LeaderCount
}

// loadSample describes one tick.
type loadSample struct {
	schedulingDelay, syncDuration time.Duration
	// utilization is the share of its cores that the process has used.
	utilization float64
}

// loadMeter derives all of hostLoad but LeaderCount and CallRate. It is safe for concurrent use.
type loadMeter struct {
	mutex sync.Mutex
	load  hostLoad
	// schedulingDelay and utilization are moving averages, like hostLoad.Delay.
	schedulingDelay time.Duration
	utilization     float64
}

func (meter *loadMeter) recordSample(sample loadSample, interval time.Duration) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	load := &meter.load
	load.Delay = addDelaySample(load.Delay, max(sample.schedulingDelay, sample.syncDuration))
	meter.schedulingDelay = addDelaySample(meter.schedulingDelay, sample.schedulingDelay)
	meter.utilization += (sample.utilization - meter.utilization) / delaySampleCount

	maxLoadDelay := time.Duration(meter.utilization / busyUtilization * float64(maxDelaySample))
	load.FaultDelay = max(0, load.Delay-min(syncHopCount*meter.schedulingDelay, maxLoadDelay))
	load.HealthyDuration += interval
	if load.Delay >= minSlowDelay {
		load.HealthyDuration = 0
	}
	load.RemainingRecovery = max(0, load.RemainingRecovery-interval)
	if load.isFaulty() {
		load.RemainingRecovery = recoveryDuration
	}
}

func addDelaySample(average, sample time.Duration) time.Duration {
	return average + (min(sample, maxDelaySample)-average)/delaySampleCount
}

func (meter *loadMeter) markStopping() {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.load.IsStopping = true
}

func (meter *loadMeter) getLoad() hostLoad {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.load
}
