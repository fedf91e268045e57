package tablet

import (
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/vfstest"
)

// Writes start a new log after Pebble has numbered the next manifest, and before it moves the marker.
func TestCrashDuringManifestRotationOpensWithAllSyncedKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var mutex sync.Mutex
	disk, random, syncedKeyCount, syncedKeyCounts := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), 0, map[*vfs.MemFS]int{}
	recordCrashes := func() {
		for _, percent := range []int{0, 50, 100} {
			clone := vfstest.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			// A clone of MemFS can have both names of an unsynced rename, which is atomic on a real file system.
			markers := listTestFiles(t, clone, "marker."+"manifest", "")
			if len(markers) > 1 && len(listTestFiles(t, disk, markers[0], "")) == 0 {
				clone = replaceTestFile(t, clone, markers[0], nil)
			}
			syncedKeyCounts[clone] = syncedKeyCount
		}
	}
	isRotating, hasNewLog := make(chan struct{}), make(chan struct{})
	reportRotation := sync.OnceFunc(func() { close(isRotating) })
	injected := errorfs.Wrap(vfstest.CloneSafeFS{MemFS: disk}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		hasKeys := syncedKeyCount > 0
		if hasKeys {
			recordCrashes()
		}
		mutex.Unlock()
		if hasKeys && operation.Kind == errorfs.OpCreate && strings.HasPrefix(disk.PathBase(operation.Path), manifestPrefix) {
			reportRotation()
			<-hasNewLog
		}
		return nil
	}))
	options := newPebbleOptions()
	options.FS = pebblefs.NewChecksumFS(newTestFileSystem(t, injected, func(err error) { t.Error(err) }), testDirectory)
	options.Logger, options.MaxManifestFileSize, options.DisableAutomaticCompactions = pebbleLogger{}, 1, true
	database, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	for count := 1; count <= sequenceKeyCount; count++ {
		require.NoError(t, database.Set(getSequenceKey(count-1), []byte("value"), pebble.Sync))
		mutex.Lock()
		syncedKeyCount = count
		mutex.Unlock()
		_, err := database.AsyncFlush()
		require.NoError(t, err)
		if <-isRotating; count == 3 {
			close(hasNewLog)
		}
	}
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())

	for clone, expectedKeyCount := range syncedKeyCounts {
		keyCount, err := readSequence(t, clone, "a crash")
		require.NoError(t, err)
		require.GreaterOrEqual(t, keyCount, expectedKeyCount)
	}
}
