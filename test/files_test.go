package test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"restripe/internal/devtools/devcluster"
	"restripe/internal/storage/shardstore"
)

var dataShardPattern = regexp.MustCompile(`-d\d\d`)

type regularFile struct {
	path   string
	status *syscall.Stat_t
}

// listFiles returns the regular files under directory. It skips those that are deleted meanwhile.
func listFiles(t *testing.T, directory string) []regularFile {
	var files []regularFile
	require.NoError(t, filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil
		}
		if err == nil && information.Mode().IsRegular() {
			files = append(files, regularFile{path, information.Sys().(*syscall.Stat_t)})
		}
		return err
	}))
	return files
}

func listShardFiles(t *testing.T, nodes ...devcluster.Node) []regularFile {
	var files []regularFile
	for _, node := range nodes {
		files = append(files, listFiles(t, node.ShardDirectory)...)
	}
	return slices.DeleteFunc(files, func(file regularFile) bool {
		name := filepath.Base(file.path)
		return strings.HasPrefix(name, shardstore.SuperblockNamePrefix) || strings.HasPrefix(name, shardstore.IntentNamePrefix)
	})
}

// selectDataShards returns those of files that are non-empty data shards.
func selectDataShards(files []regularFile) []regularFile {
	return slices.DeleteFunc(slices.Clone(files), func(file regularFile) bool {
		return file.status.Size == 0 || !dataShardPattern.MatchString(filepath.Base(file.path))
	})
}

func sumAllocatedBytes(files []regularFile) (byteCount int64) {
	for _, file := range files {
		byteCount += 512 * file.status.Blocks
	}
	return byteCount
}

func hashFile(t *testing.T, path string) xxh3.Uint128 {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	hasher := xxh3.New()
	_, err = io.Copy(hasher, file)
	require.NoError(t, err)
	return hasher.Sum128()
}

// evictFiles drops files from the page cache, so that every later read of them reaches the disk.
func evictFiles(t *testing.T, files []regularFile) {
	for _, entry := range files {
		file, err := os.Open(entry.path)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// hasBlockDevice reports whether directory is on a file system whose I/O the kernel counts in read_bytes and write_bytes.
func hasBlockDevice(t *testing.T, directory string) bool {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	return status.Type != unix.TMPFS_MAGIC
}
