package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"restripe/internal/erasure"
	"restripe/internal/errkind"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

func isUp(source Location) bool { return !source.IsDown }

func (request BuildRequest) newPlanRequest(usedSlots int, computeNode rpc.NodeID) erasure.Request {
	return erasure.Request{
		Targets: newPlanShards(request.Targets), UsedSlots: usedSlots, ComputeNode: uint64(computeNode), Reencode: request.Reencode,
	}
}

// buildTask is the share of a build that one node computes.
type buildTask struct {
	node rpc.NodeID
	// isLocal limits the task to the targets on node, which needs no other node's shards.
	isLocal bool
}

// BuildShards divides a build among the nodes that can compute it at the least cost, and returns when all
// targets are durable over its rows. No shard bytes pass through the caller. The report is valid even
// with an error.
func (client *Client) BuildShards(ctx context.Context, request BuildRequest) (BuildReport, error) {
	tasks, err := divideBuild(request)
	if err != nil {
		return BuildReport{}, err
	}
	calls, callsCtx := errgroup.WithContext(ctx)
	reports := make(chan BuildReport, len(tasks))
	for task, rows := range tasks {
		calls.Go(func() error {
			report, err := client.runBuildTask(callsCtx, request, task, rows)
			reports <- report
			return err
		})
	}
	err = calls.Wait()
	var combined BuildReport
	for range tasks {
		report := <-reports
		combined.CorruptSources = append(combined.CorruptSources, report.CorruptSources...)
		combined.FailedTarget = cmp.Or(combined.FailedTarget, report.FailedTarget)
	}
	return combined, err
}

func (request BuildRequest) findPeer(node rpc.NodeID) (peer rpc.Peer, isListed bool) {
	for _, location := range slices.Concat(request.Targets, request.Sources) {
		if location.Peer.ID == node {
			return location.Peer, true
		}
	}
	return peer, false
}

func (client *Client) runBuildTask(ctx context.Context, request BuildRequest, task buildTask, rows map[int]shard.Ranges) (report BuildReport, err error) {
	isOnNode := func(location Location) bool { return location.Peer.ID == task.node }
	peer, _ := request.findPeer(task.node)
	if request.Rows = rows; task.isLocal {
		request.Targets = slices.DeleteFunc(slices.Clone(request.Targets), func(target Location) bool { return !isOnNode(target) })
	}
	err = client.runWhileHealthy(ctx, peer, func(ctx context.Context) (err error) {
		report, err = buildMethod.Call(ctx, client.rpc, peer, request)
		return err
	})
	if errors.Is(err, errNodeStalled) && slices.ContainsFunc(request.Targets, isOnNode) {
		report.FailedTarget = task.node
	}
	if err != nil {
		return report, err
	}
	return report, report.Failure.DecodeError()
}

func divideBuild(request BuildRequest) (map[buildTask]map[int]shard.Ranges, error) {
	tasks := map[buildTask]map[int]shard.Ranges{}
	assignRows := func(task buildTask, usedSlots int, ranges shard.Ranges) {
		if tasks[task] == nil {
			tasks[task] = map[int]shard.Ranges{}
		}
		tasks[task][usedSlots] = ranges
	}
	for usedSlots, ranges := range request.Rows {
		plan, err := newPlan(request.newPlanRequest(usedSlots, 0), request.Sources, isUp)
		if err != nil {
			return nil, errkind.Unavailable.Errorf("plan the build: %w", err)
		}
		if len(plan.Inputs) == 0 {
			for _, output := range plan.Outputs {
				assignRows(buildTask{node: request.Targets[output.Target].Peer.ID, isLocal: true}, usedSlots, ranges)
			}
			continue
		}
		for index, part := range ranges.SplitEvenly(len(plan.ComputeNodes)) {
			if len(part) > 0 {
				assignRows(buildTask{node: rpc.NodeID(plan.ComputeNodes[index])}, usedSlots, part)
			}
		}
	}
	return tasks, nil
}
