package object

import (
	"fmt"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/storage"
)

// outageTimeout is how long a row may look for a volume although it has met more silent nodes than the tolerance.
const outageTimeout = 7 * time.Second

// checkOutage ends the search of a row in a large cluster, where every volume may have other silent nodes.
func (writer *rowWriter) checkOutage(slowNodes []topology.NodeID) error {
	if time.Since(writer.startedAt) < outageTimeout {
		return nil
	}
	silent := slices.DeleteFunc(writer.storage.ListSilentNodes(), func(node topology.NodeID) bool { return !slices.Contains(slowNodes, node) })
	if !exceedsTolerance(writer.cluster.GetMap(), silent) {
		return nil
	}
	return errkind.Unavailable.Errorf("no volume accepted the row: %s", describeSilence(silent))
}

func exceedsTolerance(clusterMap *cluster.Map, nodes []topology.NodeID) bool {
	isInOtherRack := func(node topology.NodeID) bool { return clusterMap.Nodes[node].Rack != clusterMap.Nodes[nodes[0]].Rack }
	return len(nodes) > clusterMap.Settings.Code.ParitySlots && slices.ContainsFunc(nodes, isInOtherRack)
}

func describeSilence(silent []topology.NodeID) string {
	return fmt.Sprintf("%d storage nodes have not answered for %s", len(silent), storage.SilenceTimeout)
}

// watchNodes reports whether one of nodes is silent.
func (writer *rowWriter) watchNodes(nodes ...topology.NodeID) (hasSilentNode bool) {
	clusterMap := writer.cluster.GetMap()
	for _, node := range nodes {
		hasSilentNode = writer.storage.WatchNode(topology.Peer{ID: node, Address: clusterMap.Nodes[node].Address}) || hasSilentNode
	}
	return hasSilentNode
}
