package cluster

import (
	"time"

	"restripe/internal/metadata"
	"restripe/internal/shard"
)

// Restore describes the latest restore of the metadata. It is zero if there has been none, and no loss of moves.
type Restore struct {
	Epoch      metadata.RestoreEpoch `cbor:"1,keyasint"`
	BackupTime time.Time             `cbor:"2,keyasint"`
	// HasQuarantine is true from the restore, or from the loss of moves, until an administrator releases the quarantine.
	HasQuarantine bool `cbor:"3,keyasint,omitempty"`
	// QuarantinedBytes were in shard files at the restore, and unknown to the backup.
	QuarantinedBytes int64 `cbor:"4,keyasint,omitempty"`
	// HasAbsentFiles means that the restore found some files of a volume, and too few to decode it. The others may be on
	// a node that neither the backup nor the map lists.
	HasAbsentFiles bool `cbor:"5,keyasint,omitempty"`
	// HasLostMoves means that a tablet or the root has lost committed moves. Only a restore finds their copies, so the
	// quarantine then covers all packed volumes.
	HasLostMoves bool `cbor:"20,keyasint,omitempty"`
}

// IsQuarantined reports whether the file of id must not be deleted, punched or trimmed. Any block of a file
// that precedes the restore may belong to a version that the backup lacks, or that was locked after it.
func (restore Restore) IsQuarantined(id shard.ID) bool {
	return restore.HasQuarantine && (restore.Epoch.IsLaterThan(id) || restore.HasLostMoves && id.Volume.IsPacked())
}
