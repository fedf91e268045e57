package server

import (
	"path/filepath"

	"restripe/internal/config"
	"restripe/internal/storage"
	"restripe/internal/storage/shardstore"
)

func (node *process) openShardStore() (*shardstore.Store, *storage.LineageGuard, error) {
	lineage, err := node.agent.directory.loadLineageGuard()
	if err != nil {
		return nil, nil, err
	}
	store, err := shardstore.Open(shardstore.Options{
		Directory: filepath.Join(node.settings.Directory, config.ShardSubdirectory), FileSystem: node.fileSystems.Shards,
		JournalDirectory: filepath.Join(node.settings.Directory, journalSubdirectory),
		CapacityBytes:    int64(node.settings.Capacity), ReservedBytes: int64(node.settings.ReservedSpace),
	})
	return store, lineage, err
}
