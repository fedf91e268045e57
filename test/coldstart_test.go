package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/recoveryadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/tablet"
)

const voterWarning = "add metadata servers until there are 12"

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
	requireFailure(t, c.newAdminCommand("node", "declare-lost", "--risk-losing-writes", c.metadataNames[0]),
		"HOST:PORT")
	// One mistyped address voids the whole declaration.
	requireFailure(t, c.newAdminCommand(append([]string{"node", "declare-lost", "--risk-losing-writes",
		c.nodes[c.gatewayNames[0]].S3Address}, absent...)...), "no node has the address")
	requireFailure(t, c.newAdminCommand("status"), remedy)
	// The command learns of the other servers from its only seed that runs.
	c.setAdminSeeds(c.metadataNames[:4]...)
	report := decodeJSON[recoveryadmin.LossReport](t,
		c.runAdminCommand(append([]string{"node", "declare-lost", "--risk-losing-writes", "--json"}, absent...)...))
	require.Equal(t, c.listAddresses(c.metadataNames[3:]), report.ReachedServers)
	require.Equal(t, []tablet.ID{0, 1}, report.RecoveringTablets)
	objects = append(objects, c.putObjects("declared/", 1)...)
	requireFailure(t, c.newAdminCommand("node", "declare-lost",
		"--risk-losing-writes", c.nodes[c.gatewayNames[0]].S3Address), "no node has the address")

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
	status := c.waitForStatus("the tablets have 7 voters", func(status statusadmin.Status) bool {
		return hasVoterCount(status, 7)
	})
	require.Equal(t, 3, status.MinFaultTolerance)
	require.Contains(t, strings.Join(status.Warnings, "\n"), voterWarning)
	voters := status.Tablets[0].Members
	requireFailure(t, c.newAdminCommand("node", "drain", voters[0]), "needs 7 members")

	// Every stop that the check allows leaves enough recovered voters for the stopped ones to recover without a delay.
	requireFailure(t, c.newAdminCommand(append([]string{"node", "safe-to-stop"}, voters[:4]...)...),
		"would be unavailable")
	c.runAdminCommand(append([]string{"node", "maintenance", "start"}, voters[:3]...)...)
	c.killNodes(voters[:3]...)
	c.verifyObjects(objects)
	c.startNodes(voters[0])
	c.waitForStatus("one voter recovers alone", func(status statusadmin.Status) bool {
		return status.MinFaultTolerance == 1
	})
	c.startNodes(voters[1:3]...)
	c.runAdminCommand(append([]string{"node", "maintenance", "end", "--wait"}, voters[:3]...)...)

	c.runAdminCommand("node", "drain", "--cancel", drained)
	status = c.waitForStatus("the tablets have 8 voters", func(status statusadmin.Status) bool {
		return hasVoterCount(status, 8)
	})
	require.Empty(t, status.Warnings)
	c.verifyObjects(objects)
}

func TestClusterOfFormat1GrowsToEightVoters(t *testing.T) {
	acquireClusterSlot(t)
	stored, cluster := readArchive[fixture](t, "testdata/cluster-v1.gob.gz"), newFixtureCluster(t)
	cluster.extractFixture(stored)
	cluster.startNodes()
	cluster.waitForNodes()
	var status statusadmin.Status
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

// changeSeedAddresses gives the stopped servers seedNames new ports, and makes them the only seeds of every node.
func (c *roleCluster) changeSeedAddresses(seedNames []string) {
	ports, err := devcluster.ReservePorts(len(seedNames))
	require.NoError(c.t, err)
	c.t.Cleanup(ports.Close)
	// The servers must stop before their ports are released.
	c.t.Cleanup(c.killAllNodes)
	for index, name := range seedNames {
		node := c.nodes[name]
		node.Address = fmt.Sprint("127.0.0.1:", ports.BasePort+index)
		c.nodes[name] = node
	}
	c.setSeeds(seedNames)
}

// setSeeds makes seedNames the only seeds of every node.
func (c *roleCluster) setSeeds(seedNames []string) {
	for name, node := range c.nodes {
		node.Seeds = c.listAddresses(seedNames)
		require.NoError(c.t, config.WriteFile(c.getPath(name, ".yaml"), node))
	}
	c.setAdminSeeds(seedNames...)
}

func TestColdStartAtNewAddressesWaitsForServersThatTheSeedsOmit(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	holders, stale, lagging := c.metadataNames[:3], c.metadataNames[3:5], c.metadataNames[5:]
	c.putObjects("overwritten/", 1)
	c.copyDisks(stale...)
	c.killNodes(lagging...)
	objects := c.putObjects("overwritten/", 2)
	c.killAllNodes()
	c.revertDisks(stale...)

	moved := slices.Concat(stale, lagging)
	c.changeSeedAddresses(moved)
	c.startNodes(slices.Concat(moved, c.storageNames, c.gatewayNames)...)
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		err := c.client.VerifyObjects(t.Context(), objects[:1])
		require.Equal(t, 503, getStatusCode(err), "%v", err)
	}
	c.startNodes(holders...)
	c.verifyObjects(objects)
}

func TestColdStartAtNewAddressesReplacesEmptiedServers(t *testing.T) {
	checkColdStartReplacesEmptiedServers(t, func(c *roleCluster) { c.changeSeedAddresses(c.metadataNames) })
}

func TestColdStartReplacesEmptiedServersThatTheSeedsOmit(t *testing.T) {
	checkColdStartReplacesEmptiedServers(t, func(c *roleCluster) { c.setSeeds(c.metadataNames[2:]) })
}

func checkColdStartReplacesEmptiedServers(t *testing.T, changeSeeds func(*roleCluster)) {
	c := startRoleCluster(t, 10, "1h")
	objects := c.putObjects("early/", 1)
	c.waitUntilRootFilesList(c.metadataNames, c.metadataNames)
	c.killAllNodes()
	c.replaceDisks(c.metadataNames[:2]...)
	changeSeeds(c)
	c.startNodes(c.listNames()...)
	c.verifyObjects(objects)
}

func TestColdStartReplacesFourEmptiedServersOfSixteen(t *testing.T) {
	const serverCount = 16
	c := startRoleCluster(t, serverCount, "1h")
	c.runAdminCommand("settings", "--parity-slots", "4")
	hasAllVoters := func(status statusadmin.Status) bool {
		return status.IsHealthy && status.OldMetadataDiskTolerance == 4 && status.ColdStartTolerance == 4
	}
	c.waitForStatus("every tablet has 16 voters", hasAllVoters)
	c.waitUntilRootFilesList(c.metadataNames, c.metadataNames)
	objects := c.putObjects("early/", 1)
	c.killAllNodes()
	c.replaceDisks(c.metadataNames[:4]...)
	c.startNodes(c.listNames()...)
	c.verifyObjects(objects)
	c.waitUntilUp(c.listNames()...)
	c.waitForStatus("every tablet has 16 voters again", hasAllVoters)
	c.killNodes(c.metadataNames[4:8]...)
	c.verifyObjects(objects)
}

func TestColdStartWithAdditionalSeedsWaitsForServersThatTheSeedsOmit(t *testing.T) {
	checkAdditionalServersReplaceNoVoter(t, (*roleCluster).changeSeedAddresses)
}

func TestColdStartWaitsForServersWhoseAddressesAdditionalServersHave(t *testing.T) {
	checkAdditionalServersReplaceNoVoter(t, (*roleCluster).setSeeds)
}

// Servers with the names and addresses of absent voters look exactly like those voters with empty directories.
func TestColdStartWaitsForServersWhoseNamesAdditionalServersHave(t *testing.T) {
	c, holders, _ := prepareRegressedMajority(t)
	for _, holder := range holders {
		require.NoError(t, os.Rename(c.getPath(holder, ""), c.getPath(holder, ".moved")))
	}
	c.startNodes(c.listNames()...)
	c.requireNoRootLeader(c.metadataNames, 15*time.Second)
	c.killNodes(holders...)
	for _, holder := range holders {
		require.NoError(t, os.RemoveAll(c.getPath(holder, "")))
		require.NoError(t, os.Rename(c.getPath(holder, ".moved"), c.getPath(holder, "")))
	}
	c.startNodes(holders...)
	c.waitUntilUp(holders...)
	require.Contains(t, c.runAdminCommand("settings"), "7h")
}

func TestColdStartInThreeRacksOutlastsARackOfOldDisks(t *testing.T) {
	checkColdStartWithRackOfOldDisks(t, func(c *roleCluster, stale []string) { c.startNodes(stale...) })
}

// F1265: disks from before a finalization do not show the cluster's level, and no running seed tells it to their nodes.
func TestColdStartOutlastsARackOfOldDisksWithoutTheLevel(t *testing.T) {
	checkColdStartWithRackOfOldDisks(t, func(c *roleCluster, stale []string) {
		for _, name := range stale {
			require.NoError(t, os.RemoveAll(filepath.Join(c.nodes[name].Directory, "protection.json")))
		}
		c.startNodes(stale...)
		c.requireNoRootLeader(stale, time.Second)
	})
}

// The last write is on the 4 voters of one rack, which get old disks, and on 3 others, which start last.
func checkColdStartWithRackOfOldDisks(t *testing.T, startStaleNodes func(c *roleCluster, stale []string)) {
	c := startRoleClusterWithRacks(t, 12, 3, "1h")
	stale := slices.DeleteFunc(slices.Clone(c.metadataNames), func(name string) bool { return c.nodes[name].Rack != "m00" })
	intact := slices.DeleteFunc(slices.Clone(c.metadataNames), func(name string) bool { return c.nodes[name].Rack == "m00" })
	holders, lagging := intact[:3], intact[3:]
	c.waitForStatus("every tablet has 12 voters", func(status statusadmin.Status) bool {
		return hasVoterCount(status, 12) && status.ColdStartTolerance == 2 && len(status.Warnings) == 0
	})
	c.waitUntilRootFilesList(c.metadataNames, c.metadataNames)
	c.copyDisks(stale...)
	c.killNodes(lagging...)
	c.waitForStatus("the root has a leader", func(statusadmin.Status) bool { return true })
	c.runAdminCommand("settings", "--repair-delay", "7h")
	c.killAllNodes()
	c.revertDisks(stale...)

	startStaleNodes(c, stale)
	c.startNodes(slices.Concat(lagging, c.storageNames)...)
	c.requireNoRootLeader(slices.Concat(stale, lagging), 5*time.Second)
	c.startNodes(holders[0])
	c.waitForStatus("the root has a leader", func(statusadmin.Status) bool { return true })
	require.Contains(t, c.runAdminCommand("settings"), "7h")
}

// prepareRegressedMajority returns a stopped cluster, in which only holders have the root's last write.
func prepareRegressedMajority(t *testing.T) (c *roleCluster, holders, others []string) {
	c = startRoleCluster(t, 8, "1h")
	holders, stale, lagging := c.metadataNames[:3], c.metadataNames[3:5], c.metadataNames[5:]
	c.waitUntilRootFilesList(c.metadataNames, c.metadataNames)
	c.copyDisks(stale...)
	c.killNodes(lagging...)
	c.waitForStatus("the root has a leader", func(statusadmin.Status) bool { return true })
	c.runAdminCommand("settings", "--repair-delay", "7h")
	c.killAllNodes()
	c.revertDisks(stale...)
	return c, holders, slices.Concat(stale, lagging)
}

// Only their names distinguish the additional servers from the omitted ones with empty directories.
func checkAdditionalServersReplaceNoVoter(t *testing.T, changeSeeds func(c *roleCluster, seedNames []string)) {
	c, holders, moved := prepareRegressedMajority(t)
	for _, holder := range holders {
		node := c.nodes[holder]
		node.Name = "additional-" + holder
		node.Directory = c.getPath(node.Name, "")
		node.CredentialsFile = config.GetCredentialsPath(c.directory, node.Name)
		require.NoError(t, config.IssueCredentials(c.directory, []config.Server{node}))
		c.nodes[node.Name], c.metadataNames, moved = node, append(c.metadataNames, node.Name), append(moved, node.Name)
	}
	changeSeeds(c, moved)
	c.startNodes(slices.Concat(moved, c.storageNames, c.gatewayNames)...)
	c.requireNoRootLeader(moved, 15*time.Second)

	c.killAllNodes()
	c.changeSeedAddresses(c.metadataNames)
	c.startNodes(c.listNames()...)
	c.waitForStatus("the root has a leader", func(statusadmin.Status) bool { return true })
	require.Contains(t, c.runAdminCommand("settings"), "7h")
}
