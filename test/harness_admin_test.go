package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/waveadmin"
	clustermap "restripe/internal/cluster"
	"restripe/internal/cluster/mapclient"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/rpc"
	"restripe/internal/server"
	"restripe/internal/shard"
)

func (cluster *testCluster) getConversion() waveadmin.ConversionReport {
	cluster.t.Helper()
	return decodeJSON[waveadmin.ConversionReport](cluster.t, cluster.runAdminCommand("convert", "status", "--json"))
}

// startSplit returns once a split to 6+3 has moved bytes and is still running.
func (cluster *testCluster) startSplit() {
	cluster.t.Helper()
	cluster.runConversion("6+3")
	waitUntil(cluster.t, "the split moves bytes", func() bool {
		return cluster.getConversion().Measured.NetworkBytes > mebibyte
	})
	require.Equal(cluster.t, waveadmin.ConversionRunning, cluster.getConversion().State)
}

// addFourthParitySlot returns when the metadata tolerates 4 faults of any kind.
func (cluster *testCluster) addFourthParitySlot() {
	cluster.runAdminCommand("settings", "--parity-slots", "4")
	waitUntil(cluster.t, "every tablet has 16 voters", func() bool {
		status := cluster.getStatus()
		return status.IsHealthy && status.ColdStartTolerance == 4 && status.OldMetadataDiskTolerance == 4
	})
}

func (cluster *testCluster) listCohorts() []waveadmin.Cohort {
	cluster.t.Helper()
	return decodeJSON[waveadmin.AdviceReport](cluster.t, cluster.runAdminCommand("cohort", "list", "--json")).Cohorts
}

// putObjectsInBothCohorts uploads objectCount objects, and then more until both cohorts hold data.
func (cluster *testCluster) putObjectsInBothCohorts(objectCount int, objectSize int64) []workload.Object {
	cluster.t.Helper()
	objects := cluster.putObjects("rows/", slices.Repeat([]int64{objectSize}, objectCount))
	for cohorts := cluster.listCohorts(); cohorts[0].LogicalBytes == 0 ||
		cohorts[1].LogicalBytes == 0; cohorts = cluster.listCohorts() {
		require.Less(cluster.t, len(objects), 64, "a cohort gets no volume")
		objects = append(objects, cluster.putObjects(fmt.Sprint(len(objects), "/"), []int64{objectSize})...)
	}
	return objects
}

// writeSyntheticDriveStats writes 60 daily files, in the layout of Backblaze's Drive Stats, that end today. Both models
// have 2,000 drives. YOUNG has no failure, and AGING has 24, which is an annual rate of 7.3%.
func writeSyntheticDriveStats(t *testing.T) string {
	directory := t.TempDir()
	for age := range 60 {
		date := time.Now().UTC().AddDate(0, 0, -age).Format(time.DateOnly)
		file := bytes.NewBufferString("date,serial_number,model,capacity_bytes,failure\n")
		for index := range 2000 {
			failure := 0
			if index == 0 && age%5 < 2 {
				failure = 1
			}
			fmt.Fprintf(file, "%s,Y%d,YOUNG,1,0\n%s,A%d,AGING,1,%d\n", date, index, date, index-age, failure)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, date+".csv"), file.Bytes(), 0o600))
	}
	return directory
}

// runNodeCommand runs `restripe node` with the words of commandLine, and decodes its JSON.
func runNodeCommand[Report any](cluster *testCluster, commandLine string) Report {
	cluster.t.Helper()
	return decodeJSON[Report](cluster.t, cluster.runAdminCommand(strings.Fields("node "+commandLine+" --json")...))
}

func (cluster *testCluster) requireCommandFailure(commandLine, expectedMessage string) {
	cluster.t.Helper()
	requireFailure(cluster.t, cluster.newAdminCommand(strings.Fields(commandLine)...), expectedMessage)
}

func (cluster *testCluster) getNodeEntry(name string) nodeadmin.NodeEntry {
	cluster.t.Helper()
	return runNodeCommand[nodeadmin.NodeReport](cluster, "list "+name).Nodes[0]
}

func (cluster *testCluster) getManifestNode(name string) devcluster.Node {
	nodes := cluster.readManifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })]
}

func (cluster *testCluster) locateObject(key string) dataadmin.ObjectLocation {
	cluster.t.Helper()
	return decodeJSON[dataadmin.ObjectLocation](cluster.t,
		cluster.runAdminCommand("object", "locate", bucketName, key, "--json"))
}

// newClusterClient returns a client with the administrator's credentials.
func (cluster *testCluster) newClusterClient() *mapclient.Client {
	return newMapClient(cluster.t, cluster.readManifest().AdminConfig)
}

func newMapClient(t *testing.T, adminConfigPath string) *mapclient.Client {
	settings, err := config.LoadAdmin(adminConfigPath)
	require.NoError(t, err)
	credentials, err := rpc.LoadCredentials(settings.CredentialsFile)
	require.NoError(t, err)
	client := mapclient.New(rpc.NewClient(credentials, &rpc.Meter{}), settings.Seeds)
	t.Cleanup(func() { client.RPC.Close() })
	return client
}

func (cluster *testCluster) newMapGetter() func() *clustermap.Map {
	client := cluster.newClusterClient()
	return func() *clustermap.Map {
		clusterMap, err := client.SyncMap(cluster.t.Context())
		require.NoError(cluster.t, err)
		return clusterMap
	}
}

func (cluster *testCluster) waitForExit(name string) {
	node := cluster.getManifestNode(name)
	waitUntil(cluster.t, name+" exits", func() bool {
		isRunning, err := node.IsRunning()
		return err == nil && !isRunning
	})
}

// wipeMetadata restarts all nodes without their replicas, and returns the directory to which it has moved those.
func (cluster *testCluster) wipeMetadata() (outputDirectory string) {
	manifest, outputDirectory := cluster.readManifest(), cluster.t.TempDir()
	requireSuccess(cluster.t, cluster.newDevCommand("down"))
	for _, node := range manifest.Nodes {
		require.NoError(cluster.t,
			os.Rename(filepath.Join(node.Directory, server.MetadataSubdirectory),
				filepath.Join(outputDirectory, node.Name)))
	}
	requireSuccess(cluster.t, cluster.newDevCommand("start-node", manifest.ListNodeNames()...))
	return outputDirectory
}

func (cluster *testCluster) restoreMetadata(directory string) backup.RestoreReport {
	report := decodeJSON[backup.RestoreReport](cluster.t,
		cluster.runAdminCommand("metadata", "restore", directory, "--json"))
	cluster.waitUntilHealthy()
	return report
}

// collectAbandonedRows runs a collection if the shard files have blocks that no volume records. A gateway leaves such
// blocks when a node lags by 500 ms and it writes the row to another volume, and the next seal punches them. Otherwise
// the volumes stay open.
func (cluster *testCluster) collectAbandonedRows() {
	cluster.t.Helper()
	fileBytes := countStoredBlocks(cluster.t, listShardFiles(cluster.t, cluster.readManifest().Nodes...)) *
		shard.BlockSize
	if excessBytes := fileBytes - cluster.getStatus().StoredBytes; excessBytes > 0 {
		cluster.t.Logf("collecting %d bytes of abandoned rows", excessBytes)
		cluster.runAdminCommand("gc", "--wait", "--no-pack")
	}
}

func assertInRange(t *testing.T, name string, actual, minimum, maximum int64) {
	t.Helper()
	t.Logf("%s = %d, expected %d to %d", name, actual, minimum, maximum)
	assert.True(t, minimum <= actual && actual <= maximum, "%s is out of range", name)
}

func (cluster *testCluster) killRackNodes(rack string) (names []string) {
	for _, node := range cluster.readManifest().Nodes {
		if node.Rack == rack {
			names = append(names, node.Name)
		}
	}
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes(names...))
	return names
}
