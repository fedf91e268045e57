package admin

import (
	"context"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/wave"
)

// ListConversions returns the reports of the latest limit waves, or of all that are kept if limit is 0.
func (client *waveClient) ListConversions(ctx context.Context, limit int) (ConversionHistory, error) {
	if limit == 0 {
		limit = wave.MaxListedCount
	}
	waves, err := callRoot(ctx, client.Conn, wave.List, limit)
	history := ConversionHistory{Waves: []*ConversionReport{}}
	for index, progress := range waves {
		isSuperseded := index > 0 && progress.Wave.IsActive()
		if isSuperseded {
			// Like a cancelled wave, it has ended with volumes left.
			progress.Wave.State = cluster.WaveCancelled
		}
		report := newReport(progress, client.cluster.Router.GetClock().GetTime())
		if isSuperseded {
			report.State = ConversionSuperseded
		}
		history.Waves = append(history.Waves, report)
	}
	return history, err
}
