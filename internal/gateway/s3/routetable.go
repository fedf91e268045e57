package s3

import (
	"net/http"
	"slices"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/bucketapi"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/listapi"
	"restripe/internal/gateway/s3/objectapi"
)

var (
	readParameters    = append(objectapi.ListOverrideParameters(), "versionId", "partNumber")
	versionParameters = []string{"versionId"}
	listParameters    = []string{"prefix", "delimiter", "encoding-type"}
)

// newRoutes returns all operations. A request takes the first route that it matches.
func newRoutes(backend Backend, getCapacity objectapi.CapacityFunc) []route {
	buckets := bucketapi.NewHandler(backend)
	return slices.Concat(
		listAbsentConfigurationRoutes(buckets),
		listBucketRoutes(buckets),
		listListingRoutes(listapi.NewHandler(backend)),
		listObjectRoutes(objectapi.NewHandler(backend, getCapacity)),
		listUploadRoutes(objectapi.NewUploadHandler(backend)),
	)
}

func listAbsentConfigurationRoutes(buckets bucketapi.Handler) (routes []route) {
	for _, subresource := range bucketapi.ListAbsentConfigurations() {
		routes = append(routes, route{
			method: http.MethodGet, scope: exchange.BucketScope, subresource: subresource, rights: access.AllRights,
			handle: func(request *exchange.Request, _ *exchange.Response) error {
				return buckets.ReportAbsentConfiguration(request, subresource)
			},
		}, route{
			method: http.MethodDelete, scope: exchange.BucketScope, subresource: subresource, rights: access.Manage,
			handle: buckets.DeleteAbsentConfiguration,
		})
	}
	return routes
}

func listBucketRoutes(buckets bucketapi.Handler) []route {
	return []route{{
		method: http.MethodPut, scope: exchange.BucketScope, rights: access.Manage,
		handle: buckets.CreateBucket, headers: mergeRules(payloadRules, bucketRules),
	}, {
		method: http.MethodHead, scope: exchange.BucketScope, rights: access.AllRights,
		handle: buckets.HeadBucket,
	}, {
		method: http.MethodDelete, scope: exchange.BucketScope, rights: access.Manage,
		handle: buckets.DeleteBucket,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "location", rights: access.AllRights,
		handle: buckets.GetBucketLocation,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "acl", rights: access.AllRights,
		handle: buckets.GetBucketACL,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "acl", rights: access.Manage,
		handle: buckets.PutBucketACL, headers: mergeRules(payloadRules, aclRules),
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "ownershipControls", rights: access.AllRights,
		handle: buckets.GetBucketOwnershipControls,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "ownershipControls", rights: access.Manage,
		handle: buckets.PutBucketOwnershipControls, headers: payloadRules,
	}, {
		method: http.MethodDelete, scope: exchange.BucketScope, subresource: "ownershipControls", rights: access.Manage,
		handle: buckets.DeleteBucketOwnershipControls,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "publicAccessBlock", rights: access.AllRights,
		handle: buckets.GetPublicAccessBlock,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "publicAccessBlock", rights: access.Manage,
		handle: buckets.PutPublicAccessBlock, headers: payloadRules,
	}, {
		method: http.MethodDelete, scope: exchange.BucketScope, subresource: "publicAccessBlock", rights: access.Manage,
		handle: buckets.DeletePublicAccessBlock,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "policyStatus", rights: access.AllRights,
		handle: buckets.GetBucketPolicyStatus,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "versioning", rights: access.AllRights,
		handle: buckets.GetBucketVersioning,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "versioning", rights: access.Manage,
		handle: buckets.PutBucketVersioning, headers: payloadRules, affectsAllKeys: true,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "object-lock", rights: access.AllRights,
		handle: buckets.GetObjectLockConfiguration,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "object-lock", rights: access.Manage,
		handle: buckets.PutObjectLockConfiguration, headers: payloadRules, affectsAllKeys: true,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "lifecycle", rights: access.AllRights,
		handle: buckets.GetBucketLifecycleConfiguration, parameters: []string{"withUpdatedAt"},
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "lifecycle", rights: access.Manage,
		handle: buckets.PutBucketLifecycleConfiguration, headers: lifecycleRules, affectsAllKeys: true,
	}, {
		method: http.MethodDelete, scope: exchange.BucketScope, subresource: "lifecycle", rights: access.Manage,
		handle: buckets.DeleteBucketLifecycle,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "encryption", rights: access.AllRights,
		handle: buckets.GetBucketEncryption,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "encryption", rights: access.Manage,
		handle: buckets.PutBucketEncryption, headers: payloadRules, affectsAllKeys: true,
	}, {
		method: http.MethodDelete, scope: exchange.BucketScope, subresource: "encryption", rights: access.Manage,
		handle: buckets.DeleteBucketEncryption, affectsAllKeys: true,
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "tagging", rights: access.AllRights,
		handle: buckets.GetBucketTagging,
	}, {
		method: http.MethodPut, scope: exchange.BucketScope, subresource: "tagging", rights: access.Manage,
		handle: buckets.PutBucketTagging, headers: payloadRules,
	}, {
		method: http.MethodDelete, scope: exchange.BucketScope, subresource: "tagging", rights: access.Manage,
		handle: buckets.DeleteBucketTagging,
	}}
}

func listListingRoutes(listings listapi.Handler) []route {
	return []route{{
		method: http.MethodGet, scope: exchange.ServiceScope, rights: access.AllRights,
		handle:     listings.ListBuckets,
		parameters: []string{"prefix", "max-buckets", "bucket-region", "continuation-token"},
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "versions", rights: access.Read,
		handle:     listings.ListObjectVersions,
		parameters: append([]string{"max-keys", "key-marker", "version-id-marker"}, listParameters...),
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, rights: access.Read,
		handle:     listings.ListObjects,
		parameters: append([]string{"max-keys", "marker"}, listParameters...),
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "list-type", rights: access.Read,
		handle:     listings.ListObjectsV2,
		parameters: append([]string{"max-keys", "continuation-token", "start-after", "fetch-owner"}, listParameters...),
	}, {
		method: http.MethodGet, scope: exchange.BucketScope, subresource: "uploads", rights: access.Read,
		handle:     listings.ListMultipartUploads,
		parameters: append([]string{"max-uploads", "key-marker", "upload-id-marker"}, listParameters...),
	}}
}

func listObjectRoutes(objects objectapi.Handler) []route {
	return []route{{
		method: http.MethodPost, scope: exchange.BucketScope, subresource: "delete", rights: access.Delete,
		handle: objects.DeleteObjects, headers: mergeRules(payloadRules, deleteRules),
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, rights: access.Write,
		handle: objects.CopyObject, headers: copyObjectRules,
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, rights: access.Write,
		handle:  objects.PutObject,
		headers: mergeRules(payloadRules, attributeRules, writeConditionRules, originRules),
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, rights: access.Read,
		handle: objects.GetObject, parameters: readParameters, headers: readRules,
	}, {
		method: http.MethodHead, scope: exchange.ObjectScope, rights: access.Read,
		handle: objects.HeadObject, parameters: readParameters, headers: readRules,
	}, {
		method: http.MethodDelete, scope: exchange.ObjectScope, rights: access.Delete,
		handle: objects.DeleteObject, parameters: versionParameters,
		headers: mergeRules(deleteRules, deleteConditionRules, originRules),
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, subresource: "attributes", rights: access.Read,
		handle: objects.GetObjectAttributes, parameters: versionParameters, headers: objectAttributesRules,
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, subresource: "acl", rights: access.Read,
		handle: objects.GetObjectACL, parameters: versionParameters,
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, subresource: "acl", rights: access.Write,
		handle: objects.PutObjectACL, parameters: versionParameters,
		headers: mergeRules(payloadRules, aclRules),
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, subresource: "tagging", rights: access.Read,
		handle: objects.GetObjectTagging, parameters: versionParameters,
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, subresource: "tagging", rights: access.Write,
		handle: objects.PutObjectTagging, parameters: versionParameters, headers: payloadRules,
	}, {
		method: http.MethodDelete, scope: exchange.ObjectScope, subresource: "tagging", rights: access.Write,
		handle: objects.DeleteObjectTagging, parameters: versionParameters,
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, subresource: "retention", rights: access.Read,
		handle: objects.GetObjectRetention, parameters: versionParameters,
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, subresource: "retention", rights: access.Write,
		handle: objects.PutObjectRetention, parameters: versionParameters,
		headers: mergeRules(payloadRules, deleteRules),
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, subresource: "legal-hold", rights: access.Read,
		handle: objects.GetObjectLegalHold, parameters: versionParameters,
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, subresource: "legal-hold", rights: access.Write,
		handle: objects.PutObjectLegalHold, parameters: versionParameters, headers: payloadRules,
	}}
}

func listUploadRoutes(uploads objectapi.UploadHandler) []route {
	return []route{{
		method: http.MethodPost, scope: exchange.ObjectScope, subresource: "uploads", rights: access.Write,
		handle: uploads.CreateMultipartUpload, headers: mergeRules(attributeRules, checksumTypeRules),
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, subresource: "uploadId", rights: access.Write,
		handle: uploads.UploadPartCopy, parameters: []string{"partNumber"}, headers: copyPartRules,
	}, {
		method: http.MethodPut, scope: exchange.ObjectScope, subresource: "uploadId", rights: access.Write,
		handle: uploads.UploadPart, parameters: []string{"partNumber"},
		headers: mergeRules(payloadRules, encryptionRules),
	}, {
		method: http.MethodPost, scope: exchange.ObjectScope, subresource: "uploadId", rights: access.Write,
		handle:  uploads.CompleteMultipartUpload,
		headers: mergeRules(payloadRules, writeConditionRules, completionRules, originRules),
	}, {
		method: http.MethodDelete, scope: exchange.ObjectScope, subresource: "uploadId", rights: access.Write,
		handle: uploads.AbortMultipartUpload,
	}, {
		method: http.MethodGet, scope: exchange.ObjectScope, subresource: "uploadId", rights: access.Write,
		handle: uploads.ListParts, parameters: []string{"max-parts", "part-number-marker"},
		headers: encryptionRules,
	}}
}
