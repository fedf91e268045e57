package cluster

import "slices"

// maxRestrictionCount bounds the log, which every node stores again after each change.
const maxRestrictionCount = 512

// MaxRestrictionLogBytes bounds the JSON of a log's entries. The longest subject is an access key of 128 characters,
// none of which is escaped.
const MaxRestrictionLogBytes = maxRestrictionCount *
	(len(`{"number":18446744073709551615,"kind":"revocation","subject":""},`) + 128)

// RestrictionKind says what a Restriction has done to its subject.
type RestrictionKind string

// The subject is an access key, a customer, or the fingerprint of a master key.
const (
	KeyRevocation       RestrictionKind = "revocation"
	RightsReduction     RestrictionKind = "reduction"
	CustomerSuspension  RestrictionKind = "suspension"
	MasterKeyActivation RestrictionKind = "activation"
)

// Restriction is a change that has ended some access, which a restore must not give back.
type Restriction struct {
	// Number is the ChangeCount of the log after this entry.
	Number  uint64          `cbor:"1,keyasint" json:"number"`
	Kind    RestrictionKind `cbor:"2,keyasint" json:"kind"`
	Subject string          `cbor:"3,keyasint" json:"subject"`
}

// RestrictionLog holds the latest restrictions, the oldest first. Its methods do not modify it.
type RestrictionLog struct {
	ChangeCount uint64        `cbor:"1,keyasint"           json:"change_count"`
	Entries     []Restriction `cbor:"2,keyasint,omitempty" json:"entries,omitempty"`
	// DroppedNumber is that of the newest entry for which the log has had no room.
	DroppedNumber uint64 `cbor:"3,keyasint,omitempty" json:"dropped_number,omitempty"`
}

// RemoveEntry returns the log after the end of a restriction.
func (log RestrictionLog) RemoveEntry(kind RestrictionKind, subject string) RestrictionLog {
	log.ChangeCount++
	log.Entries = slices.DeleteFunc(slices.Clone(log.Entries), func(entry Restriction) bool {
		return entry.Kind == kind && entry.Subject == subject
	})
	return log
}

// AddEntry returns the log with a new restriction, which replaces an equal one.
func (log RestrictionLog) AddEntry(kind RestrictionKind, subject string) RestrictionLog {
	log = log.RemoveEntry(kind, subject)
	log.Entries = append(log.Entries, Restriction{log.ChangeCount, kind, subject})
	if len(log.Entries) > maxRestrictionCount {
		log.DroppedNumber, log.Entries = log.Entries[0].Number, log.Entries[1:]
	}
	return log
}

// ListEntriesAfter returns what an earlier state of the log lacks. isComplete is false if some of it has been dropped.
func (log RestrictionLog) ListEntriesAfter(earlier RestrictionLog) (entries []Restriction, isComplete bool) {
	entries = slices.DeleteFunc(slices.Clone(log.Entries), func(entry Restriction) bool {
		return entry.Number <= earlier.ChangeCount
	})
	return entries, log.DroppedNumber <= earlier.ChangeCount
}
