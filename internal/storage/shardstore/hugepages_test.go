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
				assert.True(t, slices.Equal(expected, slices.Concat(page, payload)[:byteCount]), "%d bytes at offset %d", size, offset)
			})
		}
	}
}
