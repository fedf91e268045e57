package shardstore

import (
	"errors"

	"restripe/internal/shard"
)

// listPreallocatedShards returns the shards that had preallocation at their last change, if its sum exceeds minBytes.
func (account *spaceAccount) listPreallocatedShards(minBytes int64) (ids []shard.ID) {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	var totalBytes int64
	for id, byteCount := range account.preallocatedBytes {
		ids, totalBytes = append(ids, id), totalBytes+byteCount
	}
	if totalBytes <= minBytes {
		return nil
	}
	return ids
}

// releasePreallocation frees the blocks beyond the ends of the shards, which XFS would keep for minutes.
func (store *Store) releasePreallocation(ids []shard.ID) {
	defer store.space.isReleasing.Store(false)
	for _, id := range ids {
		// After a failure the shard stays listed, and the next call of GetSpace tries again.
		_ = store.handles.runWithFile(id, false, func(file *shardFile) error {
			_, err := file.applyChange(
				func() error { return errors.Join(file.ReleasePreallocation(), store.space.updateUsage(id, file)) },
			)
			return err
		})
	}
}
