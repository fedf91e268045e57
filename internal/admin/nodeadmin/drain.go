package nodeadmin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/config"
	"restripe/internal/control/fanout"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// StartDrain begins to move everything off the selected nodes, unless the other nodes cannot take it.
// Without allowsOtherCohorts, only the nodes of each volume's own cohort count.
func (client *Client) StartDrain(ctx context.Context, selector cluster.NodeSelector, allowsOtherCohorts bool) error {
	check := func(selected selection) error {
		plan, err := client.planDrain(ctx, selected, allowsOtherCohorts)
		if err != nil {
			return err
		}
		return plan.GetError()
	}
	return client.changeIntents(ctx, selector,
		intentChange{check: check, apply: cluster.NewDrainChange(allowsOtherCohorts)})
}

// CancelDrain returns the selected nodes to service. What has moved stays where it is. It returns the fitted profile of
// each cohort whose policy is too wide for the failure domain.
func (client *Client) CancelDrain(
	ctx context.Context, selector cluster.NodeSelector,
) (narrowed map[string]erasure.Profile, err error) {
	err = client.changeIntents(ctx, selector, intentChange{apply: func(node *cluster.Node) {
		node.Intent.IsDraining, node.Intent.AllowsOtherCohorts = false, false
	}})
	if err != nil {
		return nil, err
	}
	return client.listNarrowedProfiles(ctx)
}

// PlanDrain runs the checks of StartDrain, and changes nothing.
func (client *Client) PlanDrain(
	ctx context.Context, selector cluster.NodeSelector, allowsOtherCohorts bool,
) (*DrainPlan, error) {
	selected, err := client.selectNodes(ctx, selector)
	if err != nil {
		return nil, err
	}
	return client.planDrain(ctx, selected, allowsOtherCohorts)
}

func (client *Client) planDrain(ctx context.Context, selected selection, allowsOtherCohorts bool) (*DrainPlan, error) {
	selected, unresponsive, err := client.probeSelection(ctx, selected)
	if err != nil {
		return nil, err
	}
	selected.Map = selected.PreviewNodes(unresponsive, markStopped)
	usage, err := reporting.CollectNodeUsage(ctx, client.Cluster, selected.Map)
	if err != nil {
		return nil, err
	}
	draining := selected.PreviewNodes(selected.listIDs(), cluster.NewDrainChange(allowsOtherCohorts))
	drainingIDs := cluster.ListNodeIDs(draining.ListNodes(func(node cluster.Node) bool {
		return node.Intent.IsDraining
	}))
	gatewayReasons, err := client.fetchGatewayRefusals(ctx, draining.PreviewNodes(drainingIDs, markStopped),
		selected.nodes)
	if err != nil {
		return nil, err
	}
	roleReasons := slices.Concat(gatewayReasons, listReplicaRefusals(draining))
	if len(roleReasons) > 0 {
		roleReasons[len(roleReasons)-1] += " (first start other hosts with that role, or give it to them with roles= " +
			"and `restripe deploy`)"
	}
	reasons := slices.Concat(
		listWriteRefusals(draining),
		listPlacementRefusals(selected.Map, selected.listIDs(), cluster.NewDrainChange(allowsOtherCohorts)),
		listToleranceRefusals(selected.Map, draining), listUnconfirmedRackRefusals(selected.Map, draining),
		listSpaceRefusals(draining, usage), roleReasons,
	)
	if cohortReasons := listCohortRefusals(selected, usage, allowsOtherCohorts); len(cohortReasons) > 0 {
		return newDrainPlan(selected, usage, nil, append(reasons, cohortReasons...)), nil
	}
	request := reporting.PreviewRequest{
		Nodes: selected.listIDs(), IsDrain: true, AllowsOtherCohorts: allowsOtherCohorts,
	}
	preview, err := reporting.CollectPreviews(ctx, client.Cluster, selected.Map, request)
	if preview.Refusals.VolumeCount > 0 {
		reason := describeRefusals(preview.Refusals, "cannot move")
		if preview.IsDrainTruncated() {
			reason = "at least " + reason
		}
		reasons = append(reasons, reason)
	}
	return newDrainPlan(selected, usage, preview.CopiedBytes, reasons), err
}

// listWriteRefusals names the lack of nodes for a new volume under the policy of some cohort.
func listWriteRefusals(clusterMap *cluster.Map) []string {
	nodes := clusterMap.ListNodes(func(node cluster.Node) bool { return node.IsUpStorage() && node.IsInService() })
	requiredCount := 0
	for cohort := range clusterMap.CountCohortNodes() {
		requiredCount = max(requiredCount, clusterMap.GetWriteNodeCount(clusterMap.GetPolicy(cohort).Profile))
	}
	if len(nodes) < requiredCount {
		return []string{
			fmt.Sprintf("a write needs %d storage nodes, and %d would be usable", requiredCount, len(nodes)),
		}
	}
	return nil
}

// listToleranceRefusals repeats a check of the root, so that a refusal has all of its reasons.
func listToleranceRefusals(before, draining *cluster.Map) []string {
	if err := reconfig.CheckRequiredDomains(draining, before); err != nil {
		return []string{err.Error()}
	}
	return nil
}

// listUnconfirmedRackRefusals refuses a drain after which only the recorded racks would count. The other checks use the
// racks of draining, so they would miss the loss of an unconfirmed one.
func listUnconfirmedRackRefusals(before, draining *cluster.Map) []string {
	if !draining.HasTooFewConfiguredRacks() || before.HasTooFewConfiguredRacks() {
		return nil
	}
	return []string{
		"the other nodes may not survive the loss of an unconfirmed rack (first correct the files that " +
			"`restripe status` names, or run `restripe node confirm`)",
	}
}

func listSpaceRefusals(clusterMap *cluster.Map, usage reporting.UsageReport) []string {
	var requiredBytes, freeBytes int64
	for id, node := range clusterMap.Nodes {
		if node.Intent.IsDraining {
			requiredBytes += usage.Nodes[id].StoredBytes
		} else if !node.State.NeedsRebuild() {
			freeBytes += node.FreeBytes
		}
	}
	if requiredBytes > freeBytes {
		return []string{
			fmt.Sprintf("the draining nodes hold %d bytes, and the others have %d free", requiredBytes, freeBytes),
		}
	}
	return nil
}

// listReplicaRefusals names the first tablet that cannot replace its draining members, or would lose its rack
// tolerance.
func listReplicaRefusals(clusterMap *cluster.Map) []string {
	// Maintenance only delays a replacement.
	returning := clusterMap.ListNodes(func(node cluster.Node) bool {
		return node.IsInMaintenance() && !node.State.NeedsRebuild()
	})
	clusterMap = clusterMap.PreviewNodes(cluster.ListNodeIDs(returning), markReturned)
	isDraining := func(member topology.Peer) bool { return clusterMap.Nodes[member.ID].Intent.IsDraining }
	for _, id := range slices.Sorted(maps.Keys(clusterMap.Tablets)) {
		members := clusterMap.Tablets[id].Members
		if !slices.ContainsFunc(members, isDraining) {
			continue
		}
		if placed := voterplan.PlaceMembers(clusterMap, members); slices.ContainsFunc(placed, isDraining) {
			return []string{
				fmt.Sprintf("tablet %d needs %d members, and too few other nodes with the %s role are up", id,
					len(placed), config.RoleMetadata),
			}
		} else if clusterMap.SurvivesRackLoss(members) && !clusterMap.SurvivesRackLoss(placed) {
			return []string{
				fmt.Sprintf("too few other racks with the %s role: tablet %d would not survive the loss of a rack",
					config.RoleMetadata, id),
			}
		}
	}
	return nil
}

// WaitForDrain returns once the selected nodes are empty. It fails if their drain is cancelled or blocked.
func (client *Client) WaitForDrain(
	ctx context.Context, selector cluster.NodeSelector, onProgress func(pending string),
) error {
	var blockage adminconn.BlockageTimer
	return client.WaitUntil(ctx, func() (string, error) {
		selected, err := client.selectNodes(ctx, selector)
		if err != nil {
			return "", err
		}
		usage, err := reporting.CollectNodeUsage(ctx, client.Cluster, selected.Map)
		if err != nil {
			return "", err
		}
		pending, err := describeDrain(selected, usage, &blockage, time.Now())
		if pending == "" && err == nil {
			pending, err = client.describeUnpublishedReplica(ctx, selected)
		}
		onProgress(pending)
		return pending, err
	})
}

// describeUnpublishedReplica asks the leaders for their members. One that has added a selected node just before its
// drain began may not have told the map yet.
func (client *Client) describeUnpublishedReplica(ctx context.Context, selected selection) (pending string, err error) {
	ids := selected.listIDs()
	addMembership := func(membership replicaset.Membership) {
		isSelected := func(member tablet.Member) bool { return slices.Contains(ids, member.Peer.ID) }
		if slices.ContainsFunc(membership.Members, isSelected) {
			pending = fmt.Sprintf("a replica of tablet %d remains", membership.Tablet)
		}
	}
	root, err := adminconn.CallRoot(ctx, client.Conn, replicaset.GetMembership, metadata.Empty{})
	if err != nil {
		return "", err
	}
	addMembership(root)
	err = fanout.CallTablets(ctx, client.Cluster, selected.Map, replicaset.GetMembership, metadata.Empty{}, addMembership)
	return pending, err
}

// describeDrain fails once the drain has been blocked for adminconn.BlockedTimeout. A target that has just become full
// blocks a move only until the map has its free space.
func describeDrain(
	selected selection, usage reporting.UsageReport, blockage *adminconn.BlockageTimer, observedAt time.Time,
) (pending string, err error) {
	var total NodeEntry
	for _, node := range newNodeReport(selected, usage).Nodes {
		if !node.IsDraining {
			return "", errkind.Conflict.Errorf("the drain of node %s has been cancelled", node.Name)
		}
		total.ShardCount += node.ShardCount
		total.StoredBytes += node.StoredBytes
		total.ReplicaCount += node.ReplicaCount
	}
	if total.IsEmpty() {
		return "", nil
	}
	if blockage.AddObservation(total.ShardCount > 0 && usage.Drain.IsBlocked(), observedAt) > adminconn.BlockedTimeout {
		return "", errors.New("the drain is blocked: " + describeRefusals(usage.Drain, "cannot move") +
			describeAbsentTargets(selected.Map, usage.Drain))
	}
	pending = fmt.Sprintf("%s (%s) and %s remain",
		english.Plural(total.ShardCount, "shard", ""), config.Size(total.StoredBytes), english.Plural(
			total.ReplicaCount, "tablet replica", ""))
	if total.ShardCount == 0 {
		return describe.JoinReasons(append([]string{pending}, listReplicaRefusals(selected.Map)...)), nil
	}
	return pending + "; " + describe.FormatBacklog(usage.Drain, "a move") +
		describeAbsentTargets(selected.Map, usage.Drain), nil
}

// describeAbsentTargets returns a suffix that names the storage nodes that are down or lost, if a volume of backlog
// waits. A placement omits those nodes, so its error names none.
func describeAbsentTargets(clusterMap *cluster.Map, backlog reporting.Backlog) string {
	var names []string
	for _, node := range clusterMap.ListNodes(cluster.Node.IsPermanentStorage) {
		if node.State != cluster.NodeUp {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 || backlog.BlockedCount == 0 && backlog.WaitReason == "" {
		return ""
	}
	return "; down or lost: " + describe.JoinNames(names)
}

// DrainPlan is what a drain would move, and why it would be refused.
type DrainPlan struct {
	// Nodes are the selected ones, with what they hold now.
	Nodes        []NodeEntry `json:"nodes"`
	ShardCount   int         `json:"shard_count"`
	StoredBytes  int64       `json:"stored_bytes"`
	ReplicaCount int         `json:"replica_count"`
	// CopiedBytesByCohort is what the other nodes of each cohort would receive. It includes the shards that must move
	// with those of Nodes, and the growth of the splits that must precede the moves. It omits the volumes that cannot move
	// or are moving already, and is incomplete if many cannot.
	CopiedBytesByCohort map[string]int64 `json:"copied_bytes_by_cohort"`
	DestinationCount    int              `json:"destination_count"`
	// DurationSeconds is estimated from the repair cap and the rates of the disks.
	DurationSeconds float64 `json:"duration_seconds"`
	// IsPossible is true if Reasons is empty.
	IsPossible bool     `json:"possible"`
	Reasons    []string `json:"reasons"`
}

func newDrainPlan(
	selected selection, usage reporting.UsageReport, copied reporting.NodeBytes, reasons []string,
) *DrainPlan {
	plan := &DrainPlan{
		Nodes: newNodeReport(selected, usage).Nodes, CopiedBytesByCohort: map[string]int64{},
		IsPossible: len(reasons) == 0, Reasons: append([]string{}, reasons...),
	}
	for _, node := range plan.Nodes {
		plan.ShardCount += node.ShardCount
		plan.StoredBytes += node.StoredBytes
		plan.ReplicaCount += node.ReplicaCount
	}
	for id, byteCount := range copied {
		if byteCount > 0 {
			plan.CopiedBytesByCohort[selected.Nodes[id].Cohort] += byteCount
			plan.DestinationCount++
		}
	}
	demands := reporting.LinkDemands{}
	for id, byteCount := range copied {
		demands[id] = reporting.LinkDemand{ReceivedBytes: byteCount}
	}
	for _, node := range selected.nodes {
		demands[node.ID] = reporting.LinkDemand{SentBytes: usage.Nodes[node.ID].StoredBytes}
	}
	plan.DurationSeconds = demands.EstimateDrain(selected.Map).Seconds()
	return plan
}

// GetError returns nil if the drain is possible.
func (plan *DrainPlan) GetError() error {
	if plan.IsPossible {
		return nil
	}
	return errkind.Conflict.Errorf("the drain is refused: %s", describe.JoinReasons(plan.Reasons))
}

// listNarrowedProfiles returns each fitted profile that differs from its cohort's policy.
func (client *Client) listNarrowedProfiles(ctx context.Context) (map[string]erasure.Profile, error) {
	current, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return current.ListFittedProfiles(), nil
}
