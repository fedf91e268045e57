package tablet

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
)

// taskGroup runs the goroutines of a host, and stops all of them at the first failure.
type taskGroup struct {
	// directory names the host in the report of a failure.
	directory string
	// ctx is cancelled when the host closes or fails.
	ctx    context.Context
	cancel context.CancelFunc
	// tasks counts everything that may touch the database. enterTask adds to it.
	tasks     sync.WaitGroup
	taskMutex sync.RWMutex

	failOnce  sync.Once
	failures  chan error
	hasFailed chan struct{}
}

func newTaskGroup(directory string) *taskGroup {
	group := &taskGroup{directory: directory, failures: make(chan error, 1), hasFailed: make(chan struct{})}
	group.ctx, group.cancel = context.WithCancel(context.Background())
	return group
}

// Failed delivers the error that stopped the host. The process must then be restarted.
func (group *taskGroup) Failed() <-chan error { return group.failures }

// WatchFailure returns a channel that is closed once the host has failed, which can also happen during Close.
func (group *taskGroup) WatchFailure() <-chan struct{} { return group.hasFailed }

func (group *taskGroup) fail(err error) {
	group.failOnce.Do(func() {
		slog.Error("the tablet host has failed", "directory", group.directory, "error", err)
		group.cancel()
		group.failures <- fmt.Errorf("metadata directory %s: %w", group.directory, addAdvice(err))
		close(group.hasFailed)
	})
}

// failOnPanic is deferred around Raft and Pebble, which report some disk errors by panicking.
func (group *taskGroup) failOnPanic() {
	if value := recover(); value != nil {
		group.fail(fmt.Errorf("%v\n%s", value, debug.Stack()))
	}
}

// enterTask reports whether the host is running. If so, the caller must call tasks.Done.
func (group *taskGroup) enterTask() bool {
	group.taskMutex.RLock()
	defer group.taskMutex.RUnlock()
	if group.ctx.Err() != nil {
		return false
	}
	group.tasks.Add(1)
	return true
}

// startTask runs task in a goroutine that Close waits for, unless the host has stopped.
func (group *taskGroup) startTask(task func()) bool {
	if !group.enterTask() {
		return false
	}
	go func() {
		defer group.tasks.Done()
		task()
	}()
	return true
}

// runTask waits for task, which has a goroutine of its own because a failing Pebble may never return.
func (group *taskGroup) runTask(task func() error) error {
	results := make(chan error, 1)
	group.startTask(func() {
		defer group.failOnPanic()
		results <- task()
	})
	select {
	case err := <-results:
		return err
	case <-group.ctx.Done():
		return errHostStopped
	}
}
