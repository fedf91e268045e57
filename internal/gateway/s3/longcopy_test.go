package s3

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
)

const proposedVersionID, committedVersionID metadata.VersionID = "proposed", "committed"

func (*memoryBackend) ProposeVersionID(context.Context, string, string) (metadata.VersionID, error) {
	return proposedVersionID, nil
}

// timedBackend takes fixed times for the transfer and the commit of a write, and assigns version IDs.
type timedBackend struct {
	*memoryBackend
	transferTime, commitTime time.Duration
}

func (backend timedBackend) PutObject(ctx context.Context, request object.PutRequest) (metadata.Object, error) {
	time.Sleep(backend.transferTime)
	version, err := backend.memoryBackend.PutObject(ctx, request)
	version.VersionID = committedVersionID
	if announced := request.BeginCommit(); announced != nil {
		version.VersionID = *announced
	}
	time.Sleep(backend.commitTime)
	return version, err
}

// connectWithPipe returns the client's end of a connection to server. It must be called in a bubble of synctest.
func connectWithPipe(t *testing.T, server *http.Server) net.Conn {
	listener := make(pipeListener)
	go func() { _ = server.Serve(listener) }()
	clientEnd, serverEnd := net.Pipe()
	listener <- serverEnd
	t.Cleanup(func() {
		require.NoError(t, clientEnd.Close())
		require.NoError(t, server.Shutdown(context.Background()))
	})
	return clientEnd
}

func TestLongCopyReportsItsVersionID(t *testing.T) {
	for expected, backend := range map[metadata.VersionID]timedBackend{
		proposedVersionID:  {newMemoryBackend(), 3 * keepAliveInterval, time.Second},
		committedVersionID: {newMemoryBackend(), keepAliveInterval - time.Second, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend.buckets[testBucket] = map[string]memoryObject{"source": newMemoryObject([]byte(newContent))}
			connection := connectWithPipe(t, NewServer(backend, testOptions))
			head, _ := newCopyRequest("/bucket/key", nil).encodeRequest()
			writeText(t, connection, head)
			response := readResponse(timeoutReader{connection}, http.MethodPut)
			require.NoError(t, response.err)
			require.Contains(t, response.body, "<CopyObjectResult")
			require.EqualValues(t, expected, response.header.Get(versionIDHeader))
		})
	}
}
