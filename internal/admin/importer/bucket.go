package importer

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
)

const (
	// requestLifetime is that of the signature of a request, which is sent at once.
	requestLifetime = time.Hour
	// progressTimeout ends a request that transfers nothing for that long.
	progressTimeout = 2 * time.Minute
	maxDocumentSize = 1 << 20
)

// Location is a bucket of any S3 store.
type Location struct {
	Endpoint, Bucket     string
	AccessKey, SecretKey string
	// Region is empty to ask the store.
	Region string
}

// bucket sends the requests for versions itself, because minio-go interprets and normalizes their headers.
type bucket struct {
	name      string
	core      *minio.Core
	transport *http.Transport
}

func openBucket(location Location) (*bucket, error) {
	endpoint, err := url.Parse(location.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || len(endpoint.Path) > 1 {
		return nil, errkind.Invalid.Errorf("endpoint %q is not an http or https URL without a path", location.Endpoint)
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = transport.MaxIdleConns, progressTimeout
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(location.AccessKey, location.SecretKey, ""), Region: location.Region,
		Secure: isSecure, Transport: transport,
	})
	return &bucket{name: location.Bucket, core: core, transport: transport}, err
}

// request is an operation on a key.
type request struct {
	method, key string
	query       url.Values
	header      http.Header
	body        io.Reader
	size        int64
}

// progressReader restarts the timeout of its request with each read.
type progressReader struct {
	io.Reader
	ctx context.Context
}

func (reader progressReader) Read(buffer []byte) (int, error) {
	defer clock.RecordProgress(reader.ctx)
	return reader.Reader.Read(buffer)
}

// streamRequest passes a successful response to consume. Any other status is a minio.ErrorResponse.
func (b *bucket) streamRequest(ctx context.Context, sent request, consume func(http.Header, io.Reader) error) error {
	ctx, cancel := clock.WithProgressTimeout(ctx, progressTimeout)
	defer cancel()
	target, err := b.core.PresignHeader(ctx, sent.method, b.name, sent.key, requestLifetime, sent.query, sent.header)
	if err != nil {
		return err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, sent.method, target.String(), nil)
	if err != nil {
		return err
	}
	if sent.header != nil {
		httpRequest.Header = sent.header.Clone()
	}
	// Otherwise a proxy may decompress an object that has a Content-Encoding.
	httpRequest.Header.Set("Accept-Encoding", "identity")
	if sent.size > 0 {
		httpRequest.Body, httpRequest.ContentLength = io.NopCloser(progressReader{sent.body, ctx}), sent.size
	}
	// An http.Client would put the signed URL into its errors.
	response, err := b.transport.RoundTrip(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		failure := minio.ErrorResponse{StatusCode: response.StatusCode, Message: response.Status}
		// The response to a HEAD has no document.
		_ = xml.NewDecoder(io.LimitReader(response.Body, maxDocumentSize)).Decode(&failure)
		return fmt.Errorf("%s at %s: %w", sent.method, target.Host, failure)
	}
	return consume(response.Header, progressReader{response.Body, ctx})
}

// sendRequest decodes the response into document, unless that is nil.
func (b *bucket) sendRequest(ctx context.Context, sent request, document any) (header http.Header, err error) {
	err = b.streamRequest(ctx, sent, func(received http.Header, body io.Reader) error {
		header = received
		content, err := io.ReadAll(io.LimitReader(body, maxDocumentSize))
		if err != nil || document == nil {
			return err
		}
		return xml.Unmarshal(content, document)
	})
	return header, err
}

// version is an entry of a listing.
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

// listHistories yields the keys with prefix in ascending order. isVersioned is false only for a bucket whose store may
// lack the listing of versions.
func (b *bucket) listHistories(ctx context.Context, prefix string, isVersioned bool) iter.Seq2[history, error] {
	return func(yield func(history, error) bool) {
		var current history
		options := minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: isVersioned}
		for entry := range b.core.ListObjectsIter(ctx, b.name, options) {
			if entry.Err == nil && len(current) > 0 && entry.Key < current[0].key {
				entry.Err = fmt.Errorf("key %q follows %q", entry.Key, current[0].key)
			}
			if entry.Err != nil {
				yield(nil, fmt.Errorf("list bucket %q at %s: %w", b.name, b.core.EndpointURL().Host, entry.Err))
				return
			}
			if len(current) > 0 && entry.Key != current[0].key {
				slices.Reverse(current)
				if !yield(current, nil) {
					return
				}
				current = nil
			}
			current = append(current, newVersion(entry))
		}
		// The iterator ends without an error when ctx does, and the last key may then lack versions.
		if ctx.Err() != nil {
			yield(nil, context.Cause(ctx))
		} else if len(current) > 0 {
			slices.Reverse(current)
			yield(current, nil)
		}
	}
}

func newVersion(entry minio.ObjectInfo) version {
	listed := version{
		key: entry.Key, id: cmp.Or(metadata.VersionID(entry.VersionID), metadata.NullVersion),
		isDeleteMarker: entry.IsDeleteMarker, unixSeconds: entry.LastModified.Unix(),
	}
	if !entry.IsDeleteMarker {
		listed.etag, listed.size = trimETag(entry.ETag), entry.Size
	}
	return listed
}

// fetchHistory returns the versions of one key.
func (b *bucket) fetchHistory(ctx context.Context, key string) (history, error) {
	for listed, err := range b.listHistories(ctx, key, true) {
		if err != nil || listed[0].key == key {
			return listed, err
		}
		break
	}
	return nil, nil
}
