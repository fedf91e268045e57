package storage

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

// Client calls storage nodes. The traffic class comes from the context of each call.
type Client struct {
	rpc *rpc.Client
	// local, if not nil, serves the shards of this process without a socket.
	local LocalNode
	// builder is nil unless the client comes from NewThrottledClient.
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
	ReadCombination(context.Context, *arena, readRequest) (shard.Buffer, shard.TagSum, error)
	ReadAndDerive(context.Context, *arena, sharedReadRequest) (shard.Buffer, error)
	WriteOutputs(context.Context, *arena, writeRequest, []shard.Buffer) error
	// HasSlowReads reports whether the latest disk read of a repair took at least slowReadDuration.
	HasSlowReads() bool
	// RequireResponsiveDisk returns an errkind.Unavailable error while the disk hangs.
	RequireResponsiveDisk(context.Context) error
}

// NewClient returns a client that calls nodes through client.
func NewClient(client *rpc.Client) *Client { return NewCachingClient(client, 0) }

// NewCachingClient is NewClient with cacheBytes of memory for the packed extents that are read repeatedly.
func NewCachingClient(client *rpc.Client, cacheBytes int64) *Client {
	return &Client{
		rpc: client, congestion: newCongestionWindows(client.CountSlowArrivals),
		decodeMemory: budget.NewSizeClassPool(decodeMemoryBytes), memberMemory: budget.NewSizeClassPool(memberMemoryBytes), cache: newExtentCache(cacheBytes),
	}
}

// WriteShards durably stores one buffer in each of shards, which are all on peer.
func (client *Client) WriteShards(ctx context.Context, peer topology.Peer, shards []shard.ID, ranges shard.Ranges, buffers []shard.Buffer) error {
	return client.sendWrite(ctx, peer, NodeWrite{Shards: shards, Buffers: buffers}, ranges)
}

// sendWrite is WriteShards with a generation.
func (client *Client) sendWrite(ctx context.Context, peer topology.Peer, write NodeWrite, ranges shard.Ranges) error {
	shards, buffers := write.Shards, write.Buffers
	// The node splits the payload by ranges, so a buffer of another size would shift the parity after it undetected.
	expectedSize := shard.GetBufferSize(ranges.CountBlocks())
	if len(buffers) != len(shards) || slices.ContainsFunc(buffers, func(buffer shard.Buffer) bool { return int64(len(buffer)) != expectedSize }) {
		return errkind.Invalid.Errorf("a write of %d shards needs as many buffers of %d bytes each, got %d buffers", len(shards), expectedSize, len(buffers))
	}
	request := writeRequest{Ranges: ranges, Builder: client.builder, SpaceUse: shard.GetSpaceUse(ctx), Generation: write.Generation}
	for index, id := range shards {
		coefficients := make([]byte, len(shards))
		coefficients[index] = 1
		request.Outputs = append(request.Outputs, output{Shard: id, Coefficients: coefficients})
	}
	err := client.writeOutputs(ctx, peer, request, buffers)
	// A row that a gateway is still writing belongs to no deleted object, so only that gateway's map is stale.
	if stale, isStale := errors.AsType[*staleWriteError](err); isStale && qos.GetClass(ctx) == qos.ClassClient {
		request.Generation = stale.requiredGeneration
		return client.writeOutputs(ctx, peer, request, buffers)
	}
	return err
}

func (client *Client) isLocal(peer topology.Peer) bool {
	return client.local != nil && client.local.GetNodeID() == peer.ID
}

func (client *Client) writeOutputs(ctx context.Context, peer topology.Peer, request writeRequest, values []shard.Buffer) error {
	if client.isLocal(peer) {
		owner := &arena{blockCount: request.Ranges.CountBlocks()}
		defer owner.releaseBuffers()
		return client.local.WriteOutputs(ctx, owner, request, values)
	}
	return rpc.RepeatIfStale(func() error {
		report, err := writeMethod.CallStream(ctx, client.rpc, peer, request, rpc.NewPayload(shard.GetByteSlices(values)...), nil)
		if err != nil {
			return err
		}
		return report.getError()
	})
}

// readCombination returns a buffer that the caller owns.
func (client *Client) readCombination(ctx context.Context, peer topology.Peer, request readRequest) (shard.Buffer, error) {
	sum, _, err := client.readWithUnreadTags(ctx, peer, request)
	return sum, err
}

// readWithUnreadTags is readCombination that also returns sourceReport.UnreadTags.
func (client *Client) readWithUnreadTags(ctx context.Context, peer topology.Peer, request readRequest) (sum shard.Buffer, unreadTags shard.TagSum, err error) {
	owner := &arena{blockCount: request.Ranges.CountBlocks()}
	defer owner.releaseBuffers()
	if client.isLocal(peer) {
		sum, unreadTags, err = client.local.ReadCombination(ctx, owner, request)
		client.slowSources.recordReport(peer.ID, client.local.HasSlowReads())
	} else {
		receiveSum := func(report sourceReport, payload io.Reader) error {
			if err := report.getError(); err != nil {
				return err
			}
			client.slowSources.recordReport(peer.ID, report.HasSlowReads)
			sum, unreadTags = owner.allocateBuffer(), report.UnreadTags
			_, err := io.ReadFull(progressReader{ctx, payload, client.rpc.Health, peer}, sum)
			return err
		}
		err = rpc.RepeatIfStale(func() error {
			_, err := readMethod.CallStream(ctx, client.rpc, peer, request, nil, receiveSum)
			return err
		})
	}
	if err != nil {
		return nil, unreadTags, err
	}
	owner.detachBuffer(sum)
	return sum, unreadTags, nil
}

// PunchRanges frees blocks of a shard.
func (client *Client) PunchRanges(ctx context.Context, location Location, ranges shard.Ranges) error {
	_, err := punchMethod.Call(ctx, client.rpc, location.Peer, punchRequest{Shard: location.Shard, Ranges: ranges, RootLineage: getRootLineage(ctx)})
	return err
}

// PunchBuiltShard is PunchRanges for a committed shard of a sealed volume. No late job can write the blocks again.
func (client *Client) PunchBuiltShard(ctx context.Context, location Location, ranges shard.Ranges) error {
	_, err := punchMethod.Call(ctx, client.rpc, location.Peer, punchRequest{IsBuilt: true, Shard: location.Shard, Ranges: ranges, RootLineage: getRootLineage(ctx)})
	return err
}

// DeleteShard removes a shard file. The caller has seen that committed metadata no longer lists it.
func (client *Client) DeleteShard(ctx context.Context, location Location) error {
	_, err := deleteMethod.Call(ctx, client.rpc, location.Peer, deleteRequest{Shard: location.Shard, RootLineage: getRootLineage(ctx)})
	return err
}

// ListShards returns the shard files that a node holds for the volumes of one tablet, or of shardstore.AllTablets.
// For a sweep, which passes shardstore.AllTablets and a ctx of WithRootLineage, it adds the shards that exist only in the journal.
func (client *Client) ListShards(ctx context.Context, peer topology.Peer, tabletID uint32) ([]shard.ID, error) {
	return listMethod.Call(ctx, client.rpc, peer, listRequest{TabletID: tabletID, RootLineage: getRootLineage(ctx)})
}

// EraseJournal removes the copies of earlier writes from a node's journal. It changes no shard, so it needs no lineage.
func (client *Client) EraseJournal(ctx context.Context, peer topology.Peer) error {
	_, err := eraseMethod.Call(ctx, client.rpc, peer, struct{}{})
	return err
}

// SignRanges verifies blocks of a shard on its node and returns their linear signature. A checksum
// failure has kind errkind.Corrupt.
func (client *Client) SignRanges(ctx context.Context, location Location, ranges shard.Ranges, seed uint64) (shard.Buffer, error) {
	var signature shard.Buffer
	err := client.runWhileHealthy(qos.WithClass(ctx, qos.ClassScrub), location.Peer, func(ctx context.Context) (err error) {
		signature, err = signMethod.Call(ctx, client.rpc, location.Peer, signatureRequest{location.Shard, ranges, seed})
		return err
	})
	if err == nil && int64(len(signature)) != shard.GetBufferSize(1) {
		err = errkind.Invalid.Errorf("the signature of shard %s has %d bytes", location.Shard, len(signature))
	}
	return signature, err
}

// AuditShard checks that a shard of a sealed volume holds the expected blocks, of which it may lack the optional ones, and
// punches all others. It fails with errkind.Corrupt if some are absent. Unless the shard differs, it reads no file contents.
func (client *Client) AuditShard(ctx context.Context, location Location, expected shard.Ranges, optional ...shard.Range) error {
	allocated, err := client.trimShard(ctx, location, expected, true)
	if err != nil {
		return err
	}
	return client.verifyHoles(ctx, location, expected.SubtractRanges(optional), allocated)
}

// TrimShard punches all blocks but the expected ones in a shard of a sealed volume, whose build may continue.
func (client *Client) TrimShard(ctx context.Context, location Location, expected shard.Ranges) error {
	_, err := client.trimShard(ctx, location, expected, false)
	return err
}

// trimShard returns the blocks that the shard held together with their checksum pages.
func (client *Client) trimShard(ctx context.Context, location Location, expected shard.Ranges, isBuilt bool) (allocated shard.Ranges, err error) {
	report, err := inspectMethod.Call(ctx, client.rpc, location.Peer, inspectRequest{
		Shard: location.Shard, ExpectedDigest: expected.ComputeDigest(), IsSealing: true, IsBuilt: isBuilt, RootLineage: getRootLineage(ctx),
	})
	if err != nil || report.IsAsExpected {
		return expected, err
	}
	if unexpected := report.Allocated.SubtractRanges(expected); len(unexpected) > 0 {
		err = client.PunchRanges(ctx, location, unexpected)
	}
	return report.listVerifiableBlocks(), err
}

// VerifyShard is AuditShard without the seal and the punch.
func (client *Client) VerifyShard(ctx context.Context, location Location, expected shard.Ranges) error {
	report, err := client.inspectAllocation(ctx, location)
	if err != nil {
		return err
	}
	return client.verifyHoles(ctx, location, expected, report.listVerifiableBlocks())
}

// ListAllocatedRanges returns the blocks that a shard holds.
func (client *Client) ListAllocatedRanges(ctx context.Context, location Location) (shard.Ranges, error) {
	report, err := client.inspectAllocation(ctx, location)
	return report.Allocated, err
}

func (client *Client) inspectAllocation(ctx context.Context, location Location) (inspectReport, error) {
	return inspectMethod.Call(ctx, client.rpc, location.Peer, inspectRequest{Shard: location.Shard, ExpectedDigest: shard.Ranges{}.ComputeDigest()})
}

func (report inspectReport) listVerifiableBlocks() shard.Ranges {
	return report.Allocated.SubtractRanges(report.WithoutChecksums)
}

func (client *Client) verifyHoles(ctx context.Context, location Location, expected, allocated shard.Ranges) (err error) {
	// A file system or a copy may store zero blocks as holes, so only the checksums can tell that a hole is a loss.
	if holes := expected.SubtractRanges(allocated); len(holes) > 0 {
		_, err = client.SignRanges(ctx, location, holes, 0)
	}
	return err
}

// iteratePieces yields consecutive parts of ranges with at most maxBlocks each.
func iteratePieces(ranges shard.Ranges, maxBlocks int64) iter.Seq[shard.Ranges] {
	return func(yield func(shard.Ranges) bool) {
		for len(ranges) > 0 {
			var piece shard.Ranges
			if piece, ranges = ranges.SplitAt(maxBlocks); len(piece) > 0 && !yield(piece) {
				return
			}
		}
	}
}
