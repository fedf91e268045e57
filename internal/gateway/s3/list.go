package s3

import (
	"context"
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/sigv4"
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
		return "", apierror.InvalidArgument.Errorf("continuation-token %q is not a token of format %s", token, continuationTokenVersion)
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
func (call *call) fetchListing(list listFunction, query metadata.ListQuery, limitParameter string) (result listing, err error) {
	query.Prefix, query.Delimiter = call.query.Get("prefix"), call.query.Get("delimiter")
	if query.Limit, err = call.parsePageSize(limitParameter); err != nil {
		return result, err
	}
	result = listing{query: query, encodingType: call.query.Get("encoding-type")}
	if result.encodingType != "" && result.encodingType != "url" {
		return result, apierror.InvalidArgument.Errorf(`encoding-type is %q, but the only valid value is "url"`, result.encodingType)
	}
	if query.Limit == 0 {
		return result, call.backend.HeadBucket(call.ctx, call.bucket)
	}
	if err := call.acquireDecodedMemory(chargePerListedEntry * query.Limit); err != nil {
		return result, err
	}
	result.page, err = list(call.ctx, call.bucket, query)
	return result, err
}

func (listing listing) encodeKey(key string) xmlText {
	if listing.encodingType != "" {
		return xmlText(sigv4.EncodePath(key))
	}
	return xmlText(key)
}

// getNextMarker returns the last entry of a truncated page.
func (listing listing) getNextMarker() (marker metadata.ListEntry, exists bool) {
	if entries := listing.page.Entries; listing.page.IsTruncated && len(entries) > 0 {
		return entries[len(entries)-1], true
	}
	return metadata.ListEntry{}, false
}

type commonPrefix struct{ Prefix xmlText }

// listingFields are the elements that all listing results share.
type listingFields struct {
	Prefix         xmlText
	Delimiter      xmlText `xml:",omitempty"`
	EncodingType   string  `xml:",omitempty"`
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
	Key          xmlText
	LastModified string
	ETag         xmlText
	Size         int64
	Owner        *owner
	StorageClass string
}

type listObjectsResult struct {
	Name    string
	MaxKeys int
	listingFields
	Contents []objectEntry
}

// buildObjectsResult omits the Owner elements if objectOwner is nil.
func (listing listing) buildObjectsResult(bucket string, objectOwner *owner) listObjectsResult {
	fields, entries := listing.splitEntries()
	result := listObjectsResult{Name: bucket, MaxKeys: listing.query.Limit, listingFields: fields}
	for _, entry := range entries {
		result.Contents = append(result.Contents, objectEntry{
			Key: listing.encodeKey(entry.Key), LastModified: formatTimestamp(entry.ModifiedAt), ETag: formatETagElement(entry.ETag),
			Size: entry.Size, Owner: objectOwner, StorageClass: formatStorageClass(entry.StorageClass),
		})
	}
	return result
}

type listObjectsV1Result struct {
	listObjectsResult
	Marker     xmlText
	NextMarker xmlText `xml:",omitempty"`
}

func (call *call) listObjectsV1() error {
	listing, err := call.fetchListing(call.backend.ListObjects, metadata.ListQuery{After: call.query.Get("marker")}, "max-keys")
	if err != nil {
		return err
	}
	nextMarker, _ := listing.getNextMarker()
	return call.writeResult("ListBucketResult", listObjectsV1Result{
		listObjectsResult: listing.buildObjectsResult(call.bucket, call.getOwner()),
		Marker:            listing.encodeKey(listing.query.After), NextMarker: listing.encodeKey(nextMarker.Key),
	})
}

type listObjectsV2Result struct {
	listObjectsResult
	KeyCount              int
	StartAfter            xmlText `xml:",omitempty"`
	ContinuationToken     *string
	NextContinuationToken string `xml:",omitempty"`
}

func (call *call) listObjectsV2() (err error) {
	if listType := call.query.Get("list-type"); listType != "2" {
		return apierror.InvalidArgument.Errorf(`list-type is %q, but the only valid value is "2"`, listType)
	}
	startAfter, token := call.query.Get("start-after"), call.query.Get("continuation-token")
	query := metadata.ListQuery{After: startAfter}
	if token != "" {
		if query.After, err = decodeContinuationToken(token); err != nil {
			return err
		}
	}
	listing, err := call.fetchListing(call.backend.ListObjects, query, "max-keys")
	if err != nil {
		return err
	}
	var objectOwner *owner
	if strings.EqualFold(call.query.Get("fetch-owner"), "true") {
		objectOwner = call.getOwner()
	}
	result := listObjectsV2Result{
		listObjectsResult: listing.buildObjectsResult(call.bucket, objectOwner),
		KeyCount:          len(listing.page.Entries), StartAfter: listing.encodeKey(startAfter),
	}
	if call.query.Has("continuation-token") {
		result.ContinuationToken = &token
	}
	if nextMarker, exists := listing.getNextMarker(); exists {
		result.NextContinuationToken = encodeContinuationToken(nextMarker.Key)
	}
	return call.writeResult("ListBucketResult", result)
}
