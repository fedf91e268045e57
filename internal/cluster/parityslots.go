package cluster

import (
	"cmp"

	"restripe/internal/base/errkind"
	"restripe/internal/metadata"
)

// CheckParitySlots fails if the parity slot count cannot change to slotCount. It never falls, and rises only if a
// running tablet can survive that many losses, and still the loss of a rack.
func (current *Map) CheckParitySlots(slotCount int) error {
	previousCount := current.Settings.Code.ParitySlots
	if slotCount == previousCount {
		return nil
	}
	if slotCount < previousCount {
		return errkind.Invalid.Errorf("the parity slot count cannot fall from %d to %d: "+
			"`restripe convert` frees the space of a parity", previousCount, slotCount)
	}
	next := current.Config
	next.Settings.Code.ParitySlots = slotCount
	raised := current.ApplyDelta(Delta{Version: current.Version, Config: &next})
	root := current.Tablets[metadata.RootTablet].Members
	voters := raised.PlaceMembers(root)
	var cause string
	switch {
	case len(voters) < raised.getMinVoterCount():
		cause = "would not survive as many losses"
	case current.SurvivesRackLoss(current.PlaceMembers(root)) && !raised.SurvivesRackLoss(voters):
		cause = "would no longer survive the loss of a rack"
	default:
		return nil
	}
	return errkind.Invalid.Errorf("with %d parity slots the metadata %s: a tablet can have %d voters, and needs at "+
		"least %d with a minority in each rack; run %d metadata servers, with at most %d in a rack",
		slotCount, cause, len(voters), raised.getMinVoterCount(), next.GetFullVoterCount(), next.GetVoterRackLimit())
}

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
