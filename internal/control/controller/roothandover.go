package controller

import (
	"context"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// A leader needs the root to start, and for each repair and deletion. If it alone cannot reach the root, another voter
// has to lead. If no voter can, it stays: a leader that has started accepts writes without the root, and its successor
// would not.

const (
	rootCheckInterval = 2 * time.Second
	rootCheckTimeout  = time.Second
)

// checkRootMethod succeeds if the metadata server gets a linearizable answer from the root.
const checkRootMethod rpc.Method[metadata.Empty, metadata.Empty] = "controller.CheckRoot"

// HandleRootChecks lets the leaders on other servers ask whether this one reaches the root, or some storage nodes, and
// call those nodes through it.
func (service *Service) HandleRootChecks(server *rpc.Server) {
	checkLinksMethod.Handle(server, service.checkLinks)
	relayedPrefix.HandleRelayedCalls(server, service.cluster.RPC)
	checkRootMethod.Handle(server, func(ctx context.Context, _ metadata.Empty) (metadata.Empty, error) {
		_, err := service.cluster.SyncMap(ctx)
		return metadata.Empty{}, err
	})
}

// watchRoot runs handOverWithoutRoot until ctx ends.
func (service *Service) watchRoot(ctx context.Context, leader *tablet.Leader) {
	for clock.Sleep(ctx, rootCheckInterval) == nil {
		service.handOverWithoutRoot(ctx, leader)
	}
}

// handOverWithoutRoot hands over, and waits for that, if this node cannot reach the root and another voter can.
func (service *Service) handOverWithoutRoot(ctx context.Context, leader *tablet.Leader) {
	if leader.GetID() == metadata.RootTablet || !service.cluster.IsRootUnavailable() {
		return
	}
	successor, isFound := service.findVoterWithRoot(ctx, leader)
	if !isFound {
		return
	}
	// The root may have returned for all nodes just now, or this process may only lack CPU time.
	syncCtx, cancel := clock.WithRunningTimeout(ctx, rootCheckTimeout)
	defer cancel()
	if _, err := service.cluster.SyncMap(syncCtx); err != nil {
		leader.RunHandover(ctx, successor, tablet.CauseUnreachableRoot)
	}
}

// findVoterWithRoot returns the current voter that answers checkRootMethod first.
func (service *Service) findVoterWithRoot(
	ctx context.Context, leader *tablet.Leader,
) (voter topology.Peer, isFound bool) {
	return findVoter(ctx, leader, rootCheckTimeout, func(ctx context.Context, voter topology.Peer) error {
		_, err := checkRootMethod.Call(ctx, service.cluster.RPC, voter, metadata.Empty{})
		return err
	})
}

// findVoter returns the other current voter that passes check first. It does not use the map, which may be obsolete or
// missing.
func findVoter(
	ctx context.Context, leader *tablet.Leader, timeout time.Duration, check func(context.Context, topology.Peer) error,
) (voter topology.Peer, isFound bool) {
	ctx, cancel := clock.WithRunningTimeout(qos.WithClass(ctx, qos.ClassControl), timeout)
	defer cancel()
	members := leader.ListMembers()
	results := make(chan *topology.Peer, len(members))
	for _, member := range members {
		go func() {
			var result *topology.Peer
			if member.IsVoter && member.IsCurrent && member.Peer.ID != leader.GetNodeID() {
				if check(ctx, member.Peer) == nil {
					result = &member.Peer
				}
			}
			results <- result
		}()
	}
	for range members {
		if result := <-results; result != nil {
			return *result, true
		}
	}
	return voter, false
}
