package build

import (
	"context"
	"sync"
	"time"

	"restripe/internal/base/topology"
)

// CancelBuild cancels every job of key on builders, whichever driver has submitted it. It waits for at most cancelTimeout.
// The calls to slower nodes continue until ctx ends, or until orphanTimeout, after which those nodes cancel the jobs themselves.
func CancelBuild(ctx context.Context, nodes Nodes, key Key, builders []topology.NodeID) {
	ctx, endCalls := context.WithTimeout(ctx, orphanTimeout)
	var calls sync.WaitGroup
	for _, node := range builders {
		calls.Go(func() {
			jobs, _ := retryCall(ctx, func(ctx context.Context) ([]ListedJob, error) { return nodes.ListJobs(ctx, node, key) })
			for _, job := range jobs {
				if !job.IsFinished {
					_, _ = retryCall(ctx, func(ctx context.Context) (Status, error) { return nodes.ShortenJob(ctx, node, job.ID, Cancel) })
				}
			}
		})
	}
	go func() {
		calls.Wait()
		endCalls()
	}()
	select {
	case <-ctx.Done():
	case <-time.After(cancelTimeout):
	}
}
