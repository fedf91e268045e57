// Package shard defines what the gateway, the storage nodes and the controller share about shards:
// identifiers, block ranges, block buffers and their checksums. It performs no I/O.
package shard

import (
	"fmt"

	"restripe/internal/erasure"
)

// VolumeID holds the owning tablet in its high 32 bits and a sequence number in its low 32 bits.
// It is never reused.
type VolumeID uint64

// NewVolumeID combines a tablet ID and that tablet's volume sequence number.
func NewVolumeID(tabletID, sequence uint32) VolumeID {
	return VolumeID(tabletID)<<32 | VolumeID(sequence)
}

// GetTablet returns the ID of the tablet that owns the volume.
func (id VolumeID) GetTablet() uint32 { return uint32(id >> 32) }

// GetSequence returns the volume's sequence number within its tablet.
func (id VolumeID) GetSequence() uint32 { return uint32(id) }

func (id VolumeID) String() string { return fmt.Sprintf("%d-%d", id.GetTablet(), id.GetSequence()) }

// ID names one shard file. Number is unique within the volume and is never reused, so every build
// attempt writes to files of its own.
type ID struct {
	_      struct{} `cbor:",toarray"`
	Volume VolumeID
	Number uint32
	Role   erasure.Role
}

func (id ID) String() string { return fmt.Sprintf("%s-%d-%s", id.Volume, id.Number, id.Role) }
