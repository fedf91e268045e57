package metadata

import (
	"context"
	"errors"
	"maps"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// correctedLeaseDuration lets a holder renew a corrected lease. It is shorter than LeaseDuration, so a correction
// passes for no renewal.
const correctedLeaseDuration = LeaseDuration / 2

// CorrectFutureTimes brings the garbage entries, pins, body leases and queued rows to the present that a clock which
// was ahead has stored. They would otherwise keep deleted bytes until that time.
func CorrectFutureTimes(ctx context.Context, leader *tablet.Leader) error {
	isFutureExpiry := func(expiresAt, now time.Time) bool { return expiresAt.Sub(now) > LeaseDuration+clock.MaxSkew }
	start := table.AppendInteger(nil, max(0, leader.GetClock().GetTime().UnixNano()))
	garbageErr := correctRecords(
		ctx,
		leader,
		volumemeta.GarbageTable,
		start,
		func(row table.Row[Empty], now time.Time) bool {
			return volumemeta.GetEnqueueTime(row.Key).Sub(now) > clock.MaxSkew
		},
		func(transaction *tablet.Transaction, row table.Row[Empty]) {
			volumemeta.GarbageTable.Delete(transaction, row.Key)
			volumemeta.EnqueueGarbage(transaction, volumemeta.GetGarbagePrefix(row.Key))
		},
	)
	pinErr := correctRecords(ctx, leader, pinTable, nil, func(row table.Row[pinSet], now time.Time) bool {
		return len(row.Record.selectUnexpired(now.Add(LeaseDuration+clock.MaxSkew))) > 0
	}, func(transaction *tablet.Transaction, row table.Row[pinSet]) {
		pins := maps.Clone(row.Record)
		for pin, expiresAt := range pins {
			if isFutureExpiry(expiresAt, transaction.GetTime()) {
				pins[pin] = transaction.GetTime().Add(correctedLeaseDuration)
			}
		}
		storePins(transaction, row.Key, pins)
	})
	bodyErr := correctRecords(ctx, leader, bodyLeaseTable, nil, func(row table.Row[bodyLease], now time.Time) bool {
		return isFutureExpiry(row.Record.ExpiresAt, now)
	}, func(transaction *tablet.Transaction, row table.Row[bodyLease]) {
		row.Record.ExpiresAt = transaction.GetTime().Add(correctedLeaseDuration)
		bodyLeaseTable.Put(transaction, row.Key, row.Record)
	})
	return errors.Join(
		garbageErr,
		pinErr,
		bodyErr,
		volumemeta.CorrectQueuedRows(ctx, leader, volumemeta.DirtyRow),
		volumemeta.CorrectQueuedRows(ctx, leader, volumemeta.PartialRow),
	)
}

// correctRecords passes each record from start on to correct, if isFuture holds at a confirmed time and the record is
// unchanged.
func correctRecords[Record any](
	ctx context.Context, leader *tablet.Leader, records table.Table[Record], start []byte,
	isFuture func(row table.Row[Record], now time.Time) bool, correct func(*tablet.Transaction, table.Row[Record]),
) error {
	return table.ScanPagesFrom(ctx, leader, records, start, func(rows []table.Row[Record]) (bool, error) {
		for _, row := range rows {
			if !isFuture(row, leader.GetClock().GetTime()) {
				continue
			}
			err := tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
				version, err := records.GetVersion(transaction, row.Key)
				if err == nil && version == row.Version && isFuture(row, transaction.GetTime()) {
					correct(transaction, row)
				}
				return err
			})
			if err != nil {
				return false, err
			}
		}
		return true, nil
	})
}
