package waveadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/control/reporting"
	"restripe/internal/metadata"
)

const maxUnfinishedFraction = 0.99

// maxProgressAge exceeds the interval and the timeout of the coordinator's checks of a wave.
const maxProgressAge = 15 * time.Second

func newReport(progress wave.Progress, now time.Time) *ConversionReport {
	total, wave := progress.Converted, progress.Wave
	total.AddTotals(progress.Remaining)
	report := &ConversionReport{
		StartedAt: wave.StartedAt.UTC(), EndedAt: progress.EndedAt.UTC(), Window: progress.Window,
		WaveID: wave.ID, Targets: wave.Targets, LogicalBytes: total.LogicalBytes,
		ConvertedBytes:       progress.Converted.LogicalBytes,
		RemainingVolumeCount: progress.Backlog.VolumeCount, StoredBytesChange: total.StoredBytesChange,
		ForcedMoveBytes: progress.ForcedMoveBytes,
		SpaceShortfalls: progress.Shortfalls,
		Measured:        progress.Measured.Conversion, Repair: progress.Measured.Repair, Scrub: progress.Measured.Scrub,
		PerNode: progress.NodeLoad, Minimum: total.Minimum, FullRewrite: total.FullRewrite,
		Blocked: append([]reporting.BlockedVolume{}, progress.Backlog.Blocked...),
		State: map[cluster.WaveState]string{
			cluster.WaveRunning: ConversionRunning, cluster.WavePaused: ConversionPaused,
			cluster.WaveCancelled: ConversionCancelled, cluster.WaveFinished: ConversionFinished,
		}[wave.State],
	}
	if wave.IsActive() {
		if age := min(now.Sub(progress.ObservedAt), now.Sub(wave.StartedAt)); age > maxProgressAge {
			report.StaleSeconds = age.Seconds()
		}
		report.PausedCohorts = progress.PausedCohorts
		report.FinishedCohorts = slices.DeleteFunc(slices.Clone(progress.FinishedCohorts), func(cohort string) bool {
			return !wave.HasActiveCohort(cohort) || slices.Contains(progress.PausedCohorts, cohort)
		})
	}
	switch {
	case wave.State != cluster.WaveRunning:
	case len(report.PausedCohorts) > 0 && len(report.PausedCohorts)+len(report.FinishedCohorts) == len(wave.Targets):
		report.State = ConversionPaused
	case progress.Backlog.IsBlocked() || areCohortsBlocked(progress, slices.Collect(maps.Keys(wave.Targets))):
		report.State = ConversionBlocked
	case progress.IsWindowClosed && (progress.Remaining.LogicalBytes > 0 || progress.ObservedAt.IsZero()):
		report.setWaiting(now)
	}
	report.DurationSeconds = progress.EndedAt.Sub(wave.StartedAt).Seconds()
	if wave.IsActive() {
		report.DurationSeconds = max(0, now.Sub(wave.StartedAt).Seconds())
	}
	report.ProgressFraction = report.estimateProgress(progress.RetiringBytes)
	return report
}

// setWaiting also serves a now at which the window has just opened, before the root has noticed that.
func (report *ConversionReport) setWaiting(now time.Time) {
	report.State, report.ResumesAt = ConversionWaiting, now.UTC()
	if !report.Window.IsOpen(now) {
		report.ResumesAt = report.Window.GetNextChange(now)
	}
}

// listAwaitedBacklogs returns the backlogs of those of cohorts that have one and are not paused.
func listAwaitedBacklogs(progress wave.Progress, cohorts []string) (backlogs []reporting.Backlog) {
	for _, cohort := range cohorts {
		if backlog := progress.CohortBacklogs[cohort]; backlog.VolumeCount > 0 &&
			!slices.Contains(progress.PausedCohorts, cohort) {
			backlogs = append(backlogs, backlog)
		}
	}
	return backlogs
}

// areCohortsBlocked reports whether the unpaused ones of cohorts have volumes left, and all of those are blocked.
func areCohortsBlocked(progress wave.Progress, cohorts []string) bool {
	backlogs := listAwaitedBacklogs(progress, cohorts)
	return len(backlogs) > 0 && !slices.ContainsFunc(backlogs, func(backlog reporting.Backlog) bool {
		return !backlog.IsBlocked()
	})
}

// estimateProgress also counts network bytes, because ConvertedBytes advances only when a whole volume commits.
// It omits retiringBytes of those, because a merge commits at once and spends its time on the retirements.
func (report *ConversionReport) estimateProgress(retiringBytes int64) float64 {
	if report.State == ConversionFinished {
		return 1
	}
	fraction := float64(max(0, report.ConvertedBytes-retiringBytes)) / float64(max(1, report.LogicalBytes))
	if report.State != ConversionCancelled && report.Minimum.NetworkBytes > 0 {
		fraction = max(fraction, float64(report.Measured.NetworkBytes)/float64(report.Minimum.NetworkBytes))
	}
	return min(fraction, maxUnfinishedFraction)
}

// PlanConversion returns the size and costs of a wave without starting it. Its duration is estimated from the cap and
// the rates of the disks.
func (client *Client) PlanConversion(ctx context.Context, request ConversionRequest) (*ConversionReport, error) {
	if _, err := client.Cluster.SyncMap(ctx); err != nil {
		return nil, err
	}
	preview, err := adminconn.CallRoot(ctx, client.Conn, wave.Preview, request)
	if err != nil {
		return nil, err
	}
	report := newReport(preview, client.Cluster.Router.GetClock().GetTime())
	report.WaveID, report.State, report.StaleSeconds, report.StartedAt = 0, ConversionPlanned, 0, time.Time{}
	report.DurationSeconds, report.MinDurationSeconds = preview.PlannedDuration.Seconds(), preview.MinDuration.Seconds()
	return report, nil
}

// StartConversion records a wave. The tablets' leaders carry it out.
func (client *Client) StartConversion(ctx context.Context, request ConversionRequest) (*ConversionReport, error) {
	report, err := client.PlanConversion(ctx, request)
	if err != nil {
		return nil, err
	}
	wave, err := adminconn.CallRoot(ctx, client.Conn, wave.Start, request)
	if err != nil {
		return nil, err
	}
	report.WaveID, report.State, report.Targets, report.DurationSeconds = wave.ID, ConversionRunning, wave.Targets, 0
	report.requestedCohorts, report.StartedAt = request.Cohorts, wave.StartedAt.UTC()
	if now := client.Cluster.Router.GetClock().GetTime(); !report.Window.IsOpen(now) && report.LogicalBytes > 0 {
		report.setWaiting(now)
	}
	return report, nil
}

// GetConversion returns the latest wave.
func (client *Client) GetConversion(ctx context.Context) (*ConversionReport, error) {
	progress, err := adminconn.CallRoot(ctx, client.Conn, wave.GetProgress, metadata.Empty{})
	if err != nil {
		return nil, err
	}
	return newReport(progress, client.Cluster.Router.GetClock().GetTime()), nil
}

// followWave returns the progress of the first wave from waveID on that is the latest, has ended by itself, or has
// finished cohorts. Any other wave has passed its cohorts to the next.
func (client *Client) followWave(ctx context.Context, waveID uint64, cohorts []string) (wave.Progress, error) {
	latest, err := adminconn.CallRoot(ctx, client.Conn, wave.GetProgress, metadata.Empty{})
	if err != nil || latest.Wave.ID <= waveID {
		return latest, err
	}
	waves, err := adminconn.CallRoot(ctx, client.Conn, wave.List, wave.MaxListedCount)
	if err != nil {
		return latest, err
	}
	for _, progress := range waves {
		if progress.Wave.ID < waveID {
			break
		}
		isUnfinished := func(cohort string) bool { return !slices.Contains(progress.FinishedCohorts, cohort) }
		if progress.Wave.ID >= latest.Wave.ID || !progress.Wave.IsActive() || !slices.ContainsFunc(cohorts, isUnfinished) {
			latest = progress
		}
	}
	return latest, nil
}

// WaitForConversion waits until the requested cohorts of started have their profile and the old parity is deleted. It
// follows a later wave that keeps those targets. The last report is returned even with an error.
func (client *Client) WaitForConversion(
	ctx context.Context, started *ConversionReport, onProgress func(*ConversionReport),
) (*ConversionReport, error) {
	report, waveID := started, started.WaveID
	var blockage adminconn.BlockageTimer
	cohorts := started.requestedCohorts
	if len(cohorts) == 0 {
		cohorts = slices.Collect(maps.Keys(started.Targets))
	}
	err := client.WaitUntil(ctx, func() (string, error) {
		progress, err := client.followWave(ctx, waveID, cohorts)
		if err != nil {
			return "", err
		}
		waveID = progress.Wave.ID
		for _, cohort := range cohorts {
			target, isSelected := progress.Wave.Targets[cohort]
			if !isSelected && progress.Wave.ID == started.WaveID {
				return "", fmt.Errorf("the conversion of cohort %s was cancelled", cohort)
			}
			if target != started.Targets[cohort] {
				return "", fmt.Errorf("wave %d has superseded the conversion of cohort %s to %s", progress.Wave.ID,
					cohort, started.Targets[cohort])
			}
		}
		report = newReport(progress, client.Cluster.Router.GetClock().GetTime())
		if onProgress != nil {
			onProgress(report)
		}
		description := describe.FormatBacklog(progress.Backlog, "conversion")
		if backlogs := listAwaitedBacklogs(progress, cohorts); len(backlogs) == 1 {
			description = describe.FormatBacklog(backlogs[0], "conversion")
		}
		isUnfinished := func(cohort string) bool { return !slices.Contains(report.FinishedCohorts, cohort) }
		switch {
		case report.State == ConversionFinished, !slices.ContainsFunc(cohorts, isUnfinished):
			return "", client.checkWaveFits(ctx, progress.Wave, cohorts)
		case report.State == ConversionCancelled:
			return "", errors.New("the conversion was cancelled")
		case blockage.AddObservation(areCohortsBlocked(progress, cohorts),
			progress.ObservedAt) > adminconn.BlockedTimeout:
			return "", cmp.Or(client.checkWaveFits(ctx, progress.Wave, cohorts), errors.New(description))
		}
		return description, nil
	})
	if err != nil {
		return report, err
	}
	// The end of a split may have raised the failure domain.
	return report, client.WaitForProtectionRecords(ctx, nil)
}

// setWaveState returns once every tablet's leader has adopted the state, and has no conversion step in flight in a
// cohort that the request has stopped and that is still stopped. An empty cohorts selects all of them.
func (client *Client) setWaveState(ctx context.Context, state cluster.WaveState, cohorts []string) error {
	if _, err := adminconn.CallRoot(ctx, client.Conn, wave.SetState, wave.StateRequest{State: state, Cohorts: cohorts}); err != nil {
		return err
	}
	return client.WaitForSummary(ctx, func(summary reporting.Summary) (string, error) {
		if state == cluster.WaveCancelled && summary.CancelledOpenCount > 0 {
			return english.Plural(summary.CancelledOpenCount, "volume of the cancelled profile is", "volumes of the cancelled profile are") + " still open", nil
		}
		clusterMap := client.Cluster.GetMap()
		for cohort, volumeCount := range summary.ConvertingCounts {
			isStopped := state == cluster.WavePaused && clusterMap.IsCohortPaused(cohort) || state == cluster.WaveCancelled && clusterMap.GetPolicy(cohort).IsFrozen
			if isStopped && (len(cohorts) == 0 || slices.Contains(cohorts, cohort)) {
				return fmt.Sprintf("%s batches in cohort %s", english.Plural(volumeCount, "volume is finishing its", "volumes are finishing their"), cohort), nil
			}
		}
		return "", nil
	})
}

// PauseConversion stops the conversions of cohorts, or of all cohorts if there are none, after their current batches.
// They keep their progress. It also holds the conversions that belong to no wave, and those that become due later.
func (client *Client) PauseConversion(ctx context.Context, cohorts ...string) error {
	return client.setWaveState(ctx, cluster.WavePaused, cohorts)
}

// ResumeConversion ends the pause of cohorts, or of all cohorts if there are none.
func (client *Client) ResumeConversion(ctx context.Context, cohorts ...string) error {
	return client.setWaveState(ctx, cluster.WaveRunning, cohorts)
}

// CancelConversion takes cohorts out of the active wave, or ends it if there are none. Converted volumes stay
// converted, and new ones get the earlier profile. A pause stays.
func (client *Client) CancelConversion(ctx context.Context, cohorts ...string) error {
	return client.setWaveState(ctx, cluster.WaveCancelled, cohorts)
}

// checkWaveFits fails if the target of one of cohorts in wave is wider than the fitted profile.
func (client *Client) checkWaveFits(ctx context.Context, wave cluster.Wave, cohorts []string) error {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return err
	}
	for _, cohort := range slices.Sorted(slices.Values(cohorts)) {
		if err := reconfig.CheckProfileFits(clusterMap, cohort, wave.Targets[cohort]); err != nil {
			return err
		}
	}
	return nil
}

// ListConversions returns the reports of the latest limit waves, or of all that are kept if limit is 0.
func (client *Client) ListConversions(ctx context.Context, limit int) (ConversionHistory, error) {
	if limit == 0 {
		limit = wave.MaxListedCount
	}
	waves, err := adminconn.CallRoot(ctx, client.Conn, wave.List, limit)
	history := ConversionHistory{Waves: []*ConversionReport{}}
	for index, progress := range waves {
		isSuperseded := index > 0 && progress.Wave.IsActive()
		if isSuperseded {
			// Like a cancelled wave, it has ended with volumes left.
			progress.Wave.State = cluster.WaveCancelled
		}
		report := newReport(progress, client.Cluster.Router.GetClock().GetTime())
		if isSuperseded {
			report.State = ConversionSuperseded
		}
		history.Waves = append(history.Waves, report)
	}
	return history, err
}

// SumConversionCaps returns the bytes per second that the storage nodes of a wave's cohorts may send for it, by the
// cached map.
func (client *Client) SumConversionCaps(wave *ConversionReport) (bytesPerSecond float64) {
	clusterMap := client.Cluster.GetMap()
	for _, node := range clusterMap.ListNodes(cluster.Node.IsUpStorage) {
		if _, isSelected := wave.Targets[node.Cohort]; isSelected {
			bytesPerSecond += clusterMap.Settings.ConversionCap * float64(node.LinkBandwidth)
		}
	}
	return bytesPerSecond
}
