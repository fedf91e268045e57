package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
)

// defaultRegion is the region that S3 reports as an empty location constraint.
const defaultRegion = "us-east-1"

type createBucketRequest struct {
	XMLName xml.Name `xml:"CreateBucketConfiguration"`
	// LocationConstraint has no effect: a cluster answers for every region.
	LocationConstraint string
	Tags               []tag          `xml:"Tags>Tag"`
	Unknown            []namedElement `xml:",any"`
}

func (call *call) createBucket() error {
	document, err := call.readDocument()
	if err != nil {
		return err
	}
	var request createBucketRequest
	if len(document) > 0 {
		if err := decodeDocument(document, &request); err != nil {
			return err
		}
		if err := rejectUnknownElements(request.Unknown); err != nil {
			return err
		}
	}
	configuration := metadata.Configuration{ObjectOwnership: findOwnership(call.header.Get(ownershipHeader))}
	if configuration.Tags, err = collectTags(request.Tags, maxBucketTagCount); err != nil {
		return err
	}
	if strings.EqualFold(call.header.Get(bucketLockHeader), "true") {
		configuration.Versioning = metadata.VersioningEnabled
		configuration.ObjectLock.IsEnabled = true
	}
	hasOptions := request.LocationConstraint != "" || configuration.ObjectLock.IsEnabled || len(configuration.Tags) > 0
	err = call.backend.CreateBucket(call.ctx, call.bucket, configuration)
	if errors.Is(err, metadata.ErrBucketExists) && !hasOptions {
		// In its default region, S3 lets the owner create a bucket again.
		err = nil
	}
	if err != nil {
		return err
	}
	call.setHeader("Location", "/"+call.bucket)
	return nil
}

func (call *call) headBucket() error {
	if err := call.backend.HeadBucket(call.ctx, call.bucket); err != nil {
		return err
	}
	call.setHeader("x-amz-bucket-region", defaultRegion)
	return nil
}

func (call *call) deleteBucket() error {
	return call.writeNoContent(call.backend.DeleteBucket(call.ctx, call.bucket))
}

func (call *call) getBucketLocation() error {
	if err := call.backend.HeadBucket(call.ctx, call.bucket); err != nil {
		return err
	}
	return call.writeResult("LocationConstraint", struct{}{})
}

// writeNoContent sends a 204 response if err is nil, and returns err.
func (call *call) writeNoContent(err error) error {
	if err == nil {
		call.response.WriteHeader(http.StatusNoContent)
	}
	return err
}

type bucketEntry struct{ Name, CreationDate, BucketRegion string }

type listBucketsResult struct {
	Owner             *owner
	Buckets           struct{ Bucket []bucketEntry }
	Prefix            xmlText `xml:",omitempty"`
	ContinuationToken string  `xml:",omitempty"`
}

func (call *call) listBuckets() error {
	limit, err := call.parseCount("max-buckets", math.MaxInt)
	if err != nil {
		return err
	} else if limit == 0 {
		return apierror.InvalidArgument.Errorf("max-buckets must be at least 1")
	}
	after, err := decodeContinuationToken(call.query.Get("continuation-token"))
	if err != nil {
		return err
	}
	if err := call.acquireDecodedMemory(chargePerListedEntry * maxPageSize); err != nil {
		return err
	}
	buckets, err := call.backend.ListBuckets(call.ctx)
	if err != nil {
		return err
	}
	prefix := call.query.Get("prefix")
	// A cluster answers for every region, so bucket-region excludes nothing.
	region := cmp.Or(call.query.Get("bucket-region"), defaultRegion)
	buckets = slices.SortedFunc(slices.Values(buckets), func(left, right object.BucketInfo) int { return strings.Compare(left.Name, right.Name) })
	buckets = slices.DeleteFunc(buckets, func(bucket object.BucketInfo) bool {
		return bucket.Name <= after || !strings.HasPrefix(bucket.Name, prefix) || call.caller.Grants.GetAnyRights(bucket.Name) == 0
	})
	result := listBucketsResult{Owner: call.getOwner(), Prefix: xmlText(prefix)}
	if len(buckets) > limit {
		buckets, result.ContinuationToken = buckets[:limit], encodeContinuationToken(buckets[limit-1].Name)
	}
	for _, bucket := range buckets {
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucketEntry{bucket.Name, formatTimestamp(bucket.CreatedAt), region})
	}
	return call.writeResult("ListAllMyBucketsResult", result)
}
