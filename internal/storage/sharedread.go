package storage

import (
	"context"
	"errors"
	"io"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

// sharedReadMethod is a read that also stores the outputs of erasure.Plan.FindSharedInput. Its response payload is the
// sum of the terms.
const sharedReadMethod rpc.Method[sharedReadRequest, struct{}] = "storage.ReadAndDerive"

// sharedReadRequest has outputs whose Coefficients refer to the shards of Terms, in place of a payload.
type sharedReadRequest struct {
	Terms []shardTerm
	Write writeRequest
}

func (service *Service) handleSharedRead(ctx context.Context, request sharedReadRequest, _ io.Reader, respond rpc.Responder[struct{}]) error {
	if err := request.Write.validate(); err != nil {
		return err
	}
	if columnCount := len(request.Write.Outputs[0].Coefficients); columnCount != len(request.Terms) || columnCount == 0 {
		return errkind.Invalid.Errorf("the outputs have %d coefficients for %d terms", columnCount, len(request.Terms))
	}
	defer service.jobs.TrackTransfer(qos.GetClass(ctx))()
	bufferCount := len(request.Terms) + len(request.Write.Outputs) + 1
	return service.withArena(ctx, request.Write.Ranges, bufferCount, func(owner *arena) error {
		sum, err := service.ReadAndDerive(ctx, owner, request)
		if err != nil {
			return err
		}
		return service.exchangeWithCaller(ctx, request.Write.Builder, func() error {
			return respond(struct{}{}, rpc.NewPayload(sum))
		})
	})
}

// ReadAndDerive returns the sum of the terms once the outputs are durable.
func (service *Service) ReadAndDerive(ctx context.Context, owner *arena, request sharedReadRequest) (shard.Buffer, error) {
	write := request.Write
	sources, sumRow := make([]shard.Buffer, len(request.Terms)), make([]byte, len(request.Terms))
	for index, term := range request.Terms {
		source, err := service.readSource(ctx, owner, term.Shard, write.Ranges)
		if err != nil {
			return nil, err
		}
		sources[index], sumRow[index] = source, term.Coefficient
	}
	matrix := [][]byte{sumRow}
	write.Outputs = nil
	for index, derived := range request.Write.Outputs {
		selection := make([]byte, len(request.Write.Outputs))
		selection[index] = 1
		matrix = append(matrix, derived.Coefficients)
		write.Outputs = append(write.Outputs, output{Shard: derived.Shard, Coefficients: selection})
	}
	products := owner.multiplyBuffers(matrix, sources)
	if err := verifyProducts(matrix, sources, products, write.Ranges); err != nil {
		return nil, err
	}
	return products[0], service.WriteOutputs(shard.WithSpaceUse(ctx, write.SpaceUse), owner, write, products[1:])
}

// readAndDerive returns a buffer that the caller owns.
func (client *Client) readAndDerive(ctx context.Context, peer topology.Peer, request sharedReadRequest) (sum shard.Buffer, err error) {
	owner := &arena{blockCount: request.Write.Ranges.CountBlocks()}
	defer owner.releaseBuffers()
	if client.isLocal(peer) {
		sum, err = client.local.ReadAndDerive(ctx, owner, request)
	} else {
		sum = owner.allocateBuffer()
		_, err = sharedReadMethod.CallStream(ctx, client.rpc, peer, request, nil, func(_ struct{}, payload io.Reader) error {
			_, err := io.ReadFull(progressReader{ctx, payload, client.rpc.Health, peer}, sum)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	owner.detachBuffer(sum)
	return sum, nil
}

// newSharedRead returns nil unless outputs of plan share the reads of its input inputIndex.
func (batch *executor) newSharedRead(plan *candidatePlan, inputIndex int, ranges shard.Ranges) *sharedReadRequest {
	terms := plan.Inputs[inputIndex].Terms
	write := writeRequest{Ranges: ranges, Builder: &batch.self, IsJob: !batch.layout.FillsHoles}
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
		write.Generation = target.Generation
		write.Outputs = append(write.Outputs, output{Shard: target.Shard, Coefficients: coefficients})
	}
	if len(write.Outputs) == 0 {
		return nil
	}
	return &sharedReadRequest{Terms: plan.newShardTerms(terms), Write: write}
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
			slices.ContainsFunc(input.sharedRead.Write.Outputs, func(stored output) bool { return stored.Shard == target })
	})
}
