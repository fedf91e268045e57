package shardstore

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxGateDelay bounds what reads, or an operation that hangs, add to any other operation.
	maxGateDelay = 100 * time.Millisecond
	// A disk whose operations take less than minSeekDuration on average is not rotational, whatever the kernel reports.
	minSeekDuration = 2 * time.Millisecond
	// maxDurationSample keeps a few large transfers from dominating that average.
	maxDurationSample    = 10 * time.Millisecond
	durationSampleWindow = 64
)

// diskGate gives client reads priority on a rotational disk, where each queued operation costs them a seek. It admits
// the other operations one at a time, in the order of their arrival, and only while no client read runs. A read thus
// waits for at most one of them. A nil diskGate admits everything at once. See journal/hard-disk-reads.md.
type diskGate struct {
	admission *semaphore.Weighted

	mutex     sync.Mutex
	readCount int
	// readsFinished is closed while readCount is 0.
	readsFinished chan struct{}
	meanDuration  time.Duration
}

func newDiskGate() *diskGate {
	gate := &diskGate{
		admission:     semaphore.NewWeighted(1),
		readsFinished: make(chan struct{}),
		meanDuration:  maxDurationSample,
	}
	close(gate.readsFinished)
	return gate
}

// runClientRead never waits.
func (gate *diskGate) runClientRead(read func() error) error {
	if gate == nil {
		return read()
	}
	gate.addReads(1)
	defer gate.addReads(-1)
	return read()
}

func (gate *diskGate) addReads(count int) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.readCount == 0 {
		gate.readsFinished = make(chan struct{})
	}
	gate.readCount += count
	if gate.readCount == 0 {
		close(gate.readsFinished)
	}
}

// isActive reports whether operations wait.
func (gate *diskGate) isActive() bool {
	if gate == nil {
		return false
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return gate.meanDuration >= minSeekDuration
}

// IsOnHardDisk reports whether the disk is rotational, by the kernel and by the duration of its operations.
func (store *Store) IsOnHardDisk() bool { return store.gate.isActive() }

// runOperation runs an operation other than a client read.
func (gate *diskGate) runOperation(operation func() error) error {
	if gate == nil {
		return operation()
	}
	return gate.runSteps(1, func(int) error { return operation() })
}

// runSteps runs an operation of stepCount transfers that are close on the disk. Only client reads come between them.
func (gate *diskGate) runSteps(stepCount int, runStep func(index int) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), maxGateDelay)
	defer cancel()
	isAdmitted := gate.isActive() && gate.admission.Acquire(ctx, 1) == nil
	if isAdmitted {
		defer gate.admission.Release(1)
	}
	var duration time.Duration
	for index := range stepCount {
		if isAdmitted {
			gate.waitForReads(ctx)
		}
		startedAt := time.Now()
		if err := runStep(index); err != nil {
			return err
		}
		duration += time.Since(startedAt)
	}
	gate.recordDuration(duration)
	return nil
}

func (gate *diskGate) waitForReads(ctx context.Context) {
	gate.mutex.Lock()
	readsFinished := gate.readsFinished
	gate.mutex.Unlock()
	select {
	case <-readsFinished:
	case <-ctx.Done():
	}
}

func (gate *diskGate) recordDuration(duration time.Duration) {
	if gate == nil {
		return
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.meanDuration += (min(duration, maxDurationSample) - gate.meanDuration) / durationSampleWindow
}

// gatedDirectory passes the calls that flush cached changes through gate.
type gatedDirectory struct {
	Directory
	gate *diskGate
}

func (directory gatedDirectory) OpenFile(name string, mode OpenMode) (File, error) {
	file, err := directory.Directory.OpenFile(name, mode)
	if err != nil {
		return nil, err
	}
	return gatedFile{file, directory.gate}, nil
}

func (directory gatedDirectory) Sync() error {
	return directory.gate.runOperation(directory.Directory.Sync)
}

type gatedFile struct {
	File
	gate *diskGate
}

func (file gatedFile) Sync() error { return file.gate.runOperation(file.File.Sync) }

func (file gatedFile) WriteBack(offset, length int64) {
	_ = file.gate.runOperation(func() error {
		file.File.WriteBack(offset, length)
		return nil
	})
}
