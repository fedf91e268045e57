package s3

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/tablettest"
)

const lookupMethod tablet.Method[string, string] = "lookup"

// lookupBackend calls a tablet before each download.
type lookupBackend struct {
	Backend
	router *routing.Router
}

func (backend lookupBackend) GetObject(ctx context.Context, request object.GetRequest) (*object.Download, error) {
	if _, err := lookupMethod.Call(ctx, backend.router, 1, request.Key); err != nil {
		return nil, err
	}
	return backend.Backend.GetObject(ctx, request)
}

// requestAfterSuspension returns the response to a URL that is signed, and a gateway that is suspended, suspensionDuration before the tablet's time.
// The gateway has the keys of testOptions until its time is corrected, and then laterKeys.
func requestAfterSuspension(t *testing.T, suspensionDuration, lifetime time.Duration, laterKeys auth.KeyStore) *httptest.ResponseRecorder {
	leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		lookupMethod.HandleView(host, func(_ tablet.Reader, key string) (string, error) { return key, nil })
	})
	_, err := leader.GetClock().WaitForTime(t.Context())
	require.NoError(t, err)
	reading := clock.ReadWallClock()
	reading.WallTime = reading.WallTime.Add(-suspensionDuration)
	router.GetClock().ApplyReading(reading)
	// The client signs with the real time, so the gateway's is shifted to match.
	getTime := func(context.Context) (time.Time, error) {
		return router.GetClock().GetTime().Add(suspensionDuration), nil
	}
	fixture := newFixture(t)
	server := NewServer(lookupBackend{fixture.backend, router}, Options{Keys: resumedKeyStore{laterKeys, router.GetClock()}, GetTime: getTime})
	target, err := fixture.newClient(false).Presign(t.Context(), http.MethodGet, testBucket, "absent", lifetime, nil)
	require.NoError(t, err)
	response := httptest.NewRecorder()
	server.Handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target.String(), nil))
	return response
}

type resumedKeyStore struct {
	auth.KeyStore
	clock *clock.Shared
}

func (store resumedKeyStore) GetKey(ctx context.Context, accessKey string) (access.Key, error) {
	if store.clock.CountForwardSteps() == 0 {
		return testOptions.Keys.GetKey(ctx, accessKey)
	}
	return store.KeyStore.GetKey(ctx, accessKey)
}

func TestResumedGatewayServesNoExpiredURL(t *testing.T) {
	for lifetime, expectedStatus := range map[time.Duration]int{time.Minute: http.StatusServiceUnavailable, 2 * time.Hour: http.StatusNotFound} {
		response := requestAfterSuspension(t, time.Hour, lifetime, testOptions.Keys)
		require.Equal(t, expectedStatus, response.Code, "lifetime %v: %s", lifetime, response.Body)
	}
}

func TestResumedGatewayServesNoRevokedKey(t *testing.T) {
	for name, laterKeys := range map[string]auth.KeyStore{
		"revoked key":   singleKeyStore{},
		"removed right": newSingleKeyStore(access.Grant{Bucket: access.AllBuckets, Rights: access.Write}),
	} {
		response := requestAfterSuspension(t, time.Hour, 2*time.Hour, laterKeys)
		require.Equal(t, http.StatusServiceUnavailable, response.Code, "%s: %s", name, response.Body)
	}
}

func TestBrieflySuspendedGatewayServesNoRevokedKey(t *testing.T) {
	response := requestAfterSuspension(t, 4900*time.Millisecond, time.Hour, singleKeyStore{})
	require.Equal(t, http.StatusServiceUnavailable, response.Code, "%s", response.Body)
}
