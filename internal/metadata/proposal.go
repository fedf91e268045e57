package metadata

import (
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

// ProposeVersionID returns an ID that a later commit can give to a new version, or "" unless versioning is enabled. It
// stores nothing. A gateway needs it if it must send the headers of its response before the commit.
const ProposeVersionID tablet.Method[ProposalRequest, VersionID] = "metadata.ProposeVersionID"

// minProposalGap is the least number of versions that other writes may add between a proposal and its commit
// before the proposed ID needs a record in nullTable.
const minProposalGap = 1 << 20

// ProposalRequest asks for the ID of a future version of a key.
type ProposalRequest struct {
	ObjectAddress
	// Now orders the proposals of concurrent writes, so that none needs such a record if they commit in that order.
	Now time.Time
}

func proposeVersionID(reader tablet.Reader, request ProposalRequest) (VersionID, error) {
	versions, err := loadVersionsForRead(reader, request.ObjectAddress)
	if err != nil || versions.marker.Versioning != VersioningEnabled {
		return "", err
	}
	sequence := uint64(max(request.Now.UnixMicro(), minProposalGap))
	latest, err := versions.findLatest()
	if latest != nil {
		sequence = max(sequence, latest.Sequence+minProposalGap)
	}
	return newVersionID(sequence), err
}

// assignVersionID sets the ID of version, whose Sequence is the lowest that follows all versions of its key. proposed
// is nil, or a result of ProposeVersionID that the client has received. If the key has passed the sequence number of
// that ID meanwhile, version keeps its higher one, so that it still becomes current.
func (versions *keyVersions) assignVersionID(version *Object, proposed *VersionID) error {
	isEnabled := versions.marker.Versioning == VersioningEnabled
	if proposed == nil {
		if isEnabled {
			version.VersionID = newVersionID(version.Sequence)
		}
		return nil
	}
	sequence, hasSequence := proposed.getSequence()
	if hasSequence != isEnabled {
		return errkind.Unavailable.Errorf("the versioning state of the bucket changed during the write of key %q", versions.address.Key)
	} else if !isEnabled {
		return nil
	}
	if existing, err := versions.findVersion(*proposed); err != nil {
		return err
	} else if existing != nil {
		return errkind.Unavailable.Errorf("key %q already has version %s", versions.address.Key, *proposed)
	}
	version.VersionID, version.Sequence = *proposed, max(sequence, version.Sequence)
	return nil
}
