package wave

import (
	"context"
	"log/slog"
	"time"

	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
)

const windowCheckInterval = time.Second

// followConversionWindow publishes each opening and closing of the conversion window.
func (tracker *Tracker) followConversionWindow(ctx context.Context, clusterMap *cluster.Map) error {
	if clusterMap.Settings.ConversionWindow.IsOpen(tracker.root.GetTime()) != clusterMap.IsWindowClosed {
		return nil
	}
	slog.Info("the conversion window changes", "window", clusterMap.Settings.ConversionWindow, "is_open",
		clusterMap.IsWindowClosed)
	return tracker.root.EditMap(ctx, func(editor mapstore.Editor) error {
		editor.PutConfigWithWindow(editor.Config)
		return nil
	})
}
