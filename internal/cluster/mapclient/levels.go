package mapclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/release"
	"restripe/internal/rpc"
)

const (
	// greetingTimeout bounds the delay of a node's start while no seed answers.
	greetingTimeout = 5 * time.Second
	// minSeedDelay is the wait for a seed before the next is asked too. It doubles, so busy seeds get few handshakes.
	minSeedDelay         = 250 * time.Millisecond
	releaseCheckInterval = 5 * time.Second
)

// FetchLevels sends greeting to seeds in their order, and returns the levels of the first that answers. Without any
// answer they are zero, and the error is nil unless a seed runs a release without format levels.
func FetchLevels(
	ctx context.Context, client *rpc.Client, seeds []string, greeting rpc.Greeting,
) (levels release.Levels, incompatibleErr error) {
	type answer struct {
		levels release.Levels
		err    error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := clock.WithRunningTimeout(ctx, greetingTimeout)
	defer cancel()
	answers := make(chan answer, len(seeds))
	for delay, runningCount := minSeedDelay, 0; ctx.Err() == nil && len(seeds)+runningCount > 0; {
		if len(seeds) > 0 {
			address := seeds[0]
			seeds = seeds[1:]
			runningCount++
			calls.Go(func() {
				levels, err := client.SendGreeting(ctx, address, greeting)
				answers <- answer{levels, err}
			})
		}
		select {
		case result := <-answers:
			runningCount--
			if result.err == nil {
				return result.levels, nil
			}
			if errors.Is(result.err, release.ErrIncompatible) {
				incompatibleErr = result.err
			}
		case <-time.After(delay):
			delay *= 2
		}
	}
	return levels, incompatibleErr
}

// WatchRelease calls check after each sign that this binary may be incompatible. It returns the first error of check,
// or nil once ctx ends.
func WatchRelease(ctx context.Context, credentials *rpc.Credentials, check func(context.Context) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-credentials.GetMismatches():
		}
		if err := check(ctx); err != nil {
			return err
		}
		_ = clock.Sleep(ctx, releaseCheckInterval)
	}
}
