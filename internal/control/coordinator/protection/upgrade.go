package protection

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/table"
)

const refusalTable table.Table[[]Refusal] = 0xe3 // single record

const (
	maxRefusalCount = 256
	refusalLifetime = 24 * time.Hour
)

// Methods of the root tablet.
const (
	// FinalizeUpgrade requires the highest format level that all nodes support. The root's leader activates it once
	// the nodes that are up have stored that. It fails with errkind.Conflict if only some nodes support a new level.
	FinalizeUpgrade tablet.Method[metadata.Empty, metadata.Empty] = "upgrade.Finalize"
	// RecordRefusal stores that a node could not join, unless maxRefusalCount others are listed.
	RecordRefusal tablet.Method[Refusal, metadata.Empty] = "upgrade.RecordRefusal"
	// ListRefusals returns the nodes that have been refused within refusalLifetime, and have not joined since.
	ListRefusals tablet.Method[metadata.Empty, []Refusal] = "upgrade.ListRefusals"
)

// Refusal describes a node whose release does not support the cluster's format level.
type Refusal struct {
	NodeName string       `cbor:"1,keyasint"`
	Release  release.Info `cbor:"2,keyasint"`
	// The root sets Time, and Incarnation to that of the node that has NodeName in the map, or 0.
	Time        time.Time `cbor:"3,keyasint,omitzero"`
	Incarnation uint64    `cbor:"4,keyasint,omitempty"`
}

func registerUpgradeHandlers(host *tablet.Host, store *mapstore.Store) {
	mapstore.HandleUpdate(store, host, FinalizeUpgrade, finalizeUpgrade)
	mapstore.HandleUpdate(store, host, RecordRefusal, recordRefusal)
	ListRefusals.Handle(host, func(
		ctx context.Context, leader *tablet.Leader, _ tablet.RequestID, _ metadata.Empty,
	) ([]Refusal, error) {
		return tablet.View(ctx, leader, func(reader tablet.Reader) ([]Refusal, error) {
			clusterMap, err := store.LoadMap(reader)
			if err != nil {
				return nil, err
			}
			return listRefusals(reader, clusterMap, leader.GetClock().GetTime())
		})
	})
}

func finalizeUpgrade(editor mapstore.Editor, _ metadata.Empty) error {
	level, outdatedNodes := reconfig.PlanFinalization(editor.Map)
	if level == editor.GetLevels().Required && len(outdatedNodes) > 0 {
		return reconfig.NewOutdatedNodeError(editor.Map, outdatedNodes)
	}
	// The map may still have the release of this node's previous process.
	if err := release.GetInfo().CheckLevels(release.Levels{Required: level}); err != nil {
		return err
	}
	if level > editor.GetLevels().Required {
		if err := refuseRackConflicts(editor.Map); err != nil {
			return err
		}
		next := editor.Config
		next.RequiredLevel = level
		editor.PutConfig(next)
	}
	return nil
}

// refuseRackConflicts keeps the activation of release.Level5 from marking nodes down, and from joining racks.
func refuseRackConflicts(clusterMap *cluster.Map) error {
	// Level 5 unifies further names of hosts.
	next := clusterMap.Config
	next.FormatVersion = release.Level5
	preview := clusterMap.ApplyDelta(cluster.Delta{Config: &next})
	nodes := preview.ListNodes(func(node cluster.Node) bool {
		return node.IsRunning() && (preview.GetRackConflicts().HasNode(node) || node.GetRack() != node.Rack)
	})
	if clusterMap.FormatVersion >= release.Level5 || len(nodes) == 0 {
		return nil
	}
	return errkind.Conflict.Errorf("node %s would count as down or in another rack, because a rack is unconfirmed or "+
		"its host has several: follow the warnings of `restripe status` first", nodes[0].Name)
}

// activateLevel permits the formats of the required level, once every node that is up refuses the binaries without it.
func (publisher *Publisher) activateLevel(ctx context.Context, clusterMap *cluster.Map) error {
	isReady := func(current *cluster.Map) bool {
		isUp := func(node cluster.Node) bool { return node.State == cluster.NodeUp }
		return current.RequiredLevel > current.FormatVersion && !mapstore.HasOlderFormat(current.Config) &&
			!slices.ContainsFunc(publisher.listPendingNodes(current), isUp)
	}
	if !isReady(clusterMap) {
		return nil
	}
	return publisher.root.EditMap(ctx, func(editor mapstore.Editor) error {
		if isReady(editor.Map) {
			slog.Info("activating a format level", "from", editor.FormatVersion, "to", editor.RequiredLevel)
			next := editor.Config
			next.FormatVersion = next.RequiredLevel
			editor.PutConfig(next)
		}
		return nil
	})
}

// listRefusals omits those that are obsolete in clusterMap.
func listRefusals(reader tablet.Reader, clusterMap *cluster.Map, now time.Time) ([]Refusal, error) {
	refusals, _, err := refusalTable.Get(reader, nil)
	if len(refusals) == 0 {
		return nil, err
	}
	holders := mapstore.IndexNameHolders(clusterMap)
	return slices.DeleteFunc(refusals, func(refusal Refusal) bool {
		return now.Sub(refusal.Time) > refusalLifetime ||
			holders[refusal.NodeName].Incarnation != refusal.Incarnation ||
			refusal.Release.CheckLevels(clusterMap.GetLevels()) == nil
	}), nil
}

// recordRefusal writes nothing for most restarts of a refused node by its supervisor.
func recordRefusal(editor mapstore.Editor, refusal Refusal) error {
	refusal.Time = editor.Transaction.GetTime()
	refusals, err := listRefusals(editor.Transaction, editor.Map, refusal.Time)
	if err != nil {
		return err
	}
	index, exists := slices.BinarySearchFunc(refusals, refusal, func(a, b Refusal) int {
		return cmp.Compare(a.NodeName, b.NodeName)
	})
	refusal.Incarnation = mapstore.IndexNameHolders(editor.Map)[refusal.NodeName].Incarnation
	switch {
	case !exists && len(refusals) < maxRefusalCount:
		refusals = slices.Insert(refusals, index, refusal)
	case exists && (refusals[index].Release != refusal.Release || refusal.Time.Sub(refusals[index].Time) > time.Hour):
		refusals[index] = refusal
	default:
		return nil
	}
	refusalTable.Put(editor.Transaction, nil, refusals)
	return nil
}
