package membership

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/cluster/reconfig"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/coordinator/mapstore"
	"restripe/internal/control/coordinator/rootlineage"
	"restripe/internal/control/coordinator/roottest"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/placement"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet"
	"restripe/internal/tablet/tablettest"
)

func TestRestoreGivesRunningNodesNewEpochs(t *testing.T) {
	info := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 7}
	leader := tablettest.StartLeader(t)
	backup := cluster.Delta{
		Config: &cluster.Config{Settings: metadata.NewDefaultSettings()},
		Nodes:  []cluster.Node{{NodeInfo: info, State: cluster.NodeUp, Epoch: 3}},
	}
	_, err := finishRestore(t.Context(), leader, tablet.RequestID{}, RestoredMap{backup, []cluster.NodeInfo{info}, nil})
	require.NoError(t, err)
	restored, err := mapstore.New().ViewMap(t.Context(), leader)
	require.NoError(t, err)
	require.EqualValues(t, 4, restored.Nodes[info.ID].Epoch)
}

// restoreMap reaches all nodes of backup except missingIDs, as changeInfo leaves them.
func restoreMap(
	t *testing.T, backup *cluster.Map, changeInfo func(*cluster.NodeInfo), missingIDs ...topology.NodeID,
) *cluster.Map {
	return restoreEarlierMap(t, backup, backup, changeInfo, missingIDs...)
}

// restoreEarlierMap is restoreMap for the nodes of latest.
func restoreEarlierMap(
	t *testing.T, backup, latest *cluster.Map, changeInfo func(*cluster.NodeInfo), missingIDs ...topology.NodeID,
) *cluster.Map {
	adopted := backup.Config
	adopted.AdoptProtectionRecords([]cluster.ProtectionRecord{latest.GetProtectionRecord()})
	request := RestoredMap{Map: cluster.Delta{Config: &adopted, Nodes: slices.Collect(maps.Values(backup.Nodes))}}
	for id, node := range latest.Nodes {
		if changeInfo(&node.NodeInfo); !slices.Contains(missingIDs, id) {
			request.ReachedNodes = append(request.ReachedNodes, node.NodeInfo)
		}
	}
	leader := tablettest.StartLeader(t)
	_, err := finishRestore(t.Context(), leader, tablet.RequestID{}, request)
	require.NoError(t, err)
	restored, err := mapstore.New().ViewMap(t.Context(), leader)
	require.NoError(t, err)
	return restored
}

// newHostChange moves node 4 to the host hostIndex, with the disk of nextID.
func newHostChange(nextID topology.NodeID, hostIndex int) func(*cluster.NodeInfo) {
	return func(info *cluster.NodeInfo) {
		if info.ID == 4 {
			info.ID, info.Address = nextID, getHostAddress(hostIndex, 4)
		}
	}
}

func TestRestoreKeepsTheHostToleranceOfWritesAfterAChangeOfHost(t *testing.T) {
	backup := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3).initialMap
	for _, nextID := range []topology.NodeID{4, 99} {
		for _, missingIDs := range [][]topology.NodeID{nil, {1, 2}, {5, 6}, {7, 8, 9}} {
			restored := restoreMap(t, backup, newHostChange(nextID, 0), missingIDs...)
			require.Equal(t, narrowHostProfile, getFittedProfile(restored, "c0"), "disk %s without %v", nextID,
				missingIDs)
		}
		requirePolicyFits(t, restoreMap(t, backup, newHostChange(nextID, 5)))
	}
}

func TestRestoreAfterNewAddressesOfAllHostsKeepsThePolicy(t *testing.T) {
	for profile, hostSizes := range map[erasure.Profile][]int{
		narrowHostProfile: {8, 8}, wideHostProfile: {3, 3, 3, 3, 3},
	} {
		// The offset 1 gives each host the former address of another one.
		for _, offset := range []int{1, 10} {
			for _, missingIDs := range [][]topology.NodeID{nil, {4}, {4, 5, 6}, {1, 9, 15}} {
				f := newHostFixture(t, profile, hostSizes...)
				if offset == 1 && len(missingIDs) > 0 {
					// A missing node would otherwise count on the host that has taken its address, until it registers.
					f.declareHosts()
				}
				backup := f.initialMap
				restored := restoreMap(t, backup, func(info *cluster.NodeInfo) {
					info.Address = getHostAddress(int(info.ID-1)/hostSizes[0]+offset, info.ID)
				}, missingIDs...)
				requirePolicyFits(t, restored, "%s, offset %d, without %v", profile, offset, missingIDs)
			}
		}
	}
}

// Each host has the former address of the next one, where the missing nodes count until they register.
func TestRestoreWithMissingNodesOfUndeclaredHostsKeepsThePolicyOnceTheyRegister(t *testing.T) {
	backup := newHostFixture(t, wideHostProfile, 3, 3, 3, 3, 3).initialMap
	shiftAddress := func(info *cluster.NodeInfo) { info.Address = getHostAddress(int(info.ID-1)/3+1, info.ID) }
	for _, missingIDs := range [][]topology.NodeID{{4}, {4, 5, 6}, {1, 9, 15}} {
		restored := restoreMap(t, backup, shiftAddress, missingIDs...)
		requireHostTolerantWrites(t, restored)
		require.Empty(t, restored.Policies)
		requirePolicyFits(t, restored.PreviewNodes(missingIDs, func(node *cluster.Node) {
			shiftAddress(&node.NodeInfo)
		}))
	}
}

func TestRestoreNarrowsOnlyAWaveThatAChangeOfHostMakesIntolerant(t *testing.T) {
	for _, state := range []cluster.WaveState{cluster.WaveRunning, cluster.WavePaused} {
		backup := *newHostFixture(t, narrowHostProfile, 3, 3, 3, 3, 3).initialMap
		var err error
		backup.Config, err = reconfig.PlanWave(&backup, cluster.WaveRequest{Profile: wideHostProfile, Verify: true},
			time.Now())
		require.NoError(t, err)
		require.NoError(t, reconfig.SetWaveState(&backup, state))

		restored := restoreMap(t, &backup, newHostChange(4, 5))
		require.Equal(t, state, restored.Wave.State)
		require.Equal(t, wideHostProfile, getFittedProfile(restored, "c0"))

		restored = restoreMap(t, &backup, newHostChange(4, 0))
		require.Equal(t, state, restored.Wave.State)
		require.Equal(t, backup.Policies, restored.Policies)
		requireHostTolerantWrites(t, restored)
		require.Equal(t, state == cluster.WavePaused, restored.IsCohortPaused("c0"))
	}
}

func TestRestoreKeepsAHostToleranceThatLaterNodesGave(t *testing.T) {
	backup, latest := newHostFixture(t, wideHostProfile, 3, 3, 3, 3).initialMap, newHostFixture(t, wideHostProfile, 3,
		3, 3, 3, 3).initialMap
	require.Equal(t, narrowHostProfile,
		getFittedProfile(restoreEarlierMap(t, backup, latest, newHostChange(4, 0)), "c0"))
	requirePolicyFits(t, restoreEarlierMap(t, backup, latest, newHostChange(4, 1)))
}

func TestRestoreCountsNoHostTwiceForLaterNodes(t *testing.T) {
	backup, latest := newHostFixture(t, narrowHostProfile, 8, 5).initialMap, newHostFixture(t, narrowHostProfile, 8,
		8).initialMap
	requirePolicyFits(t, restoreEarlierMap(t, backup, latest, func(info *cluster.NodeInfo) {
		info.Address = getHostAddress(10+int(info.ID-1)/8, info.ID)
	}), "new addresses")
	requirePolicyFits(t, restoreEarlierMap(t, backup, latest, func(info *cluster.NodeInfo) {
		if info.ID > 8 {
			info.ID, info.Address = 100+info.ID, getHostAddress(10, info.ID)
		}
	}), "a replaced host")
	backup = newHostFixture(t, wideHostProfile, 3, 2, 4, 3, 3).initialMap
	requirePolicyFits(t, restoreMap(t, backup, newHostChange(99, 1)), "a replaced disk")
}

func TestRestoreNarrowsACohortThatJoinedAfterTheBackup(t *testing.T) {
	narrow, wide := erasure.Profile{DataCount: 6, ParityCount: 3}, erasure.Profile{DataCount: 12, ParityCount: 3}
	for rackCount, expected := range map[int]erasure.Profile{4: narrow, 5: wide} {
		request := RestoredMap{Map: cluster.Delta{Config: &cluster.Config{
			Settings: metadata.NewDefaultSettings(), Policies: map[string]cluster.Policy{"old": {Profile: narrow}},
			FailureDomain: placement.RackDomain,
		}}}
		request.Map.Config.Settings.DefaultProfile = wide
		for index := range 40 {
			info := cluster.NodeInfo{
				ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", index%rackCount),
				Cohort: "young", Roles: []config.Role{config.RoleStorage},
			}
			if index < 20 {
				info.Cohort = "old"
				request.Map.Nodes = append(request.Map.Nodes, cluster.Node{NodeInfo: info, State: cluster.NodeUp})
			}
			request.ReachedNodes = append(request.ReachedNodes, info)
		}
		leader := tablettest.StartLeader(t)
		_, err := finishRestore(t.Context(), leader, tablet.RequestID{}, request)
		require.NoError(t, err)
		restored, err := mapstore.New().ViewMap(t.Context(), leader)
		require.NoError(t, err)
		require.Equal(t, expected, getFittedProfile(restored, "young"), "%d racks", rackCount)
		require.Equal(t, cluster.Policy{Profile: narrow}, restored.GetPolicy("old"))
	}
}

func TestQuarantineResumesForNodeThatGainsStorageRole(t *testing.T) {
	endpoint := rpctest.StartEndpoint(t, rpctest.NewCredentials(t), topology.Peer{ID: 1})
	var reply atomic.Pointer[liveness.ProbeReply]
	liveness.ProbeNode.Handle(endpoint.Server,
		func(context.Context, liveness.ProbeRequest) (liveness.ProbeReply, error) { return *reply.Load(), nil })
	deadline := time.Now().Add(5 * time.Minute)
	gatewayInfo := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 1, Roles: []config.Role{config.RoleGateway}}
	storageInfo := cluster.NodeInfo{ID: 1, Name: "n1", Incarnation: 2, Roles: []config.Role{config.RoleStorage}}
	gatewayInfo.Address, storageInfo.Address = endpoint.Peer.Address, endpoint.Peer.Address
	for name, test := range map[string]struct {
		listed, returning    cluster.NodeInfo
		reachedNodes         []cluster.NodeInfo
		isQuarantineExpected bool
	}{
		"missing gateway gains the role":      {gatewayInfo, storageInfo, nil, true},
		"role was absent during the restore":  {storageInfo, storageInfo, []cluster.NodeInfo{gatewayInfo}, true},
		"missing gateway returns":             {gatewayInfo, gatewayInfo, nil, false},
		"release has checked the node":        {storageInfo, storageInfo, nil, false},
		"restore has listed the node's files": {gatewayInfo, storageInfo, []cluster.NodeInfo{storageInfo}, false},
	} {
		for _, isProbedFirst := range []bool{false, true} {
			fixture := roottest.New(t, cluster.Node{NodeInfo: test.listed, State: cluster.NodeUp, Epoch: 1})
			fixture.MustEditMap(func(editor mapstore.Editor) error {
				next := editor.Config
				next.Restore = cluster.Restore{Epoch: 1, AwaitsUnsurveyedNodes: true}
				editor.PutConfig(next)
				return nil
			})
			require.False(t, fixture.MustEditMap(func(
				editor mapstore.Editor,
			) error {
				return putRestoredMap(editor, test.reachedNodes)
			}).Restore.HasQuarantine)
			test.returning.Incarnation = 3
			if isProbedFirst {
				reply.Store(&liveness.ProbeReply{
					Info: test.returning, DiskIdentity: liveness.DiskIdentity{HasJoined: true},
				})
				fixture.Client = mapclient.New(endpoint.Client, nil)
				m := liveness.NewMonitor(t.Context(), fixture.Root, rootlineage.NewLedger(fixture.Store))
				for fixture.GetMap().Nodes[1].Incarnation != test.returning.Incarnation {
					_, err := m.RunNodeCheck(t.Context(), 0)
					require.NoError(t, err)
					require.False(t, time.Now().After(deadline), "the monitor has not recorded the node")
				}
			} else {
				fixture.MustEditMap(func(editor mapstore.Editor) error {
					editor.ResumeQuarantineIfUnsurveyed(
						mapstore.ApplyInfo(editor.Nodes[test.returning.ID], test.returning, release.Level5))
					return nil
				})
			}
			clusterMap := fixture.GetMap()
			assert.Equal(t, test.isQuarantineExpected, clusterMap.Restore.HasQuarantine, "%s, isProbedFirst %t", name,
				isProbedFirst)
		}
	}
}
