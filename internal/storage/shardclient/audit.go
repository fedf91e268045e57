package shardclient

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// SignRanges verifies blocks of a shard on its node and returns their linear signature. A checksum
// failure has kind errkind.Corrupt.
func (client *Client) SignRanges(
	ctx context.Context,
	location storage.Location,
	ranges shard.Ranges,
	seed uint64,
) (shard.Buffer, error) {
	var signature shard.Buffer
	err := client.runWhileHealthy(
		qos.WithClass(ctx, qos.ClassScrub),
		location.Peer,
		func(ctx context.Context) (err error) {
			signature, err = storage.SignMethod.Call(
				ctx,
				client.rpc,
				location.Peer,
				storage.SignatureRequest{Shard: location.Shard, Ranges: ranges, Seed: seed},
			)
			return err
		},
	)
	if err == nil && int64(len(signature)) != shard.GetBufferSize(1) {
		err = errkind.Invalid.Errorf("the signature of shard %s has %d bytes", location.Shard, len(signature))
	}
	return signature, err
}

// AuditShard checks that a shard of a sealed volume holds the expected blocks, of which it may lack the optional ones,
// and punches all others. It fails with errkind.Corrupt if some are absent. Unless the shard differs, it reads no file
// contents.
func (client *Client) AuditShard(
	ctx context.Context,
	location storage.Location,
	expected shard.Ranges,
	optional ...shard.Range,
) error {
	allocated, err := client.trimShard(ctx, location, expected, true)
	if err != nil {
		return err
	}
	return client.verifyHoles(ctx, location, expected.SubtractRanges(optional), allocated)
}

// TrimShard punches all blocks but the expected ones in a shard of a sealed volume, whose build may continue.
func (client *Client) TrimShard(ctx context.Context, location storage.Location, expected shard.Ranges) error {
	_, err := client.trimShard(ctx, location, expected, false)
	return err
}

// trimShard returns the blocks that the shard held together with their checksum pages.
func (client *Client) trimShard(
	ctx context.Context,
	location storage.Location,
	expected shard.Ranges,
	isBuilt bool,
) (allocated shard.Ranges, err error) {
	report, err := storage.InspectMethod.Call(ctx, client.rpc, location.Peer, storage.InspectRequest{
		Shard:          location.Shard,
		ExpectedDigest: expected.ComputeDigest(),
		IsSealing:      true,
		IsBuilt:        isBuilt,
		RootLineage:    storage.GetRootLineage(ctx),
	})
	if err != nil || report.IsAsExpected {
		return expected, err
	}
	if unexpected := report.Allocated.SubtractRanges(expected); len(unexpected) > 0 {
		err = client.PunchRanges(ctx, location, unexpected)
	}
	return report.ListVerifiableBlocks(), err
}

// VerifyShard is AuditShard without the seal and the punch.
func (client *Client) VerifyShard(ctx context.Context, location storage.Location, expected shard.Ranges) error {
	report, err := client.inspectAllocation(ctx, location)
	if err != nil {
		return err
	}
	return client.verifyHoles(ctx, location, expected, report.ListVerifiableBlocks())
}

// ListAllocatedRanges returns the blocks that a shard holds.
func (client *Client) ListAllocatedRanges(ctx context.Context, location storage.Location) (shard.Ranges, error) {
	report, err := client.inspectAllocation(ctx, location)
	return report.Allocated, err
}

func (client *Client) inspectAllocation(ctx context.Context, location storage.Location) (storage.InspectReport, error) {
	return storage.InspectMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.InspectRequest{Shard: location.Shard, ExpectedDigest: shard.Ranges{}.ComputeDigest()},
	)
}

func (client *Client) verifyHoles(
	ctx context.Context,
	location storage.Location,
	expected, allocated shard.Ranges,
) (err error) {
	// A file system or a copy may store zero blocks as holes, so only the checksums can tell that a hole is a loss.
	if holes := expected.SubtractRanges(allocated); len(holes) > 0 {
		_, err = client.SignRanges(ctx, location, holes, 0)
	}
	return err
}

// VerifySamples has a node read a few blocks of a shard from its disk, past the page cache, and verify them. The reads
// count as conversion traffic. A block that is absent or fails its checksum has kind errkind.Corrupt.
func (client *Client) VerifySamples(ctx context.Context, location storage.Location, ranges shard.Ranges) error {
	if len(ranges) == 0 {
		return nil
	}
	_, err := storage.SampleMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.SampleRequest{Shard: location.Shard, Ranges: ranges},
	)
	return err
}

// ListUnwrittenRanges returns the blocks of ranges that have no checksum, whether or not they are allocated.
func (client *Client) ListUnwrittenRanges(
	ctx context.Context,
	location storage.Location,
	ranges shard.Ranges,
) (shard.Ranges, error) {
	return storage.ListUnwrittenMethod.Call(
		ctx,
		client.rpc,
		location.Peer,
		storage.ListUnwrittenRequest{Shard: location.Shard, Ranges: ranges},
	)
}

// ForeignBlocks are blocks of a data shard that pass their checksums, but do not hold the bytes of their extent.
type ForeignBlocks struct {
	Location storage.Location
	Blocks   shard.Ranges
}

// FindForeignBlocks reads and verifies a whole extent, and compares it with each data shard among sources that is not
// down. The other sources have just decoded all blocks that it returns.
func (client *Client) FindForeignBlocks(
	ctx context.Context,
	extent shard.Extent,
	dataSlots int,
	sources []storage.Location,
) (found []ForeignBlocks, err error) {
	request := ExtentRequest{
		Extent: extent, End: extent.Length, DataSlots: dataSlots, ReportCorrupt: func(shard.ID) {},
		Sources: slices.DeleteFunc(slices.Clone(sources), func(source storage.Location) bool { return source.IsDown }),
	}
	data, err := client.ReadExtent(ctx, request)
	if err != nil {
		return nil, err
	}
	verified := slices.Concat(data.Parts...)
	data.ReleaseBuffers()
	for _, read := range divideRequest(request) {
		for _, source := range request.Sources {
			role := source.Shard.Role
			if !role.IsData() || !slices.Contains(read.Slots, int(role.Index)) {
				continue
			}
			blocks, err := client.compareBlocks(ctx, source, read, extent.Offset, verified)
			if err != nil && !errors.Is(err, errkind.Corrupt) {
				return nil, err
			}
			if len(blocks) > 0 {
				found = append(found, ForeignBlocks{source, blocks})
			}
		}
	}
	return found, nil
}

// compareBlocks returns the blocks of read in which source differs from verified, the bytes from rowOffset on of the
// row.
func (client *Client) compareBlocks(
	ctx context.Context,
	source storage.Location,
	read DataRequest,
	rowOffset int64,
	verified []byte,
) (differing shard.Ranges, err error) {
	slot := int64(source.Shard.Role.Index)
	read.Sources, read.Slots = []storage.Location{source}, []int{int(slot)}
	chunks, err := client.readSlots(ctx, read, verification{})
	if err != nil {
		return nil, err
	}
	defer shard.ReleaseBuffers(chunks...)
	for position, block := range (shard.Ranges{read.Blocks}).IterateBlocks {
		offset := (slot*read.Chunk.Count+block-read.Chunk.Start)*shard.BlockSize - rowOffset
		start, end := max(offset, 0), min(offset+shard.BlockSize, int64(len(verified)))
		if start < end && !bytes.Equal(verified[start:end], chunks[0].GetBlock(position)[start-offset:end-offset]) {
			differing = differing.AppendRange(shard.Range{Start: block, Count: 1})
		}
	}
	return differing, nil
}
