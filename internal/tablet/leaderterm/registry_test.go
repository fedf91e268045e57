package leaderterm

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

func TestWaitForStateEndsWithTheNextFailedPreparation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var registry Registry[int]
		leader, recoveryTime := &tablet.Leader{}, time.Now().Add(time.Hour)
		go func() {
			registry.RetryPreparation(t.Context(), leader, func(context.Context) error {
				if time.Now().Before(recoveryTime) {
					return errkind.Unavailable.Errorf("the root has no leader")
				}
				return nil
			})
			registry.Register(leader, new(1))
		}()
		_, err := registry.WaitForState(t.Context(), leader)
		require.ErrorIs(t, err, errkind.Unavailable)
		require.ErrorContains(t, err, "the root has no leader")

		time.Sleep(time.Until(recoveryTime))
		state, err := registry.WaitForState(t.Context(), leader)
		require.NoError(t, err, "a failure that precedes the call is not returned")
		require.Equal(t, 1, *state)
	})
}
