package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/coalesce"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
)

const (
	// maxEpochCallCount bounds the first calls of a check to the nodes that are up, and those to the others.
	maxEpochCallCount = 32
	// returnedNodeTimeout bounds the calls to the nodes that the map lists as down, which precede each refusal.
	returnedNodeTimeout = 500 * time.Millisecond
)

// epochChecker keeps a gateway from serving the tablets of metadata servers that have missed a restore and are cut off
// from the restored storage nodes. It makes calls for the gateway's first request, and while most storage nodes are
// down.
type epochChecker struct {
	rootFile *rootFile
	checks   coalesce.Batcher[struct{}, struct{}]
	// acceptedMap is the latest map under which requests need no call. It is nil until a check has passed.
	acceptedMap atomic.Pointer[cluster.Map]
	// unreachableBytes is the result of getUnreachableBytes for summarizedMap and summarizedNodes. They belong to the
	// running check.
	summarizedMap    *cluster.Map
	summarizedNodes  []topology.NodeID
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
		return struct{}{}, checker.checkMap(ctx)
	})
	return err
}

// checkMap requires the answers of cluster.MinEpochAnswerCount storage nodes. Unless half of them answer, every volume
// must also be decodable, as it is within the tolerance.
func (checker *epochChecker) checkMap(ctx context.Context) error {
	clusterMap, err := checker.rootFile.cluster.SyncMapToVersion(ctx, 1)
	if err != nil || clusterMap == checker.acceptedMap.Load() {
		return err
	}
	peers := listStoragePeers(clusterMap)
	halfCount, sample := peers.getHalfCount(), slices.Concat(samplePeers(peers.up), samplePeers(peers.others))
	requiredCount := min(cluster.MinEpochAnswerCount, halfCount)
	if len(peers.up) >= halfCount {
		if err := checker.checkAnsweringNodes(ctx, clusterMap, peers, sample); err != nil {
			return err
		}
	} else if _, err := checker.compareEpochs(ctx, clusterMap, sample, requiredCount, requiredCount); err != nil {
		return err
	} else if unreachableBytes, err := checker.getUnreachableBytes(ctx, clusterMap, nil); err != nil ||
		unreachableBytes > 0 {
		// Nodes may have returned since the map was written.
		callCtx, cancel := clock.WithRunningTimeout(ctx, returnedNodeTimeout)
		defer cancel()
		if _, err := checker.compareEpochs(callCtx, clusterMap, sample, halfCount, halfCount); err == nil {
			return nil
		}
		return cmp.Or(err, errkind.Unavailable.Errorf(
			"only %d storage nodes are up, which cannot decode all volumes, so %d must confirm that the metadata "+
				"has not been restored elsewhere", len(peers.up), halfCount))
	}
	if len(peers.up) >= requiredCount {
		checker.acceptedMap.Store(clusterMap)
	}
	return nil
}

// checkAnsweringNodes requires that half of peers answer, or that those which do can decode every volume. It ignores
// their states in clusterMap, which may precede a cold start, and which do not show the broken links of this gateway.
func (checker *epochChecker) checkAnsweringNodes(
	ctx context.Context, clusterMap *cluster.Map, peers storagePeers, sample []topology.Peer,
) error {
	halfCount := peers.getHalfCount()
	sufficientCount := min(halfCount, maxEpochCallCount/2)
	nodes, err := checker.compareEpochs(ctx, clusterMap, sample, min(cluster.MinEpochAnswerCount, halfCount),
		sufficientCount)
	if allPeers := slices.Concat(peers.up, peers.others); err == nil && len(nodes) < sufficientCount &&
		len(sample) < len(allPeers) {
		sufficientCount = halfCount
		nodes, err = checker.compareEpochs(ctx, clusterMap, allPeers, cluster.MinEpochAnswerCount, sufficientCount)
	}
	if err != nil || len(nodes) >= sufficientCount {
		return err
	}
	if unreachableBytes, err := checker.getUnreachableBytes(ctx, clusterMap, nodes); err != nil ||
		unreachableBytes == 0 {
		return err
	}
	return errkind.Unavailable.Errorf(
		"only %d storage nodes answer, which cannot decode all volumes, so %d must confirm that the metadata has "+
			"not been restored elsewhere", len(nodes), halfCount)
}

// getUnreachableBytes returns the size of the volumes that upNodes cannot decode, or if that is nil, the nodes that are
// up in clusterMap. It asks the tablets only if an argument has changed.
func (checker *epochChecker) getUnreachableBytes(
	ctx context.Context, clusterMap *cluster.Map, upNodes []topology.NodeID,
) (int64, error) {
	if checker.summarizedMap != clusterMap || !slices.Equal(checker.summarizedNodes, upNodes) {
		request := reporting.SummaryRequest{MapVersion: clusterMap.Version, UpNodes: upNodes}
		summary, err := reporting.RequestSummaries(ctx, checker.rootFile.cluster, clusterMap, request)
		if err != nil {
			return 0, err
		}
		checker.summarizedMap, checker.summarizedNodes, checker.unreachableBytes = clusterMap, upNodes,
			summary.LogicalBytesUnreachable
	}
	return checker.unreachableBytes, nil
}

// samplePeers shuffles peers, and returns the first maxEpochCallCount.
func samplePeers(peers []topology.Peer) []topology.Peer {
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers[:min(len(peers), maxEpochCallCount)]
}

// compareEpochs returns the sorted IDs of up to maxCount of peers that answer. It fails if they are fewer than
// requiredCount, or if one has a later restore epoch than clusterMap.
func (checker *epochChecker) compareEpochs(
	ctx context.Context, clusterMap *cluster.Map, peers []topology.Peer, requiredCount, maxCount int,
) (nodes []topology.NodeID, err error) {
	client := checker.rootFile.cluster
	for peer, record := range callPeers(ctx, client.RPC, peers, getRootRecordMethod, metadata.Empty{}) {
		checker.rootFile.addRecord(record)
		nodes = append(nodes, peer.ID)
		if len(nodes) == maxCount {
			break
		}
	}
	if epoch := client.GetRootRecord().RestoreEpoch; epoch > clusterMap.Restore.Epoch {
		return nil, errkind.Unavailable.Errorf("this gateway has the map of restore epoch %d, and the cluster is in "+
			"epoch %d", clusterMap.Restore.Epoch, epoch)
	}
	if len(nodes) < requiredCount {
		return nil, errkind.Unavailable.Errorf("only %d storage nodes answer, and %d must confirm that the metadata "+
			"has not been restored elsewhere", len(nodes), requiredCount)
	}
	slices.Sort(nodes)
	return nodes, nil
}
