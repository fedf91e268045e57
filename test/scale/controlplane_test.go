package scale

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/codec"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

var (
	nodesPerRack = flag.Int("nodes-per-rack", 120,
		"storage nodes in each of the 33 racks of BenchmarkControlPlane, a multiple of 5")
	serverCount = flag.Int("servers", 33, "one-core metadata servers of BenchmarkControlPlane")
	tabletCount = flag.Int("tablets", 1000, "object tablets of BenchmarkControlPlane")
	volumeCount = flag.Int("volumes", 1_000_000, "volumes, and empty objects, of BenchmarkControlPlane")
)

// BenchmarkControlPlane takes a cluster of many volumes through an audit, a failover, a wave, and the loss of two racks
// in that wave. The volumes have sizes but no rows, so every step runs without moving data.
func BenchmarkControlPlane(b *testing.B) {
	options := clusterOptions{
		rackCount: 33, storageNodesPerRack: *nodesPerRack, cohortCount: 5, serverCount: *serverCount,
		serverCoreCount: 1, tabletCount: *tabletCount,
	}
	runControlPlane(b, options, *volumeCount, 5*time.Second)
}

func TestControlPlane(t *testing.T) {
	runControlPlane(t, clusterOptions{
		rackCount: 8, storageNodesPerRack: 4, cohortCount: 2, serverCount: 8, serverCoreCount: 1, tabletCount: 8,
	}, 96, time.Second/10)
}

type controlPlane struct {
	*scaleCluster
	volumeCount int
	// windowDuration is the length of each measurement of a rate.
	windowDuration time.Duration
	// volumeCountsByRack counts the volumes that have a shard in each rack.
	volumeCountsByRack []atomic.Int64
	pausedRacks        []string
}

func runControlPlane(tb testing.TB, options clusterOptions, volumeCount int, windowDuration time.Duration) {
	c := &controlPlane{
		scaleCluster: startCluster(tb, options), volumeCount: volumeCount / options.tabletCount * options.tabletCount,
		windowDuration: windowDuration, volumeCountsByRack: make([]atomic.Int64, options.rackCount),
	}
	c.importVolumes()
	c.runAsAdmin("cold-start-s", c.waitUntilHealthy)
	c.measureSteadyState()
	require.Equal(tb, c.volumeCount, c.measureStatus("status-s").VolumeCount)
	c.measurePhase("list-page-s", func(ctx context.Context) error { return c.listPage(ctx, 0, c.volumeCount) })
	c.runAsAdmin("gc-s", func(ctx context.Context, client *admin.Client) error { return client.FreeGarbage(ctx, true) })
	c.measureAudit(c.waitUntilHealthy)
	c.measureFailover()
	c.startWave()
	c.measureRackLoss()
	c.reportPeakMemory("peak-server-MiB")
}

// importVolumes takes the cohorts in turn, and spreads each volume evenly over random racks.
func (c *controlPlane) importVolumes() {
	bucket, clusterMap := c.createBucket(bucketName), c.client.GetMap()
	objectIndexes := map[tablet.ID][]int{}
	for index := range c.volumeCount {
		id := bucket.SelectTablet(formatKey(index))
		objectIndexes[id] = append(objectIndexes[id], index)
	}
	nodes := map[[2]string][]cluster.Node{}
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		nodes[[2]string{node.Cohort, node.Rack}] = append(nodes[[2]string{node.Cohort, node.Rack}], node)
	}
	selectNodes := func(cohortIndex int) (selected []cluster.Node) {
		rackIndexes, offset := rand.Perm(c.rackCount), rand.IntN(c.storageNodesPerRack)
		for slot := range clusterMap.Settings.Code.DataSlots + clusterMap.Settings.Code.ParitySlots {
			rackIndex := rackIndexes[slot%c.rackCount]
			if slot < c.rackCount {
				c.volumeCountsByRack[rackIndex].Add(1)
			}
			candidates := nodes[[2]string{formatCohortName(cohortIndex), formatRackName(rackIndex)}]
			selected = append(selected, candidates[(offset+slot)%len(candidates)])
		}
		return selected
	}
	c.importRecords(func(importBatch importFunc) error {
		return runOnAllCores(c.tabletCount, func(index int) error {
			id := bucket.Tablets[index]
			return importBatch(id, func(batch *tablet.ImportBatch) (err error) {
				for volumeIndex := range c.volumeCount / c.tabletCount {
					err = errors.Join(err, importFullVolume(batch, id, clusterMap.Settings,
						selectNodes(volumeIndex%c.cohortCount)))
				}
				for _, objectIndex := range objectIndexes[id] {
					err = errors.Join(err, importObject(batch, bucket.ID, objectIndex, nil))
				}
				return err
			})
		})
	})
}

func importFullVolume(
	batch *tablet.ImportBatch, id tablet.ID, settings metadata.Settings, slotNodes []cluster.Node,
) error {
	volume, err := createVolume(batch, id, settings, slotNodes)
	return errors.Join(err, sealVolume(batch, volume),
		batch.RunTransaction(func(transaction *tablet.Transaction) error {
			metadata.ImportUsage(transaction, &volume, settings.GetRowSize(), settings.VolumeSize/settings.GetRowSize())
			return nil
		}))
}

func (c *controlPlane) measureSteadyState() {
	wholeMap, err := mapclient.GetDelta.Call(c.tb.Context(), c.client.Router, metadata.RootTablet, 0)
	require.NoError(c.tb, err)
	reportMetric(c.tb, float64(len(codec.Encode(wholeMap)))/1024, "map-KiB")
	time.Sleep(c.windowDuration)
	rootIndex := c.findLeader(metadata.RootTablet)
	processes := map[string]*process{
		"root": c.servers[rootIndex], "server": c.servers[(rootIndex+1)%c.serverCount], "rack": c.racks[1],
	}
	before := map[string]usage{}
	for name, measured := range processes {
		before[name] = measured.readUsage()
	}
	time.Sleep(c.windowDuration)
	for name, measured := range processes {
		after := measured.readUsage()
		reportMetric(c.tb, 100*float64(after.cpuTime-before[name].cpuTime)/float64(c.windowDuration), name+"-cpu-%")
		reportMetric(c.tb, after.residentMiB, name+"-MiB")
	}
}

// measureAudit pauses a node until it is down, and measures from its return until waitUntilAudited ends.
func (c *scaleCluster) measureAudit(waitUntilAudited func(context.Context, *admin.Client) error) {
	c.singleNode.sendSignal(syscall.SIGSTOP)
	c.measurePhase("node-detection-s", func(ctx context.Context) error {
		return c.waitForMap(ctx, func(clusterMap *cluster.Map) bool {
			return !isUp(findNode(clusterMap, c.singleNode))
		})
	})
	c.singleNode.sendSignal(syscall.SIGCONT)
	c.runAsAdmin("node-audit-s", waitUntilAudited)
}

// measureFailover kills a server that does not lead the root, and waits until every tablet has summarized its volumes.
func (c *controlPlane) measureFailover() {
	hasAllVolumes := func(summary reporting.Summary) bool { return summary.VolumeCount == c.volumeCount }
	require.NoError(c.tb, c.waitForSummary(c.tb.Context(), hasAllVolumes))
	killed := c.servers[(c.findLeader(metadata.RootTablet)+1)%c.serverCount]
	killed.killNodes()
	c.measurePhase("failover-s", func(ctx context.Context) error { return c.waitForSummary(ctx, hasAllVolumes) })
	killed.startNodes()
	c.runAsAdmin("rejoin-s", c.waitUntilHealthy)
}

// startWave starts to merge one cohort.
func (c *controlPlane) startWave() {
	request := waveadmin.ConversionRequest{
		Profile: erasure.Profile{DataCount: 12, ParityCount: 3}, Cohorts: []string{formatCohortName(0)},
	}
	var plan *waveadmin.ConversionReport
	c.runAsAdmin("dry-run-s", func(ctx context.Context, client *admin.Client) (err error) {
		plan, err = client.PlanConversion(ctx, request)
		return err
	})
	require.Equal(c.tb, (c.volumeCount/c.tabletCount+c.cohortCount-1)/c.cohortCount*c.tabletCount,
		plan.RemainingVolumeCount)
	c.runAsAdmin("wave-start-s", func(ctx context.Context, client *admin.Client) error {
		_, err := client.StartConversion(ctx, request)
		return err
	})
	c.measureRate("merged-volumes/s", func(summary reporting.Summary) int64 { return summary.Converted.LogicalBytes })
	c.measureStatus("wave-status-s")
}

// measureRate waits until getBytes is positive, and reports by how many volumes it then grows per second.
func (c *controlPlane) measureRate(metric string, getBytes func(reporting.Summary) int64) {
	var byteCounts [2]int64
	var times [2]time.Time
	ctx, cancel := context.WithTimeout(c.tb.Context(), phaseTimeout)
	defer cancel()
	for index := range times {
		time.Sleep(2 * c.windowDuration)
		require.NoError(c.tb, c.waitForSummary(ctx, func(summary reporting.Summary) bool {
			byteCounts[index], times[index] = getBytes(summary), time.Now()
			return byteCounts[index] > 0
		}))
	}
	reportMetric(c.tb, float64(byteCounts[1]-byteCounts[0])/float64(c.getVolumeBytes())/
		times[1].Sub(times[0]).Seconds(), metric)
}

func (c *controlPlane) getVolumeBytes() int64 {
	settings := c.client.GetMap().Settings
	return settings.VolumeSize / settings.GetRowSize() * settings.GetRowSize()
}

// pauseRack leaves a rack's connections open and silent, as after a loss of power, and waits until its nodes are down.
func (c *controlPlane) pauseRack(metric string, rackIndex int) {
	for _, paused := range slices.Concat(c.servers, c.racks, []*process{c.singleNode}) {
		if paused.nodes[0].Rack == formatRackName(rackIndex) {
			paused.sendSignal(syscall.SIGSTOP)
		}
	}
	c.pausedRacks = append(c.pausedRacks, formatRackName(rackIndex))
	c.measurePhase(metric, func(ctx context.Context) error { return c.waitForPausedRacks(ctx, isUp) })
}

// waitForPausedRacks waits until isPending holds for none of their nodes.
func (c *controlPlane) waitForPausedRacks(ctx context.Context, isPending func(cluster.Node) bool) error {
	return c.waitForMap(ctx, func(clusterMap *cluster.Map) bool {
		return len(clusterMap.ListNodes(func(node cluster.Node) bool {
			return slices.Contains(c.pausedRacks, node.Rack) && isPending(node)
		})) == 0
	})
}

func (c *controlPlane) measureRackLoss() {
	rackIndex := (c.findLeader(metadata.RootTablet) + 1) % c.serverCount % c.rackCount
	c.pauseRack("rack-detection-s", rackIndex)
	c.measurePhase("repairs-queued-s", func(ctx context.Context) error {
		return c.waitForSummary(ctx, func(summary reporting.Summary) bool {
			return int64(summary.Repair.VolumeCount) >= c.volumeCountsByRack[rackIndex].Load()
		})
	})
	c.measureStatus("degraded-status-s")
	c.pauseRack("root-rack-detection-s", c.findLeader(metadata.RootTablet)%c.rackCount)

	// Each slot that is rebuilt raises the fault tolerance of its volume by about 1.
	sumTolerances := func(summary reporting.Summary) (sum int64) {
		for tolerance, byteCount := range summary.LogicalBytesByFaultTolerance {
			sum += int64(tolerance) * byteCount
		}
		return sum
	}
	var initialSum int64
	require.NoError(c.tb, c.waitForSummary(c.tb.Context(), func(summary reporting.Summary) bool {
		initialSum = sumTolerances(summary)
		return true
	}))
	c.runAsAdmin("repair-start-s", func(ctx context.Context, client *admin.Client) error {
		require.NoError(c.tb, c.updateSettings(ctx, client, func(settings *metadata.Settings) {
			settings.RepairDelay = 0
		}))
		require.NoError(c.tb, c.waitForPausedRacks(ctx, func(node cluster.Node) bool {
			return !node.State.NeedsRebuild()
		}))
		return c.waitForSummary(ctx, func(reporting.Summary) bool { return true })
	})
	c.measureRate("repaired-slots/s", func(summary reporting.Summary) int64 {
		return sumTolerances(summary) - initialSum
	})
	c.measureStatus("repair-status-s")
	c.reportWrongVerdicts()
}

// reportWrongVerdicts counts the storage nodes that have been marked down although they were never paused.
func (c *controlPlane) reportWrongVerdicts() {
	clusterMap, err := c.client.SyncMap(c.tb.Context())
	require.NoError(c.tb, err)
	reportMetric(c.tb, float64(len(clusterMap.ListNodes(func(node cluster.Node) bool {
		wasPaused := slices.Contains(c.pausedRacks, node.Rack) || node.Name == c.singleNode.nodes[0].Name
		return node.CapacityBytes > 0 && !wasPaused && (!isUp(node) || node.Epoch > 1)
	}))), "wrong-verdicts")
}
