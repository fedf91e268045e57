package crash

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
	"restripe/internal/control/coordinator"
	"restripe/internal/metadata"
	"restripe/internal/tablet/vfstest"
)

// The recovery of a sole voter waits for nobody.
func TestRunningWitnessesStopAFormerSoleVoter(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	c.waitUntil("the voter has stored its witnesses", func() string {
		content := first.readDurableFile("root-record")
		if !slices.ContainsFunc(c.storageNodes, func(node *testNode) bool { return strings.Contains(content, node.settings.Address) }) {
			return "root-record lists no storage node"
		}
		return ""
	})
	oldDisk := vfstest.CrashClone(first.metadataDisk, vfs.CrashCloneCfg{})
	c.startNodes(second)
	c.probeAfterVoterChange(2)
	objects := c.putObjects("late/", smallSizes)
	c.stopNodes(gateway, first, second)
	firstDisk := first.metadataDisk

	first.metadataDisk = oldDisk
	c.requireNoSecondRoot(first)

	first.metadataDisk = firstDisk
	c.startNodes(gateway, first, second)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// No storage node confirms the lineage of the root's leader, which must send its members to the gateway all the same.
func TestGatewayAsOnlyWitnessStopsAFormerSoleVoter(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	c.waitUntil("the voter has stored its witnesses", func() string {
		if !strings.Contains(first.readDurableFile("root-record"), gateway.settings.Address) {
			return "root-record does not list the gateway"
		}
		return ""
	})
	oldDisk := vfstest.CrashClone(first.metadataDisk, vfs.CrashCloneCfg{})
	c.stopNodes(c.storageNodes...)
	c.stopNodes(first)
	c.startNodes(first, second)
	c.probeAfterVoterChange(2)
	c.stopNodes(first, second)

	first.metadataDisk = oldDisk
	c.requireNoSecondRoot(first)
}

// requireNoSecondRoot starts formerVoter, requires that it serves no map, and stops it.
func (c *testCluster) requireNoSecondRoot(formerVoter *testNode) {
	c.t.Helper()
	c.replaceAdminClients()
	formerVoter.startServer()
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		_, err := c.client.SyncMap(ctx)
		require.Error(c.t, err, "the former sole voter leads a second root")
		time.Sleep(50 * time.Millisecond)
	}
	c.stopNodes(formerVoter)
}

// probeAfterVoterChange returns after a round of probes from a map in which the root has completed its change to expectedCount voters.
func (c *testCluster) probeAfterVoterChange(expectedCount int) {
	c.t.Helper()
	c.waitUntil("the map has the root's new voters", func() string {
		clusterMap, err := c.client.SyncMap(c.ctx)
		if err != nil {
			return err.Error()
		}
		if membership := clusterMap.GetRootRecord().Membership; len(membership.Voters) != expectedCount || len(membership.OutgoingVoters) > 0 {
			return fmt.Sprintf("%+v", membership)
		}
		return ""
	})
	_, err := coordinator.CheckNodes.Call(c.ctx, c.client.Router, metadata.RootTablet, 0)
	require.NoError(c.t, err)
}

// The second root adds a member at an index beyond the real root's log. Witnesses with that record would make the real members wait for it.
func TestRefusedSecondRootLeavesNoRecordThatStopsTheRealOne(t *testing.T) {
	c := startSoleVoterCluster(t)
	objects := c.putObjects("early/", smallSizes)
	c.runSecondRoot(0)
	c.startNodes(c.metadataNodes[:3]...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// A new leader of the second root sends its record before it has seen any refusal.
func TestRestartedSecondRootLeavesNoRecordThatStopsTheRealOne(t *testing.T) {
	c := startSoleVoterCluster(t)
	c.putObjects("early/", smallSizes)
	c.runSecondRoot(2)
	for _, node := range c.metadataNodes[:3] {
		node.startServer()
	}
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	_, err := c.admin.GetSettings(ctx)
	knownbug.ExpectFailure(t, "F253", err)
}

// runSecondRoot runs a second root, which restarts restartCount times. It leaves the metadata nodes stopped, with the real root's disks.
func (c *testCluster) runSecondRoot(restartCount int) {
	t := c.t
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	oldLineage := c.waitForNewLineage("")
	oldDisk := first.cloneDiskWithoutWitnesses(t)
	c.startNodes(second)
	c.waitForVoterCount(2)
	c.waitForNewLineage(oldLineage)
	c.stopNodes(gateway, first, second)
	firstDisk, secondDisk := first.metadataDisk, second.metadataDisk

	first.metadataDisk, second.metadataDisk = oldDisk, vfs.NewCrashableMem()
	c.replaceAdminClients()
	c.startNodes(first)
	for range 100 {
		require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	}
	c.startNodes(second)
	c.probeAfterVoterChange(2)
	c.stopNodes(first, second)
	for range restartCount {
		c.startNodes(first, second)
		c.probeAfterVoterChange(2)
		c.stopNodes(first, second)
	}

	first.metadataDisk, second.metadataDisk = firstDisk, secondDisk
	c.replaceAdminClients()
}
