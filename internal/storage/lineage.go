package storage

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/errkind"
)

// ErrObsoleteLeader means that the caller's Raft group, or the root that confirmed it, has been superseded.
const ErrObsoleteLeader errkind.Kind = "obsolete leader"

// probedHeadSaveInterval is the least time between a save of the head and the next one that a probe causes.
const probedHeadSaveInterval = 10 * time.Second

// Lineage identifies the history of a Raft group. The group commits a random token before and after each change of
// its members. A second group that former members form therefore lacks the latest token of the real group, whatever
// its terms are, and however many tokens it adds itself.
type Lineage struct {
	// RestoreEpoch orders the histories that restores of the metadata have begun.
	RestoreEpoch uint32 `cbor:"1,keyasint,omitempty"`
	// Tokens are in commit order.
	Tokens []uint64 `cbor:"2,keyasint,omitempty"`
	// MovedBytes is what the tablet's committed moves and replacements of data shards have copied. For the root, it is the sum
	// that it has accepted of all tablets. It never falls within a restore epoch, unless committed records are lost.
	MovedBytes int64 `cbor:"3,keyasint,omitempty"`
	// IssuerID is a random ID of the process that has read the root's lineage. It is never stored.
	IssuerID uint64 `cbor:"4,keyasint,omitempty"`
}

// GetHead returns the lineage with its latest token only, which is all that Extends reads of its argument.
func (lineage Lineage) GetHead() Lineage {
	lineage.Tokens, lineage.IssuerID = lineage.Tokens[max(0, len(lineage.Tokens)-1):], 0
	return lineage
}

// HasSameHead reports whether two lineages end with the same token of the same history.
func (lineage Lineage) HasSameHead(other Lineage) bool {
	return lineage.RestoreEpoch == other.RestoreEpoch && slices.Equal(lineage.GetHead().Tokens, other.GetHead().Tokens)
}

// Extends reports whether the lineage equals known, continues it, or belongs to a later restore.
func (lineage Lineage) Extends(known Lineage) bool {
	if lineage.RestoreEpoch != known.RestoreEpoch {
		return lineage.RestoreEpoch > known.RestoreEpoch
	}
	return len(known.Tokens) == 0 || slices.Contains(lineage.Tokens, known.Tokens[len(known.Tokens)-1])
}

// AdvanceHead returns the head that a witness stores for lineage, which extends known. A late call does not lower MovedBytes.
func (lineage Lineage) AdvanceHead(known Lineage) (head Lineage, hasChanged bool) {
	if head = lineage.GetHead(); head.RestoreEpoch == known.RestoreEpoch {
		head.MovedBytes = max(head.MovedBytes, known.MovedBytes)
	}
	return head, !head.HasSameHead(known) || head.MovedBytes != known.MovedBytes
}

// HasLostMoves reports whether lineage, which was read after a witness had stored witnessed, lacks moves of its own history.
func (lineage Lineage) HasLostMoves(witnessed Lineage) bool {
	return lineage.RestoreEpoch == witnessed.RestoreEpoch && lineage.Extends(witnessed) && lineage.MovedBytes < witnessed.MovedBytes
}

type rootLineageKey struct{}

// WithRootLineage returns a context whose calls carry the lineage of the root that has confirmed the caller. A node
// punches, deletes, seals and leases space only if that lineage extends the latest one that it has seen.
func WithRootLineage(ctx context.Context, lineage Lineage) context.Context {
	return context.WithValue(ctx, rootLineageKey{}, &lineage)
}

// getRootLineage returns nil for a caller that no root has confirmed.
func getRootLineage(ctx context.Context) *Lineage {
	lineage, _ := ctx.Value(rootLineageKey{}).(*Lineage)
	return lineage
}

// LineageGuard is a node's knowledge of which root is the real one.
type LineageGuard struct {
	save func(head Lineage) error

	mutex sync.Mutex
	// head is only ever replaced by the head of a lineage that extends it. Reading it needs no mutex, which a hung disk may hold.
	head atomic.Pointer[Lineage]
	// needsSave is true while the disk holds an earlier head.
	needsSave bool
	savedAt   time.Time
	// isCurrentIssuer holds each IssuerID that has shown a MovedBytes as high as that of head. A lower count from
	// one of them belongs to a late call. From any other, it may belong to a root that has regressed.
	isCurrentIssuer map[uint64]bool
}

// NewLineageGuard returns a guard that starts from the head that save has last stored durably.
func NewLineageGuard(head Lineage, save func(head Lineage) error) *LineageGuard {
	guard := &LineageGuard{save: save, isCurrentIssuer: map[uint64]bool{}}
	guard.head.Store(&head)
	return guard
}

// GetLineageHead returns the head of the latest root lineage that the node has admitted.
func (service *Service) GetLineageHead() Lineage { return *service.lineage.head.Load() }

// RecordProbedLineage raises the node's count of moved bytes, so that a node which has only received moved rows can defend them
// against a regressed root. It accepts no new token, and does not wait for the disk.
func (service *Service) RecordProbedLineage(lineage Lineage) {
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

// admitCall refuses a lineage that does not extend the known head or may have regressed, and otherwise advances that head. It writes to the
// disk only if the head has changed. A nil lineage is the empty one.
func (guard *LineageGuard) admitCall(lineage *Lineage) error {
	if lineage == nil {
		lineage = &Lineage{}
	}
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	known := *guard.head.Load()
	if !lineage.Extends(known) {
		return ErrObsoleteLeader.Errorf("the caller's root has lineage head %x, which does not extend this node's head %x", lineage.GetHead(), known)
	}
	if lineage.HasLostMoves(known) && !guard.isCurrentIssuer[lineage.IssuerID] {
		return ErrObsoleteLeader.Errorf("the caller's root has counted %d moved bytes, and this node has seen a count of %d", lineage.MovedBytes, known.MovedBytes)
	}
	if guard.advanceHead(*lineage); guard.needsSave {
		guard.saveHead()
	}
	return nil
}

// advanceHead requires guard.mutex, and a lineage that has been admitted.
func (guard *LineageGuard) advanceHead(lineage Lineage) {
	guard.isCurrentIssuer[lineage.IssuerID] = true
	if head, hasChanged := lineage.AdvanceHead(*guard.head.Load()); hasChanged {
		guard.head.Store(&head)
		guard.needsSave = true
	}
}

// saveHead requires guard.mutex. A failure refuses no call, which may be the deletion that a full disk needs. The next call repeats the save.
func (guard *LineageGuard) saveHead() {
	err := guard.save(*guard.head.Load())
	guard.needsSave, guard.savedAt = err != nil, time.Now()
	if err != nil {
		slog.Warn("failed to save the root's lineage", "error", err)
	}
}
