package table

import (
	"context"
	"slices"

	"restripe/internal/base/budget"
	"restripe/internal/tablet"
)

// PageSize bounds the records of one page of a scan.
const PageSize = 256

// ScanPages visits a whole table in pages, each from a snapshot of its own. Every tablet polls with it, so the
// snapshots are unconfirmed. Only a former leader can miss a record, and it commits nothing that follows from the scan.
func ScanPages[Record any](
	ctx context.Context, leader *tablet.Leader, records Table[Record], visit func([]Row[Record]) (more bool, err error),
) error {
	return ScanPagesFrom(ctx, leader, records, nil, visit)
}

// ScanPagesFrom is ScanPages from the key start on.
func ScanPagesFrom[Record any](
	ctx context.Context, leader *tablet.Leader, records Table[Record], start []byte,
	visit func([]Row[Record]) (more bool, err error),
) error {
	span := Span{Start: start}
	for {
		rows, err := tablet.ViewUnconfirmed(leader, func(reader tablet.Reader) ([]Row[Record], error) {
			return records.List(reader, span, PageSize)
		})
		if err != nil || len(rows) == 0 {
			return err
		}
		if more, err := visit(rows); err != nil || !more || len(rows) < PageSize {
			return err
		}
		span.Start = slices.Concat(rows[len(rows)-1].Key, []byte{0})
		if err := budget.WaitForScanTurn(ctx); err != nil {
			return err
		}
	}
}

// ExpireRecords finds candidates in a snapshot, and checks each again in the transaction that discards it.
func ExpireRecords[Record any](
	ctx context.Context, leader *tablet.Leader, records Table[Record],
	isExpired func(tablet.Reader, []byte, Record) (bool, error), discard func(*tablet.Transaction, Row[Record]),
) error {
	return ScanPages(ctx, leader, records, func(rows []Row[Record]) (bool, error) {
		// A repeated run does not read a retained record again, so a client that keeps it active causes at most one
		// more conflict.
		isRetained := make([]bool, len(rows))
		return true, tablet.UpdateLocally(ctx, leader, "", func(transaction *tablet.Transaction) error {
			for index, row := range rows {
				if isRetained[index] {
					continue
				}
				// Reading only the candidates keeps renewals of the other records from causing conflicts.
				if isCandidate, err := isExpired(transaction, row.Key, row.Record); err != nil {
					return err
				} else if !isCandidate {
					isRetained[index] = true
					continue
				}
				if version, err := records.GetVersion(transaction, row.Key); err != nil {
					return err
				} else if isRetained[index] = version != row.Version; !isRetained[index] {
					discard(transaction, row)
				}
			}
			return nil
		})
	})
}
