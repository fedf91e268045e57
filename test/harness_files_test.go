package test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"restripe/internal/base/tcpinfo"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/shard"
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
		return strings.HasPrefix(name, shardstore.SuperblockNamePrefix) ||
			strings.HasPrefix(name, shardstore.IntentNamePrefix)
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
		require.NoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED),
			file.Close()))
	}
}

// hasBlockDevice reports whether directory is on a file system whose I/O the kernel counts in read_bytes and
// write_bytes.
func hasBlockDevice(t *testing.T, directory string) bool {
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	return status.Type != unix.TMPFS_MAGIC
}

// Counters of the kernel, summed over a cluster's processes. All but socketBytes are fields of /proc/PID/io.
const (
	deviceReadBytes  = "read_bytes"
	deviceWriteBytes = "write_bytes"
	// syscallWriteBytes counts writes to files and to sockets, closed ones included.
	syscallWriteBytes = "wchar"
	// socketBytes is tcpi_bytes_received of the TCP sockets that are open at the end of an interval.
	socketBytes = "socket_bytes"
)

type counterSample struct {
	time            time.Time
	processCounters map[string]int64
	// socketCounters is keyed by inode.
	socketCounters map[uint32]int64
}

func sampleCounters(t *testing.T, nodes []devcluster.Node) counterSample {
	sample := counterSample{time: time.Now(), processCounters: map[string]int64{}, socketCounters: map[uint32]int64{}}
	countersByInode, err := tcpinfo.ReadCounters()
	require.NoError(t, err)
	for _, node := range nodes {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.PID))
		require.NoError(t, err)
		for line := range strings.Lines(string(content)) {
			var name string
			var count int64
			_, err := fmt.Sscan(line, &name, &count)
			require.NoError(t, err)
			sample.processCounters[strings.TrimSuffix(name, ":")] += count
		}
		for _, inode := range tcpinfo.ListSocketInodes(node.PID) {
			if counters, isTCP := countersByInode[inode]; isTCP {
				sample.socketCounters[inode] = counters.ReceivedBytes
			}
		}
	}
	return sample
}

// getIncrease returns the growth of the counter name since start.
func (sample counterSample) getIncrease(start counterSample, name string) int64 {
	if name != socketBytes {
		return sample.processCounters[name] - start.processCounters[name]
	}
	var increase int64
	for inode, byteCount := range sample.socketCounters {
		increase += byteCount - start.socketCounters[inode]
	}
	return increase
}

// sparseFile keeps a file's holes apart from its zeros, which archive/tar cannot.
type sparseFile struct {
	Path    string
	Size    int64
	Extents []fileExtent
}

type fileExtent struct {
	Offset int64
	Data   []byte
}

func readSparseFiles(t *testing.T, directory string, isSelected func(name string) bool) (files []sparseFile) {
	for _, entry := range listFiles(t, directory) {
		if isSelected(filepath.Base(entry.path)) {
			path, err := filepath.Rel(directory, entry.path)
			require.NoError(t, err)
			files = append(files, sparseFile{path, entry.status.Size, readExtents(t, entry.path)})
		}
	}
	return files
}

func readExtents(t *testing.T, path string) (extents []fileExtent) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return extents
		}
		require.NoError(t, err)
		end, err = file.Seek(start, unix.SEEK_HOLE)
		require.NoError(t, err)
		extent := fileExtent{start, make([]byte, end-start)}
		_, err = file.ReadAt(extent.Data, start)
		require.NoError(t, err)
		extents = append(extents, extent)
	}
}

func writeSparseFiles(t *testing.T, directory string, files []sparseFile) {
	for _, entry := range files {
		path := filepath.Join(directory, entry.Path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		file, err := os.Create(path)
		require.NoError(t, err)
		for _, extent := range entry.Extents {
			_, err := file.WriteAt(extent.Data, extent.Offset)
			require.NoError(t, err)
		}
		require.NoError(t, errors.Join(file.Truncate(entry.Size), file.Close()))
	}
}

func writeArchive(t *testing.T, path string, content any) {
	var compressed bytes.Buffer
	compressor, err := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	require.NoError(t, err)
	require.NoError(t, errors.Join(gob.NewEncoder(compressor).Encode(content), compressor.Close()))
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755),
		os.WriteFile(path, compressed.Bytes(), 0o644)))
}

func readArchive[Content any](t *testing.T, path string) (content Content) {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(decompressor).Decode(&content))
	return content
}

// countStoredBlocks counts the entries in the checksum pages of shard files.
func countStoredBlocks(t *testing.T, files []regularFile) (blockCount int64) {
	const entrySize, segmentSize = 16, 257 * shard.BlockSize
	for _, file := range files {
		content, err := os.ReadFile(file.path)
		// A listed file may be gone, such as the temporary file of the periodic disk check.
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		require.NoError(t, err)
		for segment := range slices.Chunk(content, segmentSize) {
			// A running write stores its entries before its blocks, so the file may end within a checksum page.
			for entry := range slices.Chunk(segment[:min(len(segment), shard.BlockSize)], entrySize) {
				if [entrySize]byte(entry) != [entrySize]byte{} {
					blockCount++
				}
			}
		}
	}
	return blockCount
}

type fileSnapshot struct {
	inode            uint64
	modificationTime syscall.Timespec
	contentHash      xxh3.Uint128
}

func snapshotDataShards(t *testing.T, nodes []devcluster.Node) map[string]fileSnapshot {
	snapshots := map[string]fileSnapshot{}
	for _, file := range selectDataShards(listShardFiles(t, nodes...)) {
		snapshots[file.path] = fileSnapshot{file.status.Ino, file.status.Mtim, hashFile(t, file.path)}
	}
	return snapshots
}

func snapshotShards(t *testing.T, nodes []devcluster.Node) map[string]fileSnapshot {
	snapshots := map[string]fileSnapshot{}
	for _, file := range listShardFiles(t, nodes...) {
		if shardNamePattern.MatchString(filepath.Base(file.path)) {
			snapshots[file.path] = fileSnapshot{inode: file.status.Ino, contentHash: hashFile(t, file.path)}
		}
	}
	return snapshots
}

func flipByte(t *testing.T, path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content := make([]byte, 1)
	_, err = file.ReadAt(content, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^content[0]}, offset)
	require.NoError(t, err)
}

// destroyShards empties the shard files of nodes that all hold the same 12+3 volumes, and that are too many for a
// repair.
func (cluster *testCluster) destroyShards(names ...string) {
	cluster.t.Helper()
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	for _, name := range names {
		for path := range snapshotShards(cluster.t, []devcluster.Node{cluster.getManifestNode(name)}) {
			require.NoError(cluster.t, os.Truncate(path, 0))
		}
	}
	_, stderr, err := captureOutput(cluster.newAdminCommand("scrub", "--wait", "--timeout", "5m"))
	require.Error(cluster.t, err)
	require.Contains(cluster.t, stderr, "blocks cannot be decoded: see `restripe object damaged --unreadable`")
	cluster.waitUntilHealthy()
	require.Regexp(cluster.t, "blocks cannot be decoded", cluster.getStatus().Outages)
}

func TestCountStoredBlocksAcceptsDeletedAndPartlyWrittenFiles(t *testing.T) {
	directory := t.TempDir()
	partialPath := filepath.Join(directory, "partial")
	// The file holds two entries of 16 bytes, and no block yet.
	require.NoError(t, os.WriteFile(partialPath, bytes.Repeat([]byte{1}, 32), 0o600))
	require.EqualValues(t, 2,
		countStoredBlocks(t, []regularFile{{path: filepath.Join(directory, "deleted")}, {path: partialPath}}))
}

var shardNamePattern = regexp.MustCompile(`-(d\d\d|p\d-)`)
