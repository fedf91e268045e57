package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/metadata/volumemeta"
)

func TestAdmissionOfUnknownNodes(t *testing.T) {
	const ownID, otherID cluster.InitializationID = 7, 8
	storage, voter, gateway := config.RoleStorage, config.RoleMetadata, config.RoleGateway
	joinedOwn := DiskIdentity{HasJoined: true, InitializationID: ownID}
	joinedOther := DiskIdentity{HasJoined: true, InitializationID: otherID}
	for description, test := range map[string]struct {
		role         config.Role
		name         string
		disk         DiskIdentity
		restoreEpoch volumemeta.RestoreEpoch
		expected     error
	}{
		"new name":                       {storage, "new", DiskIdentity{}, 0, nil},
		"unformatted storage node":       {storage, "listed", DiskIdentity{}, 0, ErrUnformattedNode},
		"unformatted metadata server":    {voter, "listed", DiskIdentity{}, 1, ErrUnformattedNode},
		"unformatted gateway":            {gateway, "listed", DiskIdentity{}, 0, nil},
		"formatted":                      {storage, "listed", DiskIdentity{IsReplacement: true}, 0, nil},
		"joined after the backup":        {storage, "new", joinedOwn, 1, nil},
		"forgotten without a restore":    {storage, "new", joinedOwn, 0, errkind.Conflict},
		"other init, listed name":        {storage, "listed", joinedOther, 0, errkind.Conflict},
		"other init, restored cluster":   {storage, "new", joinedOther, 1, errkind.Conflict},
		"unknown init, restored cluster": {storage, "new", DiskIdentity{HasJoined: true}, 1, errkind.Conflict},
		"other init, gateway, same name": {gateway, "listed", joinedOther, 0, nil},
	} {
		listed := cluster.NodeInfo{ID: 1, Name: "listed", Roles: []config.Role{test.role}}
		f := newRootFixture(t, cluster.Node{NodeInfo: listed})
		f.editMap(func(editor mapEditor) error {
			next := editor.Config
			next.InitializationID, next.Restore.Epoch = ownID, test.restoreEpoch
			editor.putConfig(next)
			return nil
		})
		f.editMap(func(editor mapEditor) error {
			reply := &ProbeReply{Info: cluster.NodeInfo{ID: 2, Name: test.name, Roles: listed.Roles}, DiskIdentity: test.disk}
			require.ErrorIs(t, editor.admitNode(indexNameHolders(editor.Map), nil, reply), test.expected, description)
			return nil
		})
	}
}

func TestNameIsHeldWhileItsRunningHolderReportsIt(t *testing.T) {
	const holderID, knownID, newID topology.NodeID = 1, 2, 3
	holder := cluster.NodeInfo{ID: holderID, Name: "first", Address: "a:1"}
	f := newRootFixture(t, cluster.Node{NodeInfo: holder, State: cluster.NodeUp})
	f.editMap(func(editor mapEditor) error {
		return editor.claimName(indexNameHolders(editor.Map), cluster.NodeInfo{ID: knownID, Name: "second", Address: "b:1"})
	})
	for _, test := range []struct {
		claimerID    topology.NodeID
		reportedName string
		expected     error
	}{
		{knownID, "first", errkind.Conflict},
		{knownID, "second", nil},
		{newID, "first", errkind.Conflict},
		{newID, "second", errkind.Conflict},
	} {
		f.editMap(func(editor mapEditor) error {
			holder.Name = test.reportedName
			reply := &ProbeReply{Info: cluster.NodeInfo{ID: test.claimerID, Name: "first", Address: "b:1"}}
			require.ErrorIs(t, editor.admitNode(indexNameHolders(editor.Map), &ProbeReply{Info: holder}, reply), test.expected, "%+v", test)
			return nil
		})
	}
}

func TestReplacedDiskTakesOnlyItsOwnNameBack(t *testing.T) {
	oldDisk := cluster.NodeInfo{ID: 1, Name: "first"}
	f := newRootFixture(t, cluster.Node{NodeInfo: oldDisk, Epoch: 1})
	registerNode := func(info cluster.NodeInfo, expected error) *cluster.Map {
		return f.editMap(func(editor mapEditor) error {
			holders := indexNameHolders(editor.Map)
			require.ErrorIs(t, editor.admitNode(holders, nil, &ProbeReply{Info: info}), expected)
			if expected == nil {
				require.NoError(t, editor.claimName(holders, info))
			}
			return nil
		})
	}
	registerNode(cluster.NodeInfo{ID: 2, Name: "first"}, nil)
	registerNode(cluster.NodeInfo{ID: 3, Name: "second"}, nil)
	registerNode(cluster.NodeInfo{ID: oldDisk.ID, Name: "second"}, errkind.Conflict)
	nodes := registerNode(oldDisk, nil).Nodes
	require.Equal(t, cluster.NodeUp, nodes[oldDisk.ID].State)
	require.Equal(t, cluster.NodeReplaced, nodes[2].State)
	require.True(t, nodes[2].MayReturnWithDisk())
}

// A disk that has failed a check, such as by a slow sync, may work again and hold the latest writes.
func TestOnlyANewNodeReplacesTheHolderOfItsName(t *testing.T) {
	const holderID, knownID, newID topology.NodeID = 1, 2, 3
	for _, reason := range []cluster.DownReason{cluster.NoAnswer, cluster.DiskFailed} {
		for _, claimerID := range []topology.NodeID{knownID, newID} {
			holder := cluster.Node{NodeInfo: cluster.NodeInfo{ID: holderID, Name: "voter"}, DownReason: reason, Epoch: 1}
			f := newRootFixture(t, holder)
			f.editMap(func(editor mapEditor) error {
				return editor.claimName(indexNameHolders(editor.Map), cluster.NodeInfo{ID: knownID, Name: "storage"})
			})
			nodes := f.editMap(func(editor mapEditor) error {
				return editor.claimName(indexNameHolders(editor.Map), cluster.NodeInfo{ID: claimerID, Name: "voter"})
			}).Nodes
			require.Equal(t, "voter", nodes[claimerID].Name)
			if claimerID == knownID {
				holder.Name = "storage"
				require.Equal(t, holder, nodes[holderID])
			} else {
				require.Equal(t, cluster.NodeReplaced, nodes[holderID].State)
				require.False(t, nodes[holderID].IsPlannedOutage())
			}
		}
	}
}
