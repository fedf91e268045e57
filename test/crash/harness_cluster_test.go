// Package crash tests whole clusters in one process, on file systems that drop unsynced data, fill up and fail.
package crash

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage/shardstore/memfs"
)

const (
	chunkSize    = 16 << 10
	rowSize      = 12 * chunkSize
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

var (
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
	bases         = []erasure.Basis{erasure.Nested, erasure.Separate}
	// mixedSizes have rows of 1, 2, 6, 7 and 12 data slots.
	mixedSizes = []int64{1, 4097, 6 << 12, 6<<12 + 1, rowSize - 1, rowSize, rowSize + 1, 3*rowSize + 5000, 5 * rowSize}

	// clusterSemaphore bounds the file descriptors of this process, which holds both ends of each cluster's
	// connections.
	clusterSemaphore = make(chan struct{}, 4)

	shouldLogNodes = flag.Bool("log-nodes", false, "print the logs of all nodes")
)

func TestMain(m *testing.M) {
	if flag.Parse(); !*shouldLogNodes {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	// Collecting at the default rate wastes CPU time. The limit allows 1.5 GiB for each concurrent cluster.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(int64(min(runtime.GOMAXPROCS(0), cap(clusterSemaphore))) * 1536 << 20)
	os.Exit(m.Run())
}

type clusterOptions struct {
	storageNodeCount, rackCount int
	// capacityBytes is the size of each shard disk, and reservedBytes its reserve.
	capacityBytes, reservedBytes int64
	linkBandwidth                config.Bandwidth
	settings                     metadata.Settings
	// hasSharedDisks gives the metadata nodes the storage role too, on the same disk.
	hasSharedDisks bool
	// extraMetadataCount is added to metadataNodeCount.
	extraMetadataCount int
}

// newClusterOptions returns 15 storage nodes, so every volume has a slot on each, and no repair of nodes that are down.
func newClusterOptions(basis erasure.Basis, profile erasure.Profile) clusterOptions {
	settings := metadata.NewDefaultSettings()
	settings.Code.Basis = basis
	settings.DefaultProfile = profile
	settings.ChunkSize = chunkSize
	settings.TabletCount = 1
	return clusterOptions{
		storageNodeCount: 15, rackCount: 5, capacityBytes: memfs.DefaultCapacityBytes,
		linkBandwidth: config.DefaultLinkBandwidth, settings: settings,
	}
}

// newRepairOptions returns 3 spare storage nodes and 4 tablets, and repairs a node as soon as it is down.
func newRepairOptions(basis erasure.Basis, profile erasure.Profile) clusterOptions {
	options := newClusterOptions(basis, profile)
	options.storageNodeCount = 18
	options.rackCount = 6
	options.settings.RepairDelay = 0
	options.settings.TabletCount = 4
	return options
}

// testCluster has separate storage and metadata nodes, so that the loss of a shard costs no election.
// The first metadata node is also the gateway.
type testCluster struct {
	t                           *testing.T
	ctx                         context.Context
	storageNodes, metadataNodes []*testNode
	settings                    metadata.Settings
	admin                       *admin.Client
	client                      *mapclient.Client
	s3                          *workload.Client
}

func markParallel(t *testing.T) {
	if !isRaceEnabled {
		t.Parallel()
	}
}

// newTestCluster returns a cluster without nodes. It marks t as parallel, except under the race detector.
func newTestCluster(t *testing.T, options clusterOptions) *testCluster {
	if testing.Short() {
		t.Skip("slow: starts a cluster")
	}
	markParallel(t)
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	// A test that asks for several tablets needs data in each, and so a bucket that no policy merges.
	settings := options.settings
	if settings.TabletCount > 1 && settings.RangeSplitObjects == metadata.NewDefaultSettings().RangeSplitObjects {
		settings.RangeSplitObjects = 0
	}
	return &testCluster{t: t, ctx: ctx, settings: settings}
}

// startCluster marks t as parallel, except under the race detector.
func startCluster(t *testing.T, options clusterOptions) *testCluster {
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	c.initializeCluster(adminSettings, c.listNodes())
	return c
}

func (c *testCluster) getTarget() workload.Target {
	return workload.Target{
		Endpoints: []string{"http://" + c.metadataNodes[0].settings.S3Address}, AccessKey: "access",
		SecretKey: "secret", Bucket: "bucket",
	}
}

// initializeCluster starts nodes, and creates the cluster and its bucket.
func (c *testCluster) initializeCluster(adminSettings config.Admin, nodes []*testNode) {
	for _, node := range nodes {
		node.startServer()
	}
	target := c.getTarget()
	c.createClients(adminSettings, target)
	require.NoError(c.t, c.admin.InitializeCluster(c.ctx, configadmin.InitRequest{
		Settings: c.settings, AccessKey: target.AccessKey, SecretKey: target.SecretKey,
	}))
	c.waitUntilReady(nodes)
	require.NoError(c.t, c.s3.CreateBucket(c.ctx))
	if c.settings.RangeSplitObjects == 0 {
		require.NoError(c.t, rangestest.SpreadBucket(c.ctx, c.client, target.Bucket))
	}
}

func (c *testCluster) createNodes(options clusterOptions) config.Admin {
	serverCount := metadataNodeCount + options.extraMetadataCount
	nodeCount, directory := serverCount+options.storageNodeCount, c.t.TempDir()
	ports, err := devcluster.ReservePorts(nodeCount + 1)
	require.NoError(c.t, err)
	c.t.Cleanup(ports.Close)
	var names, addresses []string
	for index := range nodeCount + 1 {
		names = append(names, fmt.Sprintf("n%02d", index))
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", ports.BasePort+index))
	}
	seeds := addresses[:serverCount]
	for index, name := range names[:nodeCount] {
		node := newTestNode(config.Server{
			// A cache would hide lost shards from a repeated verification.
			ReadCacheSize: new(config.Size),
			Admin:         config.Admin{Seeds: seeds, CredentialsFile: config.GetCredentialsPath(directory, name)},
			Name:          name, Rack: fmt.Sprint(index % options.rackCount), Cohort: config.DefaultCohort,
			Directory: "/node",
			Address:   addresses[index], LinkBandwidth: options.linkBandwidth,
			ReservedSpace: config.Size(options.reservedBytes),
		})
		node.shardDisk.SetCapacity(options.capacityBytes)
		if index < serverCount {
			node.settings.Roles, c.metadataNodes = []config.Role{config.RoleMetadata}, append(c.metadataNodes, node)
			if options.hasSharedDisks {
				node.settings.Roles = append(node.settings.Roles, config.RoleStorage)
			}
		} else {
			node.settings.Roles, c.storageNodes = []config.Role{config.RoleStorage}, append(c.storageNodes, node)
		}
	}
	gateway := &c.metadataNodes[0].settings
	gateway.Roles, gateway.S3Address = append(gateway.Roles, config.RoleGateway), addresses[nodeCount]
	for _, node := range slices.Concat(c.metadataNodes, c.storageNodes) {
		require.NoError(c.t, config.IssueCredentials(directory, []config.Server{node.settings}))
	}
	return config.Admin{Seeds: seeds, CredentialsFile: config.GetCredentialsPath(directory, config.AdminName)}
}

func (c *testCluster) createClients(settings config.Admin, target workload.Target) {
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	require.NoError(c.t, err)
	c.client = mapclient.New(rpc.NewClient(credentials, &rpc.Meter{}), settings.Seeds)
	c.t.Cleanup(c.client.RPC.Close)
	c.admin, err = admin.NewClient(settings)
	require.NoError(c.t, err)
	c.t.Cleanup(c.admin.Close)
	c.s3, err = workload.NewClient(target)
	require.NoError(c.t, err)
	c.t.Cleanup(c.s3.Close)
}

func (c *testCluster) listNodes() []*testNode { return slices.Concat(c.metadataNodes, c.storageNodes) }

func (c *testCluster) startNodes(nodes ...*testNode) {
	c.t.Helper()
	for _, node := range nodes {
		node.startServer()
	}
	c.waitUntilReady(nodes)
}

func (c *testCluster) waitUntilReady(nodes []*testNode) {
	c.t.Helper()
	var names []string
	for _, node := range nodes {
		names = append(names, node.settings.Name)
	}
	require.NoError(c.t, c.admin.WaitUntilReady(c.ctx, names))
}

func (c *testCluster) stopNodes(nodes ...*testNode) {
	var stops sync.WaitGroup
	for _, node := range nodes {
		stops.Go(func() { assert.NoError(c.t, node.stopServer(), "node %s", node.settings.Name) })
	}
	stops.Wait()
}

// waitUntil polls check until it returns "". Any other result describes the state that check found.
func (c *testCluster) waitUntil(expectation string, check func() string) {
	c.t.Helper()
	for state := check(); state != ""; state = check() {
		require.NoError(c.t, clock.Sleep(c.ctx, pollInterval), "expected that %s, found: %s", expectation, state)
	}
}

func (c *testCluster) syncMap() *cluster.Map {
	c.t.Helper()
	clusterMap, err := c.client.SyncMap(c.ctx)
	require.NoError(c.t, err)
	return clusterMap
}

// getNodeRecord returns the record of node in the latest map.
func (c *testCluster) getNodeRecord(node *testNode) cluster.Node {
	c.t.Helper()
	records := c.syncMap().ListNodes(func(record cluster.Node) bool { return record.Name == node.settings.Name })
	require.Len(c.t, records, 1, "node %s has changed its identity", node.settings.Name)
	return records[0]
}

func (c *testCluster) waitUntilLost(node *testNode) {
	c.t.Helper()
	c.waitUntil("node "+node.settings.Name+" is lost", func() string {
		if state := c.getNodeRecord(node).State; state != cluster.NodeLost {
			return state.String()
		}
		return ""
	})
}

// listFileStates returns the shard files of all nodes by name.
func (c *testCluster) listFileStates() map[string]memfs.FileState {
	states := map[string]memfs.FileState{}
	for _, node := range c.storageNodes {
		maps.Copy(states, node.shardDisk.ListFileStates())
	}
	return states
}

func (c *testCluster) putObjects(keyPrefix string, sizes []int64) []workload.Object {
	c.t.Helper()
	objects := workload.NewObjects(keyPrefix, sizes)
	require.NoError(c.t, c.s3.PutObjects(c.ctx, objects))
	return objects
}

func (c *testCluster) startConversion(profile erasure.Profile) *waveadmin.ConversionReport {
	c.t.Helper()
	started, err := c.admin.StartConversion(c.ctx, waveadmin.ConversionRequest{Profile: profile})
	require.NoError(c.t, err)
	return started
}

// waitUntilConversionFinished also waits while the wave is blocked.
func (c *testCluster) waitUntilConversionFinished() {
	c.t.Helper()
	c.waitUntil("the wave finishes", func() string {
		report, err := c.admin.GetConversion(c.ctx)
		if err == nil && report.State == waveadmin.ConversionFinished {
			return ""
		}
		return fmt.Sprintf("%+v, error %v", report, err)
	})
}

// finishConversion waits for the wave and for repair, and checks that all data is in profile at full redundancy.
func (c *testCluster) finishConversion(started *waveadmin.ConversionReport, profile erasure.Profile) {
	c.t.Helper()
	_, err := c.admin.WaitForConversion(c.ctx, started, nil)
	require.NoError(c.t, err)
	status := c.waitUntilTolerance(profile.ParityCount)
	require.Equal(c.t, map[string]int64{profile.String(): status.LogicalBytes}, status.LogicalBytesByProfile)
}

func (c *testCluster) waitUntilHealthy() *statusadmin.Status {
	c.t.Helper()
	return c.waitUntilTolerance(3)
}

// waitUntilTolerance waits for a healthy cluster, in which all data must survive lossCount losses.
func (c *testCluster) waitUntilTolerance(lossCount int) *statusadmin.Status {
	c.t.Helper()
	return c.waitUntilToleranceExcept(lossCount, 0)
}

// waitUntilToleranceExcept is waitUntilTolerance after a restore that has not found unreadableBytes.
func (c *testCluster) waitUntilToleranceExcept(lossCount int, unreadableBytes int64) *statusadmin.Status {
	c.t.Helper()
	require.NoError(c.t, c.admin.WaitUntilHealthy(c.ctx))
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c.t, err)
	expected := map[int]int64{lossCount: status.LogicalBytes - unreadableBytes}
	if unreadableBytes > 0 {
		expected[-1] = unreadableBytes
	}
	require.Equal(c.t, expected, status.LogicalBytesByFaultTolerance)
	return status
}

// newSpareNodeOptions returns a rack for each of 20 storage nodes, so that any 5 can be drained.
func newSpareNodeOptions() clusterOptions {
	options := newClusterOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.rackCount = 20, 20
	return options
}

func startClusterWithSpareNodes(t *testing.T) *testCluster {
	options := newRepairOptions(erasure.Nested, wideProfile)
	options.storageNodeCount, options.rackCount, options.settings.TabletCount = 20, 10, 1
	return startCluster(t, options)
}

func (c *testCluster) restartMetadataNodes() {
	c.stopNodes(c.metadataNodes...)
	c.startNodes(c.metadataNodes...)
}

func selectNodes(nodes ...*testNode) (selector cluster.NodeSelector) {
	for _, node := range nodes {
		selector.Names = append(selector.Names, node.settings.Name)
	}
	return selector
}

func (c *testCluster) listRackNodes(rack string) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.storageNodes), func(node *testNode) bool {
		return node.settings.Rack != rack
	})
}

// loseNodes stops nodes, and waits until all are lost.
func (c *testCluster) loseNodes(nodes ...*testNode) {
	c.stopNodes(nodes...)
	for _, node := range nodes {
		c.waitUntilLost(node)
	}
}

func (c *testCluster) setHost(node *testNode, hostIndex int) {
	_, port, err := net.SplitHostPort(node.settings.Address)
	require.NoError(c.t, err)
	node.settings.Address = fmt.Sprintf("127.0.1.%d:%s", 1+hostIndex, port)
}

// startHostCluster has one rack with 5 hosts of 3 storage nodes.
func startHostCluster(t *testing.T, profile erasure.Profile) *testCluster {
	options := newClusterOptions(erasure.Nested, profile)
	options.rackCount = 1
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	for index, node := range c.storageNodes {
		c.setHost(node, index/3)
	}
	c.initializeCluster(adminSettings, c.listNodes())
	return c
}

// breakOutgoingLinks restarts isolated with an IPv6 source address, which reaches no other node. It still answers
// calls. It returns once the failed calls to callee have put the node into the expected state.
func (c *testCluster) breakOutgoingLinks(isolated, callee *testNode, expected cluster.NodeState) {
	c.stopNodes(isolated)
	isolated.settings.SourceAddress = "::1"
	c.startNodes(isolated)
	credentials, err := rpc.LoadCredentials(c.metadataNodes[0].settings.CredentialsFile)
	require.NoError(c.t, err)
	metadataClient := rpc.NewClient(credentials, &rpc.Meter{})
	defer metadataClient.Close()
	c.waitUntil("the failed calls of a node have excluded it", func() string {
		record := c.getNodeRecord(isolated)
		_, err := liveness.ProbePeer.Call(c.ctx, metadataClient, record.GetPeer(), c.getNodeRecord(callee).GetPeer())
		if record.State != expected || record.DownReason != cluster.BrokenLink {
			return fmt.Sprintf("state %s, reason %v, error %v", record.State, record.DownReason, err)
		}
		return ""
	})
}
