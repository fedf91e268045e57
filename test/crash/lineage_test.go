package crash

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/configadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/control/coordinator/liveness"
	"restripe/internal/control/replicaset"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/metadata/volumemeta"
	"restripe/internal/tablet"
	"restripe/internal/tablet/vfstest"
)

// A server returns with a disk from the time when it was the sole voter, and a declaration of loss lets it lead a
// second root and a second group of the tablet, which then add a member of their own. The real groups are stopped
// meanwhile, and the storage nodes have lost power since they last heard of them.
func TestSecondGroupDestroysNothing(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	// In the old state, one volume has a live row and is audited. The others have only garbage, and are deleted.
	early, garbage := c.putObjects("early/", []int64{rowSize}), c.putObjects("garbage/", mixedSizes)
	require.NoError(t, c.s3.DeleteObjects(c.ctx, garbage))
	oldLineage := c.waitForNewLineage("")
	oldDisk := first.cloneMetadataDisk()

	c.startNodes(second)
	c.waitForVoterCount(2)
	late := c.putObjects("late/", mixedSizes)
	c.waitForNewLineage(oldLineage)
	c.stopNodes(c.listNodes()...)
	for _, node := range c.storageNodes {
		node.dropUnsyncedMetadata()
	}
	firstDisk, secondDisk := first.metadataDisk, second.metadataDisk

	first.metadataDisk, second.metadataDisk = oldDisk, vfs.NewCrashableMem()
	require.NoError(t, second.formatDisk())
	c.startSecondRoot(first)
	c.startNodes(append([]*testNode{second}, c.storageNodes...)...)
	c.waitForVoterCount(2)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	c.waitUntil("the second group has tried to audit, to delete and to sweep", func() string {
		status, err := c.admin.GetStatus(c.ctx)
		if err != nil {
			return err.Error()
		}
		return describeMissingRefusal(status, "repair or audit", "cannot delete old shards", "the sweep of node")
	})
	c.stopNodes(first, second)

	first.metadataDisk, second.metadataDisk = firstDisk, secondDisk
	c.replaceAdminClients()
	c.startNodes(gateway, first, second)
	objects := slices.Concat(early, late)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.waitUntilHealthy()

	// The tokens of the second root have not locked out the real one.
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	for _, node := range c.storageNodes {
		require.False(t, node.hasShardBytes(), "node %s", node.settings.Name)
	}
}

// The storage nodes keep running, so the second group needs no audit before it moves rows that the real group still
// references.
func TestMovesOfSecondGroupDestroyNothing(t *testing.T) {
	c := startSoleVoterCluster(t)
	gateway, first, second := c.metadataNodes[0], c.metadataNodes[1], c.metadataNodes[2]
	objects := c.putObjects("objects/", memberSizes)
	sources := c.listObjectVolumes(objects...)
	oldLineage := c.waitForNewLineage("")
	oldDisk := first.cloneMetadataDisk()
	c.startNodes(second)
	c.waitForVoterCount(2)
	c.waitForNewLineage(oldLineage)
	c.stopNodes(gateway, first, second)
	firstDisk := first.metadataDisk

	first.metadataDisk = oldDisk
	c.startSecondRoot(first)
	c.waitUntilReady(append([]*testNode{first}, c.storageNodes...))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	c.waitUntil("the second group has released the old copies, and has tried to delete them", func() string {
		for _, source := range sources {
			if _, err := volumemeta.GetVolume.Call(c.ctx, c.client.Router, 1,
				c.parseVolumeName(source)); !errors.Is(err, errkind.NotFound) {
				return fmt.Sprintf("volume %s, error %v", source, err)
			}
		}
		status, err := c.admin.GetStatus(c.ctx)
		if err != nil {
			return err.Error()
		}
		return describeMissingRefusal(status, "cannot delete old shards")
	})
	c.stopNodes(first)

	first.metadataDisk = firstDisk
	c.replaceAdminClients()
	c.startNodes(gateway, first, second)
	c.verifyWithLossOfAnyNodes(objects)
	// The real group now issues the volume ID that the second group has written to.
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	require.NotSubset(t, sources, c.listObjectVolumes(objects...))
	c.verifyWithLossOfAnyNodes(objects)
}

// describeMissingRefusal returns "" once status reports a refused lineage with each of subjects.
func describeMissingRefusal(status *statusadmin.Status, subjects ...string) string {
	lines := slices.Concat(status.Problems, status.Warnings)
	for _, subject := range subjects {
		if !slices.ContainsFunc(lines, func(line string) bool {
			return strings.Contains(line, subject) && strings.Contains(line, "lineage")
		}) {
			return fmt.Sprintf("no refusal with %q in %q", subject, lines)
		}
	}
	return ""
}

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
	request := configadmin.InitRequest{Settings: c.settings, AccessKey: target.AccessKey, SecretKey: target.SecretKey}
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
				if _, err := replicaset.GetMembership.Call(ctx, c.client.Router, id, metadata.Empty{}); err == nil {
					c.t.Errorf("the former sole voter leads tablet %d", id)
					return
				}
			}
		})
	}
	calls.Wait()
}

// probeAfterVoterChange returns after a round of probes from a map in which the root has completed its change to
// expectedCount voters.
func (c *testCluster) probeAfterVoterChange(expectedCount int) {
	c.t.Helper()
	c.waitUntil("the map has the root's new voters", func() string {
		clusterMap, err := c.client.SyncMap(c.ctx)
		if err != nil {
			return err.Error()
		}
		if membership := clusterMap.GetRootRecord().Membership; len(membership.Voters) != expectedCount ||
			len(membership.OutgoingVoters) > 0 {
			return fmt.Sprintf("%+v", membership)
		}
		return ""
	})
	_, err := liveness.CheckNodes.Call(c.ctx, c.client.Router, metadata.RootTablet, 0)
	require.NoError(c.t, err)
}

// The second root adds a member at an index beyond the real root's log. Witnesses with that record would make the real
// members wait for it.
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

// runSecondRoot runs a second root, which restarts restartCount times. It leaves the metadata nodes stopped, with the
// real root's disks.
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

func TestNodesReplaceTheirCorruptRootRecords(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects, nodes := c.putObjects("large/", []int64{rowSize}), []*testNode{c.metadataNodes[1], c.storageNodes[0]}
	c.stopNodes(nodes...)
	for _, node := range nodes {
		path := filepath.Join(node.settings.Directory, "root-record")
		file, err := node.metadataDisk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		node.startServer()
		c.waitUntil("the node rewrites its truncated file", func() string {
			require.False(t, node.hasExited())
			if info, err := node.metadataDisk.Stat(path); err != nil || info.Size() == 0 {
				return "no record"
			}
			return ""
		})
	}
	c.waitUntilReady(nodes)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}
