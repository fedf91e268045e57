package importer

import (
	"context"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/metadata"
)

const versionIDHeader = "X-Amz-Version-Id"

func trimETag(etag string) string { return strings.Trim(etag, `"`) }

// newRead returns a request for listed. A null version may have been replaced, which checkIdentity detects. If-Match
// cannot, because some stores compare it with the current version.
func (b *bucket) newRead(method string, listed version) request {
	read := request{method: method, key: listed.key, query: url.Values{}, header: http.Header{}}
	if b.configuration.versioning != "" {
		read.query.Set("versionId", string(listed.id))
	}
	return read
}

func (b *bucket) newSubresourceRead(listed version, subresource string) request {
	read := b.newRead(http.MethodGet, listed)
	read.query.Set(subresource, "")
	return read
}

// checkIdentity fails if the header of a response describes another version than listed.
func (b *bucket) checkIdentity(listed version, header http.Header) error {
	if id := header.Get(versionIDHeader); b.configuration.versioning != "" && id != "" && id != string(listed.id) {
		return errDifferent.Errorf("a read returns version %s, expected %s", id, listed.id)
	}
	if etag := trimETag(header.Get("ETag")); listed.id == metadata.NullVersion && etag != listed.etag {
		return errDifferent.Errorf("a read returns ETag %q, but the listing had %q", etag, listed.etag)
	}
	return nil
}

// correctHistory returns pair.source with the dates of its copies, and with the ETag that a read of its null version
// returns. For that version, the ListObjectVersions of SeaweedFS has an ETag of the stored chunks instead.
func (run *importer) correctHistory(ctx context.Context, pair keyPair) (history, error) {
	source := pair.source.adoptCopiedDates(pair.target)
	index := slices.IndexFunc(source, func(listed version) bool {
		return listed.id == metadata.NullVersion && !listed.isDeleteMarker
	})
	if index < 0 || run.source.configuration.versioning == "" || slices.Contains(pair.target, source[index]) {
		return source, nil
	}
	listed := &source[index]
	var header http.Header
	err := retryTransientErrors(ctx, func() (err error) {
		header, err = run.source.sendRequest(ctx, run.source.newRead(http.MethodHead, *listed))
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("version %s: %w", listed.id, err)
	}
	// Another date or size means an overwrite since the listing, which checkIdentity reports.
	if hasTime(header, "Last-Modified", listed.unixSeconds) && header.Get("Content-Length") == strconv.FormatInt(listed.size, 10) {
		listed.etag = trimETag(header.Get("ETag"))
	}
	return source, nil
}

func hasTime(header http.Header, name string, unixSeconds int64) bool {
	parsed, err := http.ParseTime(header.Get(name))
	return err == nil && parsed.Unix() == unixSeconds
}

type byteRange struct{ offset, size int64 }

// readBytes passes the selected bytes of listed to consume.
func (b *bucket) readBytes(ctx context.Context, listed version, selected byteRange, consume func(io.Reader) error) error {
	read := b.newRead(http.MethodGet, listed)
	if selected.size != listed.size {
		// No Range selects an empty part.
		if selected.size == 0 {
			return consume(http.NoBody)
		}
		read.header.Set("Range", fmt.Sprintf("bytes=%d-%d", selected.offset, selected.offset+selected.size-1))
	}
	return b.streamRequest(ctx, read, func(received http.Header, body io.Reader) error {
		if err := b.checkIdentity(listed, received); err != nil {
			return err
		}
		if length := received.Get("Content-Length"); length != "" && length != strconv.FormatInt(selected.size, 10) {
			return errDifferent.Errorf("a read of %d bytes returns %s", selected.size, length)
		}
		return consume(body)
	})
}

// hashBytes returns the digest of the selected bytes of listed.
func (b *bucket) hashBytes(ctx context.Context, listed version, selected byteRange, digest hash.Hash) ([]byte, error) {
	err := b.readBytes(ctx, listed, selected, func(body io.Reader) error {
		byteCount, err := io.Copy(digest, body)
		if err == nil && byteCount != selected.size {
			err = fmt.Errorf("a read of %d bytes returns %d", selected.size, byteCount)
		}
		return err
	})
	return digest.Sum(nil), err
}
