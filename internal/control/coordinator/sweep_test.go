package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/sweeper"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/tablettest"
)

func TestSweepRetriesUseExcludedServersLast(t *testing.T) {
	client := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 2}).Client
	root := rootTerm{Leader: tablettest.StartLeader(t), Client: mapclient.New(client, nil)}
	m := newMonitor(t.Context(), root, nil)
	newServer := func(id topology.NodeID, state cluster.NodeState, reason cluster.DownReason) cluster.Node {
		return cluster.Node{NodeInfo: cluster.NodeInfo{ID: id, Roles: []config.Role{config.RoleMetadata}}, State: state, DownReason: reason}
	}
	clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{
		newServer(root.Leader.GetNodeID(), cluster.NodeDown, cluster.BrokenLink), newServer(11, cluster.NodeDown, cluster.BrokenLink),
		newServer(12, cluster.NodeDown, cluster.NoAnswer), newServer(13, cluster.NodeReplaced, cluster.BrokenLink),
	}})
	require.Equal(t, []topology.Peer{{ID: 11}}, m.listOtherServers(clusterMap))
	clusterMap = clusterMap.ApplyDelta(cluster.Delta{Version: 1, Nodes: []cluster.Node{newServer(14, cluster.NodeUp, 0)}})
	require.Equal(t, []topology.Peer{{ID: 14}, {ID: 11}}, m.listOtherServers(clusterMap))
}

// simulateSweeps sweeps one node until it is no longer pending. The servers have the IDs 0 to serverCount-1, and each but workingServer
// fails after attemptDuration.
func simulateSweeps(t *testing.T, serverCount, workingServer int, attemptDuration time.Duration) (isAbandoned bool, elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1000, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp}
		clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: []cluster.Node{node}})
		clusterMap.CollectionEpoch = 1
		var others []topology.Peer
		for id := 1; id < serverCount; id++ {
			others = append(others, topology.Peer{ID: topology.NodeID(id)})
		}
		s, startedAt := sweepScheduler{records: map[topology.NodeID]sweepRecord{}, failures: map[topology.NodeID]sweepFailure{}}, time.Now()
		for {
			server := s.selectServer(node.ID, topology.Peer{}, others)
			// A poll can arrive while the attempt runs.
			if s.countPendingSweeps(clusterMap) == 0 {
				break
			}
			require.Less(t, time.Since(startedAt), time.Hour)
			attempt, result := sweepRecord{StartedAt: time.Now(), NodeGeneration: node.GetGeneration(), CollectionEpoch: 1}, sweeper.SweepResult{}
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
			isAbandoned, _ := simulateSweeps(t, serverCount, workingServer, attemptDuration)
			require.False(t, isAbandoned, "server %d works, and the others fail after %s", workingServer, attemptDuration)
		}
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
		isAbandoned, elapsed := simulateSweeps(t, test.serverCount, -1, test.attemptDuration)
		require.True(t, isAbandoned, "%+v", test)
		require.Equal(t, test.expectedDuration, elapsed, "%+v", test)
	}
}
