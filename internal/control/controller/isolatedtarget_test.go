package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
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
	current := &volumeBuild{stepRunner: newTestRunner(t, &testTerm{storage: shardclient.New(leader.Client)})}
	current.state.Operation = &metadata.Operation{Class: qos.ClassRepair}
	current.layout.Store(layout)

	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	select {
	case fault := <-current.watchTargets(ctx, &checks):
		require.Equal(t, targetFault{node: isolatedID}, fault)
	case <-ctx.Done():
		require.Fail(t, "watchTargets has reported no target")
	}
}

func TestTargetDiskIsSlowOnceHalfOfAllSamplesAre(t *testing.T) {
	t.Parallel()
	const fastSampleCount = diskSampleCount + 1
	credentials := rpctest.NewCredentials(t)
	target, leader := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}), rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	var sampleCount atomic.Int64
	target.Server.SetDiskStatusSource(func() rpc.DiskStatus {
		if sampleCount.Add(1) <= fastSampleCount {
			return rpc.DiskStatus{}
		}
		return rpc.DiskStatus{Delay: diskSampleInterval}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	runner := newTestRunner(t, &testTerm{cluster: &mapclient.Client{RPC: leader.Client}})
	require.True(t, runner.hasSlowDisk(ctx, target.Peer))
	require.GreaterOrEqual(t, sampleCount.Load(), int64(2*fastSampleCount))
}

// F252: a repair that has kept a slow target may have to replace it after further losses.
func TestRepairReportsASlowTargetRepeatedly(t *testing.T) {
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	target, leader := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}), rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	target.Server.SetDiskStatusSource(func() rpc.DiskStatus { return rpc.DiskStatus{Delay: diskSampleInterval} })
	term := &testTerm{storage: shardclient.New(leader.Client), cluster: &mapclient.Client{RPC: leader.Client}}
	current := &volumeBuild{stepRunner: newTestRunner(t, term)}
	current.followsBegin = true
	current.state.Operation = &metadata.Operation{Class: qos.ClassRepair}
	current.layout.Store(&storage.BuildLayout{Targets: []storage.Location{{Peer: target.Peer}}})

	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	faults := current.watchTargets(ctx, &checks)
	for reportCount := range 2 {
		select {
		case fault := <-faults:
			require.Equal(t, targetFault{node: target.Peer.ID, isSlow: true}, fault)
		case <-ctx.Done():
			require.FailNow(t, "watchTargets has stopped reporting the slow target", "%d reports", reportCount)
		}
	}
}
