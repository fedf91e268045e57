package crash

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestCertificateOfRemovedNodeReadsNoShard(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	removed := c.storageNodes[0]
	c.stopNodes(removed)
	c.waitUntilLost(removed)
	require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(removed), true, false))
	c.putObjects("later/", []int64{rowSize})

	credentials, err := rpc.LoadCredentials(removed.settings.CredentialsFile)
	require.NoError(t, err)
	client := rpc.NewClient(credentials, &rpc.Meter{})
	defer client.Close()
	volume := c.findFullWidthVolume()
	buffer, err := storage.NewClient(client).ReadShard(qos.WithClass(c.ctx, qos.ClassClient), c.syncMap().LocateShard(volume, volume.Shards[0]), shard.NewRanges(0, 1))
	var violation error
	if err == nil {
		shard.ReleaseBuffers(buffer)
		violation = errors.New("the removed node's certificate has read a block that was written after the removal")
	}
	knownbug.ExpectFailure(t, "K27", violation)
}
