package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	fixture := newFixture(t)
	request := newPutRequest(signedChunksMode)
	request.headers = headers{"pragma": "no-cache"}
	fixture.requireStatus(http.StatusOK, request)
	version, err := fixture.backend.HeadObject(t.Context(), testBucket, "key", "")
	require.NoError(t, err)
	require.NotContains(t, version.Attributes.Headers, "cache-control")
}

// The SDK for JavaScript signs neither header, and a presigned URL usually covers neither.
func TestOnlyASentCacheControlIsStoredWhateverIsSigned(t *testing.T) {
	pragma, cacheControl := http.Header{"Pragma": {"no-cache"}}, http.Header{"Cache-Control": {"no-cache"}}
	both := http.Header{"Pragma": {"no-cache"}, "Cache-Control": {"no-cache"}}
	for name, test := range map[string]struct {
		sent, signed   http.Header
		expectedStatus int
	}{
		"unsigned Pragma":                 {pragma, nil, http.StatusOK},
		"unsigned Cache-Control":          {cacheControl, nil, http.StatusOK},
		"both unsigned":                   {both, nil, http.StatusOK},
		"both, with signed Pragma":        {both, pragma, http.StatusOK},
		"both, with signed Cache-Control": {both, cacheControl, http.StatusOK},
		"both signed":                     {both, both, http.StatusOK},
		"signed Cache-Control is absent":  {pragma, cacheControl, http.StatusForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newFixture(t)
			target, err := fixture.newClient(false).PresignHeader(t.Context(), http.MethodPut, testBucket, "key", time.Hour, nil, test.signed)
			require.NoError(t, err)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, target.String(), strings.NewReader(newContent))
			require.NoError(t, err)
			request.Header = test.sent.Clone()
			response, err := fixture.server.Client().Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, test.expectedStatus, response.StatusCode)
			if test.expectedStatus == http.StatusOK {
				version, err := fixture.backend.HeadObject(t.Context(), testBucket, "key", "")
				require.NoError(t, err)
				require.Equal(t, test.sent.Get("Cache-Control"), version.Attributes.Headers["cache-control"])
			}
		})
	}
}
