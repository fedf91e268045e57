package s3

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/cluster/access"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/auth"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/metadata"
)

func repeatNumbered(format string, count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, number)
	}
	return text.String()
}

func newLargeDeletion() string {
	return "<Delete>" + repeatNumbered("<Object><Key>%01024d</Key></Object>", expectedDeleteKeyCount) + "</Delete>"
}

// countingBackend takes a second for a deletion or a listing, and records how many of them run at once.
type countingBackend struct {
	*memoryBackend
	mutex                     sync.Mutex
	runningCount, maxRunCount int
}

func (backend *countingBackend) runCall() {
	backend.mutex.Lock()
	backend.runningCount++
	backend.maxRunCount = max(backend.maxRunCount, backend.runningCount)
	backend.mutex.Unlock()
	time.Sleep(time.Second)
	backend.mutex.Lock()
	backend.runningCount--
	backend.mutex.Unlock()
}

func (backend *countingBackend) DeleteObjects(_ context.Context, _ string, targets []metadata.DeleteTarget) ([]object.DeleteResult, error) {
	backend.runCall()
	return make([]object.DeleteResult, len(targets)), nil
}

func (backend *countingBackend) ListObjects(_ context.Context, _ string, query metadata.ListQuery) (page metadata.ListPage, _ error) {
	backend.runCall()
	key := strings.Repeat("k", exchange.MaxKeySize)
	for range query.Limit {
		page.Entries = append(page.Entries, metadata.ListEntry{Key: key})
	}
	return page, nil
}

// pipeServer serves connections without buffers, on the simulated clock.
type pipeServer struct {
	t        *testing.T
	backend  *countingBackend
	listener pipeListener
}

func runWithPipeServer(t *testing.T, test func(t *testing.T, server pipeServer)) {
	synctest.Test(t, func(t *testing.T) {
		server := pipeServer{t, &countingBackend{memoryBackend: newMemoryBackend()}, make(pipeListener)}
		httpServer := NewServer(server.backend, testOptions)
		go func() { _ = httpServer.Serve(server.listener) }()
		t.Cleanup(func() { require.NoError(t, httpServer.Shutdown(context.Background())) })
		test(t, server)
	})
}

// sendInBackground adds to receivedBytes what the server has read.
func (server pipeServer) sendInBackground(data []byte, receivedBytes *atomic.Int64) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	server.listener <- serverEnd
	server.t.Cleanup(func() { _ = clientEnd.Close() })
	go func() {
		for piece := range slices.Chunk(data, 32<<10) {
			count, _ := clientEnd.Write(piece)
			receivedBytes.Add(int64(count))
		}
	}()
	return clientEnd
}

// requireSuccess discards the body of the response.
func (server pipeServer) requireSuccess(request []byte) {
	response, err := http.ReadResponse(bufio.NewReader(server.sendInBackground(request, new(atomic.Int64))), nil)
	if assert.NoError(server.t, err) {
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		assert.NoError(server.t, err)
		assert.Equal(server.t, http.StatusOK, response.StatusCode)
	}
}

func encodeBytes(request rawRequest) []byte {
	request.mode = unsignedMode
	head, body := request.encodeRequest()
	return []byte(head + body)
}

var listingRequest = rawRequest{method: http.MethodGet, target: "/bucket"}

func TestConcurrentDocumentsShareABudget(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, test := range map[string]struct {
		request         rawRequest
		maxRunningCount int
	}{
		"deletions": {newDeleteRequest(newLargeDeletion()), 9},
		"listings":  {listingRequest, 32},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPipeServer(t, func(t *testing.T, server pipeServer) {
				request := encodeBytes(test.request)
				var clients sync.WaitGroup
				for range 60 {
					clients.Go(func() { server.requireSuccess(request) })
				}
				clients.Wait()
				require.LessOrEqual(t, server.backend.maxRunCount, test.maxRunningCount)
			})
		})
	}
}

func TestStalledSendersHoldBoundedMemoryAndDelayOthersBriefly(t *testing.T) {
	// The request queue grows with the cores, and must admit all senders at once, so that only the memory budget delays others.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	runWithPipeServer(t, func(t *testing.T, server pipeServer) {
		const senderCount = 200
		request := encodeBytes(newDeleteRequest(newLargeDeletion()))
		var receivedBytes atomic.Int64
		for range senderCount {
			connection := server.sendInBackground(request[:len(request)-1], &receivedBytes)
			go func() { readResponse(connection, http.MethodPost) }()
		}
		time.Sleep(time.Second)
		require.Less(t, receivedBytes.Load(), int64(32<<20+4*len(request)+senderCount*80<<10))

		// A small document needs no memory of the pool, and a large one waits for one revocation.
		startedAt := time.Now()
		server.requireSuccess(encodeBytes(newDeleteRequest("<Delete><Object><Key>a</Key></Object></Delete>")))
		require.Equal(t, time.Second, time.Since(startedAt))
		server.requireSuccess(request)
		require.LessOrEqual(t, time.Since(startedAt), 5*time.Second)
	})
}

func TestSlowSenderIsRevokedOnlyIfAnotherRequestWaits(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, server pipeServer) {
		request := encodeBytes(newDeleteRequest(newLargeDeletion()))
		responses := make(chan rawResponse, 40)
		sendSlowly := func() {
			connection := server.sendInBackground(nil, nil)
			go func() { responses <- readResponse(connection, http.MethodPost) }()
			_, _ = connection.Write(request[:len(request)-10])
			for _, character := range request[len(request)-10:] {
				time.Sleep(time.Second)
				_, _ = connection.Write([]byte{character})
			}
		}
		sendSlowly()
		require.Equal(t, http.StatusOK, (<-responses).status)

		var senders sync.WaitGroup
		defer senders.Wait()
		for range cap(responses) {
			senders.Go(sendSlowly)
		}
		(<-responses).requireCode(t, apierror.RequestTimeout)
	})
}

func TestStalledReceiversDoNotBlockListings(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, server pipeServer) {
		request := encodeBytes(listingRequest)
		var connections []net.Conn
		for range 50 {
			connections = append(connections, server.sendInBackground(request, new(atomic.Int64)))
		}
		time.Sleep(3 * time.Second)
		startedAt := time.Now()
		server.requireSuccess(request)
		require.LessOrEqual(t, time.Since(startedAt), 3*time.Second)
		// A request that still waits for memory would complete once the reads below free some, although it was not kept.
		time.Sleep(10 * time.Second)
		completeCount := 0
		for _, connection := range connections {
			if readResponse(connection, http.MethodGet).err == nil {
				completeCount++
			}
		}
		require.LessOrEqual(t, completeCount, 36, "responses of over 1 MiB that the server has kept")
	})
}

// aliasKeyStore gives every access key the secret and the rights of testAccessKey.
type aliasKeyStore struct{ auth.KeyStore }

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
