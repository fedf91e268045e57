package crash

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/controller"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/tablet"
	"restripe/internal/tablet/vfstest"
)

// startSoleVoterCluster returns a cluster whose first metadata node is only a gateway, and whose second is the sole
// voter of the root and of the tablet. The other metadata nodes are stopped, and have never joined.
func startSoleVoterCluster(t *testing.T) *testCluster {
	return startSoleVoterClusterWithOptions(t, newClusterOptions(erasure.Nested, narrowProfile))
}

func startSoleVoterClusterWithOptions(t *testing.T, options clusterOptions) *testCluster {
	c := newTestCluster(t, options)
	adminSettings := c.createNodes(options)
	t.Cleanup(func() { c.stopNodes(c.listNodes()...) })
	gateway, voter := c.metadataNodes[0], c.metadataNodes[1]
	gateway.settings.Roles, adminSettings.Seeds = []config.Role{config.RoleGateway}, []string{voter.settings.Address}
	for _, node := range c.listNodes() {
		node.settings.Seeds = adminSettings.Seeds
	}
	c.initializeCluster(adminSettings, append([]*testNode{gateway, voter}, c.storageNodes...))
	return c
}

func (c *testCluster) waitForVoterCount(expectedCount int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the root and the tablet have %d voters", expectedCount), func() string {
		for _, id := range []tablet.ID{metadata.RootTablet, 1} {
			membership, err := controller.GetMembership.Call(c.ctx, c.client.Router, id, metadata.Empty{})
			voterCount := 0
			for _, member := range membership.Members {
				if member.IsVoter {
					voterCount++
				}
			}
			if voterCount != expectedCount {
				return fmt.Sprintf("%+v, error %v", membership, err)
			}
		}
		return ""
	})
}

func (node *testNode) readLineageFile() string { return node.readDurableFile("root-lineage.json") }

// readDurableFile returns the durable content of the file name in the node's directory, or "" if there is none.
func (node *testNode) readDurableFile(name string) string {
	file, err := vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{}).Open(filepath.Join(node.settings.Directory, name))
	if err != nil {
		return ""
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	return string(content)
}

// waitForNewLineage returns the lineage file once it is the same on all storage nodes, and differs from previous.
func (c *testCluster) waitForNewLineage(previous string) (current string) {
	c.t.Helper()
	c.waitUntil("all storage nodes have stored a new root lineage", func() string {
		current = c.storageNodes[0].readLineageFile()
		for _, node := range c.storageNodes {
			if content := node.readLineageFile(); content == previous || content != current {
				return fmt.Sprintf("%q on node %s", content, node.settings.Name)
			}
		}
		return ""
	})
	return current
}

// replaceAdminClients drops the cached maps, whose versions cannot be compared with those of another root.
func (c *testCluster) replaceAdminClients() {
	gateway := c.metadataNodes[0].settings
	credentialsFile := config.GetCredentialsPath(filepath.Dir(gateway.CredentialsFile), config.AdminName)
	c.createClients(config.Admin{Seeds: gateway.Seeds, CredentialsFile: credentialsFile}, c.getTarget())
}

func (node *testNode) cloneMetadataDisk() *vfs.MemFS {
	return vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{})
}

// startSecondRoot makes formerVoter lead: it starts while it is cut off, and an operator declares its witnesses lost.
func (c *testCluster) startSecondRoot(formerVoter *testNode) {
	c.t.Helper()
	c.replaceAdminClients()
	formerVoter.isCutOff.Store(true)
	defer formerVoter.isCutOff.Store(false)
	c.startWithDeclaredLoss(formerVoter)
}

// startWithDeclaredLoss returns once the sole voter leads the root.
func (c *testCluster) startWithDeclaredLoss(voter *testNode) {
	c.t.Helper()
	voter.startServer()
	c.declareWitnessesLost(voter)
	c.waitUntil("the voter leads the root", func() string {
		if _, err := c.client.SyncMap(c.ctx); err != nil {
			return err.Error()
		}
		return ""
	})
}

func (c *testCluster) declareWitnessesLost(voter *testNode) {
	c.t.Helper()
	peer := topology.Peer{Address: voter.settings.Address}
	declaration := tablet.LossDeclaration{Addresses: []string{c.storageNodes[0].settings.Address}}
	c.waitUntil("the voter has the declaration", func() string {
		if _, err := tablet.DeclareLost(c.ctx, c.client.RPC, peer, declaration); err != nil {
			return err.Error()
		}
		return ""
	})
}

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

// The storage nodes keep running, so the second group needs no audit before it moves rows that the real group still references.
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
			if _, err := metadata.GetVolume.Call(c.ctx, c.client.Router, 1, c.parseVolumeName(source)); !errors.Is(err, errkind.NotFound) {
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
func describeMissingRefusal(status *admin.Status, subjects ...string) string {
	lines := slices.Concat(status.Problems, status.Warnings)
	for _, subject := range subjects {
		if !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, subject) && strings.Contains(line, "lineage") }) {
			return fmt.Sprintf("no refusal with %q in %q", subject, lines)
		}
	}
	return ""
}
