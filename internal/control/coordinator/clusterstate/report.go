// Package clusterstate collects the state of all nodes and tablets for administrators.
//
// GetReport is exact or fails. GetStatusReport answers within a bound, and names the tablets whose figures are stale.
package clusterstate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/control/coordinator/sweep"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/leaderterm"
)

const (
	// reportConcurrency exceeds the tablet count of a site, so that late tablets do not keep others from being asked.
	reportConcurrency = 1024
	// maxExactReportSize is the largest product of the node count and the tablet count for which every report is exact.
	maxExactReportSize = 2048
	// boundedReportTimeout covers the election of a tablet's leader, and leaves the rest of 2 seconds to the client's
	// connection and its copy of the map. Only a report with a late tablet takes that long.
	boundedReportTimeout = 1400 * time.Millisecond
	// lastProbeTimeout is the part of boundedReportTimeout that two rounds of probes leave.
	lastProbeTimeout = boundedReportTimeout - 2*liveness.RoundTimeout
	// maxPassWait is the part of boundedReportTimeout in which a leader may replace an outdated summary.
	maxPassWait = 700 * time.Millisecond
	// repeatInterval separates two requests to a tablet whose answer has left something unknown.
	repeatInterval = 100 * time.Millisecond
	// exactStatusTimeout exceeds the time after which the router finds that a tablet has no quorum.
	exactStatusTimeout = 10 * time.Second
	// totalsCheckInterval bounds the age of the last known totals while nobody asks for the status.
	totalsCheckInterval = 10 * time.Second
	totalsTimeout       = 30 * time.Second
)

// Methods of the root tablet that describe the cluster. Their request is the maxAge of monitor.RunNodeCheck.
const (
	// GetReport also asks all tablets. Unlike a new client, the coordinator knows their leaders and has connections to
	// them. It is exact, and fails if any tablet is unavailable.
	GetReport tablet.Method[time.Duration, Report] = "coordinator.GetReport"
)

// GetStatusReport is GetReport for display, and no basis for a decision. It has the last known totals of the tablets
// that are unavailable or late. A large cluster answers from published summaries within boundedReportTimeout.
const GetStatusReport tablet.Method[time.Duration, Report] = "coordinator.GetStatusReport"

// Report is the state of the nodes and tablets. Summary can overstate the redundancy only if the report
// has an unresponsive or restarted node, or a stale tablet.
type Report struct {
	// MapVersion is that of the map under which the tablets answered.
	MapVersion        uint64
	UnresponsiveNodes []topology.NodeID
	// RestartedNodes have answered with a new epoch that the map does not have yet.
	RestartedNodes []topology.NodeID
	// Summary lacks the volumes of StaleTablets. Totals has their last known figures, and the current ones of the
	// others.
	Summary reporting.Summary
	Totals  Totals
	// StaleTablets are in the order of their IDs.
	StaleTablets []StaleTablet
	// TabletFailures holds the error of each unanswered tablet that is unavailable, and not just late.
	// An entry for the root means that storage nodes refuse its lineage.
	TabletFailures map[tablet.ID]string
	// Memberships are in the order of the tablet IDs, and lack the tablets that are unanswered or not ready.
	Memberships []replicaset.Membership
	// SweepFailures holds the error of each node whose latest sweep has failed.
	SweepFailures map[topology.NodeID]string
	// ClockSkews holds how far each wall clock is ahead of the cluster time, unless the difference is within
	// clock.MaxSkew.
	ClockSkews map[topology.NodeID]time.Duration
	// Disks holds each ProbeReply.Disk that is not zero.
	Disks map[topology.NodeID]liveness.DiskReport
	// CertificateFailures holds each ProbeReply.CertificateFailure that is not empty.
	CertificateFailures map[topology.NodeID]string
	// IssuerFailures holds the CertificateFailure of each reply with HasValidLeaf.
	IssuerFailures map[topology.NodeID]string `cbor:",omitempty"`
	// MasterKeyFailures holds each ProbeReply.MasterKeyFailure that is not empty.
	MasterKeyFailures map[topology.NodeID]string
	// LockedGateways holds the MasterKeyFailure of each reply with IsLocked.
	LockedGateways map[topology.NodeID]string `cbor:",omitempty"`
}

// IsServingGateway reports whether node is a gateway that is up, and that neither clients reject nor rejects them.
func (report *Report) IsServingGateway(node cluster.Node) bool {
	hasValidLeaf := report.CertificateFailures[node.ID] == "" || report.IssuerFailures[node.ID] != ""
	return node.State == cluster.NodeUp && node.HasRole(config.RoleGateway) && hasValidLeaf &&
		report.LockedGateways[node.ID] == ""
}

// StaleTablet is an object tablet whose current figures are unknown.
type StaleTablet struct {
	ID tablet.ID
	// HasAnswered means that its leader has answered, with reporting.TabletReport.IsOutdated.
	HasAnswered bool
	// Age is that of its figures in Report.Totals. IsMissing means that none are known.
	Age       time.Duration
	IsMissing bool
}

// Reporter describes the cluster during one term.
type Reporter struct {
	root    mapstore.Root
	monitor *liveness.Monitor
	sweeper *sweep.Scheduler
	ledger  *rootlineage.Ledger
	totals  *totalsCache
}

// NewReporter returns the reporter of root's term.
func NewReporter(
	root mapstore.Root, monitor *liveness.Monitor, sweeps *sweep.Scheduler, ledger *rootlineage.Ledger,
) *Reporter {
	return &Reporter{root: root, monitor: monitor, sweeper: sweeps, ledger: ledger, totals: newTotalsCache(root.Leader)}
}

// RegisterHandlers makes host serve GetReport and GetStatusReport.
func RegisterHandlers(host *tablet.Host, lookup leaderterm.Lookup[Reporter]) {
	leaderterm.Handle(lookup, host, GetReport, (*Reporter).CollectReport)
	leaderterm.Handle(lookup, host, GetStatusReport, (*Reporter).getStatusReport)
}

// ListTasks returns the periodic work of the reporter.
func (r *Reporter) ListTasks() []mapstore.Task {
	return []mapstore.Task{
		{Description: "collect the tablets' totals", Interval: totalsCheckInterval, Run: r.collectTotals},
		{Description: "store the tablets' totals", Interval: totalsStoreInterval, Run: r.totals.storeTotals},
	}
}

// CollectReport serves GetReport.
func (r *Reporter) CollectReport(ctx context.Context, maxAge time.Duration) (Report, error) {
	return r.getExactReport(ctx, maxAge, false)
}

func (r *Reporter) getStatusReport(ctx context.Context, maxAge time.Duration) (Report, error) {
	deadline := time.Now().Add(boundedReportTimeout)
	if !needsBoundedReport(r.root.Client.GetMap()) {
		return r.getExactReport(ctx, maxAge, true)
	}
	return r.getBoundedReport(ctx, deadline, maxAge)
}

// needsBoundedReport is true if the slowest node or leader is likely to delay an exact report.
func needsBoundedReport(clusterMap *cluster.Map) bool {
	return liveness.HasDelegates(clusterMap) &&
		len(clusterMap.Nodes)*clusterMap.Settings.TabletCount > maxExactReportSize
}

// getExactReport records the verdicts of a fresh round, and then has each tablet refresh its index under the resulting
// map. With mayOmitTablets, an unavailable or late tablet is no error.
func (r *Reporter) getExactReport(ctx context.Context, maxAge time.Duration, mayOmitTablets bool) (Report, error) {
	check, err := r.monitor.RunNodeCheck(ctx, maxAge)
	if err != nil {
		return Report{}, err
	}
	clusterMap := check.Map
	tabletCtx := ctx
	if mayOmitTablets {
		var cancel context.CancelFunc
		tabletCtx, cancel = context.WithTimeout(ctx, exactStatusTimeout)
		defer cancel()
	}
	report, err := r.collectTabletReports(tabletCtx, clusterMap, collectionMode{mayOmitTablets: mayOmitTablets})
	report.UnresponsiveNodes, report.RestartedNodes = check.Unresponsive, check.Restarted
	r.monitor.ConfirmCurrentMembers(ctx, clusterMap, report.Memberships, report.UnresponsiveNodes, check.Since)
	return report, cmp.Or(err, r.addLineageRefusals(ctx, clusterMap, &report))
}

// getBoundedReport probes the nodes while it collects the published summaries, and omits the tablets that have not
// answered by deadline. It records no verdict, so it lists each node that contradicts the map.
func (r *Reporter) getBoundedReport(ctx context.Context, deadline time.Time, maxAge time.Duration) (Report, error) {
	// The periodic rounds spare a caller that polls nearly all probes.
	since := time.Now().Add(-min(maxAge, liveness.ProbeTimeout))
	clusterMap, err := r.root.ViewMap(ctx)
	if err != nil {
		return Report{}, err
	}
	boundedCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return node.State == cluster.NodeUp })
	var probes sync.WaitGroup
	probes.Go(func() {
		r.monitor.ProbeNodes(boundedCtx, clusterMap, r.monitor.ListUnansweredNodes(nodes, since), liveness.RoundTimeout)
		r.monitor.ProbeThroughSecondaries(boundedCtx, clusterMap, r.monitor.ListUnansweredNodes(nodes, since))
		// A delegate returns the answers that have missed its first call only with another.
		r.monitor.ProbeNodes(boundedCtx, clusterMap, r.monitor.ListUnansweredNodes(nodes, since), lastProbeTimeout)
	})
	mode := publishedCollection
	mode.repeatsIncomplete = true
	report, err := r.collectTabletReports(boundedCtx, clusterMap, mode)
	probes.Wait()
	report.UnresponsiveNodes, report.RestartedNodes = r.monitor.ListUnconfirmedNodes(nodes, since)
	r.monitor.ConfirmCurrentMembers(boundedCtx, clusterMap, report.Memberships, report.UnresponsiveNodes, since)
	return report, cmp.Or(err, ctx.Err(), r.addLineageRefusals(ctx, clusterMap, &report))
}

// collectTotals refreshes the last known totals.
func (r *Reporter) collectTotals(ctx context.Context, clusterMap *cluster.Map) error {
	ctx, cancel := context.WithTimeout(ctx, totalsTimeout)
	defer cancel()
	_, err := r.collectTabletReports(ctx, clusterMap, publishedCollection)
	return err
}

// collectionMode selects how collectTabletReports asks the tablets.
type collectionMode struct {
	usesPublishedSummaries bool
	// mayOmitTablets makes a tablet that is unavailable or late a stale one, and not an error.
	mayOmitTablets bool
	// repeatsIncomplete asks a tablet again, until the context ends, while its answer leaves something unknown.
	repeatsIncomplete bool
}

// filterError returns nil if err, the result of a call with ctx, only makes its tablet stale.
func (mode collectionMode) filterError(ctx context.Context, err error) error {
	isFatal := ctx.Err() == nil && !errors.Is(err, errkind.Unavailable)
	if isFatal || !mode.mayOmitTablets {
		return err
	}
	return nil
}

var publishedCollection = collectionMode{usesPublishedSummaries: true, mayOmitTablets: true}

// collectTabletReports returns a Report without unresponsive and restarted nodes.
func (r *Reporter) collectTabletReports(
	ctx context.Context, clusterMap *cluster.Map, mode collectionMode,
) (Report, error) {
	report := Report{MapVersion: clusterMap.Version, TabletFailures: map[tablet.ID]string{}}
	root, err := replicaset.NewMembership(r.root.Leader)
	if err != nil {
		return report, err
	}
	ids := clusterMap.ListObjectTablets()
	tabletReports, failures := make([]reporting.TabletReport, len(ids)), make([]error, len(ids))
	request := reporting.TabletReportRequest{
		MapVersion: clusterMap.Version, UsesPublishedSummary: mode.usesPublishedSummaries, MaxPassWait: maxPassWait,
	}
	// The router finds the members of a new tablet in the cached map.
	_, syncErr := r.root.Client.SyncMapToVersion(ctx, clusterMap.Version)
	var calls errgroup.Group
	calls.SetLimit(reportConcurrency)
	for index, id := range ids {
		calls.Go(func() error {
			failures[index] = syncErr
			fetchReport := func() (reporting.TabletReport, error) { return r.fetchTabletReport(ctx, id, request) }
			if syncErr == nil {
				tabletReports[index], failures[index] = fetchReport()
			}
			if failures[index] == nil && mode.repeatsIncomplete {
				tabletReports[index] = completeReport(ctx, clusterMap, tabletReports[index], fetchReport)
			}
			return mode.filterError(ctx, failures[index])
		})
	}
	if err := calls.Wait(); err != nil {
		return report, err
	}
	report.Memberships = []replicaset.Membership{root}
	report.Totals = Totals{LogicalBytesByProfile: map[string]int64{}, LogicalBytesByFaultTolerance: map[int]int64{}}
	report.Totals.MetadataBytes = root.MetadataBytes
	var currentReports []reporting.TabletReport
	for index, tabletReport := range tabletReports {
		failure := failures[index]
		isUnavailable := errors.Is(failure, errkind.Unavailable) && !errors.Is(failure, context.DeadlineExceeded)
		if failure == nil {
			report.Memberships = append(report.Memberships, tabletReport.Membership)
		} else if syncErr == nil && isUnavailable {
			report.TabletFailures[ids[index]] = failure.Error()
		}
		if failure == nil && !tabletReport.IsOutdated {
			currentReports = append(currentReports, tabletReport)
			report.Totals.addTotals(newTotals(tabletReport))
			continue
		}
		if err := r.addStaleTablet(&report, StaleTablet{ID: ids[index], HasAnswered: failure == nil}); err != nil {
			return report, err
		}
	}
	report.Summary = reporting.SumReports(currentReports)
	report.SweepFailures, report.ClockSkews = r.sweeper.ListFailures(clusterMap), r.monitor.ListClockSkews(clusterMap)
	report.CertificateFailures, report.Disks = r.monitor.ListCertificateFailures(clusterMap),
		r.monitor.ListDiskReports(clusterMap)
	report.MasterKeyFailures = r.monitor.ListMasterKeyFailures(clusterMap)
	report.IssuerFailures = r.monitor.ListIssuerFailures(clusterMap)
	report.LockedGateways = r.monitor.ListLockedGateways(clusterMap)
	return report, nil
}

// completeReport replaces report by later ones while its summary is outdated, or a new leader awaits a voter that is
// up. Both last only for some round trips. It returns the latest report if ctx ends or fetchReport fails.
func completeReport(
	ctx context.Context, clusterMap *cluster.Map, report reporting.TabletReport,
	fetchReport func() (reporting.TabletReport, error),
) reporting.TabletReport {
	isAwaited := func(member tablet.Member) bool {
		return member.IsVoter && member.IsAwaited && clusterMap.Nodes[member.Peer.ID].State == cluster.NodeUp
	}
	for report.IsOutdated || slices.ContainsFunc(report.Membership.Members, isAwaited) {
		if clock.Sleep(ctx, repeatInterval) != nil {
			break
		}
		next, err := fetchReport()
		if err != nil {
			break
		}
		report = next
	}
	return report
}

// fetchTabletReport records the totals of each answer at once, because another tablet may delay its caller.
func (r *Reporter) fetchTabletReport(
	ctx context.Context, id tablet.ID, request reporting.TabletReportRequest,
) (reporting.TabletReport, error) {
	report, err := reporting.GetTabletReport.Call(ctx, r.root.Client.Router, id, request)
	if err == nil && !report.IsSummaryMissing && r.root.Leader.GetClock().HasTime() {
		observedAt := r.root.GetTime().Add(-report.SummaryAge)
		r.totals.recordTotals(id, observedTotals{newTotals(report), observedAt})
	}
	return report, err
}

func (r *Reporter) addStaleTablet(report *Report, stale StaleTablet) error {
	last, exists, err := r.totals.getLastTotals(stale.ID)
	stale.IsMissing = !exists
	if exists {
		stale.Age = max(0, r.root.GetTime().Sub(last.ObservedAt))
		report.Totals.addTotals(last.Totals)
	}
	report.StaleTablets = append(report.StaleTablets, stale)
	return err
}

// addLineageRefusals reports the nodes that are up and know a token which the root lacks. Their files need no
// quarantine, because they refuse every call that this root has confirmed. The lineage is read after the replies, so it
// is not stale.
func (r *Reporter) addLineageRefusals(ctx context.Context, clusterMap *cluster.Map, report *Report) error {
	heads := maps.Collect(r.monitor.ListLineageHeads(clusterMap))
	lineage, err := tablet.View(ctx, r.root.Leader, r.ledger.ReadRootLineage)
	if err != nil {
		return err
	}
	maps.DeleteFunc(heads, func(_ string, head storage.Lineage) bool { return lineage.Extends(head) })
	if len(heads) > 0 {
		report.TabletFailures[r.root.Leader.GetID()] = fmt.Sprintf("the root lacks a change of its members, and is "+
			"refused by %s, such as %s",
			english.Plural(len(heads), "storage node", ""), slices.Min(slices.Collect(maps.Keys(heads))))
	}
	return nil
}
