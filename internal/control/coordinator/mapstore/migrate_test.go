package mapstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestOlderRecordsFormatIsRaisedBeforeMapIsServed(t *testing.T) {
	for storedFormat, expectedFormat := range map[release.Level]release.Level{1: 4, 2: 4, 3: 4, 4: 4, 5: 5} {
		leader, config := tablettest.StartLeader(t), cluster.Config{
			FormatVersion: storedFormat, Settings: metadata.NewDefaultSettings(), ScrubEpoch: 7,
		}
		if storedFormat > 1 {
			config.Settings.PackDelay *= 2
			config.Settings.StagingChunkSize /= 2
		}
		require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
			stored := config
			if storedFormat <= 3 {
				stored.Settings.RangeSplitObjects = 0
			}
			if storedFormat == 1 {
				stored.Settings.PackDelay, stored.Settings.StagingChunkSize = 0, 0
			}
			Editor{Transaction: transaction}.PutConfig(stored)
			return nil
		}))
		config.FormatVersion = expectedFormat
		delta, err := New().serveDelta(t.Context(), leader, tablet.RequestID{}, 0)
		require.NoError(t, err)
		if storedFormat < expectedFormat {
			require.NotZero(t, delta.Config.ShardAccessKey)
			config.ProtectionChangeCount, config.ShardAccessKey = 1, delta.Config.ShardAccessKey
		}
		require.Equal(t, config, *delta.Config)
		stored, err := New().ViewMap(t.Context(), leader)
		require.NoError(t, err)
		require.Equal(t, config, stored.Config)
		require.Equal(t, delta.Version, stored.Version)
	}
}
