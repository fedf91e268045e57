package cluster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

func TestClientSearchesForTheRootAtItsNewestAnnouncedMembers(t *testing.T) {
	_, peers := newRackMap("abc")
	client := NewClient(nil, []string{"seed:1"})
	require.True(t, client.AnnounceRoot(RootRecord{Membership: tablet.Membership{Index: 9, Peers: peers[:1]}}))
	require.True(t, client.AnnounceRoot(RootRecord{RestoreEpoch: 1, Membership: tablet.Membership{Index: 2, Peers: peers[1:2]}}))
	require.False(t, client.AnnounceRoot(RootRecord{RestoreEpoch: 1, Membership: tablet.Membership{Index: 1, Peers: peers[2:]}}))
	require.Equal(t, []topology.Peer{peers[1], {Address: "seed:1"}}, client.listCandidates(metadata.RootTablet))
}

func TestMajorityOfRootWitnessesOutlastsTheLargestRack(t *testing.T) {
	clusterMap, _ := newRackMap(strings.Repeat("a", 100) + strings.Repeat("bc", 12))
	witnesses := clusterMap.ListRootWitnesses()
	require.Len(t, witnesses, maxRootWitnessCount)
	require.True(t, clusterMap.SurvivesRackLoss(witnesses))

	clusterMap, _ = newRackMap(strings.Repeat("a", 20) + "bbbccc")
	require.True(t, clusterMap.SurvivesRackLoss(clusterMap.ListRootWitnesses()))
}
