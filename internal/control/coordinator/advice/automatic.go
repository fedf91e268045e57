package advice

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	adviceCheckInterval = 5 * time.Second
	// Advice visits every volume, so a large cluster waits longer between two checks.
	adviceIntervalPerNode = 100 * time.Millisecond
)

// applyAdvice starts the recommended waves if the settings ask for that. It waits for an active wave unless that is
// blocked. A new wave keeps the targets of the blocked one.
func (observer *Observer) applyAdvice(ctx context.Context, clusterMap *cluster.Map) error {
	if !clusterMap.Settings.Advice.IsAutomatic || clusterMap.Wave.State == cluster.WavePaused {
		return nil
	}
	if clusterMap.Wave.IsActive() {
		progress, err := tablet.View(ctx, observer.root.Leader, func(reader tablet.Reader) (wave.Progress, error) {
			return wave.ReadProgress(reader, observer.root.Store)
		})
		if err != nil || !progress.Backlog.IsBlocked() {
			return err
		}
	}
	return errors.Join(observer.startAdvisedWaves(ctx, clusterMap),
		clock.Sleep(ctx, time.Duration(len(clusterMap.Nodes))*adviceIntervalPerNode))
}

// mayApplyAdvice is false if an administrator has cancelled the cohort's wave, or the latest wave has yet to convert
// it.
func (cohort Cohort) mayApplyAdvice(latest cluster.Wave) bool {
	target, isSelected := latest.Targets[cohort.Name]
	isConverting := latest.IsActive() && isSelected &&
		cohort.LogicalBytesByProfile[target.String()] < cohort.LogicalBytes
	return !cohort.IsFrozen && !isConverting
}

func (observer *Observer) startAdvisedWaves(ctx context.Context, clusterMap *cluster.Map) error {
	latest := clusterMap.Wave
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	cohorts, err := observer.listCohorts(ctx, metadata.Empty{})
	for _, cohort := range cohorts {
		request, isChange := cohort.GetWaveRequest()
		if !isChange || !cohort.mayApplyAdvice(latest) || clusterMap.IsCohortPaused(cohort.Name) {
			continue
		}
		request.ExpectedWaveID = new(latest.ID)
		started, startErr := observer.waves.StartWave(ctx, tablet.RequestID{}, request)
		if err = errors.Join(err, startErr); startErr == nil {
			slog.Info("applied advice", "cohort", cohort.Name, "profile", request.Profile, "reason",
				cohort.Advice.Reason)
			latest = started
		}
	}
	return err
}
