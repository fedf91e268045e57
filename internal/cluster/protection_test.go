package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestRestoreOfAnOlderBackupKeepsTheFinalization(t *testing.T) {
	backup := Config{FormatVersion: 4, ProtectionChangeCount: 1}
	finalized := Config{FormatVersion: 5, RequiredLevel: 5, ProtectionChangeCount: 3}
	backup.AdoptProtectionRecords([]ProtectionRecord{finalized.GetProtectionRecord()})
	require.Equal(t, release.Levels{Active: 4, Required: 5}, backup.GetLevels())
}

func TestMinParityCountDoesNotRiseAheadOfTheData(t *testing.T) {
	config := Config{Settings: metadata.NewDefaultSettings()}
	config.Settings.Code.ParitySlots = 4
	config.Policies = map[string]Policy{"old": {Profile: erasure.Profile{DataCount: 12, ParityCount: 4}}}
	require.Equal(t, 3, config.GetMinParityCount())
	config.Wave.Previous = map[string]erasure.Profile{"old": {DataCount: 12, ParityCount: 2}}
	require.Equal(t, 2, config.GetMinParityCount())
}

// F1044.
func TestRestoreAdoptsTheRevocationsOfEveryRecord(t *testing.T) {
	restored := Config{InitializationID: 1, RevokedSerials: "a"}
	restored.AdoptProtectionRecords([]ProtectionRecord{
		{InitializationID: 1, Version: ProtectionVersion{ChangeCount: 9}, RevokedSerials: "a b"},
		{InitializationID: 1, Version: ProtectionVersion{RestoreEpoch: 1, ChangeCount: 2}, RevokedSerials: "a c"},
		{InitializationID: 2, Version: ProtectionVersion{RestoreEpoch: 2}, RevokedSerials: "d"},
	})
	require.Equal(t, SerialSet("a b c"), restored.RevokedSerials)
}
