package shardclient

import (
	"context"
	"errors"
	"io"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// readAndDerive returns a buffer that the caller owns.
func (client *Client) readAndDerive(
	ctx context.Context,
	peer topology.Peer,
	request storage.SharedReadRequest,
) (sum shard.Buffer, err error) {
	owner := &shard.Arena{BlockCount: request.Write.Ranges.CountBlocks()}
	defer owner.ReleaseBuffers()
	if client.isLocal(peer) {
		sum, err = client.local.ReadAndDerive(ctx, owner, request)
	} else {
		sum = owner.AllocateBuffer()
		_, err = storage.SharedReadMethod.CallStream(
			ctx,
			client.rpc,
			peer,
			request,
			nil,
			func(_ struct{}, payload io.Reader) error {
				_, err := io.ReadFull(progressReader{ctx, payload, client.rpc.Health, peer}, sum)
				return err
			},
		)
	}
	if err != nil {
		return nil, err
	}
	owner.DetachBuffer(sum)
	return sum, nil
}

// newSharedRead returns nil unless outputs of plan share the reads of its input inputIndex.
func (batch *executor) newSharedRead(
	plan *candidatePlan,
	inputIndex int,
	ranges shard.Ranges,
) *storage.SharedReadRequest {
	terms := plan.Inputs[inputIndex].Terms
	write := storage.WriteRequest{Ranges: ranges, Builder: &batch.self, IsJob: !batch.layout.FillsHoles}
	for _, planned := range plan.Outputs {
		if plan.FindSharedInput(planned) != inputIndex {
			continue
		}
		coefficients := make([]byte, len(terms))
		for _, required := range planned.SourceTerms {
			column := slices.IndexFunc(terms, func(term erasure.Term) bool { return term.Index == required.Index })
			coefficients[column] = required.Coefficient
		}
		target := batch.layout.Targets[planned.Target]
		write.Generation, write.Token = target.Generation, target.Token
		write.Outputs = append(write.Outputs, storage.Output{Shard: target.Shard, Coefficients: coefficients})
	}
	if len(write.Outputs) == 0 {
		return nil
	}
	return &storage.SharedReadRequest{Terms: plan.NewShardTerms(terms), Write: write}
}

// runSharedRead returns a nil buffer if the input has to be fetched by an ordinary read. That read, and the ordinary
// write of the outputs, then attribute the failure to a source or a target.
func (current *attempt) runSharedRead(ctx context.Context, input *fetch) (shard.Buffer, error) {
	if input.sharedRead == nil {
		return nil, nil
	}
	sum, err := current.client.readAndDerive(ctx, input.source.Peer, *input.sharedRead)
	if ctx.Err() != nil || errors.Is(err, rpc.ErrTransport) {
		return sum, err
	}
	input.hasStoredOutputs = err == nil
	return sum, nil
}

// hasStoredTarget reports whether a finished fetch has stored the attempt's blocks of target.
func (current *attempt) hasStoredTarget(target shard.ID) bool {
	return slices.ContainsFunc(current.fetches, func(input *fetch) bool {
		return input.isDone && input.hasStoredOutputs &&
			slices.ContainsFunc(
				input.sharedRead.Write.Outputs,
				func(stored storage.Output) bool { return stored.Shard == target },
			)
	})
}
