package controltest

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/budget"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/control/fencing"
	"restripe/internal/metadata"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

// NewBudget returns the budget of a process.
func NewBudget() *budget.ControlBudget {
	return budget.NewControlBudget(runtime.GOMAXPROCS(0), &budget.ProcessDelayMeter{})
}

// GetDelta serves mapclient.GetDelta.
func (root *StubRoot) GetDelta(context.Context, *tablet.Leader, tablet.RequestID, uint64) (cluster.Delta, error) {
	if delta := root.Delta.Load(); delta != nil {
		return *delta, nil
	}
	return cluster.Delta{}, errkind.Invalid.Errorf("the root has no map")
}

// ConfirmLineages serves fencing.ConfirmLineages.
func (root *StubRoot) ConfirmLineages(
	context.Context, *tablet.Leader, tablet.RequestID, []fencing.LineageClaim,
) (fencing.LineageConfirmation, error) {
	root.CallCount.Add(1)
	head := root.Head.Load()
	if head == nil {
		return fencing.LineageConfirmation{}, errkind.Unavailable.Errorf("the root has no quorum")
	}
	return fencing.LineageConfirmation{Heads: map[tablet.ID]storage.Lineage{1: *head},
		HasLostMoves: root.HasLostMoves.Load()}, nil
}

// Term is what the components of one term of leadership share.
type Term struct {
	Leader  *tablet.Leader
	Cluster *mapclient.Client
	Storage *shardclient.Client
	Lineage *fencing.Keeper
}

// StubRoot answers ConfirmLineages with head for tablet 1, and fails while head is nil.
type StubRoot struct {
	Head         atomic.Pointer[storage.Lineage]
	CallCount    atomic.Int32
	HasLostMoves atomic.Bool
	Delta        atomic.Pointer[cluster.Delta]
}

// StartConfirmedTerm returns the term of a new tablet's leader, and the endpoint of its root. Each of registerHandlers
// adds methods to that root.
func StartConfirmedTerm(
	t *testing.T, root *StubRoot, registerHandlers ...func(*tablet.Host),
) (*Term, *rpctest.Endpoint) {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 2})
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: "metadata", FileSystem: vfs.NewMem(), Self: endpoint.Peer, Server: endpoint.Server,
		Client: endpoint.Client,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	fencing.ConfirmLineages.Handle(host, root.ConfirmLineages)
	mapclient.GetDelta.Handle(host, root.GetDelta)
	for _, register := range registerHandlers {
		register(host)
	}
	require.NoError(t, tablet.Bootstrap(t.Context(), endpoint.Client, metadata.RootTablet,
		[]topology.Peer{endpoint.Peer}))
	client := mapclient.New(endpoint.Client, []string{endpoint.Peer.Address})
	c := &Term{Leader: tablettest.StartLeader(t), Cluster: client, Storage: shardclient.New(client.RPC)}
	c.Lineage = fencing.NewConfirmer(client).NewKeeper(c.Leader)
	root.Head.Store(&storage.Lineage{})
	require.NoError(t, c.Lineage.LoadLineage(t.Context(), 0))
	return c, endpoint
}
