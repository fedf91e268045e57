package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
)

// F808.
func TestRollbacksOfAPeriod(t *testing.T) {
	getTime := func(hour int) time.Time { return time.Date(2030, 1, 1, hour, 0, 0, 0, time.UTC) }
	var current Config
	require.Empty(t, current.ListRollbacks(getTime(0), getTime(9)))

	current.Restore = Restore{Epoch: 1, BackupTime: getTime(6)}
	require.Empty(t, current.ListRollbacks(getTime(0), getTime(6)))
	require.Equal(t, []Rollback{{BackupTime: getTime(6)}}, current.ListRollbacks(getTime(8), getTime(9)))

	current.Rollbacks = []Rollback{{getTime(1), getTime(3)}, {getTime(6), getTime(7)}}
	require.Equal(t, current.Rollbacks, current.ListRollbacks(getTime(2), getTime(9)))
	require.Equal(t, current.Rollbacks[:1], current.ListRollbacks(getTime(0), getTime(2)))
	require.Empty(t, current.ListRollbacks(getTime(4), getTime(5)))
	require.Empty(t, current.ListRollbacks(getTime(8), getTime(9)))
}

// F1383.
func TestRestoreKeepsTheRollbackFromBeforeLevel5(t *testing.T) {
	backupTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for level, expected := range map[release.Level][]Rollback{
		release.Level5 - 1: nil, release.Level5: {{BackupTime: backupTime}},
	} {
		current := Config{FormatVersion: level, Restore: Restore{Epoch: 1, BackupTime: backupTime}}
		current.SetRestore(Restore{Epoch: 2, BackupTime: backupTime.Add(time.Hour)})
		require.Equal(t, expected, current.Rollbacks)
	}
}

// F1560.
func TestRestoreOfALevel4BackupKeepsItsRollbackAfterTheFinalization(t *testing.T) {
	backupTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	backup := Config{FormatVersion: release.Level5 - 1, Restore: Restore{Epoch: 1, BackupTime: backupTime}}
	finalized := backup
	finalized.FormatVersion, finalized.ProtectionChangeCount = release.Level5, 1
	backup.AdoptProtectionRecords([]ProtectionRecord{finalized.GetProtectionRecord()})
	backup.SetRestore(Restore{Epoch: 2, BackupTime: backupTime.Add(time.Hour)})
	require.Equal(t, []Rollback{{BackupTime: backupTime}}, backup.Rollbacks)
}
