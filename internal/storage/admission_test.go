package storage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/errkind"
	"restripe/internal/rpc"
)

func TestAdmissionFollowsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &admission{tickets: map[buildTicket]rpc.Class{}}
		requestTicket := func(class rpc.Class) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			_, err := a.waitForTicket(ctx, class)
			return err
		}
		require.ErrorIs(t, requestTicket(rpc.ClassCount), errkind.Invalid)

		removeRepair := a.addLoad(rpc.ClassRepair, 1)
		require.ErrorIs(t, requestTicket(rpc.ClassConversion), context.DeadlineExceeded, "conversion yields to repair")
		removeRepair()

		for range maxLoad / pieceLoad {
			require.NoError(t, requestTicket(rpc.ClassConversion))
		}
		require.ErrorIs(t, requestTicket(rpc.ClassConversion), context.DeadlineExceeded)
		require.NoError(t, requestTicket(rpc.ClassRepair), "repair does not wait for conversion")

		time.Sleep(2 * ticketTimeout)
		require.NoError(t, requestTicket(rpc.ClassConversion), "unused tickets expire")
	})
}
