package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
)

const (
	// announcedSeedCount seeds hear of a node, because a restore may not know the first that answers.
	announcedSeedCount = 8
	// promptAnswerTimeout is the longest call to a seed that is not overloaded.
	promptAnswerTimeout = 200 * time.Millisecond
	// After firstSeedTimeout, groups that double from minSeedGroupSize reach 124 seeds within announcementTimeout.
	firstSeedTimeout = time.Second
	minSeedGroupSize = 4
	seedCheckTimeout = 5 * time.Second
	// A seed counts as running for runningLifetime after it has answered a check.
	runningLifetime = 4 * time.Second
	// overloadedRoundCount is how long a node spares seeds that run but answer late.
	overloadedRoundCount = 30
)

// seedAnnouncer selects the seeds to which a node announces itself. All nodes do so at once when the root is late, and
// each further seed costs a handshake. Slow seeds must not get more of those, so a node calls a seed other than its
// first only after isRunning has found it responsive.
type seedAnnouncer struct {
	// seeds starts with the one that gets a call in every round.
	seeds []string
	// isRunning is rpc.Client.IsServerRunning.
	isRunning func(ctx context.Context, address string) bool
	// checkedSeeds holds the addresses for which isRunning has yet to return.
	checkedSeeds sync.Map
	// runningTimes maps an address to the time.Time at which isRunning has last returned true.
	runningTimes sync.Map
	// lateRoundCount counts the consecutive rounds in which the first seed was running, but did not answer.
	lateRoundCount int
	// nextOffset counts the calls of callOtherSeed, which skips skippedRoundCount rounds after a late answer.
	nextOffset        int
	skippedRoundCount atomic.Int64
	// calls outlast their round.
	calls sync.WaitGroup
}

type announceFunc func(ctx context.Context, address string) error

// delayOtherSeeds precedes the first round of an outage. With many seeds the cluster is large, so a short delay of its
// probes must not cost announcedSeedCount handshakes per node.
func (announcer *seedAnnouncer) delayOtherSeeds() {
	if len(announcer.seeds) > announcedSeedCount {
		announcer.skippedRoundCount.Store(overloadedRoundCount + rand.Int64N(overloadedRoundCount))
	}
}

// runRound calls the first seed. If that is paused or gone, it searches all others at once, because a restore waits for
// the node only for membership.AnnouncementPeriod.
func (announcer *seedAnnouncer) runRound(ctx context.Context, announce announceFunc) {
	if len(announcer.seeds) == 0 {
		return
	}
	result := announcer.startCall(ctx, announce, announcer.seeds[0])
	hasAnswered, isPrompt := receiveWithin(ctx, result, promptAnswerTimeout)
	hasEnded := isPrompt
	if !isPrompt {
		announcer.startCheck(ctx, announcer.seeds[0], make(chan string, 1))
		hasAnswered, hasEnded = receiveWithin(ctx, result, firstSeedTimeout-promptAnswerTimeout)
	}
	// A seed may also run and never answer, as behind a link with a wrong MTU.
	runningAt, _ := announcer.runningTimes.LoadOrStore(announcer.seeds[0], time.Time{})
	if !hasEnded && time.Since(runningAt.(time.Time)) < runningLifetime && announcer.lateRoundCount < overloadedRoundCount {
		announcer.lateRoundCount++
		return
	}
	announcer.lateRoundCount = 0
	if !hasAnswered {
		announcer.searchSeeds(ctx, announce)
	} else if isPrompt {
		announcer.callOtherSeed(ctx, announce)
	}
}

// callOtherSeed takes the seeds after the first in turn.
func (announcer *seedAnnouncer) callOtherSeed(ctx context.Context, announce announceFunc) {
	others := announcer.seeds[1:min(len(announcer.seeds), announcedSeedCount)]
	if len(others) == 0 || announcer.skippedRoundCount.Add(-1) >= 0 {
		return
	}
	address, running := others[announcer.nextOffset%len(others)], make(chan string, 1)
	announcer.nextOffset++
	announcer.startCheck(ctx, address, running)
	announcer.calls.Go(func() {
		if _, isRunning := receiveWithin(ctx, running, promptAnswerTimeout); !isRunning {
			return
		}
		if _, isPrompt := receiveWithin(ctx, announcer.startCall(ctx, announce, address), promptAnswerTimeout); !isPrompt {
			announcer.skippedRoundCount.Store(overloadedRoundCount)
		}
	})
}

// searchSeeds checks the other seeds in growing groups, and moves one to the front that runs and does not fail.
func (announcer *seedAnnouncer) searchSeeds(ctx context.Context, announce announceFunc) {
	remaining, running := announcer.seeds[1:], make(chan string, len(announcer.seeds))
	for groupSize := minSeedGroupSize; ctx.Err() == nil; groupSize *= 2 {
		group := remaining[:min(groupSize, len(remaining))]
		remaining = remaining[len(group):]
		for _, address := range group {
			announcer.startCheck(ctx, address, running)
		}
		timeout := promptAnswerTimeout
		if len(remaining) == 0 {
			timeout = firstSeedTimeout
		}
		for {
			address, isRunning := receiveWithin(ctx, running, timeout)
			if !isRunning {
				break
			}
			result := announcer.startCall(ctx, announce, address)
			if hasAnswered, hasEnded := receiveWithin(ctx, result, promptAnswerTimeout); hasAnswered || !hasEnded {
				// The failed seed goes last, so that two of them cannot alternate.
				others := slices.DeleteFunc(slices.Clone(announcer.seeds[1:]), func(seed string) bool { return seed == address })
				announcer.seeds = slices.Concat([]string{address}, others, announcer.seeds[:1])
				return
			}
		}
		if len(remaining) == 0 {
			return
		}
	}
}

// startCheck sends address to running if its server runs. It does nothing while an earlier check waits for that server.
func (announcer *seedAnnouncer) startCheck(ctx context.Context, address string, running chan<- string) {
	if _, isPending := announcer.checkedSeeds.LoadOrStore(address, struct{}{}); isPending {
		return
	}
	announcer.calls.Go(func() {
		defer announcer.checkedSeeds.Delete(address)
		ctx, cancel := context.WithTimeout(ctx, seedCheckTimeout)
		defer cancel()
		if announcer.isRunning(ctx, address) {
			announcer.runningTimes.Store(address, time.Now())
			running <- address
		}
	})
}

// startCall's result receives whether the call has succeeded.
func (announcer *seedAnnouncer) startCall(ctx context.Context, announce announceFunc, address string) <-chan bool {
	result := make(chan bool, 1)
	announcer.calls.Go(func() {
		ctx, cancel := clock.WithRunningTimeout(ctx, announcementTimeout)
		defer cancel()
		result <- announce(ctx, address) == nil
	})
	return result
}

func receiveWithin[Value any](
	ctx context.Context, values <-chan Value, timeout time.Duration,
) (value Value, hasReceived bool) {
	select {
	case value = <-values:
		return value, true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return value, false
}
