package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
)

// fakeSeeds answers after the delay of each address, and never for the others.
type fakeSeeds struct {
	addresses []string
	delays    map[string]time.Duration

	mutex      sync.Mutex
	callCounts map[string]int
	answeredAt time.Time
}

func newFakeSeeds(seedCount int) *fakeSeeds {
	seeds := &fakeSeeds{delays: map[string]time.Duration{}, callCounts: map[string]int{}}
	for index := range seedCount {
		seeds.addresses = append(seeds.addresses, fmt.Sprint("seed", index))
	}
	return seeds
}

func (seeds *fakeSeeds) answerCall(ctx context.Context, address string) error {
	seeds.mutex.Lock()
	seeds.callCounts[address]++
	seeds.mutex.Unlock()
	delay, isRunning := seeds.delays[address]
	if !isRunning {
		delay = time.Hour
	}
	err := clock.Sleep(ctx, delay)
	seeds.mutex.Lock()
	defer seeds.mutex.Unlock()
	if err == nil && seeds.answeredAt.IsZero() {
		seeds.answeredAt = time.Now()
	}
	return err
}

func (seeds *fakeSeeds) isRunning(_ context.Context, address string) bool {
	return seeds.delays[address] > 0
}

func (seeds *fakeSeeds) runRounds(ctx context.Context, roundCount int) (callCount int) {
	announcer := &seedAnnouncer{seeds: slices.Clone(seeds.addresses), isRunning: seeds.isRunning}
	for range roundCount {
		announcer.runRound(ctx, seeds.answerCall)
		time.Sleep(announcementInterval)
	}
	announcer.calls.Wait()
	for _, count := range seeds.callCounts {
		callCount += count
	}
	return callCount
}

// F1150: each node called 8 seeds per second, and all of them once they were slow.
func TestNodeCallsFewerSeedsWhenTheyAreSlow(t *testing.T) {
	const roundCount = 2 * announcedSeedCount
	for _, testCase := range []struct {
		delay                    time.Duration
		seedCount, callsPerRound int
	}{{time.Millisecond, announcedSeedCount, 2}, {firstSeedTimeout / 2, 1, 1}, {time.Minute, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			seeds := newFakeSeeds(33)
			for _, address := range seeds.addresses {
				seeds.delays[address] = testCase.delay
			}
			require.Equal(t, roundCount*testCase.callsPerRound, seeds.runRounds(t.Context(), roundCount))
			require.Len(t, seeds.callCounts, testCase.seedCount)
		})
	}
}

func TestNodeSparesTheOtherSeedsAfterALateAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seeds := newFakeSeeds(announcedSeedCount)
		for _, address := range seeds.addresses {
			seeds.delays[address] = time.Second
		}
		seeds.delays["seed0"] = time.Millisecond
		require.Equal(t, overloadedRoundCount+1, seeds.runRounds(t.Context(), overloadedRoundCount))
	})
}

func TestNodeOfALargeClusterCallsOneSeedInAShortOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seeds := newFakeSeeds(announcedSeedCount + 1)
		for _, address := range seeds.addresses {
			seeds.delays[address] = time.Millisecond
		}
		announcer := &seedAnnouncer{seeds: seeds.addresses, isRunning: seeds.isRunning}
		announcer.delayOtherSeeds()
		countCalledSeeds := func(roundCount int) int {
			for range roundCount {
				announcer.runRound(t.Context(), seeds.answerCall)
				announcer.calls.Wait()
			}
			return len(seeds.callCounts)
		}
		require.Equal(t, 1, countCalledSeeds(overloadedRoundCount))
		require.Equal(t, announcedSeedCount, countCalledSeeds(overloadedRoundCount+announcedSeedCount))
	})
}

func TestNodeLeavesARunningSeedThatNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seeds := newFakeSeeds(2)
		seeds.delays["seed0"], seeds.delays["seed1"] = time.Hour, time.Millisecond
		seeds.runRounds(t.Context(), overloadedRoundCount+1)
		require.Equal(t, 1, seeds.callCounts["seed1"])
	})
}

func TestNodeFindsItsOnlyRunningSeedWithinTheTimeout(t *testing.T) {
	const seedCount, roundCount = 125, 5
	for _, index := range []int{0, 1, announcedSeedCount, seedCount - 1} {
		synctest.Test(t, func(t *testing.T) {
			seeds, startedAt := newFakeSeeds(seedCount), time.Now()
			seeds.delays[seeds.addresses[index]] = time.Millisecond
			seeds.runRounds(t.Context(), roundCount)
			require.WithinRange(t, seeds.answeredAt, startedAt, startedAt.Add(announcementTimeout))
			require.Equal(t, roundCount, seeds.callCounts[seeds.addresses[index]])
			require.Zero(t, seeds.callCounts[seeds.addresses[seedCount-2]], "a stopped seed was called")
		})
	}
}
