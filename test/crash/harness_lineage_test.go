package crash

import (
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/replicaset"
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
			membership, err := replicaset.GetMembership.Call(c.ctx, c.client.Router, id, metadata.Empty{})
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

// startSecondRoot makes formerVoter lead: it starts while it is cut off, and an operator declares its witnesses lost.
func (c *testCluster) startSecondRoot(formerVoter *testNode) {
	c.t.Helper()
	c.replaceAdminClients()
	formerVoter.isCutOff.Store(true)
	defer formerVoter.isCutOff.Store(false)
	c.startWithDeclaredLoss(formerVoter)
}

func (node *testNode) readLineageFile() string { return node.readDurableFile("root-lineage.json") }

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

// readDurableFile returns the durable content of the file name in the node's directory, or "" if there is none.
func (node *testNode) readDurableFile(name string) string {
	file, err := vfstest.CrashClone(node.metadataDisk,
		vfs.CrashCloneCfg{}).Open(filepath.Join(node.settings.Directory, name))
	if err != nil {
		return ""
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	return string(content)
}
