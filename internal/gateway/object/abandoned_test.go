package object_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

// pausedStore stands for a gateway that resumes after its client has left. It starts its calls before net/http has
// cancelled the context of the request.
type pausedStore struct {
	*object.Store
	// whilePaused must disconnect the client.
	whilePaused func()
	results     chan error
}

func (store pausedStore) pauseRequest(ctx context.Context) context.Context {
	store.whilePaused()
	<-ctx.Done()
	return context.WithoutCancel(ctx)
}

func (store pausedStore) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	version, err := store.Store.PutObject(store.pauseRequest(ctx), request)
	store.results <- err
	return version, err
}

func (store pausedStore) DeleteObjects(ctx context.Context, bucket string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error) {
	results, err := store.Store.DeleteObjects(store.pauseRequest(ctx), bucket, targets)
	if err == nil {
		err = results[0].Err
	}
	store.results <- err
	return results, err
}

func TestAbandonedRequestReplacesNoLaterWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	g := startCluster(t).createS3Bucket(t)
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		clientCtx, disconnect := context.WithCancel(g.ctx)
		later := []byte(strings.ToLower(method))
		store := pausedStore{g.Store, func() {
			disconnect()
			assert.NoError(t, g.putBytes("key", later))
		}, make(chan error, 1)}
		client := &s3Gateway{gateway: &gateway{ctx: clientCtx, bucket: g.bucket}, server: g.startS3Server(store)}
		_, err := client.sendRequest(method, "key", nil, "")
		require.ErrorIs(t, err, context.Canceled)
		requireKind(t, errkind.Unavailable, <-store.results)
		g.requireBytes("key", nil, later)
	}
}
