package workload

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// versionedBucketSuffix follows the name of the target's bucket in that of the versioned bucket.
const versionedBucketSuffix = "-versions"

var (
	versionMethods = map[operationKind]string{
		putOperation: http.MethodPut, deleteOperation: http.MethodDelete, deleteVersionOperation: http.MethodDelete,
		getOperation: http.MethodGet, getVersionOperation: http.MethodGet, listVersionsOperation: http.MethodGet,
	}
	// answerCodes are the S3 error codes that describe the state of a key. Any other is a refusal.
	answerCodes = []string{minio.NoSuchKey, minio.NoSuchVersion, minio.MethodNotAllowed, minio.PreconditionFailed}
)

func (gateway gateway) enableVersionedBucket(ctx context.Context) error {
	gateway.bucket += versionedBucketSuffix
	if err := gateway.ensureBucket(ctx, gateway.bucket); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gateway.timeout)
	defer cancel()
	return gateway.core.EnableVersioning(ctx, gateway.bucket)
}

func computeETag(content []byte) string { return fmt.Sprintf("%x", md5.Sum(content)) }

// newVersionRequest presigns a plain HTTP request, because the client library hides the version IDs of some responses.
func (gateway gateway) newVersionRequest(
	ctx context.Context, key string, operation versionOperation, content []byte,
) (*http.Request, error) {
	query, header := url.Values{}, http.Header{}
	switch {
	case operation.kind == listVersionsOperation:
		key, query = "", url.Values{"versions": {""}, "prefix": {key}}
	case operation.version.id != "":
		query.Set("versionId", operation.version.id)
	case operation.ifMatch != "":
		header.Set("If-Match", `"`+operation.ifMatch+`"`)
	case operation.ifAbsent:
		header.Set("If-None-Match", "*")
	}
	method := versionMethods[operation.kind]
	location, err := gateway.core.PresignHeader(ctx, method, gateway.bucket+versionedBucketSuffix, key, time.Hour,
		query, header)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, method, location.String(), bytes.NewReader(content))
	if err == nil {
		request.Header = header
	}
	return request, err
}

// sendVersionRequest sets the status and the returned versions of operation, unless the request fails.
func (client *Client) sendVersionRequest(
	ctx context.Context, gateway gateway, key string, operation *versionOperation, content []byte,
) (err error) {
	ctx, _, finish := gateway.startTimeout(ctx)
	defer finish(&err)
	request, err := gateway.newVersionRequest(ctx, key, *operation, content)
	if err != nil {
		return err
	}
	response, body, err := client.readResponse(request) //nolint:bodyclose // readResponse closes it.
	if err != nil {
		return err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		failure := minio.ErrorResponse{StatusCode: response.StatusCode}
		if xml.Unmarshal(body, &failure) != nil || !slices.Contains(answerCodes, failure.Code) {
			return failure
		}
	}
	if operation.returned, err = parseReturnedVersions(operation.kind, response, body); err == nil {
		operation.status = response.StatusCode
	}
	return err
}

// readResponse sends request, and returns the response with its whole body.
func (client *Client) readResponse(request *http.Request) (*http.Response, []byte, error) {
	response, err := client.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}

func parseReturnedVersions(kind operationKind, response *http.Response, body []byte) ([]storedVersion, error) {
	version := storedVersion{
		id: response.Header.Get("X-Amz-Version-Id"), etag: strings.Trim(response.Header.Get("ETag"), `"`),
	}
	switch {
	case kind == listVersionsOperation:
		return parseVersionListing(body)
	case kind == deleteVersionOperation || version == storedVersion{}:
		return nil, nil
	case kind != putOperation && response.StatusCode == http.StatusOK && computeETag(body) != version.etag:
		return nil, WrongAnswer.Errorf("version %s has ETag %s, but its content has MD5 %s", version.id, version.etag,
			computeETag(body))
	}
	return []storedVersion{version}, nil
}

func parseVersionListing(body []byte) (versions []storedVersion, err error) {
	var listing struct {
		// Elements keeps the common order of the Version and DeleteMarker elements.
		Elements []struct {
			VersionID string `xml:"VersionId"`
			ETag      string
			IsLatest  bool
		} `xml:",any"`
	}
	if err := xml.Unmarshal(body, &listing); err != nil {
		return nil, WrongAnswer.Errorf("cannot parse the version listing: %v", err)
	}
	for _, element := range listing.Elements {
		if element.VersionID == "" {
			continue
		}
		if element.IsLatest != (len(versions) == 0) {
			return nil, WrongAnswer.Errorf("version %s at index %d of its key has IsLatest %t", element.VersionID,
				len(versions), element.IsLatest)
		}
		versions = append(versions, storedVersion{element.VersionID, strings.Trim(element.ETag, `"`)})
	}
	return versions, nil
}
