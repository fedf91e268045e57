package coordinator

import (
	"context"
	"log/slog"
	"time"

	"restripe/internal/cluster"
)

const windowCheckInterval = time.Second

// followConversionWindow publishes each opening and closing of the conversion window.
func (c *coordinator) followConversionWindow(ctx context.Context, clusterMap *cluster.Map) error {
	if clusterMap.Settings.ConversionWindow.IsOpen(c.leader.GetClock().GetTime()) != clusterMap.IsWindowClosed {
		return nil
	}
	slog.Info("the conversion window changes", "window", clusterMap.Settings.ConversionWindow, "is_open", clusterMap.IsWindowClosed)
	return c.editMap(ctx, c.leader, func(editor mapEditor) error {
		editor.putConfigWithWindow(editor.Config)
		return nil
	})
}

// putConfigWithWindow stores config with the present state of its conversion window.
func (editor mapEditor) putConfigWithWindow(config cluster.Config) {
	config.IsWindowClosed = !config.Settings.ConversionWindow.IsOpen(editor.transaction.GetTime())
	editor.putConfig(config)
}
