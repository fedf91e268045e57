package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
)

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
	hasAllVoters := func(status admin.Status) bool {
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

// prepareRegressedMajority returns a stopped cluster, in which only holders have the root's last write.
func prepareRegressedMajority(t *testing.T) (c *roleCluster, holders, others []string) {
	c = startRoleCluster(t, 8, "1h")
	holders, stale, lagging := c.metadataNames[:3], c.metadataNames[3:5], c.metadataNames[5:]
	c.waitUntilRootFilesList(c.metadataNames, c.metadataNames)
	c.copyDisks(stale...)
	c.killNodes(lagging...)
	c.waitForStatus("the root has a leader", func(admin.Status) bool { return true })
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
		node.Directory, node.CredentialsFile = c.getPath(node.Name, ""), config.GetCredentialsPath(c.directory, node.Name)
		require.NoError(t, config.IssueCredentials(c.directory, []config.Server{node}))
		c.nodes[node.Name], c.metadataNames, moved = node, append(c.metadataNames, node.Name), append(moved, node.Name)
	}
	changeSeeds(c, moved)
	c.startNodes(slices.Concat(moved, c.storageNames, c.gatewayNames)...)
	c.requireNoRootLeader(moved, 15*time.Second)

	c.killAllNodes()
	c.changeSeedAddresses(c.metadataNames)
	c.startNodes(c.listNames()...)
	c.waitForStatus("the root has a leader", func(admin.Status) bool { return true })
	require.Contains(t, c.runAdminCommand("settings"), "7h")
}

// requireNoRootLeader fails if one of the servers names leads the root between its start and the end of duration.
func (c *roleCluster) requireNoRootLeader(names []string, duration time.Duration) {
	c.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		require.False(c.t, c.hasLedRoot(names), "one of %v leads the root", names)
	}
}

func (c *roleCluster) hasLedRoot(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.Contains(c.readLog(name), `became the leader of a tablet" tablet=0`)
	})
}
