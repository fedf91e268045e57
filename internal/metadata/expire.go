package metadata

import (
	"context"
	"errors"
	"slices"
	"time"

	"restripe/internal/base/budget"
	"restripe/internal/base/clock"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/lifecycle"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const (
	// lifecycleIdleFactor is the pause after a page, as a multiple of its duration.
	lifecycleIdleFactor = 4
	// maxUncommittedPages bounds the pages without due records that the next leader has to scan again.
	maxUncommittedPages = 64
	// maxConsecutivePasses keeps a bucket that always needs another pass from delaying the tablet's other buckets.
	maxConsecutivePasses = 2
)

// lifecyclePhase is the table that a pass is scanning.
type lifecyclePhase uint8

const (
	objectPhase lifecyclePhase = iota
	historyPhase
	uploadPhase
	finishedPhase
)

// lifecycleCursor is the progress of the latest pass over a bucket.
type lifecycleCursor struct {
	// Day is the midnight before the start of the pass.
	Day   time.Time      `cbor:"1,keyasint,omitzero"`
	Phase lifecyclePhase `cbor:"2,keyasint,omitempty"`
	Start []byte         `cbor:"3,keyasint,omitempty"`
	// NeedsNextPass means that the configuration or the tablet's share of keys has changed since the start of the pass.
	NeedsNextPass bool `cbor:"200,keyasint,omitempty"`
}

// resumePass starts a new pass if that of an earlier day has finished.
func (cursor lifecycleCursor) resumePass(now time.Time) lifecycleCursor {
	today := lifecycle.GetMidnight(now)
	if cursor.Day.IsZero() || cursor.Phase == finishedPhase && (cursor.NeedsNextPass || !cursor.Day.Equal(today)) {
		return lifecycleCursor{Day: today}
	}
	return cursor
}

// ApplyLifecycle finishes a pass over each bucket that has lifecycle rules and no pass on the current day of getTime.
func ApplyLifecycle(ctx context.Context, leader *tablet.Leader, getTime func() time.Time) error {
	var firstErr error
	err := table.ScanPages(ctx, leader, cursorTable, func(rows []table.Row[lifecycleCursor]) (bool, error) {
		for _, row := range rows {
			if row.Record.resumePass(getTime()).Phase == finishedPhase {
				continue
			}
			pass := &lifecyclePass{leader: leader, bucket: bucketmeta.BucketID(row.Key), getTime: getTime}
			if err := pass.finishPass(
				ctx,
			); firstErr == nil && !errors.Is(err, ErrBucketClosed) &&
				!errors.Is(err, bucketmeta.ErrNoSuchBucket) {
				firstErr = err
			}
		}
		return true, ctx.Err()
	})
	return errors.Join(firstErr, err)
}

// lifecyclePass applies the rules of one bucket. It selects the due records of a page in a snapshot, so that
// other writes to that page cause no conflict, and decides on each again in the transaction that removes it.
// The snapshots need no confirmation, because only transactions have an effect.
type lifecyclePass struct {
	leader  *tablet.Leader
	bucket  bucketmeta.BucketID
	getTime func() time.Time

	// loadState sets the remaining fields. A transaction that removes records reads now again.
	now           time.Time
	marker        marker
	rules         lifecycle.Rules
	cursor        lifecycleCursor
	cursorVersion uint64
	// uncommittedPageCount is the number of pages by which cursor is ahead of the stored one.
	uncommittedPageCount int
	// finishedPassCount is the number of times that the scan has reached the end of the bucket.
	finishedPassCount int
}

func (pass *lifecyclePass) finishPass(ctx context.Context) error {
	for pass.finishedPassCount < maxConsecutivePasses {
		startedAt := time.Now() //nolint:forbidigo // It measures a duration.
		var err error
		if pass.uncommittedPageCount == 0 {
			_, err = tablet.ViewUnconfirmed(pass.leader, func(reader tablet.Reader) (Empty, error) {
				return Empty{}, pass.loadState(reader)
			})
		}
		switch {
		case err != nil:
		case pass.marker.FrozenName != "" || !pass.marker.HasLifecycle || pass.cursor.Phase == finishedPhase:
			// The change that has frozen a marker requests another pass.
			return nil
		case pass.cursor.Phase == objectPhase:
			err = expirePage(ctx, pass, objectTable, pass.isVersionDue, pass.expireVersions)
		case pass.cursor.Phase == historyPhase:
			err = expirePage(ctx, pass, historyTable, pass.isVersionDue, pass.expireVersions)
		default:
			err = expirePage(ctx, pass, uploadTable, pass.isUploadDue, discardUploads)
		}
		if err != nil {
			return err
		}
		if err := clock.Sleep(ctx, lifecycleIdleFactor*time.Since(startedAt)); err != nil {
			return err
		}
		if err := budget.WaitForScanTurn(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (pass *lifecyclePass) loadState(reader tablet.Reader) (err error) {
	if pass.marker, err = getOpenMarker(reader, pass.bucket); err != nil {
		return err
	}
	if pass.rules, _, err = lifecycleTable.Get(reader, pass.bucket[:]); err != nil {
		return err
	}
	if pass.cursorVersion, err = cursorTable.GetVersion(reader, pass.bucket[:]); err != nil {
		return err
	}
	cursor, _, err := cursorTable.Get(reader, pass.bucket[:])
	pass.now = pass.getTime()
	pass.cursor = cursor.resumePass(pass.now)
	return err
}

// isStateCurrent reports whether the rules and the cursor are still those that loadState has read.
func (pass *lifecyclePass) isStateCurrent(reader tablet.Reader) (bool, error) {
	current, err := getOpenMarker(reader, pass.bucket)
	if err != nil {
		return false, err
	}
	version, err := cursorTable.GetVersion(reader, pass.bucket[:])
	return current == pass.marker && version == pass.cursorVersion, err
}

// storeOutdatedCursor keeps the progress of the uncommitted pages, which were scanned under an earlier marker. The next
// pass covers them again.
func (pass *lifecyclePass) storeOutdatedCursor(transaction *tablet.Transaction) error {
	_, hasRules, err := cursorTable.Get(transaction, pass.bucket[:])
	if hasRules {
		cursor := pass.cursor
		cursor.NeedsNextPass = true
		cursorTable.Put(transaction, pass.bucket[:], cursor)
	}
	return err
}

// expirePage expires the due records of the next page, and advances the cursor in the same transaction.
// A page without due records normally advances it only in memory.
func expirePage[Record any](
	ctx context.Context,
	pass *lifecyclePass,
	records table.Table[Record],
	isDue func(tablet.Reader, table.Row[Record]) (bool, error),
	expire func(*tablet.Transaction, []table.Row[Record]) error,
) error {
	// selectDue keeps the rows that are due and have not been written since they were read.
	selectDue := func(reader tablet.Reader, rows []table.Row[Record]) (due []table.Row[Record], err error) {
		for _, row := range rows {
			if !pass.marker.ownsKey(parseObjectKey(row.Key)) {
				continue
			}
			if isRowDue, err := isDue(reader, row); err != nil {
				return nil, err
			} else if !isRowDue {
				continue
			}
			if version, err := records.GetVersion(reader, row.Key); err != nil {
				return nil, err
			} else if version == row.Version {
				due = append(due, row)
			}
		}
		return due, nil
	}
	next := lifecycleCursor{Day: pass.cursor.Day, Phase: pass.cursor.Phase + 1, NeedsNextPass: pass.cursor.NeedsNextPass}
	candidates, err := tablet.ViewUnconfirmed(pass.leader, func(reader tablet.Reader) ([]table.Row[Record], error) {
		rows, err := records.List(reader, table.Span{Prefix: pass.bucket[:], Start: pass.cursor.Start}, table.PageSize)
		if err != nil {
			return nil, err
		} else if len(rows) == table.PageSize {
			next.Phase, next.Start = pass.cursor.Phase, slices.Concat(rows[len(rows)-1].Key, []byte{0})
		}
		return selectDue(reader, rows)
	})
	if err != nil {
		return err
	}
	if len(candidates) == 0 && next.Phase != finishedPhase && pass.uncommittedPageCount < maxUncommittedPages {
		pass.cursor = next
		pass.uncommittedPageCount++
		return nil
	}
	hasProgress := pass.uncommittedPageCount > 0
	pass.uncommittedPageCount = 0
	if next.Phase == finishedPhase {
		pass.finishedPassCount++
	}
	lockKeys := make([]string, len(candidates))
	for index, row := range candidates {
		lockKeys[index] = ObjectAddress{pass.bucket, parseObjectKey(row.Key)}.getLockKey()
	}
	_, err = tablet.UpdateWithLocks(
		ctx,
		pass.leader,
		tablet.RequestID{},
		lockKeys,
		func(transaction *tablet.Transaction) (Empty, error) {
			if isCurrent, err := pass.isStateCurrent(transaction); err != nil || !isCurrent && !hasProgress {
				return Empty{}, err
			} else if !isCurrent {
				return Empty{}, pass.storeOutdatedCursor(transaction)
			}
			if len(candidates) > 0 {
				// The time of loadState is unconfirmed. GetTime makes Update repeat this run until the clock is confirmed.
				transaction.GetTime()
				pass.now = pass.getTime()
			}
			due, err := selectDue(transaction, candidates)
			if err != nil {
				return Empty{}, err
			}
			cursorTable.Put(transaction, pass.bucket[:], next)
			return Empty{}, expire(transaction, due)
		},
	)
	return err
}

func (pass *lifecyclePass) isVersionDue(reader tablet.Reader, row table.Row[Object]) (bool, error) {
	version, address := row.Record, ObjectAddress{pass.bucket, parseObjectKey(row.Key)}
	subject := newSubject(address.Key, version)
	switch {
	case !version.NoncurrentAt.IsZero():
		newerCount, err := countNewerNoncurrent(reader, address, version.Sequence, pass.rules.GetMaxNewerCount())
		return pass.rules.GetNoncurrentExpiry(subject, version.NoncurrentAt, newerCount).IsDue(pass.now), err
	case !version.IsDeleteMarker:
		return pass.rules.GetCurrentExpiry(subject, version.ModifiedAt).IsDue(pass.now), nil
	case !pass.rules.GetMarkerExpiry(address.Key, version.ModifiedAt).IsDue(pass.now):
		return false, nil
	}
	// Removing a current delete marker above another version would restore the key.
	versions, err := historyTable.List(reader, table.Span{Prefix: address.getObjectKey()}, 2)
	return len(versions) == 1, err
}

// countNewerNoncurrent counts, up to limit, the noncurrent versions of a key with a greater sequence number.
func countNewerNoncurrent(
	reader tablet.Reader,
	address ObjectAddress,
	sequence uint64,
	limit int,
) (count int, err error) {
	if limit == 0 {
		return 0, nil
	}
	err = historyTable.Scan(reader, table.Span{Prefix: address.getObjectKey()}, func(row table.Row[Object]) (bool, error) {
		if row.Record.Sequence > sequence && !row.Record.NoncurrentAt.IsZero() {
			count++
		}
		return row.Record.Sequence > sequence && count < limit, nil
	})
	return count, err
}

// expireVersions deletes the key of a current version as a client would, and removes any other version. It leaves
// the versions that Object Lock protects, and to a later pass the delete markers for which the tablet has no space.
func (pass *lifecyclePass) expireVersions(transaction *tablet.Transaction, rows []table.Row[Object]) error {
	request := DeleteRequest{Bucket: pass.bucket}
	for _, row := range rows {
		target := DeleteTarget{Key: parseObjectKey(row.Key)}
		if pass.cursor.Phase == historyPhase {
			target.VersionID = row.Record.GetVersionID()
		}
		request.Targets = append(request.Targets, target)
	}
	_, err := deleteTargets(transaction, pass.marker, request, pass.now, transaction.CheckSpace())
	return err
}

func (pass *lifecyclePass) isUploadDue(_ tablet.Reader, row table.Row[Upload]) (bool, error) {
	return pass.rules.GetUploadExpiry(row.Record.Key, row.Record.StartedAt).IsDue(pass.now), nil
}

func discardUploads(transaction *tablet.Transaction, rows []table.Row[Upload]) error {
	for _, row := range rows {
		discardUpload(transaction, row)
	}
	return nil
}
