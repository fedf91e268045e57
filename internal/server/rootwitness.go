package server

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

// Former members of the root that hear only each other see what a cold start with dead servers sees. So before its
// recovery counts a silent voter as lost, a metadata server asks other nodes whether the root has a newer membership.

const (
	witnessPollInterval = time.Second
	witnessCallTimeout  = 3 * time.Second
)

// getRootRecordMethod is served by every node.
const getRootRecordMethod rpc.Method[metadata.Empty, cluster.RootRecord] = "node.GetRootRecord"

func handleRootRecordRequests(server *rpc.Server, client *cluster.Client) {
	getRootRecordMethod.Handle(server, func(context.Context, metadata.Empty) (cluster.RootRecord, error) {
		return client.GetRootRecord(), nil
	})
}

// membershipRecords finds the recorded memberships of tablets: in the map, or at the witnesses while there is none.
type membershipRecords struct {
	self      topology.NodeID
	cluster   *cluster.Client
	witnesses []topology.Peer

	mutex sync.Mutex
	// root is the newest membership that a witness has reported.
	root          tablet.Membership
	isRootChecked bool
}

// getMembership implements tablet.HostOptions.GetRecordedMembership. A node without witnesses has never had a map.
func (records *membershipRecords) getMembership(id tablet.ID) (membership tablet.Membership, isKnown bool) {
	if clusterMap := records.cluster.GetMap(); clusterMap.Version != 0 || id != metadata.RootTablet {
		return clusterMap.GetRecordedMembership(id, records.self)
	}
	records.mutex.Lock()
	defer records.mutex.Unlock()
	return records.root, records.isRootChecked || len(records.witnesses) == 0
}

// pollWitnesses asks the witnesses while the root's recovery on host waits for a voter. It returns once there is a map, or ctx ends.
// A majority of them must answer, unless an operator has declared the absent servers lost.
func (records *membershipRecords) pollWitnesses(ctx context.Context, host *tablet.Host, epoch *epochFile) {
	runUntilFirstMap(ctx, records.cluster, "confirm the root's members", witnessPollInterval, func(ctx context.Context) error {
		if !host.HasAbsentVoters(metadata.RootTablet) || len(records.witnesses) == 0 {
			return nil
		}
		answerCount := records.askWitnesses(ctx, epoch.getEpoch())
		if 2*answerCount <= len(records.witnesses) && !host.HasLossDeclaration() {
			return fmt.Errorf("only %d of %d witnesses answer: start the other nodes", answerCount, len(records.witnesses))
		}
		records.mutex.Lock()
		defer records.mutex.Unlock()
		records.isRootChecked = true
		return nil
	})
}

// askWitnesses does not count the answer of a witness that has seen a later restore than that of epoch.
func (records *membershipRecords) askWitnesses(ctx context.Context, epoch metadata.RestoreEpoch) (answerCount int) {
	for record := range fetchRootRecords(ctx, records.cluster.RPC, records.witnesses) {
		if record.RestoreEpoch <= epoch {
			answerCount++
		}
		records.mutex.Lock()
		if record.RestoreEpoch == epoch && record.Membership.Index > records.root.Index {
			records.root = record.Membership
		}
		records.mutex.Unlock()
	}
	return answerCount
}

// refreshRecord precedes the start of a node's roles, so that it serves nothing from before a restore that it has missed.
// It waits for a majority of the witnesses, but for at most witnessCallTimeout. It closes client.
func (file *rootFile) refreshRecord(ctx context.Context, client *rpc.Client) {
	defer client.Close()
	answerCount, witnesses := 0, file.contentAtStart.Witnesses
	for record := range fetchRootRecords(ctx, client, witnesses) {
		file.addRecord(record)
		if answerCount++; 2*answerCount > len(witnesses) {
			return
		}
	}
}

// fetchRootRecords yields the answers of witnesses as they arrive, until all calls have ended or timed out.
func fetchRootRecords(ctx context.Context, client *rpc.Client, witnesses []topology.Peer) iter.Seq[cluster.RootRecord] {
	return func(yield func(cluster.RootRecord) bool) {
		ctx, cancel := clock.WithRunningTimeout(qos.WithClass(ctx, qos.ClassControl), witnessCallTimeout)
		defer cancel()
		results := make(chan *cluster.RootRecord, len(witnesses))
		for _, witness := range witnesses {
			go func() {
				if record, err := getRootRecordMethod.Call(ctx, client, witness, metadata.Empty{}); err == nil {
					results <- &record
				} else {
					results <- nil
				}
			}()
		}
		for range witnesses {
			if record := <-results; record != nil && !yield(*record) {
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
