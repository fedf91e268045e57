package dashboard

import (
	"github.com/prometheus/client_golang/prometheus"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/metadata/volumemeta"
)

var waveStates = []string{
	waveadmin.ConversionRunning, waveadmin.ConversionWaiting, waveadmin.ConversionPaused, waveadmin.ConversionBlocked,
	waveadmin.ConversionCancelled, waveadmin.ConversionFinished,
}

// clusterCollector exports the monitor's snapshot. No label names a node, rack, tablet or volume, so the number of
// series does not grow with the cluster.
type clusterCollector struct{ monitor *Monitor }

// Describe describes nothing, because the set of metrics depends on the snapshot.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

// Collect exports only restripe_cluster_reachable after a failed poll, so that no old value passes for a current one.
func (collector clusterCollector) Collect(output chan<- prometheus.Metric) {
	gauges, latest := gaugeWriter(output), collector.monitor.latest.Load()
	isReachable := latest.Status != nil && latest.Error == ""
	gauges.write("restripe_cluster_reachable", "1 if the latest poll of the cluster succeeded.",
		convertBool(isReachable), nil)
	if !isReachable {
		return
	}
	gauges.writeStatus(latest.Status)
	gauges.writeGaps(latest.Status)
	gauges.writeNodeWarnings(latest.nodes)
	gauges.writeDiskRefusals(latest.nodes)
	gauges.writeNodes(latest.Racks)
	for _, cohort := range latest.Cohorts {
		gauges.writeCohort(cohort)
	}
	if wave := latest.Status.Conversion; wave != nil {
		gauges.writeWave(wave, latest.History[len(latest.History)-1])
	}
}

type gaugeWriter chan<- prometheus.Metric

type labels = prometheus.Labels

func (gauges gaugeWriter) write(name, help string, value float64, values labels) {
	gauges <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, values), prometheus.GaugeValue, value)
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

func (gauges gaugeWriter) writeStatus(status *statusadmin.Status) {
	gauges.write("restripe_cluster_healthy",
		"1 if every volume and tablet is at full redundancy, and there is no outage.", convertBool(
			status.IsHealthy), nil)
	gauges.write("restripe_cluster_outage", "1 if no gateway is available, or reads or writes are refused.",
		convertBool(len(status.Outages) > 0), nil)
	gauges.write("restripe_min_fault_tolerance",
		"Further node losses that every object survives. Negative if some data is unreadable.", float64(
			status.MinFaultTolerance), nil)
	gauges.write("restripe_stored_bytes", "Bytes of data and parity.", float64(status.StoredBytes), nil)
	gauges.write("restripe_shared_bytes", "Logical bytes in volumes with slots in several cohorts.",
		float64(status.LogicalBytesShared), nil)
	gauges.write("restripe_overridden_bytes",
		"Shared bytes that another cohort's policy holds in a more durable profile.", float64(
			status.LogicalBytesOverridden), nil)
	gauges.write("restripe_off_policy_bytes", "Logical bytes in a profile other than their cohorts' policy.",
		float64(status.LogicalBytesOffPolicy), nil)
	gauges.write("restripe_not_rack_tolerant_bytes",
		"Logical bytes whose placement would not survive the loss of a rack.", float64(
			status.LogicalBytesNotRackTolerant), nil)
	gauges.write("restripe_rack_vulnerable_bytes", "Logical bytes that the loss of a rack would make unreadable now.",
		float64(status.LogicalBytesRackVulnerable), nil)
	gauges.write("restripe_not_rack_tolerant_tablets",
		"Metadata tablets with half of their voters or more in one rack.", float64(
			status.NotRackTolerantTabletCount), nil)
	gauges.write("restripe_repair_backlog_volumes", "Volumes that await repair or audit.",
		float64(status.RepairVolumeCount), nil)
	gauges.write("restripe_repair_blocked_volumes", "Volumes whose repair cannot proceed.",
		float64(status.BlockedRepairCount), nil)
	var unreadableBytes int64
	for tolerance, byteCount := range status.LogicalBytesByFaultTolerance {
		if tolerance < 0 {
			unreadableBytes += byteCount
		}
	}
	gauges.write("restripe_unreadable_bytes", "Logical bytes with too few healthy shards.",
		float64(unreadableBytes), nil)
	if loss := status.RackLoss; loss != nil {
		gauges.write("restripe_rack_loss_fault_tolerance", "Further node losses that all data survives without any "+
			"one rack.",
			float64(loss.MinFaultTolerance), nil)
		gauges.write("restripe_rack_loss_unprotected_bytes", "Logical bytes that the loss of the worst rack leaves "+
			"without parity.",
			float64(loss.LogicalBytesWithoutParity), nil)
	}
	gauges.writePacking(status.Packing)
	gauges.writeRanges(status)
	for profile, byteCount := range status.LogicalBytesByProfile {
		gauges.write("restripe_logical_bytes", "Bytes of objects.", float64(byteCount), labels{"profile": profile})
	}
	var degradedCount float64
	for _, tablet := range status.Tablets {
		degradedCount += convertBool(!tablet.IsHealthy && tablet.Health != statusadmin.HealthUnknown)
	}
	gauges.write("restripe_degraded_tablets", "Metadata tablets that lack a current replica.", degradedCount, nil)
}

// writeGaps says how far the figures of writeStatus are current and complete.
func (gauges gaugeWriter) writeGaps(status *statusadmin.Status) {
	gauges.write("restripe_cluster_unknown", "1 if the state of some node or tablet is unknown.",
		convertBool(len(status.Unknowns) > 0), nil)
	gauges.write("restripe_stale_tablets", "Tablets without current figures.", float64(status.StaleTabletCount), nil)
	gauges.write("restripe_stale_seconds", "Age of the oldest last known figures in the totals.",
		status.StaleSeconds, nil)
	gauges.write("restripe_missing_tablets", "Stale tablets that the totals lack.",
		float64(status.MissingTabletCount), nil)
	gauges.write("restripe_unavailable_tablets", "Tablets that are known to refuse requests.",
		float64(status.UnavailableTabletCount), nil)
}

func (gauges gaugeWriter) writeNodeWarnings(nodes []statusadmin.NodeStatus) {
	maxSkewSeconds, lowOnSpaceCount, invalidCertificateCount, missingKeyCount := 0.0, 0.0, 0.0, 0.0
	for _, node := range nodes {
		maxSkewSeconds = max(maxSkewSeconds, node.ClockSkewSeconds, -node.ClockSkewSeconds)
		if node.IsLowOnMetadataSpace {
			lowOnSpaceCount++
		}
		invalidCertificateCount += convertBool(node.HasInvalidCertificate)
		missingKeyCount += convertBool(node.LacksMasterKey)
	}
	gauges.write("restripe_missing_master_keys", "Gateways whose file lacks the master key.", missingKeyCount, nil)
	gauges.write("restripe_invalid_certificates", "Gateways whose S3 certificate has expired or is not valid yet.",
		invalidCertificateCount, nil)
	gauges.write("restripe_low_space_metadata_servers", "Metadata servers whose disk is low on space.", lowOnSpaceCount,
		nil)
	gauges.write("restripe_max_clock_skew_seconds",
		"Greatest difference between a node's clock and the cluster time, or 0 if none exceeds 5 seconds.",
		maxSkewSeconds, nil)
}

func (gauges gaugeWriter) writeDiskRefusals(nodes []statusadmin.NodeStatus) {
	diskCounts := map[string]float64{}
	for _, node := range nodes {
		diskCounts["shards"] += convertBool(node.DiskRefusals.Shards != "")
		diskCounts["journal"] += convertBool(node.DiskRefusals.Journal != "")
		diskCounts["metadata"] += convertBool(node.DiskRefusals.Metadata != "")
	}
	for disk, diskCount := range diskCounts {
		gauges.write("restripe_unwritable_disks", "Disks that refuse new files or writes although bytes are free.",
			diskCount, labels{"disk": disk})
	}
}

func (gauges gaugeWriter) writePacking(packing statusadmin.PackingStatus) {
	gauges.write("restripe_unpacked_bytes", "Logical bytes of small objects that have yet to be packed.",
		float64(packing.UnpackedBytes), nil)
	gauges.write("restripe_dead_bytes", "Bytes of deleted objects that are still stored in packed rows.",
		float64(packing.DeadBytes), nil)
	for purpose, byteCount := range map[string]int64{
		"packing": packing.PackedBytes, "compaction": packing.CompactedBytes,
	} {
		gauges.write("restripe_moved_bytes", "Logical bytes that have been moved since the cluster was created.",
			float64(byteCount), labels{"purpose": purpose})
	}
	gauges.write("restripe_packing_failing",
		"1 if the latest pass of packing and compaction has failed on some tablet.", convertBool(
			packing.Failure != ""), nil)
}

func (gauges gaugeWriter) writeRanges(status *statusadmin.Status) {
	var delayedCount float64
	for _, transfer := range status.Ranges.Transfers {
		delayedCount += convertBool(transfer.Failure != "")
	}
	gauges.write("restripe_key_ranges", "Key ranges of all buckets.", float64(status.Ranges.RangeCount), nil)
	gauges.write("restripe_hashed_buckets", "Buckets that have yet to be converted to key ranges.",
		float64(status.Ranges.HashedBucketCount), nil)
	gauges.write("restripe_range_transfers", "Transfers of keys between tablets.",
		float64(len(status.Ranges.Transfers)), nil)
	gauges.write("restripe_delayed_range_transfers", "Transfers whose latest step has failed.", delayedCount, nil)
	gauges.write("restripe_outbox_backlog_messages", "Deletions and commits of moved keys whose delivery has failed.",
		float64(status.Outbox.MessageCount), nil)
}

func (gauges gaugeWriter) writeCohort(cohort waveadmin.Cohort) {
	gauges.write("restripe_cohort_policy", "1 for the profile that a cohort should have.", 1,
		labels{"cohort": cohort.Name, "profile": cohort.Policy.String()})
	for profile, byteCount := range cohort.LogicalBytesByProfile {
		gauges.write("restripe_cohort_logical_bytes", "Bytes of objects in a cohort.", float64(byteCount),
			labels{"cohort": cohort.Name, "profile": profile})
	}
	gauges.write("restripe_cohort_failure_rate", "Annual failure rate on which the advice rests.",
		cohort.GetEstimate().Rate, labels{"cohort": cohort.Name})
	_, isChange := cohort.GetWaveRequest()
	gauges.write("restripe_cohort_change_advised", "1 if the advice is another profile.", convertBool(isChange),
		labels{"cohort": cohort.Name})
}

func (gauges gaugeWriter) writeNodes(racks []rack) {
	type cohortTotals struct {
		nodeCounts               map[string]int
		capacityBytes, freeBytes int64
	}
	cohorts, downCount, stoppedCount := map[string]*cohortTotals{}, 0.0, 0.0
	for _, group := range racks {
		downCount += convertBool(group.IsDown)
		for _, entry := range group.Nodes {
			if cohorts[entry.Cohort] == nil {
				cohorts[entry.Cohort] = &cohortTotals{nodeCounts: map[string]int{}}
			}
			totals := cohorts[entry.Cohort]
			stoppedCount += convertBool(entry.IsStopped)
			if totals.nodeCounts[entry.State]++; !entry.hasFailed() && !entry.IsStopped {
				totals.capacityBytes, totals.freeBytes = totals.capacityBytes+entry.capacityBytes,
					totals.freeBytes+entry.freeBytes
			}
		}
	}
	gauges.write("restripe_down_racks", "Racks in which every node is down or lost.", downCount, nil)
	gauges.write("restripe_stopped_nodes", "Nodes in maintenance that are down.", stoppedCount, nil)
	for name, totals := range cohorts {
		for _, state := range nodeStates {
			gauges.write("restripe_nodes", "Nodes in each state.", float64(totals.nodeCounts[state]),
				labels{"cohort": name, "state": state})
		}
		gauges.write("restripe_capacity_bytes", "Capacity of the nodes that are not down or lost.",
			float64(totals.capacityBytes), labels{"cohort": name})
		gauges.write("restripe_free_bytes", "Free space of the nodes that are not down or lost.",
			float64(totals.freeBytes), labels{"cohort": name})
	}
}

func (gauges gaugeWriter) writeWave(wave *waveadmin.ConversionReport, latest point) {
	for _, state := range waveStates {
		gauges.write("restripe_wave_state", "1 for the state of the latest wave.", convertBool(wave.State == state),
			labels{"state": state})
	}
	gauges.write("restripe_wave_logical_bytes", "Logical bytes that the latest wave covers.",
		float64(wave.LogicalBytes), nil)
	gauges.write("restripe_wave_converted_bytes", "Logical bytes that the latest wave has converted.",
		float64(wave.ConvertedBytes), nil)
	for cost, traffic := range map[string]volumemeta.Traffic{
		"measured": wave.Measured, "minimum": wave.Minimum, "full_rewrite": wave.FullRewrite,
	} {
		for resource, byteCount := range map[string]int64{
			"network": traffic.NetworkBytes, "disk_read": traffic.DiskReadBytes, "disk_write": traffic.DiskWriteBytes,
		} {
			gauges.write("restripe_wave_traffic_bytes", "Bytes that the latest wave has moved, and its totals at "+
				"the minimum and as a full rewrite.",
				float64(byteCount), labels{"cost": cost, "resource": resource})
		}
	}
	writeIfKnown := func(name, help string, value *float64) {
		if value != nil {
			gauges.write(name, help, *value, nil)
		}
	}
	writeIfKnown("restripe_wave_network_bytes_per_second", "Network rate of the active wave in the last minute, without pauses.",
		latest.ConversionBytesPerSecond)
	writeIfKnown("restripe_wave_cap_bytes_per_second", "Sum of the conversion caps of the active wave's nodes.",
		latest.CapBytesPerSecond)
	writeIfKnown("restripe_wave_remaining_seconds", "Time left at the rate of the last minute.",
		latest.RemainingSeconds)
}
