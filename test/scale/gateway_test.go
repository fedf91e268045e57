package scale

import (
	"context"
	"flag"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/config"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata"
)

var gatewayRate = flag.Float64("rate", 300, "requests per second of BenchmarkGateway")

// BenchmarkGateway sends open-loop S3 traffic through a one-core gateway whose objects are spread over all nodes: after
// its start, in a steady state, around a pause that builds up a backlog, and while a rack falls silent.
func BenchmarkGateway(b *testing.B) {
	options := clusterOptions{
		rackCount: 33, storageNodesPerRack: *nodesPerRack, cohortCount: 1, serverCount: 7, serverCoreCount: 2,
		tabletCount: 16,
	}
	runGateway(b, options, 40_000, *gatewayRate, 30*time.Second)
}

// BenchmarkConnectedGateway sends the requests of one gateway of the site through a four-core gateway, once that has its
// spare connections to all nodes. Those connections are most of what its garbage collector has to mark.
func BenchmarkConnectedGateway(b *testing.B) {
	c := startCluster(b, clusterOptions{
		rackCount: 33, storageNodesPerRack: *nodesPerRack, cohortCount: 1,
		serverCount: 7, serverCoreCount: 2, tabletCount: 16, bucketCount: 100,
	})
	c.runAsAdmin("settings-s", func(ctx context.Context, client *admin.Client) error {
		return c.updateSettings(ctx, client, func(settings *metadata.Settings) {
			settings.VolumeSize, settings.PackDelay = settings.GetRowSize(), time.Hour
		})
	})
	gateway, client := c.startGateway(4)
	sizes := workload.SizeMix{{Min: 48 << 10, Max: 256 << 10, Weight: 60}, {Min: 256 << 10, Max: 1 << 20, Weight: 40}}
	objects, _, err := workload.DataSet{KeyPrefix: "data/", Seed: 1, Sizes: sizes, Count: 4000}.ListObjects()
	require.NoError(b, err)
	_, err = client.LoadObjects(b.Context(), objects, workload.BatchOptions{Concurrency: 16})
	require.NoError(b, err)
	c.measurePhase("connections-s", func(ctx context.Context) error {
		return waitUntil(ctx, func() (bool, error) {
			descriptorCount, err := gateway.countDescriptors()
			return descriptorCount > 2*c.rackCount*c.storageNodesPerRack, err
		})
	})
	traffic := workload.BenchmarkOptions{
		Duration: 30 * time.Second, Rate: 280, Concurrency: 1024, KeyPrefix: "data/", ListKeyCount: 10,
		Objects: objects, Sizes: sizes, PutSizes: sizes, RangeThreshold: 1 << 20, RangeSize: 1 << 20,
	}
	traffic.Operations, err = workload.ParseOperationMix("get:140,list:125,put:10,delete:5")
	require.NoError(b, err)
	initialCount := gateway.readCounters(counterRequest{})[collectionCounter]
	measureGateway(gateway, "get", client, traffic)
	reportMetric(b, gateway.readCounters(counterRequest{})[collectionCounter]-initialCount, collectionCounter)
}

func (p *process) countDescriptors() (int, error) {
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.command.Process.Pid))
	return len(descriptors), err
}

func TestGateway(t *testing.T) {
	options := clusterOptions{
		rackCount: 8, storageNodesPerRack: 3, cohortCount: 1, serverCount: 7, serverCoreCount: 1, tabletCount: 2,
	}
	runGateway(t, options, 50, 50, time.Second)
}

func runGateway(tb testing.TB, options clusterOptions, objectCount int, rate float64, windowDuration time.Duration) {
	c := startCluster(tb, options)
	c.runAsAdmin("settings-s", func(ctx context.Context, client *admin.Client) error {
		return c.updateSettings(ctx, client, func(settings *metadata.Settings) {
			settings.VolumeSize = settings.GetRowSize()
		})
	})
	gateway, client := c.startGateway(4)
	sizes := workload.SizeMix{{Min: 48 << 10, Max: 96 << 10, Weight: 1}}
	objects, _, err := workload.DataSet{KeyPrefix: "data/", Seed: 1, Sizes: sizes, Count: objectCount}.ListObjects()
	require.NoError(tb, err)
	c.measurePhase("load-s", func(ctx context.Context) error {
		_, err := client.LoadObjects(ctx, objects, workload.BatchOptions{Concurrency: 64})
		return err
	})
	operations, err := workload.ParseOperationMix("get:90,put:7,delete:3")
	require.NoError(tb, err)
	traffic := workload.BenchmarkOptions{
		Duration: windowDuration, Rate: rate, Concurrency: 1024, Operations: operations,
		Objects: objects, Sizes: sizes, PutSizes: sizes, ZipfExponent: 0.99, RangeThreshold: 1 << 20,
		RangeSize: 1 << 20,
	}

	gateway.killNodes()
	gateway = startProcess(tb, 1, gateway.nodes...)
	c.waitForGateway("gateway-restart-s", client)
	measureGateway(gateway, "cold", client, traffic)
	measureGateway(gateway, "steady", client, traffic)
	// A pause before the measurement would only delay its start.
	time.AfterFunc(windowDuration/6, func() {
		gateway.sendSignal(syscall.SIGSTOP)
		time.Sleep(windowDuration / 6)
		gateway.sendSignal(syscall.SIGCONT)
	})
	measureGateway(gateway, "backlog", client, traffic)
	c.racks[1].sendSignal(syscall.SIGSTOP)
	measureGateway(gateway, "rack-loss", client, traffic)
}

// measureGateway reports the latency of gets, and the gateway's peak use of resources. A refusal fails tb.
func measureGateway(gateway *process, name string, client *workload.Client, traffic workload.BenchmarkOptions) {
	tb, before := gateway.tb, gateway.readUsage()
	var peakDescriptorCount int
	stopSampling := clock.StartRepeating(tb.Context(), pollInterval, func(context.Context) bool {
		descriptorCount, err := gateway.countDescriptors()
		peakDescriptorCount = max(peakDescriptorCount, descriptorCount)
		return err == nil
	})
	report, err := client.RunBenchmark(tb.Context(), nil, traffic)
	stopSampling()
	require.NoError(tb, err, name)
	for _, measurement := range report.Measurements {
		if measurement.Operation == "get" {
			reportMetric(tb, float64(measurement.P50), name+"-p50-ms")
			reportMetric(tb, float64(measurement.P99), name+"-p99-ms")
			break
		}
	}
	after := gateway.readUsage()
	reportMetric(tb, (after.cpuTime - before.cpuTime).Seconds(), name+"-cpu-s")
	reportMetric(tb, float64(peakDescriptorCount), name+"-descriptors")
	reportMetric(tb, after.peakResidentMiB, name+"-peak-MiB")
	if report.RefusalCount > 0 {
		tb.Errorf("%s: %d requests were refused, the first with: %s", name, report.RefusalCount,
			report.RefusalPeriods[0].FirstError)
	}
}

// startGateway returns a gateway that serves bucketName, and its client.
func (c *scaleCluster) startGateway(coreCount int) (*process, *workload.Client) {
	node := c.newNode("gateway", 0, config.RoleGateway, fmt.Sprintf("127.78.0.1:%d", c.port))
	node.S3Address = fmt.Sprintf("127.78.0.2:%d", c.port)
	node.CredentialsFile = config.GetCredentialsPath(c.directory, node.Name)
	require.NoError(c.tb, config.IssueCredentials(c.directory, []config.Server{node}))
	gateway := startProcess(c.tb, coreCount, node)
	c.measurePhase("gateway-registration-s", func(ctx context.Context) error {
		return c.waitForMap(ctx, func(clusterMap *cluster.Map) bool {
			return len(clusterMap.ListNodes(func(listed cluster.Node) bool { return listed.Name == node.Name })) > 0
		})
	})
	client, err := workload.NewClient(workload.Target{
		Endpoints: []string{"http://" + node.S3Address}, AccessKey: accessKey, SecretKey: secretKey, Bucket: bucketName,
		BucketCount: c.bucketCount, RequestTimeout: 30 * time.Second, PayloadSigning: workload.SignNoPayload,
	})
	require.NoError(c.tb, err)
	c.tb.Cleanup(client.Close)
	if c.bucketCount == 0 {
		require.NoError(c.tb, rangestest.CreateOldBucket(c.tb.Context(), c.client, bucketName, access.FirstCustomer))
	}
	c.waitForGateway("gateway-start-s", client)
	return gateway, client
}

func (c *scaleCluster) waitForGateway(metric string, client *workload.Client) {
	c.measurePhase(metric, func(ctx context.Context) error {
		return waitUntil(ctx, func() (bool, error) { return true, client.EnsureBucket(ctx) })
	})
}
