package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
)

func newHostNode(id topology.NodeID, host, rack string) cluster.Node {
	return cluster.Node{State: cluster.NodeUp, Epoch: 1, NodeInfo: cluster.NodeInfo{
		ID: id, Name: fmt.Sprint("n", uint64(id)), Address: fmt.Sprintf("%s:%d", host, 7000+uint64(id)), Rack: rack,
		Cohort: "c0", Roles: []config.Role{config.RoleStorage},
	}}
}

func TestAdmissionRefusesAHostInTwoRacks(t *testing.T) {
	stopped, replacement := newHostNode(6, "stopped", "r4"), newHostNode(99, "mixed", "r1")
	stopped.State, replacement.Name = cluster.NodeDown, "n4"
	moved := newHostNode(7, "moved", "r1")
	moved.UnconfirmedLabels = &cluster.NodeLabels{Rack: "r5", Cohort: "c0"}
	declared := newHostNode(99, "127.0.0.2", "r2")
	declared.Host = "first"
	// An earlier release has accepted the host mixed.
	f := roottest.NewWithNodes(t, newHostNode(1, "first", "r1"), newHostNode(2, "second", "r2"),
		newHostNode(3, "mixed", "r3"), newHostNode(4, "mixed", "r1"), newHostNode(5, "127.0.0.1", "r1"), stopped, moved)
	for name, test := range map[string]struct {
		node     cluster.Node
		expected error
	}{
		"new node in its host's rack":       {newHostNode(99, "first", "R1"), nil},
		"new node in another rack":          {newHostNode(99, "first", "r2"), ErrHostInTwoRacks},
		"declared host in another rack":     {declared, ErrHostInTwoRacks},
		"new node of a stopped host":        {newHostNode(99, "stopped", "r2"), ErrHostInTwoRacks},
		"new node in an unconfirmed rack":   {newHostNode(99, "moved", "r5"), nil},
		"new node on a loopback address":    {newHostNode(99, "127.0.0.1", "r2"), nil},
		"moved node with its former rack":   {newHostNode(2, "first", "r2"), ErrHostInTwoRacks},
		"moved node with its host's rack":   {newHostNode(2, "first", "r1"), nil},
		"address of a stopped host":         {newHostNode(2, "stopped", "r2"), nil},
		"restart on an accepted host":       {newHostNode(4, "mixed", "r1"), nil},
		"replaced disk on an accepted host": {replacement, nil},
	} {
		f.MustEditMap(func(editor mapstore.Editor) error {
			holders := mapstore.IndexNameHolders(editor.Map)
			if holder, exists := holders[test.node.Name]; exists {
				holder.State = cluster.NodeDown
				holders[holder.Name] = holder
			}
			reply := &liveness.ProbeReply{Info: test.node.NodeInfo, DiskIdentity: liveness.DiskIdentity{IsReplacement: true}}
			require.ErrorIs(t, admitNode(editor, holders, nil, reply), test.expected, name)
			return nil
		})
	}
}

func TestSeedsOfAHostNeedOneRackUnlessItIsTheOnlyHost(t *testing.T) {
	seeds := []cluster.Node{newHostNode(1, "first", "r1"), newHostNode(2, "first", "r2")}
	require.NoError(t, checkSeedRacks(seeds))
	require.ErrorIs(t, checkSeedRacks(append(seeds, newHostNode(3, "second", "r3"))), ErrHostInTwoRacks)
}

func TestRackIsConfirmedOnlyForAWholeHost(t *testing.T) {
	labels := cluster.NodeLabels{Rack: "r3", Cohort: "c0"}
	first, second := newHostNode(1, "moved", "r1"), newHostNode(2, "moved", "r1")
	first.UnconfirmedLabels, second.UnconfirmedLabels = &labels, &labels
	f := roottest.NewWithNodes(t, first, second, newHostNode(3, "other", "r2"))
	confirmNodes := func(request map[topology.NodeID]cluster.NodeLabels) error {
		return f.EditMap(t.Context(), func(editor mapstore.Editor) error { return confirmLabels(editor, request) })
	}
	require.ErrorIs(t, confirmNodes(map[topology.NodeID]cluster.NodeLabels{1: labels}), ErrHostInTwoRacks)
	require.Equal(t, "r1", f.GetMap().Nodes[1].Rack)
	require.NoError(t, confirmNodes(map[topology.NodeID]cluster.NodeLabels{1: labels, 2: labels}))
}
