package shardclient

import (
	"context"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
)

// RebuildBlocksOnNode has builder, which holds a source or a target of layout, write rows to all targets as repair
// traffic. rows has at most MaxPieceBlocks. It returns the blocks that cannot be decoded.
func (client *Client) RebuildBlocksOnNode(
	ctx context.Context,
	builder topology.Peer,
	layout storage.BuildLayout,
	rows shard.RowSet,
) (undecodable shard.Ranges, err error) {
	layout.SkipsUndecodableBlocks, layout.FillsHoles = true, true
	report, err := storage.RebuildMethod.Call(
		ctx,
		client.rpc,
		builder,
		storage.BatchRequest{BuildLayout: layout, Class: qos.ClassRepair, Rows: rows},
	)
	if err != nil {
		return nil, err
	}
	return report.UndecodableBlocks, report.Failure.DecodeError()
}

// jobNodes implements build.Nodes.
type jobNodes struct {
	client    *Client
	term      uint64
	getLayout func() storage.BuildLayout
}

func (nodes jobNodes) PollJob(
	ctx context.Context,
	node topology.NodeID,
	id build.JobID,
	job *build.Job,
) (build.Status, error) {
	layout := nodes.getLayout()
	request := storage.PollJobRequest{ID: id, LayoutDigest: layout.ComputeDigest()}
	if job != nil {
		request.Job, request.Layout = new(*job), &layout
		request.Job.LayoutDigest, request.Job.Term, request.Job.Cohorts = request.LayoutDigest, nodes.term, layout.Cohorts
	}
	return callJobNode(health.WithLongPoll(ctx, build.PollDuration), nodes, node, storage.PollJobMethod, request)
}

func (nodes jobNodes) ShortenJob(
	ctx context.Context,
	node topology.NodeID,
	id build.JobID,
	command build.Command,
) (build.Status, error) {
	return callJobNode(ctx, nodes, node, storage.ShortenJobMethod, storage.ShortenJobRequest{ID: id, Command: command})
}

func (nodes jobNodes) ListJobs(ctx context.Context, node topology.NodeID, key build.Key) ([]build.ListedJob, error) {
	return callJobNode(ctx, nodes, node, storage.ListJobsMethod, storage.ListJobsRequest{Key: key, Term: nodes.term})
}

// NewJobNodes returns the nodes of one build. getLayout is called concurrently, for each call, so that a job gets the
// current addresses and states of the nodes. A node that has listed the jobs for term refuses those of earlier terms.
func (client *Client) NewJobNodes(term uint64, getLayout func() storage.BuildLayout) build.Nodes {
	return jobNodes{client, term, getLayout}
}

func callJobNode[Request, Response any](
	ctx context.Context, nodes jobNodes, node topology.NodeID, method rpc.Method[Request, Response], request Request,
) (response Response, err error) {
	peer, isListed := nodes.getLayout().FindPeer(node)
	if !isListed {
		return response, errkind.NotFound.Errorf("node %s holds no source or target of the build", node)
	}
	return method.Call(ctx, nodes.client.rpc, peer, request)
}
