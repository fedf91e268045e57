package mapstore

import (
	"context"
	"log/slog"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// serveDelta raises a records format that this binary cannot write before it answers. A process needs the map before it
// writes any record, so no record of the new format precedes the new number. Only activateLevel raises it further.
//
// Formats 2 to 4 only add fields and tables, so the migration rewrites no record but the configuration.
func (store *Store) serveDelta(
	ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, since uint64,
) (cluster.Delta, error) {
	loaded, err := tablet.View(ctx, leader, store.loadSnapshot)
	if err == nil && loaded.FormatVersion < release.MinLevel {
		if err = store.editMap(ctx, leader, RaiseFormat); err == nil {
			slog.Info("raised the format of the metadata records", "from", loaded.FormatVersion, "to", release.MinLevel)
			loaded, err = tablet.View(ctx, leader, store.loadSnapshot)
		}
	}
	if err != nil {
		return cluster.Delta{}, err
	}
	return restrictDelta(ctx, loaded.getDelta(since)), nil
}

// HasOlderFormat reports whether stored awaits RaiseFormat.
func HasOlderFormat(stored cluster.Config) bool {
	return stored.FormatVersion >= cluster.MinFormatVersion && stored.FormatVersion < release.MinLevel
}

// RaiseFormat migrates a configuration of a format below release.MinLevel.
func RaiseFormat(editor Editor) error {
	if editor.FormatVersion >= release.MinLevel {
		return nil
	}
	next := editor.Config
	// The restore of an older backup may have adopted the failure domain of the nodes.
	if next.ProtectionChangeCount == 0 {
		next = reconfig.DeriveFailureDomain(editor.Map)
	}
	if editor.FormatVersion == 1 {
		defaults := metadata.NewDefaultSettings()
		next.Settings.PackDelay, next.Settings.StagingChunkSize = defaults.PackDelay, defaults.StagingChunkSize
	}
	if editor.FormatVersion <= 2 {
		// These formats do not tell the requests of a wave apart, so a cancellation treats them as one.
		next.Wave.OriginIDs = map[string]uint64{}
		for cohort := range next.Wave.Targets {
			next.Wave.OriginIDs[cohort] = next.Wave.ID
		}
	}
	if editor.FormatVersion <= 3 {
		next.Settings.RangeSplitObjects = metadata.NewDefaultSettings().RangeSplitObjects
	}
	next.FormatVersion = release.MinLevel
	editor.PutConfig(next)
	return nil
}
