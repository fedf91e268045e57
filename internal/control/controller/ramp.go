package controller

import (
	"context"
	"time"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
)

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
		interval: buildIntervalPerCore / time.Duration(coreCount), vacancies: make(chan struct{}, maxVacancyCount), turn: make(chan struct{}, 1),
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

func (ramp *buildRamp) waitForTurn(ctx context.Context) error {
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
	case <-time.After(ramp.interval - time.Since(ramp.grownAt)):
		ramp.grownAt = time.Now()
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// selectRamp gives repairs a ramp of their own, so that they wait for no conversion and no move.
func (limits *processLimits) selectRamp(step planner.Step) *buildRamp {
	if step.Class == qos.ClassRepair && !step.IsMove {
		return limits.repairRamp
	}
	return limits.otherRamp
}

// beginsCappedBuild reports whether step begins an operation that has jobs, in a class that has a cap.
func beginsCappedBuild(step planner.Step, clusterMap *cluster.Map) bool {
	return step.Action == planner.Begin && !step.Next.Operation.IsBuilt && getCapShare(clusterMap, step.Class) < 1
}
