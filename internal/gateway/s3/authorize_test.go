package s3

import (
	"bufio"
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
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

type startingKeyStore struct{ auth.KeyStore }

func (startingKeyStore) GetKey(context.Context, string) (access.Key, error) {
	return access.Key{}, errkind.Unavailable.Errorf("the gateway is starting")
}

// newKeyFixture is newFixture with other keys.
func newKeyFixture(t *testing.T, keys auth.KeyStore) *fixture {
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

// authenticateHead returns the caller that has signed the head of a request, at cluster time now.
func authenticateHead(t testing.TB, keys auth.KeyStore, head string, now time.Time) (*auth.Caller, *http.Request) {
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head)))
	require.NoError(t, err)
	source := &auth.Authority{Keys: keys, GetTime: func(context.Context) (time.Time, error) { return now, nil }}
	caller := source.NewCaller()
	require.NoError(t, caller.UpdateTime(context.Background()))
	require.NoError(t, caller.VerifyRequest(context.Background(), request, nil, ""))
	return caller, request
}

// newAuthenticatedRequest returns a request for testBucket from the key testAccessKey.
func newAuthenticatedRequest(t *testing.T, keys auth.KeyStore) *exchange.Request {
	head, _ := rawRequest{method: http.MethodGet, target: "/"}.encodeRequest()
	caller, _ := authenticateHead(t, keys, head, time.Now())
	return &exchange.Request{Context: t.Context(), Caller: caller, Bucket: testBucket}
}

func TestEveryRouteDeclaresRights(t *testing.T) {
	for _, route := range newRoutes(nil, nil) {
		require.NotZero(t, route.rights, "%s on %s, subresource %q", route.method, route.scope, route.subresource)
		if isRead := route.method == http.MethodGet || route.method == http.MethodHead; !isRead {
			require.Zero(t, route.rights&(access.Read|access.BypassGovernance), "%s on %s, subresource %q", route.method, route.scope, route.subresource)
		}
	}
	for _, scope := range []exchange.Scope{exchange.ServiceScope, exchange.BucketScope, exchange.ObjectScope} {
		request := newAuthenticatedRequest(t, testOptions.Keys)
		require.ErrorContains(t, (&route{scope: scope}).authorizeRequest(request), "no right allows")
	}
}

func TestOperationsNeedTheirRights(t *testing.T) {
	bypassHeaders, etagHeaders := headers{"x-amz-bypass-governance-retention": "true"}, headers{"if-match": "etag"}
	lockHeaders := headers{exchange.LockModeHeader: "COMPLIANCE", exchange.RetainUntilHeader: time.Now().UTC().AddDate(100, 0, 0).Format(time.RFC3339)}
	originHeaders := headers{exchange.OriginVersionHeader: "null", exchange.OriginTimeHeader: "2020-01-01T00:00:00Z", exchange.OriginETagHeader: "etag"}
	const defaultRetention = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
		"<Mode>COMPLIANCE</Mode><Years>100</Years></DefaultRetention></Rule></ObjectLockConfiguration>"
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
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{exchange.MatchSizeHeader: "7"}}, access.Delete | access.Read},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: headers{exchange.MatchModifiedHeader: "2026-01-01T00:00:00Z"}}, access.Delete | access.Read},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key?versionId=null"}, access.Delete | access.DeleteVersion},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: lockHeaders}, access.Write | access.SetRetention},
		{rawRequest{method: http.MethodPost, target: "/bucket/key?uploads", headers: lockHeaders}, access.Write | access.SetRetention},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{exchange.LegalHoldHeader: "ON"}}, access.Write | access.SetRetention},
		{rawRequest{method: http.MethodPut, target: "/bucket/key?retention"}, access.Write | access.SetRetention},
		{
			rawRequest{method: http.MethodPut, target: "/bucket/key?legal-hold", body: "<LegalHold><Status>ON</Status></LegalHold>"},
			access.Write | access.SetRetention,
		},
		{rawRequest{method: http.MethodPut, target: "/bucket?object-lock", body: defaultRetention}, access.Manage | access.SetRetention},
		{rawRequest{method: http.MethodPut, target: "/bucket/key", headers: originHeaders}, access.Write | access.Import},
		{rawRequest{method: http.MethodDelete, target: "/bucket/key", headers: originHeaders}, access.Delete | access.Import},
		{
			rawRequest{method: http.MethodPost, target: "/bucket/key?uploadId=" + strings.Repeat("0", 32), headers: originHeaders},
			access.Write | access.Import,
		},
		{rawRequest{method: http.MethodPut, target: "/bucket"}, access.Manage},
		{rawRequest{method: http.MethodDelete, target: "/bucket"}, access.Manage},
	} {
		for _, rights := range []access.Rights{test.required, access.AllRights &^ access.Read, access.AllRights &^ access.Write,
			access.AllRights &^ access.Delete, access.AllRights &^ access.Manage, access.AllRights &^ access.BypassGovernance,
			access.AllRights &^ access.DeleteVersion, access.AllRights &^ access.SetRetention, access.AllRights &^ access.Import} {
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

func TestEveryRouteStaysInsideThePrefix(t *testing.T) {
	keys := newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Prefix: "in/", Rights: access.AllRights})
	for _, route := range append([]route{formRoute}, newRoutes(nil, nil)...) {
		for path, isInside := range map[string]bool{"in/": true, "in/key": true, "in": false, "out/in/": false} {
			request := newAuthenticatedRequest(t, keys)
			request.Query = url.Values{"prefix": {path}}
			isAllowed := isInside
			switch {
			case route.scope == exchange.ObjectScope || route.method == "":
				request.Key, request.Query = path, url.Values{"prefix": {"in/"}}
			case route.method == http.MethodPut || route.method == http.MethodDelete:
				isAllowed = false
			case !slices.Contains(route.parameters, "delimiter"):
				isAllowed = true
			}
			err := route.authorizeRequest(request)
			require.Equal(t, isAllowed, err == nil, "%s on %s %q, %q: %v", route.method, route.scope, path, route.subresource, err)
		}
	}
}

func TestPrefixCoversCopySourcesAndEachDeletion(t *testing.T) {
	keys := newSingleKeyStore(access.Grant{Bucket: testBucket, Prefix: "in/", Rights: access.Read | access.Write | access.Delete})
	keys.key.Grants["bucket/in/hidden/"] = 0
	fixture := newKeyFixture(t, keys)
	for _, key := range []string{"in/key", "in/version", "in/hidden/key", "out"} {
		fixture.storeObject(key, "content")
	}
	for _, target := range []string{"/bucket/in/copy", fixture.createUpload("in/upload") + "&partNumber=1"} {
		for source, expected := range map[string]int{"in/key": 200, "out": 403, "in/hidden/key": 403, "in/../out": 404} {
			request := rawRequest{method: http.MethodPut, target: target, headers: headers{exchange.CopySourceHeader: "bucket/" + source}}
			fixture.requireStatus(expected, request)
		}
	}
	for prefix, expected := range map[string]int{"": 403, "in/": 403, "in/h": 403, "in/k": 200} {
		fixture.requireStatus(expected, rawRequest{method: http.MethodGet, target: "/bucket?prefix=" + url.QueryEscape(prefix)})
	}
	response := fixture.requireStatus(http.StatusOK, newDeleteRequest("<Delete><Object><Key>out</Key></Object>"+
		"<Object><Key>in/key</Key></Object><Object><Key>in/version</Key><VersionId>null</VersionId></Object></Delete>"))
	require.Contains(t, response.body, "<Deleted><Key>in/key</Key></Deleted>")
	require.Equal(t, 2, strings.Count(response.body, "<Code>AccessDenied</Code>"))
	fixture.requireContent("out", "content")
	fixture.requireContent("in/version", "content")
}

func TestExpiredKeyIsRefused(t *testing.T) {
	keys := newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights})
	keys.key.ExpiresAt = time.Now().Add(time.Hour)
	newKeyFixture(t, keys).requireStatus(http.StatusOK, rawRequest{method: http.MethodGet, target: "/"})
	keys.key.ExpiresAt = time.Now()
	for _, target := range []string{"/", "/bucket", "/bucket/key"} {
		newKeyFixture(t, keys).requireError(apierror.InvalidAccessKeyID, rawRequest{method: http.MethodGet, target: target})
	}
}

func TestRightToWriteDoesNotAllowRetention(t *testing.T) {
	fixture := newKeyFixture(t, newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.Write}))
	request := rawRequest{method: http.MethodPut, target: "/bucket/key"}
	fixture.requireStatus(http.StatusOK, request)
	request.headers = headers{exchange.LockModeHeader: "COMPLIANCE", exchange.RetainUntilHeader: time.Now().UTC().AddDate(100, 0, 0).Format(time.RFC3339)}
	fixture.requireStatus(http.StatusForbidden, request)
}

// F1006.
func TestConditionalEntryWithoutTheRightToReadFailsAlone(t *testing.T) {
	keys := newSingleKeyStore(access.Grant{Bucket: testBucket, Rights: access.Read | access.Delete})
	keys.key.Grants["bucket/inbox/"] = access.AllRights &^ access.Read
	for _, condition := range []string{
		"<ETag>etag</ETag>", "<Size>7</Size>", "<LastModifiedTime>2026-01-01T00:00:00Z</LastModifiedTime>",
	} {
		fixture := newKeyFixture(t, keys)
		fixture.storeObject("key", "content")
		fixture.storeObject("inbox/key", "content")
		body := fixture.requireStatus(http.StatusOK, newDeleteRequest("<Delete><Object><Key>key</Key></Object>"+
			"<Object><Key>inbox/key</Key>"+condition+"</Object><Object><Key>other</Key>"+condition+"</Object></Delete>")).body
		require.Contains(t, body, "<Deleted><Key>key</Key></Deleted>")
		require.Contains(t, body, "<Error><Key>inbox/key</Key><Code>AccessDenied</Code>")
		require.Equal(t, 1, strings.Count(body, "<Code>AccessDenied</Code>"))
		fixture.requireContent("inbox/key", "content")
	}
}
