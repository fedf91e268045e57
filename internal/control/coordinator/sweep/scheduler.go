// Package sweep schedules the searches of storage nodes for shard files that no volume lists.
//
// Each node is swept after every restart, return, request for garbage collection and change of the root's lineage.
package sweep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/control/sweeper"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
	"restripe/internal/tablet/table"
)

const (
	sweepCheckInterval = 100 * time.Millisecond
	// idleSweepCheckInterval applies while the map does not change.
	idleSweepCheckInterval = time.Second
	sweepRetryInterval     = 250 * time.Millisecond
	sweepInterval          = 6 * time.Hour
	// keptCopySweepInterval replaces sweepInterval while a node has a copy of another node's shard.
	keptCopySweepInterval = 10 * time.Second
	// A batch of nodes shares one call to each tablet. Within these limits it has a node per tablet, so that a call
	// has about as many files as a node.
	minSweepBatchSize = 32
	maxSweepBatchSize = 128
	sweepConcurrency  = 8
	// maxAwaitedSweepAttempts and sweepRotationTimeout bound the wait for a rotation over many servers. The timeout
	// suffices for 9 servers whose attempts take 10 seconds each.
	maxAwaitedSweepAttempts = 16
	sweepRotationTimeout    = 80 * time.Second
)

// CountPending returns the number of nodes that are up and may hold orphans that they are able to delete.
// Its request, unless 0, replaces the map's collection epoch as the one that a sweep must cover.
const CountPending tablet.Method[uint64, int] = "coordinator.CountPendingSweeps"

// ListAbandoned returns the error of each node, by name, that CountPending omits because its sweeps keep failing.
const ListAbandoned tablet.Method[metadata.Empty, map[string]string] = "coordinator.ListAbandonedSweeps"

// HasKeptCopies reports whether a node that is up has a copy of another node's shard, which only its sweeps punch.
const HasKeptCopies tablet.Method[metadata.Empty, bool] = "coordinator.HasKeptCopies"

const sweepTable table.Table[sweepRecord] = 'S' // node ID

const sweepMethod rpc.Method[sweeper.SweepRequest, sweeper.SweepResults] = "coordinator.Sweep"

// sweepRecord says when a node was last searched for shard files that no record lists.
type sweepRecord struct {
	StartedAt       time.Time `cbor:"1,keyasint"`
	NodeGeneration  uint64    `cbor:"2,keyasint"`
	CollectionEpoch uint64    `cbor:"3,keyasint"`
	// LineageHead is that of the root's lineage which the sweep has shown to the node.
	LineageHead   storage.Lineage `cbor:"4,keyasint,omitzero"`
	HasKeptCopies bool            `cbor:"130,keyasint,omitempty"`
}

func (record sweepRecord) isExpired(now time.Time) bool {
	age := now.Sub(record.StartedAt)
	return age > sweepInterval || record.HasKeptCopies && age > keptCopySweepInterval
}

func (record sweepRecord) coversEpochs(clusterMap *cluster.Map, node cluster.Node) bool {
	return record.NodeGeneration >= node.GetGeneration() && record.CollectionEpoch >= clusterMap.CollectionEpoch
}

// sweepFailure describes the failures since a node's last complete sweep. attempt is the latest.
type sweepFailure struct {
	sweeper.FailureStreak
	attempt sweepRecord
	message string
	// retryCount counts the sweeps that have been requested since the first failure.
	retryCount int
	// firstServer starts the rotation, unless it is zero.
	firstServer topology.Peer
	// failureCount counts the failed sweeps, and serverCount the servers of the latest rotation.
	failureCount, serverCount int
}

// isAbandoned reports whether waves and collections no longer wait for the sweep of node. A failure may be that of one
// server's link, so they wait for an attempt by each server.
func (failure sweepFailure) isAbandoned(clusterMap *cluster.Map, node cluster.Node) bool {
	isRotationOver := failure.failureCount >= min(failure.serverCount, maxAwaitedSweepAttempts) ||
		failure.GetDuration() >= sweepRotationTimeout
	return failure.IsPersistent() && isRotationOver && failure.attempt.coversEpochs(clusterMap, node)
}

// sweeper has each node swept once per node generation, collection epoch, root lineage and sweepInterval.
type Scheduler struct {
	root    mapstore.Root
	monitor *liveness.Monitor
	ledger  *rootlineage.Ledger
	// No node was due at idleAt under idleVersion. Both belong to sweepNodes.
	idleVersion uint64
	idleAt      time.Time

	mutex sync.Mutex
	// records is nil until sweepTable has been loaded.
	records  map[topology.NodeID]sweepRecord
	failures map[topology.NodeID]sweepFailure
}

// NewScheduler returns the scheduler of root's term.
func NewScheduler(root mapstore.Root, monitor *liveness.Monitor, ledger *rootlineage.Ledger) *Scheduler {
	return &Scheduler{root: root, monitor: monitor, ledger: ledger}
}

// RegisterHandlers makes host serve the package's methods of the root tablet.
func RegisterHandlers(host *tablet.Host, lookup leaderterm.Lookup[Scheduler]) {
	leaderterm.Handle(lookup, host, CountPending, (*Scheduler).servePendingSweepCount)
	leaderterm.Handle(lookup, host, ListAbandoned, (*Scheduler).serveAbandonedSweeps)
	leaderterm.Handle(lookup, host, HasKeptCopies, (*Scheduler).hasKeptCopies)
}

// RegisterDelegateHandlers makes server run the sweeps that the root's leader assigns to it.
func RegisterDelegateHandlers(server *rpc.Server, client *mapclient.Client) {
	liveness.HandleAsDelegate(server, client, sweepMethod, sweeper.SweepNodes)
}

// ListTasks returns the periodic work of the scheduler.
func (s *Scheduler) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{Description: "sweep orphan shards", Interval: sweepCheckInterval, Run: s.sweepNodes},
	}
}

// DeleteRecord belongs in the transaction that takes the node id out of the map.
func DeleteRecord(transaction *tablet.Transaction, id topology.NodeID) {
	sweepTable.Delete(transaction, table.AppendInteger(nil, id))
}

// CountPendingSweeps ignores the nodes whose sweeps fail persistently, just as it ignores those that are down.
func (s *Scheduler) CountPendingSweeps(clusterMap *cluster.Map) (nodeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, node := range clusterMap.Nodes {
		if s.needsSweep(clusterMap, node) && !s.failures[id].isAbandoned(clusterMap, node) {
			nodeCount++
		}
	}
	return nodeCount
}

// needsSweep requires s.mutex.
func (s *Scheduler) needsSweep(clusterMap *cluster.Map, node cluster.Node) bool {
	return node.IsUpStorage() && !s.records[node.ID].coversEpochs(clusterMap, node)
}

func (s *Scheduler) listAbandonedSweeps(clusterMap *cluster.Map) map[string]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages := map[string]string{}
	for id, failure := range s.failures {
		if node := clusterMap.Nodes[id]; s.needsSweep(clusterMap, node) && failure.isAbandoned(clusterMap, node) {
			messages[node.Name] = failure.message
		}
	}
	return messages
}

func (s *Scheduler) listDueNodes(clusterMap *cluster.Map, rootLineage storage.Lineage, now time.Time) []cluster.Node {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return clusterMap.ListNodes(func(node cluster.Node) bool {
		record := s.records[node.ID]
		isCovered := record.coversEpochs(clusterMap, node) && record.LineageHead.HasSameHead(rootLineage)
		return node.IsUpStorage() && (!isCovered || record.isExpired(now)) &&
			now.Sub(s.failures[node.ID].attempt.StartedAt) > sweepRetryInterval
	})
}

// ListFailures returns the error of each node that is up and whose latest sweep has failed.
func (s *Scheduler) ListFailures(clusterMap *cluster.Map) map[topology.NodeID]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages := map[topology.NodeID]string{}
	for id, failure := range s.failures {
		if clusterMap.Nodes[id].State == cluster.NodeUp {
			messages[id] = failure.message
		}
	}
	return messages
}

func (s *Scheduler) loadRecords(ctx context.Context, leader *tablet.Leader) error {
	records, err := tablet.View(ctx, leader, func(reader tablet.Reader) (map[topology.NodeID]sweepRecord, error) {
		records := map[topology.NodeID]sweepRecord{}
		return records, sweepTable.Scan(reader, table.Span{}, func(row table.Row[sweepRecord]) (bool, error) {
			records[topology.NodeID(table.GetFinalInteger(row.Key))] = row.Record
			return true, nil
		})
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records, s.failures = records, map[topology.NodeID]sweepFailure{}
	return err
}

func (s *Scheduler) addResult(id topology.NodeID, attempt sweepRecord, result sweeper.SweepResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if result.Failure == "" {
		s.records[id] = attempt
		delete(s.failures, id)
	} else {
		failure := s.failures[id]
		failure.FailureStreak, failure.attempt, failure.message = failure.AddFailure(
			result.DeletedCount > 0), attempt, result.Failure
		failure.failureCount++
		s.failures[id] = failure
	}
}

// selectServer returns primary unless the last sweep of node has failed. Its link to the node may be broken, so the
// retries rotate over others, and then return to primary. They start at answered, whose probe has last reached the node.
func (s *Scheduler) selectServer(
	node topology.NodeID, primary, answered topology.Peer, others []topology.Peer,
) topology.Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failure, hasFailed := s.failures[node]
	if !hasFailed {
		return primary
	}
	servers := slices.DeleteFunc(slices.Clone(others), func(peer topology.Peer) bool { return peer == primary })
	if failure.retryCount == 0 {
		failure.firstServer = answered
	}
	if index := slices.Index(servers, failure.firstServer); index > 0 {
		servers = slices.Concat(servers[index:], servers[:index])
	}
	servers = append(servers, primary)
	selected := servers[failure.retryCount%len(servers)]
	failure.retryCount, failure.serverCount = failure.retryCount+1, len(servers)
	s.failures[node] = failure
	return selected
}

func (s *Scheduler) servePendingSweepCount(ctx context.Context, collectionEpoch uint64) (int, error) {
	clusterMap, err := s.root.ViewMap(ctx)
	if err != nil {
		return 0, err
	}
	if collectionEpoch != 0 && collectionEpoch < clusterMap.CollectionEpoch {
		clusterMap = new(*clusterMap)
		clusterMap.CollectionEpoch = collectionEpoch
	}
	return s.CountPendingSweeps(clusterMap), nil
}

func (s *Scheduler) serveAbandonedSweeps(ctx context.Context, _ metadata.Empty) (map[string]string, error) {
	clusterMap, err := s.root.ViewMap(ctx)
	if err != nil {
		return nil, err
	}
	return s.listAbandonedSweeps(clusterMap), nil
}

func (s *Scheduler) hasKeptCopies(ctx context.Context, _ metadata.Empty) (bool, error) {
	clusterMap, err := s.root.ViewMap(ctx)
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, record := range s.records {
		if record.HasKeptCopies && clusterMap.Nodes[id].IsUpStorage() {
			return true, nil
		}
	}
	// A new leader cannot exclude it before it has loaded the records.
	return s.records == nil, nil
}

func (s *Scheduler) sweepNodes(ctx context.Context, clusterMap *cluster.Map) error {
	if s.records == nil {
		if err := s.loadRecords(ctx, s.root.Leader); err != nil {
			return err
		}
	}
	if clusterMap.Version == s.idleVersion && time.Since(s.idleAt) < idleSweepCheckInterval {
		return nil
	}
	rootLineage, err := tablet.View(ctx, s.root.Leader, s.ledger.ReadRootLineage)
	if err != nil {
		return err
	}
	nodes := s.listDueNodes(clusterMap, rootLineage, s.root.GetTime())
	if len(nodes) == 0 {
		s.idleVersion, s.idleAt = clusterMap.Version, time.Now()
		return nil
	}
	if _, err := s.root.Client.SyncMapToVersion(ctx, clusterMap.Version); err != nil {
		return err
	}
	delegates, otherServers, groups := s.monitor.ListDelegates(clusterMap), s.monitor.ListOtherServers(clusterMap),
		map[topology.Peer][]cluster.Node{}
	findAnsweredServer := s.monitor.NewAnsweredServerLookup(clusterMap)
	for _, node := range nodes {
		primary, _ := delegates.SelectDelegates(node)
		server := s.selectServer(node.ID, primary, findAnsweredServer(node.ID, primary), otherServers)
		groups[server] = append(groups[server], node)
	}
	var sweeps errgroup.Group
	sweeps.SetLimit(sweepConcurrency)
	batchSize := min(max(clusterMap.Settings.TabletCount, minSweepBatchSize), maxSweepBatchSize)
	for peer, group := range groups {
		sweeps.Go(func() (err error) {
			for nodes := range slices.Chunk(group, batchSize) {
				err = errors.Join(err, s.sweepBatch(ctx, clusterMap, rootLineage, peer, nodes))
			}
			return err
		})
	}
	return sweeps.Wait()
}

// requestSweep has server sweep nodes. The zero peer stands for the coordinator.
func (s *Scheduler) requestSweep(
	ctx context.Context, clusterMap *cluster.Map, rootLineage storage.Lineage, server topology.Peer,
	nodes []cluster.Node,
) (sweeper.SweepResults, error) {
	request := sweeper.SweepRequest{MapVersion: clusterMap.Version, RootLineage: rootLineage}
	for _, node := range nodes {
		request.Nodes = append(request.Nodes, node.GetPeer())
	}
	// The next pass gives the nodes of a server that has gone down to another.
	ctx, unbind := s.root.Client.BindToNodeCondition(ctx, server.ID, func(node cluster.Node) bool {
		return node.State == cluster.NodeUp || node.IsExcluded() && clusterMap.Nodes[server.ID].IsExcluded()
	})
	defer unbind()
	ctx, cancel := context.WithTimeout(ctx, sweeper.MaxSweepDuration)
	defer cancel()
	return liveness.CallDelegate(ctx, s.root.Client, server, sweepMethod, sweeper.SweepNodes, request)
}

// sweepBatch stores the finished sweeps, so that the next leader does not repeat them.
func (s *Scheduler) sweepBatch(
	ctx context.Context, clusterMap *cluster.Map, rootLineage storage.Lineage, delegate topology.Peer,
	nodes []cluster.Node,
) error {
	startedAt := s.root.GetTime()
	results, err := s.requestSweep(ctx, clusterMap, rootLineage, delegate, nodes)
	// After a change of the root's members, the nodes and tablets refuse rootLineage, and all nodes are due again.
	isSuperseded := sync.OnceValue(func() bool {
		current, err := tablet.View(ctx, s.root.Leader, s.ledger.ReadRootLineage)
		return err == nil && !current.HasSameHead(rootLineage)
	})
	if err != nil && isSuperseded() {
		return nil
	} else if err != nil {
		return err
	}
	var nodeErr error
	finished := map[topology.NodeID]sweepRecord{}
	for _, node := range nodes {
		result := results[node.ID]
		if result.Failure != "" && isSuperseded() {
			continue
		}
		attempt := sweepRecord{
			StartedAt: startedAt, NodeGeneration: node.GetGeneration(), CollectionEpoch: clusterMap.CollectionEpoch,
			LineageHead: rootLineage.GetHead(), HasKeptCopies: result.HasKeptCopies,
		}
		if s.addResult(node.ID, attempt, result); result.Failure == "" {
			finished[node.ID] = attempt
		} else {
			nodeErr = fmt.Errorf("node %s: %s", node.Name, result.Failure)
		}
	}
	return errors.Join(nodeErr, tablet.UpdateLocally(ctx, s.root.Leader, "", func(
		transaction *tablet.Transaction,
	) error {
		for id, record := range finished {
			sweepTable.Put(transaction, table.AppendInteger(nil, id), record)
		}
		return nil
	}))
}
