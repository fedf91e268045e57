package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
)

func TestRestoredClusterRefusesANodeWithShardsOfAnEarlierCluster(t *testing.T) {
	f := newHostFixture(t, narrowHostProfile, 3, 3, 3)
	reply := &ProbeReply{Info: f.initialMap.Nodes[1].NodeInfo, Disk: DiskReport{HasUnservedShards: true}}
	reply.Info.ID, reply.Info.Name = 99, "n99"
	f.editMap(func(editor mapEditor) error {
		require.ErrorIs(t, editor.refuseForeignNode(reply), errkind.Conflict)
		next := editor.Config
		next.Restore.Epoch = 1
		editor.putConfig(next)
		return nil
	})
	f.editMap(func(editor mapEditor) error {
		require.ErrorIs(t, editor.refuseForeignNode(reply), errkind.Conflict)
		reply.HasJoined = true
		require.NoError(t, editor.refuseForeignNode(reply), "a node that has joined since the backup")
		reply.HasJoined, reply.Info.Name = false, f.initialMap.Nodes[1].Name
		require.NoError(t, editor.refuseForeignNode(reply), "a listed node that has lost its identity file")
		return nil
	})
}
