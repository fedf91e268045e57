package backup

import (
	"context"
	"sync/atomic"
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

func TestClaimToleratesLostRepliesOfAMinority(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	lostReplyErr, begunErr := errkind.Unavailable.Errorf("injected error"), membership.ErrEpochBegun.Errorf("injected error")
	for name, testCase := range map[string]struct {
		firstResults []error
		expectedErr  error
	}{
		"one lost reply":           {[]error{nil, nil, lostReplyErr}, nil},
		"half of the replies lost": {[]error{nil, nil, lostReplyErr, lostReplyErr}, membership.ErrEpochBegun},
		"claim of another restore": {[]error{nil, nil, begunErr}, membership.ErrEpochBegun},
	} {
		t.Run(name, func(t *testing.T) {
			credentials, nodes := rpctest.NewCredentials(t), nodeSet{}
			for index, firstResult := range testCase.firstResults {
				endpoint := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: topology.NodeID(index + 1)})
				var isClaimed atomic.Bool
				membership.BeginRestore.Handle(endpoint.Server, func(context.Context, volumemeta.RestoreEpoch) (metadata.Empty, error) {
					if isClaimed.Swap(true) {
						return metadata.Empty{}, begunErr
					}
					return metadata.Empty{}, firstResult
				})
				info := cluster.NodeInfo{ID: endpoint.Peer.ID, Address: endpoint.Peer.Address, Roles: []config.Role{config.RoleMetadata}}
				nodes[info.ID] = membership.RestoreState{Info: info}
			}
			client := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1000}).Client
			require.ErrorIs(t, nodes.beginEpoch(qos.WithClass(t.Context(), qos.ClassControl), client, 1, true), testCase.expectedErr)
		})
	}
}
