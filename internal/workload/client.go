package workload

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// The user metadata of an object describes its content, so that a reader can verify any range of it.
	versionHeader = "X-Amz-Meta-Workload-Version"
	sizeHeader    = "X-Amz-Meta-Workload-Size"

	// Objects above multipartThreshold are uploaded in parts of partSize.
	multipartThreshold = 24 << 20
	partSize           = 12 << 20

	requestTimeout = time.Minute
)

// Target is a bucket and the gateways that serve it.
type Target struct {
	// Endpoints are URLs such as http://127.0.0.1:9000.
	Endpoints            []string
	AccessKey, SecretKey string
	Bucket               string
}

// Client sends each request once, without retries, to one of several gateways.
type Client struct {
	gateways  []gateway
	transport *http.Transport
}

type gateway struct {
	endpoint string
	bucket   string
	core     *minio.Core
}

// NewClient returns a client of target. It does not connect.
func NewClient(target Target) (*Client, error) {
	if len(target.Endpoints) == 0 {
		return nil, fmt.Errorf("the target of bucket %q has no endpoints", target.Bucket)
	}
	client := &Client{transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 10 * time.Second, DisableCompression: true}}
	for _, endpoint := range target.Endpoints {
		location, err := url.Parse(endpoint)
		if err != nil {
			return nil, err
		}
		core, err := minio.NewCore(location.Host, &minio.Options{
			Creds:        credentials.NewStaticV4(target.AccessKey, target.SecretKey, ""),
			Secure:       location.Scheme == "https",
			Transport:    client.transport,
			Region:       "us-east-1",
			BucketLookup: minio.BucketLookupPath,
			MaxRetries:   1, // This is the number of attempts.
		})
		if err != nil {
			return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
		}
		client.gateways = append(client.gateways, gateway{endpoint: endpoint, bucket: target.Bucket, core: core})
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

func (gateway gateway) putObject(ctx context.Context, object Object) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	options := minio.PutObjectOptions{
		UserMetadata: map[string]string{
			versionHeader: strconv.FormatUint(object.Version, 10),
			sizeHeader:    strconv.FormatInt(object.Size, 10),
		},
		// Versions alternate between signed chunks and an unsigned payload.
		DisableContentSha256: object.Version%2 == 1,
	}
	if object.Size > multipartThreshold {
		return gateway.putMultipartObject(ctx, object, options)
	}
	_, err := gateway.core.PutObject(ctx, gateway.bucket, object.Key, object.NewReader(Range{0, object.Size}), object.Size, "", "", options)
	return err
}

// putMultipartObject does not abort a failed upload, so that a fault run also covers abandoned uploads.
func (gateway gateway) putMultipartObject(ctx context.Context, object Object, options minio.PutObjectOptions) error {
	uploadID, err := gateway.core.NewMultipartUpload(ctx, gateway.bucket, object.Key, options)
	if err != nil {
		return err
	}
	var parts []minio.CompletePart
	for offset := int64(0); offset < object.Size; offset += partSize {
		partRange := Range{offset, min(partSize, object.Size-offset)}
		part, err := gateway.core.PutObjectPart(ctx, gateway.bucket, object.Key, uploadID, len(parts)+1,
			object.NewReader(partRange), partRange.Length, minio.PutObjectPartOptions{DisableContentSha256: options.DisableContentSha256})
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: part.ETag})
	}
	_, err = gateway.core.CompleteMultipartUpload(ctx, gateway.bucket, object.Key, uploadID, parts, minio.PutObjectOptions{})
	return err
}

func (gateway gateway) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return gateway.core.RemoveObject(ctx, gateway.bucket, key, minio.RemoveObjectOptions{})
}

// readResult is a verified response to a GET.
type readResult struct {
	// object has version 0 if the key does not exist, or if isRangeInvalid.
	object Object
	// isRangeInvalid means that the object exists and ends at or before the offset of the range.
	isRangeInvalid bool
	// responseTime is the arrival of the last byte, or of the header for a body above 1 MiB.
	responseTime time.Time
}

// getObject reads byteRange of key, or the whole object if byteRange is the zero Range, and verifies the bytes
// against the version that the response names.
func (gateway gateway) getObject(ctx context.Context, key string, byteRange Range) (readResult, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if byteRange != (Range{}) {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", byteRange.Offset, byteRange.Offset+byteRange.Length-1))
	}
	body, _, header, err := gateway.core.GetObject(ctx, gateway.bucket, key, options)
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
		return result, WrongAnswer.Errorf("object %+v: range %+v is beyond the end but was accepted", result.object, byteRange)
	}
	byteRange.Length = min(byteRange.Length, result.object.Size-byteRange.Offset)
	err = result.object.VerifyContent(body, byteRange)
	if byteRange.Length <= 1<<20 {
		result.responseTime = time.Now()
	}
	return result, err
}

func parseObjectHeader(key string, header http.Header) (Object, error) {
	version, versionErr := strconv.ParseUint(header.Get(versionHeader), 10, 64)
	size, sizeErr := strconv.ParseInt(header.Get(sizeHeader), 10, 64)
	if versionErr != nil || sizeErr != nil || version == 0 {
		return Object{}, WrongAnswer.Errorf("key %q: invalid user metadata: version %q, size %q", key, header.Get(versionHeader), header.Get(sizeHeader))
	}
	return Object{Key: key, Version: version, Size: size}, nil
}

// verifyObject is getObject for an object that is known to be the current version of its key.
func (gateway gateway) verifyObject(ctx context.Context, expected Object, byteRange Range) (readResult, error) {
	result, err := gateway.getObject(ctx, expected.Key, byteRange)
	if err == nil && result.object != expected {
		err = WrongAnswer.Errorf("object %+v, range %+v: the response has version %d (0 is absent) and size %d",
			expected, byteRange, result.object.Version, result.object.Size)
	}
	return result, err
}
