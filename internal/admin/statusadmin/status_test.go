package statusadmin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/describe"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/cluster"
	"restripe/internal/config"
	"restripe/internal/control/controltest"
	"restripe/internal/control/coordinator/clusterstate"
	"restripe/internal/control/replicaset"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
)

// statusScenario is a cluster of 12 nodes with all roles, which are the voters of tablet 1.
type statusScenario struct {
	// The first downCount nodes are down, the next unresponsiveCount are unresponsive, and the next laggingCount are
	// not current.
	downCount, unresponsiveCount, laggingCount int
	stale                                      *clusterstate.StaleTablet
	failure                                    string
	dataTolerance                              int
}

func (scenario statusScenario) buildStatus() *Status {
	delta := cluster.Delta{Version: 1, Config: &cluster.Config{Settings: metadata.NewDefaultSettings()}}
	delta.Config.Settings.TabletCount = 0
	report := clusterstate.Report{TabletFailures: map[tablet.ID]string{1: scenario.failure}}
	report.Totals.LogicalBytes = 100
	report.Totals.LogicalBytesByFaultTolerance = map[int]int64{scenario.dataTolerance: 100}
	entry, membership := cluster.Tablet{ID: 1}, replicaset.Membership{Tablet: 1, Leader: 12}
	for index := range 12 {
		node := cluster.Node{State: cluster.NodeUp, NodeInfo: cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", index),
			Address: fmt.Sprintf("host%d:1", index), Cohort: config.DefaultCohort, CapacityBytes: 1 << 40,
			FreeBytes: 1 << 39,
			Roles:     []config.Role{config.RoleStorage, config.RoleGateway, config.RoleMetadata},
		}}
		if index < scenario.downCount {
			node.State = cluster.NodeDown
		} else if index < scenario.downCount+scenario.unresponsiveCount {
			report.UnresponsiveNodes = append(report.UnresponsiveNodes, node.ID)
		}
		isCurrent := index >= scenario.downCount+scenario.unresponsiveCount+scenario.laggingCount
		membership.Members = append(membership.Members,
			tablet.Member{Peer: node.GetPeer(), IsVoter: true, IsCurrent: isCurrent})
		entry.Members = append(entry.Members, node.GetPeer())
		delta.Nodes = append(delta.Nodes, node)
	}
	delta.Tablets = []cluster.Tablet{entry}
	if scenario.stale != nil {
		report.StaleTablets = []clusterstate.StaleTablet{*scenario.stale}
	}
	if scenario.stale == nil || scenario.stale.HasAnswered {
		report.Memberships = []replicaset.Membership{membership}
	}
	return newStatus(new(cluster.Map).ApplyDelta(delta), report)
}

func TestStatusDistinguishesUnknownFromOutage(t *testing.T) {
	late := &clusterstate.StaleTablet{ID: 1, Age: time.Minute}
	outdated := &clusterstate.StaleTablet{ID: 1, Age: time.Minute, HasAnswered: true}
	for name, test := range map[string]struct {
		scenario          statusScenario
		expectedHealth    Health
		expectedTolerance int
		isToleranceKnown  bool
	}{
		"all answer":            {statusScenario{}, HealthHealthy, 3, true},
		"late tablet":           {statusScenario{stale: late}, HealthUnknown, 3, false},
		"outdated summary":      {statusScenario{stale: outdated}, HealthUnknown, 3, false},
		"late tablet and nodes": {statusScenario{stale: late, unresponsiveCount: 12}, HealthUnknown, 3, false},
		"error beside late nodes": {
			statusScenario{stale: late, unresponsiveCount: 12, failure: "no leader"}, HealthUnknown, 3, false,
		},
		"late voters":         {statusScenario{unresponsiveCount: 11}, HealthUnknown, 3, false},
		"lagging quorum":      {statusScenario{laggingCount: 11}, HealthUnknown, 3, false},
		"lagging minority":    {statusScenario{laggingCount: 3}, HealthDegraded, 2, true},
		"late tablet, 3 down": {statusScenario{stale: late, downCount: 3}, HealthDegraded, 2, false},
		"quorum is down":      {statusScenario{stale: late, downCount: 6}, HealthOutage, -1, true},
		"9 voters are down":   {statusScenario{stale: late, downCount: 9}, HealthOutage, -1, true},
		"members answer, no lead": {
			statusScenario{stale: late, unresponsiveCount: 1, failure: "no leader"}, HealthOutage, -1, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.scenario.dataTolerance = 3
			status := test.scenario.buildStatus()
			require.Equal(t, test.expectedHealth, status.Health, "outages %q, problems %q", status.Outages,
				status.Problems)
			require.Equal(t, test.expectedTolerance, status.MinFaultTolerance)
			require.Equal(t, test.isToleranceKnown, status.IsFaultToleranceKnown)
			require.Equal(t, test.expectedHealth == HealthHealthy, len(status.Problems) == 0)
			require.EqualValues(t, 100, status.LogicalBytes)
			require.Equal(t, test.scenario.stale != nil, status.StaleSeconds == 60)
		})
	}
}

func TestLastKnownUnreadableDataIsNoCurrentOutage(t *testing.T) {
	status := statusScenario{stale: &clusterstate.StaleTablet{ID: 1}, dataTolerance: -1}.buildStatus()
	require.Equal(t, HealthUnknown, status.Health)
	require.Equal(t, -1, status.MinFaultTolerance)
	require.False(t, status.IsFaultToleranceKnown)
}

func listVoterWarnings(racks string) []string { return buildVoterStatus(racks).Warnings }

// buildVoterStatus returns the status of a tablet that has a voter for each letter of racks.
func buildVoterStatus(racks string) *Status { return buildUnconfirmedVoterStatus(racks, racks, 0) }

// buildUnconfirmedVoterStatus is buildVoterStatus for servers whose files have configuredRacks.
func buildUnconfirmedVoterStatus(racks, configuredRacks string, level release.Level) *Status {
	delta := cluster.Delta{Config: &cluster.Config{Settings: metadata.NewDefaultSettings(), FormatVersion: level}}
	for index, rack := range racks {
		info := cluster.NodeInfo{
			ID: topology.NodeID(index + 1), Rack: string(rack), Roles: []config.Role{config.RoleMetadata},
		}
		node := cluster.Node{NodeInfo: info, State: cluster.NodeUp}
		info.Rack = configuredRacks[index : index+1]
		node.SetInfo(info)
		delta.Nodes = append(delta.Nodes, node)
	}
	clusterMap, membership := new(cluster.Map).ApplyDelta(delta), replicaset.Membership{Tablet: 1}
	for _, node := range clusterMap.Nodes {
		membership.Members = append(membership.Members,
			tablet.Member{Peer: node.GetPeer(), IsVoter: true, IsCurrent: true})
	}
	return newStatus(clusterMap, clusterstate.Report{Memberships: []replicaset.Membership{membership}})
}

// F1290.
func TestTabletIsDegradedUntilItsVotersSurviveARack(t *testing.T) {
	for racks, isExpected := range map[string]bool{"aaabbbcccddd": false, "aaaaaabbbccc": true, "aaaabbbb": false} {
		problems := strings.Join(buildVoterStatus(racks).Problems, "; ")
		require.Equal(t, isExpected, strings.Contains(problems, "tablet 1 awaits a change of its voters"), racks)
	}
}

// F1431. The servers count in their recorded racks, on which the tablet survives the loss of each.
func TestTabletIsDegradedIfAConfiguredRackHasItsQuorum(t *testing.T) {
	for configuredRacks, isExpected := range map[string]bool{"aabbbbcccddd": false, "zzzzzzzzzzzz": true} {
		status := buildUnconfirmedVoterStatus("aaabbbcccddd", configuredRacks, release.Level5)
		require.Equal(t, isExpected, strings.Contains(strings.Join(status.Problems, "; "),
			"tablet 1 would not survive the loss of an unconfirmed rack"), configuredRacks)
	}
}

func TestStatusWarnsOfTabletThatOneRackCanStop(t *testing.T) {
	for racks, isExpected := range map[string]bool{"aaabbbcc": false, "aaaabcde": true, "aaaaabcd": true} {
		warnings := listVoterWarnings(racks)
		require.Equal(t, isExpected,
			strings.Contains(describe.JoinReasons(warnings),
				"the metadata of 1 tablet would not survive the loss of a rack"), racks)
	}
}

func TestStatusWarnsOfTabletThatOneRackOfOldDisksCanRollBack(t *testing.T) {
	for racks, isExpected := range map[string]bool{"abc": false, "aaabbbcccddd": false, "aaaabbbbcccc": true} {
		warnings := strings.Join(listVoterWarnings(racks), "; ")
		require.Equal(t, isExpected, strings.Contains(warnings, "if one rack returns with old disks"), racks)
	}
}

func TestStatusWarnsOfTopologyThatExposesData(t *testing.T) {
	getWarnings := func(change func(*cluster.Node)) string {
		clusterMap := controltest.NewRackMap(12, 4, 3, 3, 3, 3)
		clusterMap = clusterMap.PreviewNodes(slices.Collect(maps.Keys(clusterMap.Nodes)), func(node *cluster.Node) {
			if node.Host = "host-" + node.Rack; node.ID == 16 {
				change(node)
			}
		})
		var report clusterstate.Report
		report.Totals.LogicalBytesByProfile = map[string]int64{"12+3": 1}
		return strings.Join(newStatus(clusterMap, report).Warnings, "; ")
	}
	unchanged := getWarnings(func(*cluster.Node) {})
	for expected, change := range map[string]func(*cluster.Node){
		"host host-r4 has nodes in several racks (1 in r0, 2 in r4)": func(node *cluster.Node) { node.Rack = "r0" },
		"if it is in rack r0, data may not survive": func(node *cluster.Node) {
			node.UnconfirmedLabels = &cluster.NodeLabels{Rack: "r0"}
		},
		"without the lost nodes there are too few racks for 12+3": controltest.NodeOutages["lost"],
	} {
		require.NotContains(t, unchanged, expected)
		require.Contains(t, getWarnings(change), expected)
	}
}

// F825.
func TestStatusNamesEveryFailedNodeOutsideTheDownRacks(t *testing.T) {
	status := &Status{Problems: []string{"9 volumes await repair or audit: node n1 is down"}}
	for index, state := range []string{"down", "down", "lost", "down", "down", "up", "up", "up", "up"} {
		status.Nodes = append(status.Nodes,
			NodeStatus{Name: fmt.Sprint("n", index), Rack: fmt.Sprint("r", 1+(index-1)%4), State: state})
	}
	status.Nodes[4].MaintenanceExpiry = time.Unix(1, 0)
	status.addDownRacks()
	require.Equal(t, []string{
		"rack r0 is down, with 1 node", "3 nodes are down: n1, n2, n3", "9 volumes await repair or audit: node n1 is down",
	}, status.Problems)
}
