package crash

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/backup"
	"restripe/internal/admin/certadmin"
	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/audit"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/control/coordinator/protection"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
)

const missingRoleMessage = "needs credentials with one of the roles"

func (c *testCluster) openAdmin(credentialsFile string) *admin.Client {
	c.t.Helper()
	settings := config.Admin{Seeds: c.metadataNodes[0].settings.Seeds, CredentialsFile: credentialsFile}
	client, err := admin.NewClient(settings)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) issueAdministrator(name string, role config.Role) (credentialsFile string) {
	c.t.Helper()
	report, err := c.admin.IssueAdministrator(c.ctx, "", name, role)
	require.NoError(c.t, err)
	return report.CredentialsFile
}

func (c *testCluster) openRPCClient(credentialsFile string) *rpc.Client {
	c.t.Helper()
	credentials, err := rpc.LoadCredentials(credentialsFile)
	require.NoError(c.t, err)
	client := rpc.NewClient(credentials, &rpc.Meter{})
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) sendProbe(
	client *rpc.Client, node *testNode, request liveness.ProbeRequest,
) (liveness.ProbeReply, error) {
	return liveness.ProbeNode.Call(c.ctx, client, topology.Peer{Address: node.settings.Address}, request)
}

func (c *testCluster) findGateway() topology.Peer {
	return c.syncMap().ListNodes(func(node cluster.Node) bool { return node.HasRole(config.RoleGateway) })[0].GetPeer()
}

// L29: with the key, a storage node's certificate would read every shard.
func TestOnlyOperatorsGetTheKeyOfTheTokens(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	for _, role := range config.AdministratorRoles {
		client := mapclient.New(c.openRPCClient(c.issueAdministrator(string(role), role)), c.metadataNodes[0].settings.Seeds)
		for _, method := range []tablet.Method[uint64, cluster.Delta]{mapclient.GetDelta, mapclient.PollDelta} {
			delta, err := method.Call(c.ctx, client.Router, metadata.RootTablet, 0)
			require.NoError(t, err)
			require.Equal(t, role == config.RoleAdmin, delta.Config.ShardAccessKey != storage.AccessKey{}, "%s by %s", method, role)
		}
	}
}

// F782.
func TestAuditLogDoesNotGrowWithTabletsOrBuckets(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	c.putObjects("objects/", []int64{1})
	for index := range 3 {
		require.NoError(t, c.newS3Client().MakeBucket(c.ctx, fmt.Sprint("bucket-", index), minio.MakeBucketOptions{}))
	}
	expected := c.listAuditedMethods()
	_, err := c.admin.ListDamagedObjects(c.ctx, dataadmin.DamageRequest{Limit: 10})
	require.NoError(t, err)
	require.Equal(t, expected, c.listAuditedMethods())

	_, err = adminconn.CallRoot(c.ctx, c.admin.Conn, access.ChangeCustomer,
		access.CustomerChange{Name: "default", IsSuspended: new(true)})
	require.NoError(t, err)
	report, err := c.admin.PurgeCustomer(c.ctx, "default", func(customeradmin.PurgeReport) {})
	require.NoError(t, err)
	require.EqualValues(t, 4, report.DeletedBucketCount)
	require.Equal(t, append(expected, "access.ChangeCustomer", "customer.Purge", "access.ResetCustomer"), c.listAuditedMethods())
}

func TestRolesLimitAdministratorsAndNodes(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	objects := c.putObjects("objects/", []int64{1})
	node := c.storageNodes[0]
	for index, role := range config.AdministratorRoles {
		path := c.issueAdministrator(string(role), role)
		client := c.openAdmin(path)
		getError := func(_ any, err error) error { return err }
		key := customeradmin.KeyRequest{
			AccessKey: fmt.Sprint("ACCESS", index), SecretKey: "secret-key", Customer: "acme",
		}
		key.Grant = access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights}
		// Each role may make the calls up to its own index.
		errorsByRole := [][]error{{
			getError(client.GetStatus(c.ctx)), getError(client.GetRecentStatus(c.ctx, time.Second)),
			getError(client.GetNodeMetrics(c.ctx, node.settings.Name)), getError(client.ListCohorts(c.ctx, nil)),
			getError(client.ListConversions(c.ctx, 1)), getError(client.GetUsage(c.ctx, customeradmin.UsageQuery{})),
			getError(client.ListNodes(c.ctx, selectNodes(node))),
			getError(client.ListAuditEvents(c.ctx, audit.Query{})),
			getError(client.ListCertificates(c.ctx)), client.WaitUntilHealthy(c.ctx),
			getError(client.ListKeys(c.ctx, "")), getError(client.GetEncryptionStatus(c.ctx)),
			getError(client.ListDamagedObjects(c.ctx, dataadmin.DamageRequest{Limit: 10})),
			getError(client.LocateObject(c.ctx, c.getTarget().Bucket, objects[0].Key, "")),
			getError(client.GetUpgradeStatus(c.ctx)), getError(client.GetSettings(c.ctx)),
			getError(client.CheckStop(c.ctx, selectNodes(node))),
			getError(access.SyncVault.Call(c.ctx, c.openRPCClient(path), c.findGateway(), metadata.Empty{})),
		}, {
			getError(client.CreateKey(c.ctx, key)),
			getError(client.SetGrant(c.ctx, key.AccessKey, key.Grant)),
			getError(client.RevokeKey(c.ctx, key.AccessKey)),
		}, {
			client.Scrub(c.ctx, false), getError(client.BackUpMetadata(c.ctx, filepath.Join(t.TempDir(), "backup"))),
			getError(client.RevokeCertificates(c.ctx, "123456789012345678901234567890", false)),
			getError(c.sendProbe(c.openRPCClient(path), node, liveness.ProbeRequest{})),
		}}
		for requiredIndex, errs := range errorsByRole {
			for callIndex, err := range errs {
				if index >= requiredIndex {
					assert.NoError(t, err, "call %d.%d by %s", requiredIndex, callIndex, role)
				} else {
					assert.ErrorContains(t, err, missingRoleMessage, "call %d.%d by %s", requiredIndex, callIndex, role)
				}
			}
		}
	}

	forged := c.syncMap().GetRootRecord()
	forged.Membership.Index += 1000
	storageClient := c.openRPCClient(c.storageNodes[1].settings.CredentialsFile)
	reply, err := c.sendProbe(storageClient, node, liveness.ProbeRequest{Root: &forged})
	require.NoError(t, err)
	require.NotEqual(t, forged.GetVersion(), reply.RootVersion, "a storage node has set the record of the root")
}

func TestCertificateOfRemovedNodeReadsNoShard(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	removed := c.storageNodes[0]
	c.stopNodes(removed)
	c.waitUntilLost(removed)
	require.NoError(t, c.admin.RemoveNodes(c.ctx, selectNodes(removed), true, false))
	c.putObjects("later/", []int64{rowSize})

	client, volume := c.openRPCClient(removed.settings.CredentialsFile), c.findFullWidthVolume()
	location := c.syncMap().LocateShard(volume, volume.Shards[0])
	_, err := shardclient.New(client).ReadShard(qos.WithClass(c.ctx, qos.ClassClient), location, shard.NewRanges(0, 1))
	require.ErrorIs(t, err, rpc.ErrRevoked)

	removed.startServer()
	require.ErrorIs(t, <-removed.exited, membership.ErrNodeRemoved)
	removed.cancel = nil
}

func TestRevocationReachesEveryNodeAndSurvivesRestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	leaked := c.openRPCClient(c.issueAdministrator("leaked", config.RoleAdmin))
	for _, node := range c.listNodes() {
		_, err := c.sendProbe(leaked, node, liveness.ProbeRequest{})
		require.NoError(t, err)
	}
	directory, absent := c.backUpMetadata(), c.storageNodes[0]
	for selector, expectedMessage := range map[string]string{
		"admin": "the one that this command uses", absent.settings.Name: "reissue it first",
		"nobody": "no listed certificate",
	} {
		_, err := c.admin.RevokeCertificates(c.ctx, selector, false)
		require.ErrorContains(t, err, expectedMessage)
	}
	c.stopNodes(absent)
	_, err := c.admin.RevokeCertificates(c.ctx, "leaked", false)
	require.NoError(t, err)
	requireRefusals := func(nodes ...*testNode) {
		for _, node := range nodes {
			// The first call may find its idle connection closed.
			_, err := c.sendProbe(leaked, node, liveness.ProbeRequest{})
			require.Error(t, err, node.settings.Name)
			_, err = c.sendProbe(leaked, node, liveness.ProbeRequest{})
			require.ErrorIs(t, err, rpc.ErrRevoked, node.settings.Name)
		}
	}
	requireRefusals(c.metadataNodes...)
	requireRefusals(c.storageNodes[1:]...)

	c.startNodes(absent)
	_, err = c.admin.RevokeCertificates(c.ctx, "leaked", false)
	require.NoError(t, err)
	requireRefusals(absent)

	c.wipeMetadata()
	c.startMetadataServers()
	requireRefusals(c.metadataNodes...)
	_, err = c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
	require.NoError(t, err)
	certificates, err := c.admin.ListCertificates(c.ctx)
	require.NoError(t, err)
	require.Contains(t, certificates, certadmin.CertificateReport{
		Name: "leaked", Roles: []config.Role{config.RoleAdmin}, Serial: leaked.GetCredentials().GetSerial(),
		IsRevoked: true,
	})
}

func TestAuthorityRotatesUnderTraffic(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	objects := c.putObjects("objects/", mixedSizes)
	adminFile := config.GetCredentialsPath(filepath.Dir(c.storageNodes[0].settings.CredentialsFile), config.AdminName)
	formerAdmin, revokedFile := c.openRPCClient(adminFile), c.issueAdministrator("revoked", config.RoleMonitor)
	_, err := c.admin.RevokeCertificates(c.ctx, "revoked", false)
	require.NoError(t, err)
	revokedSerial := c.openRPCClient(revokedFile).GetCredentials().GetSerial()
	// These two nodes read copies of their files, as on other hosts.
	lagging, absent := c.storageNodes[0], c.storageNodes[1]
	sources := map[*testNode]string{}
	copyFile := func(node *testNode) {
		content, err := os.ReadFile(sources[node])
		require.NoError(t, err)
		require.NoError(t, config.WriteSecretFile(node.settings.CredentialsFile, content))
	}
	c.stopNodes(lagging, absent)
	for _, node := range []*testNode{lagging, absent} {
		sources[node] = node.settings.CredentialsFile
		node.settings.CredentialsFile = filepath.Join(t.TempDir(), "node.pem")
		copyFile(node)
	}
	c.startNodes(lagging)
	c.waitUntil("the absent node is down", func() string {
		if c.getNodeRecord(absent).State == cluster.NodeUp {
			return "up"
		}
		return ""
	})

	var traffic sync.WaitGroup
	trafficCtx, stopTraffic := context.WithCancel(c.ctx)
	defer traffic.Wait()
	defer stopTraffic()
	traffic.Go(func() {
		for trafficCtx.Err() == nil && !t.Failed() {
			assert.NoError(t, c.s3.PutObjects(c.ctx, objects[:2]))
			assert.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			time.Sleep(pollInterval)
		}
	})
	_, err = c.openAdmin(adminFile).RotateAuthority(c.ctx, "", certadmin.ReissueStep)
	require.ErrorContains(t, err, "no rotation has begun")
	for _, step := range []certadmin.RotationStep{
		certadmin.TrustStep, certadmin.ReissueStep, certadmin.DistrustStep, certadmin.CheckStep,
	} {
		if step != certadmin.TrustStep {
			ctx, cancel := context.WithTimeout(c.ctx, 1500*time.Millisecond)
			_, err := c.openAdmin(adminFile).RotateAuthority(ctx, "", step)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded, "step %s ran before a node had its file", step)
			copyFile(lagging)
		}
		report, err := c.openAdmin(adminFile).RotateAuthority(c.ctx, "", step)
		require.NoError(t, err)
		require.Contains(t, report.DownNodes, absent.settings.Name)
	}
	c.admin = c.openAdmin(adminFile)
	copyFile(absent)
	c.startNodes(absent)
	c.waitUntil("the former authority's connections are closed", func() string {
		for _, node := range c.listNodes() {
			if _, err := c.sendProbe(formerAdmin, node, liveness.ProbeRequest{}); err == nil {
				return node.settings.Name + " answers"
			}
		}
		return ""
	})
	require.NoError(t, c.admin.WaitUntilHealthy(c.ctx))
	require.Equal(t, revokedSerial, c.openRPCClient(revokedFile).GetCredentials().GetSerial())
}

func (c *testCluster) listAuditedMethods() (methods []string) {
	c.t.Helper()
	report, err := c.admin.ListAuditEvents(c.ctx, audit.Query{})
	require.NoError(c.t, err)
	for _, event := range report.Events {
		methods = append(methods, event.Method)
	}
	return methods
}

func TestAuditLogRecordsChangesAndSurvivesRestore(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	const secretKey = "a-secret-of-the-customer"
	grant := access.Grant{Bucket: access.AllBuckets, Rights: access.AllRights}
	request := customeradmin.KeyRequest{AccessKey: "AUDITED", SecretKey: secretKey, Customer: "acme", Grant: grant}
	_, err := c.admin.CreateKey(c.ctx, request)
	require.NoError(t, err)
	_, err = c.admin.CreateKey(c.ctx, request)
	require.ErrorContains(t, err, "already exists")
	_, err = c.admin.ChangeSettings(c.ctx, func(settings *metadata.Settings) error {
		settings.RepairDelay += time.Minute
		return nil
	})
	require.NoError(t, err)
	c.putObjects("objects/", []int64{1})
	_, err = c.admin.GetStatus(c.ctx)
	require.NoError(t, err)
	_, err = c.admin.ListKeys(c.ctx, "")
	require.NoError(t, err)
	directory := c.backUpMetadata()
	expected := []string{"coordinator.Initialize", "access.CreateKey", "coordinator.UpdateSettings", "tablet.export"}
	require.Equal(t, expected, c.listAuditedMethods())

	report, err := c.admin.ListAuditEvents(c.ctx, audit.Query{})
	require.NoError(t, err)
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.NotContains(t, string(encoded), secretKey)
	created := report.Events[1]
	require.Equal(t, "admin", created.Caller)
	require.Contains(t, string(created.Arguments), `"access_key":"AUDITED"`)
	require.WithinDuration(t, time.Now(), created.Time, testTimeout)

	c.wipeMetadata()
	c.startMetadataServers()
	_, err = c.admin.RestoreMetadata(c.ctx, directory, backup.RestoreRisks{})
	require.NoError(t, err)
	require.Equal(t, append(expected, "coordinator.FinishRestore"), c.listAuditedMethods())
}

func TestConcurrentChangesOfSettingsKeepEachOther(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	_, err := c.admin.ChangeSettings(c.ctx, func(outer *metadata.Settings) error {
		outer.PackDelay = time.Hour
		_, err := c.admin.ChangeSettings(c.ctx, func(inner *metadata.Settings) error {
			inner.GarbageDelay = time.Hour
			return nil
		})
		return err
	})
	require.NoError(t, err)
	c.settings.PackDelay, c.settings.GarbageDelay = time.Hour, time.Hour
	require.Equal(t, c.settings, c.syncMap().Settings)
}

// waitForAccessKeys waits until every node has stored the key that verifies its tokens.
func (c *testCluster) waitForAccessKeys() {
	c.waitUntil("the nodes have stored their keys", func() string {
		pendingIDs, err := protection.ListPendingNodes.Call(c.ctx, c.client.Router, metadata.RootTablet,
			metadata.Empty{})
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
		reply, err := liveness.ProbeNode.Call(c.ctx, c.client.RPC, topology.Peer{Address: settings.Address},
			liveness.ProbeRequest{})
		if err == nil {
			relay := topology.Peer{Address: c.metadataNodes[0].settings.Address}
			_, err = membership.RelayRegistration.Call(c.ctx, c.openRPCClient(credentialsFile), relay,
				reply.Info.GetPeer())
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
