package shardstore

import (
	"bytes"
	"context"
	"slices"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/qos"
	"restripe/internal/shard"
)

// ReadPayload fills the payload of buffer with one disk read per range, and zeroes its tags. It skips the checksums,
// so the caller must verify the bytes against a shard.RowDigest. It is for client reads, and uses the page cache.
//
// After an error, or a block that may be a hole, it has the result of Read.
func (store *Store) ReadPayload(ctx context.Context, id shard.ID, ranges shard.Ranges, buffer shard.Buffer) error {
	if err := validateRequest(id, ranges, buffer); err != nil {
		return err
	}
	skippedPage := pool.Get(checksumPageSize)
	defer pool.Put(skippedPage)
	mayHaveHole := false
	err := store.handles.runWithFile(id, false, func(file *shardFile) error {
		transfers := planPayloadRead(ranges, buffer.GetPayload(), skippedPage)
		if err := store.runReads(qos.ClassClient, file, transfers); err != nil {
			return err
		}
		// The caller's digest would detect a hole too, but only Read removes it from the page cache.
		mayHaveHole = hasZeroBlock(id, buffer) && slices.ContainsFunc(transfers, func(read transfer) bool {
			return !file.IsWritten(read.offset, read.length)
		})
		return nil
	})
	if store.health.observeError(err) != nil || mayHaveHole {
		return store.Read(ctx, id, ranges, buffer)
	}
	clear(buffer[len(buffer.GetPayload()):])
	return nil
}

// planPayloadRead reads the checksum pages within a range into skippedPage, which costs less than a second transfer.
func planPayloadRead(ranges shard.Ranges, payload, skippedPage []byte) (transfers []transfer) {
	previousEnd := int64(-1)
	for position, part := range splitAtSegments(ranges) {
		if part.Start == previousEnd && part.Start%blocksPerSegment == 0 {
			transfers = appendVector(transfers, getSegmentOffset(part.Start), skippedPage)
		}
		transfers = appendVector(
			transfers,
			GetBlockOffset(part.Start),
			payload[position*shard.BlockSize:][:part.Count*shard.BlockSize],
		)
		previousEnd = part.GetEnd()
	}
	return transfers
}

// hasZeroBlock reports whether a block is all zeros, other than as padding after the bytes of a data chunk.
func hasZeroBlock(id shard.ID, buffer shard.Buffer) bool {
	mayBePadding := id.Role.IsData()
	for position := buffer.CountBlocks() - 1; position >= 0; position-- {
		if bytes.Equal(buffer.GetBlock(position), zeroBlock[:]) {
			if !mayBePadding || position == 0 {
				return true
			}
		} else {
			mayBePadding = false
		}
	}
	return false
}

var zeroBlock [shard.BlockSize]byte
