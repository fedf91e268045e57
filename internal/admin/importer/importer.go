// Package importer copies a bucket of another S3 store with its version IDs, times, ETags, tags and locks.
//
// It keeps no state. It merges the listings of both buckets, and appends to each key the versions that the target
// lacks, the oldest first. Each write names the version that it follows, so a repeated or concurrent import, or a
// client's write, cannot disorder a key. It removes only an imported null version that the source has overwritten, and
// never writes to the source.
package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
)

const (
	maxAttempts       = 5
	firstRetryDelay   = 500 * time.Millisecond
	maxListedFailures = 100
	// maxConsecutiveFailures counts only transient errors. It ends an import while a store is unavailable.
	maxConsecutiveFailures = 100
)

// errDifferent means that the target contradicts the source. A retry would not change that.
const errDifferent errkind.Kind = "different"

// Options configure Run.
type Options struct {
	Source, Target Location
	Prefix         string
	// Concurrency is the number of keys in progress.
	Concurrency int
	// VerifiesOnly writes nothing, and compares the bytes and attributes of every version.
	VerifiesOnly bool
	// HasOpaqueETags reads each version twice, instead of taking the source's ETags for MD5 digests.
	HasOpaqueETags bool
	// MayRestoreDeleted copies the missing versions although the target may have deleted them after an earlier import.
	MayRestoreDeleted bool
	// DropsACLs reads no ACL. Otherwise one that grants more than the owner's access fails its key or bucket.
	DropsACLs bool
	// OnProgress and OnUnlistedFailure are never called concurrently.
	OnProgress func(Report)
	// OnUnlistedFailure receives each failure that does not fit into Report.Failures.
	OnUnlistedFailure func(Failure)
}

// Report counts delete markers as versions.
type Report struct {
	CopiedVersionCount int64 `json:"copied_version_count"`
	CopiedBytes        int64 `json:"copied_bytes"`
	// PresentVersionCount counts the versions that the target already had.
	PresentVersionCount int64 `json:"present_version_count"`
	// ComparedVersionCount counts the versions whose copy equals a separate read of the source.
	ComparedVersionCount int64 `json:"compared_version_count"`
	// ExtraVersionCount counts the versions that only the target has.
	ExtraVersionCount int64 `json:"extra_version_count"`
	FailedKeyCount    int64 `json:"failed_key_count"`
	// Failures has the first maxListedFailures.
	Failures []Failure `json:"failures"`
	// SettingDifferences describes the versioning, Object Lock and encryption settings in which the buckets differ,
	// and the grants of the source's ACL. An import omits the settings in which the target protects more.
	SettingDifferences []string `json:"setting_differences"`
	// ListedKey is the key that the listing has reached.
	ListedKey string `json:"-"`
}

// Failure is why a key is incomplete or differs.
type Failure struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

type importer struct {
	options        Options
	source, target *bucket

	mutex                   sync.Mutex
	report                  Report
	consecutiveFailureCount int

	// failedKeys keeps a key that both listings have from failing twice.
	failedKeys sync.Map
	// shadowedDirectories has the source's keys that are another of its keys with a final slash. It belongs to Run's goroutine.
	shadowedDirectories map[string]bool
}

// Run returns an error only if it could not visit every key. The report has the failures of single keys and settings.
func Run(ctx context.Context, options Options) (Report, error) {
	run := &importer{
		options: options, report: Report{Failures: []Failure{}, SettingDifferences: []string{}},
		shadowedDirectories: map[string]bool{},
	}
	var err error
	if run.source, err = openBucket(options.Source, false); err != nil {
		return run.report, err
	}
	defer run.source.transport.CloseIdleConnections()
	if run.target, err = openBucket(options.Target, true); err != nil {
		return run.report, err
	}
	defer run.target.transport.CloseIdleConnections()
	if err := run.prepareBuckets(ctx); err != nil {
		return run.report, err
	}
	visit := run.importKey
	if options.VerifiesOnly {
		visit = run.verifyKey
	}
	if err := run.visitAllKeys(ctx, visit); err != nil {
		return run.report, err
	}
	if err := run.visitDirectories(ctx, visit); err != nil {
		return run.report, err
	}
	err = run.reportShadowedDirectories(ctx)
	return run.report, err
}

func (run *importer) updateReport(update func(*Report)) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	update(&run.report)
	run.options.OnProgress(run.report)
}

func (run *importer) recordOutcome(ctx context.Context, key string, keyErr error) (err error) {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	run.updateReport(func(report *Report) {
		if isTransient(keyErr) {
			run.consecutiveFailureCount++
		} else {
			run.consecutiveFailureCount = 0
		}
		if keyErr == nil {
			return
		}
		run.failedKeys.Store(key, nil)
		report.FailedKeyCount++
		if len(report.Failures) < maxListedFailures {
			report.Failures = append(report.Failures, Failure{key, keyErr.Error()})
		} else {
			run.options.OnUnlistedFailure(Failure{key, keyErr.Error()})
		}
		if run.consecutiveFailureCount >= maxConsecutiveFailures {
			err = fmt.Errorf("%d keys in a row have failed, the last with: %w", maxConsecutiveFailures, keyErr)
		}
	})
	return err
}

// keyPlan divides the versions of a key.
type keyPlan struct {
	present history
	// appendable are the missing versions that can follow the target's latest. The others are misplaced.
	appendable, misplaced history
	extraCount            int
}

func planKey(source, target history) (plan keyPlan) {
	isInTarget := make(map[version]bool, len(target))
	for _, stored := range target {
		isInTarget[stored] = true
	}
	latest := target.getLatest()
	isLatestForeign := len(target) > 0 && !slices.Contains(source, latest)
	// No date orders a source's version after a client's: the clocks differ, and SeaweedFS dates a version by the latest
	// change of its lock. So only an earlier copy may be followed, and the cluster replaces no other null version.
	mayFollowLatest := func(listed version) bool {
		replacesNull := listed.id == metadata.NullVersion && latest.id == metadata.NullVersion
		return (replacesNull || latest.id.IsForeign()) && listed.unixSeconds >= latest.unixSeconds
	}
	for _, listed := range source {
		switch {
		case isInTarget[listed]:
			plan.present = append(plan.present, listed)
			plan.misplaced, plan.appendable = append(plan.misplaced, plan.appendable...), nil
		case len(plan.appendable) == 0 && isLatestForeign && !mayFollowLatest(listed):
			plan.misplaced = append(plan.misplaced, listed)
		default:
			plan.appendable = append(plan.appendable, listed)
		}
	}
	plan.extraCount = len(target) - len(plan.present)
	return plan
}

func (run *importer) importKey(ctx context.Context, pair keyPair) error {
	source, err := run.correctHistory(ctx, pair)
	if err != nil {
		return err
	}
	target := pair.target
	plan := planKey(source, target)
	replacesNull := len(target) > 0 && len(plan.appendable) > 0 && run.source.configuration.versioning == ""
	run.updateReport(func(report *Report) {
		report.PresentVersionCount += int64(len(plan.present))
		if !replacesNull {
			report.ExtraVersionCount += int64(plan.extraCount)
		}
	})
	for _, next := range plan.appendable {
		if err := run.importVersion(ctx, next, target); err != nil {
			return fmt.Errorf("version %s: %w", next.id, err)
		}
		target = history{next}
	}
	for _, present := range plan.present {
		if err := retryTransientErrors(ctx, func() error { return run.extendLocks(ctx, present) }); err != nil {
			return fmt.Errorf("version %s: %w", present.id, err)
		}
	}
	switch {
	case len(plan.misplaced) > 0:
		return errDifferent.Errorf("the target lacks version %s, and already has a newer one, or one that may be a client's",
			plan.misplaced[0].id)
	case len(source) > 0 && source.getLatest() != target.getLatest():
		return errDifferent.Errorf("the latest version is %s in the source, and %s in the target",
			source.getLatest().id, target.getLatest().id)
	}
	return run.source.checkDefaultRetention(ctx, source)
}

// importVersion appends next to the versions in target.
func (run *importer) importVersion(ctx context.Context, next version, target history) error {
	isAttempted, isReadTwice := false, false
	err := retryTransientErrors(ctx, func() (err error) {
		if isAttempted {
			// The previous attempt may have committed.
			stored, err := run.target.fetchHistory(ctx, next.key)
			if err != nil || slices.Contains(stored, next) {
				return err
			}
		}
		isAttempted = true
		isReadTwice, err = run.copyVersion(ctx, next, run.newOriginHeader(next, target))
		return err
	})
	if err != nil {
		return err
	}
	run.updateReport(func(report *Report) {
		report.CopiedVersionCount++
		report.CopiedBytes += next.size
		if isReadTwice {
			report.ComparedVersionCount++
		}
	})
	return nil
}

func getStatus(err error) int {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode
}

func getErrorCode(err error) string {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code
}

// isTransient reports whether a retry may avoid err, which may be nil.
func isTransient(err error) bool {
	if err == nil || errors.Is(err, errDifferent) {
		return false
	}
	status := getStatus(err)
	return status == 0 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented ||
		getErrorCode(err) == "RequestTimeout"
}

func retryTransientErrors(ctx context.Context, attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if !isTransient(err) || attemptCount == maxAttempts {
			return err
		}
		if clock.Sleep(ctx, firstRetryDelay<<(attemptCount-1)) != nil {
			return err
		}
	}
}
