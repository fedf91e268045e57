package advice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/control/durability"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/tablet"
)

const (
	// A measured repair is scaled to at most maxRepairScale times its size. Fixed delays dominate a much smaller one.
	maxRepairScale = 10
	// maxSpaceFraction of a cohort's free space may go to more parity.
	maxSpaceFraction = 0.9
	// diskRepairRate is what a hard disk reads for repairs beside its clients, in bytes per second. It limits the
	// repair of a rack, which keeps every disk of the cohort busy.
	diskRepairRate = 50e6
)

// ListCohorts describes and advises each cohort, in the order of the names.
const ListCohorts tablet.Method[metadata.Empty, []Cohort] = "coordinator.ListCohorts"

// Cohort is the state of one cohort.
type Cohort struct {
	Name string `json:"name"`
	// Nodes are names. They exclude replaced nodes.
	Nodes []string `json:"nodes"`
	// UpNodeCount excludes the nodes that are draining or drained.
	UpNodeCount       int `json:"up_node_count"`
	DrainingNodeCount int `json:"draining_node_count"`
	// AgeDays is the time since the cohort's first node joined.
	AgeDays float64         `json:"age_days"`
	Policy  erasure.Profile `json:"policy"`
	// IsFrozen means that a cancelled wave has left the volumes in the profiles that they have.
	IsFrozen bool `json:"frozen"`
	// IsPaused means that `convert pause` holds the cohort's conversions.
	IsPaused bool `json:"paused"`
	reporting.CohortBytes
	// Own is estimated from the cluster's record, and Imported from the drive statistics of ImportedModels.
	Own            durability.Estimate `json:"own_failure_rate"`
	Imported       durability.Estimate `json:"imported_failure_rate"`
	ImportedModels []string            `json:"imported_models"`
	UsesImported   bool                `json:"uses_imported"`
	// RepairSeconds is the repair delay plus the rebuild of one node. It is estimated from the repair cap if
	// MeasuredRepairCount is 0.
	RepairSeconds       float64 `json:"repair_seconds"`
	MeasuredRepairCount int     `json:"measured_repair_count"`
	TargetNines         float64 `json:"target_nines"`
	// MaxRackLossRisk is 0 if the advice does not weigh the loss of a rack, because the data does not survive it.
	MaxRackLossRisk float64           `json:"max_rack_loss_risk"`
	Advice          durability.Advice `json:"advice"`
}

// GetEstimate returns the failure rate on which the advice rests.
func (cohort Cohort) GetEstimate() durability.Estimate {
	if cohort.UsesImported {
		return cohort.Imported
	}
	return cohort.Own
}

// GetWaveRequest returns the wave that follows the advice, if it recommends a change.
func (cohort Cohort) GetWaveRequest() (request cluster.WaveRequest, isChange bool) {
	return cluster.WaveRequest{
		Profile: cohort.Advice.Recommended, Cohorts: []string{cohort.Name},
	}, cohort.Advice.Recommended != cohort.Advice.Current
}

// advisor holds what is known of one cohort.
type advisor struct {
	*cluster.Map
	name string
	// nodes excludes replaced nodes.
	nodes    []cluster.Node
	usage    reporting.CohortUsage
	record   cohortRecord
	imported ModelHistories
	// oversized are the profiles whose wave does not fit on some node.
	oversized []erasure.Profile
}

func (observer *Observer) listCohorts(ctx context.Context, _ metadata.Empty) ([]Cohort, error) {
	clusterMap, err := observer.root.ViewMap(ctx)
	if err != nil {
		return nil, err
	}
	usage, err := reporting.CollectCohortUsage(ctx, observer.root.Client, clusterMap)
	if err != nil {
		return nil, err
	}
	now, err := observer.root.Leader.GetClock().WaitForTime(ctx)
	if err != nil {
		return nil, err
	}
	cohortNodes := listCohortNodes(clusterMap)
	advisors, err := tablet.View(ctx, observer.root.Leader, func(reader tablet.Reader) (advisors []advisor, err error) {
		for _, name := range slices.Sorted(maps.Keys(clusterMap.CountCohortNodes())) {
			record, _, recordErr := cohortTable.Get(reader, []byte(name))
			imported, _, importErr := importTable.Get(reader, []byte(name))
			if err := errors.Join(recordErr, importErr); err != nil {
				return nil, err
			}
			record.observeCohort(cohortNodes[name], clusterMap.GetPolicy(name).Profile, now)
			nodes := slices.DeleteFunc(cohortNodes[name], func(node cluster.Node) bool {
				return node.State == cluster.NodeReplaced
			})
			advisors = append(advisors,
				advisor{Map: clusterMap, name: name, nodes: nodes, usage: usage, record: record, imported: imported})
		}
		return advisors, nil
	})
	if err != nil {
		return nil, err
	}
	cohorts := make([]Cohort, len(advisors))
	for index, a := range advisors {
		cohorts[index], err = a.adviseCohort(now, func(request cluster.WaveRequest) (wave.Progress, error) {
			return observer.waves.PreviewWave(ctx, request)
		})
		if err != nil {
			return nil, err
		}
	}
	return cohorts, nil
}

// adviseCohort excludes each recommended profile whose dry run does not fit. A dry run visits every volume, so the
// other profiles get none.
func (a advisor) adviseCohort(
	now time.Time, previewWave func(cluster.WaveRequest) (wave.Progress, error),
) (Cohort, error) {
	for {
		cohort := a.describeCohort(now)
		request, isChange := cohort.GetWaveRequest()
		if !isChange {
			return cohort, nil
		}
		preview, err := previewWave(request)
		// The preview includes the running conversions of other cohorts.
		if err != nil || !slices.ContainsFunc(preview.Shortfalls, func(shortfall reporting.SpaceShortfall) bool {
			return shortfall.Node == "" || cohort.SharedLogicalBytes > 0 ||
				slices.Contains(cohort.Nodes, shortfall.Node)
		}) {
			return cohort, err
		}
		a.oversized = append(a.oversized, request.Profile)
	}
}

func (a advisor) describeCohort(now time.Time) Cohort {
	today, policy, current := durability.GetDay(now), a.GetPolicy(a.name), a.getCurrentProfile()
	cohort := Cohort{
		Name: a.name, AgeDays: now.Sub(a.record.CreatedAt).Hours() / 24, Policy: policy.Profile,
		IsFrozen: policy.IsFrozen, CohortBytes: a.usage.Cohorts[a.name],
		Own:            durability.EstimateRate(a.record.getHistory(), today),
		Imported:       durability.EstimateMixedRate(slices.Collect(maps.Values(a.imported)), today),
		ImportedModels: append([]string{}, slices.Sorted(maps.Keys(a.imported))...),
		TargetNines:    a.Settings.Advice.TargetNines,
		RepairSeconds:  a.estimateRepair(current).Seconds(), MeasuredRepairCount: len(a.listComparableRepairs()),
		IsPaused: a.IsCohortPaused(a.name),
	}
	if cohort.LogicalBytesByProfile == nil {
		cohort.LogicalBytesByProfile = map[string]int64{}
	}
	for _, node := range a.nodes {
		cohort.Nodes = append(cohort.Nodes, node.Name)
		if node.Intent.IsDraining {
			cohort.DrainingNodeCount++
		} else if node.State == cluster.NodeUp {
			cohort.UpNodeCount++
		}
	}
	slices.Sort(cohort.Nodes)
	cohort.UsesImported = durability.PrefersImported(cohort.Own, cohort.Imported)
	cohort.MaxRackLossRisk = a.getMaxRackLossRisk(current)
	cohort.Advice = durability.RecommendProfile(durability.Request{
		MaxRackLossRisk: cohort.MaxRackLossRisk, LogicalBytes: cohort.LogicalBytes,
		Estimate: cohort.GetEstimate(), TargetNines: cohort.TargetNines, Current: current,
		Candidates: a.listCandidates(current),
		HeldDays:   now.Sub(a.record.StrengthenedAt).Hours() / 24, Obstacle: a.describeObstacle(cohort),
		EstimateWave: a.estimateWave,
	})
	return cohort
}

// getCurrentProfile returns the policy, unless a cancelled wave has left data in a less durable profile.
func (a advisor) getCurrentProfile() erasure.Profile {
	policy := a.GetPolicy(a.name)
	if !policy.IsFrozen {
		return policy.Profile
	}
	return slices.MinFunc(append(a.usage.Cohorts[a.name].ListProfiles(a.Settings.Code), policy.Profile), func(
		left, right erasure.Profile,
	) int {
		return cmp.Or(cmp.Compare(left.ParityCount, right.ParityCount), cmp.Compare(right.DataCount, left.DataCount))
	})
}

func (a advisor) describeObstacle(cohort Cohort) string {
	switch {
	case len(a.usage.UnrepairedNodes) > 0 ||
		slices.ContainsFunc(a.nodes, func(node cluster.Node) bool { return node.State == cluster.NodeDown }):
		return "a node is down or under repair"
	case a.usage.RepairVolumeCount > 0:
		return "some volumes await a repair or an audit"
	case cohort.UsesImported && cohort.Own.IsSignificantlyAbove(cohort.Imported):
		return fmt.Sprintf("the cohort's own disks fail significantly more often than the imported ones, with %d in "+
			"%.0f disk-days", cohort.Own.FailureCount, cohort.Own.DiskDays)
	case a.usage.Cohorts[a.name].SharedLogicalBytes > 0:
		return "some of its volumes have slots in another cohort, so a wave for this cohort alone would be blocked"
	}
	return ""
}

func (a advisor) listCandidates(current erasure.Profile) (candidates []durability.Candidate) {
	code := a.Settings.Code
	code.ParitySlots = erasure.MaxParitySlots
	for _, profile := range reporting.ListAdvisedProfiles(a.Map, current) {
		repairTime := max(a.estimateRepair(profile), a.Settings.Advice.MinRepairTime)
		candidates = append(candidates, durability.Candidate{
			Model:          durability.Model{DataSlots: code.DataSlots, Profile: profile, RepairTime: repairTime},
			RackLoss:       a.newRackLoss(profile),
			ConversionCost: code.GetConversionCost(current, profile, code.DataSlots),
			Exclusion:      a.describeExclusion(current, profile),
		})
	}
	return candidates
}

// getMaxRackLossRisk returns 0 if the profile current does not survive the loss of a rack, which the operator has then
// accepted. Otherwise no candidate may give that up, so the limit applies to all of them.
func (a advisor) getMaxRackLossRisk(current erasure.Profile) float64 {
	if a.newRackLoss(current) == nil {
		return 0
	}
	return a.Settings.Advice.GetMaxRackLossRisk()
}

// newRackLoss returns nil if the cluster has too few racks for profile. If only the cohort has, its volumes use the
// racks of other cohorts too.
func (a advisor) newRackLoss(profile erasure.Profile) *durability.RackLoss {
	nodes := slices.DeleteFunc(slices.Clone(a.nodes), func(node cluster.Node) bool {
		return !node.IsRemainingStorage()
	})
	if !cluster.IsRackTolerant(nodes, profile) {
		nodes = a.ListNodes(cluster.Node.IsRemainingStorage)
	}
	if !cluster.IsRackTolerant(nodes, profile) {
		return nil
	}
	nodeCounts, lostCount := map[string]int{}, 0
	for _, node := range nodes {
		nodeCounts[node.Rack]++
		lostCount = max(lostCount, nodeCounts[node.Rack])
	}
	logicalBytes := float64(a.usage.Cohorts[a.name].LogicalBytes)
	nodeRate := min(diskRepairRate, a.estimateRepairRate()/float64(max(1, len(a.nodes)-1)))
	fullRepairTime := getTransferTime(logicalBytes, nodeRate*float64(len(nodes)-lostCount))
	return &durability.RackLoss{
		DataSlots: a.Settings.Code.DataSlots, Profile: profile, NodeCount: len(nodes), LostNodeCount: lostCount,
		VolumeCount: max(1, logicalBytes/float64(a.Settings.VolumeSize)),
		Delay:       a.Settings.RepairDelay, FullRepairTime: max(fullRepairTime, a.Settings.Advice.MinRepairTime),
		StoredFractions: a.getWorstRackFractions(profile),
	}
}

// getWorstRackFractions returns durability.RackLoss.StoredFractions for the rack whose loss leaves the most bytes with
// the fewest parities.
func (a advisor) getWorstRackFractions(profile erasure.Profile) map[int]float64 {
	var shares []reporting.RackShare
	for share := range a.usage.StripeBytes {
		if share.Cohort == a.name && share.Profile == profile {
			shares = append(shares, share)
		}
	}
	if len(shares) == 0 {
		return nil
	}
	worst := slices.MaxFunc(shares, func(left, right reporting.RackShare) int {
		return cmp.Or(cmp.Compare(left.ChunkCount, right.ChunkCount),
			cmp.Compare(a.usage.StripeBytes[left], a.usage.StripeBytes[right]), cmp.Compare(left.Rack, right.Rack))
	})
	fractions, logicalBytes := map[int]float64{}, max(1, a.usage.Cohorts[a.name].LogicalBytes)
	for _, share := range shares {
		if share.Rack == worst.Rack {
			fractions[share.ChunkCount] = float64(a.usage.StripeBytes[share]) / float64(logicalBytes)
		}
	}
	return fractions
}

// describeExclusion returns "" if the cohort has the nodes, racks and space to go from current to profile.
func (a advisor) describeExclusion(current, profile erasure.Profile) string {
	nodes := slices.DeleteFunc(slices.Clone(a.nodes), func(node cluster.Node) bool {
		return node.State.NeedsRebuild() || node.Intent.IsDraining
	})
	var freeBytes int64
	for _, node := range nodes {
		freeBytes += node.GetFreeBytes(shard.GrowthUse)
	}
	isWider := profile.GetWidth() > current.GetWidth()
	growth := float64(a.usage.Cohorts[a.name].LogicalBytes) * (profile.GetOverhead() - current.GetOverhead())
	canRepair := func(node cluster.Node) bool {
		return node.IsUpStorage() && !node.Intent.IsDraining && a.HasCapacityForRow(node, profile, shard.RepairUse)
	}
	_, planErr := reconfig.PlanWave(a.Map, cluster.WaveRequest{Profile: profile, Cohorts: []string{a.name}},
		time.Time{})
	switch {
	case profile.ParityCount > a.Settings.Code.ParitySlots:
		return fmt.Sprintf("needs `restripe settings --parity-slots %d`", profile.ParityCount)
	case isWider && profile.GetWidth() > len(nodes):
		return fmt.Sprintf("needs %d nodes in the cohort", profile.GetWidth())
	case isWider && profile.GetWidth() >= len(a.ListNodes(canRepair)):
		return "leaves no spare node for a repair"
	case cluster.IsRackTolerant(nodes, current) && !cluster.IsRackTolerant(nodes, profile):
		return "would not survive the loss of a rack"
	case growth > maxSpaceFraction*float64(freeBytes) || slices.Contains(a.oversized, profile):
		return "needs more free space"
	case planErr != nil:
		return planErr.Error()
	}
	return ""
}

func (a advisor) listComparableRepairs() []repairSample {
	readBytes := getRepairReadBytes(a.usage.Cohorts[a.name], len(a.nodes), a.record.Profile)
	return slices.DeleteFunc(slices.Clone(a.record.Repairs), func(sample repairSample) bool {
		return sample.ReadBytes*maxRepairScale < readBytes
	})
}

// estimateRepair returns the repair delay plus the rebuild of one node under profile.
func (a advisor) estimateRepair(profile erasure.Profile) time.Duration {
	readBytes := getRepairReadBytes(a.usage.Cohorts[a.name], len(a.nodes), profile)
	return a.Settings.RepairDelay + getTransferTime(float64(readBytes), a.estimateRepairRate())
}

// estimateRepairRate returns the bytes per second that the rebuild of one node reads: the mean rate of the measured
// ones, and at most the repair cap of the cohort's other nodes.
func (a advisor) estimateRepairRate() float64 {
	bytesPerSecond := a.Settings.RepairCap * a.sumLinkBandwidths() * float64(
		max(1, len(a.nodes)-1)) / float64(len(a.nodes))
	var measured repairSample
	for _, sample := range a.listComparableRepairs() {
		measured = repairSample{measured.Duration + sample.Duration, measured.ReadBytes + sample.ReadBytes}
	}
	if measured.Duration > 0 {
		bytesPerSecond = min(bytesPerSecond, float64(measured.ReadBytes)/measured.Duration.Seconds())
	}
	return bytesPerSecond
}

// estimateWave assumes full rows that are spread evenly over the nodes.
func (a advisor) estimateWave(from, to erasure.Profile) time.Duration {
	code := a.Settings.Code
	bytesPerSlot := float64(a.usage.Cohorts[a.name].LogicalBytes) / float64(code.DataSlots)
	cost := code.GetConversionCost(from, to, code.DataSlots)
	nodes := slices.DeleteFunc(slices.Clone(a.nodes), func(node cluster.Node) bool {
		return !node.IsRemainingStorage()
	})
	demands := reporting.LinkDemands{}
	for _, node := range nodes {
		demands[node.ID] = reporting.LinkDemand{
			SentBytes:     int64(bytesPerSlot * float64(min(cost.DiskRead, cost.Network)) / float64(len(nodes))),
			ReceivedBytes: int64(bytesPerSlot * float64(cost.DiskWrite) / float64(len(nodes))),
		}
	}
	workTime := demands.EstimateWave(a.Map, int64(bytesPerSlot*float64(cost.Network)))
	seconds := workTime.Seconds() / a.Settings.ConversionWindow.GetOpenFraction()
	return time.Duration(min(seconds*float64(time.Second), math.MaxInt64/2))
}

func (a advisor) sumLinkBandwidths() (bytesPerSecond float64) {
	for _, node := range a.nodes {
		bytesPerSecond += float64(node.LinkBandwidth)
	}
	return bytesPerSecond
}

func getTransferTime(byteCount, bytesPerSecond float64) time.Duration {
	return time.Duration(min(byteCount/max(1, bytesPerSecond)*float64(time.Second), math.MaxInt64/2))
}
