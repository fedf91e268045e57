package cluster

import (
	"cmp"
	"math/rand/v2"

	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

// MinEpochAnswerCount is the number of storage nodes whose RootRecord a gateway reads before it serves. It exceeds the
// default number that a restore may miss.
const MinEpochAnswerCount = 4

// InitializationID tells apart the clusters that init has created with the same credentials. A restore keeps it.
// It is 0 in a cluster that was created with records format 1 or 2.
type InitializationID uint64

// NewInitializationID returns a random ID other than 0.
func NewInitializationID() InitializationID { return InitializationID(max(1, rand.Uint64())) }

// RootRecord is a committed membership of the root tablet. Every node keeps the newest that it has seen, because the
// map, which holds that record for the other tablets, can be read only once the root has been found and has recovered.
type RootRecord struct {
	RestoreEpoch     volumemeta.RestoreEpoch `cbor:"1,keyasint"`
	Membership       tablet.Membership       `cbor:"2,keyasint"`
	InitializationID InitializationID        `cbor:"3,keyasint,omitempty"`
}

// RootVersion orders the RootRecords of one InitializationID.
type RootVersion struct {
	_                struct{} `cbor:",toarray"`
	RestoreEpoch     volumemeta.RestoreEpoch
	MembershipIndex  uint64
	InitializationID InitializationID
}

// GetVersion returns the zero version for a zero record.
func (record RootRecord) GetVersion() RootVersion {
	return RootVersion{
		RestoreEpoch: record.RestoreEpoch, MembershipIndex: record.Membership.Index,
		InitializationID: record.InitializationID,
	}
}

// IsAfter reports whether version is newer than other, and of the same cluster.
func (version RootVersion) IsAfter(other RootVersion) bool {
	return version.InitializationID == other.InitializationID &&
		cmp.Or(cmp.Compare(version.RestoreEpoch, other.RestoreEpoch),
			cmp.Compare(version.MembershipIndex, other.MembershipIndex)) > 0
}

// GetRootRecord returns the membership that the root's leader has last published.
func (current *Map) GetRootRecord() RootRecord {
	return RootRecord{
		RestoreEpoch: current.Restore.Epoch, Membership: current.Tablets[metadata.RootTablet].GetMembership(),
		InitializationID: current.InitializationID,
	}
}
