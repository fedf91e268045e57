package controller

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/controltest"
	"restripe/internal/control/fencing"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
	"restripe/internal/tablet"
)

const handoverTestTimeout = 30 * time.Second

// voterWithRoot is a voter of tablet 1 that has a stub root of its own, so that it alone can lose the root.
type voterWithRoot struct {
	host    *tablet.Host
	service *Service
	hasRoot atomic.Bool
}

func openTestHost(
	t *testing.T, endpoint *rpctest.Endpoint, onLeadership func(context.Context, *tablet.Leader),
) *tablet.Host {
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
		Client: endpoint.Client, OnLeadership: onLeadership,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	return host
}

// startVotersWithoutRoot returns the voterCount voters of a tablet.
func startVotersWithoutRoot(t *testing.T, voterCount int) (voters []*voterWithRoot) {
	var peers []topology.Peer
	credentials, root := rpctest.NewCredentials(t), &controltest.StubRoot{}
	root.Head.Store(&storage.Lineage{})
	for id := topology.NodeID(1); int(id) <= voterCount; id++ {
		endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: id})
		rootEndpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 100 + id})
		voter := &voterWithRoot{service: NewService(id,
			mapclient.New(endpoint.Client, []string{rootEndpoint.Peer.Address}))}
		rootHost := openTestHost(t, rootEndpoint, nil)
		fencing.ConfirmLineages.Handle(rootHost, root.ConfirmLineages)
		mapclient.GetDelta.Handle(rootHost, func(context.Context, *tablet.Leader, tablet.RequestID,
			uint64) (cluster.Delta, error) {
			if !voter.hasRoot.Load() {
				return cluster.Delta{}, errkind.Unavailable.Errorf("tablet 0 has no leader")
			}
			return cluster.Delta{Version: 1, Config: &cluster.Config{FormatVersion: cluster.FormatVersion,
				Settings: metadata.NewDefaultSettings()}}, nil
		})
		require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet,
			[]topology.Peer{rootEndpoint.Peer}))
		voter.host = openTestHost(t, endpoint, voter.service.RunLeader)
		voter.service.HandleRootChecks(endpoint.Server)
		voters, peers = append(voters, voter), append(peers, endpoint.Peer)
	}
	require.NoError(t, tablet.Bootstrap(t.Context(), voters[0].service.cluster.RPC, 1, peers))
	return voters
}

// waitForLeadingVoter returns the voter that leads, once its leader satisfies isExpected.
func waitForLeadingVoter(
	t *testing.T, voters []*voterWithRoot, isExpected func(*voterWithRoot, *tablet.Leader) bool,
) (leading *voterWithRoot) {
	require.Eventually(t, func() bool {
		for _, leading = range voters {
			if leader := leading.host.GetLeader(1); leader != nil && isExpected(leading, leader) {
				return true
			}
		}
		return false
	}, handoverTestTimeout, 10*time.Millisecond)
	return leading
}

func hasStartedWithRoot(voter *voterWithRoot, leader *tablet.Leader) bool {
	return voter.hasRoot.Load() && voter.service.registry.GetState(leader) != nil
}

func TestLeaderThatAloneLacksTheRootHandsOver(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	requireHandoversWithoutRoot(t, startVotersWithoutRoot(t, 3))
}

func TestLeaderOfTwelveVotersThatAloneLacksTheRootHandsOver(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	requireHandoversWithoutRoot(t, startVotersWithoutRoot(t, 12))
}

func requireHandoversWithoutRoot(t *testing.T, voters []*voterWithRoot) {
	isolated := waitForLeadingVoter(t, voters, func(*voterWithRoot, *tablet.Leader) bool { return true })
	// The first isolated leader has not started, and the second has.
	for range 2 {
		for _, voter := range voters {
			voter.hasRoot.Store(voter != isolated)
		}
		_, err := isolated.service.cluster.SyncMap(t.Context())
		require.ErrorIs(t, err, errkind.Unavailable)
		isolated = waitForLeadingVoter(t, voters, hasStartedWithRoot)
	}
}

func TestNewLeaderStartsWhileTheRootHasNoQuorum(t *testing.T) {
	t.Parallel()
	var startErr error
	waitForLeadingVoter(t, startVotersWithoutRoot(t, 3), func(voter *voterWithRoot, leader *tablet.Leader) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, startErr = voter.service.registry.WaitForState(ctx, leader)
		return ctx.Err() == nil
	})
	knownbug.ExpectFailure(t, "K19", startErr)
}
