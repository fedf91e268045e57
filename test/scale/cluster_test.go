package scale

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/gateway/object"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
)

const (
	phaseTimeout = 10 * time.Minute
	pollInterval = 100 * time.Millisecond
	bucketName   = "bucket"
	holderName   = "node"
	accessKey    = "access"
	secretKey    = "secret"
)

type clusterOptions struct {
	// Each rack has storageNodesPerRack nodes, which the cohorts share evenly.
	rackCount, storageNodesPerRack, cohortCount int
	// Metadata server i is in rack i mod rackCount.
	serverCount, serverCoreCount, tabletCount int
	// bucketCount buckets with key ranges hold the objects of the gateway. 0 selects one hashed bucket.
	bucketCount int
	// defersOtherCohorts leaves all cohorts but the first to startOtherCohorts.
	defersOtherCohorts bool
}

type scaleCluster struct {
	clusterOptions
	tb        testing.TB
	directory string
	port      int
	settings  config.Admin
	client    *mapclient.Client
	// gateway runs in this process.
	gateway *object.Store
	servers []*process
	racks   []*process
	// singleNode is the first storage node of the first rack, and has a process of its own.
	singleNode *process
}

func formatRackName(index int) string { return fmt.Sprint("r", index) }

func formatCohortName(index int) string { return fmt.Sprint("c", index) }

// startCluster returns a healthy cluster. Each node has a loopback address of its own.
func startCluster(tb testing.TB, options clusterOptions) *scaleCluster {
	if testing.Short() {
		tb.Skip("slow: starts a cluster")
	}
	ports, err := devcluster.ReservePorts(1)
	require.NoError(tb, err)
	tb.Cleanup(ports.Close)
	c := &scaleCluster{clusterOptions: options, tb: tb, directory: tb.TempDir(), port: ports.BasePort}
	// This process and the nodes without the storage role share one certificate.
	holder := config.Server{
		Name: holderName, Roles: []config.Role{
			config.RoleStorage, config.RoleMetadata, config.RoleGateway, config.RoleAdmin,
		},
	}
	holder.CredentialsFile = config.GetCredentialsPath(c.directory, holderName)
	require.NoError(tb, config.IssueCredentials(c.directory, []config.Server{holder}))
	c.settings.CredentialsFile = config.GetCredentialsPath(c.directory, config.AdminName)
	c.addServers(options.serverCount)
	credentials, err := rpc.LoadCredentials(holder.CredentialsFile)
	require.NoError(tb, err)
	c.client = mapclient.New(rpc.NewClient(credentials, &rpc.Meter{}), c.settings.Seeds)
	tb.Cleanup(c.client.RPC.Close)
	c.gateway = object.NewStore(c.client, 0)
	require.NoError(tb, runOnAllCores(options.rackCount, func(index int) error {
		return config.IssueCredentials(c.directory, c.listRackNodes(index))
	}))
	c.runAsAdmin("start-s", func(ctx context.Context, client *admin.Client) error {
		request := configadmin.InitRequest{
			Settings: metadata.NewDefaultSettings(), AccessKey: accessKey, SecretKey: secretKey,
		}
		request.Settings.TabletCount = options.tabletCount
		if options.bucketCount == 0 {
			// The scenarios import records into all tablets, as a hashed bucket has them.
			request.Settings.RangeSplitObjects = 0
		}
		require.NoError(tb, client.InitializeCluster(ctx, request))
		require.NoError(tb, client.WaitUntilHealthy(ctx))
		for index := range options.rackCount {
			c.startRack(index)
		}
		return c.waitUntilHealthy(ctx, client)
	})
	return c
}

func (c *scaleCluster) newNode(name string, rackIndex int, role config.Role, address string) config.Server {
	return config.Server{
		Admin: config.Admin{
			Seeds: c.settings.Seeds, CredentialsFile: config.GetCredentialsPath(c.directory, holderName),
		},
		Name: name, Rack: formatRackName(rackIndex), Cohort: config.DefaultCohort, Roles: []config.Role{role},
		Directory: filepath.Join(c.directory, name), Address: address, LinkBandwidth: config.DefaultLinkBandwidth,
	}
}

// addServers makes the new servers seeds of each other, as a repeated deploy does.
func (c *scaleCluster) addServers(serverCount int) {
	for range serverCount {
		c.settings.Seeds = append(c.settings.Seeds, fmt.Sprintf("127.76.0.%d:%d", len(c.settings.Seeds)+1, c.port))
	}
	for index := len(c.servers); index < len(c.settings.Seeds); index++ {
		node := c.newNode(fmt.Sprint("m", index), index%c.rackCount, config.RoleMetadata, c.settings.Seeds[index])
		c.servers = append(c.servers, startProcess(c.tb, c.serverCoreCount, node))
	}
}

func (c *scaleCluster) listRackNodes(rackIndex int) []config.Server {
	nodes := make([]config.Server, c.storageNodesPerRack)
	for index := range nodes {
		host := fmt.Sprintf("127.%d.%d.%d", 100+index/250, rackIndex, index%250+1)
		address := fmt.Sprint(host, ":", c.port)
		nodes[index] = c.newNode(fmt.Sprintf("r%d-n%d", rackIndex, index), rackIndex, config.RoleStorage, address)
		nodes[index].Cohort = formatCohortName(index % c.cohortCount)
		// From one source address, the nodes would run out of ports.
		nodes[index].SourceAddress = host
		nodes[index].CredentialsFile = config.GetCredentialsPath(c.directory, nodes[index].Name)
	}
	return nodes
}

func isInFirstCohort(node config.Server) bool { return node.Cohort == formatCohortName(0) }

// startOtherCohorts adds a second process to each rack, one after the other, so that few cores suffice.
func (c *scaleCluster) startOtherCohorts(ctx context.Context) error {
	for index := range c.rackCount {
		c.racks = append(c.racks, startProcess(c.tb, 1, slices.DeleteFunc(c.listRackNodes(index), isInFirstCohort)...))
		if err := c.waitForUpNodes(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *scaleCluster) startRack(rackIndex int) {
	nodes := slices.DeleteFunc(c.listRackNodes(rackIndex), func(node config.Server) bool {
		return c.defersOtherCohorts && !isInFirstCohort(node)
	})
	if rackIndex == 0 {
		c.singleNode, nodes = startProcess(c.tb, 1, nodes[0]), nodes[1:]
	}
	c.racks = append(c.racks, startProcess(c.tb, 1, nodes...))
}

func reportMetric(tb testing.TB, value float64, metric string) {
	if b, isBenchmark := tb.(*testing.B); isBenchmark {
		b.ReportMetric(value, metric)
	}
	if testing.Verbose() {
		fmt.Printf("%10.2f %s\n", value, metric)
	}
}

// measurePhase reports the duration of action.
func (c *scaleCluster) measurePhase(metric string, action func(context.Context) error) {
	ctx, cancel := context.WithTimeout(c.tb.Context(), phaseTimeout)
	defer cancel()
	startedAt := time.Now()
	require.NoError(c.tb, action(ctx), metric)
	reportMetric(c.tb, time.Since(startedAt).Seconds(), metric)
}

// runAsAdmin is measurePhase with a new client, as a command has.
func (c *scaleCluster) runAsAdmin(metric string, action func(context.Context, *admin.Client) error) {
	c.measurePhase(metric, func(ctx context.Context) error {
		client, err := admin.NewClient(c.settings)
		require.NoError(c.tb, err)
		defer client.Close()
		return action(ctx, client)
	})
}

func (c *scaleCluster) measureStatus(metric string) (status *statusadmin.Status) {
	c.runAsAdmin(metric, func(ctx context.Context, client *admin.Client) (err error) {
		status, err = client.GetStatus(ctx)
		return err
	})
	answeredTablets := slices.DeleteFunc(slices.Clone(status.Tablets), func(entry statusadmin.TabletStatus) bool {
		return entry.Leader == ""
	})
	reportMetric(c.tb, float64(len(status.Tablets)-len(answeredTablets)),
		strings.TrimSuffix(metric, "-s")+"-unanswered-tablets")
	return status
}

func (c *scaleCluster) updateSettings(
	ctx context.Context, client *admin.Client, update func(*metadata.Settings),
) error {
	settings := c.client.GetMap().Settings
	update(&settings)
	return client.UpdateSettings(ctx, settings)
}

// waitUntil polls check, also after an error.
func waitUntil(ctx context.Context, check func() (bool, error)) error {
	for {
		isDone, err := check()
		if isDone && err == nil {
			return nil
		}
		if sleepErr := clock.Sleep(ctx, pollInterval); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}

func (c *scaleCluster) waitForMap(ctx context.Context, isExpected func(*cluster.Map) bool) error {
	return waitUntil(ctx, func() (bool, error) {
		clusterMap, err := c.client.SyncMap(ctx)
		return err == nil && isExpected(clusterMap), err
	})
}

// waitForSummary polls the sum of all tablets' summaries, under a map that is at least as new as the client's.
func (c *scaleCluster) waitForSummary(ctx context.Context, isExpected func(reporting.Summary) bool) error {
	return waitUntil(ctx, func() (bool, error) {
		summary, err := reporting.CollectSummaries(ctx, c.client, c.client.GetMap(), nil)
		return isExpected(summary), err
	})
}

func isUp(node cluster.Node) bool { return node.State == cluster.NodeUp }

// waitUntilHealthy first waits until all nodes are up.
func (c *scaleCluster) waitUntilHealthy(ctx context.Context, client *admin.Client) error {
	return errors.Join(c.waitForUpNodes(ctx), client.WaitUntilHealthy(ctx))
}

// waitForUpNodes waits for the metadata servers and the storage nodes that have been started.
func (c *scaleCluster) waitForUpNodes(ctx context.Context) error {
	nodeCount := 0
	for _, started := range slices.Concat(c.servers, c.racks, []*process{c.singleNode}) {
		nodeCount += len(started.nodes)
	}
	return c.waitForMap(ctx, func(clusterMap *cluster.Map) bool {
		return len(clusterMap.ListNodes(func(node cluster.Node) bool {
			return isUp(node) && !node.HasRole(config.RoleGateway)
		})) == nodeCount
	})
}

// findNode returns the first node of p in clusterMap.
func findNode(clusterMap *cluster.Map, p *process) cluster.Node {
	return clusterMap.ListNodes(func(node cluster.Node) bool { return node.Name == p.nodes[0].Name })[0]
}

// findLeader returns an index of c.servers.
func (c *scaleCluster) findLeader(id tablet.ID) int {
	membership, err := replicaset.GetMembership.Call(c.tb.Context(), c.client.Router, id, metadata.Empty{})
	require.NoError(c.tb, err)
	return slices.IndexFunc(c.servers, func(server *process) bool {
		return server.nodes[0].Name == c.client.GetMap().Nodes[membership.Leader].Name
	})
}

// createBucket hashes the keys over all tablets, however many those are.
func (c *scaleCluster) createBucket(name string) bucketmeta.Bucket {
	require.NoError(c.tb, rangestest.CreateOldBucket(c.tb.Context(), c.client, name, ""))
	return c.fetchBucket(name)
}

func (c *scaleCluster) createRangeBucket(name string) bucketmeta.Bucket {
	require.NoError(c.tb, c.gateway.CreateBucket(c.tb.Context(), name, bucketmeta.Configuration{}))
	return c.fetchBucket(name)
}

func (c *scaleCluster) reportPeakMemory(metric string) {
	var peakMiB float64
	for _, server := range c.servers {
		peakMiB = max(peakMiB, server.readUsage().peakResidentMiB)
	}
	reportMetric(c.tb, peakMiB, metric)
}
