package coordinator

import (
	"context"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/metadata"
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

// mapLockKey serializes the transactions that change the map.
const mapLockKey = "map"

// mapEditor changes the map within a transaction. Its Map does not reflect the changes.
type mapEditor struct {
	*cluster.Map
	transaction *tablet.Transaction
	// changes is nil outside applyEdit.
	changes *mapChanges
}

// mapChanges holds the results of an edit, which neither its Map nor the reads of its transaction show.
type mapChanges struct {
	config cluster.Config
	// hasConfig is false while config is that of the Map.
	hasConfig bool
	nodes     map[topology.NodeID]cluster.Node
}

// putConfig replaces the configuration.
func (editor mapEditor) putConfig(config cluster.Config) {
	if editor.changes != nil {
		editor.changes.config = config
		editor.changes.hasConfig = true
	}
	configTable.Put(editor.transaction, nil, config)
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

// putNode adds or replaces the record of node.
func (editor mapEditor) putNode(node cluster.Node) {
	if editor.changes != nil {
		editor.changes.nodes[node.ID] = node
	}
	nodeTable.Put(editor.transaction, table.AppendInteger(nil, node.ID), node)
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

// putTablet adds or replaces the record of a tablet.
func (editor mapEditor) putTablet(entry cluster.Tablet) {
	tabletTable.Put(editor.transaction, table.AppendInteger(nil, entry.ID), entry)
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

// updateMap commits edit once for each request id, and returns its result.
func updateMap[Result any](
	ctx context.Context, store *mapStore, leader *tablet.Leader, id tablet.RequestID, edit func(mapEditor) (Result, error),
) (Result, error) {
	return tablet.Update(ctx, leader, id, mapLockKey, func(transaction *tablet.Transaction) (result Result, err error) {
		loaded, err := store.loadSnapshot(transaction)
		if err != nil {
			return result, err
		}
		err = applyEdit(loaded.Map, transaction, func(editor mapEditor) (err error) {
			result, err = edit(editor)
			return err
		})
		return result, err
	})
}

// applyEdit runs edit on base, and ends it with updateProtection.
func applyEdit(base *cluster.Map, transaction *tablet.Transaction, edit func(mapEditor) error) error {
	editor := mapEditor{base, transaction, &mapChanges{config: base.Config, nodes: map[topology.NodeID]cluster.Node{}}}
	err := edit(editor)
	if err == nil {
		updateProtection(editor)
	}
	return err
}

// editMap commits edit, which may run more than once.
func (store *mapStore) editMap(ctx context.Context, leader *tablet.Leader, edit func(mapEditor) error) error {
	_, err := updateMap(ctx, store, leader, tablet.RequestID{}, func(editor mapEditor) (metadata.Empty, error) {
		return metadata.Empty{}, edit(editor)
	})
	return err
}

// handleMapUpdate serves method by an edit of the map.
func handleMapUpdate[Request any](
	store *mapStore, host *tablet.Host, method tablet.Method[Request, metadata.Empty],
	edit func(mapEditor, Request) error,
) {
	method.Handle(host, func(ctx context.Context, leader *tablet.Leader, id tablet.RequestID, request Request) (metadata.Empty, error) {
		return updateMap(ctx, store, leader, id, func(editor mapEditor) (metadata.Empty, error) {
			return metadata.Empty{}, edit(editor, request)
		})
	})
}

// deleteNode takes the node id out of the map.
func (editor mapEditor) deleteNode(id topology.NodeID) {
	nodeTable.Delete(editor.transaction, table.AppendInteger(nil, id))
	purgeTable.Put(editor.transaction, nil, metadata.Empty{})
	versionTable.Put(editor.transaction, nil, metadata.Empty{})
}

// readConfig returns the stored configuration without loading the map.
func readConfig(reader tablet.Reader) (config cluster.Config, exists bool, err error) {
	return configTable.Get(reader, nil)
}
