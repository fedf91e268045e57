package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controller"
	"restripe/internal/metadata"
)

const (
	// minEpochAnswerCount exceeds the default number of storage nodes that a restore may miss.
	minEpochAnswerCount = 4
	// maxEpochCallCount bounds the calls of one check to the nodes that are up, and those to the others.
	maxEpochCallCount = 32
	// mapUpdateTimeout is how long a first request waits for the failure detector if most storage nodes are silent.
	mapUpdateTimeout  = 10 * time.Second
	mapUpdateInterval = 100 * time.Millisecond
	// returnedNodeTimeout bounds the calls to the nodes that the map lists as down, which precede each refusal.
	returnedNodeTimeout = 500 * time.Millisecond
)

// epochChecker keeps a gateway from serving the tablets of metadata servers that have missed a restore and are cut off from the
// restored storage nodes. It makes calls for the gateway's first request, and while most storage nodes are down.
type epochChecker struct {
	rootFile *rootFile
	checks   cluster.Batcher[struct{}, struct{}]
	// acceptedMap is the latest map under which requests need no call. It is nil until a check has passed.
	acceptedMap atomic.Pointer[cluster.Map]
	// unreachableBytes is the result of getUnreachableBytes for summarizedMap. Both belong to the running check.
	summarizedMap    *cluster.Map
	unreachableBytes int64
}

// storagePeers holds the storage nodes of a map that have not been replaced.
type storagePeers struct{ up, others []topology.Peer }

func listStoragePeers(clusterMap *cluster.Map) (peers storagePeers) {
	for _, node := range clusterMap.Nodes {
		if node.IsUpStorage() {
			peers.up = append(peers.up, node.GetPeer())
		} else if node.HasRole(config.RoleStorage) && node.State != cluster.NodeReplaced {
			peers.others = append(peers.others, node.GetPeer())
		}
	}
	return peers
}

// getHalfCount exceeds the number of these nodes that any restore may miss.
func (peers storagePeers) getHalfCount() int { return (len(peers.up) + len(peers.others) + 1) / 2 }

// requireCurrentEpoch fails with errkind.Unavailable if the cluster may have been restored elsewhere.
func (checker *epochChecker) requireCurrentEpoch(ctx context.Context) error {
	clusterMap, acceptedMap := checker.rootFile.cluster.GetMap(), checker.acceptedMap.Load()
	if clusterMap == acceptedMap {
		return nil
	}
	if peers := listStoragePeers(clusterMap); acceptedMap != nil && len(peers.up) >= peers.getHalfCount() {
		checker.acceptedMap.Store(clusterMap)
		return nil
	}
	_, err := checker.checks.SubmitRequest(ctx, struct{}{}, func(ctx context.Context, _ []struct{}) (struct{}, error) {
		for deadline := time.Now().Add(mapUpdateTimeout); ; checker.rootFile.cluster.TrySyncMap(ctx) {
			isMapOutdated, err := checker.checkMap(ctx)
			if !isMapOutdated || time.Now().After(deadline) || clock.Sleep(ctx, mapUpdateInterval) != nil {
				return struct{}{}, err
			}
		}
	})
	return err
}

// checkMap requires the answers of minEpochAnswerCount storage nodes. Unless half of them answer, every volume must also be
// decodable, as it is within the tolerance. isMapOutdated means that err lasts only until the map lists the silent nodes as down.
func (checker *epochChecker) checkMap(ctx context.Context) (isMapOutdated bool, err error) {
	clusterMap, err := checker.rootFile.cluster.SyncMapToVersion(ctx, 1)
	if err != nil || clusterMap == checker.acceptedMap.Load() {
		return false, err
	}
	peers := listStoragePeers(clusterMap)
	halfCount, sample := peers.getHalfCount(), slices.Concat(samplePeers(peers.up), samplePeers(peers.others))
	requiredCount := min(minEpochAnswerCount, halfCount)
	if err := checker.compareEpochs(ctx, clusterMap, sample, requiredCount); err != nil {
		return false, err
	}
	if len(peers.up) >= halfCount {
		if err := checker.compareEpochs(ctx, clusterMap, sample, min(halfCount, maxEpochCallCount/2)); err != nil {
			return true, err
		}
	} else if unreachableBytes, err := checker.getUnreachableBytes(ctx, clusterMap); err != nil || unreachableBytes > 0 {
		// Nodes may have returned since the map was written.
		callCtx, cancel := clock.WithRunningTimeout(ctx, returnedNodeTimeout)
		defer cancel()
		if checker.compareEpochs(callCtx, clusterMap, sample, halfCount) == nil {
			return false, nil
		}
		return false, cmp.Or(err, errkind.Unavailable.Errorf(
			"only %d storage nodes are up, which cannot decode all volumes, so %d must confirm that the metadata has not been restored elsewhere", len(peers.up), halfCount))
	}
	if len(peers.up) >= requiredCount {
		checker.acceptedMap.Store(clusterMap)
	}
	return false, nil
}

// getUnreachableBytes returns the size of the volumes that the nodes which are up cannot decode. It asks the tablets once for each map.
func (checker *epochChecker) getUnreachableBytes(ctx context.Context, clusterMap *cluster.Map) (int64, error) {
	if checker.summarizedMap != clusterMap {
		summary, err := controller.CollectSummaries(ctx, checker.rootFile.cluster, clusterMap, nil)
		if err != nil {
			return 0, err
		}
		checker.summarizedMap, checker.unreachableBytes = clusterMap, summary.LogicalBytesUnreachable
	}
	return checker.unreachableBytes, nil
}

// samplePeers shuffles peers, and returns the first maxEpochCallCount.
func samplePeers(peers []topology.Peer) []topology.Peer {
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers[:min(len(peers), maxEpochCallCount)]
}

// compareEpochs returns nil once requiredCount of peers have answered without a later restore epoch than that of clusterMap.
func (checker *epochChecker) compareEpochs(ctx context.Context, clusterMap *cluster.Map, peers []topology.Peer, requiredCount int) error {
	client, answerCount := checker.rootFile.cluster, 0
	for _, record := range callPeers(ctx, client.RPC, peers, getRootRecordMethod, metadata.Empty{}) {
		checker.rootFile.addRecord(record)
		if answerCount++; answerCount == requiredCount {
			break
		}
	}
	if epoch := client.GetRootRecord().RestoreEpoch; epoch > clusterMap.Restore.Epoch {
		return errkind.Unavailable.Errorf("this gateway has the map of restore epoch %d, and the cluster is in epoch %d", clusterMap.Restore.Epoch, epoch)
	}
	if answerCount < requiredCount {
		return errkind.Unavailable.Errorf("only %d storage nodes answer, and %d must confirm that the metadata has not been restored elsewhere", answerCount, requiredCount)
	}
	return nil
}
