package tabletcall

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

func TestOnlyTransientErrorsBecomeUnavailable(t *testing.T) {
	for _, err := range []error{context.DeadlineExceeded, context.Canceled, routing.ErrUnknownOutcome.Errorf("late"), tablet.ErrLeadershipLost.Errorf("deposed")} {
		require.Equal(t, errkind.Unavailable, errkind.GetKind(ClassifyError(err)))
		require.ErrorIs(t, ClassifyError(err), err)
	}
	for _, err := range []error{nil, errkind.Corrupt.Errorf("lost"), errkind.NoSpace.Errorf("%w", context.Canceled)} {
		require.Equal(t, err, ClassifyError(err))
	}
}
