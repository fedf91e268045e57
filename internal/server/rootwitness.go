package server

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// Former members of the root that hear only each other see what a cold start with dead servers sees. So a metadata server asks other
// nodes whether the root has a newer membership: before its replica answers a poll, and before it counts a silent voter as lost.

const (
	witnessPollInterval = time.Second
	witnessCallTimeout  = 3 * time.Second
)

// getRootRecordMethod is served by every node.
const getRootRecordMethod rpc.Method[metadata.Empty, cluster.RootRecord] = "node.GetRootRecord"

// handleRootRecordRequests refuses while the node has lost its record, so that it counts as no witness.
func handleRootRecordRequests(server *rpc.Server, file *rootFile) {
	getRootRecordMethod.Handle(server, func(context.Context, metadata.Empty) (cluster.RootRecord, error) {
		record := file.cluster.GetRootRecord()
		if file.wasCorrupt && len(record.Membership.Peers) == 0 {
			return record, errkind.Unavailable.Errorf("the file %s was corrupt, and no probe has replaced it", rootFileName)
		}
		return record, nil
	})
}

// membershipRecords finds the recorded memberships of tablets: in the map, or at the witnesses while there is none.
type membershipRecords struct {
	self    topology.NodeID
	cluster *cluster.Client
	seeds   []string
	// witnesses is not modified. movedWitnesses holds their other addresses, and only pollWitnesses uses it.
	witnesses, movedWitnesses []topology.Peer
	// hasLostWitnesses means that their file was corrupt. Only a map or a declaration of loss then confirms the root's members.
	hasLostWitnesses bool
	// hasFirstRecord means that readFirstRecord has returned.
	hasFirstRecord atomic.Bool

	mutex sync.Mutex
	// root is the newest membership that a witness has reported.
	root          tablet.Membership
	isRootChecked bool
}

// needsWitnesses is false on a node that has never had a map.
func (records *membershipRecords) needsWitnesses() bool {
	return len(records.witnesses) > 0 || records.hasLostWitnesses
}

// getMembership implements tablet.HostOptions.GetRecordedMembership.
func (records *membershipRecords) getMembership(id tablet.ID) (membership tablet.Membership, isKnown bool) {
	if clusterMap := records.cluster.GetMap(); clusterMap.Version != 0 || id != metadata.RootTablet {
		return clusterMap.GetRecordedMembership(id, records.self)
	}
	records.mutex.Lock()
	defer records.mutex.Unlock()
	return records.root, records.isRootChecked || !records.needsWitnesses()
}

// isRecordPending implements tablet.HostOptions.IsRecordPending.
func (records *membershipRecords) isRecordPending(id tablet.ID) bool {
	return id == metadata.RootTablet && !records.hasFirstRecord.Load() && records.cluster.GetMap().Version == 0
}

// readFirstRecord asks every witness once, because a recovery with enough replies waits for no voter. It needs no answer, so the
// metadata servers can start alone. storedMap and appliedIndex are the results of coordinator.ReadStoredMap.
func (records *membershipRecords) readFirstRecord(ctx context.Context, file *rootFile, newClient func() *rpc.Client, storedMap *cluster.Map, appliedIndex uint64) {
	defer records.hasFirstRecord.Store(true)
	if storedMap == nil {
		return
	}
	file.refreshRecord(ctx, newClient(), len(file.contentAtStart.Witnesses))
	// A membership up to appliedIndex is known to the replica, or is that of a second root, which must not stop this one.
	record := records.cluster.GetRootRecord()
	if record.InitializationID == storedMap.InitializationID && record.RestoreEpoch == storedMap.Restore.Epoch && record.Membership.Index > appliedIndex {
		records.addRootMembership(record.Membership)
	}
}

func (records *membershipRecords) addRootMembership(membership tablet.Membership) {
	records.mutex.Lock()
	defer records.mutex.Unlock()
	if membership.Index > records.root.Index {
		records.root = membership
	}
}

// pollWitnesses asks the witnesses while the root's recovery on host waits for a voter. It returns once there is a map, or ctx ends.
// A majority of them must answer, unless an operator has declared the absent servers lost. A witness of a later restore stops the node.
func (records *membershipRecords) pollWitnesses(ctx context.Context, host *tablet.Host, guard *restoreGuard) {
	runUntilFirstMap(ctx, records.cluster, "confirm the root's members", witnessPollInterval, func(ctx context.Context) error {
		if len(host.ListAbsentVoters(metadata.RootTablet)) == 0 || !records.needsWitnesses() {
			return nil
		}
		answerCount := records.askWitnesses(ctx, guard.replicated.getEpoch(), guard.agent.rootFile)
		if err := guard.checkRootEpoch(); err != nil {
			return err
		}
		if 2*answerCount <= len(records.witnesses) && !host.HasLossDeclaration() {
			records.movedWitnesses = findMovedPeers(ctx, records.cluster.RPC, records.seeds, records.witnesses)
			return fmt.Errorf("only %d of %d witnesses answer: start the other nodes", answerCount, len(records.witnesses))
		}
		records.mutex.Lock()
		defer records.mutex.Unlock()
		records.isRootChecked = true
		return nil
	})
}

// askWitnesses does not count the answer of a witness that has seen a later restore than that of epoch, or has joined another cluster.
// It adds the record of a later restore to file.
func (records *membershipRecords) askWitnesses(ctx context.Context, epoch metadata.RestoreEpoch, file *rootFile) (answerCount int) {
	initializationID, hasAnswered := records.cluster.GetRootRecord().InitializationID, map[topology.NodeID]bool{}
	for witness, record := range callPeers(ctx, records.cluster.RPC, slices.Concat(records.witnesses, records.movedWitnesses), getRootRecordMethod, metadata.Empty{}) {
		if record.InitializationID != initializationID && record.GetVersion() != (cluster.RootVersion{}) {
			continue
		}
		if record.RestoreEpoch <= epoch {
			hasAnswered[witness.ID] = true
		} else {
			file.addRecord(record)
		}
		if record.RestoreEpoch == epoch {
			records.addRootMembership(record.Membership)
		}
	}
	return len(hasAnswered)
}

// refreshRecord precedes the start of a node's roles, so that it serves nothing from before a restore that it has missed.
// It waits for minAnswerCount witnesses, but for at most witnessCallTimeout. It closes client.
func (file *rootFile) refreshRecord(ctx context.Context, client *rpc.Client, minAnswerCount int) {
	defer client.Close()
	answerCount, witnesses := 0, file.contentAtStart.Witnesses
	for _, record := range callPeers(ctx, client, witnesses, getRootRecordMethod, metadata.Empty{}) {
		file.addRecord(record)
		if answerCount++; answerCount >= minAnswerCount {
			return
		}
	}
}

// joinInitializationOfSeeds lets a node whose directory has outlasted its cluster reach the next one, whose tablets would
// refuse the restore epoch in its calls. It does so once most seeds are in one other cluster.
func joinInitializationOfSeeds(ctx context.Context, client *cluster.Client, seeds []string) {
	runUntilFirstMap(ctx, client, "identify the cluster of the seeds", witnessPollInterval, func(ctx context.Context) error {
		own, seedCounts := client.GetRootRecord(), map[cluster.InitializationID]int{}
		if own.RestoreEpoch == 0 {
			return nil
		}
		for _, record := range callPeers(ctx, client.RPC, listSeedPeers(seeds), getRootRecordMethod, metadata.Empty{}) {
			seedCounts[record.InitializationID]++
		}
		for id, seedCount := range seedCounts {
			if id != 0 && 2*seedCount > len(seeds) {
				client.JoinInitialization(id)
			}
		}
		return nil
	})
}

// callPeers yields the answers of peers as they arrive, until all calls have ended or timed out.
func callPeers[Request, Response any](
	ctx context.Context, client *rpc.Client, peers []topology.Peer, method rpc.Method[Request, Response], request Request,
) iter.Seq2[topology.Peer, Response] {
	type callResult struct {
		peer     topology.Peer
		response Response
		err      error
	}
	return func(yield func(topology.Peer, Response) bool) {
		ctx, cancel := clock.WithRunningTimeout(qos.WithClass(ctx, qos.ClassControl), witnessCallTimeout)
		defer cancel()
		results := make(chan callResult, len(peers))
		for _, peer := range peers {
			go func() {
				response, err := method.Call(ctx, client, peer, request)
				results <- callResult{peer, response, err}
			}()
		}
		for range peers {
			if result := <-results; result.err == nil && !yield(result.peer, result.response) {
				return
			}
		}
	}
}

// runUntilFirstMap runs task after each interval, until client has a map or ctx ends. A normal start has a map before the first run.
func runUntilFirstMap(ctx context.Context, client *cluster.Client, description string, interval time.Duration, task func(context.Context) error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = clock.Sleep(ctx, interval)
	clock.RunPeriodically(ctx, description, interval, func(ctx context.Context) error {
		if client.GetMap().Version != 0 {
			cancel()
			return nil
		}
		return task(ctx)
	})
}
