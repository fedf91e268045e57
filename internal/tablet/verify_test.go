package tablet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/vfstest"
)

const (
	testDirectory = "metadata"
	// sequenceKeyCount keys are written by writeSequence.
	sequenceKeyCount = 10
)

func getSequenceKey(index int) []byte { return fmt.Appendf(nil, "key%02d", index) }

func openTestDatabase(t *testing.T, disk vfs.FS) (*pebble.DB, error) {
	ignoreFailure := func(error) {}
	options := HostOptions{Directory: testDirectory, CacheBytes: 1 << 20}
	options.Self.ID = 1
	return openDatabase(options, newTestFileSystem(t, disk, ignoreFailure), ignoreFailure)
}

// writeSequence returns the disk of a power loss, with 2 keys in each of 2 tables and of 3 unflushed logs. It calls
// onOperation before each file system operation, with the number of keys that are synced.
func writeSequence(t *testing.T, onOperation func(disk *vfs.MemFS, syncedKeyCount int)) *vfs.MemFS {
	const flushedKeyCount = 4
	var mutex sync.Mutex
	disk, syncedKeyCount, isCopied := vfs.NewCrashableMem(), 0, make(chan struct{})
	database, err := openTestDatabase(
		t,
		errorfs.Wrap(vfstest.CloneSafeFS{MemFS: disk}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			onOperation(disk, syncedKeyCount)
			isFlushBlocked := syncedKeyCount > flushedKeyCount
			mutex.Unlock()
			if isFlushBlocked && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
				<-isCopied
			}
			return nil
		})),
	)
	require.NoError(t, err)
	defer func() {
		close(isCopied)
		require.NoError(t, database.Close())
	}()
	for count := 1; count <= sequenceKeyCount; count++ {
		require.NoError(t, database.Set(getSequenceKey(count-1), []byte("value"), pebble.Sync))
		mutex.Lock()
		syncedKeyCount = count
		mutex.Unlock()
		if count%2 == 0 && count < sequenceKeyCount {
			isFlushed, err := database.AsyncFlush()
			require.NoError(t, err)
			if count <= flushedKeyCount {
				<-isFlushed
			}
		}
	}
	return vfstest.CrashClone(disk, vfs.CrashCloneCfg{})
}

// readSequence returns the error of the open or of a read. Without one, it requires that the keys are a prefix of those
// written.
func readSequence(t *testing.T, disk vfs.FS, description string) (keyCount int, err error) {
	database, err := openTestDatabase(t, disk)
	if err != nil {
		return 0, err
	}
	defer database.Close()
	var keys [][]byte
	source := &pebbleSource{reader: database}
	source.Scan(getSequenceKey(0), getSequenceKey(sequenceKeyCount), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	if source.err != nil {
		return 0, source.err
	}
	for index, key := range keys {
		require.Equal(t, string(getSequenceKey(index)), string(key), "the database has a gap after: %s", description)
	}
	return len(keys), nil
}

func listTestFiles(t *testing.T, disk vfs.FS, prefix, suffix string) []string {
	names, err := disk.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(
		names, func(name string) bool { return !strings.HasPrefix(name, prefix) || !strings.HasSuffix(name, suffix) },
	)
}

func readTestFile(t *testing.T, disk vfs.FS, name string) []byte {
	file, err := disk.Open(disk.PathJoin(testDirectory, name))
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

// replaceTestFile returns a copy of disk in which the file name has content, or is removed if content is nil.
func replaceTestFile(t *testing.T, disk *vfs.MemFS, name string, content []byte) *vfs.MemFS {
	disk = vfstest.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	path := disk.PathJoin(testDirectory, name)
	require.NoError(t, disk.RemoveAll(path))
	if content != nil {
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return disk
}

func flipBit(content []byte, offset int) []byte {
	content = bytes.Clone(content)
	content[offset] ^= 1
	return content
}

func TestDamagedFileNeverOpensWithAGap(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	disk := writeSequence(t, func(*vfs.MemFS, int) {})
	require.GreaterOrEqual(t, len(listTestFiles(t, disk, "", logSuffix)), 3)
	require.NotEmpty(t, listTestFiles(t, disk, "", tableSuffix))
	for _, name := range listTestFiles(t, disk, "", "") {
		t.Run(name, func(t *testing.T) {
			isNewestLog := name == slices.Max(listTestFiles(t, disk, "", logSuffix))
			checkContent := func(description string, content []byte) {
				if keyCount, err := readSequence(
					t, replaceTestFile(t, disk, name, content), description,
				); err == nil &&
					!isNewestLog {
					require.Equal(t, sequenceKeyCount, keyCount, description)
				}
			}
			checkContent("removal", nil)
			content := readTestFile(t, disk, name)
			for offset := 0; offset < len(content); offset += 1 + len(content)/200*10 {
				checkContent(fmt.Sprint("truncation at ", offset), content[:offset])
				checkContent(fmt.Sprint("flipped bit at ", offset), flipBit(content, offset))
			}
		})
	}
}

func TestPowerLossAtAnyOperationOpensWithAllSyncedKeys(t *testing.T) {
	t.Parallel()
	random, syncedKeyCounts := rand.New(rand.NewPCG(1, 1)), map[*vfs.MemFS]int{}
	writeSequence(t, func(disk *vfs.MemFS, syncedKeyCount int) {
		for _, percent := range []int{0, 50, 100} {
			// Pebble's creation of a database relies on the order of directory entries, which MemFS does not keep.
			if percent != 50 || syncedKeyCount > 0 {
				syncedKeyCounts[vfstest.CrashClone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})] = syncedKeyCount
			}
		}
	})
	for disk, syncedKeyCount := range syncedKeyCounts {
		keyCount, err := readSequence(t, disk, "power loss")
		require.NoError(t, err)
		require.GreaterOrEqual(t, keyCount, syncedKeyCount)
	}
}

func TestTornTailOpens(t *testing.T) {
	t.Parallel()
	disk := writeSequence(t, func(*vfs.MemFS, int) {})
	for _, name := range []string{slices.Max(listTestFiles(t, disk, manifestPrefix, "")), slices.Max(listTestFiles(t, disk, "", logSuffix))} {
		content := readTestFile(t, disk, name)
		for _, tail := range [][]byte{content[:3], content[:20], make([]byte, 512)} {
			torn := replaceTestFile(t, disk, name, slices.Concat(content, tail))
			for range 2 {
				keyCount, err := readSequence(t, torn, "torn tail")
				require.NoError(t, err, name)
				require.Equal(t, sequenceKeyCount, keyCount, name)
			}
		}
	}
}

func TestRefusedDatabaseIsLeftUnchanged(t *testing.T) {
	t.Parallel()
	disk := writeSequence(t, func(*vfs.MemFS, int) {})
	name := slices.Max(listTestFiles(t, disk, manifestPrefix, ""))
	content := readTestFile(t, disk, name)
	damaged := replaceTestFile(t, disk, name, flipBit(content, len(content)-1))
	_, err := openTestDatabase(t, damaged)
	require.ErrorIs(t, err, errkind.Corrupt)
	require.ErrorContains(t, err, name)
	require.Equal(t, listTestFiles(t, disk, "", ""), listTestFiles(t, damaged, "", ""))
}

// An earlier version replaces the manifest and the logs before it reads the format number, and stores no checksums.
func TestManifestWithoutChecksumOpensOnlyIfAllRecordsAreValid(t *testing.T) {
	t.Parallel()
	disk, options := writeSequence(t, func(*vfs.MemFS, int) {}), newPebbleOptions()
	options.FS, options.Logger = disk, pebbleLogger{}
	database, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, database.Close())

	name := slices.Max(listTestFiles(t, disk, manifestPrefix, ""))
	content := readTestFile(t, disk, name)
	_, err = openTestDatabase(t, replaceTestFile(t, disk, name, flipBit(content, len(content)-1)))
	require.ErrorIs(t, err, errkind.Corrupt)

	keyCount, err := readSequence(t, disk, "an open without checksums")
	require.NoError(t, err)
	require.Equal(t, sequenceKeyCount, keyCount)
}

// The copies are from one run, and from restarts of its first and of its last state.
func TestCopyOverAnotherCopyNeverOpensWithAGap(t *testing.T) {
	t.Parallel()
	copies := map[string]*vfs.MemFS{}
	restarted := writeSequence(t, func(disk *vfs.MemFS, syncedKeyCount int) {
		if name := fmt.Sprint(syncedKeyCount, " keys"); syncedKeyCount > 0 && copies[name] == nil {
			copies[name] = vfstest.CrashClone(disk, vfs.CrashCloneCfg{})
		}
	})
	early := vfstest.CrashClone(copies["1 keys"], vfs.CrashCloneCfg{})
	for name, disk := range map[string]*vfs.MemFS{"a late restart": restarted, "an early restart": early} {
		_, err := readSequence(t, disk, name)
		require.NoError(t, err)
		copies[name] = disk
	}
	for sourceName, source := range copies {
		for targetName, target := range copies {
			for _, name := range listTestFiles(t, source, "", "") {
				target = replaceTestFile(t, target, name, readTestFile(t, source, name))
			}
			if _, err := readSequence(t, target, sourceName+" over "+targetName); sourceName == targetName {
				require.NoError(t, err)
			}
		}
	}
}

// Writes start a new log after Pebble has numbered the next manifest, and before it moves the marker.
func TestCrashDuringManifestRotationOpensWithAllSyncedKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var mutex sync.Mutex
	disk, random, syncedKeyCount, syncedKeyCounts := vfs.NewCrashableMem(), rand.New(
		rand.NewPCG(1, 1),
	), 0, map[*vfs.MemFS]int{}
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
		<-isRotating
		if count == 3 {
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

func findNewestFile(t *testing.T, directory, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	return slices.Max(paths)
}

// restartInDirectory restarts a node whose disk is a directory of the operating system.
func (c *testCluster) restartInDirectory(node *testNode) {
	node.endpoint.Close()
	require.NoError(c.t, node.host.Close())
	node.endpoint = rpctest.StartEndpoint(c.t, c.credentials, node.peer)
	options := node.host.options
	options.Server, options.Client = node.endpoint.Server, node.endpoint.Client
	host, err := OpenHost(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = host.Close() })
	registerTestMethods(host)
	node.host = host
}

func TestWritesAfterRemovalOfTheLogSurviveARestart(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, damageLog := range map[string]func(path string) error{
		"removed":   os.Remove,
		"renamed":   func(path string) error { return os.Rename(path, path+".1") },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, 1<<20), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1, HostOptions{FileSystem: pebblefs.WrapOSFileSystem(vfs.Default)})
			node := c.nodes[0]
			// The later rounds reuse the names of the damaged logs.
			for round := range int64(4) {
				c.incrementRange("key", 4*round+1, 4*round+2)
				require.NoError(t, damageLog(findNewestFile(t, node.host.options.Directory, "*"+logSuffix)))
				c.incrementRange("key", 4*round+3, 4*round+4)
			}
			c.restartInDirectory(node)
			c.requireCall(getCountMethod, "key", 16)
		})
	}
}

func TestHostStopsWithoutItsDirectoryOrManifest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, damageDirectory := range map[string]func(directory, manifest string) error{
		"removed":  func(directory, _ string) error { return os.RemoveAll(directory) },
		"renamed":  func(directory, _ string) error { return os.Rename(directory, directory+".old") },
		"manifest": func(_, manifest string) error { return os.Remove(manifest) },
		"replaced by a copy": func(directory, _ string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1, HostOptions{FileSystem: pebblefs.WrapOSFileSystem(vfs.Default)})
			c.incrementRange("key", 1, 2)
			c.restartInDirectory(c.nodes[0])
			c.incrementRange("key", 3, 4)
			host := c.nodes[0].host
			require.NoError(
				t,
				damageDirectory(host.options.Directory, findNewestFile(t, host.options.Directory, manifestPrefix+"*")),
			)
			ctx, cancel := context.WithTimeout(host.ctx, waitTimeout)
			defer cancel()
			_, err := incrementMethod.Call(ctx, c.router, testTablet, "key")
			require.Error(t, err)
			_ = host.Close()
			require.Len(t, host.Failed(), 1)
			require.ErrorContains(t, <-host.Failed(), "removed, renamed or replaced")
		})
	}
}

func TestRestartSucceedsAfterRemovalOfAClosedLog(t *testing.T) {
	c := startCluster(t, 1, 1, HostOptions{FileSystem: pebblefs.WrapOSFileSystem(vfs.Default)})
	directory := c.nodes[0].host.options.Directory
	firstLog := findNewestFile(t, directory, "*"+logSuffix)
	for findNewestFile(t, directory, "*"+logSuffix) == firstLog {
		requireTrue(c, fillMethod, fillRequest{Key: "fill", ByteCount: 32 << 10})
	}
	require.NoError(t, os.Remove(firstLog))
	c.incrementRange("key", 1, 2)
	c.restartInDirectory(c.nodes[0])
	c.requireCall(getCountMethod, "key", 2)
}
