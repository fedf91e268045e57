package s3

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

const testCustomer = "restripe"

// testOptions know one key, which has all rights.
var testOptions = Options{
	Domain: testDomain, Keys: newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights}),
	GetTime: func(context.Context) (time.Time, error) { return time.Now(), nil },
}

type singleKeyStore struct{ key access.Key }

func newSingleKeyStore(grant access.Grant) singleKeyStore {
	return singleKeyStore{access.NewKey(testAccessKey, testSecretKey, testCustomer, grant)}
}

func (store singleKeyStore) GetKey(ctx context.Context, accessKey string) (access.Key, error) {
	return store.FetchKey(ctx, accessKey)
}

func (store singleKeyStore) FetchKey(_ context.Context, accessKey string) (access.Key, error) {
	if accessKey != store.key.AccessKey {
		return access.Key{}, errkind.NotFound
	}
	return store.key, nil
}

type startingKeyStore struct{ KeyStore }

func (startingKeyStore) GetKey(context.Context, string) (access.Key, error) {
	return access.Key{}, errkind.Unavailable.Errorf("the gateway is starting")
}

// newKeyFixture is newFixture with other keys.
func newKeyFixture(t *testing.T, keys KeyStore) *fixture {
	return newOptionsFixture(t, Options{Keys: keys, GetTime: testOptions.GetTime})
}

func newOptionsFixture(t *testing.T, options Options) *fixture {
	fixture := newFixture(t)
	fixture.server = startServer(t, fixture.backend, func(server *httptest.Server) {
		server.Config = NewServer(fixture.backend, options)
		server.Start()
	})
	return fixture
}

func TestEveryRouteDeclaresRights(t *testing.T) {
	for _, route := range routes {
		require.NotZero(t, route.rights, "%s on %s, subresource %q", route.method, route.scope, route.subresource)
		if isRead := route.method == http.MethodGet || route.method == http.MethodHead; !isRead {
			require.Zero(t, route.rights&(access.Read|access.BypassGovernance), "%s on %s, subresource %q", route.method, route.scope, route.subresource)
		}
	}
	caller, err := testOptions.Keys.GetKey(t.Context(), testAccessKey)
	require.NoError(t, err)
	for _, scope := range []scope{serviceScope, bucketScope, objectScope} {
		call := &call{keys: testOptions.Keys, ctx: t.Context(), caller: caller, bucket: testBucket}
		require.ErrorContains(t, call.authorizeRoute(&route{scope: scope}), "no right allows")
	}
}

func TestOperationsNeedTheirRights(t *testing.T) {
	bypassHeaders, etagHeaders := headers{"x-amz-bypass-governance-retention": "true"}, headers{"if-match": "etag"}
	for _, test := range []struct {
		request  rawRequest
		required access.Rights
	}{
		{rawRequest{method: http.MethodGet, target: "/bucket/key"}, access.Read},
		{rawRequest{method: http.MethodGet, target: "/bucket?list-type=2"}, access.Read},
		{rawRequest{method: http.MethodPut, target: "/bucket/key"}, access.Write},
		{rawRequest{method: http.MethodPost, target: "/bucket/key?uploads"}, access.Write},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key"}, access.Delete},
		{rawRequest{method: http.MethodPost, target: "/bucket?delete"}, access.Delete},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: bypassHeaders}, access.Delete | access.BypassGovernance},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{"if-none-match": "*"}}, access.Write},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{"if-match": "*"}}, access.Write},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: etagHeaders}, access.Write | access.Read},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{"if-none-match": "etag"}}, access.Write | access.Read},
		{rawRequest{method: http.MethodPost, target: "/bucket/key?uploadId=" + strings.Repeat("0", 32), headers: etagHeaders}, access.Write | access.Read},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{"if-match": "*"}}, access.Delete},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: etagHeaders}, access.Delete | access.Read},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{matchSizeHeader: "7"}}, access.Delete | access.Read},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{matchModifiedHeader: "2026-01-01T00:00:00Z"}}, access.Delete | access.Read},
		{
			rawRequest{method: http.MethodPost, target: "/bucket?delete", body: "<Delete><Object><Key>key</Key></Object><Object><Key>other</Key><ETag>etag</ETag></Object></Delete>"},
			access.Delete | access.Read,
		},
		{rawRequest{method: http.MethodPut, target: "/bucket"}, access.Manage},
		{rawRequest{method: http.MethodDelete, target: "/bucket"}, access.Manage},
	} {
		for _, rights := range []access.Rights{test.required, access.AllRights &^ access.Read, access.AllRights &^ access.Write,
			access.AllRights &^ access.Delete, access.AllRights &^ access.Manage, access.AllRights &^ access.BypassGovernance} {
			fixture := newKeyFixture(t, newSingleKeyStore(access.Grant{Bucket: testBucket, Rights: rights}))
			fixture.storeObject("key", "content")
			if rights&test.required == test.required {
				require.NotEqual(t, http.StatusForbidden, fixture.sendRequest(test.request).status, "%v with %s", test.request, rights)
			} else {
				fixture.requireError(apierror.AccessDenied, test.request)
				fixture.requireContent("key", "content")
			}
		}
	}
}

func TestGrantCoversOnlyItsBucket(t *testing.T) {
	fixture := newKeyFixture(t, newSingleKeyStore(access.Grant{Bucket: "granted", Rights: access.AllRights}))
	fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodPut, target: "/granted"})
	fixture.requireStatus(http.StatusForbidden, rawRequest{method: http.MethodHead, target: "/bucket"})
	listing := fixture.requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/"}).body
	require.Contains(t, listing, "<Name>granted</Name>")
	require.NotContains(t, listing, "<Name>bucket</Name>")
}
