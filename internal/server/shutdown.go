package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/clock"
)

// A goroutine that has entered the metadata database stays there for as long as its disk is full or hung, and for good
// after a failure. The node then exits without it, which is as safe as a crash.
const (
	metadataShutdownTimeout = 30 * time.Second
	failedShutdownTimeout   = 5 * time.Second
)

// stopRoles requires that rolesCtx, the context of the node's tasks, has ended.
func (node *process) stopRoles(rolesCtx context.Context) error {
	if node.agent.host == nil {
		return node.closeRoles()
	}
	closed := make(chan error, 1)
	go func() { closed <- node.closeRoles() }()
	timeouts := make(chan time.Duration, 2)
	defer clock.AfterRunningFor(metadataShutdownTimeout, func() { timeouts <- metadataShutdownTimeout })()
	for hasFailed := node.agent.host.WatchFailure(); ; hasFailed = nil {
		select {
		case err := <-closed:
			return err
		case <-hasFailed:
			defer clock.AfterRunningFor(failedShutdownTimeout, func() { timeouts <- failedShutdownTimeout })()
		case timeout := <-timeouts:
			err := fmt.Errorf("the node's roles have not stopped within %v: check its disks", timeout)
			if cause := context.Cause(rolesCtx); !errors.Is(cause, context.Canceled) {
				return errors.Join(cause, err)
			}
			return err
		}
	}
}

func (node *process) closeRoles() (err error) {
	for _, closeRole := range slices.Backward(node.closers) {
		err = errors.Join(err, closeRole())
	}
	return errors.Join(node.tasks.Wait(), err)
}
