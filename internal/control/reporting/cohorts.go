package reporting

import (
	"context"
	"maps"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

// GetCohortUsage takes the least version of the cluster map.
const GetCohortUsage tablet.Method[uint64, CohortUsage] = "controller.GetCohortUsage"

// CohortUsage divides the volumes of one or more tablets among the cohorts.
type CohortUsage struct {
	Cohorts map[string]CohortBytes
	// UnrepairedNodes holds the nodes that are lost and still have a shard with live rows.
	UnrepairedNodes map[topology.NodeID]bool
	// RepairVolumeCount is the number of volumes with data that await a repair or an audit.
	RepairVolumeCount int
}

// CohortBytes is the data of one cohort. A volume's logical bytes are divided in proportion to its slots.
type CohortBytes struct {
	LogicalBytesByProfile map[string]int64 `json:"logical_bytes_by_profile"`
	LogicalBytes          int64            `json:"logical_bytes"`
	// SharedLogicalBytes is in volumes that also have slots in another cohort.
	SharedLogicalBytes int64 `json:"shared_logical_bytes"`
	StoredBytes        int64 `json:"stored_bytes"`
}

// ListProfiles returns the profiles of code in which the cohort has data.
func (share CohortBytes) ListProfiles(code erasure.Code) (profiles []erasure.Profile) {
	for _, profile := range code.ListProfiles() {
		if share.LogicalBytesByProfile[profile.String()] > 0 {
			profiles = append(profiles, profile)
		}
	}
	return profiles
}

// NewCohortUsage returns the usage of no volume.
func NewCohortUsage() CohortUsage {
	return CohortUsage{Cohorts: map[string]CohortBytes{}, UnrepairedNodes: map[topology.NodeID]bool{}}
}

func (usage CohortUsage) addBytes(cohort string, added CohortBytes) {
	total := usage.Cohorts[cohort]
	if total.LogicalBytesByProfile == nil {
		total.LogicalBytesByProfile = map[string]int64{}
	}
	for profile, byteCount := range added.LogicalBytesByProfile {
		total.LogicalBytesByProfile[profile] += byteCount
	}
	total.LogicalBytes += added.LogicalBytes
	total.SharedLogicalBytes += added.SharedLogicalBytes
	total.StoredBytes += added.StoredBytes
	usage.Cohorts[cohort] = total
}

// AddVolume adds one volume.
func (usage CohortUsage) AddVolume(clusterMap *cluster.Map, state *volumemeta.VolumeState) {
	slotCounts, nodes := map[string]int64{}, state.ListSlotNodes()
	for _, id := range nodes {
		node := clusterMap.Nodes[id]
		slotCounts[node.Cohort]++
		if node.State.NeedsRebuild() {
			usage.UnrepairedNodes[id] = true
		}
	}
	// Dividing what remains leaves no rounding error in the sums.
	logicalBytes := state.Usage.LogicalBytes - state.Usage.OldCopyBytes
	storedBytes, remainingCount := state.Usage.GetStoredBytes(state.Code.ListRoles(state.Profile)...), int64(len(nodes))
	for cohort, slotCount := range slotCounts {
		share := CohortBytes{
			LogicalBytes: logicalBytes * slotCount / remainingCount,
			StoredBytes:  storedBytes * slotCount / remainingCount,
		}
		share.LogicalBytesByProfile = map[string]int64{state.Profile.String(): share.LogicalBytes}
		if len(slotCounts) > 1 {
			share.SharedLogicalBytes = share.LogicalBytes
		}
		usage.addBytes(cohort, share)
		logicalBytes, storedBytes, remainingCount = logicalBytes-share.LogicalBytes, storedBytes-share.StoredBytes,
			remainingCount-slotCount
	}
}

// CollectCohortUsage adds up the usage of all object tablets.
func CollectCohortUsage(ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map) (CohortUsage, error) {
	total := NewCohortUsage()
	if _, err := client.SyncMapToVersion(ctx, clusterMap.Version); err != nil {
		return total, err
	}
	err := fanout.CallTablets(ctx, client, clusterMap, GetCohortUsage, clusterMap.Version, func(usage CohortUsage) {
		for cohort, share := range usage.Cohorts {
			total.addBytes(cohort, share)
		}
		maps.Copy(total.UnrepairedNodes, usage.UnrepairedNodes)
		total.RepairVolumeCount += usage.RepairVolumeCount
	})
	return total, err
}
