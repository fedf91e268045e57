package server

import (
	"context"
	"iter"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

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
			return record, errkind.Unavailable.Errorf("the file %s was corrupt, and no probe has replaced it",
				rootFileName)
		}
		return record, nil
	})
}

// refreshRecord precedes the start of a node's roles, so that it serves nothing from before a restore that it has
// missed. It waits for a majority of the witnesses, but for at most witnessCallTimeout. It closes client.
func (file *rootFile) refreshRecord(ctx context.Context, client *rpc.Client) {
	defer client.Close()
	answerCount, witnesses := 0, file.contentAtStart.Witnesses
	for _, record := range callPeers(ctx, client, witnesses, getRootRecordMethod, metadata.Empty{}) {
		file.addRecord(record)
		if answerCount++; 2*answerCount > len(witnesses) {
			return
		}
	}
}

// joinInitializationOfSeeds lets a node whose directory has outlasted its cluster reach the next one, whose tablets
// would refuse the restore epoch in its calls. It does so once most seeds are in one other cluster.
func joinInitializationOfSeeds(ctx context.Context, client *mapclient.Client, seeds []string) {
	runUntilFirstMap(ctx, client, "identify the cluster of the seeds", witnessPollInterval, func(
		ctx context.Context,
	) error {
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
	ctx context.Context, client *rpc.Client, peers []topology.Peer, method rpc.Method[Request, Response],
	request Request,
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

// runUntilFirstMap runs task after each interval, until client has a map or ctx ends. A normal start has a map before
// the first run.
func runUntilFirstMap(
	ctx context.Context, client *mapclient.Client, description string, interval time.Duration,
	task func(context.Context) error,
) {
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
