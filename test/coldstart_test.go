package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/tablet"
)

const voterWarning = "add metadata servers until there are 12"

func hasVoterCount(status admin.Status, voterCount int) bool {
	return status.IsHealthy && !slices.ContainsFunc(status.Tablets, func(entry admin.TabletStatus) bool {
		return entry.CurrentVoterCount != voterCount || len(entry.Members) != voterCount
	})
}

// restartWithout kills every node, and starts all but the first absentCount metadata servers, whose addresses it returns.
func (c *roleCluster) restartWithout(absentCount int) []string {
	c.killAllNodes()
	c.startNodes(c.listNames()[absentCount:]...)
	return c.listAddresses(c.metadataNames[:absentCount])
}

func TestColdStartWithFiveOfEightServers(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	objects := c.putObjects("objects/", 1)
	status := c.waitUntilUp()
	require.True(t, hasVoterCount(status, 8), status.Tablets)
	require.Equal(t, 3, status.MinFaultTolerance)
	require.Empty(t, status.Warnings)
	require.Contains(t, c.runAdminCommand("status"), "tolerates 1 absent metadata server; run 12")

	c.restartWithout(1)
	c.verifyObjects(objects)

	absent := c.restartWithout(3)
	remedy := "run `restripe node declare-lost " + strings.Join(absent, " ") + " --risk-losing-writes`"
	requireFailure(t, c.newAdminCommand("status"), remedy)
	err := c.client.VerifyObjects(t.Context(), objects[:1])
	require.Equal(t, 503, getStatusCode(err))
	require.ErrorContains(t, err, remedy)
	requireFailure(t, c.newAdminCommand("node", "declare-lost", "--risk-losing-writes", c.metadataNames[0]), "HOST:PORT")
	// The command learns of the other servers from its only seed that runs.
	c.setAdminSeeds(c.metadataNames[:4]...)
	report := decodeJSON[admin.LossReport](t, c.runAdminCommand(append([]string{"node", "declare-lost", "--risk-losing-writes", "--json"}, absent...)...))
	require.Equal(t, c.listAddresses(c.metadataNames[3:]), report.ReachedServers)
	require.Equal(t, []tablet.ID{0, 1}, report.RecoveringTablets)
	objects = append(objects, c.putObjects("declared/", 1)...)
	requireFailure(t, c.newAdminCommand("node", "declare-lost", "--risk-losing-writes", c.nodes[c.gatewayNames[0]].S3Address), "no node has the address")

	c.startNodes(c.metadataNames[:3]...)
	c.waitUntilUp(c.metadataNames...)
	c.verifyObjects(objects)
}

func TestColdStartWithFourOfSevenServersNeedsTheOverride(t *testing.T) {
	c := startRoleCluster(t, 7, "1s")
	objects := c.putObjects("objects/", 1)
	require.Contains(t, c.runAdminCommand("status"), voterWarning)
	arguments := append([]string{"node", "declare-lost"}, c.restartWithout(3)...)
	requireFailure(t, c.newAdminCommand(arguments...), "pass --risk-losing-writes")
	c.runAdminCommand(append(arguments, "--risk-losing-writes")...)
	c.verifyObjects(append(objects, c.putObjects("later/", 1)...))
}

func TestDrainOfOneOfEightServersLeavesSevenVoters(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	objects := c.putObjects("objects/", 1)
	drained := c.waitUntilUp().Tablets[0].Leader
	c.runAdminCommand("node", "drain", "--wait", drained)
	status := c.waitForStatus("the tablets have 7 voters", func(status admin.Status) bool { return hasVoterCount(status, 7) })
	require.Equal(t, 3, status.MinFaultTolerance)
	require.Contains(t, strings.Join(status.Warnings, "\n"), voterWarning)
	voters := status.Tablets[0].Members
	requireFailure(t, c.newAdminCommand("node", "drain", voters[0]), "needs 7 members")

	// Every stop that the check allows leaves enough recovered voters for the stopped ones to recover without a delay.
	requireFailure(t, c.newAdminCommand(append([]string{"node", "safe-to-stop"}, voters[:4]...)...), "would be unavailable")
	c.runAdminCommand(append([]string{"node", "maintenance", "start"}, voters[:3]...)...)
	c.killNodes(voters[:3]...)
	c.verifyObjects(objects)
	c.startNodes(voters[0])
	c.waitForStatus("one voter recovers alone", func(status admin.Status) bool { return status.MinFaultTolerance == 1 })
	c.startNodes(voters[1:3]...)
	c.runAdminCommand(append([]string{"node", "maintenance", "end", "--wait"}, voters[:3]...)...)

	c.runAdminCommand("node", "drain", "--cancel", drained)
	status = c.waitForStatus("the tablets have 8 voters", func(status admin.Status) bool { return hasVoterCount(status, 8) })
	require.Empty(t, status.Warnings)
	c.verifyObjects(objects)
}

// addMetadataServers starts servers whose only seed is the fixture's metadata server.
func (cluster *fixtureCluster) addMetadataServers(serverCount int) {
	t := cluster.t
	ports, err := devcluster.ReservePorts(serverCount)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	configDirectory := filepath.Dir(cluster.adminConfigPath)
	for index := range serverCount {
		node := cluster.nodes[1]
		node.Name, node.Address = fmt.Sprintf("n%02d", len(cluster.nodes)), fmt.Sprintf("%s:%d", fixtureHost, ports.BasePort+index)
		node.Rack, node.Roles, node.Directory = node.Name, []config.Role{config.RoleMetadata}, filepath.Join(cluster.directory, node.Name)
		node.CredentialsFile = config.GetCredentialsPath(configDirectory, node.Name)
		path := filepath.Join(configDirectory, node.Name+".yaml")
		require.NoError(t, config.IssueCredentials(configDirectory, []config.Server{node}))
		require.NoError(t, config.WriteFile(path, node))
		startServer(t, path)
		cluster.nodes = append(cluster.nodes, node)
	}
}

func TestClusterOfFormat1GrowsToEightVoters(t *testing.T) {
	acquireClusterSlot(t)
	stored, cluster := readArchive[fixture](t, "testdata/cluster-v1.gob.gz"), newFixtureCluster(t)
	cluster.extractFixture(stored)
	cluster.startNodes()
	cluster.waitForNodes()
	var status admin.Status
	for _, voterCount := range []int{7, 8} {
		cluster.addMetadataServers(voterCount - 1 - (len(cluster.nodes) - fixtureNodeCount))
		waitUntil(t, fmt.Sprintf("every tablet has %d voters", voterCount), func() bool {
			status = cluster.waitForNodes()
			return hasVoterCount(status, voterCount)
		})
		require.Equal(t, voterCount < 8, strings.Contains(strings.Join(status.Warnings, "\n"), voterWarning))
	}
	require.Equal(t, 3, status.MinFaultTolerance)
	cluster.verifyFixture(stored)
}

// With 7 voters, the stop of 3 leaves no recovered quorum unless the one that has just restarted is counted truthfully.
func TestHealthyClusterHasRecoveredItsRestartedVoter(t *testing.T) {
	c := startRoleCluster(t, 7, "1h")
	for index, name := range c.metadataNames[:3] {
		c.killNodes(name)
		c.startNodes(name)
		c.waitUntilUp(name)
		others := c.metadataNames[4:]
		c.killNodes(others...)
		c.verifyObjects(c.putObjects("objects/", uint64(index+1)))
		c.startNodes(others...)
		c.waitUntilUp(others...)
	}
}
