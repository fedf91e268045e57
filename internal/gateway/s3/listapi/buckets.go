package listapi

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/xmldoc"
)

type bucketEntry struct{ Name, CreationDate, BucketRegion string }

type listBucketsResult struct {
	Owner             *exchange.Owner
	Buckets           struct{ Bucket []bucketEntry }
	Prefix            xmldoc.Text `xml:",omitempty"`
	ContinuationToken string      `xml:",omitempty"`
}

// ListBuckets serves the S3 operation of that name.
func (handler Handler) ListBuckets(request *exchange.Request, response *exchange.Response) error {
	limit, err := request.ParseCount("max-buckets", math.MaxInt)
	if err != nil {
		return err
	} else if limit == 0 {
		return apierror.InvalidArgument.Errorf("max-buckets must be at least 1")
	}
	after, err := decodeContinuationToken(request.Query.Get("continuation-token"))
	if err != nil {
		return err
	}
	if err := request.AcquireListingMemory(exchange.MaxPageSize); err != nil {
		return err
	}
	buckets, err := handler.backend.ListBuckets(request.Context)
	if err != nil {
		return err
	}
	prefix := request.Query.Get("prefix")
	// A cluster answers for every region, so bucket-region excludes nothing.
	region := cmp.Or(request.Query.Get("bucket-region"), exchange.DefaultRegion)
	buckets = slices.SortedFunc(
		slices.Values(buckets), func(left, right object.BucketInfo) int { return strings.Compare(left.Name, right.Name) })
	result := listBucketsResult{Owner: request.GetOwner(), Prefix: xmldoc.Text(prefix)}
	grants := request.Caller.GetKey().Grants
	for _, bucket := range buckets {
		if bucket.Name <= after || !strings.HasPrefix(bucket.Name, prefix) || grants.GetAnyRights(bucket.Name) == 0 {
			continue
		}
		if len(result.Buckets.Bucket) == limit {
			result.ContinuationToken = encodeContinuationToken(result.Buckets.Bucket[limit-1].Name)
			break
		}
		result.Buckets.Bucket = append(
			result.Buckets.Bucket, bucketEntry{bucket.Name, xmldoc.FormatTimestamp(bucket.CreatedAt), region})
	}
	return response.WriteResult("ListAllMyBucketsResult", result)
}
