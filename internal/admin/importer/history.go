package importer

import (
	"regexp"
	"slices"

	"restripe/internal/metadata"
)

// ulidPattern matches the version IDs of versitygw. They begin with a time in milliseconds, and it orders versions by them.
var ulidPattern = regexp.MustCompile(`^[0-7][0-9A-HJKMNP-TV-Z]{25}$`)

func isULID(id metadata.VersionID) bool { return ulidPattern.MatchString(string(id)) }

// version is what both stores list of a version or delete marker.
type version struct {
	key            string
	id             metadata.VersionID
	etag           string
	size           int64
	isDeleteMarker bool
	// unixSeconds is the modification time, with the precision of this store's listings.
	unixSeconds int64
}

// history is the versions of one key, the oldest first.
type history []version

// getLatest returns the zero version for an empty history.
func (versions history) getLatest() version {
	if len(versions) == 0 {
		return version{}
	}
	return versions[len(versions)-1]
}

// adoptCopiedDates returns a source's versions with the date of each one's copy, if that is earlier. SeaweedFS dates a
// version by the latest change of its lock. Only for the null version does a later date mean another write.
func (versions history) adoptCopiedDates(copies history) history {
	copiedSeconds := make(map[metadata.VersionID]int64, len(copies))
	for _, copied := range copies {
		copiedSeconds[copied.id] = copied.unixSeconds
	}
	adopted := slices.Clone(versions)
	for index, listed := range adopted {
		if seconds, isCopied := copiedSeconds[listed.id]; isCopied && listed.id != metadata.NullVersion {
			adopted[index].unixSeconds = min(listed.unixSeconds, seconds)
		}
	}
	return adopted
}

func (entry listedEntry) isDeleteMarker() bool { return entry.XMLName.Local == "DeleteMarker" }

// newHistory takes the entries of a key, the newest first.
func newHistory(entries []listedEntry) (versions history) {
	for _, entry := range slices.Backward(entries) {
		listed := version{
			key: entry.Key, id: entry.VersionID, isDeleteMarker: entry.isDeleteMarker(), unixSeconds: entry.LastModified.Unix(),
		}
		if !listed.isDeleteMarker {
			listed.etag, listed.size = trimETag(entry.ETag), entry.Size
		}
		versions = append(versions, listed)
	}
	return versions
}

// sortEntries returns the entries of a source's key, the newest first. It keeps the listed order where it can, because
// S3 dates a version by the start of its upload. But SeaweedFS lists the null version last, and versitygw the delete
// markers of a page before its versions. So the former is positioned by its date, and the latter unless hasMarkerOrder.
func sortEntries(entries []listedEntry, hasMarkerOrder bool) ([]listedEntry, error) {
	if len(entries) <= 1 {
		return entries, nil
	}
	var latest, others []listedEntry
	isListed := map[metadata.VersionID]bool{}
	for _, entry := range entries {
		if isListed[entry.VersionID] {
			return nil, errDifferent.Errorf("the source lists version %s twice", entry.VersionID)
		}
		isListed[entry.VersionID] = true
		if entry.IsLatest {
			latest = insertEntry(latest, entry, hasMarkerOrder)
		} else {
			others = insertEntry(others, entry, hasMarkerOrder)
		}
	}
	// SeaweedFS also sets IsLatest for a null version from before the versioning.
	if len(latest) == 2 && latest[1].VersionID == metadata.NullVersion {
		latest, others = latest[:1], insertEntry(others, latest[1], hasMarkerOrder)
	}
	if len(latest) != 1 {
		return nil, errDifferent.Errorf("the source lists %d versions with IsLatest, expected 1", len(latest))
	}
	if !hasMarkerOrder {
		if err := checkNullOrder(others); err != nil {
			return nil, err
		}
	}
	return append(latest, others...), nil
}

// checkNullOrder fails if a delete marker and a version of versitygw have the same date, and one has no ULID to order them.
func checkNullOrder(noncurrent []listedEntry) error {
	index := slices.IndexFunc(noncurrent, func(entry listedEntry) bool { return entry.VersionID == metadata.NullVersion })
	if index < 0 {
		return nil
	}
	null := noncurrent[index]
	for _, entry := range noncurrent {
		if entry.isDeleteMarker() != null.isDeleteMarker() && entry.LastModified.Equal(null.LastModified) &&
			isULID(entry.VersionID) {
			return errDifferent.Errorf("the source does not list the order of versions null and %s, which have the same date",
				entry.VersionID)
		}
	}
	return nil
}

// isNewerThan prefers ULIDs, because the dates of versitygw have whole seconds.
func (entry listedEntry) isNewerThan(other listedEntry) bool {
	if isULID(entry.VersionID) && isULID(other.VersionID) {
		return entry.VersionID > other.VersionID
	}
	return entry.LastModified.After(other.LastModified)
}

// insertEntry adds the next entry of a listing to sorted, which has the newest first.
func insertEntry(sorted []listedEntry, entry listedEntry, hasMarkerOrder bool) []listedEntry {
	index := len(sorted)
	for index > 0 && (entry.VersionID == metadata.NullVersion || !hasMarkerOrder && sorted[index-1].isDeleteMarker()) &&
		entry.isNewerThan(sorted[index-1]) {
		index--
	}
	return slices.Insert(sorted, index, entry)
}
