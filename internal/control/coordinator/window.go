package coordinator

import (
	"context"
	"log/slog"
	"time"

	"restripe/internal/cluster"
)

const windowCheckInterval = time.Second

// followConversionWindow publishes each opening and closing of the conversion window.
func (tracker *waveTracker) followConversionWindow(ctx context.Context, clusterMap *cluster.Map) error {
	if clusterMap.Settings.ConversionWindow.IsOpen(tracker.root.GetTime()) != clusterMap.IsWindowClosed {
		return nil
	}
	slog.Info("the conversion window changes", "window", clusterMap.Settings.ConversionWindow, "is_open", clusterMap.IsWindowClosed)
	return tracker.root.EditMap(ctx, func(editor mapEditor) error {
		editor.putConfigWithWindow(editor.Config)
		return nil
	})
}

// putConfigWithWindow stores config with the present state of its conversion window.
func (editor mapEditor) putConfigWithWindow(config cluster.Config) {
	config.IsWindowClosed = !config.Settings.ConversionWindow.IsOpen(editor.transaction.GetTime())
	editor.putConfig(config)
}
