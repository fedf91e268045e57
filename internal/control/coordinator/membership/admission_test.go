package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/erasure"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/placement"
)

func TestAdmissionOfUnknownNodes(t *testing.T) {
	const ownID, otherID cluster.InitializationID = 7, 8
	storage, voter, gateway := config.RoleStorage, config.RoleMetadata, config.RoleGateway
	joinedOwn := liveness.DiskIdentity{HasJoined: true, InitializationID: ownID}
	joinedOther := liveness.DiskIdentity{HasJoined: true, InitializationID: otherID}
	for description, test := range map[string]struct {
		role         config.Role
		name         string
		disk         liveness.DiskIdentity
		restoreEpoch volumemeta.RestoreEpoch
		expected     error
	}{
		"new name":                       {storage, "new", liveness.DiskIdentity{}, 0, nil},
		"unformatted storage node":       {storage, "listed", liveness.DiskIdentity{}, 0, ErrUnformattedNode},
		"unformatted metadata server":    {voter, "listed", liveness.DiskIdentity{}, 1, ErrUnformattedNode},
		"unformatted gateway":            {gateway, "listed", liveness.DiskIdentity{}, 0, nil},
		"formatted":                      {storage, "listed", liveness.DiskIdentity{IsReplacement: true}, 0, nil},
		"joined after the backup":        {storage, "new", joinedOwn, 1, nil},
		"forgotten without a restore":    {storage, "new", joinedOwn, 0, errkind.Conflict},
		"other init, listed name":        {storage, "listed", joinedOther, 0, errkind.Conflict},
		"other init, restored cluster":   {storage, "new", joinedOther, 1, errkind.Conflict},
		"unknown init, restored cluster": {storage, "new", liveness.DiskIdentity{HasJoined: true}, 1, errkind.Conflict},
		"other init, gateway, same name": {gateway, "listed", joinedOther, 0, nil},
	} {
		listed := cluster.NodeInfo{ID: 1, Name: "listed", Roles: []config.Role{test.role}}
		f := roottest.New(t, cluster.Node{NodeInfo: listed})
		f.MustEditMap(func(editor mapstore.Editor) error {
			next := editor.Config
			next.InitializationID, next.Restore.Epoch = ownID, test.restoreEpoch
			editor.PutConfig(next)
			return nil
		})
		f.MustEditMap(func(editor mapstore.Editor) error {
			reply := &liveness.ProbeReply{
				Info: cluster.NodeInfo{ID: 2, Name: test.name, Roles: listed.Roles}, DiskIdentity: test.disk,
			}
			require.ErrorIs(t, admitNode(editor, mapstore.IndexNameHolders(editor.Map), nil, reply), test.expected,
				description)
			return nil
		})
	}
}

func TestNameIsHeldWhileItsRunningHolderReportsIt(t *testing.T) {
	const holderID, knownID, newID topology.NodeID = 1, 2, 3
	holder := cluster.NodeInfo{ID: holderID, Name: "first", Address: "a:1"}
	f := roottest.New(t, cluster.Node{NodeInfo: holder, State: cluster.NodeUp})
	f.MustEditMap(func(editor mapstore.Editor) error {
		return ClaimName(editor, mapstore.IndexNameHolders(editor.Map),
			cluster.NodeInfo{ID: knownID, Name: "second", Address: "b:1"})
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
		f.MustEditMap(func(editor mapstore.Editor) error {
			holder.Name = test.reportedName
			reply := &liveness.ProbeReply{Info: cluster.NodeInfo{ID: test.claimerID, Name: "first", Address: "b:1"}}
			require.ErrorIs(t,
				admitNode(editor, mapstore.IndexNameHolders(editor.Map), &liveness.ProbeReply{Info: holder},
					reply), test.expected, "%+v", test)
			return nil
		})
	}
}

func TestReplacedDiskTakesOnlyItsOwnNameBack(t *testing.T) {
	oldDisk := cluster.NodeInfo{ID: 1, Name: "first"}
	f := roottest.New(t, cluster.Node{NodeInfo: oldDisk, Epoch: 1})
	registerNode := func(info cluster.NodeInfo, expected error) *cluster.Map {
		return f.MustEditMap(func(editor mapstore.Editor) error {
			holders := mapstore.IndexNameHolders(editor.Map)
			require.ErrorIs(t, admitNode(editor, holders, nil, &liveness.ProbeReply{Info: info}), expected)
			if expected == nil {
				require.NoError(t, ClaimName(editor, holders, info))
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
			holder := cluster.Node{
				NodeInfo: cluster.NodeInfo{ID: holderID, Name: "voter"}, DownReason: reason, Epoch: 1,
			}
			f := roottest.New(t, holder)
			f.MustEditMap(func(editor mapstore.Editor) error {
				return ClaimName(editor, mapstore.IndexNameHolders(editor.Map),
					cluster.NodeInfo{ID: knownID, Name: "storage"})
			})
			nodes := f.MustEditMap(func(editor mapstore.Editor) error {
				return ClaimName(editor, mapstore.IndexNameHolders(editor.Map),
					cluster.NodeInfo{ID: claimerID, Name: "voter"})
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

func TestChangedLabelsAwaitConfirmation(t *testing.T) {
	recorded := cluster.Node{
		NodeInfo: cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 1, Rack: "r1", Cohort: "old"}, State: cluster.NodeUp,
		Epoch: 1,
	}
	for name, id := range map[string]topology.NodeID{"restarted node": 1, "empty disk under the same name": 2} {
		t.Run(name, func(t *testing.T) {
			info := cluster.NodeInfo{ID: id, Name: "n1", Incarnation: 2, Rack: "r2", Cohort: "new"}
			f := roottest.New(t, recorded)
			node := f.MustEditMap(func(editor mapstore.Editor) error {
				return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
			}).Nodes[id]
			info.FreeBytes = 1 << 30
			for _, node := range []cluster.Node{node, mapstore.ApplyInfo(node, info, release.Level5)} {
				require.Equal(t, recorded.GetLabels(), node.GetLabels())
				require.Equal(t, new(info.GetLabels()), node.UnconfirmedLabels)
			}

			node = f.MustEditMap(func(editor mapstore.Editor) error {
				require.ErrorIs(t,
					confirmLabels(editor,
						map[topology.NodeID]cluster.NodeLabels{id: {Rack: "r2", Cohort: "other"}}), errkind.Conflict)
				return confirmLabels(editor, map[topology.NodeID]cluster.NodeLabels{id: info.GetLabels()})
			}).Nodes[id]
			require.Equal(t, info.GetLabels(), node.GetLabels())
			require.Nil(t, mapstore.ApplyInfo(node, info, release.Level5).UnconfirmedLabels)
		})
	}
}

// F313.
func TestNodesThatExchangeNamesKeepTheirIntents(t *testing.T) {
	const lateID, earlyID topology.NodeID = 1, 2
	intent := cluster.NodeIntent{IsDraining: true, MaintenanceExpiry: time.Now().Add(time.Hour).Unix()}
	for _, isPurged := range []bool{false, true} {
		f := roottest.NewWithNodes(t,
			cluster.Node{NodeInfo: cluster.NodeInfo{ID: lateID, Name: "disk0"}, Epoch: 1, Intent: intent},
			cluster.Node{NodeInfo: cluster.NodeInfo{ID: earlyID, Name: "disk1"}, Epoch: 1})
		registerNode := func(id topology.NodeID, name string) *cluster.Map {
			return f.MustEditMap(func(editor mapstore.Editor) error {
				return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), cluster.NodeInfo{ID: id, Name: name})
			})
		}
		replaced := registerNode(earlyID, "disk0").Nodes[lateID]
		if isPurged {
			f.MustEditMap(func(editor mapstore.Editor) error {
				purgeNodes(editor, []cluster.Node{replaced})
				return nil
			})
		}
		nodes := registerNode(lateID, "disk1").Nodes
		require.Equal(t, intent, nodes[lateID].Intent, "isPurged=%v", isPurged)
		require.Zero(t, nodes[earlyID].Intent, "isPurged=%v", isPurged)
	}
}

// The failure domain decides whether a repair keeps the shards that it has replaced.
func TestLateRackWhoseNamesKnownNodesHaveTakenKeepsRackToleranceRequired(t *testing.T) {
	const rackCount, rackSize = 5, 4
	profile := erasure.Profile{DataCount: 12, ParityCount: 3}
	nodes := make([]cluster.Node, rackCount*rackSize)
	for index := range nodes {
		nodes[index] = cluster.Node{Epoch: 1, State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprintf("node%d", index),
			Address: fmt.Sprintf("host%d:7100", index),
			Rack:    fmt.Sprintf("rack%d", index/rackSize), Roles: []config.Role{config.RoleStorage},
		}}
	}
	f := roottest.NewWithNodes(t, nodes...)
	startWave(f, profile)
	clusterMap := f.MustEditMap(func(editor mapstore.Editor) error {
		require.Equal(t, placement.RackDomain, editor.FailureDomain)
		holders := mapstore.IndexNameHolders(editor.Map)
		for index, early := range nodes[:rackSize] {
			early.Name, early.Address = nodes[rackSize+index].Name, nodes[rackSize+index].Address
			require.NoError(t, ClaimName(editor, holders, early.NodeInfo))
		}
		return nil
	})
	require.Equal(t, placement.RackDomain, clusterMap.FailureDomain)
}

func TestLossOfStorageRoleKeepsTheRequiredRackTolerance(t *testing.T) {
	clusterMap := &cluster.Map{Nodes: map[topology.NodeID]cluster.Node{}}
	clusterMap.FailureDomain = placement.RackDomain
	for id := topology.NodeID(1); id <= 15; id++ {
		clusterMap.Nodes[id] = mapstore.ApplyInfo(cluster.Node{},
			cluster.NodeInfo{ID: id, Rack: fmt.Sprint("r", int(id)%5), Roles: []config.Role{config.RoleStorage}}, release.Level5)
	}
	info := clusterMap.Nodes[1].NodeInfo
	info.Roles = []config.Role{config.RoleGateway}
	for restartCount := range 3 {
		require.True(t, clusterMap.CanPlaceProfile(erasure.Profile{DataCount: 12, ParityCount: 3}), "after %d restarts",
			restartCount)
		info.Incarnation++
		clusterMap.Nodes[1] = mapstore.ApplyInfo(clusterMap.Nodes[1], info, release.Level5)
	}
}

func TestNamesakeWithoutStorageRoleCountsAsFormerStorageNode(t *testing.T) {
	for _, isDraining := range []bool{false, true} {
		info := cluster.NodeInfo{ID: 1, Name: "n1", Roles: []config.Role{config.RoleStorage}}
		fixture := roottest.New(t, cluster.Node{
			NodeInfo: info, State: cluster.NodeDown, Epoch: 1, Intent: cluster.NodeIntent{IsDraining: isDraining},
		})
		info.ID, info.Roles = 2, []config.Role{config.RoleGateway}
		clusterMap := fixture.MustEditMap(func(editor mapstore.Editor) error {
			return ClaimName(editor, mapstore.IndexNameHolders(editor.Map), info)
		})
		require.Equal(t, !isDraining, clusterMap.Nodes[2].HasLostStorageRole)
	}
}

// F313.
func TestReplacedDiskReturnsWithItsIntent(t *testing.T) {
	intent := cluster.NodeIntent{IsDraining: true, MaintenanceExpiry: 1}
	for _, isPurged := range []bool{false, true} {
		f := newMachineFixture(t, release.Level5, wideHostProfile, 5, 4)
		f.editNodes(func(node *cluster.Node) { node.Intent = intent }, 1)
		nodes := f.restartNode(1, 91, func(*cluster.NodeInfo) {}).Nodes
		require.Zero(t, nodes[1].Intent)
		require.Zero(t, nodes[91].Intent)
		if isPurged {
			require.NotContains(t, f.MustEditMap(func(editor mapstore.Editor) error {
				purgeNodes(editor, []cluster.Node{nodes[1]})
				return nil
			}).Nodes, topology.NodeID(1))
		}
		require.Equal(t, intent, f.registerNode(f.initialMap.Nodes[1].NodeInfo).Nodes[1].Intent)

		f.editNodes(func(node *cluster.Node) { node.Intent = cluster.NodeIntent{} }, 1)
		require.Zero(t, f.restartNode(1, 1, func(*cluster.NodeInfo) {}).Nodes[1].Intent, "the intent has been ended")
	}
}
