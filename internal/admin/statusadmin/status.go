package statusadmin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/describe"
	"restripe/internal/cluster"
	"restripe/internal/cluster/redundancy"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/fencing"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
)

func newStatus(clusterMap *cluster.Map, report clusterstate.Report) *Status {
	summary := report.Summary
	status := &Status{
		ParityBasis: clusterMap.Settings.Code.Basis, MinFaultTolerance: clusterMap.Settings.Code.ParitySlots,
		Outbox:  summary.Outbox,
		Packing: PackingStatus(summary.Packing), Problems: []string{}, Unknowns: []string{}, Warnings: []string{},
	}
	presence := newNodePresence(clusterMap, report.UnresponsiveNodes)
	if restore := clusterMap.Restore; restore.HasLostMoves {
		status.addProblem("%s", LostMovesProblem)
	} else if restore.HasQuarantine {
		status.Quarantine = &QuarantineStatus{restore.BackupTime, restore.QuarantinedBytes}
		if restore.AwaitsUnsurveyedNodes {
			status.Warnings = append(status.Warnings, resumedQuarantineWarning)
		}
	}
	for tolerance := range summary.LogicalBytesByFaultTolerance {
		status.MinFaultTolerance = min(status.MinFaultTolerance, tolerance)
	}
	if summary.Repair.VolumeCount > 0 {
		status.addProblem("%s", describe.FormatBacklog(summary.Repair, "repair or audit"))
	}
	if pending := describe.FormatUnreadyTablets(clusterMap); pending != "" {
		status.addProblem("%s", pending)
	}
	status.Outages = listOutages(clusterMap, report)
	status.addUnreadableData(summary)
	status.addRegression(clusterMap.Restore, report)
	status.addReportGaps(presence, report)
	for id, failure := range report.SweepFailures {
		status.Warnings = append(status.Warnings,
			fmt.Sprintf("the sweep of node %s is failing: %s", clusterMap.Nodes[id].Name, failure))
	}
	if summary.LogicalBytesNotRackTolerant > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%s would not survive the loss of a rack, and are "+
			"relocated once enough racks have nodes "+
			"in service with free space", humanize.IBytesN(uint64(summary.LogicalBytesNotRackTolerant), 3)))
	}
	if summary.LogicalBytesOverridden > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("%s in shared volumes follow another cohort's more "+
			"durable policy; "+
			"`restripe node rebalance` undoes this once their own cohort has enough nodes", humanize.IBytesN(
			uint64(summary.LogicalBytesOverridden), 3)))
	}
	if summary.Packing.Failure != "" {
		status.Warnings = append(status.Warnings, "packing or compaction is failing: "+summary.Packing.Failure)
	}
	if cohorts := clusterMap.ListPausedCohorts(); len(cohorts) > 0 {
		status.Warnings = append(status.Warnings,
			fmt.Sprintf("conversions are paused in %s until `restripe convert resume`", describe.JoinNames(cohorts)))
	}
	status.addLabelWarnings(clusterMap)
	status.addDiskWarnings(clusterMap, report)
	status.addVoterWarning(clusterMap)
	status.addVoterRackWarning(clusterMap, report.Memberships)
	slices.Sort(status.Warnings)
	status.addNodes(clusterMap)
	status.addDiskRefusals(report.Disks)
	status.addClockSkews(report.ClockSkews)
	status.addCertificateFailures(report.CertificateFailures)
	status.addMasterKeyFailures(report.MasterKeyFailures)
	status.addMetadataSpaceWarnings(report.Memberships)
	for _, membership := range report.Memberships {
		status.addDivergedReplicas(clusterMap, membership)
		status.addTablet(presence, membership)
	}
	slices.SortFunc(status.Tablets, func(a, b TabletStatus) int { return cmp.Compare(a.ID, b.ID) })
	// So far, the tolerance rests on current evidence only.
	status.IsFaultToleranceKnown = len(status.Unknowns) == 0 || status.MinFaultTolerance < 0
	status.setTotals(report.Totals)
	if len(status.LogicalBytesByFaultTolerance) == 0 {
		status.MinFaultTolerance = min(status.MinFaultTolerance, clusterMap.GetMaxParityCount())
	}
	status.addFailureDomain(clusterMap)
	status.addDownRacks()
	status.setHealth()
	return status
}

func (status *Status) setTotals(totals clusterstate.Totals) {
	status.VolumeCount = totals.VolumeCount
	status.LogicalBytes = totals.LogicalBytes
	status.StoredBytes = totals.StoredBytes
	status.MetadataBytes = totals.MetadataBytes
	status.LogicalBytesByProfile = totals.LogicalBytesByProfile
	status.LogicalBytesByFaultTolerance = totals.LogicalBytesByFaultTolerance
	status.LogicalBytesOffPolicy = totals.LogicalBytesOffPolicy
	status.LogicalBytesShared = totals.LogicalBytesShared
	status.LogicalBytesOverridden = totals.LogicalBytesOverridden
	status.LogicalBytesNotRackTolerant = totals.LogicalBytesNotRackTolerant
	status.LogicalBytesRackVulnerable = totals.LogicalBytesRackVulnerable
	status.RackLoss = newRackLossStatus(totals.RackLoss)
	status.RepairVolumeCount = totals.RepairVolumeCount
	status.BlockedRepairCount = totals.BlockedRepairCount
	status.Packing.UnpackedBytes = totals.UnpackedBytes
	status.Packing.DeadBytes = totals.DeadBytes
	status.Packing.PackedBytes = totals.PackedBytes
	status.Packing.CompactedBytes = totals.CompactedBytes
	for tolerance := range totals.LogicalBytesByFaultTolerance {
		status.MinFaultTolerance = min(status.MinFaultTolerance, tolerance)
	}
	if totals.LostRowVolumeCount > 0 {
		status.MinFaultTolerance = min(status.MinFaultTolerance, redundancy.LostRowHealth.FaultTolerance)
	}
}

// setHealth also makes each unknown a problem, so an incomplete status is never healthy.
func (status *Status) setHealth() {
	switch {
	case len(status.Outages) > 0:
		status.Health = HealthOutage
	case len(status.Problems) > 0:
		status.Health = HealthDegraded
	case len(status.Unknowns) > 0:
		status.Health = HealthUnknown
	default:
		status.Health = HealthHealthy
	}
	status.IsHealthy = status.Health == HealthHealthy
	status.Problems = append(status.Problems, status.Unknowns...)
}

func (status *Status) addProblem(format string, arguments ...any) {
	status.Problems = append(status.Problems, fmt.Sprintf(format, arguments...))
}

// addRegression reports metadata that has lost committed records. No record says which objects have moved since.
func (status *Status) addRegression(restore cluster.Restore, report clusterstate.Report) {
	refusal, isRootRefused := report.TabletFailures[metadata.RootTablet]
	if isRootRefused {
		status.addProblem("%s: if those nodes have followed a second root, stop its members and restart the nodes "+
			"without root-lineage.json; otherwise %s",
			refusal, fencing.RegressionRemedy)
	}
	if isRootRefused || restore.HasLostMoves {
		status.MinFaultTolerance = min(status.MinFaultTolerance, redundancy.LostRowHealth.FaultTolerance)
		status.Outages = append(status.Outages, "the metadata has regressed, so moved objects may be unreadable")
	}
}

func (status *Status) addUnreadableData(summary reporting.Summary) {
	status.LogicalBytesRackVulnerable = summary.LogicalBytesRackVulnerable
	if summary.LostRowVolumeCount > 0 {
		status.MinFaultTolerance = min(status.MinFaultTolerance, redundancy.LostRowHealth.FaultTolerance)
		status.Outages = append(status.Outages, fmt.Sprintf("a restore has not found some rows of %s: `restripe "+
			"object damaged --unreadable` lists the objects",
			english.Plural(summary.LostRowVolumeCount, "volume", "")))
	}
	if summary.LogicalBytesUnreachable > 0 {
		status.Outages = append(status.Outages, fmt.Sprintf("reads are refused: too many nodes are down for volumes "+
			"with %s; "+
			"`restripe object damaged --unreadable` lists the objects", humanize.IBytesN(
			uint64(summary.LogicalBytesUnreachable), 3)))
	}
}

func (status *Status) addNodes(clusterMap *cluster.Map) {
	for _, node := range clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.State != cluster.NodeReplaced
	}) {
		status.Nodes = append(status.Nodes, NewNodeStatus(node))
	}
	nodeCounts := clusterMap.CountCohortNodes()
	for _, cohort := range slices.Sorted(maps.Keys(nodeCounts)) {
		status.Cohorts = append(status.Cohorts, CohortStatus{
			Name: cohort, Profile: clusterMap.GetPolicy(cohort).Profile, NodeCount: nodeCounts[cohort],
			IsPaused:      clusterMap.IsCohortPaused(cohort),
			FittedProfile: clusterMap.FitProfile(clusterMap.GetPolicy(cohort).Profile),
		})
	}
}

func (status *Status) addTablet(presence nodePresence, membership replicaset.Membership) {
	entry := TabletStatus{ID: uint32(membership.Tablet), Leader: presence.Nodes[membership.Leader].Name}
	var voterCount, upVoterCount, lateVoterCount, failedCount int
	for _, member := range membership.Members {
		node := presence.Nodes[member.Peer.ID]
		entry.Members = append(entry.Members, node.Name)
		isUpVoter := member.IsVoter && node.State == cluster.NodeUp
		if member.IsVoter {
			voterCount++
		}
		if isUpVoter {
			upVoterCount++
		}
		switch {
		case isUpVoter && member.IsCurrent:
			entry.CurrentVoterCount++
		case isUpVoter && (presence.isUnresponsive[node.ID] || member.IsAwaited):
			lateVoterCount++
		case member.IsVoter || node.ID != presence.Tablets[membership.Tablet].Move.To:
			failedCount++
		}
	}
	quorum, presumedCount := voterCount/2+1, entry.CurrentVoterCount+lateVoterCount
	switch {
	case presumedCount < quorum:
		// The leader has just read through a quorum, so its voters only lag.
		entry.Health, presumedCount = HealthUnknown, max(upVoterCount, quorum)
		status.addUnknown("tablet %d answers, but only %d of its %d voters are known to be current",
			entry.ID, entry.CurrentVoterCount, voterCount)
	case failedCount > 0:
		entry.Health = HealthDegraded
		status.addProblem("tablet %d has %s of %s", entry.ID,
			english.Plural(entry.CurrentVoterCount, "current voter", ""),
			english.Plural(len(entry.Members), "member", ""))
	case lateVoterCount > 0:
		entry.Health = HealthUnknown
		status.addUnknown("%s of tablet %d did not answer in time",
			english.Plural(lateVoterCount, "voter", ""), entry.ID)
	default:
		entry.Health, entry.IsHealthy = HealthHealthy, true
	}
	if membership.DeletionFailure != "" {
		status.Warnings = append(status.Warnings,
			fmt.Sprintf("tablet %d cannot delete old shards: %s", entry.ID, membership.DeletionFailure))
	}
	status.MinFaultTolerance = min(status.MinFaultTolerance, presumedCount-quorum)
	status.Tablets = append(status.Tablets, entry)
}

// LostMovesProblem is reported while cluster.Restore.HasLostMoves holds.
const LostMovesProblem = "the metadata has lost committed moves, so all shard files are quarantined: " +
	"take a backup and restore it, which finds the moved objects"

const resumedQuarantineWarning = "the quarantine has resumed, because a storage node that the restore has not seen " +
	"has returned: " +
	"back up and restore again if objects are unreadable, and release the quarantine"

func (status *Status) addUpgrade(upgrade *configadmin.UpgradeStatus) {
	status.Upgrade = upgrade
	for index := range upgrade.Releases {
		upgrade.Releases[index].Nodes = nil
	}
	var warnings []string
	isRefused := map[string]bool{}
	for _, refused := range upgrade.RefusedNodes {
		warnings = append(warnings, fmt.Sprintf("node %s cannot join: %s", refused.Name, refused.Reason))
		isRefused[refused.Name] = true
	}
	status.Warnings = slices.Insert(status.Warnings, 0, warnings...)
	for index, node := range status.Nodes {
		if isRefused[node.Name] && node.Reason == cluster.NoAnswer.String() {
			status.Nodes[index].Reason = cluster.IncompatibleRelease.String()
		}
	}
}
