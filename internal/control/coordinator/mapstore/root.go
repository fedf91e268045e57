package mapstore

import (
	"context"
	"errors"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/tablet"
)

// Root is the root tablet during one term of this process's leadership.
type Root struct {
	Store  *Store
	Leader *tablet.Leader
	// Client reaches the nodes and the other tablets.
	Client *mapclient.Client
}

// ViewMap returns the map, linearizably.
func (root Root) ViewMap(ctx context.Context) (*cluster.Map, error) {
	return root.Store.ViewMap(ctx, root.Leader)
}

// EditMap commits edit, which may run more than once.
func (root Root) EditMap(ctx context.Context, edit func(Editor) error) error {
	return root.Store.editMap(ctx, root.Leader, edit)
}

// GetTime returns the cluster time.
func (root Root) GetTime() time.Time { return root.Leader.GetClock().GetTime() }

// Task is periodic work of the root's leader.
type Task struct {
	Description string
	Interval    time.Duration
	// Run gets the leader's current map, without a confirmation of the leadership. Its calls do not overlap.
	Run func(context.Context, *cluster.Map) error
}

// RunTask repeats task until ctx ends. It skips the runs that precede the initialization of the cluster.
func (root Root) RunTask(ctx context.Context, task Task) {
	clock.RunPeriodically(ctx, task.Description, task.Interval, func(ctx context.Context) error {
		clusterMap, err := tablet.ViewUnconfirmed(root.Leader, root.Store.LoadMap)
		if errors.Is(err, cluster.ErrNotInitialized) {
			return nil
		}
		if err != nil {
			return err
		}
		return task.Run(ctx, clusterMap)
	})
}
