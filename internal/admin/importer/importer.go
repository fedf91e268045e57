// Package importer copies a bucket of another S3 store with its version IDs, times, ETags, tags and locks.
//
// It keeps no state. It merges the listings of both buckets, and appends to each key the versions that the target
// lacks, the oldest first. Each write names the version that it follows, so a repeated or concurrent import, or a
// client's write, cannot disorder a key. It never deletes a version, and never writes to the source.
package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
)

const (
	maxAttempts       = 5
	firstRetryDelay   = 500 * time.Millisecond
	maxListedFailures = 100
	// maxConsecutiveFailures ends an import whose cause of failure is not a single key.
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
	// HasOpaqueETags reads each copy back, instead of taking the source's ETags for MD5 digests.
	HasOpaqueETags bool
	// OnProgress is never called concurrently.
	OnProgress func(Report)
}

// Report counts delete markers as versions.
type Report struct {
	CopiedVersionCount int64 `json:"copied_version_count"`
	CopiedBytes        int64 `json:"copied_bytes"`
	// PresentVersionCount counts the versions that the target already had.
	PresentVersionCount int64 `json:"present_version_count"`
	// ComparedVersionCount counts the versions that have been read from both buckets and are equal.
	ComparedVersionCount int64 `json:"compared_version_count"`
	// ExtraVersionCount counts the versions that only the target has.
	ExtraVersionCount int64 `json:"extra_version_count"`
	FailedKeyCount    int64 `json:"failed_key_count"`
	// Failures has the first maxListedFailures.
	Failures []Failure `json:"failures"`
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
	configuration  bucketConfiguration

	mutex                   sync.Mutex
	report                  Report
	consecutiveFailureCount int
}

// Run returns an error only if it could not visit every key. The report has the failures of single keys.
func Run(ctx context.Context, options Options) (Report, error) {
	run := &importer{options: options, report: Report{Failures: []Failure{}}}
	var err error
	if run.source, err = openBucket(options.Source); err != nil {
		return run.report, err
	}
	defer run.source.transport.CloseIdleConnections()
	if run.target, err = openBucket(options.Target); err != nil {
		return run.report, err
	}
	defer run.target.transport.CloseIdleConnections()
	if run.configuration, err = run.source.fetchConfiguration(ctx); err != nil {
		return run.report, fmt.Errorf("read the source bucket %q: %w", run.source.name, err)
	}
	if !options.VerifiesOnly {
		if err := run.target.prepareTarget(ctx, run.configuration); err != nil {
			return run.report, fmt.Errorf("prepare the target bucket %q: %w", run.target.name, err)
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(options.Concurrency)
	err = run.mergeListings(ctx, func(source, target history) {
		tasks.Go(func() error { return run.recordOutcome(ctx, source[0].key, run.importKey(ctx, source, target)) })
	})
	if taskErr := tasks.Wait(); taskErr != nil {
		err = taskErr
	}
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
		if keyErr == nil {
			run.consecutiveFailureCount = 0
			return
		}
		report.FailedKeyCount++
		if len(report.Failures) < maxListedFailures {
			report.Failures = append(report.Failures, Failure{key, keyErr.Error()})
		}
		if !errors.Is(keyErr, errDifferent) {
			run.consecutiveFailureCount++
		}
		if run.consecutiveFailureCount >= maxConsecutiveFailures {
			err = fmt.Errorf("%d keys in a row have failed, the last with: %w", maxConsecutiveFailures, keyErr)
		}
	})
	return err
}

// mergeListings visits each key of the source with its versions in both buckets.
func (run *importer) mergeListings(ctx context.Context, visit func(source, target history)) error {
	nextTarget, stop := iter.Pull2(run.target.listHistories(ctx, run.options.Prefix, true))
	defer stop()
	target, targetErr, _ := nextTarget()
	countExtra := func(versions history) {
		run.updateReport(func(report *Report) { report.ExtraVersionCount += int64(len(versions)) })
	}
	for source, err := range run.source.listHistories(ctx, run.options.Prefix, run.configuration.versioning != "") {
		if err != nil {
			return err
		}
		key := source[0].key
		for ; target != nil && target[0].key < key; target, targetErr, _ = nextTarget() {
			countExtra(target)
		}
		if targetErr != nil {
			return targetErr
		}
		run.updateReport(func(report *Report) { report.ListedKey = key })
		if target == nil || target[0].key != key {
			visit(source, nil)
			continue
		}
		visit(source, target)
		target, targetErr, _ = nextTarget()
	}
	for ; target != nil; target, targetErr, _ = nextTarget() {
		countExtra(target)
	}
	return targetErr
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
	// A latest version from elsewhere must not be hidden behind an older one.
	var minSeconds int64
	if len(target) > 0 && !slices.Contains(source, target[len(target)-1]) {
		latest := target[len(target)-1]
		minSeconds = latest.unixSeconds + 1
		if latest.id == metadata.NullVersion {
			// The source may have overwritten it within the same second.
			minSeconds--
		}
	}
	for _, listed := range source {
		switch {
		case isInTarget[listed]:
			plan.present = append(plan.present, listed)
			plan.misplaced, plan.appendable = append(plan.misplaced, plan.appendable...), nil
		case len(plan.appendable) == 0 && listed.unixSeconds < minSeconds:
			plan.misplaced = append(plan.misplaced, listed)
		default:
			plan.appendable = append(plan.appendable, listed)
		}
	}
	plan.extraCount = len(target) - len(plan.present)
	return plan
}

func (run *importer) importKey(ctx context.Context, source, target history) error {
	plan := planKey(source, target)
	replacesNull := len(target) > 0 && len(plan.appendable) > 0 && run.configuration.versioning == ""
	run.updateReport(func(report *Report) {
		report.PresentVersionCount += int64(len(plan.present))
		if !replacesNull || run.options.VerifiesOnly {
			report.ExtraVersionCount += int64(plan.extraCount)
		}
	})
	if run.options.VerifiesOnly {
		return run.verifyKey(ctx, plan)
	}
	for _, next := range plan.appendable {
		if err := run.importVersion(ctx, next, target); err != nil {
			return fmt.Errorf("version %s: %w", next.id, err)
		}
		target = history{next}
	}
	if len(plan.misplaced) > 0 {
		return errDifferent.Errorf("the target lacks version %s, and already has a newer one", plan.misplaced[0].id)
	}
	return nil
}

// importVersion appends next to the versions in target.
func (run *importer) importVersion(ctx context.Context, next version, target history) error {
	isAttempted, isVerified := false, false
	err := retryTransientErrors(ctx, func() (err error) {
		if isAttempted {
			// The previous attempt may have committed.
			stored, err := run.target.fetchHistory(ctx, next.key)
			if err != nil || slices.Contains(stored, next) {
				return err
			}
		}
		isAttempted = true
		isVerified, err = run.copyVersion(ctx, next, newOriginHeader(next, target))
		return err
	})
	if err != nil {
		return err
	}
	run.updateReport(func(report *Report) {
		report.CopiedVersionCount++
		report.CopiedBytes += next.size
	})
	if isVerified {
		return nil
	}
	return run.verifyVersion(ctx, next)
}

func (run *importer) verifyKey(ctx context.Context, plan keyPlan) error {
	for _, listed := range plan.present {
		if err := run.verifyVersion(ctx, listed); err != nil {
			return fmt.Errorf("version %s: %w", listed.id, err)
		}
	}
	if missing := slices.Concat(plan.misplaced, plan.appendable); len(missing) > 0 {
		return errDifferent.Errorf("the target lacks version %s, or has it with another time, size or ETag",
			missing[0].id)
	}
	return nil
}

func (run *importer) verifyVersion(ctx context.Context, listed version) error {
	err := retryTransientErrors(ctx, func() error { return run.compareVersion(ctx, listed) })
	if err == nil {
		run.updateReport(func(report *Report) { report.ComparedVersionCount++ })
	}
	return err
}

func getStatus(err error) int {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode
}

func getErrorCode(err error) string {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code
}

func retryTransientErrors(ctx context.Context, attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		status := getStatus(err)
		isTransient := status == 0 || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout ||
			status >= http.StatusInternalServerError && status != http.StatusNotImplemented
		if err == nil || !isTransient || errors.Is(err, errDifferent) || attemptCount == maxAttempts {
			return err
		}
		if clock.Sleep(ctx, firstRetryDelay<<(attemptCount-1)) != nil {
			return err
		}
	}
}
