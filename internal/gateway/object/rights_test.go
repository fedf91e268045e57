package object_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/metadata/bucketmeta"
)

// grantedKeyStore gives every access key the same grants.
type grantedKeyStore access.Grants

func (grants grantedKeyStore) GetKey(_ context.Context, accessKey string) (access.Key, error) {
	return access.Key{AccessKey: accessKey, SecretKey: "secret", Grants: access.Grants(grants)}, nil
}

func (grants grantedKeyStore) FetchKey(ctx context.Context, accessKey string) (access.Key, error) {
	return grants.GetKey(ctx, accessKey)
}

// withGrants returns a client of the same bucket whose key has grants.
func (g *s3Gateway) withGrants(grants access.Grants) *s3Gateway {
	server := httptest.NewUnstartedServer(nil)
	server.Listener = httpconn.NewListener(server.Listener)
	server.Config = s3.NewServer(g.backend, s3.Options{Keys: grantedKeyStore(grants), GetTime: g.cluster.SyncTime})
	server.Start()
	g.t.Cleanup(server.Close)
	return &s3Gateway{gateway: g.gateway, backend: g.backend, server: server}
}

// plainRequest has VERSION in place of the ID of the version that the owner has stored.
type plainRequest struct {
	method, target, body string
	headers              map[string]string
}

// protectedState is what the owner sets up, and then reads with query.
type protectedState struct {
	setup []plainRequest
	query string
	// requests would change that state, given all rights.
	requests []plainRequest
	// Without any one of objectRights on the key, or of bucketRights on the bucket, the state must stay.
	objectRights, bucketRights access.Rights
}

func formatLockDocument(rule string) string {
	return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + rule + "</ObjectLockConfiguration>"
}

func listProtectedStates() map[string]protectedState {
	const version = "in/key?versionId=VERSION"
	bypass := map[string]string{"x-amz-bypass-governance-retention": "true"}
	putObject := func(headers map[string]string) []plainRequest {
		return []plainRequest{{http.MethodPut, "in/key", "content", headers}}
	}
	putRetained := putObject(map[string]string{
		"x-amz-object-lock-mode":              "GOVERNANCE",
		"x-amz-object-lock-retain-until-date": time.Now().AddDate(1, 0, 0).Format(time.RFC3339),
	})
	deletions := []plainRequest{
		{http.MethodDelete, version, "", nil},
		{http.MethodDelete, version, "", bypass},
		{http.MethodPost, "?delete", "<Delete><Object><Key>in/key</Key><VersionId>VERSION</VersionId></Object></Delete>", bypass},
	}
	putDefault := []plainRequest{{http.MethodPut, "?object-lock",
		formatLockDocument("<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>30</Days></DefaultRetention></Rule>"), nil}}
	return map[string]protectedState{
		"version": {putObject(nil), version, deletions, access.Delete | access.DeleteVersion, 0},
		"retained version": {
			putRetained, version, deletions, access.Delete | access.DeleteVersion | access.BypassGovernance, 0,
		},
		"retention": {
			putRetained, version + "&retention",
			[]plainRequest{{http.MethodPut, version + "&retention", "<Retention/>", bypass}},
			access.Write | access.SetRetention | access.BypassGovernance, 0,
		},
		"legal hold": {
			putObject(map[string]string{"x-amz-object-lock-legal-hold": "ON"}), version + "&legal-hold",
			[]plainRequest{{http.MethodPut, version + "&legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>", nil}},
			access.Write | access.Manage, access.Manage,
		},
		"default retention": {
			putDefault, "?object-lock", []plainRequest{{http.MethodPut, "?object-lock", formatLockDocument(""), nil}},
			access.Manage | access.SetRetention, access.Manage | access.SetRetention,
		},
		"default retention of an empty bucket": {
			putDefault, "?object-lock", []plainRequest{{http.MethodDelete, "", "", nil}},
			access.SetRetention, access.Manage | access.SetRetention,
		},
		"lifecycle rules": {
			[]plainRequest{{http.MethodPut, "?lifecycle", formatLifecycleDocument("", "<Expiration><Days>99</Days></Expiration>"), nil}},
			"?lifecycle",
			[]plainRequest{{http.MethodPut, "?lifecycle", formatLifecycleDocument("", "<Expiration><Days>1</Days></Expiration>"), nil}},
			access.Manage, access.Manage,
		},
	}
}

// isChangedBy sets up the state in a new bucket, and sends its requests with grants.
func (state protectedState) isChangedBy(owner *s3Gateway, grants access.Grants) bool {
	owner.requireStatus(http.StatusOK, http.MethodPut, "", map[string]string{"x-amz-bucket-object-lock-enabled": "true"}, "")
	var versionID string
	for _, request := range state.setup {
		versionID = owner.requireStatus(http.StatusOK, request.method, request.target, request.headers, request.body).
			header.Get("X-Amz-Version-Id")
	}
	expand := strings.NewReplacer("VERSION", versionID).Replace
	before := owner.requireStatus(http.StatusOK, http.MethodGet, expand(state.query), nil, "")
	client := owner.withGrants(grants)
	for _, request := range state.requests {
		response, err := client.sendRequest(request.method, expand(request.target), request.headers, expand(request.body))
		require.NoError(owner.t, err)
		require.Less(owner.t, response.status, http.StatusInternalServerError, response.body)
	}
	after, err := owner.sendRequest(http.MethodGet, expand(state.query), nil, "")
	require.NoError(owner.t, err)
	return after.body != before.body
}

// F775, F777, F1041.
func TestEachRightProtectsItsState(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	t.Parallel()
	owner := startCluster(t).createS3Bucket(t)
	bucketCount := 0
	for name, state := range listProtectedStates() {
		check := func(onBucket, onPrefix access.Rights) {
			bucketCount++
			owner.bucket = fmt.Sprint("rights-", bucketCount)
			isAllowed := onBucket&state.bucketRights == state.bucketRights && onPrefix&state.objectRights == state.objectRights
			grants := access.Grants{access.AllBuckets: onBucket, owner.bucket + "/in/": onPrefix}
			maps.DeleteFunc(grants, func(_ string, rights access.Rights) bool { return rights == 0 })
			assert.Equal(t, isAllowed, state.isChangedBy(owner, grants), "%s with %v", name, grants)
		}
		check(access.AllRights, access.AllRights)
		check(0, access.AllRights)
		for right := access.Read; right != 0; right <<= 1 {
			check(access.AllRights&^right, access.AllRights&^right)
			check(access.AllRights, access.AllRights&^right)
		}
	}

	owner.bucket = "enabled-later"
	manager := owner.withGrants(access.Grants{access.AllBuckets: access.Manage})
	manager.requireStatus(http.StatusOK, http.MethodPut, "", nil, "")
	require.NoError(t, owner.changeVersioning(bucketmeta.VersioningEnabled))
	manager.requireStatus(http.StatusOK, http.MethodPut, "?object-lock", nil, formatLockDocument(""))

	// The owner sets a default after the deletion has checked that there is none.
	err := owner.DeleteBucketIf(owner.ctx, owner.bucket, func(lock bucketmeta.ObjectLock) error {
		if lock.DefaultMode != "" {
			return errkind.Invalid
		}
		request := listProtectedStates()["default retention"].setup[0]
		owner.requireStatus(http.StatusOK, request.method, request.target, nil, request.body)
		return nil
	})
	require.ErrorIs(t, err, errkind.Invalid)
}
