package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

const (
	// SetFailureDomain applies reconfig.PlanFailureDomain.
	SetFailureDomain tablet.Method[placement.Domain, metadata.Empty] = "coordinator.SetFailureDomain"
	// ListPendingProtectionNodes returns the nodes that are not known to store the current cluster.ProtectionRecord.
	// It omits those that are lost or replaced.
	ListPendingProtectionNodes tablet.Method[metadata.Empty, []topology.NodeID] = "coordinator.ListPendingProtectionNodes"
	// StoreProtection is served by every node. It returns once the record, or a newer one, is durable.
	StoreProtection rpc.Method[cluster.ProtectionRecord, metadata.Empty] = "coordinator.StoreProtection"

	// relayProtectionMethod makes a delegate call StoreProtection. It returns the nodes on which that has succeeded.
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

func setFailureDomain(editor mapEditor, domain placement.Domain) error {
	next, err := reconfig.PlanFailureDomain(editor.Map, domain)
	if err != nil {
		return err
	}
	editor.putConfig(next)
	return nil
}

// updateProtection ends every edit. It raises the failure domain, and counts a change that the nodes must store.
func updateProtection(editor mapEditor) {
	if !editor.changes.hasConfig && len(editor.changes.nodes) == 0 {
		return
	}
	next := editor.changes.config
	if next.FailureDomain != placement.RackDomain {
		delta := cluster.Delta{Config: &next, Nodes: slices.Collect(maps.Values(editor.changes.nodes))}
		next = reconfig.RaiseFailureDomain(editor.ApplyDelta(delta))
	}
	if next.FailureDomain == editor.FailureDomain && next.DeclinedDomain == editor.DeclinedDomain &&
		next.RevokedSerials == editor.RevokedSerials && next.GetLevels() == editor.GetLevels() {
		return
	}
	// A count of 0 tells raiseFormat that the domain has yet to be derived.
	if !hasOlderFormat(next) {
		next.ProtectionChangeCount++
	}
	editor.putConfig(next)
}

// protectionUpdate holds Record once for all Nodes, because its revoked serial numbers can be many.
type protectionUpdate struct {
	Record cluster.ProtectionRecord
	Nodes  []labeledPeer
}

type labeledPeer struct {
	Peer   topology.Peer
	Labels cluster.NodeLabels
}

// protectionReceipt includes the node's epoch, because a node may restart on an older disk.
type protectionReceipt struct {
	version   cluster.ProtectionVersion
	nodeEpoch uint64
}

func newProtectionReceipt(clusterMap *cluster.Map, id topology.NodeID) protectionReceipt {
	return protectionReceipt{clusterMap.GetProtectionRecord().Version, clusterMap.Nodes[id].Epoch}
}

// protectionPublisher sends each node its cluster.ProtectionRecord: once in a term, and after each change or restart.
// It waits for no call, so a stalled node or delegate delays no revocation for other nodes.
type protectionPublisher struct {
	root    rootTerm
	monitor *monitor
	// publishedMapVersion is that of the latest map in which every node that is up has its record.
	publishedMapVersion uint64
	// receipts maps a topology.NodeID to its latest protectionReceipt.
	receipts sync.Map
	// attempts has the latest one of each pending node that is up.
	attempts map[topology.NodeID]protectionAttempt
}

// newProtectionPublisher returns the publisher of root's term.
func newProtectionPublisher(root rootTerm, monitor *monitor) *protectionPublisher {
	return &protectionPublisher{root: root, monitor: monitor}
}

// registerProtectionHandlers makes host serve the package's methods of the root tablet.
func registerProtectionHandlers(host *tablet.Host, store *mapStore, lookup leaderterm.Lookup[protectionPublisher]) {
	handleMapUpdate(store, host, SetFailureDomain, setFailureDomain)
	registerUpgradeHandlers(host, store)
	leaderterm.Handle(lookup, host, ListPendingProtectionNodes, (*protectionPublisher).listPendingProtectionNodes)
}

// registerProtectionDelegate makes server relay records to the nodes.
func registerProtectionDelegate(server *rpc.Server, client *mapclient.Client) {
	handleAsDelegate(server, client, relayProtectionMethod, relayProtection)
}

// ListTasks returns the periodic work of the publisher, which does not need the cluster time.
func (publisher *protectionPublisher) ListTasks() []Task {
	return []Task{
		{Description: "store the failure domain on the nodes", Interval: protectionCheckInterval, Run: publisher.publishProtection},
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

func (publisher *protectionPublisher) listPendingNodes(clusterMap *cluster.Map) []cluster.Node {
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		receipt, _ := publisher.receipts.Load(node.ID)
		return !node.State.NeedsRebuild() && receipt != newProtectionReceipt(clusterMap, node.ID)
	})
}

// publishRecords collects the results of earlier calls, and starts those that are due. It returns the error of one
// that has failed. Its calls must not overlap.
func (publisher *protectionPublisher) publishRecords(
	ctx context.Context, clusterMap *cluster.Map, delegates delegateSet,
) (failure error) {
	if clusterMap.Version == publisher.publishedMapVersion || hasOlderFormat(clusterMap.Config) {
		return nil
	}
	previous := publisher.attempts
	publisher.attempts = map[topology.NodeID]protectionAttempt{}
	groups := map[topology.Peer][]cluster.Node{}
	for _, node := range publisher.listPendingNodes(clusterMap) {
		if node.State != cluster.NodeUp {
			continue
		}
		delegate, _ := delegates.selectDelegates(node)
		attempt, exists := previous[node.ID]
		isCurrent := exists && attempt.receipt == newProtectionReceipt(clusterMap, node.ID)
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
		if isCurrent && attempt.delegate == delegate && (result == nil || time.Since(result.endedAt) < protectionRetryInterval) {
			publisher.attempts[node.ID] = attempt
		} else {
			groups[delegate] = append(groups[delegate], node)
		}
	}
	for delegate, nodes := range groups {
		publisher.startCall(ctx, clusterMap, delegate, nodes)
	}
	if len(publisher.attempts) == 0 {
		publisher.publishedMapVersion = clusterMap.Version
	}
	return failure
}

func (publisher *protectionPublisher) startCall(
	ctx context.Context, clusterMap *cluster.Map, delegate topology.Peer, nodes []cluster.Node,
) {
	update, result := protectionUpdate{Record: clusterMap.GetProtectionRecord()}, &atomic.Pointer[protectionResult]{}
	for _, node := range nodes {
		update.Nodes = append(update.Nodes, labeledPeer{node.GetPeer(), node.GetLabels()})
		publisher.attempts[node.ID] = protectionAttempt{newProtectionReceipt(clusterMap, node.ID), delegate, result}
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, 2*protectionTimeout)
		defer cancel()
		storedIDs, err := callDelegate(ctx, publisher.root.Client, delegate, relayProtectionMethod, relayProtection, update)
		if err == nil && len(storedIDs) < len(nodes) {
			err = fmt.Errorf("%d of %d nodes have stored the record", len(storedIDs), len(nodes))
		}
		result.Store(&protectionResult{storedIDs, err, time.Now()})
	}()
}

// relayProtection calls all nodes at once, as their probes do.
func relayProtection(ctx context.Context, client *mapclient.Client, update protectionUpdate) ([]topology.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, protectionTimeout)
	defer cancel()
	storedIDs := make([]topology.NodeID, len(update.Nodes))
	var calls sync.WaitGroup
	for index, node := range update.Nodes {
		calls.Go(func() {
			record := update.Record
			record.Labels = node.Labels
			err := client.RPC.Health.RunWhileReachable(ctx, node.Peer, func(ctx context.Context) error {
				_, err := StoreProtection.Call(ctx, client.RPC, node.Peer, record)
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

func (publisher *protectionPublisher) publishProtection(ctx context.Context, clusterMap *cluster.Map) error {
	return publisher.publishRecords(ctx, clusterMap, publisher.monitor.listDelegates(clusterMap))
}

func (publisher *protectionPublisher) listPendingProtectionNodes(ctx context.Context, _ metadata.Empty) ([]topology.NodeID, error) {
	clusterMap, err := publisher.root.ViewMap(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.ListNodeIDs(publisher.listPendingNodes(clusterMap)), nil
}
