package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// uploadsDirectory is a name that SeaweedFS omits from the listing of every directory.
const uploadsDirectory = ".uploads/"

var (
	// hiddenDirectoryPattern matches the prefixes whose entries SeaweedFS lists only for a start-after within them.
	hiddenDirectoryPattern = regexp.MustCompile(`(^|/)\.uploads/$|\.versions/$`)
	// uploadPartsPattern matches the directory in which SeaweedFS keeps the parts of one multipart upload.
	uploadPartsPattern = regexp.MustCompile(`^\.uploads/[0-9a-f]{40}_[0-9a-f]{32}/$`)
)

// directoryWalk lists a source one directory at a time, and visits the keys that the target lacks. A recursive listing of
// SeaweedFS skips uploadsDirectory, and may skip the entries that follow empty subdirectories.
type directoryWalk struct {
	*importer
	visit keyVisitor
	tasks *errgroup.Group
	// isFlatNamespace ends the walk: the source has keys in a directory that a HEAD does not find, so it stores none.
	isFlatNamespace atomic.Bool
}

func (run *importer) visitDirectories(ctx context.Context, visit keyVisitor) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(run.options.Concurrency)
	walk := &directoryWalk{importer: run, visit: visit, tasks: tasks}
	tasks.Go(func() error { return walk.visitPrefix(ctx, run.options.Prefix) })
	return tasks.Wait()
}

// visitPrefix visits the entries with prefix, and then the uploadsDirectory among them.
func (walk *directoryWalk) visitPrefix(ctx context.Context, prefix string) error {
	startAfter, entryCount, isHidden := "", 0, hiddenDirectoryPattern.MatchString(prefix)
	if isHidden {
		isStored, err := walk.source.hasDirectory(ctx, prefix)
		if err != nil {
			return err
		}
		// SeaweedFS removes a final delimiter from start-after. rclone, whose HEAD finds no directory, would repeat the
		// control character as invalid XML.
		if isStored {
			startAfter = prefix + "\x01"
		}
	}
	hidden, isHiddenListed := prefix[:strings.LastIndexByte(prefix, '/')+1]+uploadsDirectory, false
	for !walk.isFlatNamespace.Load() {
		page, err := walk.source.fetchDirectoryPage(ctx, prefix, startAfter)
		if err != nil {
			return err
		}
		if err := walk.visitPage(ctx, prefix, page); err != nil {
			return err
		}
		// SeaweedFS counts hidden entries against max-keys, and then answers with IsTruncated false. Its continuation token
		// after a common prefix is within that subdirectory, so the next page starts after the name without the slash.
		entries, lastName := page.listEntries(), startAfter
		entryCount += len(entries)
		isHiddenListed = isHiddenListed || slices.Contains(page.CommonPrefixes, hidden)
		for _, entry := range entries {
			lastName = max(lastName, prefix+strings.TrimSuffix(entry.Key[len(prefix):], "/"))
		}
		if lastName == startAfter || !page.IsTruncated && 2*len(entries) < cmp.Or(page.MaxKeys, defaultMaxKeys) {
			break
		}
		startAfter = lastName
	}
	if !strings.HasPrefix(hidden, prefix) || walk.isFlatNamespace.Load() {
		return nil
	}
	if isStored, err := walk.source.hasDirectory(ctx, hidden); err != nil || !isStored {
		return err
	}
	if isHidden && entryCount == 0 {
		// prefix has no other subdirectory. This ends the recursion in a store that answers a HEAD of any directory.
		if isStored, err := walk.source.hasDirectory(ctx, prefix+"absent/"); err != nil || isStored {
			return err
		}
	}
	if !isHiddenListed {
		if err := walk.reportDirectoryObject(ctx, hidden); err != nil {
			return err
		}
	}
	return walk.visitPrefix(ctx, hidden)
}

// hasObjectETag reports whether the directory with header is also an object. In SeaweedFS that is a directory marker, or
// the object without the final slash. Its other directories have ETags of 0 parts.
func hasObjectETag(header http.Header) bool {
	etag := trimETag(header.Get("ETag"))
	return etag != "" && !strings.HasSuffix(etag, "-0")
}

// reportDirectoryObject fails the key hidden, a directory that no listing has as a key, if it is also an object.
func (walk *directoryWalk) reportDirectoryObject(ctx context.Context, hidden string) error {
	header, err := walk.source.fetchDirectoryHeader(ctx, hidden)
	if err != nil || !hasObjectETag(header) {
		return err
	}
	// A store that answers a HEAD of any directory may give each an ETag.
	if isStored, err := walk.source.hasDirectory(ctx, hidden+"absent/"); err != nil || isStored {
		return err
	}
	return walk.recordOutcome(ctx, hidden,
		errDifferent.Errorf("the source has an object with this key, with or without the final slash, that it does not list"))
}

func (walk *directoryWalk) visitPage(ctx context.Context, prefix string, page listingPage) error {
	for _, directory := range page.CommonPrefixes {
		isRepeated := directory == prefix || page.startAfter != "" && directory == page.startAfter+"/"
		if isRepeated || uploadPartsPattern.MatchString(directory) {
			continue
		}
		// Waiting for a free task could deadlock, because all of them may be ancestors of pending directories.
		if task := func() error { return walk.visitSubdirectory(ctx, directory) }; !walk.tasks.TryGo(task) {
			if err := task(); err != nil {
				return err
			}
		}
	}
	if len(page.entriesByKey) == 0 {
		return nil
	}
	copied, err := walk.target.fetchDirectoryPage(ctx, prefix, page.startAfter)
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(page.entriesByKey)) {
		if _, hasFailed := walk.failedKeys.Load(key); hasFailed || copied.entriesByKey[key] != nil {
			continue
		}
		if err := walk.recordOutcome(ctx, key, walk.visitKeyIfMissing(ctx, key, newHistory(page.entriesByKey[key]))); err != nil {
			return err
		}
	}
	return nil
}

// visitSubdirectory lists after the HEAD, so that a directory that has been deleted does not set isFlatNamespace.
func (walk *directoryWalk) visitSubdirectory(ctx context.Context, directory string) error {
	if walk.isFlatNamespace.Load() {
		return nil
	}
	header, err := walk.source.fetchDirectoryHeader(ctx, directory)
	if err != nil {
		return err
	}
	if header != nil {
		if err := walk.visitPrefix(ctx, directory); err != nil || !hasObjectETag(header) {
			return err
		}
		return walk.reportUnlistedDirectoryObject(ctx, directory)
	}
	page, err := walk.source.fetchDirectoryPage(ctx, directory, "")
	if len(page.listEntries()) > 0 {
		walk.isFlatNamespace.Store(true)
	}
	return err
}

// reportUnlistedDirectoryObject follows visitPrefix of directory. If a listing has that key, it is copied or has failed by then.
func (walk *directoryWalk) reportUnlistedDirectoryObject(ctx context.Context, directory string) error {
	if _, hasFailed := walk.failedKeys.Load(directory); hasFailed || walk.isFlatNamespace.Load() {
		return nil
	}
	copied, err := walk.target.fetchHistory(ctx, directory)
	if err != nil {
		return walk.recordOutcome(ctx, directory, err)
	}
	if copied != nil {
		return nil
	}
	return walk.reportDirectoryObject(ctx, directory)
}

// visitKeyIfMissing takes the current version of a source's key, without its ID.
func (walk *directoryWalk) visitKeyIfMissing(ctx context.Context, key string, current history) error {
	if target, err := walk.target.fetchHistory(ctx, key); err != nil || target != nil {
		return err
	}
	if walk.source.configuration.versioning == "" {
		return walk.visit(ctx, keyPair{key: key, source: current})
	}
	pair, err := walk.fetchPair(ctx, key)
	if err != nil {
		return err
	}
	return walk.visitUnlistedKey(ctx, pair, walk.visit)
}

// hasDirectory reports whether a HEAD of directory succeeds. SeaweedFS answers it for all directories, S3 only for keys.
func (b *bucket) hasDirectory(ctx context.Context, directory string) (bool, error) {
	header, err := b.fetchDirectoryHeader(ctx, directory)
	return header != nil, err
}

// fetchDirectoryHeader returns nil if a HEAD of directory fails with an error that is not transient.
func (b *bucket) fetchDirectoryHeader(ctx context.Context, directory string) (header http.Header, err error) {
	err = retryTransientErrors(ctx, func() (err error) {
		header, err = b.sendRequest(ctx, request{method: http.MethodHead, key: directory})
		return err
	})
	if isTransient(err) {
		return nil, fmt.Errorf("read the directory %q of bucket %q: %w", directory, b.name, err)
	}
	if err != nil {
		header = nil
	}
	return header, nil
}

// fetchDirectoryPage returns one page of ListObjectsV2 with a delimiter, without the entries that lack prefix.
func (b *bucket) fetchDirectoryPage(ctx context.Context, prefix, startAfter string) (page listingPage, err error) {
	err = retryTransientErrors(ctx, func() (err error) {
		page, err = b.fetchPage(ctx, listingQuery{prefix: prefix, delimiter: "/"}, listingPage{startAfter: startAfter})
		return err
	})
	if err != nil {
		return listingPage{}, fmt.Errorf("list the prefix %q of bucket %q: %w", prefix, b.name, err)
	}
	lacksPrefix := func(name string) bool { return !strings.HasPrefix(name, prefix) }
	maps.DeleteFunc(page.entriesByKey, func(key string, _ []listedEntry) bool { return lacksPrefix(key) })
	page.CommonPrefixes = slices.Compact(slices.DeleteFunc(page.CommonPrefixes, lacksPrefix))
	return page, nil
}
