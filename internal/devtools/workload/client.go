package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"restripe/internal/rpc"
)

const (
	// The user metadata of an object describes its content, so that a reader can verify any range of it.
	versionHeader = "X-Amz-Meta-Workload-Version"
	sizeHeader    = "X-Amz-Meta-Workload-Size"

	// Objects above multipartThreshold are uploaded in parts of partSize.
	multipartThreshold = 24 << 20
	partSize           = 12 << 20
	maxPartCount       = 10_000
	// An upload has one more part in flight for each bytesPerConcurrentPart of its object.
	bytesPerConcurrentPart = 128 << 20
	maxConcurrentPartCount = 8

	defaultRequestTimeout = time.Minute
	// timeoutByteCount is the length of a response body after which the timeout of its request restarts.
	timeoutByteCount       = 16 << 20
	maxIdleConnectionCount = 4096
)

// PayloadSigning selects which uploads carry SHA-256 signatures of their content.
type PayloadSigning int

// The zero PayloadSigning covers both forms: it signs the objects whose version is even.
const (
	SignEvenVersions PayloadSigning = iota
	SignNoPayload
	SignEveryPayload
)

// Target is a bucket and the gateways that serve it.
type Target struct {
	// Endpoints are URLs such as http://127.0.0.1:9000.
	Endpoints            []string
	AccessKey, SecretKey string
	Bucket               string
	// BucketCount, if it is above 1, spreads the keys unequally over Bucket, Bucket-2, Bucket-3 and so on.
	BucketCount int
	// CAFile, if set, holds the only authorities that HTTPS endpoints may use.
	CAFile string
	// Region is us-east-1 by default.
	Region string
	// RequestTimeout limits each HTTP request, and each further 16 MiB of a response. The default is one minute.
	RequestTimeout time.Duration
	PayloadSigning PayloadSigning
	// Dialer opens the connections. The default is the operating system's TCP.
	Dialer rpc.Dialer
}

// Client sends each request once, without retries, to one of several gateways.
type Client struct {
	gateways  []gateway
	transport *http.Transport
}

type gateway struct {
	endpoint string
	// bucket is the first of buckets.
	bucket  string
	buckets *bucketSet
	core    *minio.Core
	timeout time.Duration
	signing PayloadSigning
}

// NewClient returns a client of target. It does not connect.
func NewClient(target Target) (*Client, error) {
	if len(target.Endpoints) == 0 {
		return nil, fmt.Errorf("the target of bucket %q has no endpoints", target.Bucket)
	}
	timeout := cmp.Or(target.RequestTimeout, defaultRequestTimeout)
	tlsConfig, err := loadTLSConfig(target.CAFile)
	if err != nil {
		return nil, err
	}
	client := &Client{transport: &http.Transport{
		TLSClientConfig: tlsConfig,
		// The dial fails before the request does, which proves that the request was not sent.
		DialContext:         newDialFunction(cmp.Or[rpc.Dialer](target.Dialer, &net.Dialer{Timeout: timeout / 2})),
		MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: 10 * time.Second, DisableCompression: true,
	}}
	buckets := newBucketSet(target.Bucket, target.BucketCount)
	for _, endpoint := range target.Endpoints {
		location, err := url.Parse(endpoint)
		if err != nil || (location.Scheme != "http" && location.Scheme != "https") ||
			strings.Trim(location.Path, "/") != "" {
			return nil, fmt.Errorf("invalid endpoint %q: expected a URL without a path, such as http://127.0.0.1:9000",
				endpoint)
		}
		core, err := minio.NewCore(location.Host, &minio.Options{
			Creds:        credentials.NewStaticV4(target.AccessKey, target.SecretKey, ""),
			Secure:       location.Scheme == "https",
			Transport:    client.transport,
			Region:       cmp.Or(target.Region, "us-east-1"),
			BucketLookup: minio.BucketLookupPath,
			MaxRetries:   1, // This is the number of attempts.
		})
		if err != nil {
			return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
		}
		client.gateways = append(client.gateways, gateway{
			endpoint: endpoint, bucket: target.Bucket, buckets: buckets, core: core, timeout: timeout,
			signing: target.PayloadSigning,
		})
	}
	return client, nil
}

// Close closes the idle connections.
func (client *Client) Close() {
	client.transport.CloseIdleConnections()
}

// CreateBucket creates the target's bucket.
func (client *Client) CreateBucket(ctx context.Context) error {
	gateway := client.gateways[0]
	if err := gateway.core.MakeBucket(ctx, gateway.bucket, minio.MakeBucketOptions{}); err != nil {
		return fmt.Errorf("create bucket %q through %s: %w", gateway.bucket, gateway.endpoint, err)
	}
	return nil
}

// startTimeout returns a context that ends after the request timeout, and a function that restarts that timeout.
// finish replaces the context.Canceled that the client library returns for some requests that have timed out.
func (gateway gateway) startTimeout(
	ctx context.Context,
) (timeoutContext context.Context, restartTimeout func(), finish func(requestErr *error)) {
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	timer := time.AfterFunc(gateway.timeout, func() { cancelWithCause(context.DeadlineExceeded) })
	return ctx, func() { timer.Reset(gateway.timeout) }, func(requestErr *error) {
		timer.Stop()
		if errors.Is(*requestErr, context.Canceled) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
			*requestErr = context.DeadlineExceeded
		}
		cancelWithCause(nil)
	}
}

func (gateway gateway) putObject(ctx context.Context, object Object) (err error) {
	ctx, restartTimeout, finish := gateway.startTimeout(ctx)
	defer finish(&err)
	options := minio.PutObjectOptions{
		UserMetadata: map[string]string{
			versionHeader: strconv.FormatUint(object.Version, 10),
			sizeHeader:    strconv.FormatInt(object.Size, 10),
		},
		DisableContentSha256: gateway.signing == SignNoPayload ||
			(gateway.signing == SignEvenVersions && object.Version%2 == 1),
	}
	if object.Pattern != RandomPattern {
		options.UserMetadata[patternHeader] = string(object.Pattern)
	}
	if object.Size > multipartThreshold {
		return gateway.putMultipartObject(ctx, object, options, restartTimeout)
	}
	bucket := gateway.buckets.selectBucket(object.Key)
	_, err = gateway.core.PutObject(ctx, bucket, object.Key, object.NewReader(Range{0, object.Size}), object.Size,
		"", "", options)
	return err
}

// putMultipartObject does not abort a failed upload, so that a fault run also covers abandoned uploads.
func (gateway gateway) putMultipartObject(
	ctx context.Context, object Object, options minio.PutObjectOptions, restartTimeout func(),
) error {
	bucket := gateway.buckets.selectBucket(object.Key)
	uploadID, err := gateway.core.NewMultipartUpload(ctx, bucket, object.Key, options)
	if err != nil {
		return err
	}
	partLength := max(partSize, object.Size/maxPartCount+1)
	parts := make([]minio.CompletePart, (object.Size+partLength-1)/partLength)
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(int(min(1+object.Size/bytesPerConcurrentPart, maxConcurrentPartCount)))
	for index := range parts {
		uploads.Go(func() error {
			partContext, cancel := context.WithTimeout(uploadContext, gateway.timeout)
			defer cancel()
			offset := int64(index) * partLength
			partRange := Range{offset, min(partLength, object.Size-offset)}
			part, err := gateway.core.PutObjectPart(partContext, bucket, object.Key, uploadID, index+1,
				object.NewReader(partRange), partRange.Length, minio.PutObjectPartOptions{
					DisableContentSha256: options.DisableContentSha256,
				})
			parts[index] = minio.CompletePart{PartNumber: index + 1, ETag: part.ETag}
			restartTimeout()
			return err
		})
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	_, err = gateway.core.CompleteMultipartUpload(ctx, bucket, object.Key, uploadID, parts, minio.PutObjectOptions{})
	return err
}

func (gateway gateway) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, gateway.timeout)
	defer cancel()
	return gateway.core.RemoveObject(ctx, gateway.buckets.selectBucket(key), key, minio.RemoveObjectOptions{})
}

// readResult is a verified response to a GET.
type readResult struct {
	// object has version 0 if the key does not exist, or if isRangeInvalid.
	object Object
	// isRangeInvalid means that the object exists and ends at or before the offset of the range.
	isRangeInvalid bool
	// responseTime is the arrival of the last byte, or of the first byte of a body above 1 MiB.
	responseTime time.Time
}

// getObject reads byteRange of key, or the whole object if byteRange is the zero Range, and verifies the bytes
// against the version that the response names.
func (gateway gateway) getObject(ctx context.Context, key string, byteRange Range) (_ readResult, err error) {
	ctx, restartTimeout, finish := gateway.startTimeout(ctx)
	defer finish(&err)
	var options minio.GetObjectOptions
	if byteRange != (Range{}) {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", byteRange.Offset, byteRange.Offset+byteRange.Length-1))
	}
	body, _, header, err := gateway.core.GetObject(ctx, gateway.buckets.selectBucket(key), key, options)
	result := readResult{responseTime: time.Now()}
	if err != nil {
		code := minio.ToErrorResponse(err).Code
		result.isRangeInvalid = code == minio.InvalidRange && byteRange != (Range{})
		if code == minio.NoSuchKey || result.isRangeInvalid {
			err = nil
		}
		return result, err
	}
	defer body.Close()
	if result.object, err = parseObjectHeader(key, header); err != nil {
		return result, err
	}
	if byteRange == (Range{}) {
		byteRange.Length = result.object.Size
	} else if byteRange.Offset >= result.object.Size {
		return result, WrongAnswer.Errorf("object %+v: range %+v is beyond the end but was accepted",
			result.object, byteRange)
	}
	byteRange.Length = min(byteRange.Length, result.object.Size-byteRange.Offset)
	progress := &progressReader{reader: body, restartTimeout: restartTimeout}
	err = result.object.VerifyContent(progress, byteRange)
	result.responseTime = progress.firstReadTime
	if byteRange.Length <= 1<<20 {
		result.responseTime = time.Now()
	}
	return result, err
}

// progressReader records when the first read returned, and calls restartTimeout after every timeoutByteCount bytes.
type progressReader struct {
	reader         io.Reader
	restartTimeout func()
	byteCount      int
	firstReadTime  time.Time
}

func (progress *progressReader) Read(buffer []byte) (int, error) {
	count, err := progress.reader.Read(buffer)
	if progress.firstReadTime.IsZero() {
		progress.firstReadTime = time.Now()
	}
	if progress.byteCount += count; progress.byteCount >= timeoutByteCount {
		progress.byteCount = 0
		progress.restartTimeout()
	}
	return count, err
}

func parseObjectHeader(key string, header http.Header) (Object, error) {
	version, versionErr := strconv.ParseUint(header.Get(versionHeader), 10, 64)
	size, sizeErr := strconv.ParseInt(header.Get(sizeHeader), 10, 64)
	if versionErr != nil || sizeErr != nil || version == 0 {
		return Object{}, WrongAnswer.Errorf("key %q: invalid user metadata: version %q, size %q", key,
			header.Get(versionHeader), header.Get(sizeHeader))
	}
	return Object{Key: key, Version: version, Size: size, Pattern: Pattern(header.Get(patternHeader))}, nil
}

func (gateway gateway) verifyWholeObject(ctx context.Context, expected Object) error {
	_, err := gateway.verifyObject(ctx, expected, Range{})
	return err
}

// verifyObject is getObject for an object that is known to be the current version of its key. Version 0 expects
// that the key does not exist.
func (gateway gateway) verifyObject(ctx context.Context, expected Object, byteRange Range) (readResult, error) {
	result, err := gateway.getObject(ctx, expected.Key, byteRange)
	if err == nil && (result.object.Version != expected.Version || result.object.Size != expected.Size) {
		err = WrongAnswer.Errorf("object %+v, range %+v: the response has version %d (0 is absent) and size %d",
			expected, byteRange, result.object.Version, result.object.Size)
	}
	return result, err
}
