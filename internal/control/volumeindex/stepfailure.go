package volumeindex

import (
	"errors"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
	"restripe/internal/control/planner"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/storage/build"
)

const (
	// After its backoff, a failed action yields to the volume's other steps for as long as it has run, within these
	// bounds.
	minYieldDuration = time.Second
	maxYieldDuration = time.Minute
	// PersistentFailureDuration is how long steps fail before their volume counts as blocked. It exceeds the time in
	// which a failed node or disk is marked down.
	PersistentFailureDuration = 30 * time.Second
)

// StepFailure describes the steps of a volume that have failed since its last worker without an error. It is immutable.
type StepFailure struct {
	// Cause is the latest error.
	Cause error
	// actions is planner.Environment.FailedActions until yieldsUntil.
	actions      []planner.Action
	yieldsUntil  time.Time
	Since        time.Time
	IsPersistent bool
	// requestCount is countRequests at the latest failure.
	requestCount uint64
}

// storageError is the failure of a step's work on the storage nodes, as opposed to an outage of the metadata.
type storageError struct{ error }

// MarkStorageError marks err as a failure on the storage nodes. Only those become persistent.
func MarkStorageError(err error) error { return storageError{err} }

func (err storageError) Unwrap() error { return err.error }

// IsLinkError reports whether err is the failure of a connection, as opposed to an answer.
func IsLinkError(err error) bool {
	return errors.Is(err, rpc.ErrTransport) || errors.Is(err, health.ErrUnreachable) ||
		errors.Is(err, build.ErrBrokenLink)
}

// IsStorageError reports whether MarkStorageError has marked err.
func IsStorageError(err error) bool {
	_, isStorage := errors.AsType[storageError](err)
	return isStorage
}

func countRequests(clusterMap *cluster.Map) uint64 {
	return clusterMap.CollectionEpoch + clusterMap.ScrubEpoch
}

// addFailure accepts a nil receiver.
func (failure *StepFailure) addFailure(
	step planner.Step, cause error, yieldsUntil time.Time, clusterMap *cluster.Map,
) *StepFailure {
	next := &StepFailure{
		Cause: cause, yieldsUntil: yieldsUntil, Since: time.Now(), requestCount: countRequests(clusterMap),
	}
	if failure != nil {
		if IsStorageError(failure.Cause) && IsStorageError(cause) {
			next.Since, next.IsPersistent = failure.Since, time.Since(failure.Since) >= PersistentFailureDuration
		}
		next.actions = slices.DeleteFunc(slices.Clone(failure.actions), func(action planner.Action) bool {
			return action == step.Action
		})
	}
	// If the tablet cannot swap a record, no other step can finish either.
	if step.Next == nil {
		next.actions = append(next.actions, step.Action)
	}
	return next
}

// ListYieldingActions accepts a nil receiver.
func (failure *StepFailure) ListYieldingActions() []planner.Action {
	if failure == nil || !time.Now().Before(failure.yieldsUntil) {
		return nil
	}
	return failure.actions
}

// blocksAction reports whether further attempts of action are unlikely to succeed. An administrator who has removed the
// cause of a persistent failure, and repeats a request, first gets another attempt.
func (failure *StepFailure) blocksAction(action planner.Action, clusterMap *cluster.Map) bool {
	// Every node answered, and some block has more corrupt chunks than parities.
	return action == planner.Build && errkind.GetKind(failure.Cause) == errkind.Corrupt ||
		// The map may list slightly more free space than the node has.
		(action == planner.Begin || action == planner.Build) && errors.Is(failure.Cause, errkind.NoSpace) ||
		failure.IsPersistent && failure.requestCount == countRequests(clusterMap) &&
			slices.Contains(failure.actions, action)
}
