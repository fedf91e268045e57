package shardstore

import (
	"errors"
	"io/fs"

	"restripe/internal/shard"
)

// CreateShardFile durably creates an empty file for the shard, unless it has a file. Its errors are those of Write.
func (store *Store) CreateShardFile(id shard.ID) error {
	if err := store.journal.prepareCreation(id); err != nil {
		return wrapError("create shard", id, err)
	}
	return wrapError(
		"create shard",
		id,
		store.health.observeError(store.handles.runWithFile(id, true, func(*shardFile) error { return nil })),
	)
}

// HasShardFile reports whether the file of the shard exists.
func (store *Store) HasShardFile(id shard.ID) (bool, error) {
	err := store.handles.runWithFile(id, false, func(*shardFile) error { return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, wrapError("open shard", id, store.health.observeError(err))
}
