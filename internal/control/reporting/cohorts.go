package reporting

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/control/planner"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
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
	// StripeBytes holds the logical bytes of the stripes that have, or in a conversion would have, several chunks in a
	// rack. It needs release.Level5.
	StripeBytes map[RackShare]int64 `cbor:",omitempty"`
}

// RackShare selects the stripes of Profile that have ChunkCount chunks in Rack, on the present slots of the volumes
// whose primary cohort is Cohort.
type RackShare struct {
	_          struct{} `cbor:",toarray"`
	Cohort     string
	Profile    erasure.Profile
	Rack       string
	ChunkCount int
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
	return CohortUsage{
		Cohorts: map[string]CohortBytes{}, UnrepairedNodes: map[topology.NodeID]bool{},
		StripeBytes: map[RackShare]int64{},
	}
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
	logicalBytes := state.Usage.LogicalBytes - state.Usage.OldCopyBytes
	if clusterMap.FormatVersion >= release.Level5 {
		usage.addStripes(clusterMap, state, logicalBytes)
	}
	// Dividing what remains leaves no rounding error in the sums.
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

// ListAdvisedProfiles returns the profiles that the advice weighs for data in the profile current.
func ListAdvisedProfiles(clusterMap *cluster.Map, current erasure.Profile) []erasure.Profile {
	type key struct{}
	settings := clusterMap.Settings
	profiles := cluster.DeriveFromVersion(clusterMap, key{}, func() []erasure.Profile {
		code := settings.Code
		profiles := code.ListProfiles()
		// An operator learns what a fourth parity would gain before raising the slot count.
		code.ParitySlots = erasure.MaxParitySlots
		if widest := code.ListProfiles()[0]; !slices.Contains(profiles, widest) {
			profiles = append(profiles, widest)
		}
		return profiles
	})
	minParityCount := cmp.Or(settings.Advice.MinParityCount, settings.DefaultProfile.ParityCount)
	return slices.DeleteFunc(slices.Clone(profiles), func(profile erasure.Profile) bool {
		return profile.ParityCount < minParityCount && profile != current
	})
}

// addStripes adds a volume to StripeBytes. A conversion moves a slot only out of a rack that has more chunks of a stripe
// than that has parities.
func (usage CohortUsage) addStripes(clusterMap *cluster.Map, state *volumemeta.VolumeState, logicalBytes int64) {
	code, slots := state.Code, clusterMap.ListSlots(&state.Volume)
	usedSlots := max(1, state.Usage.GetMaxUsedSlots())
	clear(slots[usedSlots:code.DataSlots])
	widest := erasure.Profile{DataCount: code.DataSlots, ParityCount: state.Profile.ParityCount}
	if placement.GetMaxRackChunkCount(code.DataSlots, widest, slots) <= 1 {
		return
	}
	cohort, _ := planner.GetPrimaryCohort(clusterMap, &state.Volume)
	for _, profile := range ListAdvisedProfiles(clusterMap, state.Profile) {
		stripeCount := int64(code.DataSlots / profile.DataCount)
		for rack, chunkCount := range placement.CountRackChunks(code.DataSlots, profile, slots) {
			if chunkCount = min(chunkCount, profile.ParityCount); chunkCount > 1 {
				share := RackShare{Cohort: cohort, Profile: profile, Rack: rack, ChunkCount: chunkCount}
				usage.StripeBytes[share] += (logicalBytes + stripeCount - 1) / stripeCount
			}
		}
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
		for share, byteCount := range usage.StripeBytes {
			total.StripeBytes[share] += byteCount
		}
		maps.Copy(total.UnrepairedNodes, usage.UnrepairedNodes)
		total.RepairVolumeCount += usage.RepairVolumeCount
	})
	return total, err
}
