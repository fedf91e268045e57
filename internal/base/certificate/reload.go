// Package certificate loads and generates the certificates with which gateways serve HTTPS.
package certificate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/statefile"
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
// other, the previous certificate stays in use. It also logs a warning once that certificate is outside its validity
// period.
func (reloader *Reloader) PollFiles(ctx context.Context) {
	clock.RunPeriodically(ctx, "load a valid certificate", reloadInterval, func(context.Context) error {
		return errors.Join(reloader.loadFiles(), reloader.CheckValidity())
	})
}

// CheckValidity returns an error if a certificate of the chain in use has expired or is not valid yet, by this
// machine's clock.
func (reloader *Reloader) CheckValidity() error {
	_, err := reloader.countValidCertificates(reloader.current.Load())
	return err
}

// IsLeafValid is CheckValidity for the first certificate alone. Only its expiry makes every client reject the chain: a
// client that trusts a root needs no cross-signature of it.
func (reloader *Reloader) IsLeafValid() bool {
	validCount, _ := reloader.countValidCertificates(reloader.current.Load())
	return validCount > 0
}

// countValidCertificates returns the index of the first invalid certificate of chain and its error, or else
// math.MaxInt.
func (reloader *Reloader) countValidCertificates(chain *tls.Certificate) (int, error) {
	for index, encoded := range chain.Certificate {
		name := "certificate " + reloader.certificatePath
		if index > 0 {
			name = fmt.Sprintf("issuer %d of %s", index, name)
		}
		parsed, err := x509.ParseCertificate(encoded)
		switch now := time.Now(); {
		case err != nil:
			return index, fmt.Errorf("parse %s: %w", name, err)
		case now.After(parsed.NotAfter):
			return index, fmt.Errorf("%s expired at %s", name, parsed.NotAfter.Format(time.RFC3339))
		case now.Before(parsed.NotBefore):
			return index, fmt.Errorf("%s is not valid before %s", name, parsed.NotBefore.Format(time.RFC3339))
		}
	}
	return math.MaxInt, nil
}

// readKeyPair refuses a PEM block that is truncated or damaged, which crypto/tls would skip.
func (reloader *Reloader) readKeyPair() (tls.Certificate, error) {
	chainPEM, chainErr := statefile.ReadText(reloader.certificatePath)
	keyPEM, keyErr := statefile.ReadText(reloader.keyPath)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	blockCount := 0
	block, remainder := pem.Decode(chainPEM)
	for ; block != nil; block, remainder = pem.Decode(remainder) {
		blockCount++
	}
	// Text between blocks is valid PEM. A zero byte is no text, and marks an unwritten part of the file.
	markerCount := max(bytes.Count(chainPEM, []byte("-----BEGIN ")), bytes.Count(chainPEM, []byte("-----END ")))
	if blockCount < markerCount || bytes.HasPrefix(bytes.TrimSpace(remainder), []byte("-")) ||
		slices.Contains(chainPEM, 0) {
		return tls.Certificate{}, errors.New("a PEM block of the chain is truncated or damaged")
	}
	return tls.X509KeyPair(chainPEM, keyPEM)
}

func (reloader *Reloader) loadFiles() error {
	loaded, err := reloader.readKeyPair()
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", reloader.certificatePath, reloader.keyPath, err)
	}
	// Clients may not need the end of a chain, so an invalid certificate there must not block the renewal of an equal
	// chain.
	if current := reloader.current.Load(); current != nil {
		currentValidCount, _ := reloader.countValidCertificates(current)
		if loadedValidCount, err := reloader.countValidCertificates(&loaded); loadedValidCount < currentValidCount {
			return err
		}
	}
	if previous := reloader.current.Swap(&loaded); previous == nil ||
		!slices.EqualFunc(previous.Certificate, loaded.Certificate, bytes.Equal) {
		slog.Info("loaded the certificate", "path", reloader.certificatePath, "expires_at", loaded.Leaf.NotAfter)
	}
	return nil
}
