package advice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/durability"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
)

const (
	// Disk-days are stored once per exposureInterval. Of a longer gap, in which the root had no leader, only twice that
	// counts.
	exposureInterval = 10 * time.Minute
	// A node that has not answered for failureTimeout counts as a failed disk, until it returns.
	failureTimeout = 7 * 24 * time.Hour
	maxRepairCount = 16
)

// cohortRecord is what the cluster has observed of one cohort. It holds at most durability.RetainedDayCount days,
// maxRepairCount repairs, one outage and disk ID per node in the map, and one entry per failure or replaced
// disk of those days.
type cohortRecord struct {
	CreatedAt time.Time `cbor:"1,keyasint"`
	// History has the disk-days up to ObservedAt, and the failures of the nodes that have left the map.
	History    durability.History         `cbor:"2,keyasint"`
	ObservedAt time.Time                  `cbor:"3,keyasint"`
	Outages    map[topology.NodeID]outage `cbor:"4,keyasint"`
	Repairs    []repairSample             `cbor:"5,keyasint"`
	// Profile is the policy. StrengthenedAt is zero unless it has ever changed to a costlier profile.
	Profile        erasure.Profile `cbor:"6,keyasint"`
	StrengthenedAt time.Time       `cbor:"7,keyasint,omitzero"`
	// PurgedFailures has the day of each failure in History whose node has left the map, because that node may still
	// return.
	PurgedFailures map[topology.NodeID]durability.Day `cbor:"8,keyasint,omitempty"`
	// ShardDiskIDs has the latest ShardDiskID of each node of the cohort. It needs release.Level5.
	ShardDiskIDs map[topology.NodeID]uint64 `cbor:"9,keyasint,omitempty"`
	// FormerDisks are the shard disks that another has displaced, and that may still return. It needs release.Level5.
	FormerDisks []formerDisk `cbor:"10,keyasint,omitempty"`
}

// formerDisk is a shard disk that has left a node whose ID has stayed the same.
type formerDisk struct {
	Node        topology.NodeID `cbor:"1,keyasint"`
	ShardDiskID uint64          `cbor:"2,keyasint"`
	// FailureCount, which is 0 or 1, is what its removal has added to History on Day.
	FailureCount int            `cbor:"3,keyasint,omitempty"`
	Day          durability.Day `cbor:"4,keyasint"`
}

// outage describes a node that is lost or replaced. It is deleted if that node returns with its data.
type outage struct {
	LostAt     time.Time `cbor:"1,keyasint"`
	IsFailure  bool      `cbor:"2,keyasint,omitempty"`
	IsRepaired bool      `cbor:"3,keyasint,omitempty"`
	// Generation is the node's. A later one shows a return between two observations.
	Generation uint64 `cbor:"4,keyasint"`
}

// repairSample is the time from the loss of a node until its last shard was rebuilt.
type repairSample struct {
	Duration time.Duration `cbor:"1,keyasint"`
	// ReadBytes is the result of getRepairReadBytes at the time.
	ReadBytes int64 `cbor:"2,keyasint"`
}

// listCohortNodes returns the storage nodes of each cohort, in any state.
func listCohortNodes(clusterMap *cluster.Map) map[string][]cluster.Node {
	cohorts := map[string][]cluster.Node{}
	for _, node := range clusterMap.Nodes {
		if node.HasRole(config.RoleStorage) {
			cohorts[node.Cohort] = append(cohorts[node.Cohort], node)
		}
	}
	return cohorts
}

// observeCohort brings the record up to now. It reports whether the record is due to be stored.
func (record *cohortRecord) observeCohort(nodes []cluster.Node, profile erasure.Profile, now time.Time) (isDue bool) {
	isDue = record.CreatedAt.IsZero()
	if isDue {
		*record = cohortRecord{
			CreatedAt: now, ObservedAt: now, History: durability.History{}, Outages: map[topology.NodeID]outage{},
			Profile: profile,
		}
	}
	if profile.GetOverhead() > record.Profile.GetOverhead() {
		record.StrengthenedAt = now
	}
	record.Profile, isDue = profile, isDue || record.Profile != profile
	elapsed, upCount := now.Sub(record.ObservedAt), 0
	for _, node := range nodes {
		if node.State == cluster.NodeUp {
			upCount++
		}
	}
	if elapsed > 0 {
		record.History.AddSample(durability.GetDay(now),
			durability.Sample{DiskDays: float64(upCount) * min(elapsed, 2*exposureInterval).Hours() / 24})
	}
	record.ObservedAt = now
	hasChanged := record.updateOutages(nodes, now)
	record.History.DropOldDays()
	return isDue || hasChanged || elapsed.Abs() >= exposureInterval
}

func (record *cohortRecord) updateOutages(nodes []cluster.Node, now time.Time) (hasChanged bool) {
	previous, absent := record.Outages, maps.Clone(record.Outages)
	record.Outages = map[topology.NodeID]outage{}
	for _, node := range nodes {
		delete(absent, node.ID)
		entry, exists := previous[node.ID]
		exists = exists && entry.Generation == node.GetGeneration()
		if !node.State.NeedsRebuild() || !exists && node.IsPlannedOutage() {
			continue
		}
		if !exists {
			entry = outage{LostAt: now, Generation: node.GetGeneration()}
		}
		entry.IsFailure = entry.IsFailure || node.DownReason == cluster.DiskFailed ||
			node.State == cluster.NodeReplaced ||
			node.DownReason == cluster.NoAnswer && now.Sub(entry.LostAt) >= failureTimeout
		record.Outages[node.ID] = entry
	}
	return record.updatePurgedFailures(nodes, absent) || !maps.Equal(previous, record.Outages)
}

// countReplacedDisks adds a failure for each node that has returned with its ID and an empty shard disk, as it does if
// its journal is on another disk, and withdraws it if the former disk returns. previous has the outages from before
// observeCohort, which has ended them.
func (record *cohortRecord) countReplacedDisks(
	nodes []cluster.Node, previous map[topology.NodeID]outage, now time.Time,
) (hasChanged bool) {
	record.FormerDisks = slices.DeleteFunc(record.FormerDisks, func(disk formerDisk) bool {
		_, isRetained := record.History[disk.Day]
		return !isRetained
	})
	diskIDs := make(map[topology.NodeID]uint64, len(nodes))
	for _, node := range nodes {
		formerID, isKnown := record.ShardDiskIDs[node.ID]
		diskIDs[node.ID] = cmp.Or(node.ShardDiskID, formerID, cluster.InitialShardDiskID)
		if !isKnown || diskIDs[node.ID] == formerID {
			continue
		}
		removed := formerDisk{Node: node.ID, ShardDiskID: formerID, Day: durability.GetDay(now)}
		isEmptyDisk := !record.withdrawFormerDisk(node) && node.ShardDiskID != cluster.InitialShardDiskID
		if previous[node.ID].IsFailure || isEmptyDisk && !node.IsPlannedOutage() {
			removed.FailureCount = 1
		}
		record.History.AddSample(removed.Day, durability.Sample{FailureCount: removed.FailureCount})
		record.FormerDisks = append(record.FormerDisks, removed)
	}
	hasChanged, record.ShardDiskIDs = !maps.Equal(diskIDs, record.ShardDiskIDs), diskIDs
	return hasChanged
}

// withdrawFormerDisk reports whether the shard disk of node is among FormerDisks, and if so undoes its removal.
func (record *cohortRecord) withdrawFormerDisk(node cluster.Node) (hasReturned bool) {
	index := slices.IndexFunc(record.FormerDisks, func(disk formerDisk) bool {
		return disk.Node == node.ID && disk.ShardDiskID == node.ShardDiskID
	})
	if index < 0 {
		return false
	}
	disk := record.FormerDisks[index]
	record.History.AddSample(disk.Day, durability.Sample{FailureCount: -disk.FailureCount})
	record.FormerDisks = slices.Delete(record.FormerDisks, index, index+1)
	return true
}

// updatePurgedFailures adds the failures among purged to History, and withdraws those of the nodes that have returned
// with their data.
func (record *cohortRecord) updatePurgedFailures(
	nodes []cluster.Node, purged map[topology.NodeID]outage,
) (hasWithdrawn bool) {
	if record.PurgedFailures == nil {
		record.PurgedFailures = map[topology.NodeID]durability.Day{}
	}
	maps.DeleteFunc(record.PurgedFailures, func(_ topology.NodeID, day durability.Day) bool {
		return record.History[day].FailureCount == 0
	})
	for _, node := range nodes {
		if day, exists := record.PurgedFailures[node.ID]; exists && node.State == cluster.NodeUp {
			record.History.AddSample(day, durability.Sample{FailureCount: -1})
			delete(record.PurgedFailures, node.ID)
			hasWithdrawn = true
		}
	}
	addFailures(record.History, purged)
	for id, entry := range purged {
		if entry.IsFailure {
			record.PurgedFailures[id] = durability.GetDay(entry.LostAt)
		}
	}
	return hasWithdrawn
}

func addFailures(history durability.History, outages map[topology.NodeID]outage) {
	for _, entry := range outages {
		if entry.IsFailure {
			history.AddSample(durability.GetDay(entry.LostAt), durability.Sample{FailureCount: 1})
		}
	}
}

// getHistory returns all disk-days and failures.
func (record *cohortRecord) getHistory() durability.History {
	history := maps.Clone(record.History)
	addFailures(history, record.Outages)
	return history
}

// getLatestUnrepairedLoss returns the zero time if all outages are repaired.
func (record *cohortRecord) getLatestUnrepairedLoss() (lostAt time.Time) {
	for _, entry := range record.Outages {
		if !entry.IsRepaired && entry.LostAt.After(lostAt) {
			lostAt = entry.LostAt
		}
	}
	return lostAt
}

// finishRepairs ends the repair of the nodes that are lost or replaced in clusterMap and have no shard left in usage.
func (record *cohortRecord) finishRepairs(
	clusterMap *cluster.Map, usage reporting.CohortUsage, now time.Time,
) (hasChanged bool) {
	for id, entry := range record.Outages {
		node := clusterMap.Nodes[id]
		if entry.IsRepaired || !node.State.NeedsRebuild() || usage.UnrepairedNodes[id] {
			continue
		}
		entry.IsRepaired, hasChanged = true, true
		record.Outages[id] = entry
		if readBytes := getRepairReadBytes(usage.Cohorts[node.Cohort], clusterMap.CountCohortNodes()[node.Cohort],
			record.Profile); readBytes > 0 {
			record.Repairs = append(record.Repairs, repairSample{now.Sub(entry.LostAt), readBytes})
			record.Repairs = record.Repairs[max(0, len(record.Repairs)-maxRepairCount):]
		}
	}
	return hasChanged
}

// getRepairReadBytes returns what the repair of one mean node reads under profile.
func getRepairReadBytes(share reporting.CohortBytes, nodeCount int, profile erasure.Profile) int64 {
	return int64(float64(share.LogicalBytes) * float64(profile.GetWidth()) / float64(max(1, nodeCount)))
}
