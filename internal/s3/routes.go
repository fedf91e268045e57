package s3

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"restripe/internal/s3/apierror"
)

// scope is the kind of resource that a path names.
type scope string

const (
	serviceScope scope = "the service"
	bucketScope  scope = "a bucket"
	objectScope  scope = "an object"
)

// route declares one operation and everything that it implements. A request with any other query parameter
// or restricted header gets NotImplemented, so it can never run as a different operation.
type route struct {
	method string
	scope  scope
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	parameters  []string
	headers     headerRules
	handle      func(*call) error
}

var (
	readParameters = append(listOverrideParameters(), "versionId")
	listParameters = []string{"prefix", "delimiter", "encoding-type"}
)

var routes = []route{
	{http.MethodGet, serviceScope, "", []string{"prefix", "max-buckets", "continuation-token"}, nil, (*call).listBuckets},

	{http.MethodPut, bucketScope, "", nil, mergeRules(payloadRules, bucketRules), (*call).createBucket},
	{http.MethodHead, bucketScope, "", nil, nil, (*call).headBucket},
	{http.MethodDelete, bucketScope, "", nil, nil, (*call).deleteBucket},
	{http.MethodGet, bucketScope, "location", nil, nil, (*call).getBucketLocation},
	{http.MethodGet, bucketScope, "versioning", nil, nil, (*call).getBucketVersioning},
	{http.MethodGet, bucketScope, "", append([]string{"max-keys", "marker"}, listParameters...), nil, (*call).listObjectsV1},
	{
		http.MethodGet, bucketScope, "list-type",
		append([]string{"max-keys", "continuation-token", "start-after", "fetch-owner"}, listParameters...), nil, (*call).listObjectsV2,
	},
	{
		http.MethodGet, bucketScope, "uploads",
		append([]string{"max-uploads", "key-marker", "upload-id-marker"}, listParameters...), nil, (*call).listUploads,
	},
	{http.MethodPost, bucketScope, "delete", nil, mergeRules(payloadRules, deleteRules), (*call).deleteObjects},

	{http.MethodPut, objectScope, "", nil, mergeRules(payloadRules, attributeRules, writeConditionRules), (*call).putObject},
	{http.MethodGet, objectScope, "", readParameters, readRules, (*call).getObject},
	{http.MethodHead, objectScope, "", readParameters, readRules, (*call).headObject},
	{http.MethodDelete, objectScope, "", []string{"versionId"}, deleteRules, (*call).deleteObject},

	{http.MethodPost, objectScope, "uploads", nil, mergeRules(attributeRules, checksumTypeRules), (*call).createUpload},
	{http.MethodPut, objectScope, "uploadId", []string{"partNumber"}, payloadRules, (*call).uploadPart},
	{http.MethodPost, objectScope, "uploadId", nil, mergeRules(payloadRules, writeConditionRules, completionRules), (*call).completeUpload},
	{http.MethodDelete, objectScope, "uploadId", nil, nil, (*call).abortUpload},
	{http.MethodGet, objectScope, "uploadId", []string{"max-parts", "part-number-marker"}, nil, (*call).listParts},
}

// operationNameParameter is added by some SDKs, and has no effect.
const operationNameParameter = "x-id"

func findRoute(method string, scope scope, query url.Values) (*route, error) {
	for index := range routes {
		if route := &routes[index]; route.method == method && route.scope == scope && route.matchQuery(query) {
			return route, nil
		}
	}
	return nil, apierror.NotImplemented.Errorf("%s on %s with query parameters %q is not implemented", method, scope, slices.Sorted(maps.Keys(query)))
}

func (route *route) matchQuery(query url.Values) bool {
	for name := range query {
		isSubresource := name == route.subresource && name != ""
		if !isSubresource && name != operationNameParameter && !slices.Contains(route.parameters, name) {
			return false
		}
	}
	return route.subresource == "" || query.Has(route.subresource)
}

func (route *route) checkHeaders(header http.Header) error {
	for name, values := range header {
		if name = strings.ToLower(name); !isRestrictedHeader(name) {
			continue
		}
		if err := route.headers.checkHeader(name, strings.Join(values, ",")); err != nil {
			return err
		}
	}
	return nil
}
