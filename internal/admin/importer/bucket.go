package importer

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/gateway/s3/sigv4"
)

const (
	// requestLifetime is that of the signature of a request, which is sent at once.
	requestLifetime = time.Hour
	// progressTimeout ends a request that transfers nothing for that long.
	progressTimeout = 2 * time.Minute
	// maxDocumentSize exceeds a listing of 1,000 keys of 1,024 percent-encoded bytes.
	maxDocumentSize = 16 << 20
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
	secretKey string
	// isTarget means that the store is this cluster, whose listings have S3's order and survive concurrent deletions.
	isTarget      bool
	core          *minio.Core
	transport     *http.Transport
	configuration bucketConfiguration
	// isVersityGateway is set by fetchSetting, from the Server header.
	isVersityGateway bool
	// isRestripe is set by fetchSetting. The version IDs of such a store may be the imported ones of any other.
	isRestripe bool
	// startedAt is the start of the command by the clock of a source.
	startedAt time.Time
	// markerKeys has the keys after which a listing of a source's versions has continued on another page.
	markerKeys sync.Map
	// hasMarkerOrder is true once a page has had a delete marker after a version, so the store does not group them.
	hasMarkerOrder atomic.Bool
}

func openBucket(location Location, isTarget bool) (*bucket, error) {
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
	return &bucket{
		name: location.Bucket, secretKey: location.SecretKey, isTarget: isTarget, core: core, transport: transport,
	}, err
}

// request is an operation on a key, or on the bucket if key is empty.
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
	if b.isTarget {
		if err := sigv4.ResignRequest(httpRequest, b.secretKey); err != nil {
			return err
		}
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

// sendRequest discards the body of the response.
func (b *bucket) sendRequest(ctx context.Context, sent request) (header http.Header, err error) {
	err = b.streamRequest(ctx, sent, func(received http.Header, body io.Reader) error {
		header = received
		_, err := io.Copy(io.Discard, io.LimitReader(body, maxDocumentSize))
		return err
	})
	return header, err
}

// fetchDocument passes the response to decodeDocument.
func (b *bucket) fetchDocument(ctx context.Context, sent request, rootName string, document any) error {
	return b.streamRequest(ctx, sent, func(_ http.Header, body io.Reader) error {
		return decodeDocument(body, rootName, document)
	})
}

// unexpectedRootError is the name of the root element of a response that is not the requested document.
type unexpectedRootError string

func (rootName unexpectedRootError) Error() string {
	return fmt.Sprintf("the response has the root element <%s>", string(rootName))
}

// decodeDocument fails unless the name of the root element contains rootName. Stores vary in the full name, and a
// response with status 200 can be an <Error> or the page of a proxy.
func decodeDocument(body io.Reader, rootName string, document any) error {
	content, err := io.ReadAll(io.LimitReader(body, maxDocumentSize))
	if err != nil {
		return err
	}
	var root struct{ XMLName xml.Name }
	if err = xml.Unmarshal(content, &root); err == nil && !strings.Contains(root.XMLName.Local, rootName) {
		err = unexpectedRootError(root.XMLName.Local)
	}
	if err != nil {
		return fmt.Errorf("expected a %s document: %w", rootName, err)
	}
	return xml.Unmarshal(content, document)
}
