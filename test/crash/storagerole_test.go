package crash

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
)

// waitForAccessKeys waits until every node has stored the key that verifies its tokens.
func (c *testCluster) waitForAccessKeys() {
	c.waitUntil("the nodes have stored their keys", func() string {
		pendingIDs, err := protection.ListPendingNodes.Call(c.ctx, c.client.Router, metadata.RootTablet, metadata.Empty{})
		if err != nil || len(pendingIDs) > 0 {
			return fmt.Sprint(pendingIDs, err)
		}
		return ""
	})
}

func TestStorageCertificateNeedsTheTokenOfTheVolumeAndNode(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	c.putObjects("rows/", []int64{rowSize})
	c.waitForAccessKeys()
	volume, clusterMap := c.findFullWidthVolume(), c.syncMap()
	location, ranges := clusterMap.LocateShard(volume, volume.Shards[0]), shard.NewRanges(0, 1)
	client, ctx := c.openRPCClient(c.storageNodes[0].settings.CredentialsFile), qos.WithClass(c.ctx, qos.ClassRepair)
	terms := []storage.ShardTerm{{Shard: location.Shard, Coefficient: 1}}
	// Each write stores a block over itself, so an admitted call changes nothing.
	calls := map[string]func(storage.Location) error{
		"read": func(source storage.Location) error {
			buffer, err := shardclient.New(client).ReadShard(ctx, source, ranges)
			if err == nil {
				shard.ReleaseBuffers(buffer)
			}
			return err
		},
		"write": func(target storage.Location) error {
			outputs := []storage.Output{{Shard: target.Shard, LocalTerms: terms}}
			request := storage.WriteRequest{Outputs: outputs, Ranges: ranges, Token: target.Token}
			_, err := storage.WriteMethod.CallStream(ctx, client, target.Peer, request, nil, nil)
			return err
		},
		"shared read": func(target storage.Location) error {
			outputs := []storage.Output{{Shard: target.Shard, Coefficients: []byte{1}}}
			write := storage.WriteRequest{Outputs: outputs, Ranges: ranges, Token: target.Token}
			request := storage.SharedReadRequest{Terms: terms, Write: write}
			_, err := storage.SharedReadMethod.CallStream(ctx, client, target.Peer, request, nil,
				func(_ struct{}, payload io.Reader) error {
					_, err := io.Copy(io.Discard, payload)
					return err
				})
			return err
		},
		"derive": func(source storage.Location) error {
			layout := storage.BuildLayout{Sources: []storage.Location{source}, Targets: []storage.Location{location}}
			request := storage.BatchRequest{BuildLayout: layout, Class: qos.ClassRepair}
			_, err := storage.DeriveMethod.Call(ctx, client, source.Peer, request)
			return err
		},
	}
	invalidTokens := map[string]storage.AccessToken{
		"no token":       0,
		"another node":   clusterMap.LocateShard(volume, volume.Shards[1]).Token,
		"another volume": clusterMap.ShardAccessKey.DeriveNodeKey(location.Peer.ID).DeriveToken(volume.ID + 1),
	}
	for callName, call := range calls {
		require.NoError(t, call(location), callName)
		for tokenName, token := range invalidTokens {
			refused := location
			refused.Token = token
			require.ErrorIs(t, call(refused), storage.ErrMissingToken, "%s with %s", callName, tokenName)
		}
	}

	// A restarted node needs no root to verify tokens.
	c.stopNodes(c.listNodes()...)
	for _, node := range c.storageNodes {
		node.startServer()
	}
	location.Token = 0
	c.waitUntil("the restarted node refuses the read", func() string {
		err := calls["read"](location)
		require.Error(t, err)
		if !errors.Is(err, storage.ErrMissingToken) {
			return err.Error()
		}
		return ""
	})
}

func TestStorageCertificateRegistersOnlyTheNodeThatItNames(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	original, other := c.storageNodes[0], c.storageNodes[1]
	c.stopNodes(original)
	settings := original.settings
	settings.Name, settings.CredentialsFile = "added", other.settings.CredentialsFile
	added := newTestNode(settings)
	added.startServer()
	defer c.stopNodes(added)
	registerNode := func(credentialsFile string) error {
		reply, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: settings.Address}, liveness.ProbeRequest{})
		if err == nil {
			relay := topology.Peer{Address: c.metadataNodes[0].settings.Address}
			_, err = membership.RelayRegistration.Call(c.ctx, c.openRPCClient(credentialsFile), relay, reply.Info.GetPeer())
		}
		return err
	}
	c.waitUntil("the root refuses the node", func() string {
		err := registerNode(settings.CredentialsFile)
		require.Error(t, err)
		if !strings.Contains(err.Error(), "node added has the certificate of "+other.settings.Name) {
			return err.Error()
		}
		return ""
	})
	_, err := c.syncMap().SelectNodes(cluster.NodeSelector{Names: []string{"added"}})
	require.ErrorIs(t, err, errkind.NotFound)

	directory := filepath.Dir(settings.CredentialsFile)
	settings.CredentialsFile = config.GetCredentialsPath(directory, settings.Name)
	require.NoError(t, config.IssueCredentials(directory, []config.Server{settings}))
	c.waitUntil("the root admits the node with its own certificate", func() string {
		if err := registerNode(settings.CredentialsFile); err != nil {
			return err.Error()
		}
		return ""
	})
}
