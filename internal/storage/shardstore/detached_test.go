package shardstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/storage/shardstore"
)

func TestDiskCheckFailsWhileDirectoryIsDetached(t *testing.T) {
	const expected = "removed, unmounted or replaced"
	path := filepath.Join(t.TempDir(), "shards")
	store := openStore(t, shardstore.Options{Directory: path})
	require.NoError(t, store.CheckDisk(t.Context()))

	require.NoError(t, os.Rename(path, path+".moved"))
	require.ErrorContains(t, store.CheckDisk(t.Context()), expected)
	require.NoError(t, os.Mkdir(path, 0o700))
	require.ErrorContains(t, store.CheckDisk(t.Context()), expected)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".moved", path))
	require.NoError(t, store.CheckDisk(t.Context()))
	require.NoError(t, os.RemoveAll(path))
	require.ErrorContains(t, store.CheckDisk(t.Context()), expected)
}
