package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"restripe/internal/admin"
	"restripe/internal/base/knownbug"
)

// Seven replies complete a recovery without a lost voter, so it ends before any poll of the witnesses.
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

	c.startNodes(c.storageNames...)
	for _, address := range c.listAddresses(c.storageNames) {
		waitUntil(t, "a witness listens at "+address, func() bool {
			connection, err := net.Dial("tcp", address)
			return err == nil && connection.Close() == nil
		})
	}
	c.startNodes(former...)
	var violation error
	for deadline := time.Now().Add(8 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(pollInterval) {
		for _, name := range former {
			if strings.Contains(c.readLog(name), `became the leader of a tablet" tablet=0`) {
				violation = fmt.Errorf("former member %s leads a second root", name)
			}
		}
	}
	knownbug.ExpectFailure(t, "K3", violation)
}
