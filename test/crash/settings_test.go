package crash

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestConcurrentChangesOfSettingsKeepEachOther(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	_, err := c.admin.ChangeSettings(c.ctx, func(outer *metadata.Settings) error {
		outer.PackDelay = time.Hour
		_, err := c.admin.ChangeSettings(c.ctx, func(inner *metadata.Settings) error {
			inner.GarbageDelay = time.Hour
			return nil
		})
		return err
	})
	require.NoError(t, err)
	c.settings.PackDelay, c.settings.GarbageDelay = time.Hour, time.Hour
	require.Equal(t, c.settings, c.syncMap().Settings)
}
