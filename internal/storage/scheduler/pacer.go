package scheduler

import (
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"time"

	"restripe/internal/base/qos"
)

const (
	// The pacer measures the scheduling delay after each sampleInterval, and changes the rates after each controlInterval.
	sampleInterval  = 25 * time.Millisecond
	controlInterval = 250 * time.Millisecond
	minSampleCount  = 2
	// After idleTimeout without background work the pacer forgets what it has measured, and stops measuring.
	idleTimeout = 10 * time.Second
	// idlePollInterval is how often an idle pacer reads the link's byte counts.
	idlePollInterval = time.Second

	// minRate, in bytes per second, lets the transfers under a low cap advance at the lowest share.
	minRate = 32 << 10
	// Without a delay the share rises by increaseStep times its square root, so that the steps also suit a machine that
	// carries only a small part of the cap.
	increaseStep = 0.05
	// A class starts at initialLinkShare of its cap, which doubles after each interval of its slow start.
	initialLinkShare = 1.0 / 16
	// repairFactor makes repair back off later than conversion.
	repairFactor = 2
	// minStandingDelay is the median lateness of timers from which work is queued for the processors.
	minStandingDelay = 3 * time.Millisecond
	// minRunningShare bounds the discount for steal time, so that a long queue slows the work on any machine.
	minRunningShare = 0.25

	summaryIntervalCount = 60
	maxLoggedShare       = 0.95
)

// delayLimit multiplies the share by target/delay, and at least by minFactor, if the delay exceeds target. It cannot push
// the share below minShare, because other programs may cause the delay.
type delayLimit struct {
	target              time.Duration
	minFactor, minShare float64
}

var (
	// clientLimit leaves a read, which waits for the slowest of its nodes, within 50 ms.
	clientLimit = delayLimit{target: 20 * time.Millisecond, minFactor: 0.7, minShare: 1.0 / 16}
	// overloadLimit keeps calls and heartbeats far from their timeouts. It also applies without clients.
	overloadLimit = delayLimit{target: 100 * time.Millisecond, minFactor: 0.5, minShare: 1.0 / 256}
	// stallLimit replaces overloadLimit for a scheduling delay without a standing queue. The process was stopped, frozen
	// or swapped out, or had a burst of work, and a share below minShare would not shorten that.
	stallLimit = delayLimit{target: overloadLimit.target, minFactor: overloadLimit.minFactor, minShare: 1.0 / 4}
)

// getMaxShare returns the highest share that may follow share.
func (limit delayLimit) getMaxShare(share float64, delay time.Duration) float64 {
	if delay <= limit.target {
		return 1
	}
	return max(limit.minShare, share*max(limit.minFactor, float64(limit.target)/float64(delay)))
}

// Link is the network of a node.
type Link interface {
	// SetRate paces class in both directions. 0 removes the pace.
	SetRate(class qos.Class, bytesPerSecond int64)
	// GetByteCounts returns the totals of class.
	GetByteCounts(class qos.Class) (sent, received int64)
	// GetQueueingDelay returns the time that packets to most peers have recently waited in queues.
	GetQueueingDelay() time.Duration
}

// pacer is an AIMD controller. Each class has a slow start, so that one that joins another does not begin at its cap.
type pacer struct {
	// share is from overloadLimit.minShare to 1.
	share float64
	// slowStartShares limit the link's share too. Each stays at its initial value while its class does not use the link.
	slowStartShares [qos.ClassCount]float64
}

func newPacer() pacer {
	created := pacer{share: 1}
	for _, class := range qos.ThrottledClasses {
		created.slowStartShares[class] = initialLinkShare / getRateFactor(class)
	}
	return created
}

// getRateFactor returns the part of its cap that class gets per share.
func getRateFactor(class qos.Class) float64 {
	if class == qos.ClassRepair {
		return repairFactor
	}
	return 1
}

// measurement describes one controlInterval.
type measurement struct {
	// delay is the largest of the scheduling delays and the link's queueing delay.
	delay time.Duration
	// isStall means that neither the processors nor the link have a standing queue.
	isStall      bool
	hasClients   bool
	isLinkActive [qos.ClassCount]bool
}

func newMeasurement(schedulingDelay, medianLateness, queueingDelay time.Duration) measurement {
	return measurement{
		delay:   max(schedulingDelay, queueingDelay),
		isStall: medianLateness < minStandingDelay && queueingDelay <= overloadLimit.target,
	}
}

func (pacer *pacer) addMeasurement(measured measurement) {
	// A delay lowers the share from what the class that started last has used, so that it slows that class at once.
	share := pacer.share
	for _, class := range qos.ThrottledClasses {
		if measured.isLinkActive[class] {
			share = min(share, pacer.slowStartShares[class])
			pacer.slowStartShares[class] = min(1, 2*pacer.slowStartShares[class])
		} else {
			pacer.slowStartShares[class] = initialLinkShare / getRateFactor(class)
		}
	}
	limit := overloadLimit
	if measured.isStall {
		limit = stallLimit
	}
	maxShare := limit.getMaxShare(share, measured.delay)
	if measured.hasClients {
		maxShare = min(maxShare, clientLimit.getMaxShare(share, measured.delay))
	}
	pacer.share = min(maxShare, pacer.share+increaseStep*math.Sqrt(pacer.share))
}

// getRate returns the pace of class, whose cap is capRate, or 0 if it needs none.
func (pacer *pacer) getRate(class qos.Class, capRate int64) int64 {
	rate := max(minRate, int64(getRateFactor(class)*min(pacer.share, pacer.slowStartShares[class])*float64(capRate)))
	if rate >= capRate {
		return 0
	}
	return rate
}

func (scheduler *Scheduler) applyRatesLocked() {
	if scheduler.link == nil {
		return
	}
	for _, class := range qos.ThrottledClasses {
		capRate := scheduler.caps.Conversion
		if class == qos.ClassRepair {
			capRate = scheduler.caps.Repair
		}
		scheduler.link.SetRate(class, scheduler.pacer.getRate(class, capRate))
	}
}

// RunPacer sets the rates of link until ctx ends. readStealTime returns a total, as clock.ReadStealTime does.
func (scheduler *Scheduler) RunPacer(ctx context.Context, link Link, readStealTime func() time.Duration) {
	for ctx.Err() == nil {
		scheduler.mutex.Lock()
		scheduler.link, scheduler.pacer = link, newPacer()
		scheduler.applyRatesLocked()
		scheduler.mutex.Unlock()
		scheduler.waitForActivity(ctx, link)
		scheduler.paceUntilIdle(ctx, link, readStealTime)
	}
}

// waitForActivity returns once ctx has ended, or background work uses the disk or the link. The link alone counts,
// because a builder or a target may receive megabytes before it first uses its disk.
func (scheduler *Scheduler) waitForActivity(ctx context.Context, link Link) {
	for idleByteCounts := countBuildBytes(link); countBuildBytes(link) == idleByteCounts; {
		select {
		case <-ctx.Done():
			return
		case <-scheduler.activity:
			return
		case <-time.After(idlePollInterval):
		}
	}
}

func (scheduler *Scheduler) paceUntilIdle(ctx context.Context, link Link, readStealTime func() time.Duration) {
	var linkActiveAt [qos.ClassCount]time.Time
	var summary paceSummary
	stealTime := readStealTime()
	for activeAt := time.Now(); ctx.Err() == nil && time.Since(activeAt) < idleTimeout; {
		initialLinkBytes := countBuildBytes(link)
		initialStealTime, startedAt := stealTime, time.Now()
		lateness, medianLateness := measureTimerLateness()
		stealTime = readStealTime()
		// A lower rate does not shorten the time that a hypervisor takes from the machine. The lateness is a maximum,
		// which can hold all of that time. The link's delay is a median, which holds its share of it.
		// See journal/split-duration.md.
		stolenTime := max(0, stealTime-initialStealTime)
		schedulingDelay := max(0, lateness-stolenTime)
		runningShare := max(minRunningShare, 1-float64(stolenTime)/float64(time.Since(startedAt)))
		queueingDelay := time.Duration(runningShare * float64(link.GetQueueingDelay()))
		measured := newMeasurement(schedulingDelay, medianLateness, queueingDelay)
		for class, byteCount := range countBuildBytes(link) {
			if byteCount != initialLinkBytes[class] {
				activeAt, linkActiveAt[class] = time.Now(), time.Now()
			}
			measured.isLinkActive[class] = time.Since(linkActiveAt[class]) < idleTimeout
		}
		select {
		case <-scheduler.activity:
			activeAt = time.Now()
		default:
		}
		scheduler.mutex.Lock()
		measured.hasClients = scheduler.disk.hasRecentClient()
		scheduler.pacer.addMeasurement(measured)
		scheduler.applyRatesLocked()
		scheduler.mutex.Unlock()
		summary.addInterval(scheduler.GetShare(), schedulingDelay, queueingDelay)
	}
}

// paceSummary logs why the node has used less than maxLoggedShare of its caps in summaryIntervalCount intervals.
type paceSummary struct {
	intervalCount                        int
	meanShare                            float64
	maxSchedulingDelay, maxQueueingDelay time.Duration
}

func (summary *paceSummary) addInterval(share float64, schedulingDelay, queueingDelay time.Duration) {
	summary.intervalCount++
	summary.meanShare += share / summaryIntervalCount
	summary.maxSchedulingDelay = max(summary.maxSchedulingDelay, schedulingDelay)
	summary.maxQueueingDelay = max(summary.maxQueueingDelay, queueingDelay)
	if summary.intervalCount < summaryIntervalCount {
		return
	}
	if summary.meanShare < maxLoggedShare {
		slog.Info("delays on this node slow its background work", "mean_share", math.Round(1000*summary.meanShare)/1000,
			"max_scheduling_delay", summary.maxSchedulingDelay, "max_queueing_delay", summary.maxQueueingDelay)
	}
	*summary = paceSummary{}
}

func countBuildBytes(link Link) (byteCounts [qos.ClassCount]int64) {
	for _, class := range qos.ThrottledClasses {
		sent, received := link.GetByteCounts(class)
		byteCounts[class] = sent + received
	}
	return byteCounts
}

// measureTimerLateness returns, after controlInterval, the longest and the median time that a goroutine had to wait for
// a processor. That includes the waits of the process for a core. The median needs minSampleCount samples, so the
// interval is extended if a delay has taken most of it.
func measureTimerLateness() (maxDelay, medianDelay time.Duration) {
	var delays []time.Duration
	for startedAt := time.Now(); time.Since(startedAt) < controlInterval || len(delays) < minSampleCount; {
		dueAt := time.Now().Add(sampleInterval)
		time.Sleep(sampleInterval)
		// A timer wakes its goroutine ahead of the run queue, in which the handler of a call waits.
		runtime.Gosched()
		delays = append(delays, time.Since(dueAt))
	}
	slices.Sort(delays)
	return delays[len(delays)-1], delays[(len(delays)-1)/2]
}
