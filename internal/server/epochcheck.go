package server

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
)

const (
	// minEpochAnswerCount exceeds the default number of storage nodes that a restore may miss.
	minEpochAnswerCount = 4
	// maxEpochCallCount bounds the calls of one check to the nodes that are up, and those to the others.
	maxEpochCallCount = 32
)

// epochChecker keeps a gateway from serving the tablets of metadata servers that have missed a restore and are cut off from the
// storage nodes. It makes calls for the gateway's first request, and while nearly all storage nodes are down.
type epochChecker struct {
	rootFile *rootFile
	checks   cluster.Batcher[struct{}, struct{}]
	// acceptedMap is the latest map under which requests need no call. It is nil until a check has passed.
	acceptedMap atomic.Pointer[cluster.Map]
}

// requireCurrentEpoch fails with errkind.Unavailable if the cluster may have been restored elsewhere.
func (checker *epochChecker) requireCurrentEpoch(ctx context.Context) error {
	clusterMap, acceptedMap := checker.rootFile.cluster.GetMap(), checker.acceptedMap.Load()
	if clusterMap == acceptedMap {
		return nil
	}
	clusterMap, err := checker.rootFile.cluster.SyncMapToVersion(ctx, 1)
	if err != nil {
		return err
	}
	var upPeers, otherPeers []topology.Peer
	for _, node := range clusterMap.Nodes {
		if node.IsUpStorage() {
			upPeers = append(upPeers, node.GetPeer())
		} else if node.HasRole(config.RoleStorage) && node.State != cluster.NodeReplaced {
			otherPeers = append(otherPeers, node.GetPeer())
		}
	}
	requiredCount := min(minEpochAnswerCount, (len(upPeers)+len(otherPeers)+1)/2)
	if acceptedMap == nil || len(upPeers) < requiredCount {
		_, err = checker.checks.SubmitRequest(ctx, struct{}{}, func(ctx context.Context, _ []struct{}) (struct{}, error) {
			return struct{}{}, checker.compareEpochs(ctx, clusterMap, slices.Concat(samplePeers(upPeers), samplePeers(otherPeers)), requiredCount)
		})
	}
	if err == nil && len(upPeers) >= requiredCount {
		checker.acceptedMap.Store(clusterMap)
	}
	return err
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
