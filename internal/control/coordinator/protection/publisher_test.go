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

func TestSeriesOfJoinsRewritesBoundedRecords(t *testing.T) {
	const nodeCount, duration = 4000, time.Minute
	delta := cluster.Delta{Config: &cluster.Config{}}
	for id := range topology.NodeID(nodeCount) {
		delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: cluster.NodeInfo{ID: id + 1}})
	}
	clusterMap, publisher, startedAt := new(cluster.Map).ApplyDelta(delta), NewPublisher(mapstore.Root{}, nil), time.Now()
	receipts := map[protectionReceipt]bool{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += protectionCheckInterval {
		clusterMap.StorageJoinCount++
		publisher.raiseJoinCount(clusterMap, startedAt.Add(elapsed))
		receipts[publisher.newProtectionReceipt(clusterMap, 1)] = true
	}
	require.Len(t, receipts, 8)
	publisher.raiseJoinCount(clusterMap, startedAt.Add(2*duration))
	require.Equal(t, clusterMap.StorageJoinCount, publisher.newProtectionReceipt(clusterMap, 1).joinCount)
}
