package storage

import (
	"context"
	"slices"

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
	// MovedBytes is what the tablet's committed moves and replacements of data shards have copied. For the root, it is
	// the sum that it has accepted of all tablets. It never falls within a restore epoch, unless committed records are
	// lost.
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

// AdvanceHead returns the head that a witness stores for lineage, which extends known. A late call does not lower
// MovedBytes.
func (lineage Lineage) AdvanceHead(known Lineage) (head Lineage, hasChanged bool) {
	head = lineage.GetHead()
	if head.RestoreEpoch == known.RestoreEpoch {
		head.MovedBytes = max(head.MovedBytes, known.MovedBytes)
	}
	return head, !head.HasSameHead(known) || head.MovedBytes != known.MovedBytes
}

// HasLostMoves reports whether lineage, which was read after a witness had stored witnessed, lacks moves of its own
// history.
func (lineage Lineage) HasLostMoves(witnessed Lineage) bool {
	return lineage.RestoreEpoch == witnessed.RestoreEpoch && lineage.Extends(witnessed) &&
		lineage.MovedBytes < witnessed.MovedBytes
}

type rootLineageKey struct{}

// WithRootLineage returns a context whose calls carry the lineage of the root that has confirmed the caller. A node
// punches, deletes, seals and leases space only if that lineage extends the latest one that it has seen.
func WithRootLineage(ctx context.Context, lineage Lineage) context.Context {
	return context.WithValue(ctx, rootLineageKey{}, &lineage)
}

// GetRootLineage returns nil for a caller that no root has confirmed.
func GetRootLineage(ctx context.Context) *Lineage {
	lineage, _ := ctx.Value(rootLineageKey{}).(*Lineage)
	return lineage
}
