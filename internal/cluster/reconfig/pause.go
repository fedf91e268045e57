package reconfig

import (
	"maps"
	"slices"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster"
)

// planPause returns the pause in which cohorts, or all cohorts if that is empty, have the state isPaused.
// The pause ends for future cohorts too once no existing cohort is paused.
func planPause(current *cluster.Map, cohorts []string, isPaused bool) cluster.Pause {
	if len(cohorts) == 0 {
		return cluster.Pause{IsDefault: isPaused}
	}
	isSelected := func(cohort string) bool { return slices.Contains(cohorts, cohort) }
	if !isPaused && len(slices.DeleteFunc(current.ListPausedCohorts(), isSelected)) == 0 {
		return cluster.Pause{}
	}
	next := current.GetPause()
	exceptions := slices.DeleteFunc(slices.Clone(next.Exceptions), isSelected)
	if isPaused != next.IsDefault {
		exceptions = append(exceptions, cohorts...)
	}
	next.Exceptions = slices.Compact(slices.Sorted(slices.Values(exceptions)))
	return next
}

// setPause maintains the invariant of Wave.State.
func setPause(current *cluster.Config, pause cluster.Pause) {
	current.Pause = pause
	current.IsPausedByUpgrade = current.IsPausedByUpgrade && !pause.IsZero()
	if !current.Wave.IsActive() {
		return
	}
	current.Wave.State = cluster.WaveRunning
	if _, unpaused := current.PartitionWaveCohorts(); len(unpaused) == 0 {
		current.Wave.State = cluster.WavePaused
	}
}

// SetWaveState pauses, resumes or cancels the conversions of cohorts, or of all cohorts if that is empty. WaveFinished
// applies to the whole wave, and keeps the pause. It assigns only to current.Config, and changes no table in place.
func SetWaveState(current *cluster.Map, state cluster.WaveState, cohorts ...string) error {
	// A cohort of the wave may have lost all its nodes.
	outsideWave := slices.DeleteFunc(slices.Clone(cohorts), current.Wave.HasActiveCohort)
	if err := current.ValidateCohorts(outsideWave); err != nil {
		return err
	}
	switch {
	case state == cluster.WavePaused, state == cluster.WaveRunning &&
		(current.Wave.IsActive() || !current.Pause.IsZero()):
		setPause(&current.Config, planPause(current, cohorts, state == cluster.WavePaused))
	case state == cluster.WaveRunning:
		return errkind.Conflict.Errorf("no conversion is in progress or paused")
	case !current.Wave.IsActive():
		return errkind.Conflict.Errorf("no conversion is in progress as part of a wave; `restripe convert pause` " +
			"holds those that a policy starts")
	case state == cluster.WaveFinished:
		current.Pause = current.GetPause()
		current.Wave.State = cluster.WaveFinished
	case len(outsideWave) > 0:
		return errkind.Conflict.Errorf("cohort %s is not part of wave %d", outsideWave[0], current.Wave.ID)
	default:
		cancelCohorts(current, cohorts)
	}
	return nil
}

// cancelCohorts takes cohorts, or all cohorts if that is empty, out of the active wave. It restores their previous
// policy for new volumes, and converts nothing back. It keeps their pause, and so the old parity that the pause holds.
func cancelCohorts(current *cluster.Map, cohorts []string) {
	if len(cohorts) == 0 {
		cohorts = slices.Collect(maps.Keys(current.Wave.Targets))
	}
	pause := current.GetPause()
	policies, targets, previous := clonePolicies(&current.Config), maps.Clone(current.Wave.Targets), maps.Clone(
		current.Wave.Previous)
	for _, cohort := range cohorts {
		policies[cohort] = cluster.Policy{
			Profile: previous[cohort], IsFrozen: true, VerificationWaveID: policies[cohort].VerificationWaveID,
		}
		delete(targets, cohort)
		delete(previous, cohort)
	}
	current.Policies = policies
	if len(targets) == 0 {
		current.Wave.State = cluster.WaveCancelled
	} else {
		current.Wave.Targets, current.Wave.Previous = targets, previous
	}
	setPause(&current.Config, pause)
}
