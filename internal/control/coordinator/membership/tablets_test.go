package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
)

// newPublication describes tablet 1.
func newPublication(
	membershipIndex uint64, epoch volumemeta.RestoreEpoch, voters ...topology.NodeID,
) mapclient.Publication {
	membership := tablet.Membership{Term: 1, Index: membershipIndex}
	for _, id := range voters {
		membership.Peers, membership.Voters = append(membership.Peers, topology.Peer{ID: id}), append(membership.Voters,
			uint64(id))
	}
	return mapclient.Publication{Tablet: cluster.NewTabletRecord(1, membership), RestoreEpoch: epoch}
}

func TestObsoleteLeaderCannotOverwriteTheMembershipRecord(t *testing.T) {
	f := roottest.New(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1}})
	publish := func(publications ...mapclient.Publication) cluster.Tablet {
		return f.MustEditMap(func(
			editor mapstore.Editor,
		) error {
			return publishTablets(editor, publications)
		}).Tablets[1]
	}
	current := newPublication(20, 0, 4, 5, 6)
	require.Equal(t, current.Tablet, publish(current, newPublication(10, 0, 1, 2, 3)),
		"an older membership in the same batch")
	require.Equal(t, current.Tablet, publish(newPublication(19, 0, 1, 2, 3)), "an older membership")
	require.Equal(t, current.Tablet, publish(newPublication(20, 0, 1, 2, 3)), "another membership at the same index")

	f.MustEditMap(func(editor mapstore.Editor) error {
		restored := editor.Config
		restored.Restore.Epoch = 1
		editor.PutConfig(restored)
		editor.PutTablet(cluster.Tablet{ID: 1, Members: []topology.Peer{{ID: 7}}, IsReady: true})
		return nil
	})
	restored := newPublication(1, 1, 7)
	require.Equal(t, restored.Tablet, publish(newPublication(30, 0, 4, 5, 6), restored),
		"a leader from before the restore")
}

func TestSizeAndMembershipOfATabletChangeSeparately(t *testing.T) {
	f := roottest.New(t, cluster.Node{NodeInfo: cluster.NodeInfo{ID: 1}})
	publish := func(publications ...mapclient.Publication) cluster.Tablet {
		return f.MustEditMap(func(
			editor mapstore.Editor,
		) error {
			return publishTablets(editor, publications)
		}).Tablets[1]
	}
	size := mapclient.Publication{Tablet: cluster.Tablet{ID: 1, Bytes: 7}}
	expected := publish(newPublication(1, 0, 1, 2, 3))
	expected.Bytes = 7
	require.Equal(t, expected, publish(size))
	next := newPublication(2, 0, 4, 5, 6)
	expected = next.Tablet
	expected.Bytes = 7
	require.Equal(t, expected, publish(next, size))
}
