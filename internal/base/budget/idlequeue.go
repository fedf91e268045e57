package budget

import (
	"context"
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// idleQueue gives work a lower priority than all other goroutines, which the Go scheduler cannot. The runtime polls
// the network when a core has no runnable goroutine, and otherwise only every 10 ms. Work that waits for a poll
// therefore leaves no core idle, cannot starve, and delays a message of another request by only its own duration.
type idleQueue struct {
	// turns has a byte per element of events, and serves the tenants in rotation.
	turns *Pool
	// events holds an eventfd per core.
	events chan syscall.RawConn
}

// idleWaiterCount counts the goroutines that would be runnable without the idleQueue.
var idleWaiterCount atomic.Int64

// getIdleQueue returns the queue of the process, or nil if it has no descriptors left.
var getIdleQueue = sync.OnceValue(func() *idleQueue {
	coreCount := runtime.GOMAXPROCS(0)
	queue := &idleQueue{turns: NewPool(int64(coreCount)), events: make(chan syscall.RawConn, coreCount)}
	for range coreCount {
		descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		if err != nil {
			return nil
		}
		event, _ := os.NewFile(uintptr(descriptor), "idle queue").SyscallConn()
		queue.events <- event
	}
	return queue
})

// waitForIdleCore returns after the next poll of the network, or with the cause of ctx.
func (queue *idleQueue) waitForIdleCore(ctx context.Context) error {
	if queue == nil {
		return nil
	}
	idleWaiterCount.Add(1)
	defer idleWaiterCount.Add(-1)
	turn, err := queue.turns.AcquireBytes(ctx, 1)
	if err != nil {
		return err
	}
	defer turn.ReleaseBytes()
	event := <-queue.events
	defer func() { queue.events <- event }()
	isSignalled := false
	// Each write is an edge for epoll, so the counter need not be read. Read parks until the runtime has seen that.
	return event.Read(func(descriptor uintptr) (isDone bool) {
		if isSignalled {
			return true
		}
		isSignalled = true
		_, err := unix.Write(int(descriptor), binary.NativeEndian.AppendUint64(nil, 1))
		return err != nil
	})
}
