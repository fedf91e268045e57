package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/statusadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

const (
	roleStorageNodeCount = 9
	roleAccessKey        = "TESTONLYROLESKEY0000"
	roleSecretKey        = "test-only-secret-of-separate-role-nodes0"
)

// roleCluster has one process for each role and one object tablet, so a fault of a metadata server costs no shard or
// gateway.
type roleCluster struct {
	t                                         *testing.T
	directory                                 string
	metadataNames, storageNames, gatewayNames []string
	nodes                                     map[string]config.Server
	// processes holds the nodes that are running or paused.
	processes map[string]*exec.Cmd
	// client reaches the bucket through both gateways.
	client *workload.Client
}

// startRoleCluster returns a healthy cluster with the bucket. Each node is a rack of its own.
func startRoleCluster(t *testing.T, metadataServerCount int, repairDelay string) *roleCluster {
	return startRoleClusterWithRacks(t, metadataServerCount, metadataServerCount, repairDelay)
}

// startRoleClusterWithRacks spreads the metadata servers over rackCount racks.
func startRoleClusterWithRacks(t *testing.T, metadataServerCount, rackCount int, repairDelay string) *roleCluster {
	acquireClusterSlot(t)
	ports, err := devcluster.ReservePorts(max(reservedPortCount, metadataServerCount+roleStorageNodeCount+4))
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	c := &roleCluster{
		t: t, directory: t.TempDir(), nodes: map[string]config.Server{}, processes: map[string]*exec.Cmd{},
	}
	c.metadataNames = c.addNodes(config.RoleMetadata, metadataServerCount, ports.BasePort)
	for index, name := range c.metadataNames {
		node := c.nodes[name]
		node.Rack = c.metadataNames[index%rackCount]
		c.nodes[name] = node
	}
	c.storageNames = c.addNodes(config.RoleStorage, roleStorageNodeCount, ports.BasePort)
	c.gatewayNames = c.addNodes(config.RoleGateway, 2, ports.BasePort)
	var endpoints []string
	for _, name := range c.listNames() {
		node := c.nodes[name]
		node.Seeds = c.listAddresses(c.metadataNames)
		require.NoError(t, config.IssueCredentials(c.directory, []config.Server{node}))
		require.NoError(t, config.WriteFile(c.getPath(name, ".yaml"), node))
		if node.S3Address != "" {
			endpoints = append(endpoints, "http://"+node.S3Address)
		}
	}
	c.setAdminSeeds(c.metadataNames...)
	t.Cleanup(c.stopCluster)
	c.startNodes(c.listNames()...)
	c.runAdminCommand("init", "--tablets", "1", "--repair-delay", repairDelay)
	c.waitUntilUp(c.listNames()...)
	c.client = newBucketClient(t, endpoints, roleAccessKey, roleSecretKey)
	return c
}

func (c *roleCluster) addNodes(role config.Role, nodeCount, basePort int) (names []string) {
	for index := range nodeCount {
		name, port := fmt.Sprintf("%c%02d", role[0], index), basePort+len(c.nodes)
		node := config.Server{
			Admin: config.Admin{CredentialsFile: config.GetCredentialsPath(c.directory, name)},
			Name:  name, Rack: name, Cohort: config.DefaultCohort, Roles: []config.Role{role},
			Directory: c.getPath(name, ""),
			Address:   fmt.Sprint("127.0.0.1:", port), LinkBandwidth: config.DefaultLinkBandwidth,
			ReservedSpace: 8 * mebibyte,
		}
		if role == config.RoleGateway {
			node.S3Address = fmt.Sprint("127.0.0.1:", port+nodeCount)
		}
		c.nodes[name], names = node, append(names, name)
	}
	return names
}

func (c *roleCluster) getPath(name, suffix string) string {
	return filepath.Join(c.directory, name+suffix)
}

func (c *roleCluster) listNames() []string {
	return slices.Concat(c.metadataNames, c.storageNames, c.gatewayNames)
}

func (c *roleCluster) listAddresses(names []string) (addresses []string) {
	for _, name := range names {
		addresses = append(addresses, c.nodes[name].Address)
	}
	return addresses
}

func (c *roleCluster) setAdminSeeds(names ...string) {
	settings := config.Admin{
		Seeds: c.listAddresses(names), CredentialsFile: config.GetCredentialsPath(c.directory, config.AdminName),
	}
	require.NoError(c.t, config.WriteFile(c.getPath("admin", ".yaml"), settings))
}

// startNodes replaces the nodes' logs.
func (c *roleCluster) startNodes(names ...string) {
	for _, name := range names {
		log, err := os.Create(c.getPath(name, ".log"))
		require.NoError(c.t, err)
		process := exec.Command(executable, "server", "--config", c.getPath(name, ".yaml"))
		process.Env = []string{"GOMAXPROCS=2"}
		process.Stderr = log
		process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(c.t, process.Start())
		c.processes[name] = process
		require.NoError(c.t, log.Close())
	}
	for _, name := range names {
		waitUntil(c.t, "node "+name+" listens", func() bool { return isListening(c.nodes[name].Address) })
	}
}

// replaceDisks gives stopped nodes empty, formatted directories.
func (c *roleCluster) replaceDisks(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(c.getPath(name, "")))
		requireSuccess(c.t, c.newNodeCommand("format", name))
	}
}

func (c *roleCluster) newNodeCommand(command, name string) *exec.Cmd {
	return newCommand(c.t, []string{"RESTRIPE_LOG_LEVEL=error"}, executable, command,
		"--config", c.getPath(name, ".yaml"))
}

func (c *roleCluster) sendSignal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.processes[name].Process.Signal(signal))
	}
}

func (c *roleCluster) killNodes(names ...string) {
	c.sendSignal(syscall.SIGKILL, names...)
	for _, name := range names {
		// The error is the signal, or the exit code of a removed node.
		_ = c.processes[name].Wait()
		delete(c.processes, name)
	}
}

func (c *roleCluster) killAllNodes() {
	c.killNodes(slices.DeleteFunc(c.listNames(), func(name string) bool { return c.processes[name] == nil })...)
}

func (c *roleCluster) stopCluster() {
	c.killAllNodes()
	if !c.t.Failed() {
		return
	}
	for _, name := range c.metadataNames {
		lines := strings.SplitAfter(c.readLog(name), "\n")
		c.t.Logf("end of %s.log:\n%s", name, strings.Join(lines[max(0, len(lines)-logTailLineCount):], ""))
	}
}

func (c *roleCluster) readLog(name string) string {
	content, err := os.ReadFile(c.getPath(name, ".log"))
	require.NoError(c.t, err)
	return string(content)
}

// copyDisks kills the nodes for the copy, and restarts them.
func (c *roleCluster) copyDisks(names ...string) {
	c.killNodes(names...)
	for _, name := range names {
		requireSuccess(c.t, newCommand(c.t, nil, "cp", "-a", c.getPath(name, ""), c.getPath(name, ".copy")))
	}
	c.startNodes(names...)
	c.waitUntilUp(names...)
}

// revertDisks gives stopped nodes the result of copyDisks.
func (c *roleCluster) revertDisks(names ...string) {
	for _, name := range names {
		require.NoError(c.t, os.RemoveAll(c.getPath(name, "")))
		require.NoError(c.t, os.Rename(c.getPath(name, ".copy"), c.getPath(name, "")))
	}
}

func (c *roleCluster) newAdminCommand(arguments ...string) *exec.Cmd {
	environment := []string{
		"RESTRIPE_CONFIG=" + c.getPath("admin", ".yaml"), "RESTRIPE_ACCESS_KEY=" + roleAccessKey,
		"RESTRIPE_SECRET_KEY=" + roleSecretKey,
	}
	return newCommand(c.t, environment, executable, arguments...)
}

func (c *roleCluster) runAdminCommand(arguments ...string) string {
	c.t.Helper()
	return requireSuccess(c.t, c.newAdminCommand(arguments...))
}

// waitForStatus returns the first status that isExpected accepts. It outlasts an outage.
func (c *roleCluster) waitForStatus(
	description string, isExpected func(statusadmin.Status) bool,
) (status statusadmin.Status) {
	c.t.Helper()
	waitUntil(c.t, description, func() bool {
		stdout, _, err := captureOutput(c.newAdminCommand("status", "--json"))
		if err == nil {
			status = decodeJSON[statusadmin.Status](c.t, stdout)
		}
		return err == nil && isExpected(status)
	})
	return status
}

// waitUntilUp waits until the cluster is healthy and lists the nodes as up.
func (c *roleCluster) waitUntilUp(names ...string) statusadmin.Status {
	c.t.Helper()
	return c.waitForStatus(fmt.Sprint("the cluster is healthy with ", names), func(status statusadmin.Status) bool {
		return status.IsHealthy && !slices.ContainsFunc(names, func(name string) bool {
			return !slices.ContainsFunc(status.Nodes, func(node statusadmin.NodeStatus) bool {
				return node.Name == name && node.State == "up"
			})
		})
	})
}

// retryWhileUnavailable repeats request while it gets 503, and fails on any other error.
func (c *roleCluster) retryWhileUnavailable(request func() error) {
	c.t.Helper()
	var err error
	waitUntil(c.t, "the gateways answer", func() bool {
		err = request()
		return getStatusCode(err) != 503
	})
	require.NoError(c.t, err)
}

// putObjects stores the given version of 20 objects of one block.
func (c *roleCluster) putObjects(keyPrefix string, version uint64) []workload.Object {
	c.t.Helper()
	objects := workload.NewObjects(keyPrefix, slices.Repeat([]int64{4 * kibibyte}, 20))
	for index := range objects {
		objects[index].Version = version
	}
	c.retryWhileUnavailable(func() error { return c.client.PutObjects(c.t.Context(), objects) })
	return objects
}

func (c *roleCluster) verifyObjects(objects []workload.Object) {
	c.t.Helper()
	c.retryWhileUnavailable(func() error { return c.client.VerifyObjects(c.t.Context(), objects) })
}

func isListening(address string) bool {
	connection, err := net.Dial("tcp", address)
	return err == nil && connection.Close() == nil
}

func hasVoterCount(status statusadmin.Status, voterCount int) bool {
	return status.IsHealthy && !slices.ContainsFunc(status.Tablets, func(entry statusadmin.TabletStatus) bool {
		return entry.CurrentVoterCount != voterCount || len(entry.Members) != voterCount
	})
}

// restartWithout kills every node, and starts all but the first absentCount metadata servers, whose addresses it
// returns.
func (c *roleCluster) restartWithout(absentCount int) []string {
	c.killAllNodes()
	c.startNodes(c.listNames()[absentCount:]...)
	return c.listAddresses(c.metadataNames[:absentCount])
}

// requireNoRootLeader fails if one of the servers names leads the root between its start and the end of duration.
func (c *roleCluster) requireNoRootLeader(names []string, duration time.Duration) {
	c.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		require.False(c.t, c.hasLedRoot(names), "one of %v leads the root", names)
	}
}

func (c *roleCluster) hasLedRoot(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		return strings.Contains(c.readLog(name), `became the leader of a tablet" tablet=0`)
	})
}

// waitUntilRootFilesList waits until the root-record file of each of holders has the addresses of all of listed.
func (c *roleCluster) waitUntilRootFilesList(holders, listed []string) {
	c.t.Helper()
	waitUntil(c.t, "the nodes have stored the root's record", func() bool {
		return !slices.ContainsFunc(holders, func(name string) bool {
			content, _ := os.ReadFile(filepath.Join(c.getPath(name, ""), "root-record"))
			return slices.ContainsFunc(c.listAddresses(listed), func(address string) bool {
				return !strings.Contains(string(content), address)
			})
		})
	})
}

// initializeAgain creates a new cluster with the same credentials. The nodes keptNames keep their directories, and stay
// stopped.
func (c *roleCluster) initializeAgain(repairDelay string, keptNames ...string) {
	c.killAllNodes()
	emptied := slices.DeleteFunc(c.listNames(), func(name string) bool { return slices.Contains(keptNames, name) })
	for _, name := range emptied {
		require.NoError(c.t, os.RemoveAll(c.getPath(name, "")))
	}
	c.startNodes(emptied...)
	c.runAdminCommand("init", "--tablets", "1", "--repair-delay", repairDelay)
	c.waitUntilRegistered(emptied...)
}

func (c *roleCluster) waitUntilRegistered(names ...string) {
	c.t.Helper()
	for _, name := range names {
		waitUntil(c.t, name+" has registered", func() bool {
			return strings.Contains(c.readLog(name), "registered with the cluster")
		})
	}
}

// waitForReplacement returns the members of a tablet once they exclude names, and no server has two replicas that could
// move.
func (c *roleCluster) waitForReplacement(tabletID int, names ...string) []string {
	c.t.Helper()
	return c.waitForStatus(fmt.Sprint(names, " are replaced"), func(status statusadmin.Status) bool {
		excluded := slices.Concat(names, status.Tablets[1-tabletID].Members)
		return status.IsHealthy && !slices.ContainsFunc(status.Tablets[tabletID].Members, func(name string) bool {
			return slices.Contains(excluded, name)
		})
	}).Tablets[tabletID].Members
}
