package durability

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"restripe/internal/erasure"
)

const (
	// A profile is left once the projected rate exceeds strengthenFraction of the rate that it tolerates. A cheaper one is
	// entered only while the projected upper bound is below weakenFraction of its tolerated rate, and minHoldDays after the
	// last change to a costlier profile unless it is also more durable. The gap between the two is the hysteresis.
	strengthenFraction = 0.75
	weakenFraction     = 0.5
	minHoldDays        = 365
	// Rates are projected to the next review, plus waveSlackFactor times the wave that would then be needed.
	reviewIntervalDays = 30
	waveSlackFactor    = 2
	// transferCost is the cost of reading or writing a byte, in units of storing one for a year. A disk of 20 TB can
	// give background work 50 MB/s, which is 80 times its capacity in a year.
	transferCost = 1.0 / 80
)

// Candidate is a profile that a cohort could have.
type Candidate struct {
	Model
	// RackLoss is nil unless the profile survives the loss of a rack.
	RackLoss *RackLoss
	// ConversionCost is that of a full row, from the current profile.
	ConversionCost erasure.Cost
	// Exclusion says why the profile must not be recommended, if so.
	Exclusion string
}

// Request describes one cohort.
type Request struct {
	Estimate    Estimate
	TargetNines float64
	// MaxRackLossRisk, unless 0, is the accepted probability that the loss of a rack leads to a loss of data.
	MaxRackLossRisk float64
	LogicalBytes    int64
	// Candidates must include Current.
	Current    erasure.Profile
	Candidates []Candidate
	// HeldDays is the time since the policy last changed to a costlier profile.
	HeldDays float64
	// Obstacle, if not empty, is a condition of the cluster that rules out a cheaper profile for now.
	Obstacle string
	// EstimateWave returns the duration of a conversion of the whole cohort.
	EstimateWave func(from, to erasure.Profile) time.Duration
}

// Option is the evaluation of one Candidate.
type Option struct {
	Profile erasure.Profile `json:"profile"`
	// Overhead is stored bytes per logical byte.
	Overhead      float64 `json:"overhead"`
	RepairSeconds float64 `json:"repair_seconds"`
	// WaveSeconds is the duration of the conversion from the current profile.
	WaveSeconds float64 `json:"wave_seconds"`
	// WaveNetworkBytes are sent by that conversion. AnnualRepairBytes are read by repairs, at the estimated failure rate.
	WaveNetworkBytes  int64 `json:"wave_network_bytes"`
	AnnualRepairBytes int64 `json:"annual_repair_bytes"`
	// Cost is Overhead plus the disk transfers of the conversion and of a year's repairs, weighted by transferCost.
	Cost float64 `json:"cost"`
	// ToleratedRate is the highest failure rate that meets the target and the limit on the risk of a rack's loss.
	ToleratedRate float64 `json:"tolerated_rate"`
	// IsLimitedByRackLoss means that the second of those sets ToleratedRate.
	IsLimitedByRackLoss bool `json:"limited_by_rack_loss"`
	// RackLoss is zero unless the profile survives the loss of a rack.
	RackLoss RackLossOutcome `json:"rack_loss"`
	// LeadDays covers the next review, and the wave from this profile to the next stronger one.
	LeadDays float64 `json:"lead_days"`
	// Nines is the durability at the upper bound of the failure rate in LeadDays. It is 0 without disk-days.
	Nines     float64 `json:"nines"`
	Exclusion string  `json:"exclusion,omitempty"`
}

// RackLossOutcome evaluates a RackLoss.
type RackLossOutcome struct {
	IsSurvived bool `json:"survived"`
	// The worst stripes keep SpareParityCount parities for ExposureSeconds. All are repaired after RepairSeconds.
	SpareParityCount int     `json:"spare_parity_count"`
	ExposureSeconds  float64 `json:"exposure_seconds"`
	RepairSeconds    float64 `json:"repair_seconds"`
	// LossProbability is that of any loss of data in that time, at the failure rate in Option.LeadDays.
	LossProbability float64 `json:"loss_probability"`
}

// Advice is the profile that a cohort should have.
type Advice struct {
	Current     erasure.Profile `json:"current"`
	Recommended erasure.Profile `json:"recommended"`
	Reason      string          `json:"reason"`
	// Options are ordered by cost.
	Options []Option `json:"options"`
}

// RecommendProfile returns the cheapest profile that meets the target with a margin, or else the most durable one.
func RecommendProfile(request Request) Advice {
	options := request.evaluateCandidates()
	current := options[slices.IndexFunc(options, func(option Option) bool { return option.Profile == request.Current })]
	allowed := slices.DeleteFunc(slices.Clone(options), func(option Option) bool { return option.Exclusion != "" && option != current })
	advice := Advice{Current: request.Current, Options: options}
	if request.isNearLimit(current) {
		advice.Recommended, advice.Reason = request.selectStronger(current, allowed)
	} else {
		advice.Recommended, advice.Reason = request.selectCheaper(current, allowed)
	}
	return advice
}

func (request Request) evaluateCandidates() []Option {
	options := make([]Option, len(request.Candidates))
	for index, candidate := range request.Candidates {
		options[index] = request.newOption(candidate)
	}
	for index := range options {
		option := &options[index]
		option.LeadDays = reviewIntervalDays + waveSlackFactor*convertToDays(request.estimateExit(*option, options))
		if request.Estimate.DiskDays > 0 {
			option.Nines = request.Candidates[index].GetNines(request.projectUpperBound(*option))
		}
		if loss := request.Candidates[index].RackLoss; loss != nil {
			rate := request.Estimate.Rate + request.Estimate.getIncrease(option.LeadDays)
			option.RackLoss.LossProbability = loss.GetLossProbability(rate)
		}
	}
	slices.SortFunc(options, compareCost)
	return options
}

// newOption sets the fields that depend on no other candidate.
func (request Request) newOption(candidate Candidate) Option {
	profile, conversion, dataSlots := candidate.Profile, candidate.ConversionCost, float64(candidate.DataSlots)
	// The repair of a chunk reads its stripe. The estimate of a new cohort can be far above one failure per disk-year.
	repairFactor := min(1, request.Estimate.Rate) * float64(profile.GetWidth())
	conversionFactor := float64(conversion.DiskRead+conversion.DiskWrite) / dataSlots
	option := Option{
		Profile:           profile,
		Overhead:          profile.GetOverhead(),
		Exclusion:         candidate.Exclusion,
		RepairSeconds:     candidate.RepairTime.Seconds(),
		WaveSeconds:       request.EstimateWave(request.Current, profile).Seconds(),
		WaveNetworkBytes:  int64(float64(request.LogicalBytes) * float64(conversion.Network) / dataSlots),
		AnnualRepairBytes: int64(float64(request.LogicalBytes) * repairFactor),
		Cost:              profile.GetOverhead() + transferCost*(repairFactor+conversionFactor),
		ToleratedRate:     candidate.GetToleratedRate(request.TargetNines),
	}
	loss := candidate.RackLoss
	if loss == nil {
		return option
	}
	parityCount, exposure := loss.GetSpareParityCount()
	option.RackLoss = RackLossOutcome{
		IsSurvived: true, SpareParityCount: parityCount,
		ExposureSeconds: exposure.Seconds(), RepairSeconds: loss.GetRepairTime().Seconds(),
	}
	if request.MaxRackLossRisk > 0 && loss.GetLossProbability(option.ToleratedRate) > request.MaxRackLossRisk {
		option.ToleratedRate, option.IsLimitedByRackLoss = loss.GetToleratedRate(request.MaxRackLossRisk), true
	}
	return option
}

// describeLimit continues a sentence about what the profile of option tolerates.
func (request Request) describeLimit(option Option) string {
	if !option.IsLimitedByRackLoss {
		return ""
	}
	return fmt.Sprintf(" if the loss of a rack is to cost data with a probability of at most %g%%", 100*request.MaxRackLossRisk)
}

func compareCost(a, b Option) int {
	return cmp.Or(cmp.Compare(a.Cost, b.Cost), cmp.Compare(b.ToleratedRate, a.ToleratedRate))
}

// estimateExit returns the duration of the wave from option to the cheapest allowed profile that is more durable.
func (request Request) estimateExit(option Option, options []Option) time.Duration {
	stronger := slices.DeleteFunc(slices.Clone(options), func(other Option) bool {
		return other.Exclusion != "" || other.ToleratedRate <= option.ToleratedRate
	})
	if len(stronger) == 0 {
		return 0
	}
	return request.EstimateWave(option.Profile, slices.MinFunc(stronger, compareCost).Profile)
}

func (request Request) projectUpperBound(option Option) float64 {
	return request.Estimate.Upper + request.Estimate.getIncrease(option.LeadDays)
}

func (request Request) isNearLimit(option Option) bool {
	return request.Estimate.getSupportedRate(option.LeadDays) > strengthenFraction*option.ToleratedRate
}

func (request Request) selectStronger(current Option, allowed []Option) (erasure.Profile, string) {
	reason := fmt.Sprintf("the failure rate in %.0f days is projected at %.2f%%, above %.0f%% of the %.2f%% that %s tolerates",
		current.LeadDays, 100*request.Estimate.getSupportedRate(current.LeadDays), 100*strengthenFraction, 100*current.ToleratedRate, current.Profile)
	reason += request.describeLimit(current)
	for _, option := range allowed {
		if option.ToleratedRate > current.ToleratedRate && !request.isNearLimit(option) {
			return option.Profile, reason
		}
	}
	strongest := slices.MaxFunc(allowed, func(a, b Option) int { return cmp.Compare(a.ToleratedRate, b.ToleratedRate) })
	return strongest.Profile, reason + ", and no allowed profile has that margin: replace the disks, add racks or shorten the repair time"
}

func (request Request) selectCheaper(current Option, allowed []Option) (erasure.Profile, string) {
	estimate := request.Estimate
	if !estimate.IsSufficient() {
		return current.Profile, fmt.Sprintf("too little data: a cheaper profile needs %d disk-days over %d days that end within the last %d days",
			minDiskDays, minDayCount, maxAgeDays)
	}
	isCheaper := func(option Option) bool { return option.Overhead < current.Overhead && option.Cost < current.Cost }
	index := slices.IndexFunc(allowed, func(option Option) bool {
		return isCheaper(option) && request.projectUpperBound(option) <= weakenFraction*option.ToleratedRate
	})
	if index < 0 {
		reason := fmt.Sprintf("it meets the target, and no cheaper allowed profile tolerates %g times the upper bound of the failure rate", 1/weakenFraction)
		if isCheaper(allowed[0]) {
			reason += request.describeLimit(allowed[0])
		}
		return current.Profile, reason
	}
	cheaper := allowed[index]
	switch {
	case request.Obstacle != "":
		return current.Profile, fmt.Sprintf("%s would meet the target, but %s", cheaper.Profile, request.Obstacle)
	case request.HeldDays < minHoldDays && cheaper.ToleratedRate < current.ToleratedRate:
		return current.Profile, fmt.Sprintf("%s would meet the target, but the policy changed to a costlier profile less than %d days ago", cheaper.Profile, minHoldDays)
	}
	return cheaper.Profile, fmt.Sprintf("the failure rate in %.0f days is projected at no more than %.2f%%, and %s tolerates %.2f%%",
		cheaper.LeadDays, 100*request.projectUpperBound(cheaper), cheaper.Profile, 100*cheaper.ToleratedRate)
}
