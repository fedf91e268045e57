package controller

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/qos"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// F296: the step, and with it a pause of the wave, waited for callTimeout.
func TestReservationEndsOnceItsTargetIsDown(t *testing.T) {
	t.Parallel()
	const reserveMethod rpc.Method[any, struct{}] = "storage.Reserve"
	root := &stubRoot{}
	c, endpoint := startConfirmedTerm(t, root)
	publishState := func(version uint64, state cluster.NodeState) (*cluster.Map, error) {
		root.delta.Store(&cluster.Delta{Version: version, Config: &cluster.Config{FormatVersion: cluster.FormatVersion}, Nodes: []cluster.Node{{
			NodeInfo: cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address, Roles: []config.Role{config.RoleStorage}}, State: state,
		}}})
		return c.cluster.SyncMap(t.Context())
	}
	clusterMap, err := publishState(1, cluster.NodeUp)
	require.NoError(t, err)
	reserveMethod.Handle(endpoint.Server, func(ctx context.Context, _ any) (struct{}, error) {
		_, err := publishState(2, cluster.NodeDown)
		<-ctx.Done()
		return struct{}{}, err
	})

	runner := newTestRunner(t, c)
	runner.environment.Map = clusterMap
	runner.state.Operation = &metadata.Operation{Class: qos.ClassConversion, Pending: []metadata.Shard{{Node: endpoint.Peer.ID}}}
	_, _, err = runner.reserveOrReplaceTargets(t.Context())
	require.ErrorIs(t, err, context.Canceled)
}
