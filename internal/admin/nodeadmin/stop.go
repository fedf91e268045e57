package nodeadmin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/admin/adminconn"
	"restripe/internal/admin/describe"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/replicaset"
	"restripe/internal/control/reporting"
	"restripe/internal/tablet"
)

// loadBalancerDelay lets a load balancer that polls every 2 seconds find a gateway ready twice, before the next one
// stops.
const loadBalancerDelay = 6 * time.Second

// ErrUnsafeStop means that some nodes should not be stopped now.
const ErrUnsafeStop errkind.Kind = "unsafe stop"

// StopReport says whether Nodes may stop. Nodes that are down, unresponsive, unaudited or in maintenance count as
// stopped already.
type StopReport struct {
	IsSafe bool     `json:"safe"`
	Nodes  []string `json:"nodes"`
	// StoppedNodes are the other nodes that are down, unresponsive or in maintenance.
	StoppedNodes []string `json:"stopped_nodes"`
	// MinFaultTolerance is the number of further node losses that all volumes and tablets on the nodes would survive.
	MinFaultTolerance int `json:"min_fault_tolerance"`
	// Reasons is empty if the stop is safe.
	Reasons []string `json:"reasons"`
	// OmittedNodes are those of Nodes that a maintenance does not cover, because they were down before it.
	OmittedNodes []string `json:"omitted_nodes,omitempty"`
	// leaderCount is the number of tablets that the nodes lead and could hand over. openCount volumes on them take
	// writes.
	leaderCount, openCount int
	// lacksMaintenance is true if one of Nodes is neither in maintenance nor omitted.
	lacksMaintenance bool
}

// GetError returns an ErrUnsafeStop with the reasons, or nil.
func (report *StopReport) GetError() error {
	if report.IsSafe {
		return nil
	}
	subject := describe.JoinNames(report.Nodes)
	if len(report.StoppedNodes) > 0 {
		subject += " in addition to " + describe.JoinNames(report.StoppedNodes)
	}
	return ErrUnsafeStop.Errorf("it is not safe to stop %s: %s", subject, describe.JoinReasons(report.Reasons))
}

// CheckStop changes nothing, so its answer does not bind other administrators. That of StartMaintenance does.
func (client *Client) CheckStop(ctx context.Context, selector cluster.NodeSelector) (*StopReport, error) {
	selected, err := client.selectNodes(ctx, selector)
	if err != nil {
		return nil, err
	}
	return client.checkStop(ctx, selected, false)
}

// probeSelection returns selected under a map that has the verdicts of fresh probes, and the nodes that are
// unresponsive.
func (client *Client) probeSelection(ctx context.Context, selected selection) (selection, []topology.NodeID, error) {
	unresponsive, err := client.ListUnresponsiveNodes(ctx)
	if err != nil {
		return selected, nil, err
	}
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return selected, nil, err
	}
	return selected.updateMap(clusterMap), unresponsive, nil
}

// checkStop sets OmittedNodes only if mayOmitNodes is set.
func (client *Client) checkStop(ctx context.Context, selected selection, mayOmitNodes bool) (*StopReport, error) {
	startedAt := time.Now()
	// Every node is probed first, so a restart that the map has missed counts too.
	unresponsive, err := client.ListUnresponsiveNodes(ctx)
	if err != nil {
		return nil, err
	}
	// A reply from before startedAt may be that of a process whose node is up again with an empty disk.
	health, err := adminconn.CallRoot(ctx, client.Conn, clusterstate.GetReport, time.Since(startedAt))
	if err != nil {
		return nil, err
	}
	clusterMap, err := client.Cluster.SyncMapToVersion(ctx, health.MapVersion)
	if err != nil {
		return nil, err
	}
	request := reporting.PreviewRequest{
		Nodes: selected.listIDs(), NeedsMargin: true,
		AlsoStopped: append(unresponsive, cluster.ListNodeIDs(clusterMap.ListNodes(cluster.Node.IsInMaintenance))...),
	}
	preview, err := reporting.CollectPreviews(ctx, client.Cluster, clusterMap, request)
	if err != nil {
		return nil, err
	}
	stopped := clusterMap.PreviewNodes(slices.Concat(request.Nodes, request.AlsoStopped), markStopped)
	report := &StopReport{
		MinFaultTolerance: min(preview.MinTolerance, clusterMap.Settings.Code.ParitySlots), StoppedNodes: []string{},
		Reasons: []string{}, openCount: preview.OpenCount,
	}
	if preview.Refusals.VolumeCount > 0 {
		report.Reasons = append(report.Reasons, describeRefusals(preview.Refusals,
			english.PluralWord(preview.Refusals.VolumeCount, "is", "are")+" at risk"))
	}
	selected = selected.updateMap(clusterMap)
	if mayOmitNodes {
		report.OmittedNodes = listEarlierOutages(selected.nodes)
	}
	report.addNodes(stopped, selected.nodes)
	report.Reasons = append(report.Reasons, listGatewayRefusals(stopped, selected.nodes, health)...)
	if slices.ContainsFunc(selected.nodes, cluster.Node.IsUpStorage) {
		report.Reasons = append(report.Reasons,
			listPlacementRefusals(clusterMap.PreviewNodes(unresponsive, markStopped), request.Nodes, markStopped)...)
	}
	for _, membership := range health.Memberships {
		report.addTablet(clusterMap, stopped, membership, request.Nodes)
	}
	report.IsSafe = len(report.Reasons) == 0
	return report, nil
}

// listEarlierOutages names the nodes that are down outside a maintenance. One of their rack or host must neither delay
// their repair nor wait for their return. The result is empty if all nodes have failed, since their outage is then the
// subject of the maintenance.
func listEarlierOutages(nodes []cluster.Node) (names []string) {
	if !slices.ContainsFunc(nodes, func(node cluster.Node) bool {
		return node.State == cluster.NodeUp || node.IsInMaintenance()
	}) {
		return nil
	}
	for _, node := range nodes {
		if node.State == cluster.NodeDown && !node.IsInMaintenance() {
			names = append(names, node.Name)
		}
	}
	return names
}

func (report *StopReport) addNodes(stopped *cluster.Map, nodes []cluster.Node) {
	for _, node := range nodes {
		report.Nodes = append(report.Nodes, node.Name)
		report.lacksMaintenance = report.lacksMaintenance ||
			!stopped.Nodes[node.ID].IsInMaintenance() && !slices.Contains(report.OmittedNodes, node.Name)
	}
	for _, node := range stopped.ListNodes(func(node cluster.Node) bool {
		return node.State == cluster.NodeDown || node.State == cluster.NodeLost
	}) {
		if !slices.Contains(report.Nodes, node.Name) {
			report.StoppedNodes = append(report.StoppedNodes, node.Name)
		}
	}
	if slices.ContainsFunc(nodes, cluster.Node.IsUpStorage) {
		report.Reasons = append(report.Reasons, listWriteRefusals(stopped)...)
	}
}

// addTablet checks every step of a change of members, because the change can advance between the check and the stop.
func (report *StopReport) addTablet(
	clusterMap, stopped *cluster.Map, membership replicaset.Membership, ids []topology.NodeID,
) {
	var refusal error
	for _, voters := range membership.ListVoterSets(clusterMap) {
		remainingCount, selectedCount := 0, 0
		for _, member := range voters {
			// A learner catches up before it votes.
			if slices.Contains(ids, member.Peer.ID) {
				selectedCount++
			} else if (member.IsCurrent || !member.IsVoter) && stopped.Nodes[member.Peer.ID].State == cluster.NodeUp {
				remainingCount++
			}
		}
		if selectedCount == 0 {
			continue
		}
		tolerance := remainingCount - (len(voters)/2 + 1)
		report.MinFaultTolerance = min(report.MinFaultTolerance, tolerance)
		if tolerance < reporting.GetRequiredTolerance(remainingCount+selectedCount < len(voters)) {
			refusal = cmp.Or(refusal, fmt.Errorf("tablet %d %s, with %d of %d voters",
				membership.Tablet, reporting.DescribeTolerance(tolerance), remainingCount, len(voters)))
		} else if err := checkSpaceAfterStop(stopped, voters, membership.MembersLowOnSpace); err != nil {
			refusal = cmp.Or(refusal, fmt.Errorf("tablet %d would refuse writes: %w", membership.Tablet, err))
		}
	}
	if refusal != nil {
		report.Reasons = append(report.Reasons, refusal.Error())
	}
	isSuccessor := func(member tablet.Member) bool {
		return member.IsVoter && member.IsCurrent && stopped.Nodes[member.Peer.ID].IsInService()
	}
	if slices.Contains(ids, membership.Leader) && slices.ContainsFunc(membership.Members, isSuccessor) {
		report.leaderCount++
	}
}

// checkSpaceAfterStop fails if a quorum of voters would need one of lowIDs, unless the tablet refuses writes already.
func checkSpaceAfterStop(stopped *cluster.Map, voters []tablet.Member, lowIDs []topology.NodeID) error {
	var before, after []tablet.Member
	for _, member := range voters {
		member.IsVoter, member.IsCurrent = true, member.IsCurrent || !member.IsVoter
		before = append(before, member)
		member.IsAwaited, member.IsCurrent = false, member.IsCurrent &&
			stopped.Nodes[member.Peer.ID].State == cluster.NodeUp
		after = append(after, member)
	}
	isLow := func(id topology.NodeID) bool { return slices.Contains(lowIDs, id) }
	if acceptsWrites := tablet.CheckVoterSpace(before, isLow) == nil; !acceptsWrites {
		return nil
	}
	return tablet.CheckVoterSpace(after, isLow)
}

// MaintenanceRequest puts nodes in maintenance, or extends it, until Duration from now.
type MaintenanceRequest struct {
	cluster.NodeSelector
	Duration time.Duration
	// ShouldWait repeats the check until the stop is safe. IsForced ignores its result.
	ShouldWait, IsForced bool
}

// StartMaintenance returns once the nodes may be stopped: they are in maintenance, take no writes and lead no tablet.
func (client *Client) StartMaintenance(
	ctx context.Context, request MaintenanceRequest, onProgress func(pending string),
) (report *StopReport, err error) {
	mayOmitNodes := len(request.Names) == 0
	isOmitted := func(node cluster.Node) bool { return slices.Contains(report.OmittedNodes, node.Name) }
	check := func(selected selection) (err error) {
		if report, err = client.checkStop(ctx, selected, mayOmitNodes); err != nil || request.IsForced {
			return err
		}
		return report.GetError()
	}
	err = client.WaitUntil(ctx, func() (string, error) {
		err := client.changeIntents(ctx, request.NodeSelector,
			intentChange{check: check, isOmitted: isOmitted, maintenanceDuration: request.Duration})
		if request.ShouldWait && errkind.GetKind(err) == ErrUnsafeStop {
			onProgress(err.Error())
			return err.Error(), nil
		}
		return "", err
	})
	if err != nil {
		return nil, err
	}
	// Only now can no volume be opened on the nodes or move to them, so the check is repeated.
	err = client.WaitUntil(ctx, func() (pending string, err error) {
		selected, err := client.selectNodes(ctx, request.NodeSelector)
		if err != nil {
			return "", err
		}
		if report, err = client.checkStop(ctx, selected, mayOmitNodes); err == nil {
			pending, err = report.describePendingStop(request.IsForced)
		}
		onProgress(pending)
		return pending, err
	})
	return report, err
}

// describePendingStop returns "" if the nodes of a maintenance may stop. It fails if that maintenance is over, because
// the check would then not bind other administrators, and the nodes would get new volumes.
func (report *StopReport) describePendingStop(isForced bool) (string, error) {
	isBusy := report.leaderCount+report.openCount > 0
	switch {
	case report.lacksMaintenance && (isBusy || !isForced):
		return "", errkind.Conflict.Errorf("the maintenance has expired or been ended before the nodes could be " +
			"stopped, or another selected node has come up")
	case !report.IsSafe && !isForced:
		return "maintenance has started, but " + report.GetError().Error(), nil
	case isBusy:
		return fmt.Sprintf("maintenance has started, but the nodes still lead %s and have %s",
			english.Plural(report.leaderCount, "tablet", ""), english.Plural(report.openCount, "open volume", "")), nil
	}
	return "", nil
}

// EndMaintenance returns the selected nodes to service. One that has been down for the repair delay is then lost. With
// shouldWait, it returns each awaited node once that is up.
func (client *Client) EndMaintenance(
	ctx context.Context, selector cluster.NodeSelector, shouldWait bool, onProgress func(pending string),
) error {
	if !shouldWait {
		return client.clearMaintenance(ctx, selector, nil)
	}
	var initial selection
	err := client.WaitUntil(ctx, func() (string, error) {
		unresponsive, err := client.ListUnresponsiveNodes(ctx)
		if err != nil {
			return "", err
		}
		selected, err := client.selectNodes(ctx, selector)
		if err != nil {
			return "", err
		}
		if initial.Map == nil {
			initial = selected
		}
		awaited, err := listAwaitedNodes(initial.nodes, selected.nodes, unresponsive, len(selector.Names) > 0)
		if err != nil {
			return "", err
		}
		isAwaited := func(node cluster.Node) bool { return slices.Contains(awaited, node.Name) }
		if slices.ContainsFunc(selected.nodes, func(node cluster.Node) bool {
			return node.IsInMaintenance() && !isAwaited(node)
		}) {
			err = client.clearMaintenance(ctx, selector, isAwaited)
		}
		if err != nil || len(awaited) == 0 {
			return "", err
		}
		pending := describe.JoinNames(awaited) + english.PluralWord(len(awaited), " is", " are") + " not up"
		onProgress(pending)
		return pending, nil
	})
	isGateway := func(node cluster.Node) bool { return node.HasRole(config.RoleGateway) }
	if err != nil || !slices.ContainsFunc(initial.nodes, isGateway) {
		return err
	}
	return clock.Sleep(ctx, loadBalancerDelay)
}

func (client *Client) clearMaintenance(
	ctx context.Context, selector cluster.NodeSelector, isOmitted func(cluster.Node) bool,
) error {
	return client.changeIntents(ctx, selector, intentChange{
		isOmitted: isOmitted, apply: func(node *cluster.Node) { node.Intent.MaintenanceExpiry = 0 },
	})
}

// listAwaitedNodes names those of nodes that are expected back and not up. initial has their records from the start of
// the wait. Unless areNamed is set, it omits the nodes that were lost then, and those that the maintenance of the
// others does not cover. It fails if an awaited node has become lost, or if it would omit all nodes as lost.
func listAwaitedNodes(
	initial, nodes []cluster.Node, unresponsive []topology.NodeID, areNamed bool,
) (names []string, err error) {
	wasInMaintenance, wasLost := map[string]bool{}, map[string]bool{}
	for _, node := range initial {
		if node.State == cluster.NodeLost {
			wasLost[node.Name] = true
		} else if node.IsInMaintenance() {
			wasInMaintenance[node.Name] = true
		}
	}
	if !areNamed && len(wasLost) > 0 && len(wasLost) == len(initial) {
		return nil, errkind.Conflict.Errorf("every selected node is lost: start them, or name them to wait for them")
	}
	for _, node := range nodes {
		isExpected := areNamed || wasInMaintenance[node.Name] || !wasLost[node.Name] && len(wasInMaintenance) == 0
		switch {
		case !isExpected || node.State == cluster.NodeUp && !slices.Contains(unresponsive, node.ID):
		case node.State == cluster.NodeLost && !wasLost[node.Name]:
			return nil, errkind.Conflict.Errorf("node %s has not returned from its maintenance, and is lost", node.Name)
		default:
			names = append(names, node.Name)
		}
	}
	return names, nil
}
