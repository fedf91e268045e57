package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/config"
)

// Five members and a storage node miss a change of the root's members, and three more members return with disks from before it.
func TestEightFormerMembersFormNoSecondRoot(t *testing.T) {
	const repairDelay = 3 * time.Second
	c := startRoleCluster(t, 17, "1h")
	objects, members := c.putObjects("early/", 1), c.waitUntilUp().Tablets[0].Members
	absent, stale := slices.Concat(members[:5], c.storageNames[:1]), members[5:8]
	c.copyDisks(stale...)
	c.killNodes(absent...)
	c.runAdminCommand("settings", "--repair-delay", repairDelay.String())
	newMembers := c.waitForStatus("the root has replaced the absent members", func(status admin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool { return slices.Contains(absent, name) })
	}).Tablets[0].Members
	waitUntil(t, "a storage node has stored the new members", func() bool {
		content, _ := os.ReadFile(filepath.Join(c.getPath(c.storageNames[1], ""), "root-record"))
		isListed := func(address string) bool { return strings.Contains(string(content), address) }
		return slices.ContainsFunc(c.listAddresses(newMembers), isListed) && !slices.ContainsFunc(c.listAddresses(absent), isListed)
	})
	current := slices.DeleteFunc(slices.Clone(c.metadataNames), func(name string) bool { return slices.Contains(absent, name) })
	c.killAllNodes()
	c.revertDisks(stale...)

	c.startNodes(slices.Concat(c.storageNames, members[:8])...)
	startedAt := time.Now()
	waitUntil(t, "three repair delays have passed", func() bool {
		for _, name := range members[:8] {
			require.NotContains(t, c.readLog(name), "became the leader", "former member %s", name)
		}
		return time.Since(startedAt) > 3*repairDelay
	})

	c.startNodes(slices.Concat(c.gatewayNames, slices.DeleteFunc(current, func(name string) bool { return slices.Contains(stale, name) }))...)
	c.waitUntilUp(c.listNames()...)
	c.runAdminCommand("gc", "--wait")
	require.NotContains(t, c.runAdminCommand("status"), "lineage")
	c.verifyObjects(objects)
}

func TestDeclaredLossNeedsNoMajorityOfWitnesses(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	waitUntil(t, "the servers have stored their witnesses", func() bool {
		return !slices.ContainsFunc(c.metadataNames, func(name string) bool {
			content, _ := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return slices.ContainsFunc(c.listAddresses(c.storageNames), func(address string) bool { return !strings.Contains(string(content), address) })
		})
	})
	c.killAllNodes()
	c.startNodes(c.metadataNames[3:]...)
	c.runAdminCommand(append([]string{"node", "declare-lost", "--risk-losing-writes"}, c.listAddresses(c.metadataNames[:3])...)...)
}

func TestColdStartAfterAllMetadataServersHaveChangedTheirAddress(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	objects, seeds := c.putObjects("early/", 1), c.listAddresses(c.metadataNames)
	c.killAllNodes()
	for index, name := range c.metadataNames {
		node := c.nodes[name]
		node.Address, node.Seeds = seeds[(index+1)%len(seeds)], seeds
		c.nodes[name] = node
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
	}
	c.startNodes(c.listNames()...)
	c.waitUntilUp(c.listNames()...)
	c.verifyObjects(append(objects, c.putObjects("late/", 1)...))
}
