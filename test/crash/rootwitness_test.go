package crash

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/clock"
	"restripe/internal/control/controller"
	"restripe/internal/control/coordinator"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/vfstest"
)

// The recovery of a sole voter needs no other member.
func TestFormerSoleVoterLeadsNothing(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	oldDisk := first.cloneMetadataDisk()
	c.startNodes(second)
	c.probeAfterVoterChange(2)
	objects := c.putObjects("late/", smallSizes)
	c.stopNodes(gateway, first, second)
	firstDisk := first.metadataDisk

	for _, isCutOff := range []bool{false, true} {
		first.metadataDisk = vfstest.CrashClone(oldDisk, vfs.CrashCloneCfg{})
		// The first two releases had no such file.
		require.NoError(t, first.metadataDisk.RemoveAll(filepath.Join(first.settings.Directory, "root-record")))
		first.isCutOff.Store(isCutOff)
		c.requireNoSecondRoot(first)
	}

	first.metadataDisk = firstDisk
	first.isCutOff.Store(false)
	c.startNodes(gateway, first, second)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// A copy from the time when the voter was the only node cannot be told from a restart before the others have joined.
func TestOnlyNodeOfAClusterRecoversOnlyBesideNewNodes(t *testing.T) {
	options := newClusterOptions(erasure.Nested, narrowProfile)
	c := newTestCluster(t, options)
	adminSettings, voter := c.createNodes(options), c.metadataNodes[1]
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	adminSettings.Seeds = []string{voter.settings.Address}
	for _, node := range c.listNodes() {
		node.settings.Seeds = adminSettings.Seeds
	}
	voter.startServer()
	target := c.getTarget()
	c.createClients(adminSettings, target)
	request := admin.InitRequest{Settings: c.settings, AccessKey: target.AccessKey, SecretKey: target.SecretKey}
	require.NoError(t, c.admin.InitializeCluster(c.ctx, request))
	c.waitUntilReady([]*testNode{voter})
	c.stopNodes(voter)

	c.requireNoSecondRoot(voter)
	c.startNodes(append([]*testNode{voter}, c.storageNodes[:3]...)...)
}

// No storage node confirms the lineage of the root's leader, which must send its members to the gateway all the same.
func TestGatewayAsOnlyWitnessStopsAFormerSoleVoter(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	oldDisk := first.cloneMetadataDisk()
	c.stopNodes(c.storageNodes...)
	c.stopNodes(first)
	c.startWithDeclaredLoss(first)
	c.startNodes(second)
	c.probeAfterVoterChange(2)
	c.stopNodes(first, second)

	// A declaration leaves only the gateway's record to stop it.
	first.metadataDisk = oldDisk
	c.replaceAdminClients()
	first.startServer()
	c.declareWitnessesLost(first)
	c.requireNoLeader()
	require.False(t, gateway.hasExited())
}

// requireNoSecondRoot starts formerVoter, requires that it leads no tablet, and stops it.
func (c *testCluster) requireNoSecondRoot(formerVoter *testNode) {
	c.t.Helper()
	c.replaceAdminClients()
	formerVoter.startServer()
	c.requireNoLeader()
	c.stopNodes(formerVoter)
}

func (c *testCluster) requireNoLeader() {
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, id := range []tablet.ID{metadata.RootTablet, 1} {
		calls.Go(func() {
			for clock.Sleep(ctx, pollInterval) == nil {
				if _, err := controller.GetMembership.Call(ctx, c.client.Router, id, metadata.Empty{}); err == nil {
					c.t.Errorf("the former sole voter leads tablet %d", id)
					return
				}
			}
		})
	}
	calls.Wait()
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

// A new leader of the second root sends its record before it has seen any refusal,
// so the real root needs the documented steps.
func TestRealRootStartsOnceTheRecordsOfASecondRootAreDeleted(t *testing.T) {
	c := startSoleVoterCluster(t)
	objects := c.putObjects("early/", smallSizes)
	c.runSecondRoot(2)
	c.stopNodes(c.storageNodes...)
	nodes := slices.Concat(c.metadataNodes[:3], c.storageNodes)
	for _, node := range nodes {
		require.NoError(t, node.metadataDisk.RemoveAll(filepath.Join(node.settings.Directory, "root-record")))
	}
	c.startNodes(nodes...)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// runSecondRoot runs a second root, which restarts restartCount times. It leaves the metadata nodes stopped, with the real root's disks.
func (c *testCluster) runSecondRoot(restartCount int) {
	t := c.t
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	oldLineage := c.waitForNewLineage("")
	oldDisk := first.cloneMetadataDisk()
	c.startNodes(second)
	c.waitForVoterCount(2)
	c.waitForNewLineage(oldLineage)
	c.stopNodes(gateway, first, second)
	firstDisk, secondDisk := first.metadataDisk, second.metadataDisk

	first.metadataDisk, second.metadataDisk = oldDisk, vfs.NewCrashableMem()
	require.NoError(t, second.formatDisk())
	c.startSecondRoot(first)
	c.waitUntilReady(append([]*testNode{first}, c.storageNodes...))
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
