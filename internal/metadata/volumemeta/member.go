package volumemeta

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/shard"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// MemberRecord leads from a position in a row to the extent record that points at it. Once IndexMembers has finished,
// every extent of a content has exactly one, which is written and deleted in the same transactions as that extent.
// Old copies have none.
type MemberRecord struct {
	_ struct{} `cbor:",toarray"`
	// ExtentKey is a key of ExtentTable.
	ExtentKey []byte
	// Bucket and RegisteredSeconds are zero for an extent of records format 1. A move keeps both.
	Bucket            bucketmeta.BucketID
	RegisteredSeconds int64
	IsUnpacked        bool
}

// NewMemberKey returns the key of the extent's position in MemberTable.
func NewMemberKey(extent shard.Extent) []byte {
	return table.AppendInteger(GetRowKey(extent), extent.Offset)
}

// putMember reads nothing, so it adds no conflict to a PUT.
func putMember(transaction *tablet.Transaction, extent shard.Extent, member MemberRecord) {
	MemberTable.Put(transaction, NewMemberKey(extent), member)
	if member.IsUnpacked {
		AddCounter(transaction, extent.Volume, UnpackedBytesIndex, extent.Length)
	}
}

// deleteMember returns the record that it has deleted, or the zero record if IndexMembers has not reached the extent.
func deleteMember(transaction *tablet.Transaction, extent shard.Extent) (MemberRecord, error) {
	member, _, err := MemberTable.Get(transaction, NewMemberKey(extent))
	MemberTable.Delete(transaction, NewMemberKey(extent))
	if member.IsUnpacked {
		AddCounter(transaction, extent.Volume, UnpackedBytesIndex, -extent.Length)
	}
	return member, err
}

// Member is an extent that a move can copy. It may belong to an unfinished body, to a part of an upload, or to
// garbage that is pinned or awaits its delay: all of them keep their rows live, so all of them must be able to move.
type Member struct {
	// Key is the key of the extent's record.
	Key    []byte
	Extent shard.Extent
	// Bucket and RegisteredAt are zero for an extent of records format 1. RegisteredAt is when a gateway wrote the bytes.
	Bucket       bucketmeta.BucketID
	RegisteredAt time.Time
	// IsUnpacked is true for a row of a staging volume, and for a small row of records format 1.
	IsUnpacked bool
}

// MemberQuery selects the members of a volume's rows from StartBlock on.
type MemberQuery struct {
	Volume     shard.VolumeID
	StartBlock int64
	// Limit is the number of visited members after which no further row is started.
	Limit        int
	OnlyUnpacked bool
}

// MemberPage holds all selected members of consecutive rows, in the order of their blocks and offsets.
type MemberPage struct {
	Members []Member
	// NextBlock is the StartBlock of the following page, unless IsLast.
	NextBlock int64
	IsLast    bool
}

// ListMembers omits the members of rows that a restore has found to be lost. A page may be empty without being the
// last.
func ListMembers(reader tablet.Reader, query MemberQuery) (MemberPage, error) {
	page, visitedCount := MemberPage{NextBlock: query.StartBlock, IsLast: true}, 0
	span := table.Span{Prefix: NewVolumeKey(query.Volume), Start: NewRowKey(query.Volume, query.StartBlock)}
	err := MemberTable.Scan(reader, span, func(row table.Row[MemberRecord]) (bool, error) {
		block := table.GetFinalInteger(row.Key[:len(span.Start)])
		if block >= page.NextBlock && visitedCount >= max(1, query.Limit) {
			page.NextBlock, page.IsLast = block, false
			return false, nil
		}
		page.NextBlock = block + 1
		visitedCount++
		if query.OnlyUnpacked && !row.Record.IsUnpacked {
			return true, nil
		}
		member, isMovable, err := readMember(reader, row)
		if isMovable {
			page.Members = append(page.Members, member)
		}
		return true, err
	})
	return page, err
}

// ListRowMembers is ListMembers for the row at block.
func ListRowMembers(reader tablet.Reader, id shard.VolumeID, block int64) ([]Member, error) {
	var members []Member
	err := MemberTable.Scan(
		reader,
		table.Span{Prefix: NewRowKey(id, block)},
		func(row table.Row[MemberRecord]) (bool, error) {
			member, isMovable, err := readMember(reader, row)
			if isMovable {
				members = append(members, member)
			}
			return true, err
		},
	)
	return members, err
}

func readMember(reader tablet.Reader, row table.Row[MemberRecord]) (member Member, isMovable bool, err error) {
	record := row.Record
	member = Member{Key: record.ExtentKey, Bucket: record.Bucket, IsUnpacked: record.IsUnpacked}
	if record.RegisteredSeconds != 0 {
		member.RegisteredAt = time.Unix(record.RegisteredSeconds, 0)
	}
	member.Extent, _, err = ExtentTable.Get(reader, record.ExtentKey)
	if err != nil || !bytes.Equal(NewMemberKey(member.Extent), row.Key) {
		return member, false, err
	}
	isMovable, err = IsExtentLive(reader, member.Extent)
	return member, isMovable, err
}

// memberScan is the progress of IndexMembers. Every extent with a key below NextKey has its member record.
type memberScan struct {
	NextKey    []byte `cbor:"1,keyasint,omitempty"`
	IsComplete bool   `cbor:"2,keyasint,omitempty"`
}

// IndexMembers adds the member records of the extents of records format 1, and marks those of at most maxSmallLength
// bytes as unpacked. It resumes where an earlier leader stopped, and costs one read once it has finished. It returns
// the volumes whose Usage it has changed, also with an error. The records enlarge the tablet by a large share, so it
// fails instead of adding one while tablet.Transaction.CheckSpace does. It stops without an error once isInterrupted
// holds.
func IndexMembers(
	ctx context.Context,
	leader *tablet.Leader,
	maxSmallLength int64,
	isInterrupted func() bool,
) (map[shard.VolumeID]bool, error) {
	volumes := map[shard.VolumeID]bool{}
	for !isInterrupted() {
		var scan memberScan
		// The page is read outside the transaction, in which a range would conflict with every PUT into it.
		rows, err := tablet.View(ctx, leader, func(reader tablet.Reader) (_ []table.Row[shard.Extent], err error) {
			scan, _, err = MemberScanTable.Get(reader, nil)
			if err != nil || scan.IsComplete {
				return nil, err
			}
			return ExtentTable.List(reader, table.Span{Start: scan.NextKey}, table.PageSize)
		})
		if err != nil || scan.IsComplete {
			return volumes, err
		}
		for _, row := range rows {
			volumes[row.Record.Volume] = true
		}
		if err := budget.WaitForScanTurn(ctx); err != nil {
			return volumes, err
		}
		err = tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
			return IndexExtents(transaction, rows, maxSmallLength)
		})
		if err != nil {
			return volumes, err
		}
	}
	return volumes, nil
}

// IndexExtents skips an extent that has changed since rows was read: it has been freed, or a move has given it a member
// record.
func IndexExtents(transaction *tablet.Transaction, rows []table.Row[shard.Extent], maxSmallLength int64) error {
	scan := memberScan{IsComplete: len(rows) < table.PageSize}
	spaceErr := transaction.CheckSpace()
	for _, row := range rows {
		scan.NextKey = append(bytes.Clone(row.Key), 0)
		if IsOldCopyKey(row.Key) {
			continue
		}
		extentVersion, err := ExtentTable.GetVersion(transaction, row.Key)
		if err != nil {
			return err
		}
		memberVersion, err := MemberTable.GetVersion(transaction, NewMemberKey(row.Record))
		if err != nil {
			return err
		}
		if extentVersion == row.Version && memberVersion == 0 {
			if spaceErr != nil {
				return fmt.Errorf("index the extents of records format 1: %w", spaceErr)
			}
			isUnpacked := !row.Record.IsMoved() && row.Record.Length <= maxSmallLength
			putMember(transaction, row.Record, MemberRecord{ExtentKey: row.Key, IsUnpacked: isUnpacked})
		}
	}
	MemberScanTable.Put(transaction, nil, scan)
	return nil
}

// RestartMemberIndex makes the next IndexMembers visit all extents.
func RestartMemberIndex(transaction *tablet.Transaction) { MemberScanTable.Delete(transaction, nil) }

// IsMemberIndexComplete reports whether IndexMembers has finished.
func IsMemberIndexComplete(reader tablet.Reader) (bool, error) {
	scan, _, err := MemberScanTable.Get(reader, nil)
	return scan.IsComplete, err
}
