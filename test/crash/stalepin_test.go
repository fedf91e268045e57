package crash

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

func TestCollectionOutlastsThePinOfADeadGateway(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
	bucket, err := metadata.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.getTarget().Bucket)
	require.NoError(t, err)
	id, address := bucket.SelectTablet(markedKey), metadata.ObjectAddress{Bucket: bucket.ID, Key: markedKey}
	response, err := metadata.GetObject.Call(c.ctx, c.client.Router, id, metadata.GetRequest{ObjectAddress: address})
	require.NoError(t, err)
	// Nothing renews or releases this pin.
	pin := metadata.PinRequest{ContentAddress: metadata.ContentAddress{ObjectAddress: address, Content: response.Object.Content}, Pin: 1}
	_, err = metadata.UpdatePin.Call(c.ctx, c.client.Router, id, pin)
	require.NoError(t, err)

	c.deleteKey(markedKey)
	require.NotEmpty(t, c.findMarker())
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.Empty(t, c.findMarker())
}
