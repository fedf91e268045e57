package protection

import (
	"context"

	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/access"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/tablet"
)

// copyRestrictions brings Config.Restrictions up to the log of package access, whose transactions leave the map alone.
func (publisher *Publisher) copyRestrictions(ctx context.Context, clusterMap *cluster.Map) error {
	if clusterMap.FormatVersion < release.Level5 {
		return nil
	}
	log, err := tablet.ViewUnconfirmed(publisher.root.Leader, access.ReadRestrictions)
	if err != nil || log.ChangeCount == clusterMap.Restrictions.ChangeCount {
		return err
	}
	return publisher.root.EditMap(ctx, func(editor mapstore.Editor) (err error) {
		next := editor.Config
		next.Restrictions, err = access.ReadRestrictions(editor.Transaction)
		editor.PutConfig(next)
		return err
	})
}
