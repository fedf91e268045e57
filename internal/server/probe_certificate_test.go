package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/certificate"
	"restripe/internal/base/knownbug"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/server/nodedisk"
)

func TestProbeReplyTellsAnExpiredIssuerFromAnExpiredLeaf(t *testing.T) {
	var expiredIssuerPEM []byte
	// The clock of synctest starts in the year 2000.
	synctest.Test(t, func(t *testing.T) {
		var err error
		expiredIssuerPEM, _, err = certificate.GenerateForLoopback()
		require.NoError(t, err)
	})
	_, validPEM, err := certificate.GenerateForLoopback()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "chain.pem")
	require.NoError(t, os.WriteFile(path, append(validPEM, expiredIssuerPEM...), 0o600))
	reloader, err := certificate.NewReloader(path, path)
	require.NoError(t, err)
	credentials := rpctest.NewCredentials(t)
	disk, err := nodedisk.Open(FileSystems{Metadata: vfs.NewMem()}, config.Server{Directory: "/node"}, "c1")
	require.NoError(t, err)
	defer disk.Close()
	node := &agent{
		cluster: mapclient.New(rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1}).Client, nil),
		disk:    disk, rootFile: &rootFile{},
	}
	node.certificates.Store(reloader)
	checkReply := func(level release.Level) error {
		require.NoError(t, credentials.AdvanceLevels(release.Levels{Active: level}))
		reply, err := node.answerProbe(t.Context(), liveness.ProbeRequest{})
		require.NoError(t, err)
		require.Contains(t, reply.CertificateFailure, "issuer 1 of certificate")
		if !reply.HasValidLeaf {
			return errors.New("the reply does not say that the leaf is valid, so the gateway counts as not serving")
		}
		return nil
	}
	knownbug.ExpectFailure(t, "F1380", checkReply(release.Level5-1))
	require.NoError(t, checkReply(release.Level5))
}
