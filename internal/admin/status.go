package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"restripe/internal/cluster"
	"restripe/internal/controller"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const tabletConcurrency = 64

// GetStatus probes every node and sums the summaries of all tablets.
func (client *Client) GetStatus(ctx context.Context) (*Status, error) {
	clusterMap, silent, err := client.checkNodes(ctx)
	if err != nil {
		return nil, err
	}
	summary, err := controller.CollectSummaries(ctx, client.cluster, clusterMap, nil)
	if err != nil {
		return nil, err
	}
	status := &Status{
		LogicalBytes: summary.LogicalBytes, StoredBytes: summary.StoredBytes, VolumeCount: summary.VolumeCount,
		LogicalBytesByProfile: summary.LogicalBytesByProfile, LogicalBytesByFaultTolerance: summary.LogicalBytesByFaultTolerance,
		LogicalBytesOffPolicy: summary.LogicalBytesOffPolicy, LogicalBytesNotRackTolerant: summary.LogicalBytesNotRackTolerant,
		ParityBasis: clusterMap.Settings.Code.Basis, MinFaultTolerance: clusterMap.Settings.Code.ParitySlots, Problems: []string{},
	}
	for tolerance := range summary.LogicalBytesByFaultTolerance {
		status.MinFaultTolerance = min(status.MinFaultTolerance, tolerance)
	}
	if summary.Repair.VolumeCount > 0 {
		status.addProblem("%s", describeBacklog(summary.Repair, "repair or audit"))
	}
	if pending := describeUnreadyTablets(clusterMap); pending != "" {
		status.addProblem("%s", pending)
	}
	for _, id := range silent {
		status.addProblem("node %s did not answer", clusterMap.Nodes[id].Name)
	}
	status.addNodes(clusterMap)
	if err := client.addTablets(ctx, clusterMap, status); err != nil {
		return nil, err
	}
	if status.IsHealthy = len(status.Problems) == 0; clusterMap.Wave.ID != 0 {
		status.Conversion, err = client.GetConversion(ctx)
	}
	return status, err
}

func (status *Status) addProblem(format string, arguments ...any) {
	status.Problems = append(status.Problems, fmt.Sprintf(format, arguments...))
}

func (status *Status) addNodes(clusterMap *cluster.Map) {
	for _, node := range clusterMap.ListNodes(func(node cluster.Node) bool { return node.State != cluster.NodeReplaced }) {
		entry := NodeStatus{
			Name: node.Name, ID: node.ID.String(), Address: node.Address, Rack: node.Rack, Cohort: node.Cohort,
			State: node.State.String(), CapacityBytes: node.CapacityBytes, FreeBytes: node.FreeBytes,
		}
		for _, role := range node.Roles {
			entry.Roles = append(entry.Roles, string(role))
		}
		status.Nodes = append(status.Nodes, entry)
	}
	nodeCounts := clusterMap.CountCohortNodes()
	for _, cohort := range slices.Sorted(maps.Keys(nodeCounts)) {
		status.Cohorts = append(status.Cohorts, CohortStatus{Name: cohort, Profile: clusterMap.GetPolicy(cohort).Profile, NodeCount: nodeCounts[cohort]})
	}
}

func (client *Client) addTablets(ctx context.Context, clusterMap *cluster.Map, status *Status) error {
	ids := append([]tablet.ID{metadata.RootTablet}, clusterMap.ListObjectTablets()...)
	memberships := make([]controller.Membership, len(ids))
	var calls errgroup.Group
	calls.SetLimit(tabletConcurrency)
	for index, id := range ids {
		calls.Go(func() (err error) {
			memberships[index], err = controller.GetMembership.Call(ctx, client.cluster.Router, id, metadata.Empty{})
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	for index, membership := range memberships {
		entry := TabletStatus{ID: uint32(ids[index]), Leader: clusterMap.Nodes[membership.Leader].Name}
		voterCount := 0
		for _, member := range membership.Members {
			node := clusterMap.Nodes[member.Peer.ID]
			entry.Members = append(entry.Members, node.Name)
			if member.IsVoter {
				voterCount++
			}
			if member.IsVoter && member.IsCurrent && node.State == cluster.NodeUp {
				entry.CurrentVoterCount++
			}
		}
		if entry.CurrentVoterCount < len(entry.Members) {
			status.addProblem("tablet %d has %d current voters of %d members", entry.ID, entry.CurrentVoterCount, len(entry.Members))
		}
		status.MinFaultTolerance = min(status.MinFaultTolerance, entry.CurrentVoterCount-(voterCount/2+1))
		status.MetadataBytes += membership.MetadataBytes
		status.Tablets = append(status.Tablets, entry)
	}
	return nil
}

// WaitUntilHealthy waits until every volume and tablet is at full redundancy and every node that is up is audited.
func (client *Client) WaitUntilHealthy(ctx context.Context) error {
	return waitUntil(ctx, func() (string, error) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return "", err
		}
		return strings.Join(status.Problems, "; "), nil
	})
}

// describeUnreadyTablets returns "" once every object tablet is ready.
func describeUnreadyTablets(clusterMap *cluster.Map) string {
	if readyCount := len(clusterMap.ListObjectTablets()); readyCount < clusterMap.Settings.TabletCount {
		return fmt.Sprintf("%d of %d tablets are ready", readyCount, clusterMap.Settings.TabletCount)
	}
	return ""
}

func describeBacklog(backlog controller.Backlog, work string) string {
	description := fmt.Sprintf("%d volumes await %s", backlog.VolumeCount, work)
	if backlog.BlockedCount == 0 {
		return strings.TrimSuffix(description+": "+backlog.WaitReason, ": ")
	}
	var reasons []string
	for _, blocked := range backlog.Blocked {
		reasons = append(reasons, fmt.Sprintf("volume %s: %s", blocked.Volume, blocked.Reason))
	}
	return fmt.Sprintf("%s, of which %d are blocked (%s)", description, backlog.BlockedCount, strings.Join(reasons, "; "))
}
