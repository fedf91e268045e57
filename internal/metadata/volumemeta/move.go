package volumemeta

import (
	"bytes"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// oldCopyContent is the content of the extents that moves have replaced. No version has it, because NewContentID starts
// with the time. The old copies of one move form one body of it, which is garbage from the start, so the garbage delay,
// `gc` and the punch steps treat them like deleted data.
var oldCopyContent [16]byte

// IsOldCopyKey reports whether the key of an extent record is that of an old copy, which no object references.
func IsOldCopyKey(extentKey []byte) bool { return bytes.HasPrefix(extentKey, oldCopyContent[:]) }

// Move is a row that a builder has written to a packed volume.
type Move struct {
	// VolumeCreatedAt is from the record of the volume in which the row's blocks were reserved.
	VolumeCreatedAt time.Time
	// Members lists every member of the row's index, in order.
	Members []MovedMember
	// IsPartial puts the row in the PartialRow queue.
	IsPartial bool
}

// MovedMember is a member as it was listed before the copy, and the extent of the copy.
type MovedMember struct {
	Member
	NewExtent shard.Extent
}

// MoveResult counts the members that now point at the new row.
type MoveResult struct {
	MovedCount int
	MovedBytes int64
	// Volumes holds the volumes whose Usage may have changed.
	Volumes []shard.VolumeID
}

// CommitMove registers a moved row and points its members' extents at it. It changes no object record, so ETags,
// version IDs, times and locks stay as they are. The ordering rules of a move are:
//
//  1. The builder verifies each member against the digest of its extent before it writes. Otherwise a move would give
//     wrong bytes a valid checksum.
//  2. Every chunk of the row is synced before this call. From the commit on, the old copy may be released.
//  3. The destination is still open. After a seal, an audit punches the unregistered blocks and a build omits them.
//  4. The row's blocks are unused. A repeated call therefore fails with shard.ErrReused and changes nothing, so a caller
//     that does not know the outcome may repeat it, and must never punch the row.
//  5. An extent is replaced only if it is still the one that was copied. One that has been freed is not revived, and one
//     that another move has replaced keeps that copy. Its bytes in this row are dead from the start.
//  6. An old copy keeps its row live until the garbage delay has passed after this commit, for readers that hold its extent.
//  7. A row is freed only with its last reference; see movedRow.
//
// The extent's key does not change, so a lease, an upload, a pin or a garbage entry covers the new copy as it covered
// the old one. A leader whose group has been superseded commits only to its own records, and its punches fail the
// lineage check.
func CommitMove(transaction *tablet.Transaction, move Move) (MoveResult, error) {
	if err := move.checkMembers(); err != nil {
		return MoveResult{}, err
	}
	destination := move.Members[0].NewExtent
	_, row, err := requireRegistrableRow(transaction, destination, move.VolumeCreatedAt)
	if err != nil {
		return MoveResult{}, err
	}
	return swapMembers(transaction, move, row)
}

func (move Move) checkMembers() error {
	if len(move.Members) == 0 {
		return errkind.Invalid.Errorf("a move needs at least one member")
	}
	first, keys, endOffset := move.Members[0].NewExtent, map[string]bool{}, int64(1)
	for index, member := range move.Members {
		extent := member.NewExtent
		switch {
		case keys[string(member.Key)] || IsOldCopyKey(member.Key):
			return errkind.Invalid.Errorf(
				"member %d of a move has key %x, which is repeated or belongs to an old copy",
				index,
				member.Key,
			)
		case extent.Length != member.Extent.Length:
			return errkind.Invalid.Errorf(
				"member %d of a move has %d bytes, and its copy has %d",
				index,
				member.Extent.Length,
				extent.Length,
			)
		case extent.Volume != first.Volume || extent.Block != first.Block || extent.Shape != first.Shape ||
			extent.Offset < endOffset || extent.Offset+extent.Length > extent.Shape.GetCapacity():
			return errkind.Invalid.Errorf(
				"member %d of a move, at offset %d of block %d of volume %s, does not follow offset %d within the row at block %d of volume %s",
				index,
				extent.Offset,
				extent.Block,
				extent.Volume,
				endOffset,
				first.Block,
				first.Volume,
			)
		}
		keys[string(member.Key)], endOffset = true, extent.Offset+extent.Length
	}
	return nil
}

// swapMembers lists the move's row as live, or as freed if no member is left.
func swapMembers(transaction *tablet.Transaction, move Move, row RowRecord) (MoveResult, error) {
	destination := move.Members[0].NewExtent
	result, sources := MoveResult{Volumes: []shard.VolumeID{destination.Volume}}, RowChanges{}
	// The destination is never reused, so its row key is a unique body ID.
	oldCopyBody := slices.Concat(oldCopyContent[:], GetRowKey(destination))
	var counts movedRow
	for _, member := range move.Members {
		counts.TotalBytes += member.NewExtent.Length
		current, exists, err := ExtentTable.Get(transaction, member.Key)
		if err != nil {
			return result, err
		}
		// No position is used twice, so equal positions mean equal extents.
		if !exists || !bytes.Equal(NewMemberKey(current), NewMemberKey(member.Extent)) {
			continue
		}
		if err := swapExtent(transaction, member.Key, current, member.NewExtent); err != nil {
			return result, err
		}
		ExtentTable.Put(transaction, table.AppendInteger(oldCopyBody, member.NewExtent.Offset), current)
		AddCounter(transaction, current.Volume, oldCopyBytesIndex, current.Length)
		sources.subtractFromRow(current, current.Length, 0)
		result.MovedCount++
		result.MovedBytes += current.Length
		if !slices.Contains(result.Volumes, current.Volume) {
			result.Volumes = append(result.Volumes, current.Volume)
		}
	}
	if result.MovedCount == 0 {
		FreedTable.Put(transaction, GetRowKey(destination), row)
		return result, nil
	}
	counts.ReferenceCount, counts.LiveBytes = result.MovedCount, result.MovedBytes
	if move.IsPartial {
		counts.PartialSince = transaction.GetTime()
	}
	putLiveRow(transaction, destination, row)
	StoreMovedRow(transaction, destination, movedRow{}, counts)
	EnqueueGarbage(transaction, oldCopyBody)
	return result, sources.ApplyChanges(transaction)
}

// swapExtent replaces the extent at key, and its member record.
func swapExtent(transaction *tablet.Transaction, key []byte, current, next shard.Extent) error {
	member, err := deleteMember(transaction, current)
	member.ExtentKey, member.IsUnpacked = key, false
	putMember(transaction, next, member)
	ExtentTable.Put(transaction, key, next)
	AddCounter(transaction, next.Volume, LogicalBytesIndex, next.Length)
	return err
}
