package rpc

import (
	"errors"
	"syscall"
	"time"
)

// staleConnectionError ends a call whose connection was older than the call, and was reset before any answer. A host
// that has rebooted without closing its connections resets each at its next use, so the failure says nothing about the
// node that runs there now. The call may still have taken effect, before the reboot.
type staleConnectionError struct {
	cause         error
	dialStartedAt time.Time
}

func (err *staleConnectionError) Error() string {
	return err.cause.Error() + ": the pooled connection was stale"
}

func (err *staleConnectionError) Unwrap() error { return err.cause }

// RepeatIfStale repeats an idempotent call while it fails on connections that are older than its first attempt. Each
// failure closes the idle ones, but others can still arrive from dials and calls that were running.
func RepeatIfStale(call func() error) error {
	startedAt := time.Now()
	for {
		err := call()
		if stale, isStale := errors.AsType[*staleConnectionError](err); !isStale || stale.dialStartedAt.After(startedAt) {
			return err
		}
	}
}

// hasStaleConnection classifies the error that ended the call.
func (call *outgoingCall) hasStaleConnection(err error, startedAt time.Time) bool {
	isReset := errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	return isReset && !call.isAnswered && call.connection.dialStartedAt.Before(startedAt)
}

func (pool *connectionPool) closeIdleConnections(key poolKey) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for len(pool.byKey[key]) > 0 {
		pool.removeLocked(key, 0).Close()
	}
}
