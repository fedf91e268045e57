// Package certificate loads and generates the certificates with which gateways serve HTTPS.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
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
// other, the previous certificate stays in use. It also logs a warning once that certificate is outside its validity period.
func (reloader *Reloader) PollFiles(ctx context.Context) {
	clock.RunPeriodically(ctx, "load a valid certificate", reloadInterval, func(context.Context) error {
		return errors.Join(reloader.loadFiles(), reloader.CheckValidity())
	})
}

// CheckValidity returns an error if the certificate in use has expired or is not valid yet, by this machine's clock.
func (reloader *Reloader) CheckValidity() error {
	return reloader.checkValidityPeriod(reloader.current.Load().Leaf)
}

func (reloader *Reloader) checkValidityPeriod(leaf *x509.Certificate) error {
	switch now := time.Now(); {
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %s expired at %s", reloader.certificatePath, leaf.NotAfter.Format(time.RFC3339))
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("certificate %s is not valid before %s", reloader.certificatePath, leaf.NotBefore.Format(time.RFC3339))
	}
	return nil
}

func (reloader *Reloader) loadFiles() error {
	loaded, err := tls.LoadX509KeyPair(reloader.certificatePath, reloader.keyPath)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", reloader.certificatePath, reloader.keyPath, err)
	}
	if err := reloader.checkValidityPeriod(loaded.Leaf); err != nil && reloader.current.Load() != nil && reloader.CheckValidity() == nil {
		return err
	}
	if previous := reloader.current.Swap(&loaded); previous == nil || !slices.EqualFunc(previous.Certificate, loaded.Certificate, bytes.Equal) {
		slog.Info("loaded the certificate", "path", reloader.certificatePath, "expires_at", loaded.Leaf.NotAfter)
	}
	return nil
}
