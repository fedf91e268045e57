package storage

import (
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

// NodeWrite is one node's share of a row.
type NodeWrite struct {
	Shards  []shard.ID
	Buffers []shard.Buffer
	// Generation and Token are those of the Location of Shards.
	Generation uint64
	Token      AccessToken
}

// EncodeRow sets the tags of chunks, which are the used data slots of a row at ranges of targets. It returns each
// node's share of the row, and the parity buffers that the caller releases. The targets must include every used data
// slot.
func EncodeRow(
	targets []Location,
	ranges shard.Ranges,
	chunks []shard.Buffer,
) (writes map[topology.Peer]NodeWrite, parity []shard.Buffer) {
	writes = map[topology.Peer]NodeWrite{}
	var parityRoles []erasure.Role
	for _, target := range targets {
		role := target.Shard.Role
		if !role.IsStored(len(chunks)) {
			continue
		}
		var buffer shard.Buffer
		if role.IsData() {
			buffer = chunks[role.Index]
			buffer.SetDataTags(target.Shard.Volume, role, ranges)
		} else {
			buffer = shard.AllocateBuffer(ranges.CountBlocks())
			parityRoles, parity = append(parityRoles, role), append(parity, buffer)
		}
		write := writes[target.Peer]
		writes[target.Peer] = NodeWrite{
			Shards: append(write.Shards, target.Shard), Buffers: append(write.Buffers, buffer),
			Generation: target.Generation, Token: target.Token,
		}
	}
	erasure.Encode(parityRoles, shard.GetByteSlices(chunks), shard.GetByteSlices(parity))
	return writes, parity
}
