package coordinator

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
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
	var violation error
	f.editMap(func(editor mapEditor) error {
		if editor.refuseForeignNode(reply) == nil {
			violation = errors.New("node n99 is admitted at restore epoch 1, expected a refusal")
		}
		return nil
	})
	knownbug.ExpectFailure(t, "F254", violation)
}
