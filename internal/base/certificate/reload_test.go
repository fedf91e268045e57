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
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReloadKeepsTheCertificateUntilBothFilesMatch(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	_, err := NewReloader(certificatePath, keyPath)
	require.ErrorContains(t, err, certificatePath)

	firstAuthority, firstServer, err := GenerateForLoopback()
	require.NoError(t, err)
	secondAuthority, secondServer, err := GenerateForLoopback()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certificatePath, firstServer, 0o600))
	require.NoError(t, os.WriteFile(keyPath, firstServer, 0o600))
	reloader, err := NewReloader(certificatePath, keyPath)
	require.NoError(t, err)
	tlsConfig := reloader.NewTLSConfig()
	requireAuthority := func(authorityPEM []byte) {
		t.Helper()
		roots := x509.NewCertPool()
		require.True(t, roots.AppendCertsFromPEM(authorityPEM))
		served, err := tlsConfig.GetCertificate(nil)
		require.NoError(t, err)
		_, err = served.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "127.0.0.1"})
		require.NoError(t, err)
	}

	require.NoError(t, os.WriteFile(certificatePath, secondServer, 0o600))
	require.ErrorContains(t, reloader.loadFiles(), "does not match")
	requireAuthority(firstAuthority)
	require.NoError(t, os.WriteFile(keyPath, secondServer, 0o600))
	require.NoError(t, reloader.loadFiles())
	requireAuthority(secondAuthority)
}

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
	require.True(t, reloader.IsLeafValid())
	_, renewed, err := GenerateForLoopback()
	require.NoError(t, err)
	writeChain(renewed, expired)
	require.NoError(t, reloader.loadFiles())
}

func TestCertificateOutsideValidityPeriodIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "certificate")
	_, futureServer, err := GenerateForLoopback()
	require.NoError(t, err)
	// The clock of synctest starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, os.WriteFile(path, futureServer, 0o600))
		reloader, err := NewReloader(path, path)
		require.NoError(t, err)
		require.ErrorContains(t, reloader.CheckValidity(), "is not valid before")

		_, validServer, err := GenerateForLoopback()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, validServer, 0o600))
		require.NoError(t, reloader.loadFiles())
		require.NoError(t, os.WriteFile(path, futureServer, 0o600))
		require.ErrorContains(t, reloader.loadFiles(), "is not valid before")
		require.NoError(t, reloader.CheckValidity(), "an invalid certificate must not replace a valid one")

		time.Sleep((loopbackLifetimeYears + 1) * 365 * 24 * time.Hour)
		require.ErrorContains(t, reloader.CheckValidity(), "expired at 2010-01-01")
		require.False(t, reloader.IsLeafValid())
	})
}
