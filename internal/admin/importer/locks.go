package importer

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"restripe/internal/metadata"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"

	// minRetention is what a shorter rest of a retention is extended to, because the cluster refuses one that has ended.
	minRetention = time.Minute
)

// versionLocks are the locks that still protect a version.
type versionLocks struct {
	// mode is empty without a retention.
	mode         minio.RetentionMode
	retainUntil  time.Time
	hasLegalHold bool
}

// lockDocument has the fields of a version's retention, which may have ended, and of its legal hold.
type lockDocument struct {
	Mode            minio.RetentionMode
	Status          metadata.LegalHold
	RetainUntilDate time.Time
}

func (b *bucket) fetchLockDocument(ctx context.Context, listed version) (document lockDocument, err error) {
	for subresource, rootName := range map[string]string{"retention": "Retention", "legal-hold": "LegalHold"} {
		err := b.fetchDocument(ctx, b.newSubresourceRead(listed, subresource), rootName, &document)
		// Some stores answer 400 for a version without the lock.
		if err != nil && !isAbsent(err) && !strings.Contains(getErrorCode(err), "ObjectLockConfiguration") {
			return document, fmt.Errorf("read the %s: %w", subresource, err)
		}
	}
	return document, nil
}

// checkDefaultRetention fails if the bucket's default retention may protect one of versions more than its own locks do.
// versitygw 1.8 stores that default with no version, and applies it to each deletion until a date that it does not report,
// unless the version's own retention has ended. No read distinguishes it from a later release. A proxy may replace Server.
func (b *bucket) checkDefaultRetention(ctx context.Context, versions history) error {
	retention := b.configuration.retention
	for _, listed := range versions {
		if retention.Mode == "" || listed.isDeleteMarker || b.isRestripe || !b.isVersityGateway && !isULID(listed.id) {
			continue
		}
		var document lockDocument
		err := retryTransientErrors(ctx, func() (err error) {
			document, err = b.fetchLockDocument(ctx, listed)
			return err
		})
		if err != nil {
			return fmt.Errorf("version %s: %w", listed.id, err)
		}
		isWeaker := retention.Mode == minio.Compliance && document.Mode != minio.Compliance &&
			time.Now().Before(document.RetainUntilDate)
		if isWeaker || document.RetainUntilDate.IsZero() {
			return errDifferent.Errorf("version %s lacks the default retention, %s, which the source may apply to it: "+
				"set its retention in the source, and import again", listed.id, retention)
		}
	}
	return nil
}

func (b *bucket) fetchLocks(ctx context.Context, listed version) (locks versionLocks, err error) {
	if !b.configuration.hasLock {
		return locks, nil
	}
	document, err := b.fetchLockDocument(ctx, listed)
	if err != nil {
		return locks, err
	}
	if time.Now().Before(document.RetainUntilDate) {
		locks.mode, locks.retainUntil = document.Mode, document.RetainUntilDate.UTC().Truncate(time.Millisecond)
	}
	locks.hasLegalHold = document.Status == metadata.LegalHoldOn
	return locks, nil
}

// endsSoon is also true without a retention.
func (locks versionLocks) endsSoon() bool { return time.Until(locks.retainUntil) <= minRetention }

// getCopiedRetainUntil returns the end of the retention of a copy.
func (locks versionLocks) getCopiedRetainUntil() time.Time {
	if locks.endsSoon() {
		return time.Now().Add(minRetention).UTC().Truncate(time.Millisecond)
	}
	return locks.retainUntil
}

func (locks versionLocks) setHeaders(header http.Header) {
	if locks.mode != "" {
		header.Set(lockModeHeader, string(locks.mode))
		header.Set(retainUntilHeader, locks.getCopiedRetainUntil().Format(time.RFC3339Nano))
	}
	if locks.hasLegalHold {
		header.Set(legalHoldHeader, string(metadata.LegalHoldOn))
	}
}

func (source versionLocks) compareCopy(copied versionLocks) error {
	switch {
	case source.hasLegalHold != copied.hasLegalHold:
		return newDifferenceError(legalHoldHeader, fmt.Sprint(source.hasLegalHold), fmt.Sprint(copied.hasLegalHold))
	case source.endsSoon() && copied.endsSoon():
		return nil
	case source.mode != copied.mode:
		return newDifferenceError(lockModeHeader, string(source.mode), string(copied.mode))
	case !source.retainUntil.Equal(copied.retainUntil):
		return newDifferenceError(retainUntilHeader, source.retainUntil.Format(time.RFC3339Nano),
			copied.retainUntil.Format(time.RFC3339Nano))
	}
	return nil
}

// extendLocks gives an earlier copy the protection that the source has added since. It never weakens a lock.
func (run *importer) extendLocks(ctx context.Context, listed version) error {
	if listed.isDeleteMarker {
		return nil
	}
	source, err := run.source.fetchLocks(ctx, listed)
	if err != nil || source == (versionLocks{}) {
		return err
	}
	copied, err := run.target.fetchLocks(ctx, listed)
	if err != nil {
		return err
	}
	if source.hasLegalHold && !copied.hasLegalHold {
		options := minio.PutObjectLegalHoldOptions{VersionID: string(listed.id), Status: new(minio.LegalHoldEnabled)}
		if err := run.target.core.PutObjectLegalHold(ctx, run.target.name, listed.key, options); err != nil {
			return fmt.Errorf("set the legal hold: %w", err)
		}
	}
	isLonger := source.retainUntil.After(copied.retainUntil)
	isStricter := source.mode == minio.Compliance && copied.mode == minio.Governance
	if !isLonger && !isStricter {
		return nil
	}
	if copied.retainUntil.After(source.retainUntil) || copied.mode == minio.Compliance && source.mode != minio.Compliance {
		// Each retention protects in a way that the other does not.
		return source.compareCopy(copied)
	}
	options := minio.PutObjectRetentionOptions{
		VersionID: string(listed.id), Mode: &source.mode, RetainUntilDate: new(source.getCopiedRetainUntil()),
		GovernanceBypass: isStricter,
	}
	if err := run.target.core.PutObjectRetention(ctx, run.target.name, listed.key, options); err != nil {
		return fmt.Errorf("extend the retention: %w", err)
	}
	return nil
}
