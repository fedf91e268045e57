package scale

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"restripe/internal/admin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/control/reporting"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

const (
	allSitePhases = "clients,pack,split,merge,rack-loss"
	siteKeyPrefix = "data/"
)

var (
	siteServerCount  = flag.Int("site-servers", 12, "one-core metadata servers of BenchmarkSite")
	siteTabletCount  = flag.Int("site-tablets", 48, "object tablets of BenchmarkSite")
	siteObjectCount  = flag.Int("site-objects", 40_000, "small objects of BenchmarkSite")
	siteBucketCount  = flag.Int("site-buckets", 1000, "buckets of BenchmarkSite; 0 is one hashed bucket")
	siteVolumeRows   = flag.Int64("site-volume-rows", 16, "rows per volume of BenchmarkSite")
	siteMix          = flag.String("site-mix", "get:28,list:25,put:2,delete:1", "operations of BenchmarkSite")
	sitePhases       = flag.String("site-phases", allSitePhases, "phases of BenchmarkSite after the load; also restart")
	profileDirectory = flag.String("profile-directory", "",
		"receives a CPU profile per server and phase of BenchmarkSite")

	leadershipCounters = []string{electionCounter, handoverCounter, balanceCounter}

	wideProfile   = erasure.Profile{DataCount: 12, ParityCount: 3}
	narrowProfile = erasure.Profile{DataCount: 6, ParityCount: 3}
	// A row of 12 chunks of one block holds about 4 such objects.
	siteObjectSizes = workload.SizeMix{{Min: 6 << 10, Max: 18 << 10, Weight: 1}}
)

// BenchmarkSite loads real rows of small chunks. Under open-loop, verified S3 traffic it then packs them, splits and
// merges all volumes, and loses a rack in a second split. It reports the metadata servers' costs and the latency.
func BenchmarkSite(b *testing.B) {
	runSite(b, siteOptions{
		clusterOptions: clusterOptions{
			rackCount: 33, storageNodesPerRack: *nodesPerRack, cohortCount: 1,
			serverCount: *siteServerCount, serverCoreCount: 1, tabletCount: *siteTabletCount,
			bucketCount: *siteBucketCount,
		},
		objectCount: *siteObjectCount, requestRate: *gatewayRate, windowDuration: 10 * time.Second, phases: *sitePhases,
		volumeRowCount: *siteVolumeRows, operationMix: *siteMix,
	})
}

func newSmallSite(storageNodesPerRack, objectCount int, phases string) siteOptions {
	return siteOptions{
		clusterOptions: clusterOptions{
			rackCount: 16, storageNodesPerRack: storageNodesPerRack, cohortCount: 1,
			serverCount: 3, serverCoreCount: 1, tabletCount: 2, bucketCount: 8,
		},
		objectCount: objectCount, requestRate: 20, windowDuration: time.Second, phases: phases,
		volumeRowCount: 16, operationMix: "get:14,put:1",
	}
}

func TestSite(t *testing.T) { runSite(t, newSmallSite(2, 300, allSitePhases)) }

// Allocated bytes reveal each copy of a node list, and hardly depend on the load of the machine.
func TestSiteCostsDoNotGrowWithNodeCount(t *testing.T) {
	const maxRatio = 1.5
	allocated := map[string][]float64{}
	for _, storageNodesPerRack := range []int{2, 40} {
		require.True(t, t.Run(fmt.Sprint(storageNodesPerRack, " nodes per rack"), func(t *testing.T) {
			options := newSmallSite(storageNodesPerRack, 4000, "pack")
			// The error of the idle rate is multiplied by the duration of each phase.
			options.windowDuration = 10 * time.Second
			costs := runSite(t, options)
			// Every collection sweeps each node, whatever it packs.
			costs["pack"].addCounters(costs["sweep"], -1)
			for _, phase := range []string{"load", "pack"} {
				allocated[phase] = append(allocated[phase], costs[phase][allocatedCounter])
			}
		}))
	}
	for phase, values := range allocated {
		assert.LessOrEqual(t, values[len(values)-1], maxRatio*values[0], "%s of phase %s", allocatedCounter, phase)
	}
}

type siteOptions struct {
	clusterOptions
	objectCount    int
	volumeRowCount int64
	requestRate    float64
	operationMix   string
	// windowDuration is the length of the phases without background work.
	windowDuration time.Duration
	// phases is a comma-separated list of restart and of allSitePhases.
	phases string
}

type site struct {
	*scaleCluster
	admin          *admin.Client
	s3             *workload.Client
	traffic        workload.BenchmarkOptions
	gatewayProcess *process
	// idleRates is what all metadata servers use per second without requests.
	idleRates counters
	// costs holds, by phase, what all metadata servers have used above idleRates.
	costs map[string]counters
}

// runSite returns site.costs.
func runSite(tb testing.TB, options siteOptions) map[string]counters {
	s := startSite(tb, options)
	waitForWindow := func(ctx context.Context) error { return clock.Sleep(ctx, options.windowDuration) }
	windowSeconds, objectCount := options.windowDuration.Seconds(), float64(options.objectCount)
	s.measureCosts("idle", windowSeconds, "s", waitForWindow)
	s.idleRates.addCounters(s.costs["idle"], 1/windowSeconds)
	for _, name := range leadershipCounters {
		s.idleRates[name] = 0
	}
	s.measureCosts("sweep", float64(s.rackCount*s.storageNodesPerRack), "node", s.packObjects)
	batch := workload.BatchOptions{Concurrency: 32}
	s.measureCosts("load", objectCount, "request", func(ctx context.Context) error {
		_, err := s.s3.LoadObjects(ctx, s.traffic.Objects, batch)
		return err
	})
	for phase := range strings.SplitSeq(options.phases, ",") {
		switch phase {
		case "clients":
			s.measureUnderTraffic(phase, windowSeconds*options.requestRate, "request", waitForWindow)
		case "pack":
			s.measureUnderTraffic(phase, objectCount, "row", s.packObjects)
		case "split":
			s.measureUnderTraffic(phase, s.countVolumes(), "volume", s.newWave(narrowProfile))
		case "merge":
			s.measureUnderTraffic(phase, s.countVolumes(), "volume", s.newWave(wideProfile))
		case "rack-loss":
			s.measureUnderTraffic(phase, s.countVolumes(), "volume", s.loseRackInSplit)
		case "restart":
			s.countVolumes()
			s.runUnderTraffic(phase, s.restartServers)
		default:
			tb.Fatalf("phase %q is neither restart nor one of %s", phase, allSitePhases)
		}
	}
	s.measureCosts("verify", objectCount, "request", func(ctx context.Context) error {
		_, err := s.s3.VerifyDataSet(ctx, s.traffic.Objects, nil, batch)
		return err
	})
	s.reportPeakMemory("peak-server-MiB")
	return s.costs
}

func startSite(tb testing.TB, options siteOptions) *site {
	s := &site{
		scaleCluster: startCluster(tb, options.clusterOptions), idleRates: counters{}, costs: map[string]counters{},
	}
	var err error
	s.admin, err = admin.NewClient(s.settings)
	require.NoError(tb, err)
	tb.Cleanup(s.admin.Close)
	require.NoError(tb, s.updateSettings(tb.Context(), s.admin, func(settings *metadata.Settings) {
		settings.ChunkSize, settings.StagingChunkSize = shard.BlockSize, shard.BlockSize
		settings.VolumeSize = options.volumeRowCount * settings.GetRowSize()
		settings.GarbageDelay, settings.RepairDelay, settings.PackDelay = time.Second, 10*time.Second, time.Hour
	}))
	s.measurePhase("policy-s", s.newWave(wideProfile))
	s.gatewayProcess, s.s3 = s.startGateway(2)
	// The first collection opens the connections of the sweep.
	s.measurePhase("first-gc-s", s.packObjects)
	s.traffic = workload.BenchmarkOptions{
		Duration: phaseTimeout, Rate: options.requestRate, Concurrency: 1024, KeyPrefix: siteKeyPrefix,
		ListKeyCount: 10,
		Sizes:        siteObjectSizes, PutSizes: siteObjectSizes, ZipfExponent: 0.99, RangeThreshold: 1 << 20,
		RangeSize: 1 << 20,
	}
	s.traffic.Operations, err = workload.ParseOperationMix(options.operationMix)
	require.NoError(tb, err)
	dataSet := workload.DataSet{KeyPrefix: siteKeyPrefix, Seed: 1, Sizes: siteObjectSizes, Count: options.objectCount}
	s.traffic.Objects, _, err = dataSet.ListObjects()
	require.NoError(tb, err)
	return s
}

func (s *site) packObjects(ctx context.Context) error {
	if err := s.admin.CollectGarbage(ctx, true); err != nil {
		return err
	}
	failure, err := s.admin.CheckPacking(ctx)
	assert.Empty(s.tb, failure)
	return err
}

func (s *site) newWave(profile erasure.Profile) func(context.Context) error {
	return func(ctx context.Context) error {
		started, err := s.startWave(ctx, profile)
		if err != nil {
			return err
		}
		return s.waitForWave(ctx, started)
	}
}

func (s *site) startWave(ctx context.Context, profile erasure.Profile) (*waveadmin.ConversionReport, error) {
	return s.admin.StartConversion(ctx, waveadmin.ConversionRequest{
		Profile: profile, Cohorts: []string{formatCohortName(0)},
	})
}

func (s *site) waitForWave(ctx context.Context, started *waveadmin.ConversionReport) error {
	_, err := s.admin.WaitForConversion(ctx, started, func(*waveadmin.ConversionReport) {})
	return err
}

// loseRackInSplit pauses the last rack for the rest of the run, and waits for its repair and for the split.
func (s *site) loseRackInSplit(ctx context.Context) error {
	started, err := s.startWave(ctx, narrowProfile)
	if err != nil {
		return err
	}
	rack := s.racks[s.rackCount-1]
	rack.sendSignal(syscall.SIGSTOP)
	isLost := func(node cluster.Node) bool { return node.Rack == rack.nodes[0].Rack && node.State == cluster.NodeLost }
	err = s.waitForMap(ctx, func(current *cluster.Map) bool {
		return len(current.ListNodes(isLost)) == len(rack.nodes)
	})
	if err != nil {
		return err
	}
	err = s.waitForSummary(ctx, func(summary reporting.Summary) bool { return summary.Repair.VolumeCount == 0 })
	if err != nil {
		return err
	}
	return s.waitForWave(ctx, started)
}

// restartServers kills and starts all metadata servers at once, and then calls status with a new client each second.
func (s *site) restartServers() {
	const statusCount = 20
	// The clients first check that their data set exists.
	time.Sleep(time.Second)
	for _, server := range s.servers {
		server.killNodes()
	}
	for _, server := range s.servers {
		server.startNodes()
	}
	s.runAsAdmin("restart-first-status-s", func(ctx context.Context, client *admin.Client) error {
		return waitUntil(ctx, func() (bool, error) {
			_, err := client.GetStatus(ctx)
			return true, err
		})
	})
	for index := range statusCount {
		status := s.measureStatus(fmt.Sprintf("restart-status%d-s", index))
		reportMetric(s.tb, float64(status.StaleTabletCount), fmt.Sprintf("restart-status%d-stale-tablets", index))
		time.Sleep(time.Second)
	}
	s.measurePhase("restart-then-healthy-s", s.admin.WaitUntilHealthy)
}

func (s *site) countVolumes() (volumeCount float64) {
	require.NoError(s.tb, s.waitForSummary(s.tb.Context(), func(summary reporting.Summary) bool {
		volumeCount = float64(summary.VolumeCount)
		return true
	}))
	reportMetric(s.tb, volumeCount, "volumes")
	return volumeCount
}

// readCounters returns the sum over the metadata servers, and the gateway's values. It profiles the next phase, if any.
func (s *site) readCounters(nextPhase string) (servers, gateway counters) {
	readProcess := func(p *process) counters {
		var request counterRequest
		if *profileDirectory != "" && nextPhase != "" {
			request.ProfilePath = filepath.Join(*profileDirectory,
				fmt.Sprintf("%s-%s.pprof", nextPhase, p.nodes[0].Name))
		}
		return p.readCounters(request)
	}
	servers = counters{}
	for _, server := range s.servers {
		servers.addCounters(readProcess(server), 1)
	}
	return servers, readProcess(s.gatewayProcess)
}

// measureCosts reports the costs of action for each of its unitCount units of work, also if it fails.
func (s *site) measureCosts(phase string, unitCount float64, unit string, action func(context.Context) error) {
	ctx, cancel := context.WithTimeout(s.tb.Context(), phaseTimeout)
	defer cancel()
	serversBefore, gatewayBefore := s.readCounters(phase)
	startedAt := time.Now()
	assert.NoError(s.tb, action(ctx), phase)
	seconds := time.Since(startedAt).Seconds()
	costs, gateway := s.readCounters("")
	costs.addCounters(serversBefore, -1)
	reportMetric(s.tb, costs[cpuCounter]/1000/seconds, phase+"-cores-with-idle")
	reportMetric(s.tb, costs[messageCounter]/seconds, phase+"-messages-with-idle/s")
	costs.addCounters(s.idleRates, -seconds)
	s.costs[phase] = costs
	reportMetric(s.tb, seconds, phase+"-s")
	for _, name := range []string{cpuCounter, allocationCounter, allocatedCounter, messageCounter} {
		reportMetric(s.tb, costs[name]/unitCount, fmt.Sprintf("%s-%s/%s", phase, name, unit))
	}
	reportMetric(s.tb, (gateway[cpuCounter]-gatewayBefore[cpuCounter])/unitCount, phase+"-gateway-cpu-ms/"+unit)
	for _, name := range leadershipCounters {
		reportMetric(s.tb, costs[name], phase+"-"+name)
	}
}

// measureUnderTraffic is measureCosts with clients, whose costs it includes. A refusal or a wrong answer fails the run.
func (s *site) measureUnderTraffic(phase string, unitCount float64, unit string, action func(context.Context) error) {
	report := s.runUnderTraffic(phase, func() { s.measureCosts(phase, unitCount, unit, action) })
	assert.Empty(s.tb, report.RefusalPeriods, phase)
}

// runUnderTraffic reports the latency and the refusals of the clients during action. A wrong answer fails the run.
func (s *site) runUnderTraffic(phase string, action func()) *workload.BenchmarkReport {
	var clients errgroup.Group
	var report *workload.BenchmarkReport
	stop := make(chan struct{})
	clients.Go(func() (err error) {
		report, err = s.s3.RunBenchmark(s.tb.Context(), stop, s.traffic)
		return err
	})
	action()
	close(stop)
	require.NoError(s.tb, clients.Wait(), phase)
	for _, operation := range []string{"get", "list", "put"} {
		index := slices.IndexFunc(report.Measurements, func(row workload.Measurement) bool {
			return row.Operation == operation
		})
		if index >= 0 {
			reportMetric(s.tb, float64(report.Measurements[index].P50), phase+"-"+operation+"-p50-ms")
			reportMetric(s.tb, float64(report.Measurements[index].P99), phase+"-"+operation+"-p99-ms")
		}
	}
	reportMetric(s.tb, float64(report.RefusalCount), phase+"-refusals")
	require.NoError(s.tb, report.CheckNoWrongAnswers(), phase)
	return report
}
