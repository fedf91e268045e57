package test

import (
	"os"
	"os/exec"
	"slices"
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

// startFormattedNode formats and starts the stopped node name. Unless mountPoint is empty, an empty file system is
// mounted there first.
func (c *roleCluster) startFormattedNode(name, mountPoint string) {
	const script = `{ [ -z "$1" ] || mount -t tmpfs none "$1"; } && "$0" format --config "$2" &&
		exec "$0" server --config "$2"`
	c.startNodeProcess(name, exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, executable,
		mountPoint, c.getPath(name, ".yaml")))
}

// A storage node and a metadata server lose their mounts. Two others get one, over the whole directory and over the
// shards alone, which keeps the node's ID.
func TestFormatWithChangedMountsIsRefusedAlsoWithoutSeeds(t *testing.T) {
	requireMountNamespaces(t)
	c := startRoleCluster(t, 7, "1h")
	objects := c.putObjects("early/", 1)
	unmounted, hidden := []string{c.storageNames[0], c.metadataNames[0]}, c.storageNames[1:3]
	for _, name := range unmounted {
		c.moveToLimitedInodes(name)
		c.waitUntilRegistered(name)
		c.killNodes(name)
		require.NoError(t, os.RemoveAll(c.getPath(name, "")))
		waitUntil(t, "the seeds know the mount of "+name, func() bool {
			defer func() { require.NoError(t, os.RemoveAll(c.getPath(name, ""))) }()
			_, message, _ := captureOutput(c.newNodeCommand("format", name))
			return strings.Contains(message, "where none is mounted now")
		})
	}

	c.killAllNodes()
	expectedErrors := map[string]string{}
	for index, name := range hidden {
		c.startFormattedNode(name, c.getPath(name, []string{"", "/shards"}[index]))
		expectedErrors[name] = "its shards may be beneath that mount point"
	}
	c.startFormattedNode(unmounted[0], "")
	expectedErrors[unmounted[0]] = "where none is mounted now"
	require.NoError(t, os.Rename(c.getPath(unmounted[1], ".copy"), c.getPath(unmounted[1], "")))
	c.startNodes(slices.DeleteFunc(c.listNames(), func(name string) bool { return expectedErrors[name] != "" })...)
	for name, expected := range expectedErrors {
		waitUntil(t, name+" is refused", func() bool { return strings.Contains(c.readLog(name), expected) })
		require.Error(t, c.processes[name].Wait())
		delete(c.processes, name)
	}
	require.NoError(t, os.RemoveAll(c.getPath(unmounted[0], "")))
	require.NoError(t, os.Rename(c.getPath(unmounted[0], ".copy"), c.getPath(unmounted[0], "")))
	c.startNodes(c.storageNames[:3]...)
	c.waitUntilUp(c.storageNames...)
	c.verifyObjects(objects)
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
