package workload

import (
	"context"
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// listingQuery is one page of a data set's keys in one bucket, with its right answer.
type listingQuery struct {
	bucket, prefix, startAfter string
	maxKeyCount                int
	// remaining holds all objects of the data set in bucket after startAfter.
	remaining []Object
	// lastKey ends the data set. A larger data set that has been loaded has further keys, which are ignored.
	lastKey string
}

// listingIndex holds the objects of a data set by bucket, in the order of their keys.
type listingIndex struct {
	buckets         *bucketSet
	objects         map[string][]Object
	prefix, lastKey string
}

func newListingIndex(buckets *bucketSet, prefix string, objects []Object) *listingIndex {
	index := &listingIndex{buckets: buckets, objects: map[string][]Object{}, prefix: prefix}
	for _, object := range objects {
		bucket := buckets.selectBucket(object.Key)
		index.objects[bucket] = append(index.objects[bucket], object)
		index.lastKey = object.Key
	}
	return index
}

// newQuery returns the page that starts with first.
func (index *listingIndex) newQuery(first Object, maxKeyCount int) listingQuery {
	bucket := index.buckets.selectBucket(first.Key)
	objects := index.objects[bucket]
	position, _ := slices.BinarySearchFunc(objects, first.Key, func(object Object, key string) int {
		return strings.Compare(object.Key, key)
	})
	query := listingQuery{
		bucket: bucket, prefix: index.prefix, maxKeyCount: maxKeyCount,
		remaining: objects[position:], lastKey: index.lastKey,
	}
	if position > 0 {
		query.startAfter = objects[position-1].Key
	}
	return query
}

// listingPage is the part of a ListObjectsV2 response that is checked.
type listingPage struct {
	IsTruncated bool
	Contents    []listedObject
}

type listedObject struct {
	Key  string
	Size int64
}

// checkPage accepts a short page only if it is truncated, as S3 allows.
func (query listingQuery) checkPage(page listingPage) error {
	newWrongAnswer := func(format string, arguments ...any) error {
		return WrongAnswer.Errorf("listing of bucket %q after %q: "+format,
			append([]any{query.bucket, query.startAfter}, arguments...)...)
	}
	if len(page.Contents) > query.maxKeyCount {
		return newWrongAnswer("%d keys exceed max-keys %d", len(page.Contents), query.maxKeyCount)
	}
	for index, listed := range page.Contents {
		if index >= len(query.remaining) {
			if listed.Key <= query.lastKey {
				return newWrongAnswer("unexpected key %q", listed.Key)
			}
		} else if expected := query.remaining[index]; listed.Key != expected.Key || listed.Size != expected.Size {
			return newWrongAnswer("key %q has size %d, expected key %q with size %d", listed.Key, listed.Size,
				expected.Key, expected.Size)
		}
	}
	if len(page.Contents) < len(query.remaining) && !page.IsTruncated {
		return newWrongAnswer("the listing ends before key %q", query.remaining[len(page.Contents)].Key)
	}
	return nil
}

// verifyListing presigns a plain HTTP request, because the client library's call for one page takes no context.
func (client *Client) verifyListing(ctx context.Context, gateway gateway, query listingQuery) (err error) {
	ctx, _, finish := gateway.startTimeout(ctx)
	defer finish(&err)
	parameters := url.Values{
		"list-type": {"2"}, "prefix": {query.prefix}, "max-keys": {strconv.Itoa(query.maxKeyCount)},
	}
	if query.startAfter != "" {
		parameters.Set("start-after", query.startAfter)
	}
	location, err := gateway.core.PresignHeader(ctx, http.MethodGet, query.bucket, "", time.Hour, parameters, nil)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return err
	}
	response, body, err := client.readResponse(request) //nolint:bodyclose // readResponse closes it.
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		failure := minio.ErrorResponse{StatusCode: response.StatusCode}
		_ = xml.Unmarshal(body, &failure) // The status alone describes a refusal too.
		return failure
	}
	var page listingPage
	if err := xml.Unmarshal(body, &page); err != nil {
		return WrongAnswer.Errorf("cannot parse the listing of bucket %q: %v", query.bucket, err)
	}
	return query.checkPage(page)
}
