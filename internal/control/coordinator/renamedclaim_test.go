package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// F294: a disk that has failed a check, such as by a slow sync, may work again and hold the latest writes.
func TestNodeThatLosesItsNameToAKnownNodeMayReturnWithItsDisk(t *testing.T) {
	const holderID, knownID, newID topology.NodeID = 1, 2, 3
	for _, reason := range []cluster.DownReason{cluster.NoAnswer, cluster.DiskFailed} {
		for claimerID, mayReturn := range map[topology.NodeID]bool{knownID: true, newID: false} {
			f := newRootFixture(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: holderID, Name: "voter"}, State: cluster.NodeDown, DownReason: reason, Epoch: 1})
			f.editMap(func(editor mapEditor) error {
				return editor.claimName(editor.indexNameHolders(), cluster.NodeInfo{ID: knownID, Name: "storage"})
			})
			holder := f.editMap(func(editor mapEditor) error {
				return editor.claimName(editor.indexNameHolders(), cluster.NodeInfo{ID: claimerID, Name: "voter"})
			}).Nodes[holderID]
			require.Equal(t, cluster.NodeReplaced, holder.State)
			require.Equal(t, mayReturn, holder.MayReturnWithDisk(), "reason %v, claimer %d", reason, claimerID)
			require.Equal(t, mayReturn && reason != cluster.DiskFailed, isPlannedOutage(holder), "reason %v, claimer %d", reason, claimerID)
			holder.Intent.IsRemoved = true
			require.False(t, holder.MayReturnWithDisk())
		}
	}
}

// A new node under the name of a voter with a failed disk is its replacement, also before the map has recorded it.
func TestNodeWithFailedDiskIsReplaceableByANewNode(t *testing.T) {
	require.False(t, cluster.Node{State: cluster.NodeDown, DownReason: cluster.DiskFailed}.MayReturnWithDisk())
}
