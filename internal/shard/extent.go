package shard

import (
	"slices"

	"restripe/internal/base/codec"
)

// Extent locates consecutive bytes of an object within one row. A move replaces the whole extent.
//
//	Extent                        Shape     Offset    Digest    Checksum
//	of records format 1           zero      0         empty     0
//	written by a gateway          set       0         set       0
//	moved, larger than a chunk    set       positive  set       0
//	moved, at most a chunk        set       positive  empty     set
type Extent struct {
	_      struct{} `cbor:",toarray"`
	Volume VolumeID
	// Block is the index of the row's first block in every shard of the volume.
	Block int64
	// Length is the number of object bytes.
	Length int64
	// Digest covers the whole row. The blocks of an extent of records format 1 are verified only by their tags.
	Digest RowDigest
	// Shape is read through GetShape.
	Shape RowShape
	// Offset is the position of the first object byte in the concatenated data chunks. A moved row starts with its index.
	Offset int64
	// Checksum is ComputeMemberChecksum of the object bytes, if IsPacked holds.
	Checksum uint64
}

// GetShape returns the geometry of the extent's row.
func (extent Extent) GetShape(dataSlots int) RowShape {
	if extent.Shape.ChunkBlocks == 0 {
		return GetRowShape(extent.Length, dataSlots)
	}
	return extent.Shape
}

// IsMoved reports whether the extent is a member of a row that has a RowIndex.
func (extent Extent) IsMoved() bool { return extent.Offset > 0 }

// IsPacked reports whether the extent is a small member, which may share its row and is verified by Checksum.
func (extent Extent) IsPacked() bool { return extent.IsMoved() && len(extent.Digest) == 0 }

// The first byte of a short CBOR array is cborArrayHeader plus its number of elements.
const (
	cborArrayHeader     = 0x80
	formatOneFieldCount = 3
	extentFieldCount    = 7
)

// UnmarshalCBOR also accepts an extent that ends before Digest, as in records format 1, or before a later field.
func (extent *Extent) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] >= cborArrayHeader+formatOneFieldCount && data[0] < cborArrayHeader+extentFieldCount {
		missingFields := slices.Repeat(codec.Encode(nil), cborArrayHeader+extentFieldCount-int(data[0]))
		data = slices.Concat([]byte{cborArrayHeader + extentFieldCount}, data[1:], missingFields)
	}
	type extentFields Extent
	decoded, err := codec.Decode[extentFields](data)
	*extent = Extent(decoded)
	return err
}
