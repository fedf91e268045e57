package s3

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// scope is the kind of resource that a path names.
type scope string

const (
	serviceScope scope = "the service"
	bucketScope  scope = "a bucket"
	objectScope  scope = "an object"
)

// route declares one operation and everything that it implements. A request with any other query parameter
// or restricted header that cannot be ignored gets NotImplemented, so it can never run as a different operation.
type route struct {
	method string
	scope  scope
	// subresource is the query parameter that selects the operation, if any.
	subresource string
	parameters  []string
	headers     headerRules
	handle      func(*call) error
	// The caller needs any one of rights on the bucket. A route without rights is denied to everyone.
	rights access.Rights
}

var (
	readParameters    = append(listOverrideParameters(), "versionId", "partNumber")
	versionParameters = []string{"versionId"}
	listParameters    = []string{"prefix", "delimiter", "encoding-type"}
)

// A request takes the first route that it matches.
var routes = append(listAbsentConfigurationRoutes(), []route{
	{http.MethodGet, serviceScope, "", []string{"prefix", "max-buckets", "bucket-region", "continuation-token"}, nil, (*call).listBuckets, access.AllRights},

	{http.MethodPut, bucketScope, "", nil, mergeRules(payloadRules, bucketRules), (*call).createBucket, access.Manage},
	{http.MethodHead, bucketScope, "", nil, nil, (*call).headBucket, access.AllRights},
	{http.MethodDelete, bucketScope, "", nil, nil, (*call).deleteBucket, access.Manage},
	{http.MethodGet, bucketScope, "location", nil, nil, (*call).getBucketLocation, access.AllRights},
	{http.MethodGet, bucketScope, "acl", nil, nil, (*call).getACL, access.AllRights},
	{http.MethodPut, bucketScope, "acl", nil, mergeRules(payloadRules, aclRules), (*call).putACL, access.Manage},
	{http.MethodGet, bucketScope, "ownershipControls", nil, nil, (*call).getOwnershipControls, access.AllRights},
	{http.MethodPut, bucketScope, "ownershipControls", nil, payloadRules, (*call).putOwnershipControls, access.Manage},
	{http.MethodDelete, bucketScope, "ownershipControls", nil, nil, (*call).deleteOwnershipControls, access.Manage},
	{http.MethodGet, bucketScope, "publicAccessBlock", nil, nil, (*call).getPublicAccessBlock, access.AllRights},
	{http.MethodPut, bucketScope, "publicAccessBlock", nil, payloadRules, (*call).putPublicAccessBlock, access.Manage},
	{http.MethodDelete, bucketScope, "publicAccessBlock", nil, nil, (*call).deletePublicAccessBlock, access.Manage},
	{http.MethodGet, bucketScope, "policyStatus", nil, nil, (*call).getPolicyStatus, access.AllRights},
	{http.MethodGet, bucketScope, "versioning", nil, nil, (*call).getBucketVersioning, access.AllRights},
	{http.MethodPut, bucketScope, "versioning", nil, payloadRules, (*call).putBucketVersioning, access.Manage},
	{http.MethodGet, bucketScope, "versions", append([]string{"max-keys", "key-marker", "version-id-marker"}, listParameters...), nil, (*call).listVersions, access.Read},
	{http.MethodGet, bucketScope, "object-lock", nil, nil, (*call).getLockConfiguration, access.AllRights},
	{http.MethodPut, bucketScope, "object-lock", nil, payloadRules, (*call).putLockConfiguration, access.Manage},
	{http.MethodGet, bucketScope, "lifecycle", []string{"withUpdatedAt"}, nil, (*call).getLifecycle, access.AllRights},
	{http.MethodPut, bucketScope, "lifecycle", nil, lifecycleRules, (*call).putLifecycle, access.Manage},
	{http.MethodDelete, bucketScope, "lifecycle", nil, nil, (*call).deleteLifecycle, access.Manage},
	{http.MethodGet, bucketScope, "encryption", nil, nil, (*call).getBucketEncryption, access.AllRights},
	{http.MethodPut, bucketScope, "encryption", nil, payloadRules, (*call).putBucketEncryption, access.Manage},
	{http.MethodDelete, bucketScope, "encryption", nil, nil, (*call).deleteBucketEncryption, access.Manage},
	{http.MethodGet, bucketScope, "tagging", nil, nil, (*call).getBucketTagging, access.AllRights},
	{http.MethodPut, bucketScope, "tagging", nil, payloadRules, (*call).putBucketTagging, access.Manage},
	{http.MethodDelete, bucketScope, "tagging", nil, nil, (*call).deleteBucketTagging, access.Manage},
	{http.MethodGet, bucketScope, "", append([]string{"max-keys", "marker"}, listParameters...), nil, (*call).listObjectsV1, access.Read},
	{
		http.MethodGet, bucketScope, "list-type",
		append([]string{"max-keys", "continuation-token", "start-after", "fetch-owner"}, listParameters...), nil, (*call).listObjectsV2, access.Read,
	},
	{
		http.MethodGet, bucketScope, "uploads",
		append([]string{"max-uploads", "key-marker", "upload-id-marker"}, listParameters...), nil, (*call).listUploads, access.Read,
	},
	{http.MethodPost, bucketScope, "delete", nil, mergeRules(payloadRules, deleteRules), (*call).deleteObjects, access.Delete},

	{http.MethodPut, objectScope, "", nil, copyObjectRules, (*call).copyObject, access.Write},
	{http.MethodPut, objectScope, "", nil, mergeRules(payloadRules, attributeRules, writeConditionRules, originRules), (*call).putObject, access.Write},
	{http.MethodGet, objectScope, "", readParameters, readRules, (*call).getObject, access.Read},
	{http.MethodHead, objectScope, "", readParameters, readRules, (*call).headObject, access.Read},
	{http.MethodDelete, objectScope, "", versionParameters, mergeRules(deleteRules, deleteConditionRules, originRules), (*call).deleteObject, access.Delete},
	{http.MethodGet, objectScope, "attributes", versionParameters, objectAttributesRules, (*call).getObjectAttributes, access.Read},
	{http.MethodGet, objectScope, "acl", versionParameters, nil, (*call).getACL, access.Read},
	{http.MethodPut, objectScope, "acl", versionParameters, mergeRules(payloadRules, aclRules), (*call).putACL, access.Write},
	{http.MethodGet, objectScope, "tagging", versionParameters, nil, (*call).getObjectTagging, access.Read},
	{http.MethodPut, objectScope, "tagging", versionParameters, payloadRules, (*call).putObjectTagging, access.Write},
	{http.MethodDelete, objectScope, "tagging", versionParameters, nil, (*call).deleteObjectTagging, access.Write},
	{http.MethodGet, objectScope, "retention", versionParameters, nil, (*call).getRetention, access.Read},
	{http.MethodPut, objectScope, "retention", versionParameters, mergeRules(payloadRules, deleteRules), (*call).putRetention, access.Write},
	{http.MethodGet, objectScope, "legal-hold", versionParameters, nil, (*call).getLegalHold, access.Read},
	{http.MethodPut, objectScope, "legal-hold", versionParameters, payloadRules, (*call).putLegalHold, access.Write},

	{http.MethodPost, objectScope, "uploads", nil, mergeRules(attributeRules, checksumTypeRules), (*call).createUpload, access.Write},
	{http.MethodPut, objectScope, "uploadId", []string{"partNumber"}, copyPartRules, (*call).copyPart, access.Write},
	{http.MethodPut, objectScope, "uploadId", []string{"partNumber"}, mergeRules(payloadRules, encryptionRules), (*call).uploadPart, access.Write},
	{http.MethodPost, objectScope, "uploadId", nil, mergeRules(payloadRules, writeConditionRules, completionRules, originRules), (*call).completeUpload, access.Write},
	{http.MethodDelete, objectScope, "uploadId", nil, nil, (*call).abortUpload, access.Write},
	{http.MethodGet, objectScope, "uploadId", []string{"max-parts", "part-number-marker"}, encryptionRules, (*call).listParts, access.Write},
}...)

func findRoute(method string, scope scope, query url.Values, header http.Header) (*route, error) {
	for index := range routes {
		if route := &routes[index]; route.method == method && route.scope == scope && route.matchQuery(query) && route.matchCopySource(header) {
			return route, nil
		}
	}
	return nil, apierror.NotImplemented.Errorf("%s on %s with query parameters %q is not implemented", method, scope, slices.Sorted(maps.Keys(query)))
}

// isListing reports whether the route lists buckets, objects, versions or uploads.
func (route *route) isListing() bool { return slices.Contains(route.parameters, "prefix") }

func (route *route) hasParameter(name string) bool {
	return name == route.subresource && name != "" || slices.Contains(route.parameters, name)
}

func (route *route) matchQuery(query url.Values) bool {
	for name := range query {
		if !route.hasParameter(name) && !route.canIgnoreParameter(name, query.Get(name)) {
			return false
		}
	}
	return route.subresource == "" || query.Has(route.subresource)
}

// matchCopySource tells a copy from the upload with the same method and query.
func (route *route) matchCopySource(header http.Header) bool {
	_, isCopy := route.headers[copySourceHeader]
	return !isCopy || len(header.Values(copySourceHeader)) > 0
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
