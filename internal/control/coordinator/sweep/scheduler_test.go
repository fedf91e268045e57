package sweep

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/control/sweeper"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
)

func TestCollectionDoesNotAwaitTheSweepsOfLaterRequests(t *testing.T) {
	f := roottest.New(t, cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: 1, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
	})
	f.MustEditMap(func(editor mapstore.Editor) error {
		next := editor.Config
		next.CollectionEpoch = 2
		editor.PutConfig(next)
		return nil
	})
	s := NewScheduler(f.Root, nil, nil)
	s.records = map[topology.NodeID]sweepRecord{1: {CollectionEpoch: 1}}
	for collectionEpoch, expectedCount := range []int{1, 0, 1} {
		nodeCount, err := s.servePendingSweepCount(t.Context(), uint64(collectionEpoch))
		require.NoError(t, err)
		require.Equal(t, expectedCount, nodeCount, "collectionEpoch %d", collectionEpoch)
	}
}

// simulateSweeps sweeps one node until it is no longer pending. The servers have the IDs 0 to serverCount-1, and each
// but workingServer fails after attemptDuration. answeredServer is 0, or has last probed the node.
func simulateSweeps(
	t *testing.T, serverCount, workingServer int, attemptDuration time.Duration, answeredServer int,
) (isAbandoned bool, elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		node := cluster.Node{
			NodeInfo: cluster.NodeInfo{ID: 1000, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
		}
		clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{node}})
		clusterMap.CollectionEpoch = 1
		var others []topology.Peer
		for id := 1; id < serverCount; id++ {
			others = append(others, topology.Peer{ID: topology.NodeID(id)})
		}
		s, startedAt := Scheduler{
			records: map[topology.NodeID]sweepRecord{}, failures: map[topology.NodeID]sweepFailure{},
		}, time.Now()
		for {
			server := s.selectServer(node.ID, topology.Peer{}, topology.Peer{ID: topology.NodeID(answeredServer)}, others)
			// A poll can arrive while the attempt runs.
			if s.CountPendingSweeps(clusterMap) == 0 {
				break
			}
			require.Less(t, time.Since(startedAt), time.Hour)
			attempt, result := sweepRecord{
				StartedAt: time.Now(), NodeGeneration: node.GetGeneration(), CollectionEpoch: 1,
			}, sweeper.SweepResult{}
			if int(server.ID) != workingServer {
				time.Sleep(attemptDuration)
				result.Failure = "injected failure"
			}
			s.addResult(node.ID, attempt, result)
		}
		isAbandoned, elapsed = len(s.listAbandonedSweeps(clusterMap)) > 0, time.Since(startedAt)
	})
	return isAbandoned, elapsed
}

func TestSweepIsPendingUntilTheWorkingServerHasTried(t *testing.T) {
	const serverCount = 9
	for _, attemptDuration := range []time.Duration{time.Second, 5 * time.Second, 10 * time.Second} {
		for workingServer := range serverCount {
			isAbandoned, _ := simulateSweeps(t, serverCount, workingServer, attemptDuration, 0)
			require.False(t, isAbandoned, "server %d works, and the others fail after %s", workingServer,
				attemptDuration)
		}
	}
}

// F245.
func TestSweepRetriesStartAtTheServerThatHasProbedTheNode(t *testing.T) {
	isAbandoned, elapsed := simulateSweeps(t, 33, 25, 10*time.Second, 25)
	require.False(t, isAbandoned)
	require.Equal(t, 10*time.Second, elapsed)

	// Small packets of a probe can pass where those of a sweep do not.
	for workingServer := 1; workingServer < 8; workingServer++ {
		isAbandoned, _ = simulateSweeps(t, 8, workingServer, 5*time.Second, 5)
		require.False(t, isAbandoned, "server %d works", workingServer)
	}
}

func TestSweepThatFailsOnEveryServerIsAbandonedInBoundedTime(t *testing.T) {
	for _, test := range []struct {
		serverCount                       int
		attemptDuration, expectedDuration time.Duration
	}{
		{1, sweepRetryInterval, 5*time.Second + sweepRetryInterval},
		{500, sweepRetryInterval, 5*time.Second + sweepRetryInterval},
		{3, 10 * time.Second, 30 * time.Second},
		{500, 10 * time.Second, 90 * time.Second},
	} {
		isAbandoned, elapsed := simulateSweeps(t, test.serverCount, -1, test.attemptDuration, 0)
		require.True(t, isAbandoned, "%+v", test)
		require.Equal(t, test.expectedDuration, elapsed, "%+v", test)
	}
}

// F1323.
func TestSweepUnderASupersededLineageReportsNoFailure(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	delegate := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 2})
	node := cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: delegate.Peer.ID, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
	}
	sweepMethod.Handle(delegate.Server, func(context.Context, sweeper.SweepRequest) (sweeper.SweepResults, error) {
		return sweeper.SweepResults{node.ID: {Failure: "refused"}}, nil
	})
	f := roottest.New(t, node)
	clusterMap := f.GetMap()
	f.Client = mapclient.New(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}).Client, nil)
	*f.Client.GetMap() = *clusterMap
	s := NewScheduler(f.Root, nil, rootlineage.NewLedger(f.Store))
	require.NoError(t, s.loadRecords(t.Context(), f.Leader))
	sweepNode := func(rootLineage storage.Lineage) error {
		return s.sweepBatch(t.Context(), clusterMap, rootLineage, delegate.Peer, []cluster.Node{node})
	}

	require.NoError(t, sweepNode(storage.Lineage{Tokens: []uint64{1}}))
	require.Empty(t, s.ListFailures(clusterMap))
	require.Len(t, s.listDueNodes(clusterMap, storage.Lineage{}, time.Now()), 1)
	require.ErrorContains(t, sweepNode(storage.Lineage{}), "refused")
	require.Len(t, s.ListFailures(clusterMap), 1)
}
