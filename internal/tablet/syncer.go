package tablet

import (
	"fmt"
	"sync"
	"time"

	"restripe/internal/base/timing"
	"restripe/internal/base/wakeup"
)

const idleSyncInterval = 5 * time.Second

// syncer shares each sync of the write-ahead log among all replicas that wrote before it began.
type syncer struct {
	mutex     sync.Mutex
	callbacks []func()
	wakeup    wakeup.Signal
	// startedAt is zero unless a sync is running.
	startedAt       time.Time
	finishedAt      time.Time
	longestDuration time.Duration
	durations       timing.Histograms
}

func newSyncer() *syncer {
	durations := timing.NewHistograms("restripe_node_metadata_disk_seconds", "Duration of calls to the metadata disk.", "operation")
	return &syncer{wakeup: wakeup.NewSignal(), durations: durations}
}

// GetDiskDurations returns the histogram of the syncs of the write-ahead log.
func (host *Host) GetDiskDurations() timing.Histograms { return host.syncer.durations }

// requestSync calls onDurable, which must not block, once all committed batches are durable.
func (s *syncer) requestSync(onDurable func()) {
	s.mutex.Lock()
	s.callbacks = append(s.callbacks, onDurable)
	s.mutex.Unlock()
	s.wakeup.NotifyReceiver()
}

// takeLongestDuration covers the syncs since its last call, and the running one.
func (s *syncer) takeLongestDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	longest := s.longestDuration
	if s.longestDuration = 0; !s.startedAt.IsZero() {
		return max(longest, time.Since(s.startedAt))
	}
	return longest
}

// DiskState describes the disk of a host's replicas.
type DiskState struct {
	// SyncDuration is how long the running sync of the write-ahead log has taken so far, or 0 if none is running.
	SyncDuration time.Duration
	// Space that IsLow means that a sync may be waiting for free space.
	Space SpaceLevel
	// ReplicaBytes is the size of the replicas, and CapacityBytes the size at which the disk would be low on space.
	ReplicaBytes, CapacityBytes int64
	// Refusal, unless nil, is why Space is SpaceFull although bytes are free, such as a lack of inodes or a quota.
	Refusal error
}

// CheckDisk does not block. It starts a sync if none has run for idleSyncInterval, so that later calls find a hung disk without writes.
func (host *Host) CheckDisk() DiskState {
	state := DiskState{Space: host.space.getLevel(), ReplicaBytes: int64(host.space.liveBytes.Load()), CapacityBytes: int64(host.space.capacityBytes.Load())}
	if refusal := host.space.refusal.Load(); refusal != nil {
		state.Refusal = *refusal
	}
	host.syncer.mutex.Lock()
	startedAt, finishedAt := host.syncer.startedAt, host.syncer.finishedAt
	host.syncer.mutex.Unlock()
	if !startedAt.IsZero() {
		state.SyncDuration = time.Since(startedAt)
	} else if time.Since(finishedAt) >= idleSyncInterval {
		host.syncer.requestSync(func() {})
	}
	return state
}

func (s *syncer) finishSync() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.longestDuration, s.startedAt = max(s.longestDuration, time.Since(s.startedAt)), time.Time{}
	s.finishedAt = time.Now()
}

// startSync returns the callbacks that the sync serves. Without any, none starts.
func (s *syncer) startSync() []func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	callbacks := s.callbacks
	if s.callbacks = nil; len(callbacks) > 0 {
		s.startedAt = time.Now()
	}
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
		callbacks := host.syncer.startSync()
		if len(callbacks) == 0 {
			continue
		}
		startedAt := time.Now()
		if err := host.database.syncDatabase(); err != nil {
			host.fail(fmt.Errorf("sync the write-ahead log: %w", err))
			return
		}
		host.syncer.durations.AddTimeSince("sync", startedAt)
		host.syncer.finishSync()
		for _, callback := range callbacks {
			callback()
		}
	}
}
