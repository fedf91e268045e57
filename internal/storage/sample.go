package storage

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

const (
	sampleMethod rpc.Method[sampleRequest, struct{}] = "storage.Sample"
	// maxSampleBlocks fits into the minTransferBytes that the call takes from the transfer budget.
	maxSampleBlocks = 16
)

type sampleRequest struct {
	Shard  shard.ID
	Ranges shard.Ranges
}

// VerifySamples has a node read a few blocks of a shard from its disk, past the page cache, and verify them. The reads
// count as conversion traffic. A block that is absent or fails its checksum has kind errkind.Corrupt.
func (client *Client) VerifySamples(ctx context.Context, location Location, ranges shard.Ranges) error {
	if len(ranges) == 0 {
		return nil
	}
	_, err := sampleMethod.Call(ctx, client.rpc, location.Peer, sampleRequest{location.Shard, ranges})
	return err
}

func (service *Service) verifySamples(ctx context.Context, request sampleRequest) (struct{}, error) {
	owner := &arena{blockCount: request.Ranges.CountBlocks()}
	if owner.blockCount < 1 || owner.blockCount > maxSampleBlocks {
		return struct{}{}, errkind.Invalid.Errorf("a sample of %d blocks is outside the range 1 to %d", owner.blockCount, maxSampleBlocks)
	}
	defer owner.releaseBuffers()
	_, err := service.readSource(qos.WithClass(ctx, qos.ClassConversion), owner, request.Shard, request.Ranges)
	return struct{}{}, err
}
