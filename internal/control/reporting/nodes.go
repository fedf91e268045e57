package reporting

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fanout"
	"restripe/internal/control/planner"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

const (
	GetNodeUsage tablet.Method[uint64, UsageReport]      = "controller.GetNodeUsage"
	PreviewNodes tablet.Method[PreviewRequest, *Preview] = "controller.PreviewNodes"
)

// NodeUsage is what volume records place on one node.
type NodeUsage struct {
	_ struct{} `cbor:",toarray"`
	// ShardCount includes pending and retiring shards. It is 0 only if no volume names the node.
	ShardCount int
	// StoredBytes is the size of the current shards, and PlannedBytes that size once the operations in progress have
	// committed.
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

// AddVolume takes the next step of the volume.
func (report *UsageReport) AddVolume(clusterMap *cluster.Map, state *volumemeta.VolumeState, step planner.Step) {
	operation, isDraining := state.Operation, false
	for index, listed := range state.ListAllShards() {
		usage, byteCount := NodeUsage{ShardCount: 1}, state.Usage.GetStoredBytes(listed.Role)
		if index < len(state.Shards) {
			usage.StoredBytes = byteCount
		}
		if operation == nil || planner.IsRebalanceMoveStopped(clusterMap, operation) {
			usage.PlannedBytes = usage.StoredBytes
		} else if slices.Contains(operation.Kept, listed.Number) || slices.Contains(operation.Pending, listed) {
			usage.PlannedBytes = byteCount
		}
		report.addUsage(listed.Node, usage)
		isDraining = isDraining || clusterMap.Nodes[listed.Node].Intent.IsDraining
	}
	if isDraining {
		report.Drain.AddVolume(state.ID, step.OmitBlockedConversion())
	}
	if operation.IsMove() {
		report.Moves.AddVolume(state.ID, step)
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
	err := fanout.CallTablets(ctx, client, clusterMap, GetNodeUsage, clusterMap.Version, func(report UsageReport) {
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

// Preview is the answer to a PreviewRequest.
type Preview struct {
	// Refusals holds the volumes that could not be drained, or would fall below the required tolerance.
	Refusals Backlog
	// MinTolerance is the lowest fault tolerance after a stop, or math.MaxInt32 if no data is affected.
	MinTolerance int
	// OpenCount is the number of volumes on the nodes that still take writes.
	OpenCount int
	// CopiedBytes is what a drain and its splits add to each node for the volumes that are not in Refusals.
	CopiedBytes NodeBytes
}

// MaxDrainRefusalCount is the number of refused volumes at which the preview of a drain ends. One suffices to refuse the
// drain, and each costs a search of all nodes.
const MaxDrainRefusalCount = 32

// IsDrainTruncated reports whether the preview of a drain may have omitted volumes.
func (preview *Preview) IsDrainTruncated() bool {
	return preview.Refusals.VolumeCount >= MaxDrainRefusalCount
}

// NewPreview returns the preview of no volume.
func NewPreview() *Preview { return &Preview{MinTolerance: math.MaxInt32, CopiedBytes: NodeBytes{}} }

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

// CollectPreviews combines the previews of all object tablets. If their drains together exceed the free space of a
// node, it repeats them in sequence, each with the space that the earlier ones leave.
func CollectPreviews(
	ctx context.Context, client *mapclient.Client, clusterMap *cluster.Map, request PreviewRequest,
) (Preview, error) {
	total := NewPreview()
	request.MapVersion = clusterMap.Version
	err := fanout.CallTablets(ctx, client, clusterMap, PreviewNodes, request, total.addPreview)
	if err != nil || total.Refusals.VolumeCount > 0 || !total.exceedsFreeSpace(clusterMap) {
		return *total, err
	}
	total = NewPreview()
	for _, id := range clusterMap.ListObjectTablets() {
		request.TakenBytes = maps.Clone(total.CopiedBytes)
		preview, err := PreviewNodes.Call(ctx, client.Router, id, request)
		if err != nil {
			return Preview{}, err
		}
		if total.addPreview(preview); total.IsDrainTruncated() {
			break
		}
	}
	return *total, nil
}
