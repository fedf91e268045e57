package s3

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"restripe/internal/base/budget"
	"restripe/internal/gateway/s3/apierror"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/gateway/s3/httpconn"
	"restripe/internal/metadata/bucketmeta"
)

const anonymousFormHead = "POST /bucket HTTP/1.1\r\nHost: h\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length: 1\r\n"

// budgetedServer is a server behind NewListener, in a bubble of synctest.
type budgetedServer struct {
	*http.Server
	t        *testing.T
	listener pipeListener
}

func startBudgetedServer(t *testing.T, options Options) *budgetedServer {
	backend := newMemoryBackend()
	require.NoError(t, backend.CreateBucket(t.Context(), testBucket, bucketmeta.Configuration{}))
	listener := make(pipeListener)
	server := &budgetedServer{NewServer(backend, options), t, listener}
	budgeted := httpconn.NewListener(listener)
	go func() { _ = server.Serve(budgeted) }()
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) })
	return server
}

// openConnection sends text in the background, and returns once the server has done all that it can without a wait.
func (server *budgetedServer) openConnection(text string) net.Conn {
	clientEnd, serverEnd := net.Pipe()
	server.listener <- serverEnd
	server.t.Cleanup(func() { _ = clientEnd.Close() })
	go func() { _, _ = io.WriteString(clientEnd, text) }()
	synctest.Wait()
	return clientEnd
}

func (server *budgetedServer) measureSignedPut() time.Duration {
	startedAt := time.Now()
	head, body := newPutRequest(hashedMode).encodeRequest()
	require.Equal(server.t, http.StatusOK, readResponse(server.openConnection(head+body), http.MethodPut).status)
	return time.Since(startedAt)
}

func TestRequestsThatWithholdTheirBodyDelayNoOtherWrite(t *testing.T) {
	for name, maxDelay := range map[string]time.Duration{"anonymous": 0, "signed": 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			// The number of slots follows the number of cores.
			coreCount := runtime.GOMAXPROCS(1)
			server := startBudgetedServer(t, testOptions)
			runtime.GOMAXPROCS(coreCount)
			head := anonymousFormHead + "\r\n"
			if name == "signed" {
				head, _ = newPutRequest(hashedMode).encodeRequest()
			}
			for range 1000 {
				server.openConnection(head)
				time.Sleep(5 * time.Millisecond)
			}
			require.LessOrEqual(t, server.measureSignedPut(), maxDelay, name)
		})
	}
}

func formatEmptyHeaders(fieldCount int) string {
	var lines strings.Builder
	for index := range fieldCount {
		lines.WriteString(strconv.FormatInt(int64(index), 36) + ":\n")
	}
	return lines.String()
}

func measureHeapBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestAnonymousHeadersStayWithinTheirBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	// net/http holds the parsed fields of an unfinished header too, and no handler sees those.
	for _, ending := range []string{"\r\n", ""} {
		synctest.Test(t, func(t *testing.T) {
			server, text := startBudgetedServer(t, testOptions), anonymousFormHead+formatEmptyHeaders(13_000)+ending
			head, body := newPutRequest(hashedMode).encodeRequest()
			uploading, idle := server.openConnection(head), server.openConnection(head+body)
			require.Equal(t, http.StatusOK, readResponse(idle, http.MethodPut).status)

			initialBytes := measureHeapBytes()
			for range 400 {
				server.openConnection(text)
			}
			require.Less(t, measureHeapBytes()-initialBytes, int64(expectedAnonymousMemoryBytes), "ending %q", ending)

			require.Zero(t, server.measureSignedPut())
			writeText(t, uploading, body)
			require.Equal(t, http.StatusOK, readResponse(uploading, http.MethodPut).status)
			writeText(t, idle, head+body)
			require.Equal(t, http.StatusOK, readResponse(idle, http.MethodPut).status)
		})
	}
}

func TestHeaderFieldLimitAdmitsAllUserMetadata(t *testing.T) {
	fixture := newFixture(t)
	request := rawRequest{method: http.MethodPut, target: "/bucket/key", headers: headers{}}
	for index := range exchange.MaxStoredHeaderSize / (len(exchange.UserMetadataPrefix) + 2) {
		request.headers[exchange.UserMetadataPrefix+strconv.FormatInt(int64(index), 36)] = ""
	}
	fixture.requireStatus(http.StatusOK, request)
	response := fixture.sendBytes(http.MethodGet, "GET / HTTP/1.1\r\nHost: h\r\n"+formatEmptyHeaders(2000)+"\r\n")
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.status)
}

// The readiness check is a handler around that of the server. net/http answers the other requests by itself.
func TestEveryWaitForAnAnonymousClientEnds(t *testing.T) {
	for _, text := range []string{
		"GET /ready HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\n", "GET /ready HTTP/1.1\r\nHost: h\r\n\r\n", "invalid\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: h\r\nExpect: other\r\n\r\n", "GET / HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(newMemoryBackend(), testOptions)
			s3Handler := server.Handler
			server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.RequestURI != "/ready" {
					s3Handler.ServeHTTP(writer, request)
				}
			})
			connection := connectWithPipe(t, server)
			writeText(t, connection, text)
			time.Sleep(idleTimeout)
			_ = connection.SetReadDeadline(time.Now().Add(time.Second))
			_, err := connection.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF, "request %q", text)
		})
	}
}

func TestQueuedRequestGetsAnAnswerWithinTheTimeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := testOptions
		options.IsBackendSaturated = func() bool { return true }
		coreCount := runtime.GOMAXPROCS(1)
		server := startBudgetedServer(t, options)
		runtime.GOMAXPROCS(coreCount)
		for range budget.MaxWaitingRequests / 8 {
			go func() {
				_, _ = server.Handler.(*handler).writeQueue.AdmitRequest(budget.WithTenant(t.Context(), testCustomer))
			}()
		}
		synctest.Wait()
		startedAt := time.Now()
		head, body := newPutRequest(hashedMode).encodeRequest()
		readResponse(server.openConnection(head+body), http.MethodPut).requireCode(t, apierror.SlowDown)
		require.Equal(t, maxQueueTime, time.Since(startedAt))
	})
}

func TestUnsignedFormLogsNoBucket(t *testing.T) {
	lines := make(lineChannel, 1)
	fixture := newOptionsFixture(t, Options{Keys: testOptions.Keys, GetTime: testOptions.GetTime, AccessLog: slog.NewJSONHandler(lines, nil)})
	fixture.sendBytes(http.MethodPost, anonymousFormHead+"\r\nx")
	require.Contains(t, <-lines, `"bucket":""`)
}

func TestIdleAnonymousConnectionsCloseNoConnectionOfValidClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startBudgetedServer(t, testOptions)
		head, body := newPutRequest(hashedMode).encodeRequest()
		unused, idle := server.openConnection(""), server.openConnection(head+body)
		require.Equal(t, http.StatusOK, readResponse(idle, http.MethodPut).status)
		anonymousRequest := "GET / HTTP/1.1\r\nHost: h\r\nPadding: " + strings.Repeat("x", expectedReadAheadBytes) + "\r\n\r\n"
		for range 1000 {
			require.Equal(t, http.StatusForbidden, readResponse(server.openConnection(anonymousRequest), http.MethodGet).status)
		}
		for _, connection := range []net.Conn{unused, idle, server.openConnection("")} {
			writeText(t, connection, head+body)
			require.Equal(t, http.StatusOK, readResponse(connection, http.MethodPut).status)
		}
	})
}

func TestConnectionBeyondPersistenceLimitEndsWithItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startBudgetedServer(t, testOptions)
		// A quarter of this limit is one connection. The pipes of this test need no descriptors.
		var limit unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 4, Max: limit.Max}))
		defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
		head, body := newPutRequest(hashedMode).encodeRequest()
		requirePut := func(connection net.Conn, expectsClose bool) {
			writeText(t, connection, head+body)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.Equal(t, expectsClose, response.Close)
		}
		last := server.openConnection("")
		requirePut(last, false)
		requirePut(server.openConnection(""), true)
		requirePut(last, false)
		require.NoError(t, last.Close())
		requirePut(server.openConnection(""), false)
	})
}

// formatUnsignedPut returns a request that lacks the last byte of its body.
func formatUnsignedPut(bodySize int) string {
	return fmt.Sprintf("PUT /bucket/key HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", bodySize) + strings.Repeat("x", bodySize-1)
}

func TestDiscardedBodiesCloseNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startBudgetedServer(t, testOptions)
		signed := server.openConnection("")
		var rejected []net.Conn
		for range 100 {
			connection := server.openConnection(formatUnsignedPut(250 << 10))
			require.Equal(t, http.StatusForbidden, readResponse(connection, http.MethodPut).status)
			rejected = append(rejected, connection)
		}
		synctest.Wait()
		head, body := newPutRequest(hashedMode).encodeRequest()
		writeText(t, signed, head+body)
		require.Equal(t, http.StatusOK, readResponse(signed, http.MethodPut).status)
		for _, connection := range rejected {
			writeText(t, connection, "x")
		}
	})
}

func TestLargeChargesCloseNoConnectionWithSmallCharge(t *testing.T) {
	for _, text := range []string{formatUnsignedPut(32 << 10), anonymousFormHead + "Name: " + strings.Repeat("x", 32<<10)} {
		synctest.Test(t, func(t *testing.T) {
			server := startBudgetedServer(t, testOptions)
			head, body := newPutRequest(hashedMode).encodeRequest()
			openLargeConnection := func() net.Conn {
				connection := server.openConnection(text)
				go func() { _, _ = io.Copy(io.Discard, connection) }()
				synctest.Wait()
				return connection
			}
			signed, oldestLarge := server.openConnection(head[:20]), openLargeConnection()
			for range 800 {
				openLargeConnection()
			}
			writeText(t, signed, head[20:]+body)
			require.Equal(t, http.StatusOK, readResponse(signed, http.MethodPut).status)
			_, err := oldestLarge.Write([]byte("x"))
			require.Error(t, err, "the large charges must have exceeded the budget")
		})
	}
}
