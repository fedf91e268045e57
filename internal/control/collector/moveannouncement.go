package collector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/fanout"
	"restripe/internal/control/volumeindex"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/storage"
)

// moveAnnouncer orders the release of old copies after the destinations have stored the count of moved bytes. A node
// that has stored it refuses a root that has lost the move, which would take the only copy for the row of a failed
// move.
type moveAnnouncer struct {
	// commitMutex is held for reading from before a move's transaction until the index is marked.
	commitMutex sync.RWMutex
	// announcedAt is the cluster time before which all moves have been announced. garbageMutex guards it.
	announcedAt time.Time
	// hasFailed describes the latest attempt. No garbage is freed until one succeeds.
	hasFailed atomic.Bool
}

// BeginMoveCommit precedes the transaction of a move. endCommit must follow once the index is marked.
func (collector *Collector) BeginMoveCommit() (endCommit func()) {
	collector.announcer.commitMutex.RLock()
	return collector.announcer.commitMutex.RUnlock
}

// HasFailedAnnouncement reports whether garbage is kept because the nodes of a move's destination are unreachable.
func (collector *Collector) HasFailedAnnouncement() bool {
	return collector.announcer.hasFailed.Load()
}

// announceMoves requires garbageMutex. It returns nil once the old copies that cutoffs select may be freed.
func (collector *Collector) announceMoves(ctx context.Context, cutoffs metadata.Cutoffs) error {
	announcer := &collector.announcer
	if !cutoffs.Garbage.After(announcer.announcedAt) && cutoffs.Index == 0 && !cutoffs.SelectsOldCopies {
		return nil
	}
	announcer.commitMutex.Lock()
	startedAt := collector.Leader.GetClock().GetTime()
	announcer.commitMutex.Unlock()
	destinations, err := collector.listUnauditedDestinations(ctx)
	if err == nil && len(destinations) > 0 {
		err = collector.sendLineage(ctx, destinations)
	}
	announcer.hasFailed.Store(err != nil)
	if err == nil {
		announcer.announcedAt = startedAt
	}
	return err
}

// listUnauditedDestinations returns no volume if the tablet has no old copy. The audit that follows a seal has carried
// the count of all moves into its volume.
func (collector *Collector) listUnauditedDestinations(
	ctx context.Context,
) (destinations []volumemeta.Volume, err error) {
	hasOldCopies := false
	err = collector.Index.UseView(ctx, nil, func(view *volumeindex.View) {
		for _, entry := range view.Entries {
			hasOldCopies = hasOldCopies || entry.State.Usage.OldCopyBytes > 0
			isAudited := !slices.ContainsFunc(entry.State.Shards, func(current volumemeta.Shard) bool {
				return !current.IsTrimmed
			})
			if entry.State.Kind == volumemeta.PackedVolume && !isAudited {
				destinations = append(destinations, entry.State.Volume)
			}
		}
	})
	if !hasOldCopies {
		return nil, err
	}
	return destinations, err
}

// sendLineage has the nodes of volumes that are up store the root's lineage. It fails if more calls for one volume fail
// than its profile has parities.
func (collector *Collector) sendLineage(ctx context.Context, volumes []volumemeta.Volume) error {
	clusterMap := collector.Cluster.GetMap()
	locations := listUpLocations(clusterMap, volumes)
	if len(locations) == 0 {
		return nil
	}
	ctx, err := collector.Lineage.AuthorizeCalls(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	failures := map[topology.NodeID]error{}
	fanout.RunOnNodes(ctx, collector.Cluster, slices.Collect(maps.Keys(locations)),
		func(ctx context.Context, peer topology.Peer) {
			// A punch without ranges only passes the node's check of the lineage. A node that refuses this root refuses
			// its earlier states too.
			if err := collector.Storage.PunchRanges(ctx, locations[peer], nil); err != nil &&
				!errors.Is(err, storage.ErrObsoleteLeader) {
				mutex.Lock()
				defer mutex.Unlock()
				failures[peer.ID] = fmt.Errorf("node %s: %w", clusterMap.Nodes[peer.ID].Name, err)
			}
		})
	for index := range volumes {
		var volumeFailures []error
		for id, failure := range failures {
			if slices.Contains(volumes[index].ListSlotNodes(), id) {
				volumeFailures = append(volumeFailures, failure)
			}
		}
		if len(volumeFailures) > volumes[index].Profile.ParityCount {
			return fmt.Errorf("store the count of moved bytes on the nodes of volume %s: %w", volumes[index].ID,
				errors.Join(volumeFailures...))
		}
	}
	return nil
}

// listUpLocations returns one current shard of volumes for each node that is up.
func listUpLocations(clusterMap *cluster.Map, volumes []volumemeta.Volume) map[topology.Peer]storage.Location {
	locations := map[topology.Peer]storage.Location{}
	for index := range volumes {
		for _, entry := range volumes[index].Shards {
			if clusterMap.Nodes[entry.Node].IsUpStorage() {
				location := clusterMap.LocateShard(&volumes[index], entry)
				locations[location.Peer] = location
			}
		}
	}
	return locations
}
