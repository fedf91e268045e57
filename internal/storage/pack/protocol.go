// Package pack is the builder of moved rows. A storage node reads the members of a row, verifies them, and writes
// them to a packed volume behind an index. It changes no metadata, so a call that is late or repeated leaves only
// garbage.
package pack

import (
	"context"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

const buildMethod rpc.Method[Request, Result] = "pack.BuildRow"

const (
	// MaxMemberCount bounds the memory of a row of tiny members, each of which is read as a whole block.
	MaxMemberCount = 4096
	// maxChunkBlocks leaves room for an index and one more member beyond the largest chunk size.
	maxChunkBlocks = 3 * storage.MaxPieceBlocks
)

// Member is an extent to move.
type Member struct {
	_ struct{} `cbor:",toarray"`
	// Key is the key of the extent's record, by which a restore finds the copy.
	Key    []byte
	Extent shard.Extent
}

// Request describes one moved row.
type Request struct {
	Code erasure.Code
	// ChunkSize is the cluster's setting in bytes, or the length of the longest small member if that is more.
	ChunkSize int64
	// Members are stored in this order.
	Members []Member
	// Sources has the shards of each member's volume, the preferred ones first.
	Sources map[shard.VolumeID][]storage.Location
	// Targets has one shard for each role of the profile of an open packed volume.
	Targets []storage.Location
	// Blocks are reserved in that volume, and are at least the ChunkBlocks of PlanRow. The row starts at the first.
	Blocks shard.Range
	// SpaceUse limits the space that the row may take on each target.
	SpaceUse shard.SpaceUse
}

// PlanRow returns the index of a row of members, without their checksums. Omitting a member never enlarges the chunks.
func PlanRow(members []Member, dataSlots int, chunkSize int64) (shard.RowIndex, error) {
	planned := make([]shard.Member, len(members))
	for index, member := range members {
		planned[index] = shard.Member{Key: member.Key, Length: member.Extent.Length}
	}
	return shard.PlanMovedRow(planned, dataSlots, chunkSize)
}

// MemberResult is the outcome for one member. Exactly one of Extent and Failure is set.
type MemberResult struct {
	// Extent locates the copy.
	Extent *shard.Extent `cbor:"1,keyasint,omitempty"`
	// Failure says why the member was left out. Its kind is errkind.Corrupt also for a member whose row has been punched.
	Failure *errkind.Encoded `cbor:"2,keyasint,omitempty"`
	// CorruptSources have failed their checksums in the member's row. That is damage only if the row is still live.
	CorruptSources []shard.ID `cbor:"3,keyasint,omitempty"`
}

// Result describes a row whose chunks are all synced. No row was written if no member has an extent.
type Result struct {
	// Members corresponds to Request.Members.
	Members []MemberResult
	// FailedTargets are the nodes whose writes have failed. BuildRow returns them together with an error.
	FailedTargets []topology.NodeID
	// Failure carries the error of BuildRow.
	Failure *errkind.Encoded
}

// BuildRow has builder, which may be any storage node, write one row. It waits while the builder is reachable.
//
// After an error the blocks must not be used again. Its kind is shard.ErrSealed or shard.ErrReused if a target
// refuses the volume, and errkind.NoSpace if one is too full for request.SpaceUse.
func BuildRow(
	ctx context.Context,
	client *rpc.Client,
	builder topology.Peer,
	request Request,
) (result Result, err error) {
	err = client.Health.RunWhileReachable(
		qos.WithClass(ctx, qos.ClassControl),
		builder,
		func(ctx context.Context) (err error) {
			result, err = buildMethod.Call(ctx, client, builder, request)
			return err
		},
	)
	if err != nil {
		return Result{}, err
	}
	return result, result.Failure.DecodeError()
}

func (request Request) validate() error {
	if err := request.Code.Validate(); err != nil {
		return err
	}
	if len(request.Members) > MaxMemberCount || request.SpaceUse >= shard.SpaceUseCount {
		return errkind.Invalid.Errorf(
			"a row needs at most %d members and a known space use, got %d members and use %d",
			MaxMemberCount,
			len(request.Members),
			request.SpaceUse,
		)
	}
	index, err := PlanRow(request.Members, request.Code.DataSlots, request.ChunkSize)
	if err != nil {
		return err
	}
	if chunkBlocks := index.Shape.ChunkBlocks; chunkBlocks > min(request.Blocks.Count, maxChunkBlocks) {
		return errkind.Invalid.Errorf(
			"the row has chunks of %d blocks; %d are reserved, and the maximum is %d",
			chunkBlocks,
			request.Blocks.Count,
			maxChunkBlocks,
		)
	}
	for _, member := range request.Members {
		extent := member.Extent
		if len(request.Sources[extent.Volume]) == 0 {
			return errkind.Invalid.Errorf("the request has no sources of volume %s", extent.Volume)
		}
		shape := extent.GetShape(request.Code.DataSlots)
		if shape.UsedSlots > request.Code.DataSlots || shape.ChunkBlocks > maxChunkBlocks || extent.Offset < 0 ||
			extent.Offset+extent.Length > shape.GetCapacity() {
			return errkind.Invalid.Errorf(
				"%d bytes at offset %d are impossible in a row of %d chunks of %d blocks",
				extent.Length,
				extent.Offset,
				shape.UsedSlots,
				shape.ChunkBlocks,
			)
		}
	}
	return request.validateTargets()
}

// validateTargets keeps a row from being reported as durable without its parity.
func (request Request) validateTargets() error {
	roles := map[erasure.Role]bool{}
	for _, target := range request.Targets {
		roles[target.Shard.Role] = target.Shard.Volume == request.Targets[0].Shard.Volume
	}
	for _, profile := range request.Code.ListProfiles() {
		expectedRoles := request.Code.ListRoles(profile)
		if len(expectedRoles) == len(request.Targets) &&
			!slices.ContainsFunc(expectedRoles, func(role erasure.Role) bool { return !roles[role] }) {
			return nil
		}
	}
	return errkind.Invalid.Errorf(
		"the %d targets are not the shards of one volume under one profile",
		len(request.Targets),
	)
}
