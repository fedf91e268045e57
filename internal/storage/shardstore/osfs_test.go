package shardstore

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
)

func TestDirectReadsOfEverySizeFillTheirVectors(t *testing.T) {
	path, content := t.TempDir(), make([]byte, 2*bounceBufferBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(filepath.Join(path, "shard"), content, 0o600))
	directory, err := OSFileSystem{}.OpenDirectory(path)
	require.NoError(t, err)
	defer directory.Close()
	file, err := directory.OpenFile("shard", OpenDirect)
	require.NoError(t, err)
	defer file.Close()

	// The reads outnumber the bounce buffers. Those from the last two offsets reach or start at the end of the file.
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, size := range []int{minBouncedBytes - checksumPageSize, minBouncedBytes, bounceBufferBytes, bounceBufferBytes + checksumPageSize} {
		for _, offset := range []int{0, 3 * checksumPageSize, len(content) - 2*checksumPageSize, len(content)} {
			reads.Go(func() {
				page, _ := allocateAligned(checksumPageSize)
				payload, _ := allocateAligned(size - checksumPageSize)
				expected := content[offset:min(offset+size, len(content))]
				byteCount, err := file.ReadVectors([][]byte{page, payload}, int64(offset))
				if len(expected) < size {
					assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
				} else {
					assert.NoError(t, err)
				}
				assert.True(
					t,
					slices.Equal(expected, slices.Concat(page, payload)[:byteCount]),
					"%d bytes at offset %d",
					size,
					offset,
				)
			})
		}
	}
}

func TestRotationalFlagComesFromDiskOfDevice(t *testing.T) {
	for _, test := range []struct {
		disk, partition, flag string
		expected              bool
	}{
		{"ata1/block/sda", "", "1\n", true},
		{"ata1/block/sda", "sda1", "1\n", true},
		{"nvme/nvme0n1", "nvme0n1p1", "0\n", false},
		{"virtio1/block/vda", "", "1\n", false},
	} {
		diskPath, linkPath := filepath.Join(t.TempDir(), test.disk), filepath.Join(t.TempDir(), "8:0")
		require.False(t, isRotationalDevice(linkPath))
		for _, name := range []string{"queue", test.partition} {
			require.NoError(t, os.MkdirAll(filepath.Join(diskPath, name), 0o700))
		}
		require.NoError(t, os.WriteFile(filepath.Join(diskPath, "queue", "rotational"), []byte(test.flag), 0o600))
		require.NoError(t, os.Symlink(filepath.Join(diskPath, test.partition), linkPath))
		require.Equal(t, test.expected, isRotationalDevice(linkPath), test.disk)
	}
}

func FuzzParseFileName(f *testing.F) {
	for _, name := range []string{"7-1-1-d03.v1", "0-0-0-p1-00-12.v2", "4294967296-1-1-d03.v1", "1-1-1-p1-12-06.v1", "1-1-1-d03.v1\n", ""} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if id, version, isShardFile := parseFileName(name); isShardFile {
			require.NoError(t, id.Role.Validate())
			require.Equal(t, name, formatFileName(id, version))
		}
	})
}

func FuzzFileNameRoundTrip(f *testing.F) {
	f.Add(uint64(1<<64-1), uint32(1<<32-1), uint8(11), uint8(0), uint8(0))
	f.Add(uint64(0), uint32(0), uint8(2), uint8(6), uint8(12))
	f.Fuzz(func(t *testing.T, volume uint64, number uint32, index, start, end uint8) {
		id := shard.ID{
			Volume: shard.VolumeID(volume),
			Number: number,
			Role:   erasure.Role{Index: index, Start: start, End: end},
		}
		if id.Role.Validate() != nil {
			return
		}
		parsed, version, isShardFile := parseFileName(GetFileName(id))
		require.True(t, isShardFile)
		require.EqualValues(t, formatVersion, version)
		require.Equal(t, id, parsed)
	})
}
