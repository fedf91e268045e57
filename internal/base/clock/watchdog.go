package clock

import (
	"context"
	"time"
)

// watchdogInterval is the time between the checks of a watchdog.
const watchdogInterval = time.Second

// RunWithWatchdog cancels work once check fails, and then returns the error of check.
func RunWithWatchdog(ctx context.Context, check, work func(context.Context) error) error {
	workCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var checkErr error
	stopChecks := StartRepeating(ctx, watchdogInterval, func(ctx context.Context) bool {
		if err := check(ctx); err != nil && ctx.Err() == nil {
			checkErr = err
			cancel()
		}
		return checkErr == nil
	})
	err := work(workCtx)
	if stopChecks(); err != nil && checkErr != nil {
		return checkErr
	}
	return err
}
