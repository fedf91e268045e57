package importer

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// markerGap has the keys that precede a key marker in S3's order, but may follow it in a store that lists directory by
// directory. SeaweedFS skips them: "backup", "backup.log" and "backup-old/1" after the marker "backup/1", and "backup"
// after "backup-1".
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

// fetchGap returns the keys with a delete marker and the common prefixes in gap. The delimiter keeps this listing out of
// the marker's directory.
func (b *bucket) fetchGap(ctx context.Context, gap markerGap) (keys, prefixes []string, err error) {
	var page listingPage
	for isFirst := true; isFirst || page.IsTruncated && gap.containsKey(page.NextKeyMarker); isFirst = false {
		page, err = b.fetchPageWithRetries(ctx, listingQuery{prefix: gap.name, hasVersions: true, delimiter: "/"}, page)
		if err != nil {
			return nil, nil, err
		}
		if isFirst && page.IsTruncated {
			stored, err := b.fetchVersionDirectory(ctx, gap.name)
			if err != nil {
				return nil, nil, err
			}
			page.entriesByKey[gap.name] = append(page.entriesByKey[gap.name], stored.entries...)
		}
		for key, entries := range page.entriesByKey {
			if gap.containsKey(key) && slices.ContainsFunc(entries, listedEntry.isDeleteMarker) {
				keys = append(keys, key)
			}
		}
		for _, prefix := range page.CommonPrefixes {
			if gap.containsKey(prefix) {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return keys, prefixes, nil
}

// visitMarkerGaps visits the keys that the target lacks in the gaps of all markers, including those of its own listings.
func (run *importer) visitMarkerGaps(ctx context.Context, visit keyVisitor) error {
	visitMissingKey := func(ctx context.Context, pair keyPair) error {
		if _, hasFailed := run.failedKeys.Load(pair.key); hasFailed || pair.source == nil || pair.target != nil {
			return nil
		}
		return run.visitUnlistedKey(ctx, pair, visit)
	}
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
			if err := run.visitGap(ctx, gap, visitMissingKey); err != nil {
				return err
			}
		}
		maps.Copy(isVisited, pending)
	}
}

func (run *importer) visitGap(ctx context.Context, gap markerGap, visit keyVisitor) error {
	keys, prefixes, err := run.source.fetchGap(ctx, gap)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if _, hasFailed := run.failedKeys.Load(key); hasFailed {
			continue
		}
		pair, keyErr := run.fetchPair(ctx, key)
		if keyErr == nil {
			keyErr = visit(ctx, pair)
		}
		if err := run.recordOutcome(ctx, key, keyErr); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		if err := run.visitListings(ctx, prefix, run.source.listAllVersions, run.target.listAllVersions, visit); err != nil {
			return err
		}
	}
	return nil
}
