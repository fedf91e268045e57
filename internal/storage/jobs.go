package storage

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage/build"
)

const (
	pollJobMethod    rpc.Method[pollJobRequest, build.Status]       = "storage.PollJob"
	shortenJobMethod rpc.Method[shortenJobRequest, build.Status]    = "storage.ShortenJob"
	listJobsMethod   rpc.Method[listJobsRequest, []build.ListedJob] = "storage.ListJobs"
	// deriveMethod builds rows that a target derives from its own shards, so that they cost no bytes of the build's class.
	deriveMethod rpc.Method[batchRequest, build.Report] = "storage.Derive"
	// rebuildMethod is deriveMethod for a tablet's leader.
	rebuildMethod rpc.Method[batchRequest, build.Report] = "storage.Rebuild"
)

// BuildLayout says how Targets are computed.
type BuildLayout struct {
	Sources, Targets []Location
	Reencode         bool
	// WaitsForSources forbids decoding around a source that does not answer, which would move more bytes.
	WaitsForSources bool
	// SkipsUndecodableBlocks continues after a block that lacks too many sources, if each of those is corrupt or has IsDown.
	SkipsUndecodableBlocks bool `cbor:",omitempty"`
	// FillsHoles means that the targets are committed shards.
	FillsHoles bool `cbor:",omitempty"`
}

// computeDigest ignores which nodes are down if the job waits for them. Any other job is replaced, because it may be
// reading from a node that is down although it answers probes.
func (layout BuildLayout) computeDigest() uint64 {
	locations := slices.Concat(layout.Sources, layout.Targets)
	for index := range locations {
		locations[index].IsDown = locations[index].IsDown && !layout.WaitsForSources
		locations[index].Generation = 0
	}
	return xxh3.Hash(codec.Encode(locations))
}

// batchRequest is one batch of a job. Class is that of its reads and writes.
type batchRequest struct {
	BuildLayout
	Class qos.Class
	Rows  shard.RowSet
}

// pollJobRequest submits Job with Layout, unless they are nil.
type pollJobRequest struct {
	ID           build.JobID
	LayoutDigest uint64
	Job          *build.Job   `cbor:",omitempty"`
	Layout       *BuildLayout `cbor:",omitempty"`
}

type listJobsRequest struct {
	Key  build.Key
	Term uint64
}

type shortenJobRequest struct {
	ID      build.JobID
	Command build.Command
}

func (service *Service) registerJobs(server *rpc.Server) {
	service.jobs = build.NewQueue()
	server.AddCloser(service.jobs.Close)
	pollJobMethod.Handle(server, service.pollJob)
	shortenJobMethod.Handle(server, func(_ context.Context, request shortenJobRequest) (build.Status, error) {
		return service.jobs.ShortenJob(request.ID, request.Command)
	})
	listJobsMethod.Handle(server, func(_ context.Context, request listJobsRequest) ([]build.ListedJob, error) {
		service.jobs.RefuseEarlierTerms(request.Key, request.Term)
		return service.jobs.ListJobs(request.Key), nil
	})
	deriveMethod.Handle(server, service.builder.DeriveBatch)
	rebuildMethod.Handle(server, service.builder.DeriveBatch)
	rewriteRowMethod.Handle(server, service.builder.RewriteRow)
}

// DeriveBatch computes all rows of request on this node.
func (builder *Builder) DeriveBatch(ctx context.Context, request batchRequest) (build.Report, error) {
	batch, err := builder.newExecutor(request.BuildLayout, request.Class)
	if err != nil {
		return build.Report{}, err
	}
	return batch.finishBatch(batch.computeRows(ctx, request.Rows)), nil
}

// RebuildBlocksOnNode has builder, which holds a source or a target of layout, write rows to all targets as repair traffic.
// rows has at most MaxPieceBlocks. It returns the blocks that cannot be decoded.
func (client *Client) RebuildBlocksOnNode(ctx context.Context, builder topology.Peer, layout BuildLayout, rows shard.RowSet) (undecodable shard.Ranges, err error) {
	layout.SkipsUndecodableBlocks, layout.FillsHoles = true, true
	report, err := rebuildMethod.Call(ctx, client.rpc, builder, batchRequest{layout, qos.ClassRepair, rows})
	if err != nil {
		return nil, err
	}
	return report.UndecodableBlocks, report.Failure.DecodeError()
}

func (service *Service) pollJob(ctx context.Context, request pollJobRequest) (build.Status, error) {
	if job := request.Job; job != nil {
		if request.Layout == nil || max(job.BatchBlocks, job.MaxBatchBlocks) > MaxPieceBlocks {
			return build.Status{}, errkind.Invalid.Errorf("a job needs a layout, and batches of at most %d blocks; it has batches of %d to %d",
				MaxPieceBlocks, job.BatchBlocks, job.MaxBatchBlocks)
		}
		layout, class := *request.Layout, job.Class
		err := service.jobs.SubmitJob(request.ID, *job, func(ctx context.Context, rows shard.RowSet, progress *build.Progress) build.Report {
			return service.builder.BuildBatch(ctx, batchRequest{layout, class, rows}, progress)
		})
		if err != nil {
			return build.Status{}, err
		}
	}
	return service.jobs.PollJob(ctx, request.ID, request.LayoutDigest)
}

// SetConversionPaused holds the conversion jobs of paused cohorts, so that a pause does not depend on the leaders that submitted them.
func (service *Service) SetConversionPaused(isCohortPaused func(cohort string) bool) {
	service.jobs.SetPaused(qos.ClassConversion, func(job *build.Job) bool { return slices.ContainsFunc(job.Cohorts, isCohortPaused) })
}

// jobNodes implements build.Nodes.
type jobNodes struct {
	client    *Client
	term      uint64
	getLayout func() BuildLayout
}

// NewJobNodes returns the nodes of one build. getLayout is called concurrently, for each call, so that a job gets the
// current addresses and states of the nodes. A node that has listed the jobs for term refuses those of earlier terms.
func (client *Client) NewJobNodes(term uint64, getLayout func() BuildLayout) build.Nodes {
	return jobNodes{client, term, getLayout}
}

func callJobNode[Request, Response any](
	ctx context.Context, nodes jobNodes, node topology.NodeID, method rpc.Method[Request, Response], request Request,
) (response Response, err error) {
	peer, isListed := nodes.getLayout().findPeer(node)
	if !isListed {
		return response, errkind.NotFound.Errorf("node %s holds no source or target of the build", node)
	}
	return method.Call(ctx, nodes.client.rpc, peer, request)
}

func (nodes jobNodes) PollJob(ctx context.Context, node topology.NodeID, id build.JobID, job *build.Job) (build.Status, error) {
	layout := nodes.getLayout()
	request := pollJobRequest{ID: id, LayoutDigest: layout.computeDigest()}
	if job != nil {
		request.Job, request.Layout = new(*job), &layout
		request.Job.LayoutDigest, request.Job.Term = request.LayoutDigest, nodes.term
	}
	return callJobNode(health.WithLongPoll(ctx, build.PollDuration), nodes, node, pollJobMethod, request)
}

func (nodes jobNodes) ShortenJob(ctx context.Context, node topology.NodeID, id build.JobID, command build.Command) (build.Status, error) {
	return callJobNode(ctx, nodes, node, shortenJobMethod, shortenJobRequest{id, command})
}

func (nodes jobNodes) ListJobs(ctx context.Context, node topology.NodeID, key build.Key) ([]build.ListedJob, error) {
	return callJobNode(ctx, nodes, node, listJobsMethod, listJobsRequest{key, nodes.term})
}
