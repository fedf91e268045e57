package cluster

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"restripe/internal/metadata"
	"restripe/internal/shard"
)

// ComputeSourceDigest changes whenever another attempt may decode more: when a node of the volume returns or restarts,
// when a current shard becomes healthy, and, because a read error may have been transient, with each scrub.
func (current *Map) ComputeSourceDigest(volume *metadata.Volume) uint64 {
	encoded := binary.AppendVarint(nil, volume.Verified.Time.UnixMilli())
	for _, entry := range volume.ListCommittedShards() {
		if node := current.Nodes[entry.Node]; node.IsUpStorage() {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(entry.Number)), node.GetGeneration())
		}
	}
	for _, entry := range volume.Shards {
		if current.IsShardHealthy(entry) {
			encoded = binary.AppendUvarint(encoded, uint64(entry.Number))
		}
	}
	return xxh3.Hash(encoded)
}

// ListUntriedBlocks returns the undecodable blocks of volume on which its present sources have not failed yet.
func (current *Map) ListUntriedBlocks(volume *metadata.Volume) shard.Ranges {
	blocks := volume.UndecodableBlocks
	if len(blocks) > 0 && volume.Decoding.SourceDigest == current.ComputeSourceDigest(volume) {
		return blocks.SubtractRanges(shard.NewRanges(0, volume.Decoding.NextBlock))
	}
	return blocks
}
