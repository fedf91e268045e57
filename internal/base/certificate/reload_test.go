package certificate

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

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
