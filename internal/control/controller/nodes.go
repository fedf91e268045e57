package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/planner"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	getNodeUsageMethod tablet.Method[uint64, UsageReport]      = "controller.GetNodeUsage"
	previewNodesMethod tablet.Method[PreviewRequest, *Preview] = "controller.PreviewNodes"
)

// NodeUsage is what volume records place on one node.
type NodeUsage struct {
	_ struct{} `cbor:",toarray"`
	// ShardCount includes pending and retiring shards. It is 0 only if no volume names the node.
	ShardCount int
	// StoredBytes is the size of the current shards, and PlannedBytes that size once the operations in progress have committed.
	StoredBytes, PlannedBytes int64
}

// UsageReport adds up the volumes of one or more tablets by node.
type UsageReport struct {
	Nodes map[topology.NodeID]NodeUsage
	// Drain holds the volumes that name a draining node.
	Drain Backlog
	// Moves holds the volumes with a move in progress.
	Moves Backlog
}

// visitVolumes calls visit for each volume, under a map of at least mapVersion. visit may keep a copy of the entry.
func (index *volumeIndex) visitVolumes(ctx context.Context, mapVersion uint64, visit func(*indexEntry, planner.Environment)) error {
	if _, err := index.cluster.SyncMapToVersion(ctx, mapVersion); err != nil {
		return err
	}
	if err := waitForAllocations(ctx, index.leader); err != nil {
		return err
	}
	return index.useView(ctx, nil, func(view *indexView) {
		for _, entry := range view.entries {
			visit(entry, view.environment)
		}
	})
}

func (inspector *volumeInspector) getNodeUsage(ctx context.Context, mapVersion uint64) (UsageReport, error) {
	report := UsageReport{Nodes: map[topology.NodeID]NodeUsage{}}
	err := inspector.index.visitVolumes(ctx, mapVersion, func(entry *indexEntry, environment planner.Environment) {
		report.addVolume(environment.Map, &entry.state, entry.step)
	})
	return report, err
}

// addVolume takes the next step of the volume.
func (report *UsageReport) addVolume(clusterMap *cluster.Map, state *metadata.VolumeState, step planner.Step) {
	operation, isDraining := state.Operation, false
	for index, listed := range state.ListAllShards() {
		usage, byteCount := NodeUsage{ShardCount: 1}, state.Usage.GetStoredBytes(listed.Role)
		if index < len(state.Shards) {
			usage.StoredBytes = byteCount
		}
		if operation == nil {
			usage.PlannedBytes = usage.StoredBytes
		} else if slices.Contains(operation.Kept, listed.Number) || slices.Contains(operation.Pending, listed) {
			usage.PlannedBytes = byteCount
		}
		report.addUsage(listed.Node, usage)
		isDraining = isDraining || clusterMap.Nodes[listed.Node].Intent.IsDraining
	}
	if isDraining {
		report.Drain.addVolume(state.ID, step.OmitBlockedConversion())
	}
	if operation.IsMove() {
		report.Moves.addVolume(state.ID, step)
	}
}

func (report *UsageReport) addUsage(id topology.NodeID, added NodeUsage) {
	usage := report.Nodes[id]
	usage.ShardCount += added.ShardCount
	usage.StoredBytes += added.StoredBytes
	usage.PlannedBytes += added.PlannedBytes
	report.Nodes[id] = usage
}

// CollectNodeUsage adds up the usage of all object tablets.
func CollectNodeUsage(ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map) (UsageReport, error) {
	total := UsageReport{Nodes: map[topology.NodeID]NodeUsage{}}
	err := callTablets(ctx, client, clusterMap, getNodeUsageMethod, clusterMap.Version, func(report UsageReport) {
		for id, usage := range report.Nodes {
			total.addUsage(id, usage)
		}
		total.Drain.AddBacklog(report.Drain)
		total.Moves.AddBacklog(report.Moves)
	})
	return total, err
}

// PreviewRequest asks what a drain or a stop of Nodes would mean for the volumes on them.
type PreviewRequest struct {
	MapVersion uint64
	Nodes      []topology.NodeID
	// AllowsOtherCohorts applies to a drain; see cluster.NodeIntent.
	IsDrain, AllowsOtherCohorts bool
	// In a stop, AlsoStopped count as down too. NeedsMargin applies GetRequiredTolerance, and otherwise 0 suffices.
	AlsoStopped []topology.NodeID
	NeedsMargin bool
	// TakenBytes is the free space that the drain of other tablets' volumes takes.
	TakenBytes NodeBytes
}

// NodeBytes holds a byte count for each node.
type NodeBytes map[topology.NodeID]int64

// subtractFreeBytes changes preview, which must be a result of cluster.Map.PreviewNodes.
func subtractFreeBytes(preview *cluster.Map, id topology.NodeID, byteCount int64) {
	if node, exists := preview.Nodes[id]; exists {
		node.FreeBytes, node.RepairFreeBytes = max(0, node.FreeBytes-byteCount), max(0, node.RepairFreeBytes-byteCount)
		preview.Nodes[id] = node
	}
}

// Preview is the answer to a PreviewRequest.
type Preview struct {
	// Refusals holds the volumes that could not be drained, or would fall below the required tolerance.
	Refusals Backlog
	// MinTolerance is the lowest fault tolerance after a stop, or math.MaxInt32 if no data is affected.
	MinTolerance int
	// OpenCount is the number of volumes on the nodes that still take writes.
	OpenCount int
	// CopiedBytes is what a drain writes to each node for the volumes that are not in Refusals.
	CopiedBytes NodeBytes
}

func newPreview() *Preview { return &Preview{MinTolerance: math.MaxInt32, CopiedBytes: NodeBytes{}} }

// planDrain subtracts the copies of the returned step from the free space in draining, so that later volumes cannot use it again.
func (preview *Preview) planDrain(state metadata.VolumeState, draining planner.Environment) planner.Step {
	step := planner.PlanDrain(state, draining)
	// The nodes have already subtracted the leases of a move in progress.
	if step.Action == planner.Begin && !state.Operation.IsMove() {
		for _, pending := range step.Next.Operation.Pending {
			byteCount := state.Usage.GetStoredBytes(pending.Role)
			preview.CopiedBytes[pending.Node] += byteCount
			subtractFreeBytes(draining.Map, pending.Node, byteCount)
		}
	}
	return step
}

func (preview *Preview) addPreview(added *Preview) {
	preview.Refusals.AddBacklog(added.Refusals)
	preview.OpenCount += added.OpenCount
	preview.MinTolerance = min(preview.MinTolerance, added.MinTolerance)
	for id, byteCount := range added.CopiedBytes {
		preview.CopiedBytes[id] += byteCount
	}
}

func (preview *Preview) exceedsFreeSpace(clusterMap *cluster.Map) bool {
	for id, byteCount := range preview.CopiedBytes {
		if byteCount > clusterMap.Nodes[id].FreeBytes {
			return true
		}
	}
	return false
}

func newNodeSet(ids ...topology.NodeID) map[topology.NodeID]bool {
	set := map[topology.NodeID]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

func (inspector *volumeInspector) previewNodes(ctx context.Context, request PreviewRequest) (*Preview, error) {
	selected, stopped := newNodeSet(request.Nodes...), newNodeSet(slices.Concat(request.Nodes, request.AlsoStopped)...)
	var entries []*indexEntry
	err := inspector.index.visitVolumes(ctx, request.MapVersion, func(entry *indexEntry, _ planner.Environment) {
		if entry.state.ContainsShard(func(listed metadata.Shard) bool { return selected[listed.Node] }) {
			entries = append(entries, new(*entry))
		}
	})
	clusterMap := inspector.cluster.GetMap()
	preview, draining := newPreview(), inspector.index.getEnvironment(clusterMap.PreviewNodes(request.Nodes, cluster.NewDrainChange(request.AllowsOtherCohorts)))
	for id, byteCount := range request.TakenBytes {
		subtractFreeBytes(draining.Map, id, byteCount)
	}
	visitErr := inspector.index.visitEntries(entries, func(entry *indexEntry) {
		if !entry.state.IsSealed {
			preview.OpenCount++
		}
		if entry.state.Usage.LogicalBytes == 0 {
			return
		}
		var step planner.Step
		if request.IsDrain {
			step = preview.planDrain(entry.state, draining)
		} else {
			hasOtherLoss := slices.ContainsFunc(entry.state.Shards, func(listed metadata.Shard) bool {
				return !selected[listed.Node] && (stopped[listed.Node] || !clusterMap.IsShardHealthy(listed))
			})
			tolerance := planner.GetToleranceWithout(clusterMap, entry.state, func(id topology.NodeID) bool { return stopped[id] })
			preview.MinTolerance = min(preview.MinTolerance, tolerance)
			step = planner.Step{IsBlocked: tolerance < GetRequiredTolerance(request.NeedsMargin && hasOtherLoss), Reason: DescribeTolerance(tolerance)}
			if len(entry.state.UndecodableBlocks) > 0 {
				preview.MinTolerance = min(preview.MinTolerance, -1)
				step = planner.Step{IsBlocked: true, Reason: "its undecodable blocks may need them; first delete the objects that " +
					"`restripe object damaged --unreadable` lists, and run `restripe gc --wait`"}
			}
		}
		if step.IsBlocked {
			preview.Refusals.addVolume(entry.state.ID, step)
		}
	})
	return preview, cmp.Or(err, visitErr)
}

// GetRequiredTolerance returns the fault tolerance that a volume or tablet must have after a stop. A stop may use all
// of it, as that of a rack does, unless something else is missing too.
func GetRequiredTolerance(hasOtherLoss bool) int {
	if hasOtherLoss {
		return 1
	}
	return 0
}

// DescribeTolerance says what a fault tolerance means for the volume or tablet that would have it.
func DescribeTolerance(tolerance int) string {
	if tolerance < 0 {
		return "would be unavailable"
	}
	return fmt.Sprintf("would survive %s", english.Plural(tolerance, "further node loss", ""))
}

// CollectPreviews combines the previews of all object tablets. If their drains together exceed the free space of a node,
// it repeats them in sequence, each with the space that the earlier ones leave.
func CollectPreviews(ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, request PreviewRequest) (Preview, error) {
	total := newPreview()
	request.MapVersion = clusterMap.Version
	err := callTablets(ctx, client, clusterMap, previewNodesMethod, request, total.addPreview)
	if err != nil || total.Refusals.VolumeCount > 0 || !total.exceedsFreeSpace(clusterMap) {
		return *total, err
	}
	total = newPreview()
	for _, id := range clusterMap.ListObjectTablets() {
		request.TakenBytes = maps.Clone(total.CopiedBytes)
		preview, err := previewNodesMethod.Call(ctx, client.Router, id, request)
		if err != nil {
			return Preview{}, err
		}
		total.addPreview(preview)
	}
	return *total, nil
}
