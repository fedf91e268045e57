package s3

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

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
