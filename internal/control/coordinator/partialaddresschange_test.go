package coordinator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
)

// registerNodes applies the replies of infos in one edit.
func (f hostFixture) registerNodes(infos ...cluster.NodeInfo) *cluster.Map {
	for _, info := range infos {
		f.addReply(info)
	}
	return f.editMap(func(editor mapEditor) error {
		holders := editor.indexNameHolders()
		for _, info := range infos {
			if err := editor.claimName(holders, info); err != nil {
				return err
			}
		}
		return f.monitor.finishNodeEdit(editor)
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
	require.NoError(t, f.moveNode(10, 10, 10).CheckRequiredDomains(f.initialMap))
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
	require.NoError(t, f.moveNode(10, 10, 10).CheckRequiredDomains(f.initialMap))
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
	knownbug.ExpectFailure(t, "F272", f.moveNode(10, 10, 10).CheckRequiredDomains(f.initialMap))
}

func TestSecondNewAddressOfAHostKeepsThePolicy(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 4, 3, 3, 3, 2)
	f.stopNodes(1, 2, 3, 4)
	for _, id := range []topology.NodeID{1, 2, 3} {
		require.Empty(t, f.moveNode(id, id, 10).Policies)
	}
	f.stopNodes(1, 2, 3)
	for _, id := range []topology.NodeID{1, 2, 3} {
		f.moveNode(id, id, 11)
	}
	current := f.moveNode(4, 4, 11)
	require.Equal(t, getHostAddress(11, 1), current.Nodes[1].Address)
	var err error
	if profile := current.GetPolicy("c0").Profile; profile != wideHostProfile {
		err = fmt.Errorf("the profile is %s after the second new address, expected %s", profile, wideHostProfile)
	}
	knownbug.ExpectFailure(t, "F273", err)
}

func TestChangeOfHostAfterAFailoverBesideTwoAddressesKeepsTheHostToleranceOfWrites(t *testing.T) {
	f := newHostFixture(t, wideHostProfile, 3, 3, 4, 3, 3)
	f.stopNodes(7, 8, 9, 10)
	for _, id := range []topology.NodeID{7, 8, 9} {
		f.moveNode(id, id, 10)
	}
	f.replaceMonitor(t)
	f.stopNodes(4)
	f.moveNode(4, 4, 0)
	knownbug.ExpectFailure(t, "F285", f.moveNode(10, 10, 10).CheckRequiredDomains(f.initialMap))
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
	knownbug.ExpectFailure(t, "F286", f.moveNode(17, 17, 10).CheckRequiredDomains(f.initialMap))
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
	knownbug.ExpectFailure(t, "F287", f.moveNode(10, 10, 3).CheckRequiredDomains(f.initialMap))
}
