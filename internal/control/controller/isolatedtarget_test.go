package controller

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
)

func TestRepairReportsATargetThatCannotReachItsSources(t *testing.T) {
	t.Parallel()
	const isolationMethod rpc.Method[[]topology.Peer, bool] = "storage.CheckIsolation"
	const isolatedID topology.NodeID = 2
	credentials, layout := rpctest.NewCredentials(t), &storage.BuildLayout{}
	for _, id := range []topology.NodeID{1, isolatedID} {
		target := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id})
		isolationMethod.Handle(target.Server, func(context.Context, []topology.Peer) (bool, error) { return id == isolatedID, nil })
		layout.Targets = append(layout.Targets, storage.Location{Peer: target.Peer})
	}
	leader := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 3})
	current := &volumeBuild{stepRunner: &stepRunner{controller: &controller{Service: &Service{storage: storage.NewClient(leader.Client)}}}}
	current.state.Operation = &metadata.Operation{Class: qos.ClassRepair}
	current.layout.Store(layout)

	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	select {
	case id := <-current.watchTargets(ctx, &checks):
		require.Equal(t, isolatedID, id)
	case <-ctx.Done():
		require.Fail(t, "watchTargets has reported no target")
	}
}
