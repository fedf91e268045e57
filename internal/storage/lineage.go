package storage

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"restripe/internal/base/errkind"
)

// ErrObsoleteLeader means that the caller's Raft group, or the root that confirmed it, has been superseded.
const ErrObsoleteLeader errkind.Kind = "obsolete leader"

// Lineage identifies the history of a Raft group. The group commits a random token before and after each change of
// its members. A second group that former members form therefore lacks the latest token of the real group, whatever
// its terms are, and however many tokens it adds itself.
type Lineage struct {
	// RestoreEpoch orders the histories that restores of the metadata have begun.
	RestoreEpoch uint32 `cbor:"1,keyasint,omitempty"`
	// Tokens are in commit order.
	Tokens []uint64 `cbor:"2,keyasint,omitempty"`
}

// GetHead returns the lineage with its latest token only, which is all that Extends reads of its argument.
func (lineage Lineage) GetHead() Lineage {
	return Lineage{RestoreEpoch: lineage.RestoreEpoch, Tokens: lineage.Tokens[max(0, len(lineage.Tokens)-1):]}
}

// HasSameHead reports whether two lineages are the same state of the same history.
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
	// head is only ever replaced by the head of a lineage that extends it.
	head Lineage
	// needsSave is true while the disk holds an earlier head.
	needsSave bool
}

// NewLineageGuard returns a guard that starts from the head that save has last stored durably.
func NewLineageGuard(head Lineage, save func(head Lineage) error) *LineageGuard {
	return &LineageGuard{save: save, head: head}
}

// admitCall refuses a lineage that does not extend the known head, and otherwise advances that head. It writes to the
// disk only if the head has changed. A nil lineage is the empty one.
func (guard *LineageGuard) admitCall(lineage *Lineage) error {
	if lineage == nil {
		lineage = &Lineage{}
	}
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	if !lineage.Extends(guard.head) {
		return ErrObsoleteLeader.Errorf("the caller's root has lineage head %x, which does not extend this node's head %x", lineage.GetHead(), guard.head)
	}
	if !lineage.HasSameHead(guard.head) {
		guard.head, guard.needsSave = lineage.GetHead(), true
	}
	if guard.needsSave {
		// The call is legitimate, and may be the deletion that a full disk needs. The next call repeats the save.
		err := guard.save(guard.head)
		guard.needsSave = err != nil
		if err != nil {
			slog.Warn("failed to save the root's lineage", "error", err)
		}
	}
	return nil
}
