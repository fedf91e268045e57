// Package shard defines what the gateway, the storage nodes and the controller share about shards:
// identifiers, block ranges, block buffers and their checksums. It performs no I/O.
package shard

import (
	"fmt"

	"restripe/internal/erasure"
)

// VolumeID holds a flag for packed volumes in its highest bit, the owning tablet in the next 31 bits, and a sequence
// number in its low 32 bits. A tablet's sequence number is never reused, with or without the flag.
type VolumeID uint64

const (
	packedFlag VolumeID = 1 << 63
	// PackedSuffix follows the sequence number in the name of a packed volume.
	PackedSuffix = "p"
)

// NewVolumeID combines a tablet ID and that tablet's volume sequence number.
func NewVolumeID(tabletID, sequence uint32) VolumeID {
	return VolumeID(tabletID)<<32 | VolumeID(sequence)
}

// GetTablet returns the ID of the tablet that owns the volume.
func (id VolumeID) GetTablet() uint32 { return uint32(id.ClearPackedFlag() >> 32) }

// GetSequence returns the volume's sequence number within its tablet.
func (id VolumeID) GetSequence() uint32 { return uint32(id) }

// SetPackedFlag returns the ID of the packed volume with the same tablet and sequence number.
func (id VolumeID) SetPackedFlag() VolumeID { return id | packedFlag }

// ClearPackedFlag reverses SetPackedFlag. The results of one tablet sort in the order of creation.
func (id VolumeID) ClearPackedFlag() VolumeID { return id &^ packedFlag }

// IsPacked reports whether every row of the volume was written by a move, and therefore begins with an index.
// A restore learns that from the names of the shard files.
func (id VolumeID) IsPacked() bool { return id&packedFlag != 0 }

func (id VolumeID) String() string {
	name := fmt.Sprintf("%d-%d", id.GetTablet(), id.GetSequence())
	if id.IsPacked() {
		return name + PackedSuffix
	}
	return name
}

// ID names one shard file. Number is unique within the volume and is never reused, so every build
// attempt writes to files of its own.
type ID struct {
	_      struct{} `cbor:",toarray"`
	Volume VolumeID
	Number uint32
	Role   erasure.Role
}

func (id ID) String() string { return fmt.Sprintf("%s-%d-%s", id.Volume, id.Number, id.Role) }
