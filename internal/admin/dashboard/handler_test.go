package dashboard

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dashboard/dashboardtest"
)

func fetchPath(monitor *Monitor, path, authorization string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", authorization)
	NewHandler(monitor, "secret").ServeHTTP(response, request)
	return response
}

func TestDataNeedsToken(t *testing.T) {
	monitor := NewMonitor(dashboardtest.NewSource(18, 6), time.Second)
	require.Equal(t, http.StatusServiceUnavailable, fetchPath(monitor, "/api/targets", "Bearer secret").Code)
	require.NoError(t, monitor.pollCluster(t.Context()))
	for path, expectedStatus := range map[string]int{
		"/api/snapshot": 200, "/api/targets": 200, "/metrics": 200, "/metrics/nodes/absent": 404,
	} {
		for _, authorization := range []string{"", "Bearer ", "Bearer secre", "Bearer secrets", "Basic secret"} {
			require.Equal(t, http.StatusUnauthorized, fetchPath(monitor, path, authorization).Code, "%s with %q", path,
				authorization)
		}
		require.Equal(t, expectedStatus, fetchPath(monitor, path, "Bearer secret").Code, path)
	}
	page := fetchPath(monitor, "/", "")
	require.Equal(t, http.StatusOK, page.Code)
	require.Contains(t, page.Header().Get("Content-Security-Policy"), "default-src 'none'")
}

func TestSeriesCountIsIndependentOfNodesAndRacks(t *testing.T) {
	scrapeCluster := func(nodeCount, rackCount int) string {
		monitor := NewMonitor(dashboardtest.NewSource(nodeCount, rackCount), time.Second)
		require.NoError(t, monitor.pollCluster(t.Context()))
		return fetchPath(monitor, "/metrics", "Bearer secret").Body.String()
	}
	text := scrapeCluster(4000, 33)
	for _, line := range []string{
		"restripe_down_racks 1", `{cohort="old",state="maintenance"} 4`, `{cohort="old",state="draining"} 4`,
		`{cohort="new",state="down"} 61`,
	} {
		require.Contains(t, text, line+"\n")
	}
	require.Equal(t, strings.Count(scrapeCluster(18, 6), "\n"), strings.Count(text, "\n"))
	problems, err := promlint.New(strings.NewReader(text)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestFailedPollKeepsSnapshotAndWithdrawsMetrics(t *testing.T) {
	source := dashboardtest.NewSource(18, 6)
	monitor := NewMonitor(source, time.Second)
	require.NoError(t, monitor.pollCluster(t.Context()))
	source.Err = errors.New("no leader")
	require.Error(t, monitor.pollCluster(t.Context()))
	require.Regexp(t, `^{"error":"no leader".*node17`,
		fetchPath(monitor, "/api/snapshot", "Bearer secret").Body.String())
	require.Regexp(t, `^(#.*\n)*restripe_cluster_reachable 0\n$`,
		fetchPath(monitor, "/metrics", "Bearer secret").Body.String())
	source.Err = nil
	require.NoError(t, monitor.pollCluster(t.Context()))
	require.Contains(t, fetchPath(monitor, "/metrics", "Bearer secret").Body.String(), "restripe_cluster_reachable 1\n")
}

func TestTokenFileIsPrivateAndReused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	created, err := loadToken(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	loaded, err := loadToken(path)
	require.NoError(t, err)
	require.Equal(t, created, loaded)
	other, err := loadToken("")
	require.NoError(t, err)
	require.NotEqual(t, created, other)
}
