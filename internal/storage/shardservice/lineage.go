package shardservice

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/storage"
)

// probedHeadSaveInterval is the least time between a save of the head and the next one that a probe causes.
const probedHeadSaveInterval = 10 * time.Second

// LineageGuard is a node's knowledge of which root is the real one.
type LineageGuard struct {
	save func(head storage.Lineage) error

	mutex sync.Mutex
	// head is only ever replaced by the head of a lineage that extends it. Reading it needs no mutex, which a hung disk
	// may hold.
	head atomic.Pointer[storage.Lineage]
	// needsSave is true while the disk holds an earlier head.
	needsSave bool
	savedAt   time.Time
	// isCurrentIssuer holds each IssuerID that has shown a MovedBytes as high as that of head. A lower count from
	// one of them belongs to a late call. From any other, it may belong to a root that has regressed.
	isCurrentIssuer map[uint64]bool
}

// admitCall refuses a lineage that does not extend the known head or may have regressed, and otherwise advances that
// head. It writes to the disk only if the head has changed. A nil lineage is the empty one.
func (guard *LineageGuard) admitCall(lineage *storage.Lineage) error {
	if lineage == nil {
		lineage = &storage.Lineage{}
	}
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	known := *guard.head.Load()
	if !lineage.Extends(known) {
		return storage.ErrObsoleteLeader.Errorf(
			"the caller's root has lineage head %x, which does not extend this node's head %x",
			lineage.GetHead(),
			known,
		)
	}
	if lineage.HasLostMoves(known) && !guard.isCurrentIssuer[lineage.IssuerID] {
		return storage.ErrObsoleteLeader.Errorf(
			"the caller's root has counted %d moved bytes, and this node has seen a count of %d",
			lineage.MovedBytes,
			known.MovedBytes,
		)
	}
	guard.advanceHead(*lineage)
	if guard.needsSave {
		guard.saveHead()
	}
	return nil
}

// advanceHead requires guard.mutex, and a lineage that has been admitted.
func (guard *LineageGuard) advanceHead(lineage storage.Lineage) {
	guard.isCurrentIssuer[lineage.IssuerID] = true
	if head, hasChanged := lineage.AdvanceHead(*guard.head.Load()); hasChanged {
		guard.head.Store(&head)
		guard.needsSave = true
	}
}

// saveHead requires guard.mutex. A failure refuses no call, which may be the deletion that a full disk needs. The next
// call repeats the save.
func (guard *LineageGuard) saveHead() {
	err := guard.save(*guard.head.Load())
	guard.needsSave, guard.savedAt = err != nil, time.Now()
	if err != nil {
		slog.Warn("failed to save the root's lineage", "error", err)
	}
}

// NewLineageGuard returns a guard that starts from the head that save has last stored durably.
func NewLineageGuard(head storage.Lineage, save func(head storage.Lineage) error) *LineageGuard {
	guard := &LineageGuard{save: save, isCurrentIssuer: map[uint64]bool{}}
	guard.head.Store(&head)
	return guard
}

// GetLineageHead returns the head of the latest root lineage that the node has admitted.
func (service *Service) GetLineageHead() storage.Lineage { return *service.lineage.head.Load() }

// RecordProbedLineage raises the node's count of moved bytes, so that a node which has only received moved rows can
// defend them against a regressed root. It accepts no new token, and does not wait for the disk.
func (service *Service) RecordProbedLineage(lineage storage.Lineage) {
	guard := service.lineage
	if !guard.mutex.TryLock() {
		return
	}
	if known := *guard.head.Load(); lineage.HasSameHead(known) && !lineage.HasLostMoves(known) {
		guard.advanceHead(lineage)
	}
	if !guard.needsSave || time.Since(guard.savedAt) < probedHeadSaveInterval {
		guard.mutex.Unlock()
		return
	}
	go func() {
		defer guard.mutex.Unlock()
		guard.saveHead()
	}()
}
