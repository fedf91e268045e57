package importer

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
)

var errShadowedDirectory = errDifferent.Errorf("the source may hide keys with this prefix, " +
	"because it also has the key without the final slash")

// recordShadowedDirectory takes the next key of an ascending listing of the source, and those earlier keys that are
// prefixes of its predecessor. It returns the value of prefixKeys for the next call.
func (run *importer) recordShadowedDirectory(prefixKeys []string, key string) []string {
	prefixKeys = slices.DeleteFunc(prefixKeys, func(earlier string) bool { return !strings.HasPrefix(key, earlier) })
	if name, isDirectory := strings.CutSuffix(key, "/"); isDirectory && slices.Contains(prefixKeys, name) {
		run.shadowedDirectories[key] = true
	}
	return append(prefixKeys, key)
}

// reportShadowedDirectories fails each key "K/" beside a key "K" in MinIO. That store lists the other keys in "K/" only
// for a prefix with their first characters, and refuses some of those prefixes, such as "K/.". That refusal identifies it.
func (run *importer) reportShadowedDirectories(ctx context.Context) error {
	for _, directory := range slices.Sorted(maps.Keys(run.shadowedDirectories)) {
		if _, hasFailed := run.failedKeys.Load(directory); hasFailed {
			continue
		}
		page, err := run.source.fetchDirectoryPage(ctx, directory, "")
		if err != nil {
			return err
		}
		if slices.ContainsFunc(page.listEntries(), func(entry listedEntry) bool { return entry.Key != directory }) {
			continue
		}
		if _, err = run.source.fetchDirectoryPage(ctx, directory+".", ""); getStatus(err) == http.StatusBadRequest {
			err = errShadowedDirectory
		}
		if err := run.recordOutcome(ctx, directory, err); err != nil {
			return err
		}
	}
	return nil
}
