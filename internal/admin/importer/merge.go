package importer

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// keyPair has the versions of key in both buckets, of which one may have none.
type keyPair struct {
	key            string
	source, target history
	// listingErr is why source is unreliable, or nil.
	listingErr error
}

type keyVisitor func(context.Context, keyPair) error

var errOmittedKey = errDifferent.Errorf("the source's listing of versions omits this key, and may omit deleted keys too: " +
	"cover it and its neighbours with a longer --prefix")

// visitAllKeys visits each key of either bucket. The ListObjectVersions of SeaweedFS omits keys at page boundaries, so
// a key that only the target or the source's ListObjectsV2 has is listed again by itself. That listing lacks deleted keys
// and has gaps of its own, so visitMarkerGaps looks for the keys that are still missing.
func (run *importer) visitAllKeys(ctx context.Context, visit keyVisitor) error {
	prefix := run.options.Prefix
	if run.source.configuration.versioning == "" {
		if err := run.visitUnversionedKeys(ctx, visit); err != nil {
			return err
		}
		return run.visitSkippedKeys(ctx, visit)
	}
	err := run.visitListings(ctx, prefix, run.source.listAllVersions, run.target.listAllVersions,
		func(ctx context.Context, pair keyPair) error {
			if pair.source != nil {
				return visit(ctx, pair)
			}
			if pair.source, pair.listingErr = run.source.fetchHistory(ctx, pair.key); pair.listingErr != nil {
				return pair.listingErr
			}
			return run.visitUnlistedKey(ctx, pair, visit)
		})
	if err != nil {
		return err
	}
	err = run.visitListings(ctx, prefix, run.source.listCurrentVersions, run.target.listCurrentVersions,
		func(ctx context.Context, pair keyPair) error {
			_, hasFailed := run.failedKeys.Load(pair.key)
			if hasFailed || pair.source == nil ||
				pair.target != nil && pair.source.getLatest().etag == pair.target.getLatest().etag {
				return nil
			}
			pair, err := run.fetchPair(ctx, pair.key)
			if err != nil {
				return err
			}
			if source, err := run.correctHistory(ctx, pair); err != nil || source.getLatest() == pair.target.getLatest() {
				return err
			}
			return run.visitUnlistedKey(ctx, pair, visit)
		})
	if err != nil {
		return err
	}
	return run.visitMarkerGaps(ctx, visit)
}

// visitUnversionedKeys fails if the source's listing has ended with the directory that the prefix names, and other keys
// have that prefix. After a continuation token in "backup/", SeaweedFS takes the prefix "backup" for "backup/".
func (run *importer) visitUnversionedKeys(ctx context.Context, visit keyVisitor) error {
	prefix := run.options.Prefix
	isOutsideDirectory := func(key string) bool {
		return strings.HasPrefix(key, prefix) && !strings.HasPrefix(key, prefix+"/")
	}
	var hasInnerKey, hasOuterKey atomic.Bool
	err := run.visitListings(ctx, prefix, run.source.listAllVersions, run.target.listAllVersions,
		func(ctx context.Context, pair keyPair) error {
			if pair.source != nil && isOutsideDirectory(pair.key) {
				hasOuterKey.Store(true)
			} else if pair.source != nil {
				hasInnerKey.Store(true)
			} else if pair.source, pair.listingErr = run.source.fetchCurrentVersion(ctx, pair.key); pair.listingErr != nil {
				return pair.listingErr
			}
			return visit(ctx, pair)
		})
	if err != nil || hasOuterKey.Load() || !hasInnerKey.Load() {
		return err
	}
	page, err := run.source.fetchPageWithRetries(ctx, listingQuery{prefix: prefix, delimiter: "/"}, listingPage{})
	if err != nil {
		return err
	}
	names := slices.AppendSeq(page.CommonPrefixes, maps.Keys(page.entriesByKey))
	if index := slices.IndexFunc(names, isOutsideDirectory); index >= 0 {
		return fmt.Errorf("the source's listing with the prefix %q omits %q: pass a shorter --prefix, or none", prefix, names[index])
	}
	return nil
}

// visitSkippedKeys visits the keys that the target lacks, and the ListObjectVersions of a source without versioning has.
// The ListObjectsV2 of SeaweedFS can skip the rest of a directory with three empty subdirectories, in mid-page.
func (run *importer) visitSkippedKeys(ctx context.Context, visit keyVisitor) error {
	return run.visitListings(ctx, run.options.Prefix, run.source.listVersionsIfSupported, run.target.listAllVersions,
		func(ctx context.Context, pair keyPair) (err error) {
			if _, hasFailed := run.failedKeys.Load(pair.key); hasFailed || pair.target != nil {
				return nil
			}
			if pair.source, err = run.source.fetchCurrentVersion(ctx, pair.key); err != nil || pair.source == nil {
				return err
			}
			return visit(ctx, pair)
		})
}

// fetchPair takes a key from a listing of the source, and fails if the source has no version of it. SeaweedFS turns the
// object "report" into a directory for "report/1". Its ListObjectsV2 then has "report/", and its ListObjectVersions neither.
func (run *importer) fetchPair(ctx context.Context, key string) (pair keyPair, err error) {
	pair.key = key
	if pair.source, err = run.source.fetchHistory(ctx, key); err != nil {
		return pair, err
	}
	if pair.source == nil {
		return pair, errDifferent.Errorf("the source lists this key, but no version of it")
	}
	pair.target, err = run.target.fetchHistory(ctx, key)
	return pair, err
}

// visitUnlistedKey visits a key whose latest version, if any, the source's listing of versions lacked.
func (run *importer) visitUnlistedKey(ctx context.Context, pair keyPair, visit keyVisitor) error {
	if err := visit(ctx, pair); err != nil {
		return err
	}
	if pair.source != nil && pair.source.getLatest().unixSeconds < run.source.startedAt.Unix() {
		return errOmittedKey
	}
	return nil
}

// visitListings visits the keys of two listings concurrently, and records the outcomes.
func (run *importer) visitListings(
	ctx context.Context, prefix string, listSource, listTarget historyLister, visit keyVisitor,
) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(run.options.Concurrency)
	var prefixKeys []string
	err := mergeListings(listSource(ctx, prefix), listTarget(ctx, prefix), func(pair keyPair) {
		if pair.source != nil {
			prefixKeys = run.recordShadowedDirectory(prefixKeys, pair.key)
		}
		run.updateReport(func(report *Report) { report.ListedKey = pair.key })
		tasks.Go(func() error {
			keyErr := pair.listingErr
			if keyErr == nil {
				keyErr = visit(ctx, pair)
			}
			return run.recordOutcome(ctx, pair.key, keyErr)
		})
	})
	return cmp.Or(tasks.Wait(), err)
}

// mergeListings visits each key of either listing. Only targets must ascend: a key that it has and sources skips
// stays in memory until sources has yielded it or has ended.
func mergeListings(sources, targets iter.Seq2[history, error], visit func(keyPair)) error {
	nextTarget, stop := iter.Pull2(targets)
	defer stop()
	unmatched := map[string]history{}
	target, targetErr, _ := nextTarget()
	for source, err := range sources {
		if source == nil {
			return err
		}
		key := source[0].key
		for ; target != nil && target[0].key <= key; target, targetErr, _ = nextTarget() {
			unmatched[target[0].key] = target
		}
		if targetErr != nil {
			return targetErr
		}
		visit(keyPair{key, source, unmatched[key], err})
		delete(unmatched, key)
	}
	for _, key := range slices.Sorted(maps.Keys(unmatched)) {
		visit(keyPair{key: key, target: unmatched[key]})
	}
	for ; target != nil; target, targetErr, _ = nextTarget() {
		visit(keyPair{key: target[0].key, target: target})
	}
	return targetErr
}
