package pack

import (
	"context"
	"errors"
	"slices"
	"sync"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
)

// rowMemoryBytes holds two full rows of the default chunk size, with their inputs. A larger row takes all of it.
const rowMemoryBytes = 96 << 20

// builder serves the rows that one node builds.
type builder struct {
	client *shardclient.Client
	memory *budget.Pool
}

// RegisterBuilder makes server answer BuildRow with client, which comes from shardclient.NewThrottled.
func RegisterBuilder(server *rpc.Server, client *shardclient.Client) {
	buildMethod.Handle(server, (&builder{client: client, memory: budget.NewPool(rowMemoryBytes)}).buildRow)
}

func (b *builder) buildRow(ctx context.Context, request Request) (Result, error) {
	if err := request.validate(); err != nil {
		return Result{}, err
	}
	ctx = shard.WithSpaceUse(qos.WithClass(ctx, qos.ClassPacking), request.SpaceUse)
	reads := make([]*memberRead, len(request.Members))
	memoryBytes := int64(len(request.Targets)) * shard.GetBufferSize(min(request.Blocks.Count, maxChunkBlocks))
	for index, member := range request.Members {
		reads[index] = newMemberRead(member.Extent, request.Code.DataSlots, request.Sources[member.Extent.Volume])
		// Each block is in the buffer of its call, and after a failure also in that of its decoded member.
		memoryBytes += 2 * reads[index].countBufferBytes()
	}
	grant, err := b.memory.AcquireBytes(ctx, memoryBytes)
	if err != nil {
		return Result{}, err
	}
	defer grant.ReleaseBytes()
	releaseMembers := readMembers(ctx, b.client, request.Code.DataSlots, reads)
	defer releaseMembers()
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	result := Result{Members: make([]MemberResult, len(reads))}
	var copies []memberCopy
	for index, read := range reads {
		result.Members[index] = MemberResult{Failure: errkind.EncodeError(read.err), CorruptSources: read.corruptSources}
		if read.err == nil {
			copies = append(copies, memberCopy{request.Members[index], read.parts})
		}
	}
	if len(copies) == 0 {
		return result, nil
	}
	extents, failedTargets, err := b.writeRow(ctx, request, copies)
	if err != nil {
		return Result{FailedTargets: failedTargets, Failure: errkind.EncodeError(err)}, nil
	}
	for index := range result.Members {
		if result.Members[index].Failure == nil {
			result.Members[index].Extent, extents = &extents[0], extents[1:]
		}
	}
	return result, nil
}

// writeRow returns the extent of each of copies once every chunk is synced.
func (b *builder) writeRow(
	ctx context.Context,
	request Request,
	copies []memberCopy,
) (extents []shard.Extent, failedTargets []topology.NodeID, err error) {
	volume, block := request.Targets[0].Shard.Volume, request.Blocks.Start
	index, chunks, err := assembleRow(copies, request.Code.DataSlots, request.ChunkSize, volume, block)
	if err != nil {
		return nil, nil, err
	}
	defer shard.ReleaseBuffers(chunks...)
	ranges := shard.NewRanges(block, index.Shape.ChunkBlocks)
	writes, parity := storage.EncodeRow(request.Targets, ranges, chunks)
	defer shard.ReleaseBuffers(parity...)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for peer, write := range writes {
		calls.Go(func() {
			writeErr := b.client.WriteShardsWhileHealthy(ctx, peer, write, ranges)
			if writeErr == nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			failedTargets = append(failedTargets, peer.ID)
			// A refusal of the volume matters most, because no retry in that volume can succeed.
			if err == nil || errors.Is(writeErr, shard.ErrSealed) || errors.Is(writeErr, shard.ErrReused) {
				err = writeErr
			}
		})
	}
	calls.Wait()
	if err != nil {
		slices.Sort(failedTargets)
		return nil, failedTargets, err
	}
	return index.GetExtents(volume, block, shard.ComputeRowDigest(chunks)), nil, nil
}
