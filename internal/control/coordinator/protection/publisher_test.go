package protection

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
)

// The stalled calls end only with the test, so a publisher that waited for them would deliver nothing.
func TestProtectionRecordWaitsForNoStalledCall(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	startEndpoint := func(id topology.NodeID) *rpctest.Endpoint {
		return rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id})
	}
	stalled, working, node := startEndpoint(1), startEndpoint(2), startEndpoint(3)
	client := mapclient.New(working.Client, nil)
	RegisterDelegateHandlers(working.Server, client)
	var runningCount, storedChangeCount atomic.Int64
	relayProtectionMethod.Handle(stalled.Server, func(
		ctx context.Context, _ protectionUpdate,
	) ([]topology.NodeID, error) {
		runningCount.Add(1)
		defer runningCount.Add(-1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	StoreRecord.Handle(node.Server, func(_ context.Context, record cluster.ProtectionRecord) (metadata.Empty, error) {
		storedChangeCount.Store(int64(record.Version.ChangeCount))
		return metadata.Empty{}, nil
	})
	publisher := NewPublisher(mapstore.Root{Client: client}, nil)
	publishUntil := func(changeCount uint64, delegate *rpctest.Endpoint, isSatisfied func(*cluster.Map) bool) {
		t.Helper()
		info := cluster.NodeInfo{ID: node.Peer.ID, Address: node.Peer.Address}
		clusterMap := new(cluster.Map).ApplyDelta(cluster.Delta{
			Version: changeCount,
			Config:  &cluster.Config{FormatVersion: cluster.FormatVersion, ProtectionChangeCount: changeCount},
			Nodes:   []cluster.Node{{NodeInfo: info, State: cluster.NodeUp}},
		})
		require.Eventually(t, func() bool {
			_ = publisher.publishRecords(t.Context(), clusterMap,
				liveness.Delegates{liveness.NewDelegate(delegate.Peer)})
			return isSatisfied(clusterMap)
		}, time.Minute, time.Millisecond)
	}
	publishUntil(1, stalled, func(*cluster.Map) bool { return runningCount.Load() >= 1 })
	publishUntil(2, stalled, func(*cluster.Map) bool { return runningCount.Load() >= 2 })
	publishUntil(2, working, func(clusterMap *cluster.Map) bool {
		return len(publisher.listPendingNodes(clusterMap)) == 0
	})
	require.EqualValues(t, 2, storedChangeCount.Load())
}

func TestJoinRewritesOnlyThePredecessorsRecords(t *testing.T) {
	newNode := func(id topology.NodeID) cluster.Node {
		return cluster.Node{
			NodeInfo: cluster.NodeInfo{ID: id, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp,
		}
	}
	delta := cluster.Delta{Config: &cluster.Config{}}
	for index := range topology.NodeID(4000) {
		delta.Nodes = append(delta.Nodes, newNode(2*index+2))
	}
	clusterMap, publisher := new(cluster.Map).ApplyDelta(delta), NewPublisher(mapstore.Root{}, nil)
	ring := cluster.NewStorageRing(clusterMap)
	for id := range clusterMap.Nodes {
		publisher.receipts.Store(id, newProtectionReceipt(clusterMap, ring, id))
	}
	require.Empty(t, publisher.listPendingNodes(clusterMap))
	clusterMap = clusterMap.ApplyDelta(cluster.Delta{Nodes: []cluster.Node{newNode(5)}})
	require.ElementsMatch(t, []topology.NodeID{7990, 7992, 7994, 7996, 7998, 8000, 2, 4, 5},
		cluster.ListNodeIDs(publisher.listPendingNodes(clusterMap)))
}
