package tablet

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// syncer shares each sync of the write-ahead log among all replicas that wrote before it began.
type syncer struct {
	mutex     sync.Mutex
	callbacks []func()
	wakeup    signal
}

func newSyncer() *syncer { return &syncer{wakeup: newSignal()} }

// requestSync calls onDurable, which must not block, once all committed batches are durable.
func (s *syncer) requestSync(onDurable func()) {
	s.mutex.Lock()
	s.callbacks = append(s.callbacks, onDurable)
	s.mutex.Unlock()
	s.wakeup.notifyReceiver()
}

func (s *syncer) takeCallbacks() []func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	callbacks := s.callbacks
	s.callbacks = nil
	return callbacks
}

func (host *Host) runSyncer() {
	defer host.failOnPanic()
	for {
		select {
		case <-host.ctx.Done():
			return
		case <-host.syncer.wakeup:
		}
		callbacks := host.syncer.takeCallbacks()
		if len(callbacks) == 0 {
			continue
		}
		if err := host.database.LogData(nil, pebble.Sync); err != nil {
			host.fail(fmt.Errorf("sync the write-ahead log: %w", err))
			return
		}
		for _, callback := range callbacks {
			callback()
		}
	}
}

// signal wakes one goroutine. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

// notifyReceiver reports false if the previous notification has not been received yet.
func (s signal) notifyReceiver() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return false
	}
}
