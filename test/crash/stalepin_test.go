package crash

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/metadata"
)

// deletePinnedObject leaves garbage that contains marker, with a pin that only renewPin renews.
func deletePinnedObject(t *testing.T, c *testCluster) (renewPin func()) {
	c.putContent(markedKey, bytes.Repeat(marker, rowSize/len(marker)))
	bucket, err := metadata.GetBucket.Call(c.ctx, c.client.Router, metadata.RootTablet, c.getTarget().Bucket)
	require.NoError(t, err)
	id, address := bucket.SelectTablet(markedKey), metadata.ObjectAddress{Bucket: bucket.ID, Key: markedKey}
	response, err := metadata.GetObject.Call(c.ctx, c.client.Router, id, metadata.GetRequest{ObjectAddress: address})
	require.NoError(t, err)
	pin := metadata.PinRequest{ContentAddress: metadata.ContentAddress{ObjectAddress: address, Content: response.Object.Content}, Pin: 1}
	renewPin = func() {
		_, err := metadata.UpdatePin.Call(c.ctx, c.client.Router, id, pin)
		require.NoError(t, err)
	}
	renewPin()

	c.deleteKey(markedKey)
	require.NotEmpty(t, c.findMarker())
	return renewPin
}

func TestCollectionOutlastsThePinOfADeadGateway(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	deletePinnedObject(t, c)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.Empty(t, c.findMarker())
}

func TestLaterRequestsDoNotPostponeACollection(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	renewPin := deletePinnedObject(t, c)
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	for range 30 {
		select {
		case err := <-result:
			require.NoError(t, err)
			return
		case <-time.After(2 * time.Second):
		}
		// The latest request always follows the latest renewal.
		renewPin()
		require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	}
	t.Fatal("the first collection has not finished after 30 later requests")
}
