package s3

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

const testBucket = "bucket"

// fixture is a loopback server whose backend has the empty bucket testBucket.
type fixture struct {
	t       *testing.T
	backend *memoryBackend
	server  *httptest.Server
}

func newFixture(t *testing.T) *fixture {
	backend := newMemoryBackend()
	require.NoError(t, backend.CreateBucket(t.Context(), testBucket, bucketmeta.Configuration{}))
	return &fixture{t: t, backend: backend, server: startServer(t, backend, (*httptest.Server).Start)}
}

func startServer(t *testing.T, backend Backend, start func(*httptest.Server)) *httptest.Server {
	server := httptest.NewUnstartedServer(nil)
	server.Config = NewServer(backend, testOptions)
	start(server)
	t.Cleanup(server.Close)
	return server
}

func (fixture *fixture) newClient(useTrailers bool) minio.Core {
	client, err := minio.NewCore(fixture.server.Listener.Addr().String(), &minio.Options{
		Creds: credentials.NewStaticV4(testAccessKey, testSecretKey, ""), BucketLookup: minio.BucketLookupPath, MaxRetries: 1,
		Secure: fixture.server.TLS != nil, Transport: fixture.server.Client().Transport, TrailingHeaders: useTrailers,
	})
	require.NoError(fixture.t, err)
	return *client
}

// storeObject writes to the backend directly, and returns the quoted ETag.
func (fixture *fixture) storeObject(key, content string) string {
	stored := newMemoryObject([]byte(content))
	require.NoError(fixture.t, fixture.backend.updateBucket(testBucket, func(objects map[string]memoryObject) error {
		objects[key] = stored
		return nil
	}))
	return `"` + stored.ETag + `"`
}

func (fixture *fixture) requireContent(key, expected string) {
	fixture.t.Helper()
	stored, err := fixture.backend.findObject(testBucket, key)
	require.NoError(fixture.t, err)
	require.Equal(fixture.t, expected, string(stored.data))
}

func (fixture *fixture) createUpload(key string) (target string) {
	upload, err := fixture.backend.CreateUpload(fixture.t.Context(), testBucket, key, metadata.CreateUploadRequest{})
	require.NoError(fixture.t, err)
	return "/bucket/" + key + "?uploadId=" + upload.ID.String()
}

type rawResponse struct {
	status int
	header http.Header
	body   string
	// wire holds the bytes as the server sent them.
	wire string
	// err is a failure to read the whole response.
	err error
}

func readResponse(connection io.Reader, method string) rawResponse {
	var wire bytes.Buffer
	reader := bufio.NewReader(io.TeeReader(connection, &wire))
	for {
		response, err := http.ReadResponse(reader, &http.Request{Method: method})
		if err != nil {
			return rawResponse{err: err}
		}
		body, err := io.ReadAll(response.Body)
		if response.Body.Close(); response.StatusCode != http.StatusContinue {
			return rawResponse{response.StatusCode, response.Header, string(body), wire.String(), err}
		}
	}
}

// sendBytes writes data to a new connection, closes its sending direction, and reads the response.
func (fixture *fixture) sendBytes(method, data string) rawResponse {
	connection, err := net.Dial("tcp", fixture.server.Listener.Addr().String())
	require.NoError(fixture.t, err)
	defer connection.Close()
	go func() {
		// The server may answer and close before it has read everything.
		_, _ = io.WriteString(connection, data)
		_ = connection.(*net.TCPConn).CloseWrite()
	}()
	return readResponse(connection, method)
}

func (fixture *fixture) sendRequest(request rawRequest) rawResponse {
	head, body := request.encodeRequest()
	return fixture.sendBytes(request.method, head+body)
}

func (fixture *fixture) requireStatus(expected int, request rawRequest) rawResponse {
	fixture.t.Helper()
	response := fixture.sendRequest(request)
	require.NoError(fixture.t, response.err)
	require.Equal(fixture.t, expected, response.status, "%s %s %v %s: %s", request.method, request.target, request.headers, request.mode, response.body)
	return response
}

func (fixture *fixture) requireError(expected apierror.Code, request rawRequest) rawResponse {
	fixture.t.Helper()
	response := fixture.requireStatus(expected.Status, request)
	response.requireCode(fixture.t, expected)
	return response
}

func (response rawResponse) requireCode(t *testing.T, expected apierror.Code) (message string) {
	t.Helper()
	var result minio.ErrorResponse
	require.NoError(t, response.err)
	require.NoError(t, xml.Unmarshal([]byte(response.body), &result), "status %d", response.status)
	require.Equal(t, expected, apierror.Code{Name: result.Code, Status: response.status}, result.Message)
	require.Len(t, result.RequestID, 16)
	require.Equal(t, response.header.Get("X-Amz-Request-Id"), result.RequestID)
	return result.Message
}

// The values that the tests expect of the packages behind the server.
const (
	expectedKeepAliveInterval     = 20 * time.Second
	expectedProgressCheckInterval = time.Second
	expectedAnonymousMemoryBytes  = 256 << 20
	expectedReadAheadBytes        = 20 << 10
	expectedTransferSize          = 256 << 10
	expectedDeleteKeyCount        = 1000
	expectedDocumentTagCount      = 160_000
)
