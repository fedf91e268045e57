// Package reconfig validates and computes the changes of a cluster's configuration: waves, pauses, the failure domain
// and the format level.
//
// Its functions do no I/O, and modify no table that a map shares with other versions.
package reconfig

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/erasure"
	"restripe/internal/placement"
)

// PlanWave returns the configuration that starts a wave. It takes over the cohorts of an active wave, and ends the
// pause of the requested cohorts only. A request that the active wave already covers joins that wave, so its
// measurement stays whole. A request for verification always starts a new wave, so that no earlier scrub counts. No
// request removes it before a wave of the cohort has finished.
func PlanWave(current *cluster.Map, request cluster.WaveRequest, now time.Time) (cluster.Config, error) {
	next := current.Config
	if err := validateWave(current, request); err != nil {
		return next, err
	}
	next.Wave = cluster.Wave{
		ID: current.Wave.ID + 1, State: cluster.WaveRunning, StartedAt: now,
		Targets: map[string]erasure.Profile{}, Previous: map[string]erasure.Profile{}, OriginIDs: map[string]uint64{},
	}
	if current.Wave.IsActive() {
		maps.Copy(next.Wave.Targets, current.Wave.Targets)
		maps.Copy(next.Wave.Previous, current.Wave.Previous)
		maps.Copy(next.Wave.OriginIDs, current.Wave.OriginIDs)
	}
	cohorts := request.Cohorts
	if len(cohorts) == 0 {
		cohorts = slices.Collect(maps.Keys(current.CountCohortNodes()))
	}
	next.Policies, next.InheritedVerifications = clonePolicies(&current.Config), maps.Clone(current.InheritedVerifications)
	for _, cohort := range cohorts {
		policy := current.GetPolicy(cohort)
		if next.Wave.Targets[cohort] != request.Profile {
			// The target of an unfinished wave has never been the profile of the whole cohort.
			previous := cluster.CombineProfiles(next.Wave.Previous[cohort], policy.Profile)
			next.Wave.Targets[cohort], next.Wave.Previous[cohort] = request.Profile, previous
			next.Wave.OriginIDs[cohort] = next.Wave.ID
			policy.Profile, policy.IsFrozen = request.Profile, false
		}
		policy.VerificationWaveID = current.GetPendingVerification(cohort)
		delete(next.InheritedVerifications, cohort)
		if request.Verify {
			policy.VerificationWaveID = next.Wave.ID
		}
		next.Policies[cohort] = policy
	}
	next.UnfrozenNodes = maps.Clone(current.UnfrozenNodes)
	maps.DeleteFunc(next.UnfrozenNodes, func(_ topology.NodeID, cohort string) bool {
		return slices.Contains(cohorts, cohort)
	})
	setReencodedCohorts(&next.Wave, func(cohort string) bool {
		if slices.Contains(cohorts, cohort) {
			return request.Reencode
		}
		return current.Wave.ReencodesCohort(cohort)
	})
	if len(next.Wave.ReencodeExceptions) > 0 && current.FormatVersion < release.Level5 {
		return current.Config, errkind.Conflict.Errorf("below format level %d, all cohorts of the active wave %d need "+
			"the same value of --reencode", release.Level5, current.Wave.ID)
	}
	isCovered := maps.Equal(next.Wave.Targets, current.Wave.Targets) && maps.Equal(next.Policies, current.Policies)
	hasSameMethod := !slices.ContainsFunc(cohorts, func(cohort string) bool {
		return current.Wave.ReencodesCohort(cohort) != request.Reencode
	})
	if current.Wave.IsActive() && isCovered && hasSameMethod {
		next.Wave.ID, next.Wave.StartedAt, next.Wave.JoinCount = current.Wave.ID, current.Wave.StartedAt,
			current.Wave.JoinCount+1
	}
	setPause(&next, planPause(current, request.Cohorts, false))
	return next, nil
}

// setReencodedCohorts sets Reencode and ReencodeExceptions of a new wave from isReencoded.
func setReencodedCohorts(wave *cluster.Wave, isReencoded func(cohort string) bool) {
	exceptions := slices.DeleteFunc(slices.Sorted(maps.Keys(wave.Targets)), isReencoded)
	wave.Reencode = len(exceptions) < len(wave.Targets)
	if wave.Reencode && len(exceptions) > 0 {
		wave.ReencodeExceptions = exceptions
	}
}

func validateWave(current *cluster.Map, request cluster.WaveRequest) error {
	isPaused := current.Wave.State == cluster.WavePaused || slices.ContainsFunc(request.Cohorts, current.IsCohortPaused)
	if request.ExpectedWaveID != nil && (*request.ExpectedWaveID != current.Wave.ID || isPaused) {
		return errkind.Conflict.Errorf("wave %d has started or been paused since the request was made", current.Wave.ID)
	}
	if request.KeepsPause && slices.ContainsFunc(request.Cohorts, current.IsCohortPaused) {
		return errkind.Conflict.Errorf("conversions have been paused in %v since the request was made", request.Cohorts)
	}
	if err := current.Settings.Code.ValidateProfile(request.Profile); err != nil {
		return err
	}
	if err := current.ValidateCohorts(request.Cohorts); err != nil {
		return err
	}
	nodes := current.ListNodes(cluster.Node.IsRemainingStorage)
	if width := request.Profile.GetWidth(); width > len(nodes) {
		return errkind.Invalid.Errorf("profile %s needs %d storage nodes, and the cluster has %d that are neither "+
			"lost nor draining", request.Profile, width, len(nodes))
	}
	return validateWaveDomain(current, request)
}

// clonePolicies never returns nil.
func clonePolicies(current *cluster.Config) map[string]cluster.Policy {
	policies := map[string]cluster.Policy{}
	maps.Copy(policies, current.Policies)
	return policies
}

// validateWaveDomain refuses a profile that violates FailureDomain. Lost nodes may return or be removed, so the
// profile must also be as tolerant without them as the present policies of the request's cohorts.
func validateWaveDomain(current *cluster.Map, request cluster.WaveRequest) error {
	nodes, domain := current.ListNodes(cluster.Node.IsPermanentStorage), current.FailureDomain
	if current.CanPlaceProfile(request.Profile) {
		nodes, domain = current.ListNodes(cluster.Node.IsRemainingStorage), placement.NodeDomain
		for cohort := range current.CountCohortNodes() {
			if len(request.Cohorts) == 0 || slices.Contains(request.Cohorts, cohort) {
				domain = max(domain, cluster.GetAttainableDomain(nodes, current.GetPolicy(cohort).Profile))
			}
		}
		domain = min(domain, current.FailureDomain)
	}
	if attained := cluster.GetAttainableDomain(nodes, request.Profile); attained < domain {
		return fmt.Errorf("%w: add %ss, or accept that with `restripe settings --failure-domain %s`",
			newDomainError(nodes, domain, request.Profile), domain, attained)
	}
	return nil
}
