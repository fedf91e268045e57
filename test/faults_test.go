package test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/shard"
)

func TestFaultsDuringConversionsLoseNoData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		run := startFaultRun(t, basis)
		run.startProxies()
		traffics := run.startTraffic(workload.TrafficOptions{HasVersionedKeys: true})
		defer run.investigateFailure(traffics)
		readers := run.startSlowReaders()
		// The number of kinds is odd, so a long run combines each kind with both directions.
		kinds := append(slices.Clone(nodeFaultKinds), mixedFault, partitionFault, linkFault)
		run.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
		var profile string
		for index, deadline := 0, time.Now().Add(*faultDuration); index < len(kinds) ||
			time.Now().Before(deadline); index++ {
			profile = run.profiles[index%len(run.profiles)].String()
			switch kind := kinds[index%len(kinds)]; kind {
			case partitionFault:
				run.runNetworkRound(index, nodePartitions[run.random.IntN(len(nodePartitions))], profile)
			case linkFault:
				run.runNetworkRound(index, linkCuts[run.random.IntN(len(linkCuts))], profile)
			default:
				run.runRound(index, kind, profile)
			}
			run.deleteExcessObjects(maxObjectCount)
		}
		run.logEvent("final checks")
		assert.Positive(t, run.interruptedWaveCount)
		run.verifySlowReaders(readers)
		run.waitUntilHealthy()
		run.convertAndWait(profile)
		if *faultPackDelay > *faultDuration {
			// The run may end before any row is due for packing.
			run.runAdminCommand("gc", "--wait")
		}
		run.assertDataHasMoved()
		for _, traffic := range traffics {
			run.verifyTraffic(traffic)
		}
		run.logSlowRequests(traffics[1:])
		run.verifyObjects(run.objects)

		// The parity that the interrupted conversions and repairs left must decode.
		run.waitUntilHealthy()
		status := run.getStatus()
		require.Equal(t, status.Cohorts[0].Profile.ParityCount, status.MinFaultTolerance)
		for _, tablet := range status.Tablets {
			require.GreaterOrEqual(t, tablet.CurrentVoterCount, 8, "tablet %d", tablet.ID)
		}
		run.killFullestNodes(status.MinFaultTolerance)
		run.verifyObjects(run.objects)
		for _, traffic := range traffics {
			require.NoError(t, traffic.VerifyHistory(t.Context()))
		}
	})
}

// The other fault runs pack a small row after -fault-pack-delay, so their waves rarely convert one.
func TestFaultsDuringConversionsLoseNoStagedRow(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--chunk-size", "256KiB", "--tablets", "1",
			"--volume-size", "24MiB", "--pack-delay", "1h", "--repair-delay", faultRepairDelay.String(),
			"--conversion-cap", "0.5%")
		run := newFaultRun(cluster, basis, slices.Repeat([]int64{5000, 300 * kibibyte, mebibyte}, 8))
		traffics := run.startTraffic(workload.TrafficOptions{
			RequestInterval: 100 * time.Millisecond, MaxObjectSize: 256 * kibibyte,
		})
		defer run.investigateFailure(traffics)
		for index, profile := range []string{"12+3", "6+3"} {
			run.runRound(index, mixedFault, profile)
			run.convertAndWait(profile)
			for _, object := range run.objects[:3] {
				row := run.locateObject(object.Key).Rows[0]
				require.Equal(t, profile, row.Profile, object.Key)
				require.NotContains(t, row.Volume, shard.PackedSuffix, object.Key)
			}
		}
		assert.Positive(t, run.interruptedWaveCount)
		for _, traffic := range traffics {
			run.verifyTraffic(traffic)
		}
		run.waitUntilHealthy()
		run.killFullestNodes(maxFaultyNodeCount)
		run.verifyObjects(run.objects)
	})
}

func TestKillingAllNodesDuringConversionsLosesNoData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		run := startFaultRun(t, basis)
		traffics := run.startTraffic(workload.TrafficOptions{HasVersionedKeys: true})
		defer run.investigateFailure(traffics)
		nodes := run.readManifest().Nodes
		for index, target := range run.profiles {
			profile := target.String()
			// The cold start has to elect leaders although faultyNodeCount nodes return with old or empty directories.
			staleNodes, backupDirectory := run.selectNodes(0), t.TempDir()
			oldDiskNodes := staleNodes[:run.faultyNodeCount-2*(index%2)]
			run.copyNodeDirectories(oldDiskNodes, backupDirectory)
			run.addObjects(run.client, fmt.Sprintf("before/%d/", index))
			run.runConversion(profile)
			time.Sleep(time.Duration(run.random.Int64N(int64(400 * time.Millisecond))))
			require.NoError(t, run.control.KillNodes(listNodeNames(nodes)...))
			run.revertNodeDirectories(staleNodes, oldDiskNodes, backupDirectory)
			run.restartNodes(listNodeNames(nodes))
			run.convertAndWait(profile)
		}
		for _, traffic := range traffics {
			require.NoError(t, traffic.VerifyHistory(t.Context()))
		}
		run.waitUntilHealthy()
		run.killFullestNodes(run.profiles[len(run.profiles)-1].ParityCount)
		run.verifyObjects(run.objects)
	})
}

func TestHealthyClusterHasRepairedOldDisks(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		// Every volume has a slot on each of the 15 nodes.
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5",
			"--profile", "12+3", "--repair-delay", "1h")
		run := &faultRun{testCluster: cluster, control: cluster.openProcessControl()}
		nodes, backupDirectory := cluster.readManifest().Nodes, t.TempDir()
		oldDiskNodes, otherNodes := nodes[3:6], nodes[6:9]
		run.addObjects(run.client, "before/")
		run.copyNodeDirectories(oldDiskNodes, backupDirectory)
		run.addObjects(run.client, "after/")
		require.NoError(t, run.control.KillNodes(listNodeNames(oldDiskNodes)...))
		run.revertNodeDirectories(oldDiskNodes, oldDiskNodes, backupDirectory)

		// No read precedes the second fault, so only the audit can find the missing rows.
		run.restartNodes(listNodeNames(oldDiskNodes))
		require.NoError(t, run.control.KillNodes(listNodeNames(otherNodes)...))
		run.verifyObjects(run.objects)
	})
}

// minTransfersPerRound keeps a round from passing while no key moves.
const minTransfersPerRound = 5

func TestFaultsDuringTransfersLoseNoData(t *testing.T) {
	cluster := startFaultCluster(t, "--range-split-objects", "100", "--tablets", "4",
		"--chunk-size", "256KiB", "--volume-size", "24MiB", "--garbage-delay", "1s",
		"--pack-delay", faultPackDelay.String(),
		"--repair-delay", faultRepairDelay.String(), "--conversion-cap", "0.5%")
	sizes := append(slices.Repeat([]int64{7*mebibyte + 1, 300 * kibibyte}, 6), slices.Repeat([]int64{5000}, 150)...)
	run := newFaultRun(cluster, erasure.Nested, sizes)
	shuffler := rangestest.StartShuffler(t, cluster.newClusterClient(), *faultSeed)
	traffics := run.startTraffic(workload.TrafficOptions{HasVersionedKeys: true})
	defer run.investigateFailure(traffics)
	for round, kind := range []faultKind{killFault, pauseFault, killFault} {
		expectedCount := shuffler.CountTransfers() + minTransfersPerRound
		// Every third index selects the leaders.
		run.runRound(3*round, kind, []string{"12+3", "6+3"}[round%2])
		waitUntil(t, "keys move", func() bool { return shuffler.CountTransfers() >= expectedCount })
	}
	run.logEvent("final checks after %d transfers", shuffler.CountTransfers())
	for _, traffic := range traffics {
		run.verifyTraffic(traffic)
	}
	run.logSlowRequests(traffics[1:])
	run.waitUntilHealthy()
	run.assertDataHasMoved()
	run.runAdminCommand("gc", "--wait")
	run.killDataNodes()
	run.verifyObjects(run.objects)
	for _, traffic := range traffics {
		require.NoError(t, traffic.VerifyHistory(t.Context()))
	}
}

// killLeaders kills the leaders of all tablets, the root included, and restarts them once others lead.
func (cluster *testCluster) killLeaders() {
	var leaders []string
	waitUntil(cluster.t, "every tablet has a leader", func() bool {
		leaders = nil
		for _, tablet := range cluster.getStatus().Tablets {
			leaders = append(leaders, tablet.Leader)
		}
		return !slices.Contains(leaders, "")
	})
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes(leaders...))
	waitUntil(cluster.t, "other nodes lead", func() bool {
		return !slices.ContainsFunc(cluster.getStatus().Tablets, func(tablet statusadmin.TabletStatus) bool {
			return tablet.Leader == "" || slices.Contains(leaders, tablet.Leader)
		})
	})
	cluster.restartNodes(leaders)
}

func TestWaveStateAndDeletesSurviveFailover(t *testing.T) {
	// The cap is 1.25 MB/s per node, so the split takes over 7 s and is still running at the pause and the
	// cancellation.
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "1",
		"--conversion-cap", "0.1%", "--repair-delay", "1h")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 40))
	deletedObjects, keptObjects := objects[:38], objects[38:]
	sumShardBytes := func() int64 { return sumAllocatedBytes(listShardFiles(t, cluster.readManifest().Nodes...)) }

	cluster.startSplit()
	cluster.runAdminCommand("convert", "pause")
	waveID := cluster.getConversion().WaveID
	cluster.killLeaders()
	paused := cluster.getConversion()
	require.Equal(t, waveadmin.ConversionPaused, paused.State)
	require.Equal(t, waveID, paused.WaveID)
	status := cluster.getStatus()
	require.Positive(t, status.LogicalBytesOffPolicy)
	require.Equal(t, status.LogicalBytesByProfile["12+3"], status.LogicalBytesOffPolicy)

	cluster.runAdminCommand("convert", "cancel")
	cluster.killLeaders()
	require.Equal(t, waveadmin.ConversionCancelled, cluster.getConversion().State)

	// The cancelled wave must not block the next, which has built parity for rows that are then deleted.
	cluster.startSplit()
	require.NoError(t, cluster.client.DeleteObjects(t.Context(), deletedObjects))
	cluster.runAdminCommand("gc", "--no-pack")
	cluster.killLeaders()
	cluster.convertAndWait("6+3")
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	require.Zero(t, cluster.getStatus().LogicalBytesOffPolicy)
	assertInRange(t, "bytes in shard directories", sumShardBytes(), sumSizes(keptObjects)*3/2,
		sumSizes(keptObjects)*8/5)
	for index := range deletedObjects {
		require.ErrorContains(t, cluster.client.VerifyObjects(t.Context(), deletedObjects[index:index+1]),
			"the response has version 0")
	}
	cluster.killDataNodes()
	cluster.verifyObjects(keptObjects)
}

func TestMergeOnTooFewNodesIsRefused(t *testing.T) {
	cluster := startFaultCluster(t, "--nodes", "9", "--racks", "3")
	objects := cluster.putObjects("before/", []int64{mebibyte})
	_, stderr, err := captureOutput(cluster.newAdminCommand("convert", "--to", "12+3", "--all", "--wait"))
	require.Error(t, err)
	require.Contains(t, stderr, "12+3 needs 15")
	cluster.verifyObjects(append(objects, cluster.putObjects("after/", []int64{mebibyte})...))
	require.Equal(t, 9, cluster.countRunningNodes())
}

// collectRepairTraffic returns the repair counters of each node except skippedName.
func (cluster *testCluster) collectRepairTraffic(skippedName string) (traffics []volumemeta.Traffic) {
	manifest := cluster.readManifest()
	settings, err := config.LoadAdmin(manifest.AdminConfig)
	require.NoError(cluster.t, err)
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	require.NoError(cluster.t, err)
	client := rpc.NewClient(credentials, &rpc.Meter{})
	defer client.Close()
	for _, node := range manifest.Nodes {
		if node.Name != skippedName {
			reply, err := liveness.ProbeNode.Call(cluster.t.Context(), client, topology.Peer{Address: node.Address},
				liveness.ProbeRequest{})
			require.NoError(cluster.t, err)
			traffics = append(traffics, reply.Traffic.Repair)
		}
	}
	return traffics
}

func TestRepairOfSmallObjectsStreamsRangesFromManyNodes(t *testing.T) {
	// Every volume has a slot on each of the 15 nodes, and every object is one block in each slot, as in the first
	// release.
	cluster := startFaultCluster(t, "--nodes", "15", "--racks", "5", "--profile", "12+3", "--tablets", "1",
		"--repair-delay", "1h", "--staging-chunk-size", "4KiB")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{48 * kibibyte}, 600))
	node := cluster.readManifest().Nodes[7]
	require.NoError(t, cluster.openProcessControl().KillNodes(node.Name))
	require.NoError(t, os.RemoveAll(node.Directory))
	cluster.restartNodes([]string{node.Name})

	var totalBytes, maxNodeBytes int64
	for _, traffic := range cluster.collectRepairTraffic(node.Name) {
		totalBytes, maxNodeBytes = totalBytes+traffic.NetworkBytes, max(maxNodeBytes, traffic.NetworkBytes)
	}
	// Each lost block takes 12 others. With one call per object and source, the headers would exceed the bound.
	assertInRange(t, "bytes sent by all sources", totalBytes, sumSizes(objects), sumSizes(objects)*102/100)
	assertInRange(t, "bytes sent by one source", maxNodeBytes, 0, totalBytes/10)
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}

func TestTooFewNodesGiveServiceUnavailable(t *testing.T) {
	t.Parallel()
	// 8 nodes keep every tablet's quorum but cannot hold a stripe. 3 nodes have no quorum.
	for name, liveNodeCount := range map[string]int{"no stripe": 8, "no quorum": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := startFaultCluster(t, "--nodes", "9", "--racks", "3", "--repair-delay", "1h")
			objects := cluster.putObjects("objects/", []int64{3 * mebibyte})
			killedNodes := listNodeNames(cluster.readManifest().Nodes[liveNodeCount:])
			require.NoError(t, cluster.openProcessControl().KillNodes(killedNodes...))
			requireRefusal := func(operation string, sendRequest func() error) {
				startTime := time.Now()
				err := sendRequest()
				t.Logf("%s failed after %s: %v", operation, time.Since(startTime), err)
				require.Equal(t, 503, getStatusCode(err))
				require.Less(t, time.Since(startTime), refusalTimeout)
			}
			requireRefusal("PUT", func() error {
				// A staged row needs only its own 4 nodes until the killed node counts as down. This row needs all 9.
				return cluster.client.PutObjects(t.Context(), workload.NewObjects("refused/", []int64{3 * mebibyte}))
			})
			waitUntil(t, "a staged row is refused too", func() bool {
				return getStatusCode(cluster.client.PutObjects(t.Context(),
					workload.NewObjects("staged/", []int64{100 * kibibyte}))) == 503
			})
			if liveNodeCount >= 6 {
				cluster.verifyObjects(objects)
			} else {
				requireRefusal("GET", func() error { return cluster.client.VerifyObjects(t.Context(), objects) })
			}
			cluster.restartNodes(killedNodes)
			cluster.verifyObjects(append(objects, cluster.putObjects("accepted/", []int64{100 * kibibyte})...))
		})
	}
}
