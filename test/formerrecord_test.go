package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"restripe/internal/admin"
	"restripe/internal/base/knownbug"
)

// Seven replies complete a recovery without a lost voter, so it needs no answer of a witness.
// The witnesses stay stopped, because an answer that arrives before the election prevents it, and the test would depend on that race.
func TestSevenFormerMembersFormNoSecondRoot(t *testing.T) {
	c := startRoleCluster(t, 11, "1h")
	members := c.waitUntilUp().Tablets[0].Members
	c.waitUntilRootFilesList(members, c.storageNames)
	absent, stale, former := members[:3], members[3:7], members[:7]
	c.copyDisks(stale...)
	c.killNodes(absent...)
	c.runAdminCommand("settings", "--repair-delay", "3s")
	c.waitForStatus("the root has replaced the absent members", func(status admin.Status) bool {
		root := status.Tablets[0]
		return root.CurrentVoterCount == 8 && !slices.ContainsFunc(root.Members, func(name string) bool { return slices.Contains(absent, name) })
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

	c.startNodes(former...)
	knownbug.ExpectFailure(t, "K3", waitForViolation("a former member leads a second root", func() bool {
		return slices.ContainsFunc(former, func(name string) bool {
			return strings.Contains(c.readLog(name), `became the leader of a tablet" tablet=0`)
		})
	}))
}
