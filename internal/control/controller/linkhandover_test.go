package controller

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/controltest"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
)

// The storage nodes of startVotersWithBrokenLinks have the IDs from firstLinkedNode to lastLinkedNode.
const firstLinkedNode, lastLinkedNode topology.NodeID = 11, 22

// startVotersWithBrokenLinks returns the link watcher of the leader of 3 voters. The first element of each array is the
// leader's. Each voter has a stub root, whose map has another node's address for the storage nodes of its brokenLinks.
func startVotersWithBrokenLinks(t *testing.T, isExcluded [3]bool, brokenLinks [3][]topology.NodeID) *linkWatcher {
	credentials := rpctest.NewCredentials(t)
	var voters []*voterWithRoot
	var peers []topology.Peer
	roots := map[*voterWithRoot]*controltest.StubRoot{}
	for id := topology.NodeID(1); id <= 3; id++ {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id})
		rootEndpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 100 + id})
		voter := &voterWithRoot{service: NewService(id,
			mapclient.New(endpoint.Client, []string{rootEndpoint.Peer.Address}))}
		voter.host, roots[voter] = openTestHost(t, endpoint, nil), &controltest.StubRoot{}
		mapclient.GetDelta.Handle(openTestHost(t, rootEndpoint, nil), roots[voter].GetDelta)
		require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet,
			[]topology.Peer{rootEndpoint.Peer}))
		voter.service.HandleRootChecks(endpoint.Server)
		voters, peers = append(voters, voter), append(peers, endpoint.Peer)
	}
	addresses := map[topology.NodeID]string{}
	for id := firstLinkedNode; id <= lastLinkedNode; id++ {
		addresses[id] = rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id}).Peer.Address
	}
	require.NoError(t, tablet.Bootstrap(t.Context(), voters[0].service.cluster.RPC, 1, peers))
	c := &linkWatcher{cancelSteps: func(func(volumemeta.Shard) bool) {}}
	leading := waitForLeadingVoter(t, voters, func(voter *voterWithRoot, leader *tablet.Leader) bool {
		c.self, c.cluster, c.leader = voter.service.self, voter.service.cluster, leader
		return !slices.ContainsFunc(leader.ListMembers(), func(member tablet.Member) bool { return !member.IsCurrent })
	})
	leaderIndex := slices.Index(voters, leading)
	voters[0], voters[leaderIndex] = voters[leaderIndex], voters[0]
	var servers []cluster.Node
	for index, voter := range voters {
		node := cluster.Node{NodeInfo: cluster.NodeInfo{ID: voter.service.self}, State: cluster.NodeUp}
		if isExcluded[index] {
			node.State, node.DownReason = cluster.NodeLost, cluster.BrokenLink
		}
		servers = append(servers, node)
	}
	for index, voter := range voters {
		nodes := slices.Clone(servers)
		for id, address := range addresses {
			if slices.Contains(brokenLinks[index], id) {
				address = peers[0].Address
			}
			nodes = append(nodes, cluster.Node{NodeInfo: cluster.NodeInfo{ID: id, Address: address,
				Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp})
		}
		roots[voter].Delta.Store(&cluster.Delta{
			Version: 1, Nodes: nodes, Config: &cluster.Config{
				FormatVersion: cluster.FormatVersion, Settings: metadata.NewDefaultSettings(),
			},
		})
		_, err := voter.service.cluster.SyncMap(t.Context())
		require.NoError(t, err)
	}
	return c
}

func TestExcludedVotersRelayForEachOther(t *testing.T) {
	t.Parallel()
	c := startVotersWithBrokenLinks(t, [3]bool{true, true, true}, [3][]topology.NodeID{{11}, {12}, {13}})
	table := &rpc.RelayTable{Prefix: relayedPrefix}
	require.Eventually(t, func() bool {
		c.updateRelays(t.Context(), table, []topology.NodeID{11})
		return table.SwapRelays(nil)[11].ID != 0
	}, handoverTestTimeout, 10*time.Millisecond)
}

func TestHandoverForBrokenLinksSelectsAVoterThatKeepsTheTablet(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	oneEach := [3][]topology.NodeID{{11}, {12}, {13}}
	fourEach := [3][]topology.NodeID{{11, 12, 13, 14}, {15, 16, 17, 18}, {19, 20, 21, 22}}
	for name, test := range map[string]struct {
		isExcluded      [3]bool
		brokenLinks     [3][]topology.NodeID
		brokenDuration  time.Duration
		expectsHandover bool
	}{
		"one link each":                        {[3]bool{}, oneEach, 0, false},
		"one link each, overdue":               {[3]bool{}, oneEach, handoverDelay, true},
		"all voters excluded, overdue":         {[3]bool{true, true, true}, oneEach, handoverDelay, true},
		"only the followers excluded, overdue": {[3]bool{false, true, true}, oneEach, handoverDelay, false},
		"four links each":                      {[3]bool{}, fourEach, 0, false},
		"four links each, overdue":             {[3]bool{}, fourEach, handoverDelay, true},
		"one voter with all links":             {[3]bool{}, [3][]topology.NodeID{fourEach[0], fourEach[1]}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startVotersWithBrokenLinks(t, test.isExcluded, test.brokenLinks)
			hasSuccessor := func() bool {
				_, isFound := c.findLinkSuccessor(t.Context(), test.brokenLinks[0], true, test.brokenDuration)
				return isFound
			}
			if test.expectsHandover {
				require.Eventually(t, hasSuccessor, handoverTestTimeout, 10*time.Millisecond)
			} else {
				require.False(t, hasSuccessor())
			}
		})
	}
}

func TestFailedAnnouncementOfMovesCountsAsFailedWork(t *testing.T) {
	t.Parallel()
	confirmed, _ := controltest.StartConfirmedTerm(t, &controltest.StubRoot{})
	term, endTerm := context.WithCancel(t.Context())
	defer endTerm()
	c := NewService(1, confirmed.Cluster).newController(term, confirmed.Leader, confirmed.Lineage)
	for range 2 {
		require.Equal(t, term.Err(), c.collector.FreeGarbage(t.Context(), metadata.Cutoffs{SelectsOldCopies: true}))
		_, hasFailures := c.getWorkState()
		require.Equal(t, term.Err() != nil, hasFailures)
		// An index whose term has ended cannot list the destinations.
		endTerm()
	}
}
