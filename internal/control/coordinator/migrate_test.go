package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestOlderRecordsFormatIsRaisedBeforeMapIsServed(t *testing.T) {
	for storedFormat, expectedFormat := range map[release.Level]release.Level{1: 4, 2: 4, 3: 4, 4: 4, 5: 5} {
		leader, config := tablettest.StartLeader(t), cluster.Config{FormatVersion: storedFormat, Settings: metadata.NewDefaultSettings(), ScrubEpoch: 7}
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
			mapEditor{transaction: transaction}.putConfig(stored)
			return nil
		}))
		config.FormatVersion = expectedFormat
		if storedFormat < expectedFormat {
			config.ProtectionChangeCount = 1
		}
		delta, err := newMapStore().serveDelta(t.Context(), leader, tablet.RequestID{}, 0)
		require.NoError(t, err)
		require.Equal(t, config, *delta.Config)
		stored, err := newMapStore().viewMap(t.Context(), leader)
		require.NoError(t, err)
		require.Equal(t, config, stored.Config)
		require.Equal(t, delta.Version, stored.Version)
	}
}

func TestUpgradePausesConversionsOnlyIfVolumesMayExceedTheFailureDomain(t *testing.T) {
	for name, test := range map[string]struct {
		hostCount        int
		isRestored       bool
		hasNarrowCohort  bool
		expectedDomain   placement.Domain
		isPausedExpected bool
	}{
		"enough hosts":             {hostCount: 5, expectedDomain: placement.HostDomain},
		"too few hosts":            {hostCount: 4},
		"restore on enough hosts":  {hostCount: 5, isRestored: true, expectedDomain: placement.HostDomain},
		"restore on too few hosts": {hostCount: 4, isRestored: true, isPausedExpected: true},
		"more tolerant cohort":     {hostCount: 4, hasNarrowCohort: true, isPausedExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, slices.Repeat([]int{4}, test.hostCount)...)
			// The derivation counts nodes that are down.
			stored := f.stopNodes(1, 2, 3, 4).Config
			stored.FormatVersion, stored.FailureDomain, stored.ProtectionChangeCount = 3, placement.NodeDomain, 0
			if test.isRestored {
				stored.Restore.Epoch = 1
			}
			f.editMap(func(editor mapEditor) error {
				if test.hasNarrowCohort {
					node := editor.Nodes[1]
					node.Cohort = "narrow"
					editor.putNode(node)
					stored.Policies = map[string]cluster.Policy{node.Cohort: {Profile: narrowHostProfile}}
				}
				editor.putConfig(stored)
				return nil
			})
			upgraded := f.editMap(raiseFormat).Config
			require.Equal(t, test.expectedDomain, upgraded.FailureDomain)
			require.Equal(t, test.isPausedExpected, upgraded.IsPausedByUpgrade)
			require.Equal(t, test.isPausedExpected, upgraded.IsCohortPaused("c0"))
			if test.isPausedExpected {
				resumed := f.editMap(func(editor mapEditor) error {
					return setWaveState(editor, WaveStateRequest{State: cluster.WaveRunning})
				})
				require.False(t, resumed.IsPausedByUpgrade || resumed.IsCohortPaused("c0"))
			}
		})
	}
}
