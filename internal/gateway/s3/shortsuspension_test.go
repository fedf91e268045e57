package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBrieflySuspendedGatewayServesNoRevokedKey(t *testing.T) {
	response := requestAfterSuspension(t, 4900*time.Millisecond, time.Hour, singleKeyStore{})
	require.Equal(t, http.StatusServiceUnavailable, response.Code, "%s", response.Body)
}
