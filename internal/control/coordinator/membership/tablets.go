package membership

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	tabletCheckInterval  = 200 * time.Millisecond
	balanceCheckInterval = 500 * time.Millisecond
	// bootstrapTimeout bounds a bootstrap, and is the time after which a tablet without a leader gets another.
	bootstrapTimeout     = 10 * time.Second
	bootstrapConcurrency = 16
)

// publishTablets keeps the newest membership of each tablet, so a deposed leader cannot bring former members back.
func publishTablets(editor mapstore.Editor, publications []mapclient.Publication) error {
	// The editor's map does not reflect this transaction, and a batch can name a tablet twice.
	publishedIndexes := map[tablet.ID]uint64{}
	for _, publication := range publications {
		entry := publication.Tablet
		// A publication has either a size or a membership. The leader repeats a size that this skips.
		if recorded, exists := editor.Tablets[entry.ID]; entry.Bytes > 0 && exists && publishedIndexes[entry.ID] == 0 {
			recorded.Bytes = entry.Bytes
			editor.PutTablet(recorded)
			continue
		}
		if publication.RestoreEpoch != editor.Restore.Epoch ||
			entry.MembershipIndex <= max(editor.Tablets[entry.ID].MembershipIndex, publishedIndexes[entry.ID]) {
			continue
		}
		publishedIndexes[entry.ID] = entry.MembershipIndex
		entry.Move, entry.Bytes = editor.Tablets[entry.ID].Move, editor.Tablets[entry.ID].Bytes
		editor.PutTablet(entry)
		for _, member := range entry.Members {
			if err := reinsertPurgedMember(editor, member); err != nil {
				return err
			}
		}
	}
	return nil
}

// createTablets records the members of each missing tablet before it contacts them, so that a retry by any
// leader bootstraps the same group.
func (r *Registrar) createTablets(ctx context.Context, clusterMap *cluster.Map) error {
	if len(clusterMap.ListObjectTablets()) >= clusterMap.Settings.TabletCount {
		return nil
	}
	if err := r.root.EditMap(ctx, placeMissingTablets); err != nil {
		return err
	}
	clusterMap, err := r.root.ViewMap(ctx)
	if err != nil {
		return err
	}
	var bootstraps errgroup.Group
	var mutex sync.Mutex
	bootstraps.SetLimit(bootstrapConcurrency)
	bootstrappedAt := maps.Clone(r.bootstrappedAt)
	for id, entry := range clusterMap.Tablets {
		if id == metadata.RootTablet || entry.IsReady || time.Since(bootstrappedAt[id]) < bootstrapTimeout {
			continue
		}
		bootstraps.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, bootstrapTimeout)
			defer cancel()
			if err := tablet.BootstrapInEpoch(ctx, r.root.Client.RPC, id, entry.Members,
				r.root.Leader.GetRestoreEpoch()); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			r.bootstrappedAt[id] = time.Now()
			return nil
		})
	}
	return bootstraps.Wait()
}

func placeMissingTablets(editor mapstore.Editor) error {
	draft := *editor.Map
	draft.Tablets = maps.Clone(draft.Tablets)
	for id := tablet.ID(1); int(id) <= draft.Settings.TabletCount; id++ {
		if _, exists := draft.Tablets[id]; exists {
			continue
		}
		members := voterplan.PlaceNewTablet(&draft, id)
		if err := voterplan.CheckNewTablet(&draft, members); err != nil {
			return err
		}
		draft.Tablets[id] = cluster.Tablet{ID: id, Members: members}
		editor.PutTablet(draft.Tablets[id])
	}
	return nil
}

// balanceReplicas records the moves that the tablets' leaders then carry out.
func (r *Registrar) balanceReplicas(ctx context.Context, clusterMap *cluster.Map) error {
	if clusterMap.Version == r.balancedVersion {
		return nil
	}
	err := r.root.EditMap(ctx, func(editor mapstore.Editor) error {
		for _, entry := range voterplan.PlanReplicaMoves(editor.Map) {
			editor.PutTablet(entry)
		}
		return nil
	})
	if err == nil {
		r.balancedVersion = clusterMap.Version
	}
	return err
}
