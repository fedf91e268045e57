package test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
)

var (
	faultDuration  = flag.Duration("fault-duration", 20*time.Second, "minimum duration of the fault rounds; every fault kind occurs at least once")
	faultSeed      = flag.Uint64("fault-seed", 1, "seed of the fault schedule and of the traffic")
	faultPackDelay = flag.Duration("fault-pack-delay", 500*time.Millisecond, "--pack-delay of the fault runs; with a long one, the waves convert staged rows")
	faultProfiles  = flag.String("fault-profiles", "12+3,6+3", "targets of the waves of the fault runs, in turn; as many nodes fail as the weakest has parities")
)

const (
	maxFaultyNodeCount = 3
	faultRepairDelay   = 3 * time.Second
	// maxObjectCount bounds the disk use of a long run, and the duration of its rounds.
	maxObjectCount = 180
)

type faultKind string

const (
	killFault      faultKind = "kill"
	pauseFault     faultKind = "pause"
	emptyDiskFault faultKind = "empty disk"
	oldDiskFault   faultKind = "old disk"
	// mixedFault selects one of the other kinds for each node.
	mixedFault faultKind = "mixed"
	// partitionFault and linkFault select one of nodePartitions and of linkCuts.
	partitionFault faultKind = "partition"
	linkFault      faultKind = "link"
)

var nodeFaultKinds = []faultKind{killFault, pauseFault, emptyDiskFault, oldDiskFault}

func TestFaultsDuringConversionsLoseNoData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		run := startFaultRun(t, basis)
		run.startProxies()
		traffics := run.startTraffic(workload.TrafficOptions{HasVersionedKeys: true})
		readers := run.startSlowReaders()
		// The number of kinds is odd, so a long run combines each kind with both directions.
		kinds := append(slices.Clone(nodeFaultKinds), mixedFault, partitionFault, linkFault)
		run.random.Shuffle(len(kinds), func(left, right int) { kinds[left], kinds[right] = kinds[right], kinds[left] })
		var profile string
		for index, deadline := 0, time.Now().Add(*faultDuration); index < len(kinds) || time.Now().Before(deadline); index++ {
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

func TestKillingAllNodesDuringConversionsLosesNoData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		run := startFaultRun(t, basis)
		traffics := run.startTraffic(workload.TrafficOptions{HasVersionedKeys: true})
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
		cluster := startFaultCluster(t, "--parity-basis", string(basis), "--nodes", "15", "--racks", "5", "--profile", "12+3", "--repair-delay", "1h")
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
