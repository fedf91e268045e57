package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/replicaset"
	"restripe/internal/tablet"
)

func TestStatusWarnsOfTabletThatOneRackCanStop(t *testing.T) {
	for racks, isExpected := range map[string]bool{"aaabbbcc": false, "aaaabcde": true, "aaaaabcd": true} {
		clusterMap, membership := newDrainingMap(racks), replicaset.Membership{Tablet: 1}
		for _, node := range clusterMap.Nodes {
			membership.Members = append(membership.Members, tablet.Member{Peer: node.GetPeer(), IsVoter: true, IsCurrent: true})
		}
		warnings := newStatus(clusterMap, clusterstate.Report{Memberships: []replicaset.Membership{membership}}).Warnings
		require.Equal(t, isExpected, strings.Contains(joinReasons(warnings), "the metadata of 1 tablet would not survive the loss of a rack"), racks)
	}
}
