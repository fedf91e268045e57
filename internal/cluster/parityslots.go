package cluster

import "cmp"

// GetMinParityCount returns the fewest parities among the initial profile, the policies and the profiles before the
// latest wave. Unlike the parity slot count, it does not rise ahead of the stored data.
func (current *Config) GetMinParityCount() int {
	parityCount := cmp.Or(current.Settings.DefaultProfile.ParityCount, current.Settings.Code.ParitySlots)
	for _, policy := range current.Policies {
		parityCount = min(parityCount, policy.Profile.ParityCount)
	}
	for _, profile := range current.Wave.Previous {
		parityCount = min(parityCount, profile.ParityCount)
	}
	return parityCount
}

// GetMaxParityCount returns the most parities that the policy of a cohort asks for. Without storage nodes it is the
// parity slot count.
func (current *Map) GetMaxParityCount() (parityCount int) {
	for cohort := range current.CountCohortNodes() {
		parityCount = max(parityCount, current.GetPolicy(cohort).Profile.ParityCount)
	}
	return cmp.Or(parityCount, current.Settings.Code.ParitySlots)
}
