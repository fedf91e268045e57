package certificate

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCertificateOutsideValidityPeriodIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate")
	_, futureServer, err := GenerateForLoopback()
	require.NoError(t, err)
	// The clock of synctest starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, os.WriteFile(path, futureServer, 0o600))
		reloader, err := NewReloader(path, path)
		require.NoError(t, err)
		require.ErrorContains(t, reloader.CheckValidity(), "is not valid before")

		_, validServer, err := GenerateForLoopback()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, validServer, 0o600))
		require.NoError(t, reloader.loadFiles())
		require.NoError(t, os.WriteFile(path, futureServer, 0o600))
		require.ErrorContains(t, reloader.loadFiles(), "is not valid before")
		require.NoError(t, reloader.CheckValidity(), "an invalid certificate must not replace a valid one")

		time.Sleep((loopbackLifetimeYears + 1) * 365 * 24 * time.Hour)
		require.ErrorContains(t, reloader.CheckValidity(), "expired at 2010-01-01")
	})
}
