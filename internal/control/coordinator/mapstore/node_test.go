package mapstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
)

// F1670, F1691, F1692. The file agrees with the backup, and the stored labels may be older or newer than both.
func TestStoredLabelsThatMayBeOutdatedCauseOnlyARackConflict(t *testing.T) {
	backup := cluster.NodeInfo{ID: 1, Rack: "r0", Cohort: "old"}
	info := backup
	info.ConfirmedLabels = cluster.NodeLabels{Rack: "r1", Cohort: "new"}
	for level, expectedRack := range map[release.Level]string{release.Level5 - 1: "r0", release.Level5: "r1"} {
		node := ApplyInfo(cluster.Node{NodeInfo: backup, IsAbsentSinceRestore: true}, info, level)
		require.Equal(t, cluster.NodeLabels{Rack: expectedRack, Cohort: "old"}, node.GetLabels(), level)
		require.Equal(t, expectedRack != backup.Rack, node.UnconfirmedLabels != nil, level)
	}
}

func TestRestoreKeepsANewerConfirmationAgainstAnOutdatedFile(t *testing.T) {
	backup := cluster.NodeInfo{ID: 1, Rack: "r0", Cohort: "old"}
	info := backup
	info.ConfirmedLabels = cluster.NodeLabels{Rack: "r1", Cohort: "new"}
	node := ApplyInfo(cluster.Node{NodeInfo: backup, IsAbsentSinceRestore: true}, info, release.Level5-1)
	var violation error
	if node.GetLabels() != info.ConfirmedLabels {
		violation = fmt.Errorf("the node has %v, expected %v", node.GetLabels(), info.ConfirmedLabels)
	}
	knownbug.ExpectFailure(t, "F1670", violation)
}
