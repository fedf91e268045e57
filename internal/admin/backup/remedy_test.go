package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/rpc/rpctest"
)

func TestFailedRestoreDoesNotAdviseEmptyingTheServersOfAnother(t *testing.T) {
	seed := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	membership.InspectNode.Handle(seed.Server, func(context.Context, metadata.Empty) (membership.RestoreState, error) {
		return membership.RestoreState{Epoch: 2}, nil
	})
	for _, testCase := range []struct {
		epoch                volumemeta.RestoreEpoch
		kind                 errkind.Kind
		expectedRecoveryStep string
	}{
		{1, errkind.Unavailable, "leave the metadata servers as they are"},
		{2, membership.ErrEpochBegun, "only if none is running or has succeeded"},
		{2, errkind.Conflict, "only if none is running or has succeeded"},
		{2, errkind.Unavailable, "empty the metadata servers again before the next attempt"},
	} {
		r := &restorer{rpc: seed.Client, epoch: testCase.epoch}
		remedy := r.describeRecoveryStep(qos.WithClass(t.Context(), qos.ClassControl), []string{seed.Peer.Address}, testCase.kind.Errorf("injected error"))
		require.Contains(t, remedy, testCase.expectedRecoveryStep)
	}
}

func TestRefusedRestoreWarnsOfAnotherRestore(t *testing.T) {
	seed := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	membership.InspectNode.Handle(seed.Server, func(context.Context, metadata.Empty) (membership.RestoreState, error) {
		info := cluster.NodeInfo{ID: 1, Roles: []config.Role{config.RoleMetadata}}
		refusal := errkind.Conflict.Errorf("it has 2 tablet replicas: stop it, and move metadata away")
		return membership.RestoreState{Info: info, Epoch: 1, Refusal: errkind.EncodeError(refusal)}, nil
	})
	_, err := inspectSeeds(qos.WithClass(t.Context(), qos.ClassControl), seed.Client, []string{seed.Peer.Address})
	require.ErrorIs(t, err, errkind.Conflict)
	require.ErrorContains(t, err, "move metadata away, unless another restore is running or has just succeeded")
}
