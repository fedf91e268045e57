package waveadmin

import (
	"time"

	"restripe/internal/base/timewindow"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
)

// States of a ConversionReport.
const (
	ConversionPlanned = "planned"
	ConversionRunning = "running"
	// ConversionWaiting is a running wave while the conversion window is closed.
	ConversionWaiting = "waiting"
	// ConversionSuperseded is an earlier wave that a later one has taken over before its end.
	ConversionSuperseded = "superseded"
	ConversionPaused     = "paused"
	ConversionBlocked    = "blocked"
	ConversionCancelled  = "cancelled"
	ConversionFinished   = "finished"
)

// ConversionRequest selects the cohorts of a wave and their new profile.
type ConversionRequest = cluster.WaveRequest

// ConversionHistory lists waves, the latest first.
type ConversionHistory struct {
	Waves []*ConversionReport `json:"waves"`
}

// ConversionReport is the plan, the progress or the result of a wave.
type ConversionReport struct {
	WaveID uint64 `json:"wave_id"`
	State  string `json:"state"`
	// StartedAt is zero in a plan, and EndedAt until the wave has ended.
	StartedAt time.Time `json:"started_at,omitzero"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// Window is the conversion window of a plan or an active wave. ResumesAt is its next opening if the wave is
	// waiting.
	Window    timewindow.Window `json:"window,omitzero"`
	ResumesAt time.Time         `json:"resumes_at,omitzero"`
	// WindowSeconds, in a plan only, is DurationSeconds plus the time in which Window is closed meanwhile.
	WindowSeconds float64 `json:"duration_with_window_seconds,omitempty"`
	// Targets is the new profile of each selected cohort.
	Targets map[string]erasure.Profile `json:"targets"`
	// PausedCohorts are those of Targets that are paused. While they keep the wave active, FinishedCohorts lists the
	// others once all of them are converted.
	PausedCohorts   []string `json:"paused_cohorts,omitempty"`
	FinishedCohorts []string `json:"finished_cohorts,omitempty"`
	// requestedCohorts, unless empty, are the only ones of Targets that the request has selected.
	requestedCohorts []string
	// LogicalBytes is the sum of ConvertedBytes and the bytes that remain.
	LogicalBytes         int64   `json:"logical_bytes"`
	ConvertedBytes       int64   `json:"converted_bytes"`
	RemainingVolumeCount int     `json:"remaining_volume_count"`
	DurationSeconds      float64 `json:"duration_seconds"`
	// MinDurationSeconds, in a plan only, is the least time in which the caps allow the transfers of this placement.
	MinDurationSeconds float64 `json:"min_duration_seconds,omitempty"`
	// StaleSeconds is 0 unless some tablet does not answer. It is then the age of the state and the figures.
	StaleSeconds float64 `json:"stale_seconds,omitempty"`
	// ProgressFraction estimates the share of the work that is done. It is 1 only if the wave has finished.
	ProgressFraction float64 `json:"progress_fraction"`
	// StoredBytesChange is the growth in stored bytes, negative for a merge.
	StoredBytesChange int64 `json:"stored_bytes_change"`
	// ForcedMoveBytes, in a plan only, is in the shards that must move to other nodes. Minimum omits them.
	ForcedMoveBytes int64 `json:"forced_move_bytes,omitempty"`
	// SpaceShortfalls, in a plan only, lists the nodes on which the wave does not fit, the largest shortfall first.
	SpaceShortfalls []reporting.SpaceShortfall `json:"space_shortfalls,omitempty"`
	// Measured is counted at the sockets and files of the storage nodes, retries included.
	Measured volumemeta.Traffic `json:"measured"`
	// PerNode compares the busiest node's part of Measured with the mean.
	PerNode wave.NodeLoad `json:"per_node"`
	// Minimum is the planner's cost of LogicalBytes in the cluster's parity basis.
	Minimum     volumemeta.Traffic `json:"minimum"`
	FullRewrite volumemeta.Traffic `json:"full_rewrite"`
	// RowCosts is set only in a dry run.
	RowCosts []RowCost `json:"row_costs,omitempty"`
	// Repair, which includes relocation, and Scrub were measured during the wave and are not in Measured.
	Repair volumemeta.Traffic `json:"repair"`
	Scrub  volumemeta.Traffic `json:"scrub"`
	// Blocked lists volumes that cannot reach their target until an operator acts.
	Blocked []reporting.BlockedVolume `json:"blocked"`
}
