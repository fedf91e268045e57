package storage

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
)

func isUp(source Location) bool { return !source.IsDown }

func (request BuildRequest) newPlanRequest(usedSlots int, computeNode topology.NodeID) erasure.Request {
	return erasure.Request{
		Targets: newPlanShards(request.Targets), UsedSlots: usedSlots, ComputeNode: uint64(computeNode), Reencode: request.Reencode,
	}
}

func (report *BuildReport) addCorruptSources(ids ...shard.ID) {
	for _, id := range ids {
		if !slices.Contains(report.CorruptSources, id) {
			report.CorruptSources = append(report.CorruptSources, id)
		}
	}
}

func (request BuildRequest) findPeer(node topology.NodeID) (peer topology.Peer, isListed bool) {
	for _, location := range slices.Concat(request.Targets, request.Sources) {
		if location.Peer.ID == node {
			return location.Peer, true
		}
	}
	return peer, false
}

// buildDivision says where the rows of one piece are computed.
type buildDivision struct {
	// localRows holds, by target node, the rows that it derives from its own shards.
	localRows map[topology.NodeID]map[int]shard.Ranges
	// sharedRows need the shards of other nodes. Each of computeNodes builds them at the least cost. The first is a target.
	sharedRows   map[int]shard.Ranges
	computeNodes []topology.NodeID
}

func divideBuild(request BuildRequest) (buildDivision, error) {
	division := buildDivision{localRows: map[topology.NodeID]map[int]shard.Ranges{}, sharedRows: map[int]shard.Ranges{}}
	for _, usedSlots := range slices.Sorted(maps.Keys(request.Rows)) {
		plan, err := newPlan(request.newPlanRequest(usedSlots, 0), request.Sources, isUp)
		if err != nil {
			return division, errkind.Unavailable.Errorf("plan the build: %w", err)
		}
		if len(plan.Inputs) > 0 {
			division.addSharedRows(usedSlots, request.Rows[usedSlots], listComputeNodes(plan.Plan))
			continue
		}
		for _, output := range plan.Outputs {
			node := request.Targets[output.Target].Peer.ID
			if division.localRows[node] == nil {
				division.localRows[node] = map[int]shard.Ranges{}
			}
			division.localRows[node][usedSlots] = request.Rows[usedSlots]
		}
	}
	return division, nil
}

// addSharedRows keeps the compute nodes that suit all rows, or else those of the rows that it adds.
func (division *buildDivision) addSharedRows(usedSlots int, ranges shard.Ranges, nodes []topology.NodeID) {
	common := slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return !slices.Contains(division.computeNodes, node) })
	if len(common) > 0 && common[0] == nodes[0] {
		nodes = common
	}
	division.sharedRows[usedSlots], division.computeNodes = ranges, nodes
}

// listComputeNodes adds the source nodes to the planner's target nodes if each of those saves only one transfer.
// A source saves one too: its own input.
func listComputeNodes(plan *erasure.Plan) (nodes []topology.NodeID) {
	for _, node := range plan.ComputeNodes {
		nodes = append(nodes, topology.NodeID(node))
	}
	for _, input := range plan.Inputs {
		if node := topology.NodeID(input.Node); plan.Cost.Network == len(plan.Inputs)+len(plan.Matrix)-1 && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// buildPiece returns when all targets are durable over the rows of division. accepted may be the zero offer.
func (client *Client) buildPiece(ctx context.Context, request BuildRequest, division buildDivision, accepted offer, addReport func(BuildReport)) error {
	calls, ctx := errgroup.WithContext(ctx)
	for node, rows := range division.localRows {
		local := request
		local.Rows, local.Targets = rows, slices.DeleteFunc(slices.Clone(request.Targets), func(target Location) bool { return target.Peer.ID != node })
		calls.Go(func() error { return cmp.Or(client.callBuilder(ctx, node, local, addReport)) })
	}
	if request.Rows, request.Ticket = division.sharedRows, accepted.ticket; len(request.Rows) > 0 {
		calls.Go(func() error {
			node := cmp.Or(accepted.peer.ID, division.computeNodes[0])
			callErr, buildErr := client.callBuilder(ctx, node, request, addReport)
			// A build does not depend on any one source, so a target takes over from one that fails as the builder.
			if callErr != nil && !request.hasTargetOn(node) {
				callErr, buildErr = client.callBuilder(ctx, division.computeNodes[0], request, addReport)
			}
			return cmp.Or(callErr, buildErr)
		})
	}
	return calls.Wait()
}

func (request BuildRequest) hasTargetOn(node topology.NodeID) bool {
	return slices.ContainsFunc(request.Targets, func(target Location) bool { return target.Peer.ID == node })
}

// callBuilder distinguishes a node that gave no answer from a build that it reports as failed.
func (client *Client) callBuilder(ctx context.Context, node topology.NodeID, request BuildRequest, addReport func(BuildReport)) (callErr, buildErr error) {
	peer, _ := request.findPeer(node)
	var report BuildReport
	callErr = client.runWhileHealthy(ctx, peer, func(ctx context.Context) (err error) {
		report, err = buildMethod.Call(ctx, client.rpc, peer, request)
		return err
	})
	buildErr = report.Failure.DecodeError()
	if errors.Is(callErr, errNodeStalled) && request.hasTargetOn(node) {
		report.FailedTarget, report.Failure = node, errkind.EncodeError(callErr)
	}
	addReport(report)
	return callErr, buildErr
}
