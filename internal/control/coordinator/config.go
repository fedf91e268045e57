package coordinator

import (
	"fmt"

	"restripe/internal/base/errkind"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Methods of the root tablet that change the configuration.
const (
	UpdateSettings tablet.Method[SettingsChange, metadata.Empty] = "coordinator.UpdateSettings"
	RequestWork    tablet.Method[Work, metadata.Empty]           = "coordinator.RequestWork"
)

// SettingsChange replaces the settings by Next. It fails with errkind.Conflict unless they equal Expected.
type SettingsChange struct {
	Expected, Next metadata.Settings
}

func updateSettings(editor mapstore.Editor, change SettingsChange) error {
	next, settings := editor.Config, change.Next
	code := settings.Code
	code.ParitySlots = next.Settings.Code.ParitySlots
	switch {
	case next.Settings != change.Expected:
		return errkind.Conflict.Errorf("another request has changed the settings")
	case code != next.Settings.Code || settings.DefaultProfile != next.Settings.DefaultProfile:
		return errkind.Invalid.Errorf("the data slot count, the parity basis and the initial profile are fixed when " +
			"the cluster is created")
	case settings.TabletCount < next.Settings.TabletCount:
		return errkind.Invalid.Errorf("the tablet count cannot fall from %d to %d", next.Settings.TabletCount,
			settings.TabletCount)
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	if err := voterplan.CheckParitySlots(editor.Map, settings.Code.ParitySlots); err != nil {
		return err
	}
	next.Settings = settings
	editor.PutConfigWithWindow(next)
	return nil
}

// Work is background work that an administrator can ask for.
type Work uint8

// The kinds of work.
const (
	ScrubWork Work = iota
	CollectionWork
	// PackingWork includes CollectionWork.
	PackingWork
)

func requestWork(editor mapstore.Editor, work Work) error {
	next := editor.Config
	switch work {
	case ScrubWork:
		next.ScrubEpoch++
		next.Restore.HasScrubRequest = next.Restore.Epoch > 0
	case CollectionWork:
		next.RequestCollection(editor.Transaction.GetTime())
	case PackingWork:
		next.RequestCollection(editor.Transaction.GetTime())
		next.PackingEpoch++
	default:
		return errkind.Invalid.Errorf("unknown kind of work %d", work)
	}
	editor.PutConfig(next)
	return nil
}

// String names the command that requests work.
func (work Work) String() string {
	switch work {
	case ScrubWork:
		return "scrub"
	case CollectionWork:
		return "gc --no-pack"
	case PackingWork:
		return "gc"
	}
	return fmt.Sprintf("work %d", uint8(work))
}
