package converter

import (
	"context"
	"sync/atomic"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/planner"
	"restripe/internal/control/workload"
)

const (
	// An audit waits for the slowest node of a volume, as a read does. Steps are fanOutIntervalFactor audits apart, so
	// they slow down with handshakes, seeks and busy processors. See journal/scheduler.md.
	fanOutIntervalFactor = 5
	// maxFanOutInterval keeps one node that hangs from stopping the wave.
	maxFanOutInterval = 300 * time.Millisecond
	// initialFanOutInterval applies to the first step after fanOutIdleTimeout, whose calls may all need a handshake.
	initialFanOutInterval = 150 * time.Millisecond
	fanOutIdleTimeout     = 10 * time.Second
	// maxFanOutSpeedup bounds the handshakes that one tablet's steps cost its server.
	maxFanOutSpeedup = 4
)

// fanOutPacer spaces the seals and retirements of a capped wave. Each causes calls to all nodes of a volume. Their cost
// is in packets and handshakes, and has been paid by the time that a node's scheduler sees them.
type fanOutPacer struct {
	// turn is a mutex that queues the waiting steps in order. It guards startedAt, the start of the latest step.
	turn      chan struct{}
	startedAt time.Time
	interval  atomic.Int64
}

func newFanOutPacer() *fanOutPacer { return &fanOutPacer{turn: make(chan struct{}, 1)} }

func (pacer *fanOutPacer) recordAudit(duration time.Duration) {
	pacer.interval.Store(int64(min(fanOutIntervalFactor*duration, maxFanOutInterval)))
}

// getFanOutSpeedup divides the steps per second of all servers in proportion to the backlogs, of which a tablet has
// backlogFraction. The server with the largest tablet would otherwise end a merge long after all others.
func getFanOutSpeedup(clusterMap *cluster.Map, backlogFraction float64) float64 {
	type key struct{}
	serverCount := cluster.DeriveFromMembership(clusterMap, key{}, func() int {
		return len(clusterMap.ListNodes(func(node cluster.Node) bool {
			return node.State == cluster.NodeUp && node.HasRole(config.RoleMetadata)
		}))
	})
	pacerCount := min(serverCount, clusterMap.Settings.TabletCount)
	return min(max(backlogFraction*float64(pacerCount), 1), maxFanOutSpeedup)
}

// waitForTurn divides the interval before this step by speedup.
func (pacer *fanOutPacer) waitForTurn(ctx context.Context, speedup float64) error {
	select {
	case pacer.turn <- struct{}{}:
		defer func() { <-pacer.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if time.Since(pacer.startedAt) > fanOutIdleTimeout {
		pacer.interval.Store(int64(initialFanOutInterval))
	}
	// An audit that ends during the wait can lengthen it.
	getDelay := func() time.Duration {
		return time.Duration(float64(pacer.interval.Load())/speedup) - time.Since(pacer.startedAt)
	}
	for delay := getDelay(); delay > 0; delay = getDelay() {
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	pacer.startedAt = time.Now()
	return nil
}

// ProcessLimits are shared by all leaders of a process. The budget protects the cores of this process, and the pacer
// and the ramps protect the storage nodes.
type ProcessLimits struct {
	budget                *budget.ControlBudget
	waveFanOuts           *fanOutPacer
	repairRamp, otherRamp *buildRamp
}

// NewProcessLimits returns the limits of a process with coreCount cores.
func NewProcessLimits(controlBudget *budget.ControlBudget, coreCount int) *ProcessLimits {
	return &ProcessLimits{
		budget:      controlBudget,
		waveFanOuts: newFanOutPacer(), repairRamp: newBuildRamp(coreCount), otherRamp: newBuildRamp(coreCount),
	}
}

// isPaced reports whether step waits for waveFanOuts. No step of a repair does.
func isPaced(step planner.Step, clusterMap *cluster.Map) bool {
	return step.IsConversion && clusterMap.Wave.IsActive() && clusterMap.Settings.ConversionCap < 1
}

// isSealBeforeSplit selects the seals for which disks and links are waiting. They need little spacing, because the
// builds that follow them have the ramp.
func isSealBeforeSplit(step planner.Step, clusterMap *cluster.Map) bool {
	if step.Action != planner.Seal {
		return false
	}
	return clusterMap.GetTargetProfile(step.Next).DataCount < step.Next.Profile.DataCount
}

// selectPacer returns the wait that precedes step, or nil.
func (converter *Converter) selectPacer(step planner.Step, clusterMap *cluster.Map) func(context.Context) error {
	speedup := getFanOutSpeedup(clusterMap, converter.Shares.GetFraction(workload.Kind(step.Class)))
	switch {
	case isPaced(step, clusterMap):
		if isSealBeforeSplit(step, clusterMap) {
			speedup = maxFanOutSpeedup
		}
		return func(ctx context.Context) error { return converter.Limits.waveFanOuts.waitForTurn(ctx, speedup) }
	case beginsCappedBuild(step, clusterMap):
		return func(ctx context.Context) error { return converter.Limits.selectRamp(step).waitForTurn(ctx, speedup) }
	}
	return nil
}

const (
	// A build that begins submits a job to up to 13 nodes, each over a connection of its own. The number of builds of a
	// process therefore grows by one per buildIntervalPerCore, divided by its cores. See journal/repair-start.md.
	buildIntervalPerCore = 400 * time.Millisecond
	// maxVacancyCount builds may begin at once.
	maxVacancyCount = 4
)

// buildRamp limits how fast the number of builds grows. A build that replaces a finished one does not wait, so the ramp
// does not limit the builds per second.
type buildRamp struct {
	interval time.Duration
	// vacancies has an element for each finished build that has not been replaced.
	vacancies chan struct{}
	// turn is a mutex that queues the waiting builds in order. It guards grownAt, the last start without a vacancy.
	turn    chan struct{}
	grownAt time.Time
}

func newBuildRamp(coreCount int) *buildRamp {
	ramp := &buildRamp{
		interval: buildIntervalPerCore / time.Duration(coreCount), vacancies: make(chan struct{}, maxVacancyCount),
		turn: make(chan struct{}, 1),
	}
	for range maxVacancyCount {
		ramp.addVacancy()
	}
	return ramp
}

func (ramp *buildRamp) addVacancy() {
	select {
	case ramp.vacancies <- struct{}{}:
	default:
	}
}

// waitForTurn divides the interval before this build by speedup.
func (ramp *buildRamp) waitForTurn(ctx context.Context, speedup float64) error {
	select {
	case ramp.turn <- struct{}{}:
		defer func() { <-ramp.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// A build that has a vacancy must not use up the growth that is due.
	if len(ramp.vacancies) > 0 {
		<-ramp.vacancies
		return nil
	}
	select {
	case <-ramp.vacancies:
	case <-time.After(time.Duration(float64(ramp.interval)/speedup) - time.Since(ramp.grownAt)):
		ramp.grownAt = time.Now()
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// selectRamp gives repairs a ramp of their own, so that they wait for no conversion and no move.
func (limits *ProcessLimits) selectRamp(step planner.Step) *buildRamp {
	if step.Class == qos.ClassRepair && !step.IsMove {
		return limits.repairRamp
	}
	return limits.otherRamp
}

// beginsCappedBuild reports whether step begins an operation that has jobs, in a class that has a cap.
func beginsCappedBuild(step planner.Step, clusterMap *cluster.Map) bool {
	return step.Action == planner.Begin && !step.Next.Operation.IsBuilt &&
		workload.GetCapShare(clusterMap, step.Class) < 1
}
