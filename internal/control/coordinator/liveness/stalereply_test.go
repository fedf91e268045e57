package liveness_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/control/coordinator/sweep"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// The root of a staleReplyFixture has the single voter checkedNodeID. The first round records joiningNodeID, so it
// commits an edit.
const checkedNodeID, joiningNodeID topology.NodeID = 1, 2

// staleReplyFixture is a coordinator whose probes return no result. Each node has answered once, an hour ago.
type staleReplyFixture struct {
	*liveness.Monitor
	root     mapstore.Root
	reporter *clusterstate.Reporter
	// onCommit runs once, at the next write to the root's log.
	onCommit *atomic.Pointer[func()]
}

func newStaleReplyFixture(t *testing.T, state cluster.NodeState) staleReplyFixture {
	onCommit := &atomic.Pointer[func()]{}
	leader := tablettest.StartLeaderOnFileSystem(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(
		operation errorfs.Op,
	) error {
		if operation.Kind == errorfs.OpFileWrite {
			if callback := onCommit.Swap(nil); callback != nil {
				(*callback)()
			}
		}
		return nil
	})))
	client := mapclient.New(
		rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: checkedNodeID}).Client, nil)
	// The map has no object tablet, so a report does not depend on the cached map.
	client.GetMap().Version = 1 << 32
	root := mapstore.Root{Store: mapstore.New(), Leader: leader, Client: client}
	ledger := rootlineage.NewLedger(root.Store)
	m := liveness.NewMonitor(t.Context(), root, ledger)
	f := staleReplyFixture{
		m, root, clusterstate.NewReporter(root, m, sweep.NewScheduler(root, m, ledger), ledger), onCommit,
	}
	nodes := []cluster.Node{
		{NodeInfo: cluster.NodeInfo{ID: checkedNodeID}, State: state, Epoch: 1},
		{NodeInfo: cluster.NodeInfo{ID: joiningNodeID}, State: cluster.NodeUp},
	}
	require.NoError(t, tablet.UpdateLocally(t.Context(), leader, "", func(transaction *tablet.Transaction) error {
		editor := mapstore.Editor{Transaction: transaction}
		editor.PutConfig(cluster.Config{Settings: metadata.NewDefaultSettings()})
		for _, node := range nodes {
			editor.PutNode(node)
		}
		return nil
	}))
	for _, node := range nodes {
		f.SuppressProbes(node.GetPeer())
		f.AddReply(time.Now().Add(-time.Hour),
			&liveness.ProbeReply{Info: node.NodeInfo, RecoveredTablets: []tablet.ID{leader.GetID()}})
	}
	return f
}

func (f staleReplyFixture) addRefusedProbes() {
	f.AddRefusals(checkedNodeID)
}

func (f staleReplyFixture) addRestartedReply() {
	f.AddReply(time.Now(), &liveness.ProbeReply{Info: cluster.NodeInfo{ID: checkedNodeID, Incarnation: 1}})
}

// A client may combine the report with a later map, in which the node is up again with an empty disk.
func TestMemberThatIsDownIsNotCurrentByAnEarlierReply(t *testing.T) {
	t.Parallel()
	f := newStaleReplyFixture(t, cluster.NodeUp)
	f.addRefusedProbes()
	report, err := f.reporter.CollectReport(t.Context(), 0)
	require.NoError(t, err)
	require.NotContains(t, report.UnresponsiveNodes, checkedNodeID)
	require.False(t, report.Memberships[0].Members[0].IsCurrent)
}

func TestChecksListNodesThatAreUpByAnEarlierReply(t *testing.T) {
	t.Parallel()
	checks := map[string]func(*testing.T, staleReplyFixture) ([]topology.NodeID, error){
		"CheckNodes": func(t *testing.T, f staleReplyFixture) ([]topology.NodeID, error) {
			return f.CheckNodes(t.Context())
		},
		"GetReport": func(t *testing.T, f staleReplyFixture) ([]topology.NodeID, error) {
			report, err := f.reporter.CollectReport(t.Context(), 0)
			return slices.Concat(report.UnresponsiveNodes, report.RestartedNodes), err
		},
	}
	for caseName, test := range map[string]struct {
		state    cluster.NodeState
		onCommit func(staleReplyFixture)
	}{
		"probes fail after the verdicts":           {cluster.NodeUp, staleReplyFixture.addRefusedProbes},
		"a new process answers after the verdicts": {cluster.NodeUp, staleReplyFixture.addRestartedReply},
		"the round records the earlier reply":      {cluster.NodeDown, func(staleReplyFixture) {}},
	} {
		for checkName, listUnconfirmedIDs := range checks {
			t.Run(checkName+"/"+caseName, func(t *testing.T) {
				f := newStaleReplyFixture(t, test.state)
				f.onCommit.Store(new(func() { test.onCommit(f) }))
				unconfirmed, err := listUnconfirmedIDs(t, f)
				require.NoError(t, err)
				clusterMap, err := f.root.ViewMap(t.Context())
				require.NoError(t, err)
				// If another write has triggered onCommit before the verdicts, the map has the failure or the restart.
				if node := clusterMap.Nodes[checkedNodeID]; node.State == cluster.NodeUp && node.Epoch == 1 {
					require.Contains(t, unconfirmed, checkedNodeID)
				}
			})
		}
	}
}
