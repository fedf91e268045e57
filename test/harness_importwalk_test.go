package test

import (
	"cmp"
	"net/url"
	"slices"
	"strings"
)

// getStoredPath returns the file of a null version in SeaweedFS, or the directory of another version.
func (stored *mockVersion) getStoredPath() string {
	if stored.id == "null" {
		return stored.key
	}
	return stored.key + ".versions"
}

// compareListedPositions orders by the bytes of the keys, then the newest first, and the null version last. A common
// prefix and a marker without a version ID follow all versions of their key.
func compareListedPositions(first, second *mockVersion) int {
	return cmp.Or(cmp.Compare(first.key, second.key), cmp.Compare(second.id, first.id))
}

// walkVersions is the ListObjectVersions of SeaweedFS 4.18. It collects one entry more than a page in the order of the
// stored paths, but sorts them, and compares them with the marker, by compareListedPositions. A common prefix has no ID.
func (source *mockSource) walkVersions(query url.Values) (collected []*mockVersion) {
	var walked []*mockVersion
	for _, history := range source.histories {
		walked = append(walked, history...)
	}
	slices.SortFunc(walked, func(first, second *mockVersion) int {
		return cmp.Or(source.compareKeys(first.getStoredPath(), second.getStoredPath()), compareListedPositions(first, second))
	})
	prefix, marker := query.Get("prefix"), &mockVersion{key: query.Get("key-marker"), id: query.Get("version-id-marker")}
	for _, stored := range walked {
		rest, hasPrefix := strings.CutPrefix(stored.getStoredPath(), prefix)
		if directory, _, isNested := strings.Cut(rest, "/"); isNested && query.Has("delimiter") {
			stored = &mockVersion{key: prefix + directory + "/"}
		}
		isRepeated := len(collected) > 0 && compareListedPositions(collected[len(collected)-1], stored) == 0
		if hasPrefix && !isRepeated && compareListedPositions(stored, marker) > 0 && len(collected) <= source.pageSize {
			collected = append(collected, stored)
		}
	}
	slices.SortFunc(collected, compareListedPositions)
	return collected
}

// getListedETag returns an ETag of the chunks for a null version of walkVersions.
func (source *mockSource) getListedETag(stored *mockVersion, query url.Values) string {
	if source.walksDirectories && query.Has("versions") && stored.id == "null" {
		return opaqueETag + "-2"
	}
	return stored.etag
}
