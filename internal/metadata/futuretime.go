package metadata

import (
	"context"
	"errors"
	"maps"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// correctedLeaseDuration lets a holder renew a corrected lease. It is shorter than LeaseDuration, so a correction passes for no renewal.
const correctedLeaseDuration = LeaseDuration / 2

// CorrectFutureTimes brings the garbage entries, pins, body leases and queued rows to the present that a clock which was ahead has
// stored. They would otherwise keep deleted bytes until that time.
func CorrectFutureTimes(ctx context.Context, leader *tablet.Leader) error {
	isFutureExpiry := func(expiresAt, now time.Time) bool { return expiresAt.Sub(now) > LeaseDuration+clock.MaxSkew }
	start := table.AppendInteger(nil, max(0, leader.GetClock().GetTime().UnixNano()))
	garbageErr := correctRecords(ctx, leader, garbageTable, start, func(row table.Row[Empty], now time.Time) bool {
		return getEnqueueTime(row.Key).Sub(now) > clock.MaxSkew
	}, func(transaction *tablet.Transaction, row table.Row[Empty]) {
		garbageTable.Delete(transaction, row.Key)
		enqueueGarbage(transaction, getGarbagePrefix(row.Key))
	})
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
	return errors.Join(garbageErr, pinErr, bodyErr, correctQueuedRows(ctx, leader, DirtyRow), correctQueuedRows(ctx, leader, PartialRow))
}

// correctQueuedRows tolerates no skew, because a collection rewrites only the rows that were queued before it.
func correctQueuedRows(ctx context.Context, leader *tablet.Leader, reason RewriteReason) error {
	start := table.AppendInteger([]byte{byte(reason)}, max(0, leader.GetClock().GetTime().UnixNano()))
	return scanPagesFrom(ctx, leader, rewriteTable, start, func(entries []table.Row[Empty]) (bool, error) {
		for _, entry := range entries {
			if entry.Key[0] != byte(reason) {
				return false, nil
			}
			rowKey := entry.Key[1+timeKeySize:]
			err := UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
				previous, _, err := movedRowTable.Get(transaction, rowKey)
				next := previous
				for _, since := range []*time.Time{&next.DirtySince, &next.PartialSince} {
					if since.After(transaction.GetTime()) {
						*since = transaction.GetTime()
					}
				}
				if next != previous {
					storeMovedRow(transaction, Extent{Volume: parseVolumeKey(rowKey), Block: table.GetFinalInteger(rowKey)}, previous, next)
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

// correctRecords passes each record from start on to correct, if isFuture holds at a confirmed time and the record is unchanged.
func correctRecords[Record any](
	ctx context.Context, leader *tablet.Leader, records table.Table[Record], start []byte,
	isFuture func(row table.Row[Record], now time.Time) bool, correct func(*tablet.Transaction, table.Row[Record]),
) error {
	return scanPagesFrom(ctx, leader, records, start, func(rows []table.Row[Record]) (bool, error) {
		for _, row := range rows {
			if !isFuture(row, leader.GetClock().GetTime()) {
				continue
			}
			err := UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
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
