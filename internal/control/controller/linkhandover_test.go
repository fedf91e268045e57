package controller

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage/pack"
	"restripe/internal/tablet"
)

// The storage nodes of startVotersWithBrokenLinks have the IDs from firstLinkedNode to lastLinkedNode.
const firstLinkedNode, lastLinkedNode topology.NodeID = 11, 22

// startVotersWithBrokenLinks returns the controller of the leader of 3 voters. The first element of each array is the leader's.
// Each voter has a stub root, whose map has another node's address for the storage nodes of its brokenLinks.
func startVotersWithBrokenLinks(t *testing.T, isExcluded [3]bool, brokenLinks [3][]topology.NodeID) *controller {
	credentials := rpctest.NewCredentials(t)
	var voters []*voterWithRoot
	var peers []topology.Peer
	roots := map[*voterWithRoot]*stubRoot{}
	for id := topology.NodeID(1); id <= 3; id++ {
		endpoint, rootEndpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id}), rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 100 + id})
		voter := &voterWithRoot{service: NewService(id, mapclient.New(endpoint.Client, []string{rootEndpoint.Peer.Address}))}
		voter.host, roots[voter] = openTestHost(t, endpoint, nil), &stubRoot{}
		mapclient.GetDelta.Handle(openTestHost(t, rootEndpoint, nil), roots[voter].getDelta)
		require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet, []topology.Peer{rootEndpoint.Peer}))
		voter.service.HandleRootChecks(endpoint.Server)
		voters, peers = append(voters, voter), append(peers, endpoint.Peer)
	}
	addresses := map[topology.NodeID]string{}
	for id := firstLinkedNode; id <= lastLinkedNode; id++ {
		addresses[id] = rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id}).Peer.Address
	}
	require.NoError(t, tablet.Bootstrap(t.Context(), voters[0].service.cluster.RPC, 1, peers))
	c := &controller{}
	leading := waitForLeadingVoter(t, voters, func(voter *voterWithRoot, leader *tablet.Leader) bool {
		c.Service, c.leader = voter.service, leader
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
			nodes = append(nodes, cluster.Node{NodeInfo: cluster.NodeInfo{ID: id, Address: address, Roles: []config.Role{config.RoleStorage}}, State: cluster.NodeUp})
		}
		roots[voter].delta.Store(&cluster.Delta{
			Version: 1, Nodes: nodes, Config: &cluster.Config{FormatVersion: cluster.FormatVersion, Settings: metadata.NewDefaultSettings()},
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
	t.Parallel()
	oneEach, fourEach := [3][]topology.NodeID{{11}, {12}, {13}}, [3][]topology.NodeID{{11, 12, 13, 14}, {15, 16, 17, 18}, {19, 20, 21, 22}}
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
	c, _ := startConfirmedController(t, &stubRoot{})
	c.mover = newMover(c)
	endedTerm, cancel := context.WithCancel(t.Context())
	cancel()
	for _, term := range []context.Context{endedTerm, t.Context()} {
		// An index whose term has ended cannot list the destinations.
		c.index = newVolumeIndex(bulkLimiter{term, c.limits.budget})
		require.Equal(t, term.Err(), c.announceMoves(t.Context(), metadata.Cutoffs{Garbage: time.Now()}))
		_, hasFailures := c.getWorkState()
		require.Equal(t, term.Err() != nil, hasFailures)
	}
}

// failMoveOnBrokenLink returns a leader whose tablet prefers only firstLinkedNode as its builder, and the error of a move on that node.
func failMoveOnBrokenLink(t *testing.T) (*controller, error) {
	c := startVotersWithBrokenLinks(t, [3]bool{}, [3][]topology.NodeID{{firstLinkedNode}})
	c.mover, c.cluster.GetMap().Settings.TabletCount = newMover(c), int(lastLinkedNode-firstLinkedNode)+1
	_, err := c.mover.buildRow(t.Context(), pack.Request{})
	require.Equal(t, []topology.NodeID{firstLinkedNode}, c.mover.listFailedNodes())
	return c, err
}

func TestOnlyLinkErrorsOfMovesCountAsFailedWork(t *testing.T) {
	t.Parallel()
	c, linkErr := failMoveOnBrokenLink(t)
	// The decoded error is that of a builder's own link, which no other leader avoids.
	for passErr, isExpected := range map[error]bool{linkErr: true, errkind.EncodeError(linkErr).DecodeError(): false, errkind.NoSpace: false, nil: false} {
		c.mover.recordPassOutcome(passErr)
		_, hasFailures := c.getWorkState()
		require.Equal(t, isExpected, hasFailures, "error %v", passErr)
	}
}

func TestLaterPassAvoidsAnUnreachableBuilder(t *testing.T) {
	t.Parallel()
	c, _ := failMoveOnBrokenLink(t)
	require.Eventually(t, func() bool {
		return c.cluster.RPC.Health.GetState(c.cluster.GetMap().Nodes[firstLinkedNode].GetPeer()) > health.Slow
	}, handoverTestTimeout, 10*time.Millisecond)
	// The default interval between passes exceeds maxExclusion.
	clear(c.mover.failedNodes)
	builder, err := c.mover.acquireBuilder()
	require.NoError(t, err)
	require.NotEqual(t, firstLinkedNode, builder.ID)
}
