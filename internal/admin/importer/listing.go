package importer

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"restripe/internal/metadata"
)

// listedEntry is an element of a listing: Contents, Version or DeleteMarker.
type listedEntry struct {
	XMLName      xml.Name
	Key, ETag    string
	VersionID    metadata.VersionID `xml:"VersionId"`
	IsLatest     bool
	LastModified time.Time
	Size         int64
}

// listingPage is a response to ListObjectsV2 or ListObjectVersions.
type listingPage struct {
	IsTruncated                          bool
	MaxKeys                              int
	EncodingType                         string
	NextContinuationToken, NextKeyMarker string
	NextVersionIDMarker                  string   `xml:"NextVersionIdMarker"`
	CommonPrefixes                       []string `xml:"CommonPrefixes>Prefix"`
	// Elements also receives the elements that are no entries.
	Elements []listedEntry `xml:",any"`

	entriesByKey map[string][]listedEntry
	// lastKey is that of the last entry in the order of the response.
	lastKey string
	// startAfter is the last entry of the latest page of this ListObjectsV2 whose IsTruncated was wrongly false. It
	// replaces a missing NextContinuationToken.
	startAfter string
}

// listingQuery selects the keys with prefix: all their versions, or those that ListObjectsV2 returns.
type listingQuery struct {
	prefix      string
	hasVersions bool
	// delimiter is empty for a recursive listing.
	delimiter string
}

// decodeEntries sets entriesByKey, and decodes CommonPrefixes and NextKeyMarker.
func (page *listingPage) decodeEntries() (err error) {
	decodeKey := func(key string) (string, error) {
		if page.EncodingType == "url" {
			return url.QueryUnescape(key)
		}
		return key, nil
	}
	page.entriesByKey = map[string][]listedEntry{}
	for _, entry := range page.Elements {
		if !slices.Contains([]string{"Contents", "Version", "DeleteMarker"}, entry.XMLName.Local) {
			continue
		}
		if entry.Key, err = decodeKey(entry.Key); err != nil {
			return err
		}
		entry.VersionID = cmp.Or(entry.VersionID, metadata.NullVersion)
		page.entriesByKey[entry.Key] = append(page.entriesByKey[entry.Key], entry)
		page.lastKey = entry.Key
	}
	for index, prefix := range page.CommonPrefixes {
		if page.CommonPrefixes[index], err = decodeKey(prefix); err != nil {
			return err
		}
	}
	page.NextKeyMarker, err = decodeKey(page.NextKeyMarker)
	return err
}

// fetchPage returns the page after previous, which is the zero value for the first one.
func (b *bucket) fetchPage(ctx context.Context, query listingQuery, previous listingPage) (page listingPage, err error) {
	read := request{method: http.MethodGet, query: url.Values{"encoding-type": {"url"}, "prefix": {query.prefix}}}
	b.recordMarker(previous)
	rootName, cursor := "ListBucket", map[string]string{"list-type": "2", "continuation-token": previous.NextContinuationToken}
	if page.startAfter = previous.startAfter; previous.NextContinuationToken == "" {
		cursor["start-after"] = previous.startAfter
	}
	if query.hasVersions {
		read.query.Set("versions", "")
		rootName = "Versions"
		cursor = map[string]string{"key-marker": previous.NextKeyMarker, "version-id-marker": previous.NextVersionIDMarker}
	}
	if query.delimiter != "" {
		read.query.Set("delimiter", query.delimiter)
	}
	for name, value := range cursor {
		if value != "" {
			read.query.Set(name, value)
		}
	}
	if err := b.fetchDocument(ctx, read, rootName, &page); err != nil {
		return page, err
	}
	if err := page.decodeEntries(); err != nil {
		return page, err
	}
	index := slices.IndexFunc(page.Elements, func(entry listedEntry) bool { return entry.XMLName.Local == "Version" })
	if index >= 0 && slices.ContainsFunc(page.Elements[index:], listedEntry.isDeleteMarker) {
		b.hasMarkerOrder.Store(true)
	}
	if page.IsTruncated && (page.getCursor() == listingPage{}.getCursor() || page.getCursor() == previous.getCursor()) {
		return page, errors.New("a truncated page has no new marker or continuation token")
	}
	return page, nil
}

func (b *bucket) fetchPageWithRetries(
	ctx context.Context, query listingQuery, previous listingPage,
) (page listingPage, err error) {
	err = retryTransientErrors(ctx, func() (err error) {
		if page, err = b.fetchPage(ctx, query, previous); err != nil {
			return err
		}
		page, err = b.confirmListingEnd(ctx, query, page)
		return err
	})
	if err != nil {
		return page, fmt.Errorf("list bucket %q at %s: %w", b.name, b.core.EndpointURL().Host, err)
	}
	return page, nil
}

// isMarker also holds for a prefix of the next key marker, to which MinIO appends text of its own.
func (page listingPage) isMarker(key string) bool {
	return page.IsTruncated && strings.HasPrefix(page.NextKeyMarker, key)
}

// recordMarker precedes the request that continues page.
func (b *bucket) recordMarker(page listingPage) {
	for _, key := range slices.AppendSeq(slices.Clip(page.CommonPrefixes), maps.Keys(page.entriesByKey)) {
		if page.isMarker(key) && !b.isTarget {
			b.markerKeys.Store(key, nil)
		}
	}
}

func (page listingPage) getCursor() [3]string {
	return [3]string{page.NextContinuationToken, page.NextKeyMarker, page.NextVersionIDMarker}
}

// listedKey has the entries of one key in the order of the responses.
type listedKey struct {
	key     string
	entries []listedEntry
	// isAtPageBoundary means that the entries may come from several states of the key, or lack some: stores differ in
	// where they continue after a version-id-marker that has been deleted, and in whether a markerGap precedes its marker.
	isAtPageBoundary bool
}

// listKeys yields the keys of each page in ascending order. A key is complete once a later page has other keys only.
func (b *bucket) listKeys(ctx context.Context, query listingQuery) iter.Seq2[listedKey, error] {
	return func(yield func(listedKey, error) bool) {
		var previous listingPage
		pending := map[string]listedKey{}
		for {
			page, err := b.fetchPageWithRetries(ctx, query, previous)
			if err != nil {
				yield(listedKey{}, err)
				return
			}
			gaps := listMarkerGaps(page.NextKeyMarker, query.prefix)
			for key, entries := range page.entriesByKey {
				earlier := pending[key].entries
				isInGap := page.IsTruncated && slices.ContainsFunc(gaps, func(gap markerGap) bool { return gap.containsKey(key) })
				pending[key] = listedKey{key, append(earlier, entries...), earlier != nil || page.isMarker(key) || isInGap}
			}
			for _, key := range slices.Sorted(maps.Keys(pending)) {
				mayContinue := page.IsTruncated && (len(page.entriesByKey) == 0 || page.entriesByKey[key] != nil)
				if mayContinue {
					continue
				}
				if !yield(pending[key], nil) {
					return
				}
				delete(pending, key)
			}
			if !page.IsTruncated {
				return
			}
			previous = page
		}
	}
}

// historyLister yields the keys with prefix. An error without a history ends the listing. One with a history concerns
// only its key.
type historyLister func(ctx context.Context, prefix string) iter.Seq2[history, error]

// listAllVersions is a historyLister. The store of a source without versioning may lack ListObjectVersions.
func (b *bucket) listAllVersions(ctx context.Context, prefix string) iter.Seq2[history, error] {
	return b.listHistories(ctx, listingQuery{prefix: prefix, hasVersions: b.isTarget || b.configuration.versioning != ""})
}

// listCurrentVersions is a historyLister. Its versions have no IDs.
func (b *bucket) listCurrentVersions(ctx context.Context, prefix string) iter.Seq2[history, error] {
	return b.listHistories(ctx, listingQuery{prefix: prefix})
}

// listVersionsIfSupported is a historyLister of which only the keys are reliable. It yields none if the store or the
// access key lacks ListObjectVersions.
func (b *bucket) listVersionsIfSupported(ctx context.Context, prefix string) iter.Seq2[history, error] {
	return func(yield func(history, error) bool) {
		query := listingQuery{prefix: prefix, hasVersions: true}
		_, err := b.fetchPage(ctx, query, listingPage{})
		// A store that ignores the parameter versions answers as to ListObjects.
		if errors.Is(err, unexpectedRootError("ListBucketResult")) || err != nil && !isTransient(err) {
			return
		}
		for listed, err := range b.listKeys(ctx, query) {
			if (err != nil || strings.HasPrefix(listed.key, prefix)) && !yield(newHistory(listed.entries), err) {
				return
			}
		}
	}
}

// fetchCurrentVersion lists one key of a source without versioning by itself. A key precedes all others that begin with it.
func (b *bucket) fetchCurrentVersion(ctx context.Context, key string) (history, error) {
	page, err := b.fetchPageWithRetries(ctx, listingQuery{prefix: key}, listingPage{})
	return newHistory(page.entriesByKey[key]), err
}

func (b *bucket) listHistories(ctx context.Context, query listingQuery) iter.Seq2[history, error] {
	return func(yield func(history, error) bool) {
		for listed, err := range b.listKeys(ctx, query) {
			if err != nil {
				yield(nil, err)
				return
			}
			// SeaweedFS lists the key "app", without its null version, for the prefix "app.".
			if !strings.HasPrefix(listed.key, query.prefix) {
				continue
			}
			entries := listed.entries
			if query.hasVersions && !b.isTarget {
				if entries, err = b.resolveEntries(ctx, listed); err != nil {
					entries = listed.entries
				}
			}
			if len(entries) > 0 && !yield(newHistory(entries), err) {
				return
			}
		}
	}
}

// resolveEntries returns the entries of one state of a source's key, the newest first.
func (b *bucket) resolveEntries(ctx context.Context, listed listedKey) ([]listedEntry, error) {
	for attemptCount := 0; listed.isAtPageBoundary; attemptCount++ {
		if attemptCount == maxAttempts {
			return nil, errDifferent.Errorf("the source's versions changed during each of %d listings", maxAttempts)
		}
		repeated, err := b.fetchKey(ctx, listed.key)
		if err != nil {
			return nil, err
		}
		isUnchanged := slices.Equal(newHistory(repeated.entries), newHistory(listed.entries))
		listed = listedKey{listed.key, repeated.entries, repeated.isAtPageBoundary && !isUnchanged}
	}
	return sortEntries(listed.entries, b.isRestripe || b.hasMarkerOrder.Load())
}

// fetchHistory lists one key by itself.
func (b *bucket) fetchHistory(ctx context.Context, key string) (history, error) {
	listed, err := b.fetchKey(ctx, key)
	if err == nil && !b.isTarget {
		listed.entries, err = b.resolveEntries(ctx, listed)
	}
	return newHistory(listed.entries), err
}

// fetchKey prefers the listing of a source's directory of versions, which only lacks the null version.
func (b *bucket) fetchKey(ctx context.Context, key string) (listedKey, error) {
	listed, err := b.findKey(ctx, key, key)
	if err != nil || b.isTarget || listed.entries != nil && !listed.isAtPageBoundary {
		return listed, err
	}
	stored, err := b.fetchVersionDirectory(ctx, key)
	if err != nil || stored.entries == nil {
		return listed, err
	}
	isNull := func(entry listedEntry) bool { return entry.VersionID == metadata.NullVersion }
	if index := slices.IndexFunc(listed.entries, isNull); index >= 0 && !slices.ContainsFunc(stored.entries, isNull) {
		stored.entries = append(stored.entries, listed.entries[index])
	}
	return stored, nil
}

// findKey returns the entries of key in the listing of prefix.
func (b *bucket) findKey(ctx context.Context, prefix, key string) (listedKey, error) {
	for listed, err := range b.listKeys(ctx, listingQuery{prefix: prefix, hasVersions: true}) {
		if err != nil || listed.key == key {
			return listed, err
		}
		if b.isTarget {
			break
		}
	}
	return listedKey{key: key}, nil
}
