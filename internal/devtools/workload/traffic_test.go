package workload

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

type storeFault string

const (
	noFault        storeFault = ""
	staleRead      storeFault = "stale read"
	lostWrite      storeFault = "lost write"
	wrongByte      storeFault = "wrong byte"
	failedResponse storeFault = "failed response"
)

type storedObject struct {
	header  http.Header
	content []byte
}

// fakeStore is an in-memory S3 server that injects its fault into every fifth request.
type fakeStore struct {
	fault        storeFault
	mutex        sync.Mutex
	requestCount int
	// versions has the writes of each path in order; nil is a delete.
	versions map[string][]*storedObject
}

func (store *fakeStore) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body := io.Reader(request.Body)
	if strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		body = httputil.NewChunkedReader(body)
	}
	content, _ := io.ReadAll(body)
	object, fault := store.applyRequest(request, content)
	switch {
	case fault == failedResponse:
		writeError(writer, http.StatusServiceUnavailable, "SlowDown")
	case request.Method == http.MethodDelete:
		writer.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodGet:
		writeObject(writer, request, object, fault)
	}
}

func (store *fakeStore) applyRequest(request *http.Request, content []byte) (*storedObject, storeFault) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	fault := noFault
	if store.requestCount++; store.requestCount%5 == 0 {
		fault = store.fault
	}
	path := request.URL.Path
	versions := store.versions[path]
	switch {
	case request.Method == http.MethodPut && fault != lostWrite:
		store.versions[path] = append(versions, &storedObject{request.Header, content})
	case request.Method == http.MethodDelete:
		store.versions[path] = append(versions, nil)
	case fault == staleRead && len(versions) > 1:
		return versions[len(versions)-2], fault
	case len(versions) > 0:
		return versions[len(versions)-1], fault
	}
	return nil, fault
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func writeObject(writer http.ResponseWriter, request *http.Request, object *storedObject, fault storeFault) {
	if object == nil {
		writeError(writer, http.StatusNotFound, "NoSuchKey")
		return
	}
	var offset int
	if count, _ := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d", &offset); count == 1 &&
		offset >= len(object.content) {
		writeError(writer, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		return
	}
	content := bytes.Clone(object.content)
	if fault == wrongByte && len(content) > 0 {
		content[len(content)/2] ^= 1
	}
	for _, name := range []string{versionHeader, sizeHeader} {
		writer.Header().Set(name, object.header.Get(name))
	}
	http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(content))
}

func newFakeStore(fault storeFault) *fakeStore {
	return &fakeStore{fault: fault, versions: map[string][]*storedObject{}}
}

// setFault also restarts the count of requests.
func (store *fakeStore) setFault(fault storeFault) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.fault, store.requestCount = fault, 0
}

func (store *fakeStore) countObjects() (objectCount int) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, versions := range store.versions {
		if versions[len(versions)-1] != nil {
			objectCount++
		}
	}
	return objectCount
}

func newFakeClient(t *testing.T, fault storeFault) *Client {
	return newTestClient(t, Target{}, newFakeStore(fault))
}

// newTestClient returns a client with one endpoint for each of handlers.
func newTestClient(t testing.TB, target Target, handlers ...http.Handler) *Client {
	target.AccessKey, target.SecretKey, target.Bucket = "access", "secret", "bucket"
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		target.Endpoints = append(target.Endpoints, server.URL)
	}
	client, err := NewClient(target)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func runTraffic(t *testing.T, fault storeFault) *Traffic {
	traffic := newFakeClient(t, fault).StartTraffic(t.Context(), TrafficOptions{
		WorkerCount: 4, KeyCount: 8, MaxObjectSize: 4096,
	})
	defer traffic.StopWorkers()
	require.Eventually(t, func() bool { return traffic.GetReport().GetCount > 600 }, time.Minute, 10*time.Millisecond)
	return traffic
}

func TestTrafficAcceptsCorrectStore(t *testing.T) {
	traffic := runTraffic(t, noFault)
	require.NoError(t, traffic.VerifyHistory(t.Context()))
	report := traffic.GetReport()
	require.NoError(t, report.CheckNoRefusals())
	require.Positive(t, min(report.PutCount, report.DeleteCount))
	require.Positive(t, report.ReadLatencyP99)
}

func TestTrafficDetectsWrongAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for fault, expectedMessage := range map[storeFault]string{
		staleRead: "not linearizable", lostWrite: "not linearizable", wrongByte: "content differs",
	} {
		t.Run(string(fault), func(t *testing.T) {
			err := runTraffic(t, fault).VerifyHistory(t.Context())
			require.ErrorIs(t, err, WrongAnswer)
			require.ErrorContains(t, err, expectedMessage)
		})
	}
}

func TestFailedResponsesAreRefusals(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	traffic := runTraffic(t, failedResponse)
	require.NotErrorIs(t, traffic.VerifyHistory(t.Context()), WrongAnswer)
	report := traffic.GetReport()
	require.Equal(t, (report.GetCount+report.PutCount+report.DeleteCount+report.RefusalCount)/5, report.RefusalCount,
		"no request is retried")
	require.ErrorContains(t, report.CheckNoRefusals(), traffic.client.gateways[0].endpoint)
}

func TestBulkVerifierDetectsMissingObject(t *testing.T) {
	client := newFakeClient(t, noFault)
	objects := NewObjects("bulk/", []int64{0, 0, 1, 17, 300_000})
	require.NoError(t, client.PutObjects(t.Context(), objects))
	require.NoError(t, client.VerifyRanges(t.Context(), objects, []Range{{}, {0, 1}, {15, 2}, {200_001, 1 << 20}}))
	require.NoError(t, client.DeleteObjects(t.Context(), objects[:1]))
	require.ErrorIs(t, client.VerifyObjects(t.Context(), objects), WrongAnswer)
}

func TestVerifyContent(t *testing.T) {
	object := Object{Key: "key", Version: 1, Size: 1000}
	content, err := io.ReadAll(object.NewReader(Range{0, object.Size}))
	require.NoError(t, err)
	byteRange := Range{Offset: 37, Length: 500}
	require.NoError(t, object.VerifyContent(bytes.NewReader(content[37:537]), byteRange))
	for name, body := range map[string]io.Reader{
		"short body":    bytes.NewReader(content[37:536]),
		"long body":     bytes.NewReader(content[37:538]),
		"wrong offset":  bytes.NewReader(content[38:538]),
		"wrong version": Object{Key: "key", Version: 2, Size: 1000}.NewReader(byteRange),
		"wrong key":     Object{Key: "other", Version: 1, Size: 1000}.NewReader(byteRange),
	} {
		require.ErrorIs(t, object.VerifyContent(body, byteRange), WrongAnswer, name)
	}
	interruptedBody := io.MultiReader(bytes.NewReader(content[37:100]), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.Equal(t, io.ErrUnexpectedEOF, object.VerifyContent(interruptedBody, byteRange))
}
