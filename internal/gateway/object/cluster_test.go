package object_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/configadmin"
	"restripe/internal/base/errkind"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/rpc"
	"restripe/internal/server"
)

const (
	nodeCount         = 15
	rackCount         = 5
	metadataNodeCount = 7
	tabletCount       = 2
	chunkSize         = 64 << 10
	rowSize           = 12 * chunkSize
	// testTimeout only ends a test that hangs. All subtests of a cluster share it.
	testTimeout = 15 * time.Minute
)

// clusterSemaphore bounds the clusters that run at once.
var clusterSemaphore = make(chan struct{}, maxClusterCount)

// testCluster runs all nodes in this process, so that the race detector covers them.
type testCluster struct {
	ctx      context.Context
	settings config.Admin
	admin    *admin.Client
	// adminClient may begin transfers.
	adminClient *mapclient.Client
	nodes       []config.Server
	// stopNode[i] returns once node i has stopped.
	stopNode               []func()
	gatewayCredentialsFile string
}

func startCluster(t *testing.T) *testCluster {
	return startClusterWithRoles(t, slices.Concat(
		slices.Repeat([][]config.Role{{config.RoleStorage, config.RoleMetadata}}, metadataNodeCount),
		slices.Repeat([][]config.Role{{config.RoleStorage}}, nodeCount-metadataNodeCount),
	))
}

// startClusterWithRoles starts one node for each element of roles.
func startClusterWithRoles(t *testing.T, roles [][]config.Role) *testCluster {
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
	ports, err := devcluster.ReservePorts(len(roles))
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	directory := t.TempDir()
	c := &testCluster{ctx: ctx, settings: config.Admin{CredentialsFile: config.GetCredentialsPath(directory, config.AdminName)}}
	var names, addresses []string
	for index := range roles {
		names, addresses = append(names, fmt.Sprintf("n%02d", index)), append(addresses, fmt.Sprintf("127.0.0.1:%d", ports.BasePort+index))
		if slices.Contains(roles[index], config.RoleMetadata) {
			c.settings.Seeds = append(c.settings.Seeds, addresses[index])
		}
	}
	for index, name := range names {
		node := config.Server{
			Admin: config.Admin{Seeds: c.settings.Seeds, CredentialsFile: config.GetCredentialsPath(directory, name)},
			Name:  name, Rack: fmt.Sprint(index % rackCount), Cohort: config.DefaultCohort, Roles: roles[index],
			Directory: filepath.Join(directory, "nodes", name), Address: addresses[index], LinkBandwidth: config.DefaultLinkBandwidth, ReservedSpace: 1 << 20,
		}
		require.NoError(t, config.IssueCredentials(directory, []config.Server{node}))
		c.nodes, c.stopNode = append(c.nodes, node), append(c.stopNode, startNode(t, node))
	}
	c.gatewayCredentialsFile = config.GetCredentialsPath(directory, "gateway")
	gatewayNode := config.Server{Admin: config.Admin{CredentialsFile: c.gatewayCredentialsFile}, Name: "gateway", Roles: []config.Role{config.RoleGateway}}
	require.NoError(t, config.IssueCredentials(directory, []config.Server{gatewayNode}))
	c.admin, err = admin.NewClient(c.settings)
	require.NoError(t, err)
	t.Cleanup(c.admin.Close)
	credentials, err := rpc.LoadCredentials(c.settings.CredentialsFile)
	require.NoError(t, err)
	c.adminClient = mapclient.New(rpc.NewClient(credentials, &rpc.Meter{}), c.settings.Seeds)
	t.Cleanup(c.adminClient.RPC.Close)
	settings := metadata.NewDefaultSettings()
	// The buckets stay as gateway.CreateBucket spreads them.
	settings.RangeSplitObjects = 0
	settings.ChunkSize, settings.TabletCount, settings.GarbageDelay = chunkSize, tabletCount, 0
	require.NoError(t, c.admin.InitializeCluster(ctx, configadmin.InitRequest{Settings: settings, AccessKey: "access", SecretKey: "secret"}))
	require.NoError(t, c.admin.WaitUntilReady(ctx, names))
	return c
}

func startNode(t *testing.T, settings config.Server) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, server.Run(ctx, settings), "node %s", settings.Name) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// gateway is a store with caches of its own, and the bucket that a test uses.
type gateway struct {
	*object.Store
	cluster, adminClient *mapclient.Client
	t                    *testing.T
	ctx                  context.Context
	bucket               string
}

func (c *testCluster) startGateway(t *testing.T) *gateway {
	return c.startGatewayWithDialer(t, rpc.NewOSNetwork(nil))
}

func (c *testCluster) startGatewayWithDialer(t *testing.T, dialer rpc.Dialer) *gateway {
	credentials, err := rpc.LoadCredentials(c.gatewayCredentialsFile)
	require.NoError(t, err)
	client := mapclient.New(rpc.NewClientWithDialer(dialer, credentials, &rpc.Meter{}), c.settings.Seeds)
	var polling sync.WaitGroup
	polling.Go(func() { client.PollMap(t.Context()) })
	t.Cleanup(func() {
		polling.Wait()
		client.RPC.Close()
	})
	return &gateway{
		Store: object.NewStore(client, 0), cluster: client, adminClient: c.adminClient, t: t, ctx: c.ctx, bucket: t.Name(),
	}
}

// CreateBucket also gives keys to every tablet.
func (g *gateway) CreateBucket(ctx context.Context, name string, configuration bucketmeta.Configuration) error {
	if err := g.Store.CreateBucket(ctx, name, configuration); err != nil {
		return err
	}
	return rangestest.SpreadBucket(ctx, g.adminClient, name)
}

// createBucket returns a new gateway, on which it has created the bucket of the test.
func (c *testCluster) createBucket(t *testing.T) *gateway {
	g := c.startGateway(t)
	require.NoError(t, g.CreateBucket(g.ctx, g.bucket, bucketmeta.Configuration{}))
	return g
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func newBody(data []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
}

func (g *gateway) putBody(key string, body object.Body, condition metadata.WriteCondition) (metadata.Object, error) {
	return g.PutObject(g.ctx, object.PutRequest{Bucket: g.bucket, Key: key, Body: body, Condition: condition})
}

func (g *gateway) putBytes(key string, data []byte) error {
	_, err := g.putBody(key, newBody(data), metadata.WriteCondition{})
	return err
}

func (g *gateway) putParts(key string, parts ...[]byte) {
	address := g.createUpload(key)
	var references []metadata.PartReference
	for index, data := range parts {
		part, err := g.UploadPart(g.ctx, address, index+1, newBody(data))
		require.NoError(g.t, err)
		references = append(references, metadata.PartReference{Number: part.Number, ETag: part.ETag})
	}
	_, err := g.CompleteUpload(g.ctx, address, metadata.Completion{Parts: references})
	require.NoError(g.t, err)
}

func (g *gateway) getBytes(key string, byteRange *metadata.ByteRange) ([]byte, error) {
	download, err := g.GetObject(g.ctx, object.GetRequest{Bucket: g.bucket, Key: key, Range: byteRange})
	if err != nil {
		return nil, err
	}
	return readDownload(download)
}

func readDownload(download *object.Download) ([]byte, error) {
	defer download.Body.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, download.Length))
	byteCount, err := download.Body.WriteTo(buffer)
	if err == nil && byteCount != download.Length {
		err = io.ErrUnexpectedEOF
	}
	return buffer.Bytes(), err
}

func (g *gateway) requireBytes(key string, byteRange *metadata.ByteRange, expected []byte) {
	g.t.Helper()
	data, err := g.getBytes(key, byteRange)
	require.NoError(g.t, err)
	require.True(g.t, bytes.Equal(expected, data), "range %+v of key %q: read %d bytes that differ from the %d expected", byteRange, key, len(data), len(expected))
}

func (g *gateway) deleteKeys(keys ...string) {
	g.t.Helper()
	targets := make([]metadata.DeleteTarget, len(keys))
	for index, key := range keys {
		targets[index].Key = key
	}
	results, err := g.DeleteObjects(g.ctx, g.bucket, targets)
	require.NoError(g.t, err)
	require.Equal(g.t, make([]object.DeleteResult, len(keys)), results)
}

// requireKind checks the outermost kind, which selects the S3 error code.
func requireKind(t *testing.T, expected errkind.Kind, err error) {
	t.Helper()
	require.Equal(t, expected, errkind.GetKind(err), "error: %v", err)
}
