package object

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
)

func TestOnlyTransientErrorsBecomeUnavailable(t *testing.T) {
	for _, err := range []error{context.DeadlineExceeded, context.Canceled, tablet.ErrUnknownOutcome.Errorf("late"), tablet.ErrLeadershipLost.Errorf("deposed")} {
		require.Equal(t, errkind.Unavailable, errkind.GetKind(classifyError(err)))
		require.ErrorIs(t, classifyError(err), err)
	}
	for _, err := range []error{nil, errkind.Corrupt.Errorf("lost"), errkind.NoSpace.Errorf("%w", context.Canceled)} {
		require.Equal(t, err, classifyError(err))
	}
}

func TestOnlyFetchesMakeAGatewayTooBusyForAnEarlyStart(t *testing.T) {
	memory := newReadBudget(readMemoryBytes)
	stream := &reader{Store: &Store{readMemory: memory}}
	// These windows wait for slow clients.
	for range 12 {
		grant, err := memory.acquireWindow(t.Context(), maxWindowBytes, smallWindowBytes, firstWindow)
		require.NoError(t, err)
		memory.fetchingBytes.Store(0)
		require.True(t, stream.mayStartEarly(&window{grant: grant}))
		memory.fetchingBytes.Store(busyFetchingBytes)
		require.False(t, stream.mayStartEarly(&window{grant: grant}))
	}
}
