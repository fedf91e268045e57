package s3

import (
	"math"

	"golang.org/x/sys/unix"
)

// Connections that stay open between signed requests take at most one in persistentDescriptorFraction of the process's
// file descriptors. The others end with their response, which says so. Closing an idle one would race with its next request.
const persistentDescriptorFraction = 4

func getDescriptorLimit() uint64 {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return limit.Cur
}

// acquirePersistence reports whether the connection may stay open after its response. connection may be nil.
func (connection *budgetConnection) acquirePersistence() bool {
	if connection == nil {
		return true
	}
	listener := connection.listener
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	if !connection.isPersistent && !connection.isClosed && listener.persistentCount < getDescriptorLimit()/persistentDescriptorFraction {
		connection.isPersistent = true
		listener.persistentCount++
	}
	return connection.isPersistent
}

func (connection *budgetConnection) releasePersistenceLocked() {
	if connection.isPersistent {
		connection.isPersistent = false
		connection.listener.persistentCount--
	}
}
