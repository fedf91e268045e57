package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

const (
	// SetFailureDomain applies cluster.Map.PlanFailureDomain.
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
	protectionCheckInterval = 100 * time.Millisecond
	// protectionTimeout ends the wait for one node. A write to a slow disk continues, and the next round confirms it.
	protectionTimeout = 5 * time.Second
	// protectionRoundTimeout ends the calls of a delegate, which then reports those that have succeeded.
	protectionRoundTimeout = 3 * protectionTimeout
	protectionConcurrency  = 32
)

func setFailureDomain(editor mapEditor, domain placement.Domain) error {
	next, err := editor.PlanFailureDomain(domain)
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
		next = editor.ApplyDelta(delta).RaiseFailureDomain()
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
type protectionPublisher struct {
	service *Service
	// publishedMapVersion is that of the latest map in which every node that is up has its record.
	publishedMapVersion uint64
	// receipts maps a topology.NodeID to its latest protectionReceipt.
	receipts sync.Map
}

func (publisher *protectionPublisher) listPendingNodes(clusterMap *cluster.Map) []cluster.Node {
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		receipt, _ := publisher.receipts.Load(node.ID)
		return !node.State.IsGone() && receipt != newProtectionReceipt(clusterMap, node.ID)
	})
}

// publishRecords runs one round. Its calls must not overlap.
func (publisher *protectionPublisher) publishRecords(ctx context.Context, clusterMap *cluster.Map, delegates delegateSet) error {
	if clusterMap.Version == publisher.publishedMapVersion || hasOlderFormat(clusterMap.Config) {
		return nil
	}
	record := clusterMap.GetProtectionRecord()
	groups := map[topology.Peer][]labeledPeer{}
	for _, node := range publisher.listPendingNodes(clusterMap) {
		if node.State == cluster.NodeUp {
			delegate, _ := delegates.selectDelegates(node)
			groups[delegate] = append(groups[delegate], labeledPeer{node.GetPeer(), node.GetLabels()})
		}
	}
	var calls errgroup.Group
	for delegate, nodes := range groups {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, protectionRoundTimeout+protectionTimeout)
			defer cancel()
			service, update := publisher.service, protectionUpdate{record, nodes}
			storedIDs, err := callDelegate(ctx, service, delegate, relayProtectionMethod, service.relayProtection, update)
			for _, id := range storedIDs {
				publisher.receipts.Store(id, newProtectionReceipt(clusterMap, id))
			}
			if err == nil && len(storedIDs) < len(nodes) {
				return fmt.Errorf("%d of %d nodes have stored the record", len(storedIDs), len(nodes))
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return errors.Join(err, clock.Sleep(ctx, probeInterval))
	}
	publisher.publishedMapVersion = clusterMap.Version
	return nil
}

func (service *Service) relayProtection(ctx context.Context, update protectionUpdate) ([]topology.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, protectionRoundTimeout)
	defer cancel()
	storedIDs := make([]topology.NodeID, len(update.Nodes))
	var calls errgroup.Group
	calls.SetLimit(protectionConcurrency)
	for index, node := range update.Nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, protectionTimeout)
			defer cancel()
			record := update.Record
			record.Labels = node.Labels
			if _, err := StoreProtection.Call(ctx, service.cluster.RPC, node.Peer, record); err == nil {
				storedIDs[index] = node.Peer.ID
			}
			return nil
		})
	}
	err := calls.Wait()
	return slices.DeleteFunc(storedIDs, func(id topology.NodeID) bool { return id == 0 }), err
}

func (c *coordinator) publishProtection(ctx context.Context, clusterMap *cluster.Map) error {
	return c.protection.publishRecords(ctx, clusterMap, c.listDelegates(clusterMap))
}

func (c *coordinator) listPendingProtectionNodes(ctx context.Context, _ metadata.Empty) ([]topology.NodeID, error) {
	clusterMap, err := c.viewMap(ctx, c.leader)
	if err != nil {
		return nil, err
	}
	return cluster.ListNodeIDs(c.protection.listPendingNodes(clusterMap)), nil
}
