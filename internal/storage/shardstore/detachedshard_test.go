package shardstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/shard"
)

func TestChangeAfterRenameOfShardFileSurvivesRestart(t *testing.T) {
	for name, detachFile := range map[string]func(path, otherPath string) error{
		"renamed": os.Rename,
		"replaced by a copy": func(path, otherPath string) error {
			content, err := os.ReadFile(path)
			return errors.Join(err, os.Rename(path, otherPath), os.WriteFile(path, content, 0o600))
		},
		"removed beside a hard link": func(path, otherPath string) error { return errors.Join(os.Link(path, otherPath), os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			options, earlierBlock, laterBlock := newDiskOptions(t), shard.NewRanges(0, 1), shard.NewRanges(1, 1)
			store := openStore(t, options)
			require.NoError(t, writeBlocks(clientContext, store, dataID, earlierBlock))
			require.NoError(t, detachFile(getPath(options, dataID), filepath.Join(t.TempDir(), "other")))
			require.NoError(t, store.Punch(clientContext, dataID, earlierBlock))
			require.NoError(t, writeBlocks(clientContext, store, dataID, laterBlock))
			require.NoError(t, store.Close())

			store = openStore(t, options)
			require.NoError(t, readBlocks(clientContext, store, dataID, laterBlock))
			requireAllocatedRanges(t, store, dataID, laterBlock)
		})
	}
}
