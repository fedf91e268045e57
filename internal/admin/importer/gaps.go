package importer

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// markerGap has the keys that precede a key marker in S3's order, but may follow it in a store that lists directory by
// directory. SeaweedFS skips them: "backup", "backup.log" and "backup-old/1" after the marker "backup/1", and "backup"
// after "backup-1". It may also end a page within their versions. Invariant: no history of a key in a gap is taken from
// the marker's page, so a key that has been visited once was visited with all its versions.
type markerGap struct {
	// name is a prefix of the marker, after which that has a slash or a lesser byte.
	name        string
	isDirectory bool
}

// listMarkerGaps returns the gaps of the marker key that begin with prefix.
func listMarkerGaps(key, prefix string) (gaps []markerGap) {
	for index := len(prefix); index < len(key); index++ {
		name := key[:index]
		// No directory has such an entry, and MinIO refuses some of them in a prefix.
		isPathSyntax := slices.Contains([]string{"", ".", ".."}, name[strings.LastIndexByte(name, '/')+1:])
		if key[index] <= '/' && !isPathSyntax {
			gaps = append(gaps, markerGap{name, key[index] == '/'})
		}
	}
	return gaps
}

// containsKey also takes a common prefix.
func (gap markerGap) containsKey(key string) bool {
	return key == gap.name || gap.isDirectory && key > gap.name && key < gap.name+"/"
}

// fetchVersionDirectory returns the versions that SeaweedFS keeps in the directory key + ".versions". Other stores return
// none. The prefix key does not reach them if a page of keys such as key + "-1" precedes that directory.
func (b *bucket) fetchVersionDirectory(ctx context.Context, key string) (listedKey, error) {
	listed, err := b.findKey(ctx, key+".versions", key)
	// A store refuses a prefix that is longer than its keys can be.
	if getStatus(err) == http.StatusBadRequest {
		return listedKey{key: key}, nil
	}
	return listed, err
}

// listGap yields each key in gap once, in ascending order, with some of its versions. It passes the common prefixes in gap
// to onPrefix. The delimiter keeps this listing out of the marker's directory.
func (b *bucket) listGap(ctx context.Context, gap markerGap, onPrefix func(string)) iter.Seq2[history, error] {
	return func(yield func(history, error) bool) {
		var page listingPage
		var err error
		for isFirst, lastKey := true, ""; isFirst || page.IsTruncated && gap.containsKey(page.NextKeyMarker); isFirst = false {
			page, err = b.fetchPageWithRetries(ctx, listingQuery{prefix: gap.name, hasVersions: true, delimiter: "/"}, page)
			if err == nil && isFirst && page.IsTruncated && !b.isTarget && page.entriesByKey[gap.name] == nil {
				var stored listedKey
				stored, err = b.fetchVersionDirectory(ctx, gap.name)
				page.entriesByKey[gap.name] = stored.entries
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, key := range slices.Sorted(maps.Keys(page.entriesByKey)) {
				if entries := page.entriesByKey[key]; entries != nil && key > lastKey && gap.containsKey(key) {
					if lastKey = key; !yield(newHistory(entries), nil) {
						return
					}
				}
			}
			for _, prefix := range page.CommonPrefixes {
				if gap.containsKey(prefix) {
					onPrefix(prefix)
				}
			}
		}
	}
}

// visitMarkerGaps visits the keys that the target lacks in the gaps of all markers, including those of its own listings.
func (run *importer) visitMarkerGaps(ctx context.Context, visit keyVisitor) error {
	isVisited := map[markerGap]bool{}
	for {
		pending := map[markerGap]bool{}
		for key := range run.source.markerKeys.Range {
			for _, gap := range listMarkerGaps(key.(string), run.options.Prefix) {
				if !isVisited[gap] {
					pending[gap] = true
				}
			}
		}
		if len(pending) == 0 {
			return nil
		}
		for gap := range pending {
			if err := run.visitGap(ctx, gap, visit); err != nil {
				return err
			}
		}
		maps.Copy(isVisited, pending)
	}
}

func (run *importer) visitGap(ctx context.Context, gap markerGap, visit keyVisitor) error {
	isMissing := func(pair keyPair) bool {
		_, hasFailed := run.failedKeys.Load(pair.key)
		return !hasFailed && pair.source != nil && pair.target == nil
	}
	visitMissingKey := func(ctx context.Context, pair keyPair) error {
		if !isMissing(pair) {
			return nil
		}
		return run.visitUnlistedKey(ctx, pair, visit)
	}
	var prefixes []string
	listSource := func(ctx context.Context, _ string) iter.Seq2[history, error] {
		return run.source.listGap(ctx, gap, func(prefix string) { prefixes = append(prefixes, prefix) })
	}
	listTarget := func(ctx context.Context, _ string) iter.Seq2[history, error] {
		return run.target.listGap(ctx, gap, func(string) {})
	}
	err := run.visitListings(ctx, gap.name, listSource, listTarget, func(ctx context.Context, pair keyPair) error {
		if !isMissing(pair) {
			return nil
		}
		pair, err := run.fetchPair(ctx, pair.key)
		if err != nil {
			return err
		}
		return visitMissingKey(ctx, pair)
	})
	if err != nil {
		return err
	}
	for _, prefix := range prefixes {
		err := run.visitListings(ctx, prefix, run.source.listAllVersions, run.target.listAllVersions, visitMissingKey)
		if err != nil {
			return err
		}
	}
	return nil
}
