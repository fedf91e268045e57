// Package shardclient calls storage nodes. Client reads, writes and audits shards, and Builder computes the rows of a
// conversion or a repair on a node.
//
// Direct reads, degraded reads and builds are all one reconstruction: it plans from the sources that answer, adds a
// plan when an input fails or is late, and delivers the first plan that has all inputs. No byte is returned or stored
// before it has been verified, and an absent block is an erasure, never zeros.
package shardclient

import (
	"context"
	"errors"
	"io"
	"slices"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// Client calls storage nodes. The traffic class comes from the context of each call.
type Client struct {
	rpc *rpc.Client
	// local, if not nil, serves the shards of this process without a socket.
	local LocalNode
	// builder is nil unless the client comes from NewThrottled.
	builder      *topology.Peer
	latencies    readLatencies
	readCounts   successCounts
	writeCounts  successCounts
	congestion   *congestionWindows
	slowSources  slowSources
	decodeMemory *budget.SizeClassPool
	// A holder of memberMemory may wait for decodeMemory, and never the reverse.
	memberMemory *budget.SizeClassPool
	cache        *extentCache
}

// LocalNode is the storage node of the client's own process. The caller of each method has budgeted its memory.
type LocalNode interface {
	GetNodeID() topology.NodeID
	// ReadCombination, ReadAndDerive and WriteOutputs do the work of the read, shared read and write methods.
	ReadCombination(context.Context, *shard.Arena, storage.ReadRequest) (shard.Buffer, shard.TagSum, error)
	ReadAndDerive(context.Context, *shard.Arena, storage.SharedReadRequest) (shard.Buffer, error)
	WriteOutputs(context.Context, *shard.Arena, storage.WriteRequest, []shard.Buffer) error
	// HasSlowReads reports whether the latest disk read of a repair took at least SlowReadDuration.
	HasSlowReads() bool
	// RequireResponsiveDisk returns an errkind.Unavailable error while the disk hangs.
	RequireResponsiveDisk(context.Context) error
}

// New returns a client that calls nodes through client.
func New(client *rpc.Client) *Client { return NewCaching(client, 0) }

// NewCaching is New with cacheBytes of memory for the packed extents that are read repeatedly.
func NewCaching(client *rpc.Client, cacheBytes int64) *Client {
	return &Client{
		rpc:        client,
		congestion: newCongestionWindows(client.CountSlowArrivals),
		decodeMemory: budget.NewSizeClassPool(
			decodeMemoryBytes,
		),
		memberMemory: budget.NewSizeClassPool(memberMemoryBytes),
		cache:        newExtentCache(cacheBytes),
	}
}

// WriteShards durably stores one buffer in each of shards, which are all on peer.
func (client *Client) WriteShards(
	ctx context.Context,
	peer topology.Peer,
	shards []shard.ID,
	ranges shard.Ranges,
	buffers []shard.Buffer,
) error {
	return client.sendWrite(ctx, peer, storage.NodeWrite{Shards: shards, Buffers: buffers}, ranges)
}

// sendWrite is WriteShards with a generation.
func (client *Client) sendWrite(
	ctx context.Context,
	peer topology.Peer,
	write storage.NodeWrite,
	ranges shard.Ranges,
) error {
	shards, buffers := write.Shards, write.Buffers
	// The node splits the payload by ranges, so a buffer of another size would shift the parity after it undetected.
	expectedSize := shard.GetBufferSize(ranges.CountBlocks())
	if len(buffers) != len(shards) ||
		slices.ContainsFunc(buffers, func(buffer shard.Buffer) bool { return int64(len(buffer)) != expectedSize }) {
		return errkind.Invalid.Errorf(
			"a write of %d shards needs as many buffers of %d bytes each, got %d buffers",
			len(shards),
			expectedSize,
			len(buffers),
		)
	}
	request := storage.WriteRequest{
		Ranges: ranges, Builder: client.builder, SpaceUse: shard.GetSpaceUse(ctx),
		Generation: write.Generation, Token: write.Token,
	}
	for index, id := range shards {
		coefficients := make([]byte, len(shards))
		coefficients[index] = 1
		request.Outputs = append(request.Outputs, storage.Output{Shard: id, Coefficients: coefficients})
	}
	err := client.writeOutputs(ctx, peer, request, buffers)
	// A row that a gateway is still writing belongs to no deleted object, so only that gateway's map is stale.
	if stale, isStale := errors.AsType[*storage.StaleWriteError](err); isStale && qos.GetClass(ctx) == qos.ClassClient {
		request.Generation = stale.RequiredGeneration
		return client.writeOutputs(ctx, peer, request, buffers)
	}
	return err
}

func (client *Client) isLocal(peer topology.Peer) bool {
	return client.local != nil && client.local.GetNodeID() == peer.ID
}

func (client *Client) writeOutputs(
	ctx context.Context,
	peer topology.Peer,
	request storage.WriteRequest,
	values []shard.Buffer,
) error {
	if client.isLocal(peer) {
		owner := &shard.Arena{BlockCount: request.Ranges.CountBlocks()}
		defer owner.ReleaseBuffers()
		return client.local.WriteOutputs(ctx, owner, request, values)
	}
	return rpc.RepeatIfStale(func() error {
		report, err := storage.WriteMethod.CallStream(
			ctx,
			client.rpc,
			peer,
			request,
			rpc.NewPayload(shard.GetByteSlices(values)...),
			nil,
		)
		if err != nil {
			return err
		}
		return report.GetError()
	})
}

// readCombination returns a buffer that the caller owns.
func (client *Client) readCombination(
	ctx context.Context,
	peer topology.Peer,
	request storage.ReadRequest,
) (shard.Buffer, error) {
	sum, _, err := client.readWithUnreadTags(ctx, peer, request)
	return sum, err
}

// readWithUnreadTags is readCombination that also returns SourceReport.UnreadTags.
func (client *Client) readWithUnreadTags(
	ctx context.Context,
	peer topology.Peer,
	request storage.ReadRequest,
) (sum shard.Buffer, unreadTags shard.TagSum, err error) {
	owner := &shard.Arena{BlockCount: request.Ranges.CountBlocks()}
	defer owner.ReleaseBuffers()
	if client.isLocal(peer) {
		sum, unreadTags, err = client.local.ReadCombination(ctx, owner, request)
		client.slowSources.recordReport(peer.ID, client.local.HasSlowReads())
	} else {
		receiveSum := func(report storage.SourceReport, payload io.Reader) error {
			if err := report.GetError(); err != nil {
				return err
			}
			client.slowSources.recordReport(peer.ID, report.HasSlowReads)
			sum, unreadTags = owner.AllocateBuffer(), report.UnreadTags
			_, err := io.ReadFull(progressReader{ctx, payload, client.rpc.Health, peer}, sum)
			return err
		}
		err = rpc.RepeatIfStale(func() error {
			_, err := storage.ReadMethod.CallStream(ctx, client.rpc, peer, request, nil, receiveSum)
			return err
		})
	}
	if err != nil {
		return nil, unreadTags, err
	}
	owner.DetachBuffer(sum)
	return sum, unreadTags, nil
}
