package workload

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"

	pool "github.com/libp2p/go-buffer-pool"

	"restripe/internal/base/statefile"
	"restripe/internal/rpc"
)

// Larger buffers cost more CPU per byte on loopback; see journal/load-generator.md.
const uploadBufferSize = 32 << 10

// uploadConnection sends request bodies through a pooled buffer. With a plain TCP connection, net/http allocates
// one for each body.
type uploadConnection struct {
	net.Conn
}

func (connection uploadConnection) ReadFrom(body io.Reader) (int64, error) {
	buffer := pool.Get(uploadBufferSize)
	defer pool.Put(buffer)
	// The wrapper hides the ReadFrom method of the connection, which would ignore buffer.
	return io.CopyBuffer(struct{ io.Writer }{connection.Conn}, body, buffer)
}

// newDialFunction returns a dial function for http.Transport.
func newDialFunction(dialer rpc.Dialer) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return uploadConnection{connection}, nil
	}
}

// loadTLSConfig trusts the authorities in the PEM file caPath, or those of the system if it is empty.
func loadTLSConfig(caPath string) (*tls.Config, error) {
	if caPath == "" {
		return &tls.Config{}, nil
	}
	encoded, err := statefile.ReadText(caPath)
	if err != nil {
		return nil, fmt.Errorf("read CA file: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("CA file %s holds no PEM certificate", caPath)
	}
	return &tls.Config{RootCAs: authorities}, nil
}
