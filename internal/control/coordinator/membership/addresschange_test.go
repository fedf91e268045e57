package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/control/coordinator/mapstore"
)

// registerNodes applies the replies of infos in one edit.
func (f hostFixture) registerNodes(infos ...cluster.NodeInfo) *cluster.Map {
	return f.MustEditMap(func(editor mapstore.Editor) error {
		holders := mapstore.IndexNameHolders(editor.Map)
		for _, info := range infos {
			if err := ClaimName(editor, holders, info); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestChangeOfHostWhileAHostWithTwoAddressesIsStoppedKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 3)
	f.stopNodes(7, 8, 9, 10)
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 10)
	}
	f.stopNodes(7, 8, 9)
	f.moveNode(4, 4, 0)
	requireHostTolerantWrites(t, f.moveNode(10, 10, 10))
}

func TestChangeOfHostInTheFirstEditOfANewAddressKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 3)
	f.stopNodes(4, 7, 8, 9, 10)
	var infos []cluster.NodeInfo
	for id, hostIndex := range map[topology.NodeID]int{4: 0, 7: 10, 8: 10, 9: 10} {
		info := f.initialMap.Nodes[id].NodeInfo
		info.Address, info.Incarnation = getHostAddress(hostIndex, id), 1
		infos = append(infos, info)
	}
	require.Equal(t, getHostAddress(0, 4), f.registerNodes(infos...).Nodes[4].Address)
	requireHostTolerantWrites(t, f.moveNode(10, 10, 10))
}

func TestChangeOfHostWhileAStoppedNewAddressHasAnAddedDiskKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 3)
	f.stopNodes(7, 8, 9, 10)
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 10)
	}
	f.addNode(91, 10)
	f.stopNodes(7, 8, 9, 91)
	f.moveNode(4, 4, 0)
	requireHostTolerantWrites(t, f.moveNode(10, 10, 10))
}

func TestSecondNewAddressOfAHostKeepsThePolicy(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 4, 3, 3, 3, 2)
	f.stopNodes(1, 2, 3, 4)
	for _, id := range []topology.NodeID{1, 2, 3} {
		requirePolicyFits(t, f.moveNode(id, id, 10))
	}
	f.stopNodes(1, 2, 3)
	for _, id := range []topology.NodeID{1, 2, 3} {
		f.moveNode(id, id, 11)
	}
	current := f.moveNode(4, 4, 11)
	require.Equal(t, getHostAddress(11, 1), current.Nodes[1].Address)
	requirePolicyFits(t, current)
}

func TestChangeOfHostAfterAFailoverBesideTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 3)
	f.stopNodes(7, 8, 9, 10)
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 10)
	}
	f.replaceLeader()
	f.stopNodes(4)
	f.moveNode(4, 4, 0)
	requireHostTolerantWrites(t, f.moveNode(10, 10, 10))
}

func TestChangeOfHostBesideASharedNewAddressKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 4)
	f.stopNodes(7, 8, 9, 10)
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 10)
	}
	f.stopNodes(17)
	f.moveNode(17, 17, 10)
	f.stopNodes(4)
	f.moveNode(4, 4, 0)
	f.stopNodes(17)
	f.moveNode(10, 10, 10)
	requireHostTolerantWrites(t, f.moveNode(17, 17, 10))
}

func TestChangeOfHostBesideAReusedAddressWithAnAddedDiskKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 4, 3)
	f.stopNodes(7, 8, 9, 10, 11, 12, 13, 14)
	for _, id := range []topology.NodeID{11, 12, 13} {
		f.moveNode(id, id, 10)
	}
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 3)
	}
	f.addNode(91, 3)
	f.stopNodes(4)
	f.moveNode(4, 4, 0)
	f.stopNodes(91)
	requireHostTolerantWrites(t, f.moveNode(10, 10, 3))
}

func TestChangeOfHostBesideSeveralHostsWithTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 5, 5, 3)
	f.stopNodes(7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 10)
		f.moveNode(id+5, id+5, 11)
	}
	f.replaceLeader()
	f.moveNode(4, 4, 0)
	f.replaceLeader()
	for _, id := range []topology.NodeID{10, 11} {
		f.moveNode(id, id, 10)
		f.moveNode(id+5, id+5, 11)
	}
	require.Equal(t, narrowHostProfile, getFittedProfile(f.GetMap(), "c0"))
}

// newSharedAddressFixture has moved nodes 1 and 2 of a stopped host, and node 4 of another one, to host 10. Node 3 is
// late.
func newSharedAddressFixture(t *testing.T) hostFixture {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(1, 2, 3)
	for _, id := range []topology.NodeID{4, 1, 2} {
		f.moveNode(id, id, 10)
	}
	return f
}

func TestStoppedNodeOfAnotherHostAtANewAddressKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newSharedAddressFixture(t)
	f.stopNodes(4)
	f.moveNode(3, 3, 10)
	requireHostTolerantWrites(t, f.moveNode(4, 4, 10))
}

func TestLateNodeAtASharedAddressAfterAFailoverKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newSharedAddressFixture(t)
	f.replaceLeader()
	requireHostTolerantWrites(t, f.moveNode(3, 3, 10))
}

func TestChangeOfHostBesideDownNodesKeepsAPolicyThatFits(t *testing.T) {
	for name, scenario := range map[string]struct {
		hostSizes        []int
		stoppedIDs       []topology.NodeID
		destinationIndex int
	}{
		"spare host runs":        {[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{7, 8}, 0},
		"spare host has stopped": {[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{7, 8, 9}, 0},
		"most hosts have stopped": {
			[]int{3, 3, 3, 3, 3, 3}, []topology.NodeID{1, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18}, 0,
		},
		"new host":                 {[]int{3, 3, 3, 3, 3}, []topology.NodeID{7, 8, 9}, 10},
		"spare node of the source": {[]int{3, 4, 3, 3, 3}, []topology.NodeID{5, 6, 7, 8, 9, 10}, 0},
		"hosts for a second stripe": {
			slices.Repeat([]int{3}, 11),
			[]topology.NodeID{7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24}, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHostFixture(t, wideHostProfile, scenario.hostSizes...)
			f.stopNodes(scenario.stoppedIDs...)
			f.moveNode(4, 4, scenario.destinationIndex)
			require.Equal(t, wideHostProfile, getFittedProfile(f.restartNodes(scenario.stoppedIDs...), "c0"))
		})
	}
}

func TestWaveKeepsTheHostToleranceOfWritesIfDownNodesReturnOnAnotherHost(t *testing.T) {
	f := newHostFixture(t, narrowHostProfile, 3, 3, 3, 3, 3, 3)
	startWave(f.Fixture, wideHostProfile)
	f.stopNodes(4, 7, 8, 9)
	for _, id := range []topology.NodeID{4, 7, 8, 9} {
		requireHostTolerantWrites(t, f.moveNode(id, id, 0))
	}
}

func TestDocumentedAddressChangesBesideAStoppedHostKeepThePolicy(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 4, 3, 3, 3)
	f.stopNodes(14, 15, 16)
	f.stopNodes(1, 2, 3, 4, 5, 6, 7)
	f.moveNode(1, 1, 1)
	f.moveNode(4, 4, 0)
	requirePolicyFits(t, f.restartNodes(2, 3, 5, 6, 7), "after the swap")
	// The second host takes the former address of the first.
	for index, ids := range [][]topology.NodeID{{1, 5, 6, 7}, {8, 9, 10}} {
		f.stopNodes(ids...)
		for _, id := range ids {
			requirePolicyFits(t, f.moveNode(id, id, []int{10, 1}[index]), "node %s", id)
		}
	}
	requirePolicyFits(t, f.restartNodes(14, 15, 16))
}

func TestChangeOfHostDuringASwapOfAddressesAndAFailoverKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3)
	f.stopNodes(1, 2, 3, 7, 8, 9)
	f.moveNode(1, 1, 2)
	f.moveNode(13, 13, 3)
	f.replaceLeader()
	for _, id := range []topology.NodeID{7, 2, 8, 3, 9} {
		f.moveNode(id, id, 2-int(id-1)/3)
	}
	requireHostTolerantWrites(t, f.GetMap())
}

func TestSecondNewAddressWithANodeOfAnotherHostKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newSharedAddressFixture(t)
	f.stopNodes(1, 2, 4)
	f.moveNode(2, 2, 11)
	f.moveNode(1, 1, 11)
	f.stopNodes(1)
	for _, id := range []topology.NodeID{3, 4, 1} {
		f.moveNode(id, id, 11)
	}
	requireHostTolerantWrites(t, f.GetMap())
}
