// Package protection has every node store the failure domain, the revoked certificates, the restrictions of access,
// its successors and the format levels, so that the restore of an older backup cannot revert them.
//
// A format level becomes active only after every node that is up has stored that it is required.
package protection

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

const (
	// SetFailureDomain applies reconfig.PlanFailureDomain.
	SetFailureDomain tablet.Method[placement.Domain, metadata.Empty] = "coordinator.SetFailureDomain"
	// ListPendingNodes returns the nodes that are not known to store the current cluster.ProtectionRecord.
	// It omits those that are lost or replaced.
	ListPendingNodes tablet.Method[metadata.Empty, []topology.NodeID] = "coordinator.ListPendingProtectionNodes"
	// StoreRecord is served by every node. It returns once the record, or a newer one, is durable.
	StoreRecord rpc.Method[cluster.ProtectionRecord, metadata.Empty] = "coordinator.StoreProtection"

	// relayProtectionMethod makes a delegate call StoreRecord. It returns the nodes on which that has succeeded.
	relayProtectionMethod rpc.Method[protectionUpdate, []topology.NodeID] = "coordinator.RelayProtection"
)

const (
	levelCheckInterval = 500 * time.Millisecond
	// protectionRetryInterval separates two calls for one node.
	protectionRetryInterval = 500 * time.Millisecond
	protectionCheckInterval = 100 * time.Millisecond
	// protectionTimeout ends the wait for one node. A write to a slow disk continues, and the next call confirms it.
	protectionTimeout = 5 * time.Second
)

// ApplyFailureDomain is the edit of SetFailureDomain.
func ApplyFailureDomain(editor mapstore.Editor, domain placement.Domain) error {
	next, err := reconfig.PlanFailureDomain(editor.Map, domain)
	if err != nil {
		return err
	}
	editor.PutConfig(next)
	return nil
}

// protectionUpdate holds Record once for all Nodes, because its revoked serial numbers can be many.
type protectionUpdate struct {
	Record cluster.ProtectionRecord
	Nodes  []recipient
}

type recipient struct {
	Peer           topology.Peer
	Labels         cluster.NodeLabels
	ShardAccessKey storage.AccessKey
	Successors     cluster.Successors
}

// protectionReceipt includes the node's epoch, because a node may restart on an older disk.
type protectionReceipt struct {
	version    cluster.ProtectionVersion
	nodeEpoch  uint64
	successors [cluster.MaxSuccessorCount]topology.Peer
}

func newProtectionReceipt(clusterMap *cluster.Map, ring cluster.StorageRing, id topology.NodeID) protectionReceipt {
	receipt := protectionReceipt{version: clusterMap.GetProtectionRecord().Version, nodeEpoch: clusterMap.Nodes[id].Epoch}
	copy(receipt.successors[:], ring.ListSuccessors(id))
	return receipt
}

// Publisher sends each node its cluster.ProtectionRecord: once in a term, and after each change or restart.
// It waits for no call, so a stalled node or delegate delays no revocation for other nodes.
type Publisher struct {
	root    mapstore.Root
	monitor *liveness.Monitor
	// publishedMapVersion is that of the latest map in which every node that is up has its record.
	publishedMapVersion uint64
	// receipts maps a topology.NodeID to its latest protectionReceipt.
	receipts sync.Map
	// attempts has the latest one of each pending node that is up.
	attempts map[topology.NodeID]protectionAttempt
}

// NewPublisher returns the publisher of root's term.
func NewPublisher(root mapstore.Root, monitor *liveness.Monitor) *Publisher {
	return &Publisher{root: root, monitor: monitor}
}

// RegisterHandlers makes host serve the package's methods of the root tablet.
func RegisterHandlers(host *tablet.Host, store *mapstore.Store, lookup leaderterm.Lookup[Publisher]) {
	mapstore.HandleUpdate(store, host, SetFailureDomain, ApplyFailureDomain)
	registerUpgradeHandlers(host, store)
	leaderterm.Handle(lookup, host, ListPendingNodes, (*Publisher).listPendingProtectionNodes)
}

// RegisterDelegateHandlers makes server relay records to the nodes.
func RegisterDelegateHandlers(server *rpc.Server, client *mapclient.Client) {
	liveness.HandleAsDelegate(server, client, relayProtectionMethod, relayProtection)
}

// ListTasks returns the periodic work of the publisher, which does not need the cluster time.
func (publisher *Publisher) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{
			Description: "store the failure domain on the nodes", Interval: protectionCheckInterval,
			Run: publisher.publishProtection,
		},
		{Description: "copy the restrictions", Interval: levelCheckInterval, Run: publisher.copyRestrictions},
		{Description: "activate the format level", Interval: levelCheckInterval, Run: publisher.activateLevel},
	}
}

// protectionAttempt is obsolete once the node's receipt or delegate would be another.
type protectionAttempt struct {
	receipt  protectionReceipt
	delegate topology.Peer
	// result is shared by the nodes of a call, and holds nil until that has ended.
	result *atomic.Pointer[protectionResult]
}

type protectionResult struct {
	storedIDs []topology.NodeID
	err       error
	endedAt   time.Time
}

func (publisher *Publisher) listPendingNodes(clusterMap *cluster.Map) []cluster.Node {
	ring := cluster.NewStorageRing(clusterMap)
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		receipt, _ := publisher.receipts.Load(node.ID)
		return node.IsExpectedToAnswer() && receipt != newProtectionReceipt(clusterMap, ring, node.ID)
	})
}

// publishRecords collects the results of earlier calls, and starts those that are due. It returns the error of one
// that has failed. Its calls must not overlap.
func (publisher *Publisher) publishRecords(
	ctx context.Context, clusterMap *cluster.Map, delegates liveness.Delegates,
) (failure error) {
	if clusterMap.Version == publisher.publishedMapVersion || mapstore.HasOlderFormat(clusterMap.Config) {
		return nil
	}
	previous, ring := publisher.attempts, cluster.NewStorageRing(clusterMap)
	publisher.attempts = map[topology.NodeID]protectionAttempt{}
	groups := map[topology.Peer][]cluster.Node{}
	for _, node := range publisher.listPendingNodes(clusterMap) {
		if !node.IsUpOrInRackConflict() {
			continue
		}
		delegate, _ := delegates.SelectDelegates(node)
		attempt, exists := previous[node.ID]
		isCurrent := exists && attempt.receipt == newProtectionReceipt(clusterMap, ring, node.ID)
		var result *protectionResult
		if isCurrent {
			result = attempt.result.Load()
		}
		switch {
		case result != nil && slices.Contains(result.storedIDs, node.ID):
			publisher.receipts.Store(node.ID, attempt.receipt)
			continue
		case result != nil:
			failure = cmp.Or(failure, result.err)
		}
		if isCurrent && attempt.delegate == delegate &&
			(result == nil || time.Since(result.endedAt) < protectionRetryInterval) {
			publisher.attempts[node.ID] = attempt
		} else {
			groups[delegate] = append(groups[delegate], node)
		}
	}
	for delegate, nodes := range groups {
		publisher.startCall(ctx, clusterMap, ring, delegate, nodes)
	}
	if len(publisher.attempts) == 0 {
		publisher.publishedMapVersion = clusterMap.Version
	}
	return failure
}

func (publisher *Publisher) startCall(
	ctx context.Context, clusterMap *cluster.Map, ring cluster.StorageRing, delegate topology.Peer, nodes []cluster.Node,
) {
	update, result := protectionUpdate{Record: clusterMap.GetProtectionRecord()}, &atomic.Pointer[protectionResult]{}
	for _, node := range nodes {
		update.Nodes = append(update.Nodes, recipient{
			node.GetPeer(), node.GetLabels(), clusterMap.ShardAccessKey.DeriveNodeKey(node.ID), ring.ListSuccessors(node.ID),
		})
		publisher.attempts[node.ID] = protectionAttempt{newProtectionReceipt(clusterMap, ring, node.ID), delegate, result}
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, 2*protectionTimeout)
		defer cancel()
		storedIDs, err := liveness.CallDelegate(ctx, publisher.root.Client, delegate, relayProtectionMethod,
			relayProtection, update)
		if err == nil && len(storedIDs) < len(nodes) {
			err = fmt.Errorf("%d of %d nodes have stored the record", len(storedIDs), len(nodes))
		}
		result.Store(&protectionResult{storedIDs, err, time.Now()})
	}()
}

// relayProtection calls all nodes at once, as their probes do.
func relayProtection(
	ctx context.Context, client *mapclient.Client, update protectionUpdate,
) ([]topology.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, protectionTimeout)
	defer cancel()
	storedIDs := make([]topology.NodeID, len(update.Nodes))
	var calls sync.WaitGroup
	for index, node := range update.Nodes {
		calls.Go(func() {
			record := update.Record
			record.Labels, record.ShardAccessKey, record.Successors = node.Labels, node.ShardAccessKey, node.Successors
			err := client.RPC.Health.RunWhileReachable(ctx, node.Peer, func(ctx context.Context) error {
				_, err := StoreRecord.Call(ctx, client.RPC, node.Peer, record)
				return err
			})
			if err == nil {
				storedIDs[index] = node.Peer.ID
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(storedIDs, func(id topology.NodeID) bool { return id == 0 }), nil
}

func (publisher *Publisher) publishProtection(ctx context.Context, clusterMap *cluster.Map) error {
	return publisher.publishRecords(ctx, clusterMap, publisher.monitor.ListDelegates(clusterMap))
}

func (publisher *Publisher) listPendingProtectionNodes(
	ctx context.Context, _ metadata.Empty,
) ([]topology.NodeID, error) {
	clusterMap, err := publisher.root.ViewMap(ctx)
	if err != nil {
		return nil, err
	}
	if err := publisher.copyRestrictions(ctx, clusterMap); err != nil {
		return nil, err
	}
	if clusterMap, err = publisher.root.ViewMap(ctx); err != nil {
		return nil, err
	}
	return cluster.ListNodeIDs(publisher.listPendingNodes(clusterMap)), nil
}
