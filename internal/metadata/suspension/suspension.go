// Package suspension stops the transfers of keys and the deliveries between tablets while a backup takes its snapshots.
// A suspension is a lease, and the transaction that overrides an expired one makes its backup fail.
package suspension

import (
	"context"
	"errors"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Update is a method of any tablet. While a tablet has a suspension it takes no messages from outboxes, and
// the root starts no batch of a transfer. The snapshots of a backup then agree on who references each content.
const Update tablet.Method[Request, struct{}] = "metadata.UpdateSuspension"

// ErrSuspended means that a backup is running. The request has had no effect.
const ErrSuspended errkind.Kind = "suspended"

// ErrPaused means that a backup has paused the commits of foreign contents. It has no errkind.Kind, so that it does not
// become the stored outcome of the request.
var ErrPaused = errors.New("a backup of the metadata is opening its snapshots")

// Duration is how long a suspension lasts without a renewal. Safety does not depend on it: the transaction
// that overrides a suspension also deletes it, which fails the backup.
const Duration = time.Minute

// maxPauseDuration ends a pause of commits without ResumeCommits, well within the deadline of a waiting call. Safety
// does not depend on it, because a backup compares its snapshots.
const maxPauseDuration = 5 * time.Second

// suspensionTable has a record for each running backup, in the root and in every object tablet.
const suspensionTable table.Table[lease] = 0x93

// IsRecordKey reports whether a tablet key is that of a suspension.
func IsRecordKey(key []byte) bool { return suspensionTable.HasKey(key) }

type lease struct {
	RenewedAt time.Time `cbor:"1,keyasint"`
	// PausedAt is the time of PauseCommits, or zero after ResumeCommits.
	PausedAt time.Time `cbor:"2,keyasint,omitzero"`
}

// isExpired also holds for the record of a clock that was far ahead.
func (record lease) isExpired(now time.Time, duration time.Duration) bool {
	return now.Sub(record.RenewedAt).Abs() > duration
}

// Action is a step of a suspension.
type Action uint8

// All actions but Begin fail with errkind.Conflict if the suspension has been overridden.
const (
	Begin Action = iota
	Renew
	End
	// PauseCommits delays the commits of foreign contents until ResumeCommits. Both need release.Level5.
	PauseCommits
	ResumeCommits
)

// Request applies Action to the suspension of one backup.
type Request struct {
	Backup [16]byte
	Action Action
}

// ApplyRequest is the transaction of Update.
func ApplyRequest(transaction *tablet.Transaction, request Request) (struct{}, error) {
	record, exists, err := suspensionTable.Get(transaction, request.Backup[:])
	switch {
	case err != nil:
	case !exists && request.Action != Begin:
		err = errkind.Conflict.Errorf(
			"transfers have resumed, because their suspension was not renewed for %s", Duration)
	case request.Action == End:
		suspensionTable.Delete(transaction, request.Backup[:])
	default:
		record.RenewedAt = transaction.GetTime()
		switch request.Action {
		case PauseCommits:
			record.PausedAt = record.RenewedAt
		case ResumeCommits:
			record.PausedAt = time.Time{}
		default:
		}
		suspensionTable.Put(transaction, request.Backup[:], record)
	}
	return struct{}{}, err
}

// RequireUnsuspended deletes the suspensions that have expired, and fails with ErrSuspended for any other.
func RequireUnsuspended(transaction *tablet.Transaction) error {
	return suspensionTable.Scan(transaction, table.Span{}, func(row table.Row[lease]) (bool, error) {
		if !row.Record.isExpired(transaction.GetTime(), Duration) {
			return false, ErrSuspended.Errorf("a backup of the metadata is running")
		}
		suspensionTable.Delete(transaction, row.Key)
		return true, nil
	})
}

// RequireUnpaused fails with ErrPaused between PauseCommits and ResumeCommits.
func RequireUnpaused(transaction *tablet.Transaction) error {
	return suspensionTable.Scan(transaction, table.Span{}, func(row table.Row[lease]) (bool, error) {
		if pausedAt := row.Record.PausedAt; !pausedAt.IsZero() && transaction.GetTime().Sub(pausedAt).Abs() < maxPauseDuration {
			return false, ErrPaused
		}
		return true, nil
	})
}

// DeleteAbandoned deletes the records of backups that have crashed long ago, in a tablet that gets no messages.
func DeleteAbandoned(ctx context.Context, leader *tablet.Leader) error {
	const retentionDuration = 24 * time.Hour
	isExpired := func(_ tablet.Reader, _ []byte, record lease) (bool, error) {
		return record.isExpired(leader.GetClock().GetTime(), retentionDuration), nil
	}
	discard := func(transaction *tablet.Transaction, row table.Row[lease]) {
		suspensionTable.Delete(transaction, row.Key)
	}
	return table.ExpireRecords(ctx, leader, suspensionTable, isExpired, discard)
}

// RegisterHandlers makes host serve Update, also in a tablet that is low on space.
func RegisterHandlers(host *tablet.Host) {
	Update.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request,
	) (struct{}, error) {
		return tablet.Update(
			ctx,
			leader,
			id,
			string(request.Backup[:]),
			func(transaction *tablet.Transaction) (struct{}, error) {
				return ApplyRequest(transaction, request)
			},
		)
	})
}
