package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/payload"
	"restripe/internal/metadata"
)

const (
	storageClassHeader = "X-Amz-Storage-Class"
	encryptionHeader   = "X-Amz-Server-Side-Encryption"
	// redirectHeader is not stored by the cluster, which serves no websites. --verify reports its absence.
	redirectHeader = "X-Amz-Website-Redirect-Location"

	aesAlgorithm, kmsAlgorithm = "AES256", "aws:kms"
)

var standardHeaders = []string{
	"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires",
	redirectHeader,
}

// convertAlgorithm returns the cluster's equivalent of a store's encryption algorithm, which is empty without one.
// SSE-KMS must remain, because it tells clients that an ETag is no MD5 digest.
func convertAlgorithm(algorithm string) string {
	switch {
	case algorithm == "":
		return ""
	case strings.HasPrefix(algorithm, kmsAlgorithm):
		return kmsAlgorithm
	}
	return aesAlgorithm
}

// attributes are the properties of a version that an import keeps.
type attributes struct {
	// header has the stored headers, the storage class and the tags as the headers of a write.
	header http.Header
	// encryption is a result of convertAlgorithm.
	encryption string
	checksum   metadata.Checksum
	locks      versionLocks
}

// fetchAttributes asks for tags and locks by themselves, because S3 leaves their headers out for a key that may not
// read them.
func (b *bucket) fetchAttributes(ctx context.Context, listed version) (fetched attributes, err error) {
	head := b.newRead(http.MethodHead, listed)
	head.header.Set("X-Amz-Checksum-Mode", "ENABLED")
	received, err := b.sendRequest(ctx, head)
	if err != nil {
		return fetched, err
	}
	if err := b.checkIdentity(listed, received); err != nil {
		return fetched, err
	}
	// An overwrite with the same bytes in this second could change the headers, and no later listing would show it.
	if !b.isTarget && listed.id == metadata.NullVersion && hasTime(received, "Date", listed.unixSeconds) {
		return fetched, errors.New("the source's clock has not passed the second of the null version's date")
	}
	fetched.header, fetched.encryption = selectStoredHeaders(received), convertAlgorithm(received.Get(encryptionHeader))
	// No checksum is kept of several, or if its value does not have the form of its declared type.
	sum, err := payload.ParseChecksumHeader(received)
	declared := received.Get(exchange.ChecksumTypeHeader)
	if err == nil && (declared == "" || declared == string(sum.GetType())) {
		fetched.checksum = sum
	}
	tags, err := b.fetchTags(ctx, listed)
	if err != nil {
		return fetched, fmt.Errorf("read the tags: %w", err)
	}
	if tagCount, _ := strconv.Atoi(received.Get("X-Amz-Tagging-Count")); tagCount > len(tags) {
		return fetched, fmt.Errorf("the store counts %d tags, but returns %d", tagCount, len(tags))
	}
	if len(tags) > 0 {
		fetched.header.Set(exchange.TaggingHeader, tags.Encode())
	}
	fetched.locks, err = b.fetchLocks(ctx, listed)
	return fetched, err
}

func selectStoredHeaders(received http.Header) http.Header {
	stored := http.Header{}
	for name, values := range received {
		isKeptClass := name == storageClassHeader && exchange.IsLabelledStorageClass(values[0])
		if isKeptClass || strings.HasPrefix(name, "X-Amz-Meta-") || slices.Contains(standardHeaders, name) {
			stored.Set(name, strings.Join(values, ","))
		}
	}
	if encoding := stored.Get("Content-Encoding"); encoding != "" {
		stored.Set("Content-Encoding", exchange.RemoveTransportEncoding(encoding))
	}
	stored.Set("Content-Type", cmp.Or(stored.Get("Content-Type"), exchange.DefaultContentType))
	return stored
}

// fetchSubresource leaves document unchanged if listed or its store lacks the subresource.
func (b *bucket) fetchSubresource(ctx context.Context, listed version, subresource, rootName string, document any) error {
	err := b.streamRequest(ctx, b.newSubresourceRead(listed, subresource), func(received http.Header, body io.Reader) error {
		// Such a store may ignore the parameter, and send the object.
		if trimETag(received.Get("ETag")) == listed.etag &&
			received.Get("Content-Length") == strconv.FormatInt(listed.size, 10) {
			return nil
		}
		return decodeDocument(body, rootName, document)
	})
	if isAbsent(err) {
		return nil
	}
	return err
}

func (b *bucket) fetchTags(ctx context.Context, listed version) (url.Values, error) {
	var tagging struct {
		Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	if err := b.fetchSubresource(ctx, listed, "tagging", "Tagging", &tagging); err != nil {
		return nil, err
	}
	tags := url.Values{}
	for _, tag := range tagging.Tags {
		tags.Set(tag.Key, tag.Value)
	}
	return tags, nil
}

// newWriteHeader returns the headers of the PutObject or CreateMultipartUpload of a copy, without the checksum.
func (source attributes) newWriteHeader() http.Header {
	header := source.header.Clone()
	header.Del(redirectHeader)
	if source.encryption != "" {
		header.Set(encryptionHeader, source.encryption)
	}
	source.locks.setHeaders(header)
	return header
}

// compareCopy fails if copied differs from source.
func (source attributes) compareCopy(copied attributes) error {
	for _, names := range []http.Header{source.header, copied.header} {
		for name := range names {
			if expected, actual := source.header.Get(name), copied.header.Get(name); expected != actual {
				return newDifferenceError(name, expected, actual)
			}
		}
	}
	// The target's default may encrypt more.
	if source.encryption != "" && copied.encryption == "" ||
		source.encryption == kmsAlgorithm && copied.encryption != kmsAlgorithm {
		return newDifferenceError(encryptionHeader, source.encryption, copied.encryption)
	}
	return source.locks.compareCopy(copied.locks)
}

func newDifferenceError(name, source, target string) error {
	return errDifferent.Errorf("%s is %q in the source, and %q in the target", name, source, target)
}
