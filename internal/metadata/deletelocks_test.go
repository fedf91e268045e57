package metadata

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/tablettest"
)

func TestWritersOfAnyTargetCannotMakeDeletionRunAgain(t *testing.T) {
	t.Parallel()
	const contendedDeletion tablet.Method[DeleteRequest, DeleteResponse] = "test.ContendedDeletion"
	bucket := BucketID(NewContentID())
	var router *routing.Router
	var runCount atomic.Int64
	var clients sync.WaitGroup
	defer clients.Wait()
	_, router = tablettest.StartLeaderWithRouter(t, func(host *tablet.Host) {
		RegisterHandlers(host, isNeverGone, nil)
		handleWrite(host, nil, contendedDeletion, DeleteRequest.listLockKeys, func(transaction *tablet.Transaction, request DeleteRequest) (DeleteResponse, error) {
			if runCount.Add(1) <= 3 {
				// Unless the key is locked, this write commits between the deletion's read and its commit.
				clients.Go(func() {
					body := BodyRequest{ContentAddress: ContentAddress{ObjectAddress{bucket, "last"}, NewContentID()}}
					_, err := CommitObject.Call(t.Context(), router, 1, CommitObjectRequest{BodyRequest: body})
					assert.NoError(t, err)
				})
				time.Sleep(200 * time.Millisecond)
			}
			return deleteObjects(transaction, request)
		})
	})
	_, err := UpdateMarker.Call(t.Context(), router, 1, MarkerRequest{Bucket: bucket})
	require.NoError(t, err)
	newRequest := func(keys ...string) (request DeleteRequest) {
		for _, key := range keys {
			request.Bucket, request.Targets = bucket, append(request.Targets, DeleteTarget{Key: key})
		}
		return request
	}
	// Opposite orders and repeated keys cause no deadlock.
	for range 20 {
		for _, request := range []DeleteRequest{newRequest("first", "last", "first"), newRequest("last", "first")} {
			clients.Go(func() {
				_, err := DeleteObjects.Call(t.Context(), router, 1, request)
				assert.NoError(t, err)
			})
		}
	}
	clients.Wait()

	_, err = contendedDeletion.Call(t.Context(), router, 1, newRequest("first", "last"))
	require.NoError(t, err)
	require.EqualValues(t, 1, runCount.Load())
}
