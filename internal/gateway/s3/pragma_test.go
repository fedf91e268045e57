package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
)

func TestPragmaIsNotStoredAsCacheControl(t *testing.T) {
	fixture := newFixture(t)
	request := newPutRequest(signedChunksMode)
	request.headers = headers{"pragma": "no-cache"}
	fixture.requireStatus(http.StatusOK, request)
	version, err := fixture.backend.HeadObject(t.Context(), testBucket, "key", "")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "F265", knownbug.CheckMaximum("stored Cache-Control", version.Attributes.Headers["cache-control"], ""))
}
