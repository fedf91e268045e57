package scale

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/control/fanout"
	"restripe/internal/control/reporting"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/tablet"
)

const (
	waveTimeout      = time.Hour
	progressInterval = 5 * time.Second
	// waveRowsPerVolume gives 2 million rows at the default of waveVolumeCount.
	waveRowsPerVolume = 20
)

var (
	waveVolumeCount  = flag.Int("wave-volumes", 100_000, "volumes of 20 rows in BenchmarkLargeWave")
	wavePhases       = flag.String("wave-phases", "split,merge", "waves of BenchmarkLargeWave")
	waveOtherCohorts = flag.Bool("wave-other-cohorts", true, "start the four idle cohorts of BenchmarkLargeWave")
	waveServerCount  = flag.Int("wave-servers", 8, "metadata servers of BenchmarkLargeWave, each with 2 tablets")
	waveCommands     = flag.Bool("wave-commands", true, "run commands during the split of BenchmarkLargeWave")
)

// BenchmarkLargeWave splits and merges the volumes of one cohort of five, under verified reads, writes and deletes, and
// times the administrator's commands meanwhile. The records of the rows are imported, and their shards are real.
func BenchmarkLargeWave(b *testing.B) {
	b.Setenv(deduplicationVariable, "1")
	w := &largeWave{site: startSite(b, siteOptions{
		clusterOptions: clusterOptions{
			rackCount: 33, storageNodesPerRack: *nodesPerRack, cohortCount: 5,
			serverCount: *waveServerCount, serverCoreCount: 2, tabletCount: 2 * *waveServerCount,
			defersOtherCohorts: true,
		},
		objectCount: 1000, requestRate: 20, volumeRowCount: waveRowsPerVolume, operationMix: "get:2,put:2,delete:1",
	})}
	w.traffic.Duration = waveTimeout
	w.rows = w.importRows(*waveVolumeCount, waveRowsPerVolume)
	if *waveOtherCohorts {
		w.measurePhase("other-cohorts-s", w.startOtherCohorts)
	}
	_, err := w.s3.LoadObjects(b.Context(), w.traffic.Objects, workload.BatchOptions{Concurrency: 32})
	require.NoError(b, err)
	w.countVolumes()
	w.measureWithClients("baseline", func(ctx context.Context) error { return clock.Sleep(ctx, 2*progressInterval) })
	for phase := range strings.SplitSeq(*wavePhases, ",") {
		profile, isKnown := map[string]erasure.Profile{"split": narrowProfile, "merge": wideProfile}[phase]
		require.True(b, isKnown, "phase %q is neither split nor merge", phase)
		w.measureWithClients(phase, func(ctx context.Context) error { return w.runWave(ctx, phase, profile) })
	}
	// The reads of most volumes then need their new parity.
	for _, rack := range w.racks[w.rackCount-3 : w.rackCount] {
		rack.killNodes()
	}
	w.measurePhase("verification-s", w.rows.verifySample)
	w.reportPeakMemory("peak-server-MiB")
}

type largeWave struct {
	*site
	rows *importedRows
}

// measureWithClients reports the latency of the clients and the CPU time of the processes during action.
func (w *largeWave) measureWithClients(phase string, action func(context.Context) error) {
	ctx, cancel := context.WithTimeout(w.tb.Context(), waveTimeout)
	defer cancel()
	defer w.rows.startOpenLoop(phase+"-row-get", 50, w.rows.verifyObject)()
	defer w.rows.startOpenLoop(phase+"-row-overwrite", 2, w.rows.overwriteObject)()
	defer w.rows.startOpenLoop(phase+"-row-delete", 5, w.rows.deleteObject)()
	report := w.runUnderTraffic(phase, func() {
		startedAt := time.Now()
		serversBefore, racksBefore := sumCounters(w.servers, phase), sumCounters(w.racks, phase)
		assert.NoError(w.tb, action(ctx), phase)
		servers, racks, seconds := sumCounters(w.servers, ""), sumCounters(w.racks, ""), time.Since(startedAt).Seconds()
		servers.addCounters(serversBefore, -1)
		racks.addCounters(racksBefore, -1)
		reportMetric(w.tb, seconds, phase+"-s")
		reportMetric(w.tb, servers[cpuCounter]/1000/seconds, phase+"-metadata-cores")
		reportMetric(w.tb, racks[cpuCounter]/1000/seconds, phase+"-storage-cores")
		reportMetric(w.tb, servers[electionCounter], phase+"-"+electionCounter)
	})
	assert.Empty(w.tb, report.RefusalPeriods, phase)
}

// sumCounters also begins a profile of the first two of processes for nextPhase, if that is not empty.
func sumCounters(processes []*process, nextPhase string) counters {
	sum := counters{}
	for index, p := range processes {
		var request counterRequest
		if *profileDirectory != "" && nextPhase != "" && index < 2 {
			request.ProfilePath = filepath.Join(*profileDirectory, fmt.Sprintf("%s-%s.pprof", nextPhase, p.nodes[0].Name))
		}
		sum.addCounters(p.readCounters(request), 1)
	}
	return sum
}

func (w *largeWave) runWave(ctx context.Context, phase string, profile erasure.Profile) error {
	w.measureCommand(ctx, phase+"-dry-run-s", func(client *admin.Client) error {
		_, err := client.PlanConversionWithBounds(ctx,
			waveadmin.ConversionRequest{Profile: profile, Cohorts: []string{formatCohortName(0)}})
		return err
	})
	started, err := w.startWave(ctx, profile)
	if err != nil {
		return err
	}
	var commands sync.WaitGroup
	defer commands.Wait()
	if profile == narrowProfile && *waveCommands {
		commands.Go(func() { w.runCommands(ctx) })
	}
	if err := w.followProgress(ctx, phase); err != nil {
		return err
	}
	report, err := w.admin.WaitForConversion(ctx, started, func(*waveadmin.ConversionReport) {})
	if err != nil {
		return err
	}
	reportMetric(w.tb, report.DurationSeconds, phase+"-wave-s")
	if report.Minimum.NetworkBytes > 0 {
		reportMetric(w.tb, float64(report.Measured.NetworkBytes)/float64(report.Minimum.NetworkBytes),
			phase+"-sent/minimum")
	}
	return nil
}

// followProgress returns once each tablet has converted its imported volumes. It reports when the tablets did, the
// states of their workers, and the slowest status.
func (w *largeWave) followProgress(ctx context.Context, phase string) error {
	// maxNewVolumeCount allows for the volumes that clients are writing.
	const maxNewVolumeCount = 4
	require.Greater(w.tb, *waveVolumeCount, 100*w.tabletCount, "a shorter wave may end before the first sample")
	startedAt, finishSeconds, workerStates := time.Now(), map[tablet.ID]float64{}, counters{}
	var statusLatencies []time.Duration
	var unansweredCount int
	hasBegun := map[tablet.ID]bool{}
	for len(finishSeconds) < w.tabletCount {
		if err := clock.Sleep(ctx, progressInterval); err != nil {
			return err
		}
		remainingCount, clusterMap := 0, w.client.GetMap()
		err := fanout.CallTablets(ctx, w.client, clusterMap, reporting.GetTabletReport,
			reporting.TabletReportRequest{MapVersion: clusterMap.Version, UsesPublishedSummary: true},
			func(report reporting.TabletReport) {
				id, volumeCount := report.Membership.Tablet, report.Summary.Conversion.VolumeCount
				remainingCount += volumeCount
				// The first summaries may precede the wave.
				hasBegun[id] = hasBegun[id] || volumeCount > maxNewVolumeCount
				if hasBegun[id] && !report.IsOutdated && volumeCount <= maxNewVolumeCount && finishSeconds[id] == 0 {
					finishSeconds[id] = time.Since(startedAt).Seconds()
				}
			})
		if err != nil {
			return err
		}
		states := counters{}
		for _, server := range w.servers {
			states.addCounters(server.readCounters(counterRequest{CountsWorkers: true}), 1)
		}
		workerStates.addCounters(states, 1)
		sentAt := time.Now()
		status, err := w.admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		statusLatencies, unansweredCount = append(statusLatencies, time.Since(sentAt)), unansweredCount+status.StaleTabletCount
		if testing.Verbose() {
			fmt.Printf("%s: %.0f s, %d volumes remain, status %.1f s with %d stale tablets, workers %v\n", phase,
				time.Since(startedAt).Seconds(), remainingCount, time.Since(sentAt).Seconds(), status.StaleTabletCount,
				states)
		}
	}
	sortedSeconds := slices.Sorted(maps.Values(finishSeconds))
	for _, percentile := range []int{50, 90, 100} {
		reportMetric(w.tb, sortedSeconds[(len(sortedSeconds)-1)*percentile/100],
			fmt.Sprintf("%s-tablets-p%d-s", phase, percentile))
	}
	for _, state := range slices.Sorted(maps.Keys(workerStates)) {
		reportMetric(w.tb, workerStates[state]/float64(len(statusLatencies)), phase+"-workers-"+state)
	}
	w.reportLatencies(phase+"-status", statusLatencies)
	reportMetric(w.tb, float64(unansweredCount), phase+"-status-stale-tablets")
	return nil
}

// measureCommand is runAsAdmin for any goroutine.
func (w *largeWave) measureCommand(ctx context.Context, metric string, action func(*admin.Client) error) {
	startedAt := time.Now()
	client, err := admin.NewClient(w.settings)
	if assert.NoError(w.tb, err) && ctx.Err() == nil {
		defer client.Close()
		assert.NoError(w.tb, action(client), metric)
		reportMetric(w.tb, time.Since(startedAt).Seconds(), metric)
	}
}

// runCommands plans the drain of a rack. It drains one node of the wave's cohort, and a rebalance refills that.
func (w *largeWave) runCommands(ctx context.Context) {
	node, ignoreProgress := cluster.NodeSelector{Names: []string{w.singleNode.nodes[0].Name}}, func(string) {}
	cohorts := []string{formatCohortName(0)}
	_ = clock.Sleep(ctx, 4*progressInterval)
	w.measureCommand(ctx, "rack-drain-plan-s", func(client *admin.Client) error {
		plan, err := client.PlanDrain(ctx, cluster.NodeSelector{Racks: []string{formatRackName(20)}}, false)
		if err != nil {
			return err
		}
		return plan.GetError()
	})
	w.measureCommand(ctx, "backup-s", func(client *admin.Client) error {
		_, err := client.BackUpMetadata(ctx, filepath.Join(w.tb.TempDir(), "backup"))
		return err
	})
	w.measureCommand(ctx, "gc-s", func(client *admin.Client) error { return client.CollectGarbage(ctx, true) })
	w.measureCommand(ctx, "drain-start-s", func(client *admin.Client) error { return client.StartDrain(ctx, node, false) })
	w.measureCommand(ctx, "drain-s", func(client *admin.Client) error {
		if err := client.WaitForDrain(ctx, node, ignoreProgress); err != nil {
			return err
		}
		_, err := client.CancelDrain(ctx, node)
		return err
	})
	w.measureCommand(ctx, "rebalance-plan-s", func(client *admin.Client) error {
		report, err := client.PlanRebalance(ctx, cohorts)
		if err == nil {
			reportMetric(w.tb, float64(report.Planned.VolumeCount), "rebalance-volumes")
		}
		return err
	})
	w.measureCommand(ctx, "rebalance-s", func(client *admin.Client) error {
		if err := client.StartRebalance(ctx, cohorts); err != nil {
			return err
		}
		return client.WaitForRebalance(ctx, cohorts, ignoreProgress)
	})
}
