package nodeadmin

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/adminconn"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/replicaset"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

func TestStopIsNotGrantedAfterItsMaintenanceHasExpired(t *testing.T) {
	for _, expiry := range []int64{0, 1} {
		clusterMap := newDrainingMap("abcdefghijk").PreviewNodes([]topology.NodeID{2}, func(node *cluster.Node) {
			node.Intent.MaintenanceExpiry = expiry
		})
		report := &StopReport{IsSafe: true}
		report.addNodes(clusterMap, []cluster.Node{clusterMap.Nodes[2]})
		pending, err := report.describePendingStop(false)
		require.Empty(t, pending)
		require.Equal(t, expiry == 0, err != nil, "expiry %d: %v", expiry, err)
	}
}

// F301: a reply from before the check may be that of a killed process whose disk has since been emptied.
func TestStopCheckAcceptsNoReplyFromBeforeItsStart(t *testing.T) {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	leaders := make(chan *tablet.Leader, 1)
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
		Client: endpoint.Client,
		OnLeadership: func(ctx context.Context, leader *tablet.Leader) {
			select {
			case leaders <- leader:
			case <-ctx.Done():
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	var oldestReplyTime atomic.Pointer[time.Time]
	liveness.CheckNodes.Handle(host, func(
		context.Context, *tablet.Leader, tablet.RequestID, time.Duration,
	) ([]topology.NodeID, error) {
		return nil, nil
	})
	clusterstate.GetReport.Handle(host, func(
		_ context.Context, _ *tablet.Leader, _ tablet.RequestID, maxAge time.Duration,
	) (clusterstate.Report, error) {
		oldestReplyTime.Store(new(time.Now().Add(-maxAge)))
		return clusterstate.Report{}, errkind.Invalid.Errorf("the test root has no report")
	})
	members := []topology.Peer{endpoint.Peer}
	require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet, members))
	<-leaders
	client := New(&adminconn.Conn{
		Cluster: &mapclient.Client{Router: routing.NewRouter(endpoint.Client, func(tablet.ID) []topology.Peer {
			return members
		})},
	})

	var startedAt time.Time
	// A loaded machine can make the root unavailable for a while.
	for err = errkind.Unavailable; errors.Is(err, errkind.Unavailable); {
		startedAt = time.Now()
		_, err = client.checkStop(t.Context(), selection{}, false)
	}
	require.ErrorContains(t, err, "the test root has no report")
	require.GreaterOrEqual(t, oldestReplyTime.Load().Sub(startedAt), time.Duration(0))
}

func TestStopCheckCoversEveryStepOfAChangeOfMembers(t *testing.T) {
	// members has a letter for each server: a voter, a learner, a voter that is short of space, or a voter of only the
	// incoming or the outgoing half of a joint membership.
	for _, testCase := range []struct {
		members        string
		move           cluster.ReplicaMove
		stopped        []topology.NodeID
		expectedReason string
	}{
		{"vvvvvvvvl", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{2, 3, 4, 9}, "4 of 8 voters"},
		{"vvvvvvvvl", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{2, 3, 4}, ""},
		{"vvvvvvvvl", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{1, 2, 3, 9}, ""},
		{"vvvvvvvvllll", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 9, 10, 11, 12}, "6 of 12 voters"},
		{"vvvvvvvvllll", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3}, ""},
		{"ovvvvvvvi", cluster.ReplicaMove{From: 1, To: 9}, []topology.NodeID{1, 2, 3, 4}, "4 of 8 voters"},
		{"vvvvvvvviiii", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3, 4}, "4 of 8 voters"},
		{"vvvvvvvviiii", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3}, ""},
		{"svvvvvvv", cluster.ReplicaMove{}, []topology.NodeID{2, 3, 4}, "would refuse writes"},
		{"svvvvvvv", cluster.ReplicaMove{}, []topology.NodeID{1, 2, 3}, ""},
		{"sssvvvvv", cluster.ReplicaMove{}, []topology.NodeID{4}, ""},
	} {
		delta, membership := cluster.Delta{
			Tablets: []cluster.Tablet{{ID: 1, Move: testCase.move}},
		}, replicaset.Membership{Tablet: 1}
		for index, kind := range testCase.members {
			info := cluster.NodeInfo{
				ID: topology.NodeID(index + 1), Rack: fmt.Sprint(index), Roles: []config.Role{config.RoleMetadata},
			}
			delta.Nodes = append(delta.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			if kind == 's' {
				membership.MembersLowOnSpace = append(membership.MembersLowOnSpace, info.ID)
			}
			membership.Members = append(membership.Members,
				tablet.Member{
					Peer: info.GetPeer(), IsVoter: kind != 'l', IsCurrent: kind != 'l', IsJoining: kind == 'i',
					IsLeaving: kind == 'o',
				})
		}
		clusterMap := (&cluster.Map{Config: cluster.Config{Settings: metadata.NewDefaultSettings()}}).ApplyDelta(delta)
		report := &StopReport{}
		report.addTablet(clusterMap, clusterMap.PreviewNodes(testCase.stopped, markStopped), membership,
			testCase.stopped)
		if testCase.expectedReason == "" {
			require.Empty(t, report.Reasons, "%+v", testCase)
			continue
		}
		require.Len(t, report.Reasons, 1, "%+v", testCase)
		require.Contains(t, report.Reasons[0], testCase.expectedReason, "%+v", testCase)
	}
}

func newStoppedNode(name string, state cluster.NodeState, expiry int64) cluster.Node {
	return cluster.Node{
		NodeInfo: cluster.NodeInfo{Name: name}, State: state, Intent: cluster.NodeIntent{MaintenanceExpiry: expiry},
	}
}

// F1004.
func TestMaintenanceAwaitsOnlyTheNodesThatItHasStopped(t *testing.T) {
	stopped, returned := newStoppedNode("stopped", cluster.NodeDown, 1), newStoppedNode("returned", cluster.NodeUp, 1)
	down, lost := newStoppedNode("down", cluster.NodeDown, 0), newStoppedNode("lost", cluster.NodeLost, 1)
	require.Equal(t, []string{"down"}, listEarlierOutages([]cluster.Node{down, stopped}))
	require.Empty(t, listEarlierOutages([]cluster.Node{down, down}), "the maintenance of a failed host")

	for _, test := range []struct {
		nodes    []cluster.Node
		areNamed bool
		expected []string
	}{
		{[]cluster.Node{stopped, returned, down, lost}, false, []string{"stopped"}},
		{[]cluster.Node{stopped, returned, down, lost}, true, []string{"stopped", "down", "lost"}},
		{[]cluster.Node{down, lost}, false, []string{"down"}},
	} {
		awaited, err := listAwaitedNodes(test.nodes, test.nodes, nil, test.areNamed)
		require.NoError(t, err)
		require.Equal(t, test.expected, awaited)
	}
	expired := newStoppedNode("stopped", cluster.NodeLost, 0)
	_, err := listAwaitedNodes([]cluster.Node{stopped}, []cluster.Node{expired}, nil, false)
	require.ErrorContains(t, err, "node stopped has not returned")
}

// F1266.
func TestWaitFailsForNodesWhoseMaintenanceHasExpiredBeforeIt(t *testing.T) {
	down, lost := newStoppedNode("stopped", cluster.NodeDown, 0), newStoppedNode("stopped", cluster.NodeLost, 0)
	returned := newStoppedNode("returned", cluster.NodeUp, 0)
	for _, areNamed := range []bool{false, true} {
		_, err := listAwaitedNodes([]cluster.Node{returned, down}, []cluster.Node{returned, lost}, nil, areNamed)
		require.ErrorContains(t, err, "node stopped has not returned")
	}
	_, err := listAwaitedNodes([]cluster.Node{lost}, []cluster.Node{lost}, nil, false)
	require.ErrorContains(t, err, "every selected node is lost")

	awaited, err := listAwaitedNodes([]cluster.Node{returned, lost}, []cluster.Node{returned, lost}, nil, false)
	require.NoError(t, err, "an earlier loss in a rack that has returned")
	require.Empty(t, awaited)
}

// F804. Gateway 1 is stopped, and gateway 2 remains.
func TestGatewayThatCannotServeDoesNotRemain(t *testing.T) {
	first, second := map[topology.NodeID]string{1: "failure"}, map[topology.NodeID]string{2: "failure"}
	both := map[topology.NodeID]string{1: "failure", 2: "failure"}
	var nodes []cluster.Node
	for id := range topology.NodeID(2) {
		nodes = append(nodes, cluster.Node{
			State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{ID: id + 1, Roles: []config.Role{config.RoleGateway}},
		})
	}
	remaining := new(cluster.Map).ApplyDelta(cluster.Delta{Nodes: nodes[1:]})
	for name, test := range map[string]struct {
		health      clusterstate.Report
		reasonCount int
	}{
		"both serve":                   {clusterstate.Report{}, 0},
		"stopped one has expired":      {clusterstate.Report{CertificateFailures: first}, 0},
		"remaining one has expired":    {clusterstate.Report{CertificateFailures: second}, 1},
		"both have expired":            {clusterstate.Report{CertificateFailures: both}, 0},
		"remaining issuer has expired": {clusterstate.Report{CertificateFailures: second, IssuerFailures: second}, 1},
		"both issuers have expired":    {clusterstate.Report{CertificateFailures: both, IssuerFailures: both}, 0},
		"stopped leaf is the last one": {clusterstate.Report{CertificateFailures: both, IssuerFailures: first}, 1},
		"remaining one lacks the file": {clusterstate.Report{MasterKeyFailures: second}, 1},
		"both serve without the file":  {clusterstate.Report{MasterKeyFailures: both}, 1},
		"stopped one is locked":        {clusterstate.Report{MasterKeyFailures: both, LockedGateways: first}, 0},
	} {
		require.Len(t, listGatewayRefusals(remaining, nodes[:1], test.health), test.reasonCount, name)
	}
}
