package planner

import (
	"errors"
	"fmt"
)

// blockedError is the cause of a Wait that will not end without a change to the cluster.
type blockedError struct{ error }

func newBlockedError(format string, arguments ...any) error {
	return blockedError{fmt.Errorf(format, arguments...)}
}

// newPlacementError reports a lack of nodes, which is final unless some node may still come back.
func (view *volumeView) newPlacementError(format string, arguments ...any) error {
	if view.Map.HasReturningNode() {
		return fmt.Errorf(format, arguments...)
	}
	return newBlockedError(format, arguments...)
}

// newWait returns the step of a volume whose work cannot start because of err.
func newWait(err error) Step {
	_, isBlocked := errors.AsType[blockedError](err)
	return Step{Err: err, IsBlocked: isBlocked}
}

var errConversionPaused = errors.New("the conversion is paused")
