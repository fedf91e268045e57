// Package replicaset keeps the members of a tablet's Raft group equal to those that the cluster map requires, and the
// map's record of the tablet current. Every change of members extends the tablet's lineage first.
package replicaset

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"restripe/internal/base/clock"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/voterplan"
	"restripe/internal/control/fencing"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

const (
	membershipCheckInterval = 500 * time.Millisecond
	// memberChangeTimeout is how often the choice of new members is reconsidered. Their catch-up goes on.
	memberChangeTimeout = 10 * time.Second
)

// GetMembership describes the Raft group of any tablet.
const GetMembership tablet.Method[metadata.Empty, Membership] = "controller.GetMembership"

// Membership is a leader's view of its group.
type Membership struct {
	Tablet        tablet.ID
	Leader        topology.NodeID
	Members       []tablet.Member
	MetadataBytes int64
	// MembersLowOnSpace have reported that their metadata disk is low on space.
	MembersLowOnSpace []topology.NodeID
	// DeletionFailure is the error of the latest attempt to delete dropped shards, or empty.
	DeletionFailure string
}

// ListVoterSets returns the outgoing voters, the incoming voters, and the members that the leader will make the voters
// under clusterMap. The three are equal unless the members are changing. A node that has not been added yet appears as
// a learner.
func (membership Membership) ListVoterSets(clusterMap *cluster.Map) [][]tablet.Member {
	outgoing := slices.DeleteFunc(slices.Clone(membership.Members), func(member tablet.Member) bool {
		return !member.IsVoter || member.IsJoining
	})
	incoming := slices.DeleteFunc(slices.Clone(membership.Members), func(member tablet.Member) bool {
		return !member.IsVoter || member.IsLeaving
	})
	var desired []tablet.Member
	for _, peer := range listDesiredVoters(membership.Members, clusterMap, clusterMap.Tablets[membership.Tablet].Move) {
		member := tablet.Member{Peer: peer}
		index := slices.IndexFunc(membership.Members, func(member tablet.Member) bool {
			return member.Peer.ID == peer.ID
		})
		if index >= 0 {
			member = membership.Members[index]
		}
		desired = append(desired, member)
	}
	return [][]tablet.Member{outgoing, incoming, desired}
}

// ReconcileMembers replaces the members whose nodes are lost or draining, carries out the tablet's move, and keeps the
// cluster map's record current.
func ReconcileMembers(ctx context.Context, client *mapclient.Client, leader *tablet.Leader, lineage *fencing.Keeper) {
	var settledVersion uint64
	clock.RunPeriodically(ctx, "reconcile tablet members", membershipCheckInterval, func(ctx context.Context) error {
		clusterMap := client.GetMap()
		membership := leader.GetMembership()
		isPublished := clusterMap.Tablets[leader.GetID()].MembershipIndex >= membership.Index
		if clusterMap.Version == 0 || clusterMap.Version == settledVersion && isPublished {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, memberChangeTimeout)
		defer cancel()
		// A leader that counts as down may be unable to reach the nodes of its volumes, or its own replacement.
		move := clusterMap.Tablets[leader.GetID()].Move
		self, exists := clusterMap.Nodes[leader.GetNodeID()]
		if exists && (!self.IsInService() || move.From == leader.GetNodeID()) {
			if successors := listSuccessors(leader, clusterMap, move); len(successors) > 0 {
				successor := successors[rand.IntN(len(successors))].Peer
				if self.State != cluster.NodeUp {
					return leader.TransferLeadership(ctx, successor.ID)
				}
				leader.RunPlannedHandover(successor, memberChangeTimeout)
				return nil
			}
		}
		var members []topology.Peer
		hasLearner := false
		for _, member := range leader.ListMembers() {
			members, hasLearner = append(members, member.Peer), hasLearner || !member.IsVoter
		}
		members = slices.Compact(cluster.SortPeers(members))
		desired := cluster.SortPeers(listDesiredVoters(leader.ListMembers(), clusterMap, move))
		if err := lineage.ExtendLineage(ctx, members, desired); err != nil {
			return err
		}
		if !isPublished {
			if err := client.PublishTablet(ctx, cluster.NewTabletRecord(leader.GetID(), membership)); err != nil {
				return err
			}
		}
		if !hasLearner && slices.Equal(desired, members) {
			if clusterMap.Nodes[leader.GetNodeID()].IsInService() {
				settledVersion = clusterMap.Version
			}
			return nil
		}
		slog.Info("changing tablet members", "tablet", leader.GetID(), "members", desired)
		return lineage.ChangeMembers(ctx, desired)
	})
}

// listSuccessors returns the voters that are in service and have caught up, and are not moving away.
func listSuccessors(leader *tablet.Leader, clusterMap *cluster.Map, move cluster.ReplicaMove) []tablet.Member {
	return slices.DeleteFunc(leader.ListMembers(), func(member tablet.Member) bool {
		return !member.IsVoter || !member.IsCurrent || member.Peer.ID == move.From ||
			!clusterMap.Nodes[member.Peer.ID].IsInService()
	})
}

// listDesiredVoters prefers the voters after move, and then the learners that can catch up, so that a catch-up is not
// started over. Every leader completes a joint change, so only its incoming voters count.
func listDesiredVoters(current []tablet.Member, clusterMap *cluster.Map, move cluster.ReplicaMove) []topology.Peer {
	var voters, learners []topology.Peer
	canCatchUp := func(node cluster.Node) bool {
		return node.State == cluster.NodeUp && node.MetadataSpace != tablet.SpaceFull
	}
	for _, member := range current {
		switch {
		case member.IsLeaving:
		case member.IsVoter:
			voters = append(voters, member.Peer)
		case canCatchUp(clusterMap.Nodes[member.Peer.ID]):
			learners = append(learners, member.Peer)
		}
	}
	index := slices.IndexFunc(voters, func(voter topology.Peer) bool { return voter.ID == move.From })
	isTarget := func(member topology.Peer) bool { return member.ID == move.To }
	if target := clusterMap.Nodes[move.To]; index >= 0 && canCatchUp(target) && !slices.ContainsFunc(voters, isTarget) {
		voters[index] = target.GetPeer()
		learners = slices.DeleteFunc(learners, isTarget)
	}
	return voterplan.PlanMembers(clusterMap, voters, learners...)
}

// NewMembership describes the tablet of leader, except for DeletionFailure.
func NewMembership(leader *tablet.Leader) (Membership, error) {
	byteCount, err := leader.GetByteCount()
	return Membership{
		Tablet: leader.GetID(), Leader: leader.GetNodeID(), Members: leader.ListMembers(), MetadataBytes: byteCount,
		MembersLowOnSpace: leader.ListMembersLowOnSpace(),
	}, err
}

const sizeReportInterval = time.Minute

// RunSizeReports keeps the size in the tablet's record current, by which the root balances the replicas.
func RunSizeReports(ctx context.Context, leader *tablet.Leader, client *mapclient.Client) {
	clock.RunPeriodically(ctx, "publish the size of the tablet", sizeReportInterval, func(ctx context.Context) error {
		byteCount, err := leader.GetByteCount()
		if err != nil || !client.GetMap().Tablets[leader.GetID()].IsSizeOutdated(byteCount) {
			return err
		}
		return client.PublishTablet(ctx, cluster.Tablet{ID: leader.GetID(), Bytes: max(1, byteCount)})
	})
}
