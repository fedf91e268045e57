package coordinator

import (
	"cmp"
	"context"
	"fmt"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// Methods of the root tablet that change the configuration.
const (
	Initialize     tablet.Method[InitializeRequest, metadata.Empty] = "coordinator.Initialize"
	UpdateSettings tablet.Method[SettingsChange, metadata.Empty]    = "coordinator.UpdateSettings"
	RequestWork    tablet.Method[Work, metadata.Empty]              = "coordinator.RequestWork"
)

// InitializeRequest writes the first cluster map. A repeat with the same keys succeeds and changes nothing.
type InitializeRequest struct {
	Settings metadata.Settings
	FirstKey access.Key
	// Ring is empty for a cluster without a master key.
	Ring keyring.Ring
	// Nodes are registered at once, so that the first tablets are spread over all of them.
	Nodes []cluster.NodeInfo
}

func initializeCluster(
	ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request InitializeRequest,
) (metadata.Empty, error) {
	writeFirstMap := func(transaction *tablet.Transaction) error {
		if err := refuseInterruptedRestore(leader, transaction); err != nil {
			return err
		}
		if isRepeat, err := access.HasKeyPair(transaction, request.FirstKey); isRepeat || err != nil {
			return err
		}
		if _, exists, err := readConfig(transaction); exists || err != nil {
			return cmp.Or(err, errkind.Conflict.Errorf("the cluster is already initialized"))
		}
		request.FirstKey.CreatedAt = transaction.GetTime()
		if err := access.PutFirstKey(transaction, request.FirstKey, request.Ring); err != nil {
			return err
		}
		if err := registerCertificate(transaction, tablet.GetAuditedCaller(ctx)); err != nil {
			return err
		}
		return applyEdit(&cluster.Map{}, transaction, func(editor mapEditor) error {
			editor.putConfigWithWindow(cluster.Config{
				FormatVersion: selectInitialLevel(request.Nodes), Settings: request.Settings,
				InitializationID: cluster.NewInitializationID(),
			})
			for _, info := range request.Nodes {
				editor.putNode(cluster.Node{NodeInfo: info, State: cluster.NodeUp, Epoch: 1})
			}
			return request.Settings.Validate()
		})
	}
	return tablet.Update(ctx, leader, id, mapLockKey, func(transaction *tablet.Transaction) (metadata.Empty, error) {
		return metadata.Empty{}, writeFirstMap(transaction)
	})
}

// SettingsChange replaces the settings by Next. It fails with errkind.Conflict unless they equal Expected.
type SettingsChange struct {
	Expected, Next metadata.Settings
}

func updateSettings(editor mapEditor, change SettingsChange) error {
	next, settings := editor.Config, change.Next
	code := settings.Code
	code.ParitySlots = next.Settings.Code.ParitySlots
	switch {
	case next.Settings != change.Expected:
		return errkind.Conflict.Errorf("another request has changed the settings")
	case code != next.Settings.Code || settings.DefaultProfile != next.Settings.DefaultProfile:
		return errkind.Invalid.Errorf("the data slot count, the parity basis and the initial profile are fixed when the cluster is created")
	case settings.TabletCount < next.Settings.TabletCount:
		return errkind.Invalid.Errorf("the tablet count cannot fall from %d to %d", next.Settings.TabletCount, settings.TabletCount)
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	if err := voterplan.CheckParitySlots(editor.Map, settings.Code.ParitySlots); err != nil {
		return err
	}
	next.Settings = settings
	editor.putConfigWithWindow(next)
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

func requestWork(editor mapEditor, work Work) error {
	next := editor.Config
	switch work {
	case ScrubWork:
		next.ScrubEpoch++
		next.Restore.HasScrubRequest = next.Restore.Epoch > 0
	case CollectionWork:
		next.RequestCollection(editor.transaction.GetTime())
	case PackingWork:
		next.RequestCollection(editor.transaction.GetTime())
		next.PackingEpoch++
	default:
		return errkind.Invalid.Errorf("unknown kind of work %d", work)
	}
	editor.putConfig(next)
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
