// Package mapclient keeps a process's copy of the cluster map, and routes calls to tablets with it.
//
// The cached map never goes back to an earlier version or restore epoch. Only SyncMap is linearizable.
package mapclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/coalesce"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const (
	pollInterval   = 500 * time.Millisecond
	pollTimeout    = 10 * time.Second
	trySyncTimeout = 200 * time.Millisecond

	announcementCheckInterval = 100 * time.Millisecond
	announcementLifetime      = 2 * time.Second
	confirmedPollInterval     = 10 * time.Second
)

// Methods of the root tablet that the controllers and gateways call.
const (
	// GetDelta returns the changes after a version, linearizably.
	GetDelta tablet.Method[uint64, cluster.Delta] = "cluster.GetDelta"
	// PollDelta is GetDelta from tablet.ViewUnconfirmed, so the root sends no Raft messages for it.
	PollDelta tablet.Method[uint64, cluster.Delta] = "cluster.PollDelta"
	// PublishTablets records the memberships of tablets that have a leader. It ignores those that are obsolete.
	PublishTablets tablet.Method[[]Publication, metadata.Empty] = "cluster.PublishTablets"
)

// Publication is a leader's record of its tablet.
type Publication struct {
	Tablet cluster.Tablet
	// RestoreEpoch is that of the leader's replica. The membership indexes of different epochs cannot be compared.
	RestoreEpoch volumemeta.RestoreEpoch
}

// Client routes calls to tablets and caches the map.
type Client struct {
	RPC    *rpc.Client
	Router *routing.Router
	// CheckRestoreEpoch, if set before the first call, can refuse each answer of the root. It replaces the Router's pin
	// in the calls that fetch the map.
	CheckRestoreEpoch func(cached *cluster.Map, epoch volumemeta.RestoreEpoch) error

	seeds             []topology.Peer
	syncs             coalesce.Batcher[metadata.Empty, *cluster.Map]
	publications      coalesce.Batcher[Publication, metadata.Empty]
	announced         atomic.Pointer[announcement]
	isRootUnavailable atomic.Bool

	mutex   sync.RWMutex
	current *cluster.Map
	changed chan struct{}
	root    cluster.RootRecord
}

// New returns a client that finds the root tablet through the given addresses.
func New(rpcClient *rpc.Client, seedAddresses []string) *Client {
	client := &Client{RPC: rpcClient, current: &cluster.Map{}, changed: make(chan struct{})}
	for _, address := range seedAddresses {
		client.seeds = append(client.seeds, topology.Peer{Address: address})
	}
	client.Router = routing.NewRouter(rpcClient, client.listCandidates)
	return client
}

func (client *Client) listCandidates(id tablet.ID) []topology.Peer {
	members := client.GetMap().Tablets[id].Members
	if id != metadata.RootTablet && len(members) > 0 {
		return members
	}
	// The cached members of the root may all have been replaced, and the seeds too.
	announced := slices.Clone(client.GetRootRecord().Membership.Peers)
	members = slices.Concat(members, slices.DeleteFunc(announced, func(peer topology.Peer) bool {
		return slices.Contains(members, peer)
	}))
	isMember := func(seed topology.Peer) bool {
		return slices.ContainsFunc(members, func(member topology.Peer) bool { return member.Address == seed.Address })
	}
	return slices.Concat(members, slices.DeleteFunc(slices.Clone(client.seeds), isMember))
}

// GetMap returns the cached map.
func (client *Client) GetMap() *cluster.Map {
	current, _ := client.WatchMap()
	return current
}

// WatchMap returns the cached map and a channel that is closed when a newer one replaces it.
func (client *Client) WatchMap() (*cluster.Map, <-chan struct{}) {
	client.mutex.RLock()
	defer client.mutex.RUnlock()
	return client.current, client.changed
}

// BindToNode returns a context that also ends once the cached map lists the node id as not up.
func (client *Client) BindToNode(ctx context.Context, id topology.NodeID) (context.Context, context.CancelFunc) {
	return client.BindToNodeCondition(ctx, id, func(node cluster.Node) bool { return node.State == cluster.NodeUp })
}

// BindToNodeCondition returns a context that also ends once isUsable fails for the node id in the cached map.
func (client *Client) BindToNodeCondition(
	ctx context.Context, id topology.NodeID, isUsable func(cluster.Node) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			current, changed := client.WatchMap()
			if node, exists := current.Nodes[id]; exists && !isUsable(node) {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

// SyncMap returns a map that includes every change committed before the call.
func (client *Client) SyncMap(ctx context.Context) (*cluster.Map, error) {
	return client.syncs.SubmitRequest(ctx, metadata.Empty{}, func(
		ctx context.Context, _ []metadata.Empty,
	) (*cluster.Map, error) {
		return client.fetchMap(ctx, GetDelta)
	})
}

// PublishTablet calls PublishTablets, together with this process's other leaders.
func (client *Client) PublishTablet(ctx context.Context, entry cluster.Tablet) error {
	publication := Publication{Tablet: entry, RestoreEpoch: client.GetMap().Restore.Epoch}
	_, err := client.publications.SubmitRequest(ctx, publication, func(
		ctx context.Context, batch []Publication,
	) (metadata.Empty, error) {
		return PublishTablets.Call(ctx, client.Router, metadata.RootTablet, batch)
	})
	return err
}

// fetchMap may run concurrently: a delta also applies to any version between the requested one and its own.
func (client *Client) fetchMap(ctx context.Context, method tablet.Method[uint64, cluster.Delta]) (*cluster.Map, error) {
	return client.fetchChanges(ctx, method, client.GetMap())
}

// fetchChanges fetches the whole map if the cluster has been restored since base, because versions then start again.
func (client *Client) fetchChanges(
	ctx context.Context, method tablet.Method[uint64, cluster.Delta], base *cluster.Map,
) (*cluster.Map, error) {
	if client.CheckRestoreEpoch != nil {
		ctx = routing.WithAnyRestoreEpoch(ctx)
	}
	delta, err := method.Call(ctx, client.Router, metadata.RootTablet, base.Version)
	if ctx.Err() == nil {
		client.isRootUnavailable.Store(errors.Is(err, errkind.Unavailable))
	}
	if err != nil {
		return nil, err
	}
	if delta.Config != nil {
		if err := client.RPC.GetCredentials().AdvanceLevels(delta.Config.GetLevels()); err != nil {
			return nil, err
		}
	}
	if client.CheckRestoreEpoch != nil {
		if err := client.CheckRestoreEpoch(client.GetMap(), delta.RestoreEpoch); err != nil {
			return nil, err
		}
	}
	if base.Version != 0 && delta.RestoreEpoch > base.Restore.Epoch {
		return client.fetchChanges(ctx, method, &cluster.Map{})
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	switch cachedEpoch := client.current.Restore.Epoch; {
	case delta.RestoreEpoch < cachedEpoch:
		return nil, errkind.Unavailable.Errorf("a root of restore epoch %d has answered, and the cluster is in "+
			"epoch %d", delta.RestoreEpoch, cachedEpoch)
	case delta.RestoreEpoch > cachedEpoch:
		client.current = &cluster.Map{}
	}
	if delta.Version > client.current.Version {
		client.current = client.current.ApplyDelta(delta)
		client.setInitialization(client.current.InitializationID)
		close(client.changed)
		client.changed = make(chan struct{})
	}
	return client.current, nil
}

// updateMinRestoreEpoch requires client.mutex. Both epochs come from a root, so their restores are complete.
func (client *Client) updateMinRestoreEpoch() {
	client.Router.SetMinRestoreEpoch(uint32(max(client.current.Restore.Epoch, client.root.RestoreEpoch)))
}

// IsRootUnavailable reports whether the latest attempt to fetch the map has found no leader of the root.
func (client *Client) IsRootUnavailable() bool { return client.isRootUnavailable.Load() }

// SyncMapToVersion returns the cached map if it has reached version in the restore epoch of the latest answer, and
// otherwise calls SyncMap.
func (client *Client) SyncMapToVersion(ctx context.Context, version uint64) (*cluster.Map, error) {
	if current := client.GetMap(); current.Version >= version &&
		uint32(current.Restore.Epoch) >= client.Router.GetAnsweredRestoreEpoch() {
		return current, nil
	}
	return client.SyncMap(ctx)
}

// SyncMapForVolume refreshes the map if the volume names a node or an epoch that the map lacks. If that
// fails, those nodes count as down. It waits for a failover of the root only if it lacks a node's address.
func (client *Client) SyncMapForVolume(ctx context.Context, volume *volumemeta.Volume) {
	nodes := client.GetMap().Nodes
	if !client.SyncMapForAddresses(ctx, volume) &&
		slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
			return entry.AuditedEpoch > nodes[entry.Node].Epoch
		}) {
		client.TrySyncMap(ctx)
	}
}

// SyncMapForAddresses refreshes the map if it lacks the address of one of the volume's nodes, and reports whether it
// tried.
func (client *Client) SyncMapForAddresses(ctx context.Context, volume *volumemeta.Volume) bool {
	nodes := client.GetMap().Nodes
	isIncomplete := slices.ContainsFunc(volume.Shards, func(entry volumemeta.Shard) bool {
		return nodes[entry.Node].Address == ""
	})
	if isIncomplete {
		_, _ = client.SyncMap(ctx)
	}
	return isIncomplete
}

// TrySyncMap keeps the root tablet off the data path: without a prompt answer, the cached map stays as it is.
func (client *Client) TrySyncMap(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, trySyncTimeout)
	defer cancel()
	_, _ = client.SyncMap(ctx)
}

// announcement is a map version that the coordinator has reported as its latest.
type announcement struct {
	version    uint64
	receivedAt time.Time
}

// AnnounceVersion tells PollMap the coordinator's latest version.
func (client *Client) AnnounceVersion(version uint64) {
	client.announced.Store(&announcement{version, time.Now()})
}

// PollMap keeps the cached map fresh until ctx ends. It rarely calls the root while announcements confirm that map.
func (client *Client) PollMap(ctx context.Context) {
	var polledAt time.Time
	var lastErr error
	clock.RunPeriodically(ctx, "refresh the cluster map", announcementCheckInterval, func(ctx context.Context) error {
		interval := pollInterval
		if announced := client.announced.Load(); announced != nil &&
			time.Since(announced.receivedAt) < announcementLifetime {
			if announced.version <= client.GetMap().Version {
				interval = confirmedPollInterval
			} else if announced.receivedAt.After(polledAt) {
				interval = 0
			}
		}
		if time.Since(polledAt) < interval {
			return lastErr
		}
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		polledAt = time.Now()
		// The first map must be linearizable, because recovering replicas rely on its memberships being newer than
		// their start.
		if client.GetMap().Version == 0 {
			_, lastErr = client.SyncMap(ctx)
		} else {
			_, lastErr = client.fetchMap(ctx, PollDelta)
		}
		return lastErr
	})
}

// SyncTime returns the cluster time. It calls the root only if no tablet has reported that time to this client yet.
func (client *Client) SyncTime(ctx context.Context) (time.Time, error) {
	shared := client.Router.GetClock()
	if shared.HasTime() {
		return shared.GetTime(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		_, err := client.SyncMap(ctx)
		if shared.HasTime() {
			return shared.GetTime(), nil
		}
		if err != nil {
			return time.Time{}, errkind.Unavailable.Errorf("the cluster time is unknown: %w", err)
		}
		if clock.Sleep(ctx, announcementCheckInterval) != nil {
			return time.Time{}, errkind.Unavailable.Errorf("the cluster time is unknown: too few nodes confirm it")
		}
	}
}
