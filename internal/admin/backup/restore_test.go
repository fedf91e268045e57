package backup

import (
	"context"
	"fmt"
	"slices"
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
	"restripe/internal/tablet"
)

func TestClaimToleratesLostRepliesOfAMinority(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	lostReplyErr, begunErr := errkind.Unavailable.Errorf("injected error"), membership.ErrEpochBegun.Errorf(
		"injected error")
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
				membership.BeginRestore.Handle(endpoint.Server, func(
					context.Context, volumemeta.RestoreEpoch,
				) (metadata.Empty, error) {
					if isClaimed.Swap(true) {
						return metadata.Empty{}, begunErr
					}
					return metadata.Empty{}, firstResult
				})
				info := cluster.NodeInfo{
					ID: endpoint.Peer.ID, Address: endpoint.Peer.Address, Roles: []config.Role{config.RoleMetadata},
				}
				nodes[info.ID] = membership.RestoreState{Info: info}
			}
			client := rpctest.StartEndpoint(t, credentials, topology.Peer{ID: 1000}).Client
			require.ErrorIs(t, nodes.beginEpoch(qos.WithClass(t.Context(), qos.ClassControl), client, 1, true),
				testCase.expectedErr)
		})
	}
}

func TestRestoreIsRefusedWhileTheFormerClusterCouldServe(t *testing.T) {
	const gatewayID = 9
	type ids = []topology.NodeID
	newPeer := func(id topology.NodeID) topology.Peer {
		return topology.Peer{ID: id, Address: fmt.Sprintf("host%d:7100", uint64(id))}
	}
	newMembership := func(voters ids) (membership tablet.Membership) {
		for _, id := range voters {
			membership.Peers = append(membership.Peers, newPeer(id))
			membership.Voters = append(membership.Voters, uint64(id))
		}
		membership.Index = 1
		return membership
	}
	tests := map[string]struct {
		unresponsive, onNewDisks, laterRoot ids
		missingStorageCount                 int
		isRefused                           bool
	}{
		"all nodes answer":             {missingStorageCount: 4},
		"all nodes have new disks":     {onNewDisks: ids{1, 2, 3, 4, 5, 6, 7, 8, gatewayID}, missingStorageCount: 4},
		"no quorum":                    {unresponsive: ids{1, 2, 3, 4, gatewayID}, missingStorageCount: 4},
		"quorum without a gateway":     {unresponsive: ids{1, 2, 3, 4, 5}, missingStorageCount: 3},
		"quorum and gateway":           {unresponsive: ids{1, 2, 3, 4, 5, gatewayID}, isRefused: true},
		"quorum and 4 storage nodes":   {unresponsive: ids{1, 2, 3, 4, 5}, missingStorageCount: 4, isRefused: true},
		"quorum that the backup lacks": {unresponsive: ids{gatewayID}, laterRoot: ids{1, 11, 12}, isRefused: true},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			root := cluster.NewTabletRecord(0, newMembership(ids{1, 2, 3, 4, 5, 6, 7, 8}))
			backupMap, reached := cluster.Delta{Config: &cluster.Config{}, Tablets: []cluster.Tablet{root}}, nodeSet{}
			for id := topology.NodeID(1); id <= gatewayID; id++ {
				info := cluster.NodeInfo{
					ID: id, Address: newPeer(id).Address, Roles: []config.Role{config.RoleMetadata},
				}
				if id == gatewayID {
					info.Roles = []config.Role{config.RoleGateway}
				}
				backupMap.Nodes = append(backupMap.Nodes, cluster.Node{NodeInfo: info})
				if slices.Contains(test.onNewDisks, id) {
					info.ID += 100
				}
				if !slices.Contains(test.unresponsive, id) {
					reached[info.ID] = membership.RestoreState{
						Info: info, RootMembership: newMembership(test.laterRoot),
					}
				}
			}
			err := newFormerCluster(backupMap, reached).checkFenced(test.missingStorageCount)
			if test.isRefused {
				require.ErrorContains(t, err, "--risk-losing-writes")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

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
		remedy := r.describeRecoveryStep(qos.WithClass(t.Context(), qos.ClassControl), []string{seed.Peer.Address},
			testCase.kind.Errorf("injected error"))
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

// F297: a removed seed would get replicas, and then exit.
func TestRemovedSeedIsRefused(t *testing.T) {
	seeds := nodeSet{1: {Info: cluster.NodeInfo{ID: 1, Address: "seed:7100"}}}
	require.NoError(t, seeds.excludeRemovedNodes([]topology.NodeID{2}, seeds))
	require.ErrorContains(t, seeds.excludeRemovedNodes([]topology.NodeID{1}, seeds), "seed seed:7100 was removed")
}
