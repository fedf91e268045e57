package listapi

import (
	"context"
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/sigv4"
	"restripe/internal/gateway/s3/xmldoc"
	"restripe/internal/metadata"
)

// continuationTokenVersion is the format number of a token. The last listed name follows in base64url.
const continuationTokenVersion = "1"

func encodeContinuationToken(after string) string {
	return continuationTokenVersion + base64.RawURLEncoding.EncodeToString([]byte(after))
}

// decodeContinuationToken maps the empty token to the start of the listing.
func decodeContinuationToken(token string) (after string, err error) {
	encoded, isKnownVersion := strings.CutPrefix(token, continuationTokenVersion)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if token != "" && (!isKnownVersion || err != nil || !utf8.Valid(decoded)) {
		return "", apierror.InvalidArgument.Errorf(
			"continuation-token %q is not a token of format %s", token, continuationTokenVersion)
	}
	return string(decoded), nil
}

// listing is one page of objects or uploads.
type listing struct {
	query        metadata.ListQuery
	page         metadata.ListPage
	encodingType string
}

type listFunction func(ctx context.Context, bucket string, query metadata.ListQuery) (metadata.ListPage, error)

// fetchListing completes query, which holds the start position, from the parameters that all listings share.
func (handler Handler) fetchListing(
	request *exchange.Request, list listFunction, query metadata.ListQuery, limitParameter string,
) (result listing, err error) {
	query.Prefix, query.Delimiter = request.Query.Get("prefix"), request.Query.Get("delimiter")
	if query.Limit, err = request.ParsePageSize(limitParameter); err != nil {
		return result, err
	}
	result = listing{query: query, encodingType: request.Query.Get("encoding-type")}
	if result.encodingType != "" && result.encodingType != "url" {
		return result, apierror.InvalidArgument.Errorf(
			`encoding-type is %q, but the only valid value is "url"`, result.encodingType)
	}
	if query.Limit == 0 {
		return result, handler.backend.HeadBucket(request.Context, request.Bucket)
	}
	if err := request.AcquireListingMemory(query.Limit); err != nil {
		return result, err
	}
	result.page, err = list(request.Context, request.Bucket, query)
	return result, err
}

func (listing listing) encodeKey(key string) xmldoc.Text {
	if listing.encodingType != "" {
		return xmldoc.Text(sigv4.EncodePath(key))
	}
	return xmldoc.Text(key)
}

// getNextMarker returns the last entry of a truncated page.
func (listing listing) getNextMarker() (marker metadata.ListEntry, exists bool) {
	if entries := listing.page.Entries; listing.page.IsTruncated && len(entries) > 0 {
		return entries[len(entries)-1], true
	}
	return metadata.ListEntry{}, false
}

type commonPrefix struct{ Prefix xmldoc.Text }

// listingFields are the elements that all listing results share.
type listingFields struct {
	Prefix         xmldoc.Text
	Delimiter      xmldoc.Text `xml:",omitempty"`
	EncodingType   string      `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []commonPrefix
}

// splitEntries returns the shared elements, and the entries that are not common prefixes.
func (listing listing) splitEntries() (fields listingFields, entries []metadata.ListEntry) {
	fields = listingFields{
		Prefix: listing.encodeKey(listing.query.Prefix), Delimiter: listing.encodeKey(listing.query.Delimiter),
		EncodingType: listing.encodingType, IsTruncated: listing.page.IsTruncated,
	}
	for _, entry := range listing.page.Entries {
		if entry.IsPrefix {
			fields.CommonPrefixes = append(fields.CommonPrefixes, commonPrefix{listing.encodeKey(entry.Key)})
		} else {
			entries = append(entries, entry)
		}
	}
	return fields, entries
}

type objectEntry struct {
	Key          xmldoc.Text
	LastModified string
	ETag         xmldoc.Text
	Size         int64
	Owner        *exchange.Owner
	StorageClass string
}

type listObjectsResult struct {
	Name    string
	MaxKeys int
	listingFields
	Contents []objectEntry
}

// buildObjectsResult omits the Owner elements if objectOwner is nil.
func (listing listing) buildObjectsResult(bucket string, objectOwner *exchange.Owner) listObjectsResult {
	fields, entries := listing.splitEntries()
	result := listObjectsResult{Name: bucket, MaxKeys: listing.query.Limit, listingFields: fields}
	for _, entry := range entries {
		result.Contents = append(result.Contents, objectEntry{
			Key: listing.encodeKey(entry.Key), LastModified: xmldoc.FormatTimestamp(entry.ModifiedAt),
			ETag: exchange.FormatETagElement(entry.ETag),
			Size: entry.Size, Owner: objectOwner, StorageClass: exchange.FormatStorageClass(entry.StorageClass),
		})
	}
	return result
}

type listObjectsV1Result struct {
	listObjectsResult
	Marker     xmldoc.Text
	NextMarker xmldoc.Text `xml:",omitempty"`
}

// ListObjects serves the S3 operation of that name.
func (handler Handler) ListObjects(request *exchange.Request, response *exchange.Response) error {
	listing, err := handler.fetchListing(
		request, handler.backend.ListObjects, metadata.ListQuery{After: request.Query.Get("marker")}, "max-keys")
	if err != nil {
		return err
	}
	nextMarker, _ := listing.getNextMarker()
	return response.WriteResult("ListBucketResult", listObjectsV1Result{
		listObjectsResult: listing.buildObjectsResult(request.Bucket, request.GetOwner()),
		Marker:            listing.encodeKey(listing.query.After), NextMarker: listing.encodeKey(nextMarker.Key),
	})
}

type listObjectsV2Result struct {
	listObjectsResult
	KeyCount              int
	StartAfter            xmldoc.Text `xml:",omitempty"`
	ContinuationToken     *string
	NextContinuationToken string `xml:",omitempty"`
}

// ListObjectsV2 serves the S3 operation of that name.
func (handler Handler) ListObjectsV2(request *exchange.Request, response *exchange.Response) (err error) {
	if listType := request.Query.Get("list-type"); listType != "2" {
		return apierror.InvalidArgument.Errorf(`list-type is %q, but the only valid value is "2"`, listType)
	}
	startAfter, token := request.Query.Get("start-after"), request.Query.Get("continuation-token")
	query := metadata.ListQuery{After: startAfter}
	if token != "" {
		if query.After, err = decodeContinuationToken(token); err != nil {
			return err
		}
	}
	listing, err := handler.fetchListing(request, handler.backend.ListObjects, query, "max-keys")
	if err != nil {
		return err
	}
	var objectOwner *exchange.Owner
	if strings.EqualFold(request.Query.Get("fetch-owner"), "true") {
		objectOwner = request.GetOwner()
	}
	result := listObjectsV2Result{
		listObjectsResult: listing.buildObjectsResult(request.Bucket, objectOwner),
		KeyCount:          len(listing.page.Entries), StartAfter: listing.encodeKey(startAfter),
	}
	if request.Query.Has("continuation-token") {
		result.ContinuationToken = &token
	}
	if nextMarker, exists := listing.getNextMarker(); exists {
		result.NextContinuationToken = encodeContinuationToken(nextMarker.Key)
	}
	return response.WriteResult("ListBucketResult", result)
}
