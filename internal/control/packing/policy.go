// Package packing chooses what a tablet packs and compacts, and groups it into rows. It performs no I/O.
//
// Every rule converges, because its output does not meet its condition: a packed member is not unpacked, a new row has
// no dead bytes, merged partial rows leave at most one, and merged sparse volumes are fewer.
package packing

import (
	"time"

	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
)

const (
	// urgencyFactor is the age, in multiples of Settings.PackDelay, at which a small row is packed even into a partial
	// row.
	urgencyFactor = 6
	// maxDirtyAge leaves two days for the rewrite and the punch, so that deleted bytes are gone within 30 days.
	maxDirtyAge = 28 * 24 * time.Hour
	// minDirtyAge lets one rewrite cover many deletions under any garbage delay, for which each old copy is kept.
	minDirtyAge = maxDirtyAge / 2
	// A pass runs passesPerDelay times in each Settings.PackDelay, within these intervals.
	passesPerDelay  = 10
	minPassInterval = time.Second
	maxPassInterval = time.Minute
)

// Policy holds the cutoffs of one pass. Each includes its own time.
type Policy struct {
	metadata.Settings
	// Small rows, partial rows and volumes that were written by dueAt are moved, and sparse rows that had dead bytes by
	// then.
	dueAt time.Time
	// A small row that was written by urgentAt does not wait for a full row.
	urgentAt time.Time
	// A row that has held dead bytes since dirtyAt is rewritten, however few they are.
	dirtyAt time.Time
}

// NewBackgroundPolicy returns the policy of a pass that nobody has requested.
func NewBackgroundPolicy(settings metadata.Settings, now time.Time) Policy {
	policy := NewOverduePolicy(settings, now)
	policy.dueAt, policy.urgentAt = now.Add(-settings.PackDelay), now.Add(-urgencyFactor*settings.PackDelay)
	return policy
}

// NewOverduePolicy selects only the rows whose deleted bytes cannot wait any longer.
func NewOverduePolicy(settings metadata.Settings, now time.Time) Policy {
	// The garbage delay passes once before a row is dirty, and again before its old copy is freed.
	dirtyAge := maxDirtyAge - 2*min(settings.GarbageDelay, (maxDirtyAge-minDirtyAge)/2)
	return Policy{Settings: settings, dirtyAt: now.Add(-dirtyAge)}
}

// NewRequestedPolicy selects everything that precedes requestedAt. Later writes and deletions cannot prolong its
// passes.
func NewRequestedPolicy(settings metadata.Settings, requestedAt time.Time) Policy {
	return Policy{settings, requestedAt, requestedAt, requestedAt}
}

// GetPassInterval returns the pause between background passes.
func GetPassInterval(settings metadata.Settings) time.Duration {
	return min(max(settings.PackDelay/passesPerDelay, minPassInterval), maxPassInterval)
}

// IsDue reports whether something that was written at writtenAt is old enough to be moved.
func (policy Policy) IsDue(writtenAt time.Time) bool { return !writtenAt.After(policy.dueAt) }

// IsOverdue reports whether a row of the DirtyRow queue must be rewritten now.
func (policy Policy) IsOverdue(row volumemeta.RewritableRow) bool {
	return !row.Since.After(policy.dirtyAt)
}

// SelectUnpacked returns the members of a volume that are to be packed.
func (policy Policy) SelectUnpacked(members []volumemeta.Member) (selected []Candidate) {
	for _, member := range members {
		if member.IsUnpacked && policy.IsDue(member.RegisteredAt) {
			selected = append(selected, Candidate{
				Member: member, IsUrgent: !member.RegisteredAt.After(policy.urgentAt), FreesSpace: true,
			})
		}
	}
	return selected
}

// SelectCompacted returns the members of a sparse volume that SelectUnpacked does not cover.
func SelectCompacted(members []volumemeta.Member) (selected []Candidate) {
	for _, member := range members {
		if !member.IsUnpacked {
			selected = append(selected, Candidate{Member: member, IsUrgent: true})
		}
	}
	return selected
}

// AreSparseRowsUrgent reports whether the rewrite of rows frees more than the partial row costs that it may have to
// copy too.
func (policy Policy) AreSparseRowsUrgent(rows []volumemeta.RewritableRow) bool {
	var deadBytes int64
	for _, row := range rows {
		deadBytes += row.TotalBytes - row.LiveBytes
	}
	return deadBytes >= policy.GetRowSize()
}

// MustMergePartialRows reports whether rows, the PartialRow queue, are rewritten although nothing else is to be moved.
func (policy Policy) MustMergePartialRows(rows []volumemeta.RewritableRow) bool {
	return len(rows) >= 2 && policy.IsDue(rows[1].Since)
}
