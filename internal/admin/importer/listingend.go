package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
)

// defaultMaxKeys is the page size of S3.
const defaultMaxKeys = 1000

// confirmListingEnd returns a source's last page as a truncated one if a request for the entries after it returns some.
// SeaweedFS reads max-keys + 2 directory entries, and answers with IsTruncated false if empty directories have used up
// that surplus, even for a page that is not full. ListObjectVersions is also sent for single keys, so only its full
// pages are confirmed.
func (b *bucket) confirmListingEnd(ctx context.Context, query listingQuery, page listingPage) (listingPage, error) {
	if b.isTarget || page.IsTruncated {
		return page, nil
	}
	entries := page.listEntries()
	if len(entries) == 0 || query.hasVersions && len(entries) < cmp.Or(page.MaxKeys, defaultMaxKeys) {
		return page, nil
	}
	last, continued := entries[len(entries)-1], page
	continued.IsTruncated, continued.NextContinuationToken = true, ""
	if query.hasVersions {
		continued.NextKeyMarker, continued.NextVersionIDMarker = last.Key, string(last.VersionID)
	} else {
		continued.startAfter = cmp.Or(page.lastKey, last.Key)
	}
	next, err := b.fetchPage(ctx, query, continued)
	if err != nil {
		return page, err
	}
	marker := cmp.Or(continued.startAfter, last.Key)
	isOmitted := func(entry listedEntry) bool {
		isRepeated := slices.ContainsFunc(entries, func(listed listedEntry) bool {
			return listed.Key == entry.Key && listed.VersionID == entry.VersionID
		})
		// Otherwise the listing would not end while a client writes ascending keys.
		isRecent := entry.LastModified.Unix() > b.startedAt.Unix() && !next.IsTruncated
		return !isRepeated && !isRecent && strings.HasPrefix(entry.Key, query.prefix) && mayFollowKey(entry.Key, marker)
	}
	if !slices.ContainsFunc(next.listEntries(), isOmitted) {
		return page, nil
	}
	if marker == page.startAfter {
		return page, errDifferent.Errorf("the listing does not advance with start-after %q", marker)
	}
	return continued, nil
}

// listEntries returns the entries and common prefixes by ascending key, and those of one key in the order of the response.
func (page listingPage) listEntries() []listedEntry {
	entries := slices.Concat(slices.Collect(maps.Values(page.entriesByKey))...)
	for _, prefix := range page.CommonPrefixes {
		entries = append(entries, listedEntry{Key: prefix})
	}
	slices.SortStableFunc(entries, func(first, second listedEntry) int { return cmp.Compare(first.Key, second.Key) })
	return entries
}

// mayFollowKey reports whether key is at or after marker by bytes, or directory by directory.
func mayFollowKey(key, marker string) bool {
	return key >= marker || slices.Compare(strings.Split(key, "/"), strings.Split(marker, "/")) > 0
}
