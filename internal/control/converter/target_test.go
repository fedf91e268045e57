package converter

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/controltest"
	"restripe/internal/control/planner"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
	"restripe/internal/storage/build"
	"restripe/internal/storage/shardclient"
)

// F296: the step, and with it a pause of the wave, waited for CallTimeout.
func TestReservationEndsOnceItsTargetIsDown(t *testing.T) {
	t.Parallel()
	const reserveMethod rpc.Method[any, struct{}] = "storage.Reserve"
	root := &controltest.StubRoot{}
	c, endpoint := controltest.StartConfirmedTerm(t, root)
	publishState := func(version uint64, state cluster.NodeState) (*cluster.Map, error) {
		root.Delta.Store(&cluster.Delta{Version: version, Config: &cluster.Config{FormatVersion: cluster.FormatVersion},
			Nodes: []cluster.Node{{
				NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address,
					Roles: []config.Role{config.RoleStorage}}, State: state,
			}}})
		return c.Cluster.SyncMap(t.Context())
	}
	clusterMap, err := publishState(1, cluster.NodeUp)
	require.NoError(t, err)
	reserveMethod.Handle(endpoint.Server, func(ctx context.Context, _ any) (struct{}, error) {
		_, err := publishState(2, cluster.NodeDown)
		<-ctx.Done()
		return struct{}{}, err
	})

	runner := newTestRunner(t, c)
	runner.environment.Map = clusterMap
	runner.state.Operation = &volumemeta.Operation{
		Class: qos.ClassConversion, Pending: []volumemeta.Shard{{Node: endpoint.Peer.ID}},
	}
	_, _, err = runner.reserveOrReplaceTargets(t.Context())
	require.ErrorIs(t, err, context.Canceled)
}

func TestRepairReportsATargetThatCannotReachItsSources(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const isolationMethod rpc.Method[[]topology.Peer, bool] = "storage.CheckIsolation"
	const isolatedID topology.NodeID = 2
	credentials, layout := rpctest.NewCredentials(t), &storage.BuildLayout{}
	for _, id := range []topology.NodeID{1, isolatedID} {
		target := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id})
		isolationMethod.Handle(target.Server, func(context.Context, []topology.Peer) (bool, error) {
			return id == isolatedID, nil
		})
		layout.Targets = append(layout.Targets, storage.Location{Peer: target.Peer})
	}
	leader := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 3})
	current := &volumeBuild{stepRunner: newTestRunner(t, &controltest.Term{Storage: shardclient.New(leader.Client)})}
	current.state.Operation = &volumemeta.Operation{Class: qos.ClassRepair}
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
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const fastSampleCount = diskSampleCount + 1
	credentials := rpctest.NewCredentials(t)
	target := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	leader := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	var sampleCount atomic.Int64
	target.Server.SetDiskStatusSource(func() rpc.DiskStatus {
		if sampleCount.Add(1) <= fastSampleCount {
			return rpc.DiskStatus{}
		}
		return rpc.DiskStatus{Delay: diskSampleInterval}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	runner := newTestRunner(t, &controltest.Term{Cluster: &mapclient.Client{RPC: leader.Client}})
	require.True(t, runner.hasSlowDisk(ctx, target.Peer))
	require.GreaterOrEqual(t, sampleCount.Load(), int64(2*fastSampleCount))
}

// F252: a repair that has kept a slow target may have to replace it after further losses.
func TestRepairReportsASlowTargetRepeatedly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	credentials := rpctest.NewCredentials(t)
	target := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1})
	leader := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	target.Server.SetDiskStatusSource(func() rpc.DiskStatus { return rpc.DiskStatus{Delay: diskSampleInterval} })
	term := &controltest.Term{Storage: shardclient.New(leader.Client), Cluster: &mapclient.Client{RPC: leader.Client}}
	current := &volumeBuild{stepRunner: newTestRunner(t, term)}
	current.followsBegin = true
	current.state.Operation = &volumemeta.Operation{Class: qos.ClassRepair}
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

func TestRepairReplacesATargetThatStaysUpAndUnreachable(t *testing.T) {
	state, environment := controltest.NewCappedSplit(t)
	state.IsSealed = true
	setNodeStates := func(nodeState cluster.NodeState, nodes ...cluster.Node) {
		for index := range nodes {
			nodes[index].State = nodeState
		}
		environment.Map = environment.Map.ApplyDelta(cluster.Delta{Version: environment.Map.Version + 1, Nodes: nodes})
	}
	setNodeStates(cluster.NodeLost, environment.Map.Nodes[state.Shards[0].Node])
	state.Volume = *planner.Decide(state, environment).Next
	require.True(t, state.Operation.IsRepair())
	target := state.Operation.Pending[0].Node
	getNextTarget := func(failedNode topology.NodeID, cause error, failureAge time.Duration) topology.NodeID {
		failure := &volumeindex.StepFailure{
			Cause: volumeindex.MarkStorageError(cause), Since: time.Now().Add(-failureAge),
		}
		runner := newTestRunner(t, &controltest.Term{})
		runner.state, runner.environment = state, environment
		runner.Index.Backoffs.SetBackoff(state.ID, time.Second, environment.Map, failure)
		return runner.failBuild(new(state.CloneVolume()), failedNode, cause).next.Operation.Pending[0].Node
	}
	for failedNode, cause := range map[topology.NodeID]error{target: health.ErrUnreachable, 0: build.ErrBrokenLink} {
		require.Equal(t, target, getNextTarget(failedNode, cause, 0), cause)
		require.NotEqual(t, target, getNextTarget(failedNode, cause, volumeindex.PersistentFailureDuration), cause)
	}

	setNodeStates(cluster.NodeDown, environment.Map.ListNodes(func(node cluster.Node) bool {
		return node.ID != target && !slices.Contains(state.ListSlotNodes(), node.ID)
	})...)
	environment.Map.Policies, environment.Map.Settings.DefaultProfile = nil, state.Profile
	require.Equal(t, target, getNextTarget(target, health.ErrUnreachable, volumeindex.PersistentFailureDuration),
		"no other node can take the slot")
}
