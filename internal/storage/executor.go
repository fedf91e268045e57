package storage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

const (
	// pipelineDepth is the number of parts of one request in flight. A request has several if its rows need
	// different plans, or if one row exceeds MaxPieceBlocks.
	pipelineDepth = 2
	// A node that is backing off builds one part of backoffPartBlocks at a time. The decryption, page faults and arithmetic
	// of a whole piece would keep client reads from its processors for tens of milliseconds; see journal/wave-latency.md.
	backoffPartBlocks = 128
)

// executor runs one BuildRequest on the node that computes its rows.
type executor struct {
	service *Service
	request BuildRequest
	self    topology.Peer

	mutex  sync.Mutex
	report BuildReport
}

func (service *Service) executeBuild(ctx context.Context, request BuildRequest) (BuildReport, error) {
	if len(request.Sources) == 0 || request.Class >= qos.ClassCount {
		return BuildReport{}, errkind.Invalid.Errorf("the build request has %d sources and class %d", len(request.Sources), request.Class)
	}
	self, isListed := request.findPeer(service.self)
	if !isListed {
		return BuildReport{}, errkind.Invalid.Errorf("node %s holds no source or target of the build request", service.self)
	}
	defer service.admission.releaseTicket(request.Ticket)
	var blockCount int64
	for _, ranges := range request.Rows {
		blockCount += ranges.CountBlocks()
	}
	defer service.admission.addPiece(request.Class, blockCount)()
	partBlocks, depth := int64(MaxPieceBlocks), pipelineDepth
	if service.scheduler.HasClients() {
		partBlocks, depth = backoffPartBlocks, 1
	}
	build := &executor{service: service, request: request, self: self}
	pieces, piecesCtx := errgroup.WithContext(qos.WithClass(ctx, request.Class))
	pieces.SetLimit(depth)
	for _, rows := range request.groupRows() {
		for piece := range iteratePieces(rows.selectRanges(func(int) bool { return true }), partBlocks) {
			pieces.Go(func() error { return build.buildRows(piecesCtx, rows, piece) })
		}
	}
	build.report.Failure = errkind.EncodeError(pieces.Wait())
	return build.report, nil
}

// buildRows builds piece, a part of rows. If the plan of the widest rows does not decode all of them, narrower
// rows may still be decodable by their own.
func (build *executor) buildRows(ctx context.Context, rows rowGroup, piece shard.Ranges) error {
	err := build.reconstructRows(ctx, rows, piece)
	if len(rows) == 1 || !errors.Is(err, errMismatch) && !errors.Is(err, erasure.ErrUndecodable) {
		return err
	}
	for usedSlots, ranges := range rows {
		if part := intersectRanges(piece, ranges); len(part) > 0 {
			if err := build.reconstructRows(ctx, rowGroup{usedSlots: part}, part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (build *executor) reconstructRows(ctx context.Context, rows rowGroup, piece shard.Ranges) error {
	usedSlots := slices.Max(slices.Collect(maps.Keys(rows)))
	job := &reconstruction{
		client: build.service.client, sources: build.request.Sources, deliver: build.writeTargets, reportCorrupt: build.reportCorrupt,
		request: build.request.newPlanRequest(usedSlots, build.service.self), builder: &build.self,
	}
	inputCount, outputCount := usedSlots, len(build.request.Targets)
	if plan, err := newPlan(job.request, job.sources, isUp); err == nil {
		inputCount, outputCount = len(plan.Inputs), len(plan.Outputs)
	}
	admission := &build.service.admission
	defer admission.addLoad(build.request.Class, outputLoad).removeLoad()
	job.inputLoad = admission.addLoad(build.request.Class, inputCount)
	defer job.inputLoad.removeLoad()
	admission.releaseTicket(build.request.Ticket)
	grant, err := build.service.buildMemory[qos.GetClass(ctx)].AcquireBytes(ctx, int64(inputCount+outputCount+1)*shard.GetBufferSize(piece.CountBlocks()))
	if err != nil {
		return err
	}
	defer grant.ReleaseBytes()
	if len(rows) > 1 {
		job.mixedRows = rows
		return job.runAttempt(ctx, piece, 0, exclusions{})
	}
	return job.run(ctx, piece, 0, nil)
}

func (build *executor) reportCorrupt(id shard.ID) {
	build.mutex.Lock()
	defer build.mutex.Unlock()
	build.report.addCorruptSources(id)
}

// writeTargets sends each target node the values that its outputs need, once each.
func (build *executor) writeTargets(ctx context.Context, current *attempt, plan *candidatePlan, inputs []shard.Buffer) error {
	// The node of a data target checks its tags when it stores it.
	if slices.ContainsFunc(build.request.Targets, func(target Location) bool { return !target.Shard.Role.IsData() }) {
		if err := verifyParityInputs(current, plan, inputs); err != nil {
			return err
		}
	}
	values := current.multiplyBuffers(plan.Matrix, inputs)
	if err := verifyProducts(plan.Matrix, inputs, values, current.ranges); err != nil {
		return err
	}
	outputsByPeer := map[topology.Peer][]erasure.Output{}
	for _, output := range plan.Outputs {
		peer := build.request.Targets[output.Target].Peer
		outputsByPeer[peer] = append(outputsByPeer[peer], output)
	}
	var writes errgroup.Group
	for peer, outputs := range outputsByPeer {
		writes.Go(func() error {
			request, payload := build.newWriteRequest(plan, outputs, values)
			request.Ranges, request.Builder = current.ranges, &build.self
			client := build.service.client
			err := client.runWhileHealthy(ctx, peer, func(ctx context.Context) error { return client.writeOutputs(ctx, peer, request, payload) })
			return build.classifyWriteError(ctx, peer.ID, err)
		})
	}
	return writes.Wait()
}

func (build *executor) newWriteRequest(plan *candidatePlan, outputs []erasure.Output, values []shard.Buffer) (request writeRequest, payload []shard.Buffer) {
	columns := map[int]int{}
	for _, planned := range outputs {
		for _, term := range planned.ValueTerms {
			if _, isSent := columns[term.Index]; !isSent {
				columns[term.Index], payload = len(payload), append(payload, values[term.Index])
			}
		}
	}
	for _, planned := range outputs {
		coefficients := make([]byte, len(payload))
		for _, term := range planned.ValueTerms {
			coefficients[columns[term.Index]] = term.Coefficient
		}
		request.Outputs = append(request.Outputs, output{
			Shard: build.request.Targets[planned.Target].Shard, Coefficients: coefficients, LocalTerms: plan.newShardTerms(planned.SourceTerms),
		})
	}
	return request, payload
}

func (build *executor) classifyWriteError(ctx context.Context, node topology.NodeID, err error) error {
	_, isCorruptSource := errors.AsType[*corruptSourceError](err)
	switch {
	case err == nil || isCorruptSource || ctx.Err() != nil || errors.Is(err, errkind.Conflict):
	case errors.Is(err, errkind.Corrupt):
		// The target has refused a data block that does not match its tag.
		return errMismatch.Errorf("%w", err)
	default:
		build.mutex.Lock()
		defer build.mutex.Unlock()
		build.report.FailedTarget = node
	}
	return err
}
