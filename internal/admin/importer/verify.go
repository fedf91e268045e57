package importer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/gateway/s3/payload"
	"restripe/internal/metadata"
)

// splitVersions separates the versions that other also has from the rest.
func splitVersions(versions, other history) (common, rest history) {
	isInOther := make(map[version]bool, len(other))
	for _, listed := range other {
		isInOther[listed] = true
	}
	for _, listed := range versions {
		if isInOther[listed] {
			common = append(common, listed)
		} else {
			rest = append(rest, listed)
		}
	}
	return common, rest
}

// verifyKey compares what a client gets from each store, and does not use planKey. The order of a source's history is
// partly inferred, so the current versions are also compared by reads that name no version.
func (run *importer) verifyKey(ctx context.Context, pair keyPair) error {
	source, err := run.correctHistory(ctx, pair)
	if err != nil {
		return err
	}
	target := pair.target
	common, missing := splitVersions(source, target)
	_, extra := splitVersions(target, source)
	run.updateReport(func(report *Report) {
		report.PresentVersionCount += int64(len(common))
		report.ExtraVersionCount += int64(len(extra))
	})
	for _, listed := range common {
		if err := retryTransientErrors(ctx, func() error { return run.compareVersion(ctx, listed) }); err != nil {
			return fmt.Errorf("version %s: %w", listed.id, err)
		}
		run.updateReport(func(report *Report) { report.ComparedVersionCount++ })
	}
	switch {
	case len(missing) > 0:
		return errDifferent.Errorf("the target lacks version %s, or has it with another time, size or ETag", missing[0].id)
	case len(extra) > 0:
		return errDifferent.Errorf("the source lacks %d of the target's %d versions, the newest of which is %s",
			len(extra), len(target), extra.getLatest().id)
	case !slices.Equal(source, target):
		return errDifferent.Errorf("the versions are in another order: the latest is %s in the source, and %s in the target",
			source.getLatest().id, target.getLatest().id)
	}
	if err := retryTransientErrors(ctx, func() error { return run.compareCurrentVersions(ctx, pair.key) }); err != nil {
		return err
	}
	return run.source.checkDefaultRetention(ctx, source)
}

// compareCurrentVersions compares the responses to a HEAD without a version ID.
func (run *importer) compareCurrentVersions(ctx context.Context, key string) error {
	var headers [2]http.Header
	for index, side := range [2]*bucket{run.source, run.target} {
		var err error
		headers[index], err = side.sendRequest(ctx, request{method: http.MethodHead, key: key})
		if err != nil && getStatus(err) != http.StatusNotFound {
			return err
		}
	}
	if expected, actual := trimETag(headers[0].Get("ETag")), trimETag(headers[1].Get("ETag")); expected != actual {
		return newDifferenceError("the ETag of the current version", expected, actual)
	}
	if expected, actual := headers[0].Get(versionIDHeader), headers[1].Get(versionIDHeader); expected != "" &&
		actual != "" && expected != actual {
		return newDifferenceError("the current version", expected, actual)
	}
	return nil
}

// compareVersion reads a version from both buckets. Its listings are equal.
func (run *importer) compareVersion(ctx context.Context, listed version) error {
	if listed.isDeleteMarker {
		return nil
	}
	if err := run.checkVersionACL(ctx, listed); err != nil {
		return err
	}
	var fetched [2]attributes
	var digests [2][]byte
	reads, readCtx := errgroup.WithContext(ctx)
	for index, side := range [2]*bucket{run.source, run.target} {
		reads.Go(func() (err error) {
			if fetched[index], err = side.fetchAttributes(readCtx, listed); err != nil {
				return err
			}
			digests[index], err = side.hashBytes(readCtx, listed, byteRange{size: listed.size}, sha256.New())
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if !bytes.Equal(digests[0], digests[1]) {
		return errDifferent.Errorf("the bytes differ")
	}
	if err := fetched[0].compareCopy(fetched[1]); err != nil {
		return err
	}
	return run.compareChecksums(ctx, listed, fetched[0].checksum, fetched[1].checksum)
}

// compareChecksums accepts another checksum of the copy only if the source has none that a copy can have.
func (run *importer) compareChecksums(ctx context.Context, listed version, source, copied metadata.Checksum) (err error) {
	if source == copied {
		return nil
	}
	var partSizes []int64
	if source.GetType() == metadata.CompositeChecksum && listed.needsParts() {
		if partSizes, err = run.fetchPartSizes(ctx, listed); err != nil {
			return err
		}
	}
	if !canKeepChecksum(listed, source, partSizes != nil) {
		return nil
	}
	if copied.Algorithm != source.Algorithm {
		copied.Value = ""
	}
	return newDifferenceError(payload.GetChecksumHeader(source.Algorithm), source.Value, copied.Value)
}
