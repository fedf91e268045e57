package test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"restripe/internal/admin/dashboard"
	"restripe/internal/admin/dashboard/dashboardtest"
)

func TestDashboardShowsOutageToleranceSpaceAndLostNodes(t *testing.T) {
	const token = "token-of-this-test"
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	source := dashboardtest.NewSource(12, 6)
	source.Status.Nodes[1].State, source.Status.Nodes[1].Reason = "lost", "failed disk"
	source.Status.Health = "outage"
	source.Status.Outages = []string{"S3 is unavailable: no gateway is up and out of maintenance"}
	source.Status.LogicalBytesByFaultTolerance = map[int]int64{0: 4 << 50, 3: 36 << 50}
	source.Status.LogicalBytesNotRackTolerant = 2 << 50
	monitor := dashboard.NewMonitor(source, time.Second)
	go monitor.PollUntilDone(t.Context())
	server := httptest.NewServer(dashboard.NewHandler(monitor, token))
	defer server.Close()

	tab := startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(server.URL + "/#token=" + token))
	tab.waitForText(`(?s)outage.*survives 0\s+4[.0]* PiB\s+survives 3\s+36[.0]* PiB\s+2[.0]* PiB not rack tolerant` +
		`.*Free space\s+45[.0]* TiB\s+of 180 TiB.*S3 is unavailable`)
	tab.runActions(chromedp.SendKeys("#filter", "down"))
	tab.waitForText(`(?s)\b0 up.*node1\s+rack1\s+new\s+lost: failed disk`)
	tab.checkLayouts("outage")
}

func TestDashboardMarksUnknownStateAndIncompleteTotals(t *testing.T) {
	const token = "token-of-this-test"
	chromiumPath := findChromium(t)
	acquireClusterSlot(t)
	source := dashboardtest.NewSource(12, 6)
	status := &source.Status
	status.Health, status.IsFaultToleranceKnown, status.MinFaultTolerance = "unknown", false, 3
	status.VolumeCount, status.StaleTabletCount, status.MissingTabletCount, status.StaleSeconds = 9, 3, 1, 90
	status.Unknowns = []string{"3 tablets did not answer in time: 1, 2, 3"}
	status.Problems = status.Unknowns
	monitor := dashboard.NewMonitor(source, time.Second)
	go monitor.PollUntilDone(t.Context())
	server := httptest.NewServer(dashboard.NewHandler(monitor, token))
	defer server.Close()

	tab := startBrowser(t, chromiumPath)
	tab.runActions(chromedp.Navigate(server.URL + "/#token=" + token))
	tab.waitForText(`(?s)unknown.*Fault tolerance\s+unknown\s+at most 3 nodes.*Data\s+40[.0]* PiB.*without 1 tablet` +
		`\s+up to 1 min 30 s old for 2 tablets.*Unknown: 3 tablets did not answer`)
	tab.checkLayouts("unknown")
	dashboardProcess{t: t, baseURL: server.URL, token: token}.waitForMetrics("/metrics", "restripe_cluster_unknown 1\n",
		"restripe_cluster_outage 0\n", "restripe_missing_tablets 1\n", "restripe_stale_seconds 90\n")
}
