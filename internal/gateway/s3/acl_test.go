package s3

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata/bucketmeta"
)

func TestOnlyTheOwnerACLIsAccepted(t *testing.T) {
	fixture := newOverwriteFixture(t)
	for _, target := range []string{"/bucket?acl", "/bucket/key?acl"} {
		document := fixture.getDocument(target)
		require.Contains(t, document, `xsi:type="CanonicalUser"><ID>`+testCustomer+"</ID>")
		fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: target, body: document})
		fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: target, headers: headers{exchange.ACLHeader: "private"}})
		for _, request := range []rawRequest{
			{headers: headers{exchange.ACLHeader: "public-read"}},
			{headers: headers{"x-amz-grant-read": "id=other"}},
			{body: strings.Replace(document, "FULL_CONTROL", "READ", 1)},
			{body: strings.Replace(document, `"><ID>`+testCustomer, `"><ID>other`, 1)},
			{body: strings.Replace(document, "<Owner><ID>"+testCustomer, "<Owner><ID>other", 1)},
			{body: strings.Replace(document, "</Grant>", "</Grant><Grant><Permission>READ</Permission></Grant>", 1)},
		} {
			request.method, request.target = http.MethodPut, target
			fixture.requireError(apierror.NotImplemented, request)
		}
		fixture.requireError(apierror.MalformedXML, rawRequest{method: http.MethodPut, target: target})
	}
	fixture.requireError(apierror.NoSuchKey, rawRequest{method: http.MethodGet, target: "/bucket/missing?acl"})
	fixture.requireError(apierror.NoSuchBucket, rawRequest{method: http.MethodPut, target: "/missing?acl", headers: headers{exchange.ACLHeader: "private"}})
}

func TestUnimplementedConfigurationsAreAbsent(t *testing.T) {
	fixture := newFixture(t)
	for subresource, codeName := range map[string]string{
		"cors":        "NoSuchCORSConfiguration",
		"policy":      "NoSuchBucketPolicy",
		"replication": "ReplicationConfigurationNotFoundError",
		"website":     "NoSuchWebsiteConfiguration",
	} {
		target := "/bucket?" + subresource
		fixture.requireError(apierror.NotImplemented, rawRequest{method: http.MethodPut, target: target})
		fixture.requireStatus(http.StatusNoContent, rawRequest{method: http.MethodDelete, target: target})
		fixture.requireError(apierror.Code{Name: codeName, Status: http.StatusNotFound}, rawRequest{method: http.MethodGet, target: target})
		fixture.requireError(apierror.NoSuchBucket, rawRequest{method: http.MethodGet, target: "/missing?" + subresource})
	}
	assert.Contains(t, fixture.getDocument("/bucket?policyStatus"), "<IsPublic>false</IsPublic>")
	fixture.requireError(apierror.NoSuchPublicAccessBlock, rawRequest{method: http.MethodGet, target: "/bucket?publicAccessBlock"})
	assert.Contains(t, fixture.getDocument("/bucket?ownershipControls"), "<Rule><ObjectOwnership>BucketOwnerEnforced<")
}

// GetConfiguration returns the default of an existing bucket.
func (backend *memoryBackend) GetConfiguration(ctx context.Context, bucket string) (bucketmeta.Configuration, error) {
	return bucketmeta.Configuration{}, backend.HeadBucket(ctx, bucket)
}

// ChangeConfiguration stores nothing.
func (backend *memoryBackend) ChangeConfiguration(ctx context.Context, bucket string, _ bucketmeta.ConfigurationChange) error {
	return backend.HeadBucket(ctx, bucket)
}
