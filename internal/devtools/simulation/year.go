package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"restripe/internal/admin/waveadmin"
	"restripe/internal/base/clock"
	"restripe/internal/base/qos"
	"restripe/internal/base/timewindow"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/advice"
	"restripe/internal/control/durability"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata"
)

const (
	// shutdownDuration exceeds the time in which a node exits.
	shutdownDuration = time.Minute
	reviewTimeout    = 10 * time.Minute
	// importedDiskCount disks have one failure a day per 1% of annual failure rate.
	importedDiskCount = 36_500
	importedDayCount  = 90
)

// yearRun runs a YearScript. An idle node is as slow to simulate as a busy one, so the cluster runs only for one review
// a month, and is stopped while the rest of the month passes.
type yearRun struct {
	*simulatedCluster
	script   YearScript
	window   timewindow.Window
	random   *rand.Rand
	progress io.Writer
	// running holds the nodes that the next start includes, and cohortNodes those of each cohort that have not failed.
	running     []*node
	cohortNodes map[string][]*node
	objects     []workload.Object
	report      YearReport
}

// RunYear is Run for a YearScript. It writes a line per month to progress.
func RunYear(script YearScript, directory string, progress io.Writer) (*YearReport, error) {
	window, err := timewindow.ParseWindow(script.Window)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	scenario := script.getScenario()
	world := newWorld(time.Duration(1000*scenario.LatencyMicroseconds), scenario.SegmentBytes)
	run := &yearRun{
		simulatedCluster: &simulatedCluster{scenario: scenario, world: world, failRun: cancel},
		script:           script, window: window, random: rand.New(rand.NewPCG(scenario.Seed, 0)), progress: progress,
		cohortNodes: map[string][]*node{},
	}
	err = run.runMonths(ctx, directory)
	return &run.report, errors.Join(err, context.Cause(ctx))
}

func (run *yearRun) runMonths(ctx context.Context, directory string) error {
	if err := run.createCluster(ctx, directory); err != nil {
		return fmt.Errorf("create the cluster: %w", err)
	}
	startTime := time.Now()
	for _, month := range run.script.Months {
		run.stopCluster()
		run.sleepUntilReview(startTime.AddDate(0, month, 1))
		reviewCtx, cancel := context.WithTimeout(ctx, reviewTimeout)
		err := run.runReview(reviewCtx, month)
		cancel()
		if err != nil {
			return fmt.Errorf("month %d: %w", month, err)
		}
		run.report.Months[len(run.report.Months)-1].writeLine(run.progress)
	}
	history, err := run.admin.ListConversions(ctx, 0)
	counters := run.sumStorageCounters()
	run.report.Waves = history.Waves
	run.report.ConversionNetworkBytes = counters.Traffic[qos.ClassConversion].ByteCount
	run.report.RepairNetworkBytes = counters.Traffic[qos.ClassRepair].ByteCount
	run.report.BackgroundDiskBytes = counters.BackgroundDiskBytes
	return err
}

// createCluster adds the machines of all cohorts, and starts only the metadata servers and the gateway.
func (run *yearRun) createCluster(ctx context.Context, directory string) error {
	if err := run.startCluster(ctx, directory); err != nil {
		return err
	}
	run.running = slices.Clone(run.nodes)
	machineCount := len(run.script.Cohorts) * run.script.NodesPerCohort
	run.storageMachines = run.addMachines(config.RoleStorage, machineCount, 1, run.scenario.StorageMachine, directory)
	for index, member := range run.listNodes(config.RoleStorage) {
		cohort := run.script.Cohorts[index/run.script.NodesPerCohort].Name
		member.settings.Cohort, member.settings.Seeds = cohort, run.nodes[0].settings.Seeds
		if err := config.IssueCredentials(directory, []config.Server{member.settings}); err != nil {
			return err
		}
		run.cohortNodes[cohort] = append(run.cohortNodes[cohort], member)
	}
	run.world.runLocked(func() { run.world.isCharging = true })
	_, err := run.admin.ChangeSettings(ctx, func(settings *metadata.Settings) error {
		settings.ConversionWindow, settings.Advice.IsAutomatic = run.window, run.script.AppliesAdvice
		return nil
	})
	return err
}

// stopCluster leaves no timer running, so that virtual time can pass at no cost.
func (run *yearRun) stopCluster() {
	run.admin.Close()
	run.mapClient.RPC.Close()
	for _, client := range run.clients {
		client.Close()
	}
	run.clients = nil
	run.cancelNodes(run.running)
	time.Sleep(shutdownDuration)
}

func (run *yearRun) cancelNodes(nodes []*node) {
	run.world.runLocked(func() {
		for _, member := range nodes {
			member.cancel()
		}
	})
}

// stopNodes keeps nodes from starting again.
func (run *yearRun) stopNodes(nodes []*node) {
	run.cancelNodes(nodes)
	run.running = slices.DeleteFunc(run.running, func(member *node) bool { return slices.Contains(nodes, member) })
}

// sleepUntilReview returns LeadSeconds before the first opening of the window after earliest.
func (run *yearRun) sleepUntilReview(earliest time.Time) {
	opening := earliest
	if !run.window.IsZero() {
		for opening = run.window.GetNextChange(earliest); !run.window.IsOpen(opening); {
			opening = run.window.GetNextChange(opening)
		}
	}
	time.Sleep(time.Until(opening) - convertSeconds(run.script.LeadSeconds))
}

func (run *yearRun) runReview(ctx context.Context, month int) error {
	result := MonthReport{Month: month, Time: time.Now().UTC()}
	if err := run.restartCluster(ctx, month); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	if err := run.replaceObjects(ctx, month); err != nil {
		return fmt.Errorf("write and delete objects: %w", err)
	}
	if month == run.script.FourthParityMonth && run.script.AppliesAdvice {
		result.Events = append(result.Events, "fourth parity slot")
		if _, err := run.admin.ChangeSettings(ctx, func(settings *metadata.Settings) error {
			settings.Code.ParitySlots = 4
			return nil
		}); err != nil {
			return err
		}
	}
	if err := run.importFailureRates(ctx, month); err != nil {
		return fmt.Errorf("import the failure rates: %w", err)
	}
	if err := run.waitForAdvice(ctx); err != nil {
		return fmt.Errorf("wait for the advised waves: %w", err)
	}
	for _, cohort := range run.script.Cohorts {
		if err := run.runCohortEvents(ctx, cohort, &result); err != nil {
			return fmt.Errorf("cohort %s: %w", cohort.Name, err)
		}
	}
	return run.finishReview(ctx, result)
}

// restartCluster includes the cohorts that join in month.
func (run *yearRun) restartCluster(ctx context.Context, month int) error {
	for _, cohort := range run.script.Cohorts {
		if cohort.FirstMonth == month {
			run.running = append(run.running, run.cohortNodes[cohort.Name]...)
		}
	}
	var names []string
	for _, member := range run.running {
		run.startNode(member)
		names = append(names, member.settings.Name)
	}
	settings := run.nodes[0].settings.Admin
	settings.CredentialsFile = config.GetCredentialsPath(filepath.Dir(settings.CredentialsFile), config.AdminName)
	if err := run.createClients(run.world.machines["operator"].newProcess(), settings); err != nil {
		return err
	}
	if err := run.admin.WaitUntilReady(ctx, names); err != nil {
		return err
	}
	return run.admin.WaitUntilHealthy(ctx)
}

// replaceObjects writes the data of a month, or the initial data, and deletes a quarter as many of the earlier objects.
func (run *yearRun) replaceObjects(ctx context.Context, month int) error {
	rowCount, rowBytes := run.script.MonthlyRowCount, run.scenario.ChunkBytes*int64(wideProfile.DataCount)
	if len(run.objects) == 0 {
		rowCount = run.script.InitialRowCount
	}
	run.random.Shuffle(len(run.objects), func(a, b int) {
		run.objects[a], run.objects[b] = run.objects[b], run.objects[a]
	})
	deletedCount := min(len(run.objects), rowCount/4)
	if err := run.clients[0].DeleteObjects(ctx, run.objects[:deletedCount]); err != nil {
		return err
	}
	sizes := append(slices.Repeat([]int64{rowBytes}, rowCount), 1, 5000, run.scenario.ChunkBytes/2)
	added := workload.NewObjects(fmt.Sprintf("month%d/", month), sizes)
	run.objects = append(run.objects[deletedCount:], added...)
	return run.clients[0].PutObjects(ctx, added)
}

// importFailureRates imports the latest importedDayCount days of each cohort's drive model.
func (run *yearRun) importFailureRates(ctx context.Context, month int) error {
	request := advice.ImportRequest{Cohorts: map[string]advice.ModelHistories{}, ShouldReplace: true}
	today := durability.GetDay(time.Now())
	for _, cohort := range run.script.Cohorts {
		if !cohort.isInService(month) {
			continue
		}
		history, expectedCount := durability.History{}, 0.0
		for age := range importedDayCount {
			earlierCount := int(expectedCount)
			expectedCount += cohort.getFailurePercent(float64(month) - float64(age)/30)
			history[today-durability.Day(age)] = durability.Sample{
				DiskDays: importedDiskCount, FailureCount: int(expectedCount) - earlierCount,
			}
		}
		request.Cohorts[cohort.Name] = advice.ModelHistories{cohort.Name: history}
	}
	return run.admin.ImportHistories(ctx, request)
}

// waitForAdvice returns when every cohort has its recommended profile, which only the cluster itself can bring about.
// It counts the bytes that conversions send or convert while the window is closed.
func (run *yearRun) waitForAdvice(ctx context.Context) error {
	startBytes, hasWaited := run.sumStorageCounters().Traffic[qos.ClassConversion].ByteCount, false
	for run.script.AppliesAdvice {
		cohorts, cohortErr := run.admin.ListCohorts(ctx, nil)
		status, statusErr := run.admin.GetStatus(ctx)
		if err := cmp.Or(cohortErr, statusErr); err != nil {
			return err
		}
		isActive := status.Conversion != nil && status.Conversion.State != waveadmin.ConversionFinished
		if sentBytes := run.sumStorageCounters().Traffic[qos.ClassConversion].ByteCount; isActive &&
			!run.window.IsOpen(time.Now()) {
			run.report.BytesOutsideWindow += sentBytes - startBytes + status.Conversion.ConvertedBytes
			startBytes, hasWaited = sentBytes, true
		}
		isAdvised := slices.ContainsFunc(cohorts, func(cohort waveadmin.Cohort) bool {
			_, isChange := cohort.GetWaveRequest()
			return isChange
		})
		if !isActive && !isAdvised {
			break
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w; the latest wave is %+v", err, status.Conversion)
		}
	}
	if hasWaited {
		run.report.WindowWaitCount++
	}
	return nil
}

func (run *yearRun) runCohortEvents(ctx context.Context, cohort CohortScript, result *MonthReport) error {
	if slices.Contains(cohort.FailureMonths, result.Month) {
		nodes := run.cohortNodes[cohort.Name]
		index := run.random.IntN(len(nodes))
		result.Events = append(result.Events, "a disk of "+cohort.Name+" fails")
		run.cohortNodes[cohort.Name] = slices.Delete(slices.Clone(nodes), index, index+1)
		if err := run.failNode(ctx, nodes[index]); err != nil {
			return err
		}
	}
	if cohort.LastMonth != result.Month {
		return nil
	}
	result.Events = append(result.Events, cohort.Name+" retires")
	selector := cluster.NodeSelector{Cohorts: []string{cohort.Name}}
	if err := run.admin.StartDrain(ctx, selector, true); err != nil {
		return err
	}
	if err := run.admin.WaitForDrain(ctx, selector, func(string) {}); err != nil {
		return err
	}
	return run.removeNodes(ctx, run.cohortNodes[cohort.Name], selector)
}

// failNode stops failed for good, and removes it once the cluster has rebuilt its shards unasked.
func (run *yearRun) failNode(ctx context.Context, failed *node) error {
	run.stopNodes([]*node{failed})
	selector := cluster.NodeSelector{Names: []string{failed.settings.Name}}
	for {
		report, err := run.admin.ListNodes(ctx, selector)
		if err != nil {
			return err
		}
		if entry := report.Nodes[0]; entry.State == cluster.NodeLost.String() && entry.IsEmpty() {
			return run.removeNodes(ctx, nil, selector)
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("wait for the repair of node %s: %w", failed.settings.Name, err)
		}
	}
}

// removeNodes stops nodes first, because a removed node that is running exits with an error.
func (run *yearRun) removeNodes(ctx context.Context, nodes []*node, selector cluster.NodeSelector) error {
	run.stopNodes(nodes)
	return run.admin.RemoveNodes(ctx, selector, false, true)
}

// finishReview frees the deleted objects, reads all others back, and records the space.
func (run *yearRun) finishReview(ctx context.Context, result MonthReport) error {
	if err := run.waitForPolicies(ctx); err != nil {
		return err
	}
	if err := run.admin.CollectGarbage(ctx, true); err != nil {
		return fmt.Errorf("collect garbage: %w", err)
	}
	if err := run.admin.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	if err := run.clients[0].VerifyObjects(ctx, run.objects); err != nil {
		return fmt.Errorf("read all objects back: %w", err)
	}
	run.report.VerifiedObjectCount += len(run.objects)
	status, statusErr := run.admin.GetStatus(ctx)
	cohorts, cohortErr := run.admin.ListCohorts(ctx, nil)
	if err := cmp.Or(statusErr, cohortErr); err != nil {
		return err
	}
	result.setState(status, cohorts)
	run.report.Months = append(run.report.Months, result)
	return nil
}

// waitForPolicies waits for the conversions of volumes that have moved to another cohort.
func (run *yearRun) waitForPolicies(ctx context.Context) error {
	for {
		status, err := run.admin.GetStatus(ctx)
		if err != nil || status.LogicalBytesOffPolicy == 0 {
			return err
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w; %d bytes are off policy", err, status.LogicalBytesOffPolicy)
		}
	}
}
