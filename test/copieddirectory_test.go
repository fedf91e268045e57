package test

import (
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/config"
)

func TestCopiedDirectoryReplacesOnlyAStoppedNode(t *testing.T) {
	c := startRoleCluster(t, 8, "1h")
	objects := c.putObjects("early/", 1)
	basePort := int(netip.MustParseAddrPort(c.nodes[c.metadataNames[0]].Address).Port())
	for index, name := range []string{c.storageNames[0], c.metadataNames[0]} {
		c.copyDisks(name)
		objects = append(objects, c.putObjects(name+"/", 1)...)
		copied, copyName := c.nodes[name], name+"-copy"
		copied.Seeds, copied.Directory = c.listAddresses(c.metadataNames), c.getPath(name, ".copy")
		copied.Address = fmt.Sprint("127.0.0.1:", basePort+reservedPortCount-1-index)
		require.NoError(t, config.WriteFile(c.getPath(copyName, ".yaml"), copied))
		waitForAddress := func(address string) {
			c.waitForStatus("a healthy cluster has a node at "+address, func(status admin.Status) bool {
				return status.IsHealthy && slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Address == address })
			})
		}

		_, stderr, err := captureOutput(newCommand(t, nil, executable, "server", "--config", c.getPath(copyName, ".yaml")))
		var exit *exec.ExitError
		require.ErrorAs(t, err, &exit)
		require.Equal(t, 3, exit.ExitCode(), stderr)
		require.Contains(t, stderr, "runs at "+c.nodes[name].Address+" with this directory's node ID")
		waitForAddress(c.nodes[name].Address)

		c.killNodes(name)
		c.nodes[name] = copied
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), copied))
		c.startNodes(name)
		waitForAddress(copied.Address)
		c.verifyObjects(objects)
	}
}
