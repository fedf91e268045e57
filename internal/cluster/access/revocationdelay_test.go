package access

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/knownbug"
)

func TestRevocationReachesAGatewayWithoutTheRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := &memoryRoot{changes: []Key{{AccessKey: "key"}}}
		cache := &Cache{clock: clock.NewShared(), getChanges: root.getChanges}
		_, err := cache.GetKey(t.Context(), "key")
		require.NoError(t, err)
		root.setState(true, Key{AccessKey: "key", IsRevoked: true})
		go cache.PollKeys(t.Context())
		time.Sleep(30 * time.Second)
		var violation error
		if _, err := cache.GetKey(t.Context(), "key"); err == nil {
			violation = errors.New("the key works 30 s after its revocation")
		}
		knownbug.ExpectFailure(t, "K28", violation)
	})
}
