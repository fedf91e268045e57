package s3

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/gateway/object"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

const lookupMethod tablet.Method[string, string] = "lookup"

// lookupBackend calls a tablet before each download.
type lookupBackend struct {
	Backend
	router *tablet.Router
}

func (backend lookupBackend) GetObject(ctx context.Context, request object.GetRequest) (*object.Download, error) {
	if _, err := lookupMethod.Call(ctx, backend.router, 1, request.Key); err != nil {
		return nil, err
	}
	return backend.Backend.GetObject(ctx, request)
}

// The URL is signed, and the gateway is suspended, an hour before the tablet's time.
func TestResumedGatewayServesNoExpiredURL(t *testing.T) {
	for lifetime, expectedStatus := range map[time.Duration]int{time.Minute: http.StatusServiceUnavailable, 2 * time.Hour: http.StatusNotFound} {
		leader, router := tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
			lookupMethod.HandleView(host, func(_ tablet.Reader, key string) (string, error) { return key, nil })
		})
		_, err := leader.GetClock().WaitForTime(t.Context())
		require.NoError(t, err)
		reading := clock.ReadWallClock()
		reading.WallTime = reading.WallTime.Add(-time.Hour)
		router.GetClock().ApplyReading(reading)
		// The client signs with the real time, so the gateway's is shifted to match.
		getTime := func(context.Context) (time.Time, error) { return router.GetClock().GetTime().Add(time.Hour), nil }
		fixture := newFixture(t)
		server := NewServer(lookupBackend{fixture.backend, router}, Options{Keys: testOptions.Keys, GetTime: getTime})
		target, err := fixture.newClient(false).Presign(t.Context(), http.MethodGet, testBucket, "absent", lifetime, nil)
		require.NoError(t, err)
		response := httptest.NewRecorder()
		server.Handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target.String(), nil))
		require.Equal(t, expectedStatus, response.Code, "lifetime %v: %s", lifetime, response.Body)
	}
}
