package access

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
)

// memoryRoot holds each change to a key. Its version is their count.
type memoryRoot struct {
	mutex         sync.Mutex
	changes       []Key
	isUnreachable bool
}

func (root *memoryRoot) getChanges(_ context.Context, afterVersion uint64) (Changes, error) {
	root.mutex.Lock()
	defer root.mutex.Unlock()
	if root.isUnreachable {
		return Changes{}, errkind.Unavailable
	}
	return Changes{Version: uint64(len(root.changes)), Keys: root.changes[afterVersion:]}, nil
}

func (root *memoryRoot) setState(isUnreachable bool, changes ...Key) {
	root.mutex.Lock()
	defer root.mutex.Unlock()
	root.isUnreachable, root.changes = isUnreachable, append(root.changes, changes...)
}

func TestCacheBoundsTheDelayOfRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := &memoryRoot{}
		cache := &Cache{clock: clock.NewShared(), getChanges: root.getChanges}
		go cache.PollKeys(t.Context())
		requireOutcome := func(accessKey string, expected error) {
			t.Helper()
			synctest.Wait()
			_, err := cache.GetKey(t.Context(), accessKey)
			require.ErrorIs(t, err, expected)
		}
		requireOutcome("first", errkind.Unavailable)
		root.setState(false, Key{AccessKey: "first"}, Key{AccessKey: "second"})
		requireOutcome("first", nil)
		requireOutcome("unknown", errkind.NotFound)

		root.setState(false, Key{AccessKey: "first", IsRevoked: true})
		time.Sleep(time.Second)
		requireOutcome("first", errkind.NotFound)

		root.setState(true, Key{AccessKey: "second", IsRevoked: true})
		time.Sleep(time.Minute - time.Second)
		requireOutcome("second", nil)
		time.Sleep(time.Second)
		requireOutcome("second", errkind.Unavailable)
		root.setState(false)
		requireOutcome("second", errkind.NotFound)
	})
}

func TestKeysFromBeforeASuspensionAreNotUsed(t *testing.T) {
	root := &memoryRoot{changes: []Key{{AccessKey: "revoked"}, {AccessKey: "valid"}}}
	cache := &Cache{clock: clock.NewShared(), getChanges: root.getChanges}
	stepForward := func() {
		reading := clock.ReadWallClock()
		reading.WallTime = cache.clock.GetTime().Add(time.Hour)
		cache.clock.ApplyReading(reading)
	}
	cache.clock.ApplyReading(clock.ReadWallClock())
	_, err := cache.GetKey(t.Context(), "revoked")
	require.NoError(t, err)

	root.setState(true, Key{AccessKey: "revoked", IsRevoked: true})
	stepForward()
	_, err = cache.GetKey(t.Context(), "revoked")
	require.ErrorIs(t, err, errkind.Unavailable)

	// The root's own answer may be the one that corrects the time.
	root.setState(false)
	stepForwardOnce := sync.OnceFunc(stepForward)
	cache.getChanges = func(ctx context.Context, afterVersion uint64) (Changes, error) {
		stepForwardOnce()
		return root.getChanges(ctx, afterVersion)
	}
	_, err = cache.GetKey(t.Context(), "valid")
	require.NoError(t, err)
	_, err = cache.GetKey(t.Context(), "revoked")
	require.ErrorIs(t, err, errkind.NotFound)
}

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
