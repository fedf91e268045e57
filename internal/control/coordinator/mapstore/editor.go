package mapstore

import (
	"context"
	"maps"
	"slices"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/storage"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

// Tables of the root tablet that hold the map, with their keys.
const (
	// versionTable's single record is rewritten with each change to the map. Its version is the map's.
	versionTable table.Table[metadata.Empty] = 'V'
	configTable  table.Table[cluster.Config] = 'C' // single record
	nodeTable    table.Table[cluster.Node]   = 'N' // node ID
	tabletTable  table.Table[cluster.Tablet] = 'T' // tablet ID
	// purgeTable's single record is rewritten whenever a node leaves the map.
	purgeTable table.Table[metadata.Empty] = 'Y'
)

// LockKey serializes the transactions that change the map.
const LockKey = "map"

// Editor changes the map within a transaction. Its Map does not reflect the changes.
type Editor struct {
	*cluster.Map
	Transaction *tablet.Transaction
	// changes is nil outside ApplyEdit.
	changes *changeSet
}

// changeSet holds the results of an edit, which neither its Map nor the reads of its transaction show.
type changeSet struct {
	config cluster.Config
	// hasConfig is false while config is that of the Map.
	hasConfig bool
	nodes     map[topology.NodeID]cluster.Node
}

// PreviewMap returns the map with the configuration and the nodes that the edit has put so far.
func (editor Editor) PreviewMap() *cluster.Map {
	nodes := slices.Collect(maps.Values(editor.changes.nodes))
	return editor.ApplyDelta(cluster.Delta{Config: &editor.changes.config, Nodes: nodes})
}

// PutConfig replaces the configuration.
func (editor Editor) PutConfig(config cluster.Config) {
	if editor.changes != nil {
		editor.changes.config = config
		editor.changes.hasConfig = true
	}
	configTable.Put(editor.Transaction, nil, config)
	versionTable.Put(editor.Transaction, nil, metadata.Empty{})
}

// PutNode adds or replaces the record of node.
func (editor Editor) PutNode(node cluster.Node) {
	if editor.changes != nil {
		editor.changes.nodes[node.ID] = node
	}
	nodeTable.Put(editor.Transaction, table.AppendInteger(nil, node.ID), node)
	versionTable.Put(editor.Transaction, nil, metadata.Empty{})
}

// PutTablet adds or replaces the record of a tablet.
func (editor Editor) PutTablet(entry cluster.Tablet) {
	tabletTable.Put(editor.Transaction, table.AppendInteger(nil, entry.ID), entry)
	versionTable.Put(editor.Transaction, nil, metadata.Empty{})
}

// UpdateMap commits edit once for each request id, and returns its result.
func UpdateMap[Result any](
	ctx context.Context, store *Store, leader *tablet.Leader, id tablet.RequestID, edit func(Editor) (Result, error),
) (Result, error) {
	return tablet.Update(ctx, leader, id, LockKey, func(transaction *tablet.Transaction) (result Result, err error) {
		loaded, err := store.loadSnapshot(transaction)
		if err != nil {
			return result, err
		}
		err = ApplyEdit(loaded.Map, transaction, func(editor Editor) (err error) {
			result, err = edit(editor)
			return err
		})
		return result, err
	})
}

// ApplyEdit runs edit on base, and ends it with updateProtection.
func ApplyEdit(base *cluster.Map, transaction *tablet.Transaction, edit func(Editor) error) error {
	editor := Editor{base, transaction, &changeSet{config: base.Config, nodes: map[topology.NodeID]cluster.Node{}}}
	err := edit(editor)
	if err == nil {
		recordFormerHosts(editor)
		recordGatewayDepartures(editor)
		updateProtection(editor)
	}
	return err
}

// editMap commits edit, which may run more than once.
func (store *Store) editMap(ctx context.Context, leader *tablet.Leader, edit func(Editor) error) error {
	_, err := UpdateMap(ctx, store, leader, tablet.RequestID{}, func(editor Editor) (metadata.Empty, error) {
		return metadata.Empty{}, edit(editor)
	})
	return err
}

// HandleUpdate serves method by an edit of the map.
func HandleUpdate[Request any](
	store *Store, host *tablet.Host, method tablet.Method[Request, metadata.Empty],
	edit func(Editor, Request) error,
) {
	method.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request,
	) (metadata.Empty, error) {
		return UpdateMap(ctx, store, leader, id, func(editor Editor) (metadata.Empty, error) {
			return metadata.Empty{}, edit(editor, request)
		})
	})
}

// DeleteNode takes the node id out of the map.
func (editor Editor) DeleteNode(id topology.NodeID) {
	nodeTable.Delete(editor.Transaction, table.AppendInteger(nil, id))
	purgeTable.Put(editor.Transaction, nil, metadata.Empty{})
	versionTable.Put(editor.Transaction, nil, metadata.Empty{})
}

// ReadConfig returns the stored configuration without loading the map.
func ReadConfig(reader tablet.Reader) (config cluster.Config, exists bool, err error) {
	return configTable.Get(reader, nil)
}

// updateProtection ends every edit. It raises the failure domain, creates a missing ShardAccessKey, and counts a change
// that the nodes must store.
func updateProtection(editor Editor) {
	if !editor.changes.hasConfig && len(editor.changes.nodes) == 0 {
		return
	}
	next := editor.changes.config
	if next.FailureDomain != placement.RackDomain {
		next = reconfig.RaiseFailureDomain(editor.PreviewMap())
	}
	if next.ShardAccessKey == (storage.AccessKey{}) {
		next.ShardAccessKey = storage.NewAccessKey()
	}
	if next.FailureDomain == editor.FailureDomain && next.DeclinedDomain == editor.DeclinedDomain &&
		next.RevokedSerials == editor.RevokedSerials && next.GetLevels() == editor.GetLevels() &&
		next.ShardAccessKey == editor.ShardAccessKey &&
		next.Restrictions.ChangeCount == editor.Restrictions.ChangeCount {
		return
	}
	// A count of 0 tells RaiseFormat that the domain has yet to be derived.
	if !HasOlderFormat(next) {
		next.ProtectionChangeCount++
	}
	editor.PutConfig(next)
}

// PutConfigWithWindow stores config with the present state of its conversion window.
func (editor Editor) PutConfigWithWindow(config cluster.Config) {
	config.IsWindowClosed = !config.Settings.ConversionWindow.IsOpen(editor.Transaction.GetTime())
	editor.PutConfig(config)
}
