package errkind_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func TestOutermostKindSurvivesEncoding(t *testing.T) {
	err := fmt.Errorf("read: %w",
		errkind.Unavailable.Errorf("100%% of %w", errkind.Corrupt.Errorf("shards: %w", io.EOF)))
	require.Equal(t, errkind.Unavailable, errkind.GetKind(err))
	require.ErrorIs(t, err, errkind.Corrupt)
	require.ErrorIs(t, err, io.EOF)

	decoded := errkind.EncodeError(err).DecodeError()
	require.EqualError(t, decoded, "read: 100% of shards: EOF")
	require.ErrorIs(t, decoded, errkind.Unavailable)
	require.NotErrorIs(t, decoded, errkind.Corrupt)
}

func TestErrorsWithoutKind(t *testing.T) {
	require.NoError(t, errkind.EncodeError(nil).DecodeError())
	decoded := errkind.EncodeError(io.EOF).DecodeError()
	require.EqualError(t, decoded, "EOF")
	require.Empty(t, errkind.GetKind(decoded))
}
