package statusadmin

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/control/replicaset"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/replica"
)

// describeColdStart says how many absent servers a cold start of voterCount voters tolerates, and asks for more if
// a tablet can have more.
func describeColdStart(clusterConfig cluster.Config, voterCount int) string {
	description := "a cold start tolerates " +
		english.Plural(tablet.GetColdStartTolerance(voterCount), "absent metadata server", "")
	if fullCount := clusterConfig.GetFullVoterCount(); voterCount < fullCount {
		return fmt.Sprintf("%s: add metadata servers until there are %d, with at most %d in a rack",
			description, fullCount, clusterConfig.GetVoterRackLimit())
	}
	return description
}

// DescribeSeeds says how many absent servers a cold start tolerates if the seeds are all metadata servers.
func (client *Client) DescribeSeeds(settings metadata.Settings) string {
	clusterConfig := cluster.Config{Settings: settings}
	return describeColdStart(clusterConfig, min(len(client.Seeds), clusterConfig.GetFullVoterCount()))
}

// getMinVoterCount returns the voters of the smallest tablet, or of its smaller half during a change of members.
func getMinVoterCount(clusterMap *cluster.Map) int {
	voterCount := len(clusterMap.Tablets[metadata.RootTablet].Members)
	for _, entry := range clusterMap.Tablets {
		voterCount = min(voterCount, len(entry.Members)-len(entry.Learners)-max(len(entry.Joining), len(entry.Leaving)))
	}
	return voterCount
}

// hasRackAwareRecovery reports whether every binary that may run assumes that all disks of a rack may be old.
func hasRackAwareRecovery(clusterMap *cluster.Map) bool {
	return clusterMap.FormatVersion >= release.Level5
}

// getColdStartToleranceByRacks returns the least cold start tolerance that the racks of a tablet's voters allow, or
// math.MaxInt if they impose none.
func getColdStartToleranceByRacks(clusterMap *cluster.Map) int {
	tolerance := math.MaxInt
	for _, entry := range clusterMap.Tablets {
		if entry.IsChanging() {
			continue
		}
		rackSizes := slices.AppendSeq(clusterMap.ListConfiguredRackSizes(entry.Members),
			maps.Values(clusterMap.CountVotersByRack(entry.Members)))
		tolerance = min(tolerance, replica.GetColdStartTolerance(len(entry.Members), rackSizes...))
	}
	return tolerance
}

// describeMetadataDeficit returns "" unless a fourth parity slot lets the data tolerate more faults than the metadata.
// plannedCount is the number of voters to which the tablets can grow.
func describeMetadataDeficit(clusterMap *cluster.Map, plannedCount int) string {
	voterCount, fullCount := getMinVoterCount(clusterMap), clusterMap.GetFullVoterCount()
	parityCount := clusterMap.Settings.Code.ParitySlots
	if parityCount < erasure.MaxParitySlots || voterCount >= fullCount {
		return ""
	}
	remedy := fmt.Sprintf("run %d metadata servers, with at most %d in a rack", fullCount,
		clusterMap.GetVoterRackLimit())
	if plannedCount >= fullCount {
		remedy = fmt.Sprintf("the tablets are growing to %d voters", fullCount)
	}
	return fmt.Sprintf("%d parities tolerate %[1]d faults, but metadata with %s tolerates %s, and %s in a cold "+
		"start: %s",
		parityCount, english.Plural(voterCount, "voter", ""),
		english.Plural(replica.GetToleratedStaleCount(voterCount), "old disk", ""),
		english.Plural(tablet.GetColdStartTolerance(voterCount), "absent server", ""), remedy)
}

// DescribeMetadataDeficit returns the warning of Status about metadata that tolerates fewer faults than data, or "".
func (client *Client) DescribeMetadataDeficit(ctx context.Context) (string, error) {
	clusterMap, err := client.Cluster.SyncMap(ctx)
	if err != nil {
		return "", err
	}
	planned := voterplan.PlanMembers(clusterMap, clusterMap.Tablets[metadata.RootTablet].Members)
	return describeMetadataDeficit(clusterMap, len(planned)), nil
}

// addVoterWarning asks for more metadata servers if the tablets cannot have all their voters.
func (status *Status) addVoterWarning(clusterMap *cluster.Map) {
	voterCount := getMinVoterCount(clusterMap)
	status.ColdStartTolerance = min(tablet.GetColdStartTolerance(voterCount), getColdStartToleranceByRacks(clusterMap))
	status.OldMetadataDiskTolerance = replica.GetToleratedStaleCount(voterCount)
	ample := clusterMap.PreviewNodes(cluster.ListNodeIDs(clusterMap.ListMetadataNodes()), func(node *cluster.Node) {
		node.MetadataSpace, node.MetadataCapacityBytes = tablet.SpaceAmple, math.MaxInt64
	})
	voters := voterplan.PlaceMembers(ample, clusterMap.Tablets[metadata.RootTablet].Members)
	fullCount, rackLimit := len(voters), clusterMap.GetVoterRackLimit()
	switch deficit := describeMetadataDeficit(clusterMap, fullCount); {
	case deficit != "":
		status.Warnings = append(status.Warnings, deficit)
	case fullCount < clusterMap.GetBaseVoterCount():
		status.Warnings = append(status.Warnings, describeColdStart(clusterMap.Config, fullCount))
	case fullCount < clusterMap.GetFullVoterCount() || clusterMap.CountLargestRack(voters) > rackLimit:
		status.ColdStartAdvice = fmt.Sprintf("run %d with at most %d in a rack, to start without any %[2]d or one rack",
			clusterMap.GetFullVoterCount(), rackLimit)
	}
	for _, entry := range clusterMap.Tablets {
		if fullCount > max(clusterMap.GetBaseVoterCount(), len(entry.Members)) &&
			len(voterplan.PlanMembers(clusterMap, entry.Members)) < len(voterplan.PlaceMembers(ample, entry.Members)) {
			status.Warnings = append(status.Warnings, fmt.Sprintf("some tablets cannot grow to %d voters: "+
				"give each metadata server free space of twice its share of the metadata", fullCount))
			break
		}
	}
}

// addVoterRackWarning reports the tablets that the loss of one rack would leave without a quorum, and those that
// can lose writes if one rack returns with old disks.
func (status *Status) addVoterRackWarning(clusterMap *cluster.Map, memberships []replicaset.Membership) {
	exposedCount := 0
	for _, membership := range memberships {
		var voters []topology.Peer
		for _, member := range membership.Members {
			if member.IsVoter {
				voters = append(voters, member.Peer)
			}
		}
		switch {
		case !clusterMap.SurvivesRackLoss(voters):
			status.NotRackTolerantTabletCount++
			if clusterMap.SurvivesRackLoss(voterplan.PlanMembers(clusterMap, voters)) {
				status.addProblem("tablet %d awaits a change of its voters, and would not survive the loss of a rack "+
					"until then", membership.Tablet)
			}
		case hasRackAwareRecovery(clusterMap) && 2*slices.Max(clusterMap.ListConfiguredRackSizes(voters)) >= len(voters):
			status.NotRackTolerantTabletCount++
			status.addProblem("tablet %d would not survive the loss of an unconfirmed rack: correct the nodes' files, "+
				"or run `restripe node confirm`", membership.Tablet)
		case !hasRackAwareRecovery(clusterMap) &&
			clusterMap.CountLargestRack(voters) > replica.GetToleratedStaleCount(len(voters)):
			exposedCount++
		}
	}
	if exposedCount > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the metadata of %s can lose writes if one rack returns "+
			"with old disks: run `restripe upgrade finalize`", english.Plural(exposedCount, "tablet", "")))
	}
	if status.NotRackTolerantTabletCount > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the metadata of %s would not survive the loss of a "+
			"rack: run %d metadata servers, with at most %d in a rack",
			english.Plural(status.NotRackTolerantTabletCount, "tablet", ""), clusterMap.GetFullVoterCount(),
			clusterMap.GetVoterRackLimit()))
	}
}

// addDivergedReplicas reports the members that have stopped because their committed log conflicts with the leader's.
func (status *Status) addDivergedReplicas(clusterMap *cluster.Map, membership replicaset.Membership) {
	for _, member := range membership.Members {
		if member.HasDiverged {
			status.addProblem("the replica of tablet %d on node %s has diverged from its leader, and may hold "+
				"writes that the tablet has lost: "+
				"stop the node, move its metadata directory to a safe location, and start it", membership.Tablet,
				clusterMap.Nodes[member.Peer.ID].Name)
		}
	}
}

// addMetadataSpaceWarnings requires that the nodes have been added. Low space is only a warning, because no redundancy
// is lost.
func (status *Status) addMetadataSpaceWarnings(memberships []replicaset.Membership) {
	isLowByID := map[string]bool{}
	for _, membership := range memberships {
		for _, id := range membership.MembersLowOnSpace {
			isLowByID[id.String()] = true
		}
	}
	for index, node := range status.Nodes {
		if isLowByID[node.ID] {
			status.Nodes[index].IsLowOnMetadataSpace = true
			status.Warnings = append(status.Warnings, fmt.Sprintf("the metadata disk of node %s is low on space: "+
				"free some, or its tablets may refuse writes", node.Name))
		}
	}
}
