// Package certificate loads and generates the certificates with which gateways serve HTTPS.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
)

const reloadInterval = time.Second

// Reloader serves the latest valid pair of a certificate chain and its key.
type Reloader struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// NewReloader reads the two PEM files, which may be the same file.
func NewReloader(certificatePath, keyPath string) (*Reloader, error) {
	reloader := &Reloader{certificatePath: certificatePath, keyPath: keyPath}
	return reloader, reloader.loadFiles()
}

// NewTLSConfig returns a server configuration whose handshakes use the current certificate.
func (reloader *Reloader) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return reloader.current.Load(), nil },
	}
}

// PollFiles reloads the files until ctx ends. While they are unusable, as between the replacement of one and of the
// other, the previous certificate stays in use.
func (reloader *Reloader) PollFiles(ctx context.Context) {
	clock.RunPeriodically(ctx, "reload the certificate", reloadInterval, func(context.Context) error { return reloader.loadFiles() })
}

func (reloader *Reloader) loadFiles() error {
	loaded, err := tls.LoadX509KeyPair(reloader.certificatePath, reloader.keyPath)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", reloader.certificatePath, reloader.keyPath, err)
	}
	if previous := reloader.current.Swap(&loaded); previous == nil || !slices.EqualFunc(previous.Certificate, loaded.Certificate, bytes.Equal) {
		slog.Info("loaded the certificate", "path", reloader.certificatePath, "expires_at", loaded.Leaf.NotAfter)
	}
	return nil
}
