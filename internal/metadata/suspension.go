package metadata

import (
	"context"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// UpdateSuspension is a method of any tablet. While a tablet has a suspension it takes no messages from outboxes, and
// the root starts no batch of a transfer. The snapshots of a backup then agree on who references each content.
const UpdateSuspension tablet.Method[SuspensionRequest, Empty] = "metadata.UpdateSuspension"

// ErrSuspended means that a backup is running. The request has had no effect.
const ErrSuspended errkind.Kind = "suspended"

// SuspensionDuration is how long a suspension lasts without a renewal. Safety does not depend on it: the transaction
// that overrides a suspension also deletes it, which fails the backup.
const SuspensionDuration = time.Minute

// suspensionTable has a record for each running backup, in the root and in every object tablet.
const suspensionTable table.Table[suspension] = 0x93

// IsSuspensionKey reports whether a tablet key is that of a suspension.
func IsSuspensionKey(key []byte) bool { return suspensionTable.HasKey(key) }

// registerSuspensionHandler makes host serve UpdateSuspension, also in a tablet that is low on space.
func registerSuspensionHandler(host *tablet.Host) {
	UpdateSuspension.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request SuspensionRequest,
	) (Empty, error) {
		return tablet.Update(ctx, leader, id, string(request.Backup[:]), func(transaction *tablet.Transaction) (Empty, error) {
			return updateSuspension(transaction, request)
		})
	})
}

type suspension struct {
	RenewedAt time.Time `cbor:"1,keyasint"`
}

// isExpired also holds for the record of a clock that was far ahead.
func (record suspension) isExpired(now time.Time, duration time.Duration) bool {
	return now.Sub(record.RenewedAt).Abs() > duration
}

// SuspensionAction is a step of a suspension.
type SuspensionAction uint8

// RenewSuspension and EndSuspension fail with errkind.Conflict if the suspension has been overridden.
const (
	BeginSuspension SuspensionAction = iota
	RenewSuspension
	EndSuspension
)

// SuspensionRequest applies Action to the suspension of one backup.
type SuspensionRequest struct {
	Backup [16]byte
	Action SuspensionAction
}

// updateSuspension is the transaction of UpdateSuspension.
func updateSuspension(transaction *tablet.Transaction, request SuspensionRequest) (Empty, error) {
	version, err := suspensionTable.GetVersion(transaction, request.Backup[:])
	switch {
	case err != nil:
	case version == 0 && request.Action != BeginSuspension:
		err = errkind.Conflict.Errorf(
			"transfers have resumed, because their suspension was not renewed for %s", SuspensionDuration)
	case request.Action == EndSuspension:
		suspensionTable.Delete(transaction, request.Backup[:])
	default:
		suspensionTable.Put(transaction, request.Backup[:], suspension{transaction.GetTime()})
	}
	return Empty{}, err
}

// requireUnsuspended deletes the suspensions that have expired, and fails with ErrSuspended for any other.
func requireUnsuspended(transaction *tablet.Transaction) error {
	return suspensionTable.Scan(transaction, table.Span{}, func(row table.Row[suspension]) (bool, error) {
		if !row.Record.isExpired(transaction.GetTime(), SuspensionDuration) {
			return false, ErrSuspended.Errorf("a backup of the metadata is running")
		}
		suspensionTable.Delete(transaction, row.Key)
		return true, nil
	})
}

// expireSuspensions deletes the records of backups that have crashed long ago, in a tablet that gets no messages.
func expireSuspensions(ctx context.Context, leader *tablet.Leader) error {
	const retentionDuration = 24 * time.Hour
	isExpired := func(_ tablet.Reader, _ []byte, record suspension) (bool, error) {
		return record.isExpired(leader.GetClock().GetTime(), retentionDuration), nil
	}
	discard := func(transaction *tablet.Transaction, row table.Row[suspension]) {
		suspensionTable.Delete(transaction, row.Key)
	}
	return expireRecords(ctx, leader, suspensionTable, isExpired, discard)
}

// FindRunningBatch is a method of the root. It returns the name of a bucket with records in two tablets, or "".
const FindRunningBatch tablet.Method[Empty, string] = "metadata.FindRunningBatch"

func findRunningBatch(reader tablet.Reader, _ Empty) (name string, err error) {
	buckets, err := ReadTransfers(reader)
	for _, bucket := range buckets {
		if bucket.Directory.HasOpenBatch() {
			return bucket.Name, nil
		}
	}
	return "", err
}
