// Package mapstore stores the cluster map in the root tablet, and is the only code that writes its tables.
//
// Every change is one transaction through an Editor, which raises the map's version. The same transaction raises the
// failure domain if the nodes now attain a larger one.
package mapstore

import (
	"context"
	"errors"
	"slices"
	"sync"

	"restripe/internal/base/codec"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// AddMapRecord adds a record of the root tablet to delta, if it is part of the map.
func AddMapRecord(delta *cluster.Delta, record tablet.Record) (isMapRecord bool, err error) {
	config, isConfig, configErr := configTable.ParseRecord(record)
	node, isNode, nodeErr := nodeTable.ParseRecord(record)
	entry, isTablet, tabletErr := tabletTable.ParseRecord(record)
	switch {
	case isConfig:
		delta.Config = &config.Record
	case isNode:
		delta.Nodes = append(delta.Nodes, node.Record)
	case isTablet:
		delta.Tablets = append(delta.Tablets, entry.Record)
	}
	return isConfig || isNode || isTablet || versionTable.HasKey(record.Key), errors.Join(configErr, nodeErr, tabletErr)
}

// Store reads and changes the map in the root tablet. It caches the latest map that it has decoded.
type Store struct {
	mutex  sync.Mutex
	cached *snapshot
}

// New returns a store with an empty cache.
func New() *Store { return &Store{cached: &snapshot{Map: &cluster.Map{}}} }

// RegisterHandlers makes host serve the map to package mapclient.
func (store *Store) RegisterHandlers(host *tablet.Host) {
	mapclient.GetDelta.Handle(host, store.serveDelta)
	mapclient.PollDelta.Handle(host, store.servePoll)
}

// snapshot is the map with the version of each of its records, which are in key order.
type snapshot struct {
	*cluster.Map
	configs []*versionedRecord[cluster.Config]
	nodes   []*versionedRecord[cluster.Node]
	tablets []*versionedRecord[cluster.Tablet]
	// purgeVersion is the version in which a node last left the map.
	purgeVersion uint64
}

type versionedRecord[Record any] struct {
	key     string
	version uint64
	record  Record
}

// loadSnapshot decodes only the records that have changed since the last call. A cached
// snapshot that is newer than reader is a valid result too: a read may be linearized
// later, and a transaction fails its condition on the map version.
func (store *Store) loadSnapshot(reader tablet.Reader) (*snapshot, error) {
	version, err := versionTable.GetVersion(reader, nil)
	if err != nil {
		return nil, err
	}
	if version == 0 {
		return nil, cluster.ErrNotInitialized.Errorf("the cluster has not been initialized")
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	cached := store.cached
	if cached.Version >= version {
		return cached, nil
	}
	configs, configErr := reloadRecords(reader, configTable, cached.configs)
	nodes, nodeErr := reloadRecords(reader, nodeTable, cached.nodes)
	tablets, tabletErr := reloadRecords(reader, tabletTable, cached.tablets)
	purgeVersion, purgeErr := purgeTable.GetVersion(reader, nil)
	if err := errors.Join(configErr, nodeErr, tabletErr, purgeErr); err != nil {
		return nil, err
	}
	loaded := &snapshot{&cluster.Map{Version: version}, configs, nodes, tablets, purgeVersion}
	loaded.Map = cached.ApplyDelta(loaded.getDelta(cached.Version))
	store.cached = loaded
	return loaded, nil
}

// ReadStoredMap returns the map in host's replica of the root, which can be of any age, and that replica's applied
// index. storedMap is nil if host has no readable map.
func ReadStoredMap(host *tablet.Host) (storedMap *cluster.Map, appliedIndex uint64) {
	var loaded *snapshot
	var loadedIndex uint64
	err := host.ViewStoredState(metadata.RootTablet, func(reader tablet.Reader, index uint64) (err error) {
		loadedIndex = index
		loaded, err = New().loadSnapshot(reader)
		return err
	})
	if err != nil {
		return nil, 0
	}
	return loaded.Map, loadedIndex
}

// reloadRecords returns all records of source. It reuses those of previous whose version is unchanged.
func reloadRecords[Record any](
	reader tablet.Reader, source table.Table[Record], previous []*versionedRecord[Record],
) ([]*versionedRecord[Record], error) {
	records, prefix := make([]*versionedRecord[Record], 0, len(previous)), source.NewKey(nil)
	err := reader.Scan(prefix, table.GetPrefixEnd(prefix), func(key, value []byte, version uint64) (bool, error) {
		for len(previous) > 0 && previous[0].key < string(key) {
			previous = previous[1:]
		}
		if len(previous) > 0 && previous[0].key == string(key) && previous[0].version == version {
			records = append(records, previous[0])
			return true, nil
		}
		record, err := codec.Decode[Record](value)
		records = append(records, &versionedRecord[Record]{string(key), version, record})
		return true, err
	})
	return records, err
}

func (loaded *snapshot) getDelta(since uint64) cluster.Delta {
	delta := cluster.Delta{Version: loaded.Version, RestoreEpoch: loaded.Restore.Epoch}
	if since >= loaded.Version {
		return delta
	}
	if configs := listNewerRecords(loaded.configs, since); len(configs) > 0 {
		delta.Config = &configs[0]
	}
	delta.Nodes, delta.Tablets = listNewerRecords(loaded.nodes, since), listNewerRecords(loaded.tablets, since)
	delta.HasAllNodes = loaded.purgeVersion > since
	if delta.HasAllNodes {
		delta.Nodes = listNewerRecords(loaded.nodes, 0)
	}
	return delta
}

func listNewerRecords[Record any](all []*versionedRecord[Record], since uint64) (records []Record) {
	for _, entry := range all {
		if entry.version > since {
			records = append(records, entry.record)
		}
	}
	return records
}

// servePoll leaves a map of an older format to serveDelta, which migrates it.
func (store *Store) servePoll(
	ctx context.Context, leader *tablet.Leader, id tablet.RequestID, since uint64,
) (cluster.Delta, error) {
	loaded, err := tablet.ViewUnconfirmed(leader, store.loadSnapshot)
	if err != nil || loaded.FormatVersion < release.MinLevel {
		return store.serveDelta(ctx, leader, id, since)
	}
	return restrictDelta(ctx, loaded.getDelta(since)), nil
}

// restrictDelta withholds the key of the shards' tokens from the administrators that may not read shards.
func restrictDelta(ctx context.Context, delta cluster.Delta) cluster.Delta {
	caller := tablet.GetAuditedCaller(ctx)
	if delta.Config != nil && caller != nil && !slices.Contains(caller.Roles, rpc.RoleOperator) {
		delta.Config.ShardAccessKey = storage.AccessKey{}
	}
	return delta
}

// ViewMap returns the map, linearizably.
func (store *Store) ViewMap(ctx context.Context, leader *tablet.Leader) (*cluster.Map, error) {
	return tablet.View(ctx, leader, store.LoadMap)
}

// LoadMap returns the map of reader or a later one. It fails with cluster.ErrNotInitialized if there is none.
func (store *Store) LoadMap(reader tablet.Reader) (*cluster.Map, error) {
	loaded, err := store.loadSnapshot(reader)
	if err != nil {
		return nil, err
	}
	return loaded.Map, nil
}
