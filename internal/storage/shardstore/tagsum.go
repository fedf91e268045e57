package shardstore

import (
	"context"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

// SumTags returns the sum over the stored tags of ranges, to which an absent block adds nothing. It reads only
// checksum pages, through the page cache, so the caller must verify the result against a shard.RowDigest.
func (store *Store) SumTags(ctx context.Context, id shard.ID, ranges shard.Ranges) (sum shard.TagSum, err error) {
	if err := validateRanges(id, ranges); err != nil {
		return sum, err
	}
	err = store.handles.runWithFile(id, false, func(file *shardFile) error {
		return store.gate.runClientRead(func() error {
			return visitEntries(file, ranges, func(_, _ int64, entry []byte) { sum.AddTag(entry) })
		})
	})
	store.byteCounts[qos.GetClass(ctx)].read.Add(ranges.CountBlocks() * entrySize)
	return sum, wrapReadError("read tags of shard", id, store.health.observeError(err))
}
