package rpc

import (
	"errors"
	"syscall"
)

// errStaleConnection marks a call whose pooled connection was reset before any answer. A host that has rebooted without
// closing its connections resets each at its next use, so the failure says nothing about the node that runs there now.
// The call may still have taken effect, before the reboot.
var errStaleConnection = errors.New("the pooled connection was stale")

// RepeatIfStale runs an idempotent call, and once more if its connection was stale. That failure has closed the other
// idle connections that the second call could take.
func RepeatIfStale(call func() error) error {
	err := call()
	if errors.Is(err, errStaleConnection) {
		return call()
	}
	return err
}

// hasStaleConnection classifies the error that ended the call.
func (call *outgoingCall) hasStaleConnection(err error) bool {
	return call.connection.hasBeenIdle && !call.isAnswered && (errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE))
}

func (pool *connectionPool) closeIdleConnections(key poolKey) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for len(pool.byKey[key]) > 0 {
		pool.removeLocked(key, 0).Close()
	}
}
