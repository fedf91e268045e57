package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/errkind"
)

// The encoding of a RowIndex, in little-endian order, is a prefix, a header, one entry per member, and a checksum of
// all:
//
//	prefix    magic (4), volume (8), block (8)
//	header    format (4), index size (4), chunk blocks (4), used slots (2), is packed (2)
//	entry     length (4), checksum (8), key length (1), key
//	checksum  XXH3-64 (8)
const (
	rowIndexMagic      = "RSMV"
	rowIndexFormat     = 1
	rowIndexPrefixSize = 20
	// rowIndexHeaderSize includes the prefix.
	rowIndexHeaderSize   = rowIndexPrefixSize + 16
	memberHeaderSize     = 13
	rowIndexChecksumSize = 8

	// MaxMemberKeySize bounds the length of Member.Key.
	MaxMemberKeySize = 255
)

// Member is the bytes of one extent in a moved row.
type Member struct {
	_ struct{} `cbor:",toarray"`
	// Key is the key of the extent's record.
	Key []byte
	// Offset is the position of the bytes in the concatenated data chunks.
	Offset int64
	Length int64
	// Checksum is ComputeMemberChecksum of the bytes.
	Checksum uint64
}

// GetRowBytes returns what the member adds to a row, its entry in the index included.
func (member Member) GetRowBytes() int64 { return member.getEntrySize() + member.Length }

func (member Member) getEntrySize() int64 { return memberHeaderSize + int64(len(member.Key)) }

// ComputeMemberChecksum hashes the concatenation of parts. The result does not depend on the member's address.
func ComputeMemberChecksum(parts ...[]byte) uint64 {
	if len(parts) == 1 {
		return xxh3.Hash(parts[0])
	}
	hasher := xxh3.New()
	for _, part := range parts {
		_, _ = hasher.Write(part) // A hash never fails.
	}
	return hasher.Sum64()
}

// RowIndex describes a moved row, and is stored at its start. The members follow it in order and without gaps,
// and zeros fill the rest of Shape.
type RowIndex struct {
	Shape RowShape
	// IsPacked is true if the members are small, and each lies in one chunk or two. Otherwise the row has one member.
	IsPacked bool
	Members  []Member
}

// PlanMovedRow lays out members, of which it uses Key and Length. They are either one member of any length, or several
// of at most chunkSize bytes each. The caller sets the checksums of the result before it calls Encode.
func PlanMovedRow(members []Member, dataSlots int, chunkSize int64) (RowIndex, error) {
	var maxLength int64
	for _, member := range members {
		if member.Length < 1 || len(member.Key) > MaxMemberKeySize {
			return RowIndex{}, errkind.Invalid.Errorf(
				"a member needs a positive length and a key of at most %d bytes, got length %d and a key of %d bytes",
				MaxMemberKeySize,
				member.Length,
				len(member.Key),
			)
		}
		maxLength = max(maxLength, member.Length)
	}
	index := RowIndex{IsPacked: maxLength <= chunkSize, Members: slices.Clone(members)}
	if len(members) == 0 || len(members) > 1 && !index.IsPacked {
		return RowIndex{}, errkind.Invalid.Errorf(
			"a moved row needs one member, or several of at most %d bytes; got %d members of up to %d bytes",
			chunkSize,
			len(members),
			maxLength,
		)
	}
	rowLength := index.assignOffsets()
	index.Shape = GetRowShape(rowLength, dataSlots)
	if index.IsPacked {
		index.Shape = newRowShape(rowLength, max(index.Shape.ChunkBlocks, CountCoveringBlocks(maxLength)))
	}
	return index, nil
}

// assignOffsets returns the offset after the last member.
func (index RowIndex) assignOffsets() int64 {
	offset := int64(rowIndexHeaderSize + rowIndexChecksumSize)
	for _, member := range index.Members {
		offset += member.getEntrySize()
	}
	for position := range index.Members {
		index.Members[position].Offset = offset
		offset += index.Members[position].Length
	}
	return offset
}

// GetExtents returns the extent of each member of the row at block of volume. It ignores rowDigest if the row is
// packed.
func (index RowIndex) GetExtents(volume VolumeID, block int64, rowDigest RowDigest) []Extent {
	extents := make([]Extent, len(index.Members))
	for position, member := range index.Members {
		extent := Extent{Volume: volume, Block: block, Length: member.Length, Shape: index.Shape, Offset: member.Offset}
		if index.IsPacked {
			extent.Checksum = member.Checksum
		} else {
			extent.Digest = rowDigest
		}
		extents[position] = extent
	}
	return extents
}

// Encode returns the bytes that precede the first member of the row at block of volume.
func (index RowIndex) Encode(volume VolumeID, block int64) []byte {
	order, size := binary.LittleEndian, index.Members[0].Offset
	var isPacked uint16
	if index.IsPacked {
		isPacked = 1
	}
	encoded := appendIndexPrefix(make([]byte, 0, size), volume, block)
	encoded = order.AppendUint32(encoded, rowIndexFormat)
	encoded = order.AppendUint32(encoded, uint32(size))
	encoded = order.AppendUint32(encoded, uint32(index.Shape.ChunkBlocks))
	encoded = order.AppendUint16(encoded, uint16(index.Shape.UsedSlots))
	encoded = order.AppendUint16(encoded, isPacked)
	for _, member := range index.Members {
		encoded = order.AppendUint32(encoded, uint32(member.Length))
		encoded = order.AppendUint64(encoded, member.Checksum)
		encoded = append(encoded, byte(len(member.Key)))
		encoded = append(encoded, member.Key...)
	}
	return order.AppendUint64(encoded, xxh3.Hash(encoded))
}

func appendIndexPrefix(encoded []byte, volume VolumeID, block int64) []byte {
	encoded = append(encoded, rowIndexMagic...)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(volume))
	return binary.LittleEndian.AppendUint64(encoded, uint64(block))
}

// HasRowIndexPrefix reports whether data starts like the index, of any format, of a row at block of volume.
func HasRowIndexPrefix(data []byte, volume VolumeID, block int64) bool {
	return bytes.HasPrefix(data, appendIndexPrefix(make([]byte, 0, rowIndexPrefixSize), volume, block))
}

// ParseRowIndexHeader takes at least the first block of a moved row, and returns what a reader needs to fetch the
// whole index, which may continue in later chunks. Only ParseRowIndex verifies the results. The error has kind
// errkind.Invalid for an unknown format, and errkind.Corrupt otherwise.
func ParseRowIndexHeader(data []byte, volume VolumeID, block int64) (shape RowShape, indexSize int64, err error) {
	if len(data) < rowIndexHeaderSize || !HasRowIndexPrefix(data, volume, block) {
		return shape, 0, errkind.Corrupt.Errorf("block %d of volume %s does not start an index", block, volume)
	}
	order, header := binary.LittleEndian, data[rowIndexPrefixSize:]
	if format := order.Uint32(header); format != rowIndexFormat {
		return shape, 0, errkind.Invalid.Errorf("the row's index has format %d, expected %d", format, rowIndexFormat)
	}
	indexSize = int64(order.Uint32(header[4:]))
	shape = RowShape{ChunkBlocks: int64(order.Uint32(header[8:])), UsedSlots: int(order.Uint16(header[12:]))}
	if indexSize < rowIndexHeaderSize+memberHeaderSize+rowIndexChecksumSize || indexSize >= shape.GetCapacity() {
		return RowShape{}, 0, errkind.Corrupt.Errorf(
			"an index of %d bytes is impossible in a row of %d bytes",
			indexSize,
			shape.GetCapacity(),
		)
	}
	return shape, indexSize, nil
}

// ParseRowIndex takes a prefix of the concatenated data chunks of the row at block of volume. The result does not alias
// data.
func ParseRowIndex(data []byte, volume VolumeID, block int64) (RowIndex, error) {
	shape, indexSize, err := ParseRowIndexHeader(data, volume, block)
	if err != nil {
		return RowIndex{}, err
	}
	reject := func(reason string) (RowIndex, error) {
		return RowIndex{}, errkind.Corrupt.Errorf("the index at block %d of volume %s %s", block, volume, reason)
	}
	if int64(len(data)) < indexSize {
		return reject("is truncated")
	}
	order, covered := binary.LittleEndian, data[:indexSize-rowIndexChecksumSize]
	if order.Uint64(data[len(covered):]) != xxh3.Hash(covered) {
		return reject("does not match its checksum")
	}
	isPacked := order.Uint16(data[rowIndexHeaderSize-2:])
	index := RowIndex{Shape: shape, IsPacked: isPacked == 1}
	for entries := covered[rowIndexHeaderSize:]; len(entries) > 0; {
		if len(entries) < memberHeaderSize || len(entries) < memberHeaderSize+int(entries[memberHeaderSize-1]) {
			return reject("ends within an entry")
		}
		key := entries[memberHeaderSize:][:entries[memberHeaderSize-1]]
		member := Member{Key: slices.Clone(key), Length: int64(order.Uint32(entries)), Checksum: order.Uint64(entries[4:])}
		if member.Length == 0 {
			return reject("has an empty member")
		}
		index.Members = append(index.Members, member)
		entries = entries[member.getEntrySize():]
	}
	if isPacked > 1 || !index.IsPacked && len(index.Members) > 1 ||
		newRowShape(index.assignOffsets(), shape.ChunkBlocks) != shape {
		return reject("does not agree with its members")
	}
	return index, nil
}
