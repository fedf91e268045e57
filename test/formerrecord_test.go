package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"restripe/internal/admin"
	"restripe/internal/base/knownbug"
)

// prepareNineFormerMembers returns a stopped cluster, in which the servers former lack a change of the root's members that all storage nodes have stored.
func prepareNineFormerMembers(t *testing.T) (c *roleCluster, former []string) {
	c = startRoleCluster(t, 17, "1h")
	members := c.waitUntilUp().Tablets[0].Members
	c.waitUntilRootFilesList(members, c.storageNames)
	absent, stale, former := members[:5], members[5:9], members[:9]
	c.copyDisks(stale...)
	c.killNodes(absent...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForStatus("the root has replaced the absent members", func(status admin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 12 && !slices.ContainsFunc(root.Members, func(name string) bool { return slices.Contains(absent, name) })
	})
	waitUntil(t, "the storage nodes have stored the new members", func() bool {
		return !slices.ContainsFunc(c.storageNames, func(name string) bool {
			content, err := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return err != nil || slices.ContainsFunc(c.listAddresses(absent), func(address string) bool { return strings.Contains(string(content), address) })
		})
	})
	c.runAdminCommand("settings", "--repair-delay", "7h")
	c.killAllNodes()
	c.revertDisks(stale...)
	return c, former
}

func TestOneRunningWitnessStopsNineFormerMembers(t *testing.T) {
	c, former := prepareNineFormerMembers(t)
	c.startNodes(c.storageNames[0])
	c.startNodes(former...)
	c.requireNoRootLeader(former, 5*time.Second)
}

// Without a running witness, the nine see what an ordinary start of the metadata servers alone sees.
func TestNineFormerMembersFormNoSecondRoot(t *testing.T) {
	c, former := prepareNineFormerMembers(t)
	c.startNodes(former...)
	knownbug.ExpectFailure(t, "K3", waitForViolation("a former member leads a second root", func() bool { return c.hasLedRoot(former) }))
}
