package devcluster

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayCertificateCoversTheS3Domain(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, writeCertificates(directory, "s3.example.test"))
	path := getGatewayCertificatePath(directory)
	pair, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	for _, hostName := range []string{"127.0.0.1", "localhost", "s3.example.test", "backups.s3.example.test"} {
		require.NoError(t, pair.Leaf.VerifyHostname(hostName))
	}
	require.Error(t, pair.Leaf.VerifyHostname("example.test"))
}
