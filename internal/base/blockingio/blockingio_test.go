package blockingio_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/blockingio"
)

func TestCallsTransferBytesAndReportErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	// The collector scans the stacks of goroutines that are in a system call.
	go func() {
		for t.Context().Err() == nil {
			runtime.GC()
		}
	}()
	const offset = 5 << 30
	descriptor := int(file.Fd())
	for value := range byte(20) {
		byteCount, err := blockingio.Pwritev(descriptor, [][]byte{{1, 2}, nil, {value}}, offset)
		require.NoError(t, err)
		require.Equal(t, 3, byteCount)
		require.NoError(t, blockingio.Fdatasync(descriptor))
		vectors := [][]byte{make([]byte, 1), make([]byte, 3)}
		byteCount, err = blockingio.Preadv(descriptor, vectors, offset)
		require.NoError(t, err)
		require.Equal(t, 3, byteCount)
		require.Equal(t, [][]byte{{1}, {2, value, 0}}, vectors)
	}
	info, err := file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, offset+3, info.Size())
	require.NoError(t, blockingio.Fsync(descriptor))
	require.ErrorIs(t, blockingio.Fsync(-1), unix.EBADF)
	require.NoError(t, blockingio.Unlinkat(unix.AT_FDCWD, path))
	require.ErrorIs(t, blockingio.Unlinkat(unix.AT_FDCWD, path), os.ErrNotExist)
}
