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
	// last change to a costlier profile. The gap between the two is the hysteresis.
	strengthenFraction = 0.75
	weakenFraction     = 0.5
	minHoldDays        = 365
	// Rates are projected to the next review, plus waveSlackFactor times the wave that would then be needed.
	reviewIntervalDays = 30
	waveSlackFactor    = 2
)

// Candidate is a profile that a cohort could have.
type Candidate struct {
	Model
	// Exclusion says why the profile must not be recommended, if so.
	Exclusion string
}

// Request describes one cohort.
type Request struct {
	Estimate    Estimate
	TargetNines float64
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
	// ToleratedRate is the highest failure rate that meets the target.
	ToleratedRate float64 `json:"tolerated_rate"`
	// LeadDays covers the next review, and the wave from this profile to the next stronger one.
	LeadDays float64 `json:"lead_days"`
	// Nines is the durability at the upper bound of the failure rate in LeadDays. It is 0 without disk-days.
	Nines     float64 `json:"nines"`
	Exclusion string  `json:"exclusion,omitempty"`
}

// Advice is the profile that a cohort should have.
type Advice struct {
	Current     erasure.Profile `json:"current"`
	Recommended erasure.Profile `json:"recommended"`
	Reason      string          `json:"reason"`
	// Options are ordered by overhead.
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
		profile := candidate.Profile
		options[index] = Option{
			Profile: profile, Overhead: profile.GetOverhead(), Exclusion: candidate.Exclusion, RepairSeconds: candidate.RepairTime.Seconds(),
			WaveSeconds: request.EstimateWave(request.Current, profile).Seconds(), ToleratedRate: candidate.GetToleratedRate(request.TargetNines),
		}
	}
	for index := range options {
		option := &options[index]
		option.LeadDays = reviewIntervalDays + waveSlackFactor*convertToDays(request.estimateExit(*option, options))
		if request.Estimate.DiskDays > 0 {
			option.Nines = request.Candidates[index].GetNines(request.projectUpperBound(*option))
		}
	}
	slices.SortFunc(options, compareCost)
	return options
}

func compareCost(a, b Option) int {
	return cmp.Or(cmp.Compare(a.Overhead, b.Overhead), cmp.Compare(b.ToleratedRate, a.ToleratedRate))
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
	for _, option := range allowed {
		if option.ToleratedRate > current.ToleratedRate && !request.isNearLimit(option) {
			return option.Profile, reason
		}
	}
	strongest := slices.MaxFunc(allowed, func(a, b Option) int { return cmp.Compare(a.ToleratedRate, b.ToleratedRate) })
	return strongest.Profile, reason + ", and no allowed profile has that margin: replace the disks or shorten the repair time"
}

func (request Request) selectCheaper(current Option, allowed []Option) (erasure.Profile, string) {
	estimate := request.Estimate
	if !estimate.IsSufficient() {
		return current.Profile, fmt.Sprintf("too little data: a cheaper profile needs %d disk-days over %d days that end within the last %d days",
			minDiskDays, minDayCount, maxAgeDays)
	}
	index := slices.IndexFunc(allowed, func(option Option) bool {
		return option.Overhead < current.Overhead && request.projectUpperBound(option) <= weakenFraction*option.ToleratedRate
	})
	if index < 0 {
		return current.Profile, fmt.Sprintf("it meets the target, and no cheaper allowed profile tolerates %g times the upper bound of the failure rate", 1/weakenFraction)
	}
	cheaper := allowed[index]
	switch {
	case request.Obstacle != "":
		return current.Profile, fmt.Sprintf("%s would meet the target, but %s", cheaper.Profile, request.Obstacle)
	case request.HeldDays < minHoldDays:
		return current.Profile, fmt.Sprintf("%s would meet the target, but the policy changed to a costlier profile less than %d days ago", cheaper.Profile, minHoldDays)
	}
	return cheaper.Profile, fmt.Sprintf("the failure rate in %.0f days is projected at no more than %.2f%%, and %s tolerates %.2f%%",
		cheaper.LeadDays, 100*request.projectUpperBound(cheaper), cheaper.Profile, 100*cheaper.ToleratedRate)
}
