package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newFormatOnEmptyMount runs the format of node name while an empty file system is mounted on its directory.
func (c *roleCluster) newFormatOnEmptyMount(name string) *exec.Cmd {
	const script = `mount -t tmpfs none "$1" && exec "$0" format --config "$2"`
	return exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, executable, c.getPath(name, ""),
		c.getPath(name, ".yaml"))
}

func TestFormatRefusesADiskThatIsMountedOverShards(t *testing.T) {
	requireMountNamespaces(t)
	c := startRoleCluster(t, 1, "1h")
	name, _ := c.putObjectsOnGateway()
	c.killNodes(name)
	requireFailure(t, c.newFormatOnEmptyMount(name), "of its shards are beneath that mount point")

	c.startNodes(name)
	c.waitUntilUp(name)
	c.runAdminCommand("node", "drain", name, "--wait")
	c.runAdminCommand("gc", "--wait")
	c.killNodes(name)
	requireSuccess(t, c.newFormatOnEmptyMount(name))
}

func TestColdStartOutlastsLateMounts(t *testing.T) {
	c := startRoleCluster(t, 3, "1h")
	objects := c.putObjects("early/", 1)
	c.killAllNodes()
	errorOutputs := make(chan string, len(c.storageNames))
	for _, name := range c.storageNames {
		require.NoError(t, os.Rename(c.getPath(name, ""), c.getPath(name, ".unmounted")))
		command := c.newNodeCommand("server", name)
		var stderr strings.Builder
		command.Stderr = &stderr
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Process.Kill() })
		go func() {
			_ = command.Wait()
			errorOutputs <- stderr.String()
		}()
	}
	for _, name := range c.storageNames {
		waitUntil(t, name+" listens", func() bool { return isListening(c.nodes[name].Address) })
		require.NoError(t, os.Rename(c.getPath(name, ""), c.getPath(name, ".hidden")))
		require.NoError(t, os.Rename(c.getPath(name, ".unmounted"), c.getPath(name, "")))
	}
	for range c.storageNames {
		require.Contains(t, <-errorOutputs, "has been mounted", "the nodes exit without a root")
	}
	c.startNodes(c.listNames()...)
	c.runAdminCommand("wait", "healthy")
	c.verifyObjects(objects)
}
