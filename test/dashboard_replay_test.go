package test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
	"restripe/internal/admin/dashboard"
	"restripe/internal/admin/dashboard/dashboardtest"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
)

const (
	replayToken    = "token-of-this-test"
	replayInterval = 5 * time.Second
)

// snapshotRecorder runs the dashboard's monitor in virtual time, so every rate and age in its snapshots is exact.
type snapshotRecorder struct {
	handler   http.Handler
	snapshots [][]byte
}

// advanceTime returns after the polls of the next duration. The caller may then change the source.
func (*snapshotRecorder) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// recordSnapshot appends the response of /api/snapshot after duration.
func (recorder *snapshotRecorder) recordSnapshot(duration time.Duration) {
	recorder.advanceTime(duration)
	request, response := httptest.NewRequest(http.MethodGet, "/api/snapshot", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+replayToken)
	recorder.handler.ServeHTTP(response, request)
	recorder.snapshots = append(recorder.snapshots, response.Body.Bytes())
}

// replayBrowser shows the dashboard's page with recorded snapshots.
type replayBrowser struct {
	*browser
	snapshots [][]byte
	index     atomic.Int32
}

// startReplay records the snapshots of script, which starts after the first poll of source, and serves the first.
func startReplay(t *testing.T, source *dashboardtest.Source, script func(*snapshotRecorder)) *replayBrowser {
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	var recorder snapshotRecorder
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		monitor := dashboard.NewMonitor(source, replayInterval)
		recorder.handler = dashboard.NewHandler(monitor, replayToken)
		go monitor.PollUntilDone(ctx)
		synctest.Wait()
		script(&recorder)
	})
	tab := &replayBrowser{snapshots: recorder.snapshots}
	routes := http.NewServeMux()
	routes.Handle("/", recorder.handler)
	routes.HandleFunc("/api/snapshot", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(tab.snapshots[tab.index.Load()])
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	tab.browser = startBrowser(t, chromiumPath)
	tab.runActions(chromedp.EmulateViewport(390, 600), chromedp.Navigate(server.URL+"/#token="+replayToken))
	tab.waitForText(`Racks and nodes`)
	return tab
}

// showNextSnapshot returns once the page has replaced its sections.
func (tab *replayBrowser) showNextSnapshot() {
	evaluateScript[bool](tab.browser, `document.querySelector("#summary .card").classList.toggle("former")`)
	tab.index.Add(1)
	waitUntil(tab.t, "the page shows the next snapshot", func() bool { return tab.countElements(".former") == 0 })
}

func (tab *replayBrowser) getSectionText(id string) string {
	return evaluateScript[string](tab.browser, `document.getElementById("`+id+`").innerText`)
}

func newUsageReport(customerName string, logicalBytes int64, gap string) customeradmin.UsageReport {
	customer := &customeradmin.CustomerUsage{}
	customer.Name, customer.LogicalBytes = customerName, logicalBytes
	return customeradmin.UsageReport{Gap: gap, Customers: []*customeradmin.CustomerUsage{customer}}
}

func newWaveReport(id uint64) *waveadmin.ConversionReport {
	return &waveadmin.ConversionReport{
		WaveID: id, State: waveadmin.ConversionSuperseded, LogicalBytes: 300 * mebibyte, RemainingVolumeCount: 16,
		Targets: map[string]erasure.Profile{"old": {DataCount: 6, ParityCount: 3}}, Blocked: []reporting.BlockedVolume{},
		StartedAt: time.Unix(1, 0),
	}
}

// F823.
func TestDashboardKeepsTheLastCompleteUsage(t *testing.T) {
	const gap, usageInterval = "tablets [1 2] have not answered", 5 * replayInterval
	source := dashboardtest.NewSource(12, 6)
	source.Usage = newUsageReport("acme", 0, gap)
	tab := startReplay(t, source, func(recorder *snapshotRecorder) {
		recorder.recordSnapshot(0)
		source.Usage = newUsageReport("acme", 400*mebibyte, "")
		recorder.advanceTime(usageInterval)
		source.Usage = newUsageReport("acme", 0, gap)
		recorder.recordSnapshot(2 * usageInterval)
		source.Err = errors.New("no leader")
		recorder.advanceTime(usageInterval)
		source.Err, source.Usage = nil, newUsageReport("acme", 500*mebibyte, "")
		recorder.recordSnapshot(replayInterval)
		recorder.recordSnapshot(usageInterval - replayInterval)
	})
	require.Regexp(t, `^Usage\s+Unknown: tablets \[1 2\] have not answered$`, tab.getSectionText("usage"))
	for _, pattern := range []string{
		`(?s); 50 s old\s+These are the last complete figures: tablets \[1 2\].*acme\s+400 MiB`,
		`(?s); 1 min 20 s old\s+These are the last complete figures: no leader.*acme\s+400 MiB`,
		`(?s); 0 s old\s+Customer.*acme\s+500 MiB`,
	} {
		tab.showNextSnapshot()
		require.Regexp(t, pattern, tab.getSectionText("usage"))
	}
}

// F824.
func TestDashboardOmitsAPauseFromTheRateAndTimeLeft(t *testing.T) {
	const minimumBytes, bytesPerPoll = 200 * mebibyte, 10 * mebibyte
	source := dashboardtest.NewSource(12, 6)
	wave := *newWaveReport(1)
	wave.Minimum.NetworkBytes = minimumBytes
	tab := startReplay(t, source, func(recorder *snapshotRecorder) {
		recordPolls := func(pollCount int, state string, sentBytes int64) {
			for range pollCount {
				wave.State = state
				wave.Measured.NetworkBytes += sentBytes
				wave.ProgressFraction = float64(wave.Measured.NetworkBytes) / minimumBytes
				source.Status.Conversion = new(wave)
				recorder.advanceTime(replayInterval)
			}
			recorder.recordSnapshot(0)
		}
		recordPolls(10, waveadmin.ConversionRunning, bytesPerPoll)
		recordPolls(1, waveadmin.ConversionPaused, 0)
		recordPolls(9, waveadmin.ConversionPaused, 0)
		recordPolls(1, waveadmin.ConversionRunning, bytesPerPoll/10)
		recordPolls(1, waveadmin.ConversionRunning, bytesPerPoll)
	})
	for index, expected := range []struct{ wave, bandwidth string }{
		{`running\s+50%.*about 50 s left\s+50% of 300 MiB done, 16 volumes remaining`, "2.00 MiB/s"},
		{`paused\s+50%.*time left unknown`, "0 B/s"},
		{`paused\s+50%.*time left unknown`, "0 B/s"},
		// The wave has run for an unknown part of this interval.
		{`running\s+50%.*time left unknown`, "205 KiB/s"},
		{`running\s+55%.*about 45 s left`, "2.00 MiB/s"},
	} {
		if index > 0 {
			tab.showNextSnapshot()
		}
		require.Regexp(t, `(?s)`+expected.wave, tab.getSectionText("wave"))
		require.Regexp(t, `^Conversion bandwidth\s+`+expected.bandwidth, tab.getSectionText("charts"))
	}
}

// F825.
func TestDashboardShowsNoToleranceForUnreadableData(t *testing.T) {
	source := dashboardtest.NewSource(12, 6)
	status := &source.Status
	status.Health, status.MinFaultTolerance, status.UnavailableTabletCount = statusadmin.HealthOutage, -1, 2
	status.LogicalBytesByFaultTolerance = map[int]int64{3: status.LogicalBytes}
	status.RackLoss = &statusadmin.RackLossStatus{MinFaultTolerance: 1}
	tab := startReplay(t, source, func(recorder *snapshotRecorder) {
		recorder.recordSnapshot(0)
		status.Health, status.IsFaultToleranceKnown, status.UnavailableTabletCount = statusadmin.HealthUnknown, false, 0
		recorder.recordSnapshot(replayInterval)
	})
	require.Regexp(t, `^Fault tolerance\s+Data unreadable\s+2 metadata tablets unavailable\s+`+
		`the tolerance of the shards is unknown\s+Nodes down`, tab.getSectionText("summary"))
	tab.showNextSnapshot()
	require.Regexp(t, `^Fault tolerance\s+unknown\s+last known: some data was unreadable`, tab.getSectionText("summary"))
}

// F826.
func TestDashboardKeepsScrollPositionsAndWrapsLongNames(t *testing.T) {
	longName := strings.Repeat("n", 63)
	source := dashboardtest.NewSource(12, 6)
	source.Usage = newUsageReport(longName, 400*mebibyte, "")
	node := &source.Status.Nodes[0]
	node.Name, node.Rack, node.Cohort = longName, longName, longName
	source.Waves = []*waveadmin.ConversionReport{newWaveReport(2), newWaveReport(1)}
	source.Status.Conversion = source.Waves[0]
	tab := startReplay(t, source, func(recorder *snapshotRecorder) {
		recorder.recordSnapshot(0)
		recorder.recordSnapshot(replayInterval)
		// The gap inserts a note before the table.
		source.Usage = newUsageReport(longName, 0, "tablets [1] have not answered")
		recorder.recordSnapshot(5 * replayInterval)
	})
	require.LessOrEqual(t, evaluateScript[float64](tab.browser,
		`document.querySelector("#usage td:nth-child(2)").getBoundingClientRect().right`), 390.0,
		"the stored bytes must be visible beside a long name")
	const tables = `[...document.querySelectorAll(".table")]`
	evaluateScript[[]int](tab.browser, tables+`.map((table) => table.scrollLeft = 20)`)
	for range 2 {
		tab.showNextSnapshot()
		require.Equal(t, []int{20, 20, 20}, evaluateScript[[]int](tab.browser, tables+`.map((table) => table.scrollLeft)`))
	}
	require.Regexp(t, `(?s)^Usage.*last complete figures.*400 MiB`, tab.getSectionText("usage"))
	tab.checkLayouts("long-names")
}
