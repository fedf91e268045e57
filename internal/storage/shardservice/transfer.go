package shardservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func (service *Service) readSource(
	ctx context.Context,
	owner *shard.Arena,
	id shard.ID,
	ranges shard.Ranges,
) (shard.Buffer, error) {
	buffer := owner.AllocateBuffer()
	err := service.readSlices(ctx, id, ranges, buffer, service.readTimedSlice)
	if err == nil {
		err = verifyParity(id, buffer)
	}
	if errors.Is(err, errkind.Corrupt) && qos.GetClass(ctx) == qos.ClassRepair {
		corruptBlocks := service.listCorruptBlocks(ctx, id, ranges, err)
		return buffer, &storage.CorruptSourceError{
			Shard:          id,
			LacksAllBlocks: corruptBlocks.CountBlocks() == ranges.CountBlocks(),
			CorruptBlocks:  corruptBlocks,
		}
	}
	return buffer, attributeCorruption(id, err)
}

// listCorruptBlocks locates the damage in ranges, whose read has failed with cause. That spares a builder a bisection,
// in which it would fetch every other source once per level. It omits what only slow errors would show, because most
// builders decode around the whole read.
func (service *Service) listCorruptBlocks(
	ctx context.Context,
	id shard.ID,
	ranges shard.Ranges,
	cause error,
) (corruptBlocks shard.Ranges) {
	const maxPartCount = 16
	if ranges.CountBlocks() <= 1 {
		return ranges
	}
	if errors.Is(cause, errSlowReadError) {
		return nil
	}
	for _, part := range ranges.SplitEvenly(int(min(ranges.CountBlocks(), maxPartCount))) {
		buffer := shard.AllocateBuffer(part.CountBlocks())
		err := service.readShard(ctx, id, part, buffer)
		shard.ReleaseBuffers(buffer)
		if errors.Is(err, errkind.Corrupt) {
			corruptBlocks = corruptBlocks.AddRanges(service.listCorruptBlocks(ctx, id, part, err))
		}
		if errors.Is(err, errSlowReadError) {
			break
		}
	}
	return corruptBlocks
}

// readSourcePayload is readSource without the checksums, for a client read.
func (service *Service) readSourcePayload(
	ctx context.Context,
	owner *shard.Arena,
	id shard.ID,
	ranges shard.Ranges,
) (shard.Buffer, error) {
	buffer := owner.AllocateBuffer()
	err := service.readSlices(ctx, id, ranges, buffer, service.store.ReadPayload)
	return buffer, attributeCorruption(id, err)
}

func attributeCorruption(id shard.ID, err error) error {
	if errors.Is(err, errkind.Corrupt) {
		return &storage.CorruptSourceError{Shard: id}
	}
	return err
}

// ReadCombination returns the sum of request.Terms in a buffer of owner, and their sum over the tags of request.Unread.
func (service *Service) ReadCombination(
	ctx context.Context,
	owner *shard.Arena,
	request storage.ReadRequest,
) (shard.Buffer, shard.TagSum, error) {
	sources, coefficients := make([]shard.Buffer, len(request.Terms)), make([]byte, len(request.Terms))
	readSource := service.readSource
	if request.IsPayloadOnly {
		readSource = service.readSourcePayload
	}
	for index, term := range request.Terms {
		var err error
		if sources[index], err = readSource(ctx, owner, term.Shard, request.Ranges); err != nil {
			return nil, shard.TagSum{}, err
		}
		coefficients[index] = term.Coefficient
	}
	unreadTags, err := service.sumUnreadTags(ctx, request)
	return owner.MultiplyBuffers([][]byte{coefficients}, sources)[0], unreadTags, err
}

// sumUnreadTags returns the combination of request.Terms over the tags of request.Unread.
func (service *Service) sumUnreadTags(
	ctx context.Context,
	request storage.ReadRequest,
) (combined shard.TagSum, err error) {
	if len(request.Unread) == 0 {
		return combined, nil
	}
	if err := storage.ValidateBlockCount(request.Unread.CountBlocks()); err != nil {
		return combined, err
	}
	for _, term := range request.Terms {
		var sum shard.TagSum
		err := service.disk.runTransfer(ctx, func() (err error) {
			sum, err = service.store.SumTags(ctx, term.Shard, request.Unread)
			return err
		})
		if errors.Is(err, errkind.Corrupt) {
			err = &storage.CorruptSourceError{Shard: term.Shard}
		}
		if err != nil {
			return combined, err
		}
		combined.AddMultiple(term.Coefficient, sum)
	}
	return combined, nil
}

// readUnlessCached answers a conversion from the cache if an earlier call for the same input has failed.
func (service *Service) readUnlessCached(
	ctx context.Context,
	owner *shard.Arena,
	request storage.ReadRequest,
) (shard.Buffer, shard.TagSum, error) {
	if qos.GetClass(ctx) == qos.ClassConversion {
		if buffer := service.inputs.TakeInput(request.Terms, request.Ranges); buffer != nil {
			owner.AdoptBuffer(buffer)
			return buffer, shard.TagSum{}, nil
		}
	}
	return service.ReadCombination(ctx, owner, request)
}

func (service *Service) handleRead(
	ctx context.Context,
	request storage.ReadRequest,
	_ io.Reader,
	respond rpc.Responder[storage.SourceReport],
) error {
	if len(request.Terms) == 0 {
		return errkind.Invalid.Errorf("the read request has no terms")
	}
	if err := service.newTokenVerifier(ctx).verifyTerms(request.Token, request.Terms); err != nil {
		return err
	}
	defer service.jobs.TrackTransfer(qos.GetClass(ctx))()
	return service.withArena(ctx, request.Ranges, 2*len(request.Terms)-1, func(owner *shard.Arena) error {
		sum, unreadTags, err := service.readUnlessCached(ctx, owner, request)
		if corrupt, isCorrupt := errors.AsType[*storage.CorruptSourceError](err); isCorrupt {
			return respond(corrupt.NewReport(), nil)
		}
		if err != nil {
			return err
		}
		err = service.exchangeWithCaller(ctx, request.Builder, func() error {
			return respond(
				storage.SourceReport{UnreadTags: unreadTags, HasSlowReads: service.hasSlowReads.Load()},
				rpc.NewPayload(sum),
			)
		})
		if err != nil && qos.GetClass(ctx) == qos.ClassConversion &&
			service.inputs.AddInput(request.Terms, request.Ranges, sum) {
			owner.DetachBuffer(sum)
		}
		return err
	})
}

func (service *Service) handleWrite(
	ctx context.Context,
	request storage.WriteRequest,
	payload io.Reader,
	respond rpc.Responder[storage.SourceReport],
) error {
	if err := cmp.Or(request.Validate(), service.newTokenVerifier(ctx).verifyWrite(request)); err != nil {
		return err
	}
	ctx = shard.WithSpaceUse(ctx, request.SpaceUse)
	values := make([]shard.Buffer, len(request.Outputs[0].Coefficients))
	bufferCount := len(values)
	for _, output := range request.Outputs {
		bufferCount += 2 * len(output.LocalTerms)
	}
	defer service.jobs.TrackTransfer(qos.GetClass(ctx))()
	err := service.withArena(ctx, request.Ranges, bufferCount, func(owner *shard.Arena) error {
		for index := range values {
			values[index] = owner.AllocateBuffer()
			err := service.exchangeWithCaller(ctx, request.Builder, func() error {
				_, err := io.ReadFull(payload, values[index])
				return err
			})
			if err != nil {
				return errkind.Unavailable.Errorf("read the payload of a write: %w", err)
			}
		}
		return service.WriteOutputs(ctx, owner, request, values)
	})
	if stale, isStale := errors.AsType[*storage.StaleWriteError](err); isStale {
		return respond(storage.SourceReport{RequiredGeneration: stale.RequiredGeneration}, nil)
	}
	if corrupt, isCorrupt := errors.AsType[*storage.CorruptSourceError](err); isCorrupt {
		return respond(corrupt.NewReport(), nil)
	}
	if err != nil {
		return err
	}
	return respond(storage.SourceReport{}, nil)
}

// WriteOutputs reads each local source once, computes the outputs, and syncs them concurrently.
func (service *Service) WriteOutputs(
	ctx context.Context,
	owner *shard.Arena,
	request storage.WriteRequest,
	values []shard.Buffer,
) error {
	inputs := slices.Clone(values)
	columns := map[shard.ID]int{}
	for _, output := range request.Outputs {
		for _, term := range output.LocalTerms {
			if _, isRead := columns[term.Shard]; isRead {
				continue
			}
			source, err := service.readSource(ctx, owner, term.Shard, request.Ranges)
			if err != nil {
				return err
			}
			columns[term.Shard], inputs = len(inputs), append(inputs, source)
		}
	}
	matrix := make([][]byte, len(request.Outputs))
	for index, output := range request.Outputs {
		matrix[index] = make([]byte, len(inputs))
		copy(matrix[index], output.Coefficients)
		for _, term := range output.LocalTerms {
			matrix[index][columns[term.Shard]] = term.Coefficient
		}
	}
	products := owner.MultiplyBuffers(matrix, inputs)
	if len(columns) > 0 {
		if err := shard.VerifyProducts(matrix, inputs, products, request.Ranges); err != nil {
			return err
		}
	}
	writeOutput := func(index int) error {
		if err := verifyParity(request.Outputs[index].Shard, products[index]); err != nil {
			return err
		}
		return service.writeShard(ctx, request.Outputs[index].Shard, request, products[index])
	}
	// The first output, usually the only one, needs no goroutine.
	var writes errgroup.Group
	for index := 1; index < len(products); index++ {
		writes.Go(func() error { return writeOutput(index) })
	}
	err := writeOutput(0)
	return cmp.Or(err, writes.Wait())
}

func (service *Service) handleSharedRead(
	ctx context.Context,
	request storage.SharedReadRequest,
	_ io.Reader,
	respond rpc.Responder[struct{}],
) error {
	verifier, write := service.newTokenVerifier(ctx), request.Write
	err := cmp.Or(write.Validate(), verifier.verifyWrite(write), verifier.verifyTerms(write.Token, request.Terms))
	if err != nil {
		return err
	}
	if columnCount := len(request.Write.Outputs[0].Coefficients); columnCount != len(request.Terms) || columnCount == 0 {
		return errkind.Invalid.Errorf("the outputs have %d coefficients for %d terms", columnCount, len(request.Terms))
	}
	defer service.jobs.TrackTransfer(qos.GetClass(ctx))()
	bufferCount := len(request.Terms) + len(request.Write.Outputs) + 1
	return service.withArena(ctx, request.Write.Ranges, bufferCount, func(owner *shard.Arena) error {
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
func (service *Service) ReadAndDerive(
	ctx context.Context,
	owner *shard.Arena,
	request storage.SharedReadRequest,
) (shard.Buffer, error) {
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
		write.Outputs = append(write.Outputs, storage.Output{Shard: derived.Shard, Coefficients: selection})
	}
	products := owner.MultiplyBuffers(matrix, sources)
	if err := shard.VerifyProducts(matrix, sources, products, write.Ranges); err != nil {
		return nil, err
	}
	return products[0], service.WriteOutputs(shard.WithSpaceUse(ctx, write.SpaceUse), owner, write, products[1:])
}

// verifyParity finds parity that was wrong before its checksums were computed. The store verifies the tags of data.
func verifyParity(id shard.ID, buffer shard.Buffer) error {
	if id.Role.IsData() {
		return nil
	}
	if err := buffer.VerifyLinearDigests(); err != nil {
		return fmt.Errorf("parity shard %s: %w", id, err)
	}
	return nil
}
