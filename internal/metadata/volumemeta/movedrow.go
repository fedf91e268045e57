package volumemeta

import (
	"context"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// movedRow counts what refers to a row of a packed volume. It exists exactly while the row is live or lost.
type movedRow struct {
	// ReferenceCount is the number of extent records that point into the row, old copies included. The row is freed when
	// it reaches 0, and not before: members share their chunks and their parity, so no part of a row can be punched.
	ReferenceCount int `cbor:"1,keyasint"`
	// TotalBytes sums the members in the row's index. LiveBytes sums those that have been neither freed nor moved away.
	TotalBytes int64 `cbor:"2,keyasint"`
	LiveBytes  int64 `cbor:"3,keyasint"`
	// DirtySince is when LiveBytes fell below TotalBytes, and zero before.
	DirtySince time.Time `cbor:"4,keyasint,omitzero"`
	// PartialSince is when the row was written if the move had too few members to fill it, and zero otherwise.
	PartialSince time.Time `cbor:"5,keyasint,omitzero"`
	// IsDamaged means that the row has had an undecodable block. The readable members that touch it have no redundancy.
	IsDamaged bool `cbor:"6,keyasint,omitempty"`
}

// RewriteReason names a queue of packed rows whose members are worth moving again. A row can be in several.
type RewriteReason byte

// The reasons. No queue holds a row whose members have all been freed or moved away.
const (
	// DirtyRow holds bytes of a member that has been freed or moved away. The queue is ordered by the first such event.
	// It begins with the rows that have an undecodable block, which are always overdue.
	DirtyRow RewriteReason = iota + 1
	// SparseRow is a DirtyRow of which at least half is dead, so that its rewrite frees at least as many bytes as it
	// copies.
	SparseRow
	// PartialRow was not filled. The queue is ordered by the time of writing.
	PartialRow
)

// listQueueKeys returns the row's keys in rewriteTable.
func (row movedRow) listQueueKeys(rowKey []byte) (keys [][]byte) {
	addKey := func(isQueued bool, reason RewriteReason, since time.Time) {
		if isQueued && row.LiveBytes > 0 {
			keys = append(keys, append(table.AppendInteger([]byte{byte(reason)}, since.UnixNano()), rowKey...))
		}
	}
	addKey(row.IsDamaged, DirtyRow, time.Unix(0, 0))
	addKey(!row.IsDamaged && row.LiveBytes < row.TotalBytes, DirtyRow, row.DirtySince)
	addKey(2*row.LiveBytes <= row.TotalBytes, SparseRow, row.DirtySince)
	addKey(!row.PartialSince.IsZero(), PartialRow, row.PartialSince)
	return keys
}

// getDeadBytes returns the row's part of Usage.DeadBytes.
func (row movedRow) getDeadBytes() int64 {
	if row.LiveBytes == 0 {
		return 0
	}
	return row.TotalBytes - row.LiveBytes
}

// StoreMovedRow replaces the record of the extent's row, which was previous, together with its queue entries and its
// counter.
func StoreMovedRow(transaction *tablet.Transaction, extent shard.Extent, previous, next movedRow) {
	rowKey := GetRowKey(extent)
	if next.LiveBytes < next.TotalBytes && next.DirtySince.IsZero() {
		next.DirtySince = transaction.GetTime()
	}
	for _, key := range previous.listQueueKeys(rowKey) {
		rewriteTable.Delete(transaction, key)
	}
	for _, key := range next.listQueueKeys(rowKey) {
		rewriteTable.Put(transaction, key, struct{}{})
	}
	AddCounter(transaction, extent.Volume, deadBytesIndex, next.getDeadBytes()-previous.getDeadBytes())
	if next.ReferenceCount == 0 {
		MovedRowTable.Delete(transaction, rowKey)
	} else {
		MovedRowTable.Put(transaction, rowKey, next)
	}
}

// RowChanges sums what one transaction takes from each row, by row key. A transaction does not see its own writes, so
// it must read and write each row once, however many of the row's members it changes.
type RowChanges map[string]rowChange

type rowChange struct {
	// Extent is any extent in the row.
	Extent         shard.Extent
	liveBytes      int64
	referenceCount int
}

// subtractFromRow takes liveBytes and referenceCount from the extent's row.
func (changes RowChanges) subtractFromRow(extent shard.Extent, liveBytes int64, referenceCount int) {
	key := string(GetRowKey(extent))
	changes[key] = rowChange{extent, changes[key].liveBytes + liveBytes, changes[key].referenceCount + referenceCount}
}

// ApplyChanges frees each row that has lost its last reference. A row that a gateway wrote has only one.
func (changes RowChanges) ApplyChanges(transaction *tablet.Transaction) error {
	for _, change := range changes {
		isFreed := change.referenceCount > 0
		if change.Extent.IsMoved() {
			previous, _, err := MovedRowTable.Get(transaction, GetRowKey(change.Extent))
			if err != nil {
				return err
			}
			next := previous
			next.LiveBytes -= change.liveBytes
			next.ReferenceCount -= change.referenceCount
			if next.LiveBytes < 0 || next.ReferenceCount < 0 {
				return errkind.Corrupt.Errorf(
					"the row at block %d of volume %s has %d references and %d live bytes, and cannot lose %d and %d",
					change.Extent.Block,
					change.Extent.Volume,
					previous.ReferenceCount,
					previous.LiveBytes,
					change.referenceCount,
					change.liveBytes,
				)
			}
			StoreMovedRow(transaction, change.Extent, previous, next)
			isFreed = next.ReferenceCount == 0
		}
		if isFreed {
			if err := freeRow(transaction, change.Extent); err != nil {
				return err
			}
		}
	}
	return nil
}

// RewritableRow is an entry of a queue. Since is the time by which that queue is ordered.
type RewritableRow struct {
	RowAddress
	LiveBytes, TotalBytes int64
	Since                 time.Time
	// IsDamaged means that the row has had an undecodable block.
	IsDamaged bool
}

// ScanRewritableRows visits a queue, oldest first, until visit returns false. It omits rows that a restore has found to
// be lost.
func ScanRewritableRows(
	reader tablet.Reader,
	reason RewriteReason,
	visit func(RewritableRow) (more bool, err error),
) error {
	return rewriteTable.Scan(
		reader,
		table.Span{Prefix: []byte{byte(reason)}},
		func(entry table.Row[struct{}]) (bool, error) {
			timeKey, rowKey := entry.Key[:1+TimeKeySize], slices.Clone(entry.Key[1+TimeKeySize:])
			if version, err := LiveTable.GetVersion(reader, rowKey); err != nil || version == 0 {
				return true, err
			}
			row, _, err := MovedRowTable.Get(reader, rowKey)
			if err != nil {
				return false, err
			}
			return visit(RewritableRow{
				RowAddress: RowAddress{ParseVolumeKey(rowKey), table.GetFinalInteger(rowKey)},
				LiveBytes:  row.LiveBytes,
				TotalBytes: row.TotalBytes,
				Since:      time.Unix(0, table.GetFinalInteger(timeKey)),
				IsDamaged:  row.IsDamaged,
			})
		},
	)
}

// CorrectQueuedRows tolerates no skew, because a collection rewrites only the rows that were queued before it.
func CorrectQueuedRows(ctx context.Context, leader *tablet.Leader, reason RewriteReason) error {
	start := table.AppendInteger([]byte{byte(reason)}, max(0, leader.GetClock().GetTime().UnixNano()))
	return table.ScanPagesFrom(ctx, leader, rewriteTable, start, func(entries []table.Row[struct{}]) (bool, error) {
		for _, entry := range entries {
			if entry.Key[0] != byte(reason) {
				return false, nil
			}
			rowKey := entry.Key[1+TimeKeySize:]
			err := tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
				previous, _, err := MovedRowTable.Get(transaction, rowKey)
				next := previous
				for _, since := range []*time.Time{&next.DirtySince, &next.PartialSince} {
					if since.After(transaction.GetTime()) {
						*since = transaction.GetTime()
					}
				}
				if next != previous {
					StoreMovedRow(
						transaction,
						shard.Extent{Volume: ParseVolumeKey(rowKey), Block: table.GetFinalInteger(rowKey)},
						previous,
						next,
					)
				}
				return err
			})
			if err != nil {
				return false, err
			}
		}
		return true, nil
	})
}
