package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

// addNodesForFourthParity adds a storage node in a rack of its own, and gives 8 further nodes the metadata role.
func (cluster *fixtureCluster) addNodesForFourthParity() {
	t, configDirectory := cluster.t, filepath.Dir(cluster.adminConfigPath)
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	added := cluster.nodes[len(cluster.nodes)-1]
	added.Name, added.Rack = fmt.Sprintf("n%02d", len(cluster.nodes)), "added"
	added.Directory, added.Address = filepath.Join(cluster.directory, added.Name), fmt.Sprintf("%s:%d", fixtureHost, ports.BasePort)
	added.CredentialsFile = config.GetCredentialsPath(configDirectory, added.Name)
	cluster.nodes = append(cluster.nodes, added)
	for index := 1; index < 9; index++ {
		cluster.nodes[index].Roles = []config.Role{config.RoleStorage, config.RoleMetadata}
	}
	require.NoError(t, config.IssueCredentials(configDirectory, cluster.nodes))
}

// Each fixture is in the middle of a split, so both 6+3 and 12+3 convert.
func TestStoredFixtureGetsAFourthParity(t *testing.T) {
	acquireClusterSlot(t)
	paths, err := filepath.Glob(fixturePattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".gob.gz"), func(t *testing.T) {
			stored, cluster := readArchive[fixture](t, path), newFixtureCluster(t)
			cluster.extractFixture(stored)
			cluster.startNodes()
			cluster.waitForNodes()
			raise := newCommand(t, nil, executable, "settings", "--parity-slots", "4", "--config", cluster.adminConfigPath)
			requireFailure(t, raise, "the metadata would not survive as many losses")
			cluster.stopNodes()

			cluster.addNodesForFourthParity()
			cluster.startNodes()
			waitUntil(t, "the tablets have 9 voters", func() bool { return cluster.countMinVoters() == 9 })
			cluster.runAdminCommand("settings", "--parity-slots", "4")
			cluster.runAdminCommand("convert", "--to", "12+4", "--all", "--wait")
			cluster.runAdminCommand("gc", "--wait")
			cluster.runAdminCommand("scrub", "--wait")
			status := cluster.waitForNodes()
			require.Equal(t, map[string]int64{"12+4": status.LogicalBytes}, status.LogicalBytesByProfile)
			require.Equal(t, 4, status.MinFaultTolerance)
			require.Contains(t, fmt.Sprint(status.Warnings), "9 voters tolerates 3 old disks, and 1 absent server in a cold start")
			cluster.stopNodes()

			if path == paths[len(paths)-1] {
				cluster.restoreBackupWithThreeParities()
				cluster.verifyVersions(stored)
			}
		})
	}
}

func (cluster *fixtureCluster) countMinVoters() int {
	voterCount := len(cluster.nodes)
	for _, tablet := range cluster.waitForNodes().Tablets {
		voterCount = min(voterCount, tablet.CurrentVoterCount)
	}
	return voterCount
}

// restoreBackupWithThreeParities restores the fixture's backup, which precedes the fourth parity and the added node.
func (cluster *fixtureCluster) restoreBackupWithThreeParities() {
	t := cluster.t
	for _, node := range cluster.nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, "metadata")))
	}
	require.NoError(t, os.RemoveAll(cluster.nodes[0].Directory))
	cluster.runAdminCommand("format", "--config", cluster.getConfigPath(cluster.nodes[0]))
	cluster.startNodes()
	issued, err := rpc.LoadCredentials(config.GetCredentialsPath(filepath.Dir(cluster.adminConfigPath), config.AdminName))
	require.NoError(t, err)
	client := rpc.NewClient(issued, &rpc.Meter{})
	defer client.Close()
	waitUntil(t, "all nodes have announced themselves", func() bool {
		seed := topology.Peer{Address: cluster.nodes[0].Address}
		state, err := coordinator.InspectNode.Call(t.Context(), client, seed, metadata.Empty{})
		return err == nil && len(state.AnnouncedNodes) == len(cluster.nodes)-1
	})
	// Nothing listens on the port that the backup has for its metadata server.
	output := cluster.runAdminCommand("metadata", "restore", filepath.Join(cluster.directory, "backup"), "--json", "--risk-losing-writes")
	require.Zero(t, decodeJSON[backup.RestoreReport](t, output).LostRowCount)
	cluster.waitForNodes()
}
