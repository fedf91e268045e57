package storage

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
)

func TestAdmissionFollowsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &admission{tickets: map[buildTicket]qos.Class{}, isBackingOff: func() bool { return false }}
		requestTicket := func(class qos.Class) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			_, err := a.waitForTicket(ctx, admissionRequest{Class: class})
			return err
		}
		require.ErrorIs(t, requestTicket(qos.ClassCount), errkind.Invalid)

		repair := a.addLoad(qos.ClassRepair, 1)
		require.ErrorIs(t, requestTicket(qos.ClassConversion), context.DeadlineExceeded, "conversion yields to repair")
		a.setCaps(0.1, 0.3, 1e9)
		require.NoError(t, requestTicket(qos.ClassConversion), "the link has room for both caps")
		repair.removeLoad()
		time.Sleep(2 * ticketTimeout)

		for range maxLoad / pieceLoad {
			require.NoError(t, requestTicket(qos.ClassConversion))
		}
		require.ErrorIs(t, requestTicket(qos.ClassConversion), context.DeadlineExceeded)
		require.NoError(t, requestTicket(qos.ClassRepair), "repair does not wait for conversion")

		time.Sleep(2 * ticketTimeout)
		require.NoError(t, requestTicket(qos.ClassConversion), "unused tickets expire")

		time.Sleep(2 * ticketTimeout)
		inputs := a.addLoad(qos.ClassConversion, maxLoad)
		require.ErrorIs(t, requestTicket(qos.ClassConversion), context.DeadlineExceeded)
		inputs.reduceLoad(1)
		require.NoError(t, requestTicket(qos.ClassConversion), "an input that has arrived is no load")
		inputs.removeLoad()
		time.Sleep(2 * ticketTimeout)
		require.Zero(t, a.addLoad(qos.ClassConversion, 0).admission.loads)
	})
}

func TestBackingOffNodeAdmitsOneFullPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &admission{tickets: map[buildTicket]qos.Class{}, isBackingOff: func() bool { return true }}
		var admittedCount atomic.Int64
		tickets := make(chan buildTicket, 4)
		for range cap(tickets) {
			go func() {
				if ticket, err := a.waitForTicket(t.Context(), admissionRequest{Class: qos.ClassConversion}); err == nil {
					admittedCount.Add(1)
					tickets <- ticket
				}
			}()
		}
		startPiece := func(blockCount int64) (removePiece func()) {
			ticket := <-tickets
			defer synctest.Wait()
			defer a.releaseTicket(ticket)
			return a.addPiece(qos.ClassConversion, blockCount)
		}
		removeFullPiece := startPiece(MaxPieceBlocks)
		time.Sleep(10 * ticketTimeout)
		require.EqualValues(t, 1, admittedCount.Load(), "a piece counts for longer than its ticket")

		removeFullPiece()
		startPiece(maxBackoffBlocks / 2)
		startPiece(maxBackoffBlocks / 2)
		require.EqualValues(t, 3, admittedCount.Load(), "small pieces run together")
	})
}

func TestAdmissionServesHighestPriorityUnlessAnotherHasWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &admission{tickets: map[buildTicket]qos.Class{}, isBackingOff: func() bool { return false }}
		load, admitted := a.addLoad(qos.ClassConversion, maxLoad), make(chan float64, 3)
		requestTicket := func(priority float64) {
			if _, err := a.waitForTicket(t.Context(), admissionRequest{qos.ClassConversion, priority}); err == nil {
				admitted <- priority
			}
		}
		go requestTicket(0)
		time.Sleep(maxPrecedence)
		go requestTicket(0.2)
		time.Sleep(time.Second)
		go requestTicket(0.9)
		synctest.Wait()
		load.reduceLoad(1)
		require.Equal(t, []float64{0, 0.9, 0.2}, []float64{<-admitted, <-admitted, <-admitted})
	})
}

func TestLoadLimitFollowsALowCap(t *testing.T) {
	for linkBytesPerSecond, expected := range map[float64]int{1e3: minLoad, 2.5e6: 6, 1.25e9: maxLoad} {
		a := &admission{isBackingOff: func() bool { return false }}
		a.setCaps(0.1, 0.9, linkBytesPerSecond)
		a.addLoad(qos.ClassConversion, expected-1)
		require.True(t, a.hasRoomLocked(qos.ClassConversion))
		a.addLoad(qos.ClassConversion, 1)
		require.False(t, a.hasRoomLocked(qos.ClassConversion))
		a.setCaps(1, 1, linkBytesPerSecond)
		require.Equal(t, maxLoad, a.getLoadLimitLocked(qos.ClassConversion))
	}
}
