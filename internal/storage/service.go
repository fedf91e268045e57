package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage/build"
	"restripe/internal/storage/scheduler"
	"restripe/internal/storage/shardstore"
)

// Each class has budgets of its own, so throttled traffic never holds memory that a client waits for.
const (
	transferMemoryBytes = 64 << 20
	// minTransferBytes is the least that a call takes from the transfer budget. That bounds the threads that
	// a hung disk can block to 256 per class.
	minTransferBytes = transferMemoryBytes / 256
)

// Service serves the shards of one node.
type Service struct {
	self           topology.NodeID
	store          *shardstore.Store
	rpc            *rpc.Client
	builder        *Builder
	fence          *fence
	lineage        *LineageGuard
	jobs           *build.Queue
	inputs         inputCache
	disk           diskMonitor
	buildRate      buildRateMeter
	scheduler      *scheduler.Scheduler
	transferMemory [qos.ClassCount]*budget.Pool
	// hasSlowReads is true if the latest read of a repair took at least slowReadDuration.
	hasSlowReads atomic.Bool
}

func newService(client *rpc.Client, self topology.NodeID, store *shardstore.Store, lineage *LineageGuard) *Service {
	service := &Service{
		self: self, store: store, rpc: client, fence: newFence(), scheduler: scheduler.New(), lineage: lineage,
		disk: diskMonitor{store: store},
	}
	service.builder = NewBuilder(client, service, &service.inputs)
	for class := range qos.ClassCount {
		service.transferMemory[class] = budget.NewPool(transferMemoryBytes)
	}
	return service
}

// RegisterService makes server serve the shards of store as the node self.
func RegisterService(server *rpc.Server, client *rpc.Client, self topology.NodeID, store *shardstore.Store, lineage *LineageGuard) *Service {
	service := newService(client, self, store, lineage)
	readMethod.HandleStream(server, service.handleRead)
	writeMethod.HandleStream(server, service.handleWrite)
	sharedReadMethod.HandleStream(server, service.handleSharedRead)
	service.registerJobs(server)
	isolationMethod.Handle(server, service.checkIsolation)
	reserveMethod.Handle(server, limitConcurrency(service, service.reserveSpace))
	sampleMethod.Handle(server, limitConcurrency(service, service.verifySamples))
	signMethod.Handle(server, service.signShard)
	server.SetDiskStatusSource(service.disk.getStatus)
	inspectMethod.Handle(server, limitConcurrency(service, service.inspectShard))
	listUnwrittenMethod.Handle(server, limitConcurrency(service, service.listUnwrittenRanges))
	punchMethod.Handle(server, limitConcurrency(service, service.punchRanges))
	deleteMethod.Handle(server, limitConcurrency(service, service.deleteShard))
	listMethod.Handle(server, limitConcurrency(service, service.listShards))
	generationMethod.Handle(server, limitConcurrency(service, service.adoptGeneration))
	eraseMethod.Handle(server, limitConcurrency(service, service.eraseJournal))
	return service
}

func (service *Service) eraseJournal(context.Context, struct{}) (struct{}, error) {
	return struct{}{}, service.store.EraseJournal()
}

// GetNodeID returns the ID of the node.
func (service *Service) GetNodeID() topology.NodeID { return service.self }

// HasSlowReads reports whether the latest disk read of a repair took at least slowReadDuration.
func (service *Service) HasSlowReads() bool { return service.hasSlowReads.Load() }

// RequireResponsiveDisk returns an errkind.Unavailable error while the disk hangs. It makes no system call.
func (service *Service) RequireResponsiveDisk(ctx context.Context) error {
	return service.disk.checkDisk(ctx)
}

// CheckDisk returns an error while the node's disk hangs or has failed.
func (service *Service) CheckDisk(ctx context.Context) error {
	if err := service.disk.checkDisk(ctx); err != nil {
		return err
	}
	return service.store.CheckDisk(ctx)
}

// limitConcurrency makes a handler that uses the disk, but no buffers, count towards the transfer budget.
func limitConcurrency[Request, Response any](
	service *Service, handle func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (response Response, err error) {
		grant, err := service.acquireTransferMemory(ctx, 0)
		if err != nil {
			return response, err
		}
		defer grant.ReleaseBytes()
		return handle(ctx, request)
	}
}

// acquireTransferMemory does not wait for a hung disk. The context of a write would not end that wait,
// because package rpc notices a closed connection only after the payload has been read.
func (service *Service) acquireTransferMemory(ctx context.Context, byteCount int64) (budget.Grant, error) {
	memory := service.transferMemory[qos.GetClass(ctx)]
	grant, isGranted := memory.TryAcquireBytes(max(byteCount, minTransferBytes))
	if isGranted {
		return grant, nil
	}
	err := runWithWatchdog(ctx, service.disk.checkDisk, func(ctx context.Context) (err error) {
		grant, err = memory.AcquireBytes(ctx, grant.ByteCount)
		return err
	})
	return grant, err
}

// withArena runs work once the transfer budget has room for bufferCount buffers of ranges.
func (service *Service) withArena(ctx context.Context, ranges shard.Ranges, bufferCount int, work func(*arena) error) error {
	owner := &arena{blockCount: ranges.CountBlocks()}
	if err := validateBlockCount(owner.blockCount); err != nil {
		return err
	}
	grant, err := service.acquireTransferMemory(ctx, int64(bufferCount)*shard.GetBufferSize(owner.blockCount))
	if err != nil {
		return err
	}
	defer grant.ReleaseBytes()
	defer owner.releaseBuffers()
	return work(owner)
}

// corruptSourceError attributes a checksum failure to a source shard.
type corruptSourceError struct {
	shard shard.ID
	// lacksAllBlocks means that no block of the read is intact. Only the reads of a repair check that.
	lacksAllBlocks bool
	// corruptBlocks is empty unless that check has found any.
	corruptBlocks shard.Ranges
}

func (e *corruptSourceError) newReport() sourceReport {
	return sourceReport{Corrupt: &e.shard, LacksAllBlocks: e.lacksAllBlocks, CorruptBlocks: e.corruptBlocks}
}

func (e *corruptSourceError) Error() string {
	return "shard " + e.shard.String() + " is corrupt or incomplete"
}
func (e *corruptSourceError) Unwrap() error { return errkind.Corrupt }

func (report sourceReport) getError() error {
	if report.RequiredGeneration != 0 {
		return &staleWriteError{report.RequiredGeneration}
	}
	if report.Corrupt == nil {
		return nil
	}
	return &corruptSourceError{*report.Corrupt, report.LacksAllBlocks, report.CorruptBlocks}
}

func (service *Service) readSource(ctx context.Context, owner *arena, id shard.ID, ranges shard.Ranges) (shard.Buffer, error) {
	buffer := owner.allocateBuffer()
	err := service.readSlices(ctx, id, ranges, buffer, service.readTimedSlice)
	if err == nil {
		err = verifyParity(id, buffer)
	}
	if errors.Is(err, errkind.Corrupt) && qos.GetClass(ctx) == qos.ClassRepair {
		corruptBlocks := service.listCorruptBlocks(ctx, id, ranges)
		return buffer, &corruptSourceError{id, corruptBlocks.CountBlocks() == ranges.CountBlocks(), corruptBlocks}
	}
	return buffer, attributeCorruption(id, err)
}

// listCorruptBlocks locates the damage in ranges, whose read has failed. That spares a builder a bisection, in which it would
// fetch every other source once per level.
func (service *Service) listCorruptBlocks(ctx context.Context, id shard.ID, ranges shard.Ranges) (corruptBlocks shard.Ranges) {
	const maxPartCount = 16
	if ranges.CountBlocks() <= 1 {
		return ranges
	}
	for _, part := range ranges.SplitEvenly(int(min(ranges.CountBlocks(), maxPartCount))) {
		buffer := shard.AllocateBuffer(part.CountBlocks())
		err := service.readShard(ctx, id, part, buffer)
		shard.ReleaseBuffers(buffer)
		if errors.Is(err, errkind.Corrupt) {
			corruptBlocks = corruptBlocks.AddRanges(service.listCorruptBlocks(ctx, id, part))
		}
	}
	return corruptBlocks
}

// readSourcePayload is readSource without the checksums, for a client read.
func (service *Service) readSourcePayload(ctx context.Context, owner *arena, id shard.ID, ranges shard.Ranges) (shard.Buffer, error) {
	buffer := owner.allocateBuffer()
	err := service.readSlices(ctx, id, ranges, buffer, service.store.ReadPayload)
	return buffer, attributeCorruption(id, err)
}

func attributeCorruption(id shard.ID, err error) error {
	if errors.Is(err, errkind.Corrupt) {
		return &corruptSourceError{shard: id}
	}
	return err
}

// ReadCombination returns the sum of request.Terms in a buffer of owner, and their sum over the tags of request.Unread.
func (service *Service) ReadCombination(ctx context.Context, owner *arena, request readRequest) (shard.Buffer, shard.TagSum, error) {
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
	return owner.multiplyBuffers([][]byte{coefficients}, sources)[0], unreadTags, err
}

func (service *Service) handleRead(ctx context.Context, request readRequest, _ io.Reader, respond rpc.Responder[sourceReport]) error {
	if len(request.Terms) == 0 {
		return errkind.Invalid.Errorf("the read request has no terms")
	}
	defer service.jobs.TrackTransfer(qos.GetClass(ctx))()
	return service.withArena(ctx, request.Ranges, 2*len(request.Terms)-1, func(owner *arena) error {
		sum, unreadTags, err := service.readUnlessCached(ctx, owner, request)
		if corrupt, isCorrupt := errors.AsType[*corruptSourceError](err); isCorrupt {
			return respond(corrupt.newReport(), nil)
		}
		if err != nil {
			return err
		}
		err = service.exchangeWithCaller(ctx, request.Builder, func() error {
			return respond(sourceReport{UnreadTags: unreadTags, HasSlowReads: service.hasSlowReads.Load()}, rpc.NewPayload(sum))
		})
		if err != nil && qos.GetClass(ctx) == qos.ClassConversion && service.inputs.addInput(request.Terms, request.Ranges, sum) {
			owner.detachBuffer(sum)
		}
		return err
	})
}

func (service *Service) handleWrite(ctx context.Context, request writeRequest, payload io.Reader, respond rpc.Responder[sourceReport]) error {
	if err := request.validate(); err != nil {
		return err
	}
	ctx = shard.WithSpaceUse(ctx, request.SpaceUse)
	values := make([]shard.Buffer, len(request.Outputs[0].Coefficients))
	bufferCount := len(values)
	for _, output := range request.Outputs {
		bufferCount += 2 * len(output.LocalTerms)
	}
	defer service.jobs.TrackTransfer(qos.GetClass(ctx))()
	err := service.withArena(ctx, request.Ranges, bufferCount, func(owner *arena) error {
		for index := range values {
			values[index] = owner.allocateBuffer()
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
	if stale, isStale := errors.AsType[*staleWriteError](err); isStale {
		return respond(sourceReport{RequiredGeneration: stale.requiredGeneration}, nil)
	}
	if corrupt, isCorrupt := errors.AsType[*corruptSourceError](err); isCorrupt {
		return respond(corrupt.newReport(), nil)
	}
	if err != nil {
		return err
	}
	return respond(sourceReport{}, nil)
}

// WriteOutputs reads each local source once, computes the outputs, and syncs them concurrently.
func (service *Service) WriteOutputs(ctx context.Context, owner *arena, request writeRequest, values []shard.Buffer) error {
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
	products := owner.multiplyBuffers(matrix, inputs)
	if len(columns) > 0 {
		if err := verifyProducts(matrix, inputs, products, request.Ranges); err != nil {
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

func (service *Service) punchRanges(ctx context.Context, request punchRequest) (struct{}, error) {
	if err := service.lineage.admitCall(request.RootLineage); err != nil {
		return struct{}{}, err
	}
	if request.IsBuilt {
		service.fence.raiseFence(request.Shard, shardBuilt)
	}
	if request.IsPending {
		service.fence.addFreedBlocks(request.Shard, request.Ranges)
	}
	for batch := range slices.Chunk(request.Ranges, punchBatchRanges) {
		if err := service.scheduler.RunOperation(ctx, func() error { return service.store.Punch(ctx, request.Shard, batch) }); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, nil
}

func (service *Service) deleteShard(ctx context.Context, request deleteRequest) (struct{}, error) {
	if err := service.lineage.admitCall(request.RootLineage); err != nil {
		return struct{}{}, err
	}
	service.fence.raiseFence(request.Shard, shardDeleted)
	return struct{}{}, service.scheduler.RunOperation(ctx, func() error { return service.store.Delete(request.Shard) })
}

func (service *Service) listShards(_ context.Context, request listRequest) ([]shard.ID, error) {
	if request.RootLineage != nil {
		if err := service.lineage.admitCall(request.RootLineage); err != nil {
			return nil, err
		}
		if request.TabletID == shardstore.AllTablets {
			return service.store.ListSweepCandidates()
		}
	}
	return service.store.ListShards(request.TabletID)
}

func (service *Service) inspectShard(ctx context.Context, request inspectRequest) (inspectReport, error) {
	if request.IsSealing {
		if err := service.lineage.admitCall(request.RootLineage); err != nil {
			return inspectReport{}, err
		}
		level := volumeSealed
		if request.IsBuilt {
			level = shardBuilt
		}
		service.fence.raiseFence(request.Shard, level)
	}
	var report inspectReport
	err := service.scheduler.RunOperation(ctx, func() (err error) {
		report.Allocated, report.WithoutChecksums, err = service.store.InspectAllocation(request.Shard)
		// No repair rebuilds a missing shard without live rows, so only the caller's punch removes its records from the journal.
		if request.IsSealing && len(report.Allocated) == 0 && report.Allocated.ComputeDigest() == request.ExpectedDigest {
			report.Allocated = service.store.ListRetainedRanges(request.Shard)
			report.WithoutChecksums = report.Allocated
		}
		return err
	})
	if err == nil && len(report.WithoutChecksums) == 0 && report.Allocated.ComputeDigest() == request.ExpectedDigest {
		return inspectReport{IsAsExpected: true}, nil
	}
	return report, err
}

func (service *Service) signShard(ctx context.Context, request signatureRequest) (shard.Buffer, error) {
	signature := newSignature()
	for piece := range iteratePieces(request.Ranges, MaxPieceBlocks) {
		err := service.withArena(ctx, piece, 1, func(owner *arena) error {
			buffer, err := service.readSource(ctx, owner, request.Shard, piece)
			if err == nil {
				addSignature(signature, buffer, piece, request.Seed)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return signature, nil
}
