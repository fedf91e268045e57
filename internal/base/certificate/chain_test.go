package certificate

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDamagedOrExpiredIssuerDoesNotReplaceValidChain(t *testing.T) {
	authority, server, err := GenerateForLoopback()
	require.NoError(t, err)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: time.Now().Add(-2 * time.Hour), NotAfter: time.Now().Add(-time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	expired := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})

	path := filepath.Join(t.TempDir(), "chain")
	writeChain := func(parts ...[]byte) { require.NoError(t, os.WriteFile(path, slices.Concat(parts...), 0o600)) }
	writeChain(server, authority)
	reloader, err := NewReloader(path, path)
	require.NoError(t, err)
	valid := reloader.current.Load()
	for _, issuer := range [][]byte{
		authority[:4], authority[:len(authority)/2], slices.Concat(authority[:100], []byte("\n"), authority),
		make([]byte, len(authority)), authority[len("-----BEGIN CERTIFICATE-----\n"):], expired,
	} {
		writeChain(server, issuer)
		require.Error(t, reloader.loadFiles())
		require.Same(t, valid, reloader.current.Load())
	}

	reloader, err = NewReloader(path, path)
	require.NoError(t, err)
	require.ErrorContains(t, reloader.CheckValidity(), "issuer 1 of certificate")
	_, renewed, err := GenerateForLoopback()
	require.NoError(t, err)
	writeChain(renewed, expired)
	require.NoError(t, reloader.loadFiles())
}
