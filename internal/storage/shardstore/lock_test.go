package shardstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/storage/shardstore"
)

func TestSecondStoreCannotOpenADirectoryUnderAnotherPath(t *testing.T) {
	directory, alias := t.TempDir(), filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(directory, alias))
	openStore := func(path string) (*shardstore.Store, error) {
		return shardstore.Open(shardstore.Options{Directory: path, FileSystem: shardstore.OSFileSystem{}, JournalDirectory: t.TempDir()})
	}
	first, err := openStore(directory)
	require.NoError(t, err)
	_, err = openStore(alias)
	require.ErrorContains(t, err, "only one node may use")

	require.NoError(t, first.Close())
	second, err := openStore(alias)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}
