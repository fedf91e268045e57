package importer

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

const (
	lockModeHeader     = "X-Amz-Object-Lock-Mode"
	retainUntilHeader  = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader    = "X-Amz-Object-Lock-Legal-Hold"
	storageClassHeader = "X-Amz-Storage-Class"
	encryptionHeader   = "X-Amz-Server-Side-Encryption"

	// minRetention is the rest of a retention below which it could end before the copy begins.
	minRetention = time.Minute
)

var standardHeaders = []string{
	"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires",
}

func trimETag(etag string) string { return strings.Trim(etag, `"`) }

// newRead returns a read of exactly the listed version, which fails if a null version has been replaced.
func (configuration bucketConfiguration) newRead(method string, listed version) request {
	read := configuration.newSubresourceRead(listed, "")
	read.method, read.header = method, http.Header{}
	// No other version can change, and some stores compare the condition with the current one.
	if listed.id == metadata.NullVersion {
		read.header.Set("If-Match", `"`+listed.etag+`"`)
	}
	return read
}

func (configuration bucketConfiguration) newSubresourceRead(listed version, subresource string) request {
	read := request{method: http.MethodGet, key: listed.key, query: url.Values{}}
	if configuration.versioning != "" {
		read.query.Set("versionId", string(listed.id))
	}
	if subresource != "" {
		read.query.Set(subresource, "")
	}
	return read
}

// attributes are the properties of a version that an import keeps.
type attributes struct {
	// header has them as the headers of a write.
	header http.Header
	// encryption is the value of encryptionHeader.
	encryption string
}

// fetchAttributes asks for tags and locks by themselves, because S3 leaves their headers out for a key that may not
// read them.
func (b *bucket) fetchAttributes(
	ctx context.Context, configuration bucketConfiguration, listed version,
) (attributes, error) {
	received, err := b.sendRequest(ctx, configuration.newRead(http.MethodHead, listed), nil)
	fetched := attributes{header: http.Header{}, encryption: received.Get(encryptionHeader)}
	if err != nil {
		return fetched, err
	}
	for name, values := range received {
		isKeptClass := name == storageClassHeader && exchange.IsLabelledStorageClass(values[0])
		if isKeptClass || strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(standardHeaders, name) {
			fetched.header[name] = values
		}
	}
	var tagging struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	_, err = b.sendRequest(ctx, configuration.newSubresourceRead(listed, "tagging"), &tagging)
	if err != nil && !isAbsent(err) {
		return fetched, err
	}
	if len(tagging.Tags) > 0 {
		tags := url.Values{}
		for _, tag := range tagging.Tags {
			tags.Set(tag.Key, tag.Value)
		}
		fetched.header.Set("X-Amz-Tagging", tags.Encode())
	}
	if !configuration.hasLock {
		return fetched, nil
	}
	return fetched, b.fetchLocks(ctx, configuration, listed, fetched.header)
}

// fetchLocks adds the locks that still protect a version to header.
func (b *bucket) fetchLocks(
	ctx context.Context, configuration bucketConfiguration, listed version, header http.Header,
) error {
	var locks struct {
		Mode, Status    string
		RetainUntilDate time.Time
	}
	for _, subresource := range []string{"retention", "legal-hold"} {
		_, err := b.sendRequest(ctx, configuration.newSubresourceRead(listed, subresource), &locks)
		// Some stores answer 400 for a version without the lock.
		if err != nil && !isAbsent(err) && !strings.Contains(getErrorCode(err), "ObjectLockConfiguration") {
			return err
		}
	}
	if time.Until(locks.RetainUntilDate) > minRetention {
		header.Set(lockModeHeader, locks.Mode)
		header.Set(retainUntilHeader, locks.RetainUntilDate.UTC().Truncate(time.Millisecond).Format(time.RFC3339Nano))
	}
	if locks.Status == string(metadata.LegalHoldOn) {
		header.Set(legalHoldHeader, locks.Status)
	}
	return nil
}

// findDifference returns the name of a header in which a copy differs from source, or "".
func (source attributes) findDifference(copied attributes) string {
	for _, names := range []http.Header{source.header, copied.header} {
		for name := range names {
			expected := strings.Join(source.header[name], ",")
			if name == "Content-Type" {
				expected = cmp.Or(expected, exchange.DefaultContentType)
			}
			if expected != strings.Join(copied.header[name], ",") {
				return name
			}
		}
	}
	if source.encryption != "" && copied.encryption == "" {
		return encryptionHeader
	}
	return ""
}
