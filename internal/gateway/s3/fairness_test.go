package s3

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/s3/apierror"
)

// aliasKeyStore gives every access key the secret and the rights of testAccessKey.
type aliasKeyStore struct{ KeyStore }

func (keys aliasKeyStore) GetKey(ctx context.Context, accessKey string) (access.Key, error) {
	key, err := keys.KeyStore.GetKey(ctx, testAccessKey)
	key.AccessKey = accessKey
	return key, err
}

func TestUnreadListingsOfOneKeyDelayAnotherKeyBriefly(t *testing.T) {
	// The request queue grows with the cores, and must admit all requests at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	synctest.Test(t, func(t *testing.T) {
		server, options := pipeServer{t, &countingBackend{memoryBackend: newMemoryBackend()}, make(pipeListener)}, testOptions
		options.Keys = aliasKeyStore{options.Keys}
		httpServer := NewServer(server.backend, options)
		go func() { _ = httpServer.Serve(server.listener) }()
		t.Cleanup(func() { require.NoError(t, httpServer.Shutdown(context.Background())) })
		request := encodeBytes(listingRequest)
		for range 250 {
			server.sendInBackground(request, new(atomic.Int64))
		}
		synctest.Wait()
		startedAt := time.Now()
		server.requireSuccess([]byte(strings.Replace(string(request), testAccessKey, "other-access-key", 1)))
		require.LessOrEqual(t, time.Since(startedAt), 8*time.Second)
	})
}

func TestReferenceToSurrogateDeletesNoOtherKey(t *testing.T) {
	fixture := newFixture(t)
	fixture.storeObject("\uFFFD\uFFFD", oldContent)
	for _, key := range []string{"&#xD83D;&#xDE00;", "&#55357;&#056832;"} {
		fixture.requireError(apierror.MalformedXML, newDeleteRequest("<Delete><Object><Key>"+key+"</Key></Object></Delete>"))
	}
	fixture.requireContent("\uFFFD\uFFFD", oldContent)
	fixture.requireStatus(http.StatusOK, newDeleteRequest("<Delete><Object><Key>&#xFFFD;&#xD7FF;&#xD;&amp;#xD83D;</Key></Object></Delete>"))
}
