package test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/admin/backup"
	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/config"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/server"
	"restripe/internal/shard"
)

var backupObjectSizes = slices.Repeat([]int64{1, 5000, 30 * kibibyte, 200 * kibibyte}, 8)

// backUpUnderTraffic uploads objects for as long as the backup runs.
func (cluster *testCluster) backUpUnderTraffic() (directory string) {
	t := cluster.t
	directory = filepath.Join(t.TempDir(), "backup")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, 1)
	go func() {
		var err error
		for round := 0; err == nil && ctx.Err() == nil; round++ {
			err = cluster.client.PutObjects(t.Context(),
				workload.NewObjects("traffic/"+strconv.Itoa(round)+"/", backupObjectSizes[:8]))
		}
		results <- err
	}()
	cluster.runAdminCommand("metadata", "backup", directory)
	cancel()
	require.NoError(t, <-results)
	return directory
}

func (cluster *testCluster) hashShardFiles() map[string]xxh3.Uint128 {
	hashes := map[string]xxh3.Uint128{}
	for _, file := range listShardFiles(cluster.t, cluster.readManifest().Nodes...) {
		hashes[file.path] = hashFile(cluster.t, file.path)
	}
	return hashes
}

// requireFilesSurvive writes, deletes and runs all background work, none of which may change a file of expectedHashes.
func (cluster *testCluster) requireFilesSurvive(
	expectedHashes map[string]xxh3.Uint128, deleted []workload.Object, profile string,
) {
	added := cluster.putObjects("added/", backupObjectSizes)
	require.NoError(cluster.t, cluster.client.DeleteObjects(cluster.t.Context(), deleted))
	requireFailure(cluster.t, cluster.newAdminCommand("gc", "--wait"), "has skipped the quarantined shard files")
	cluster.runAdminCommand("scrub", "--wait")
	cluster.convertAndWait(profile)
	requireFailure(cluster.t, cluster.newAdminCommand("gc", "--wait"), "has skipped the quarantined shard files")
	cluster.verifyObjects(added)
	hashes := cluster.hashShardFiles()
	for path, expected := range expectedHashes {
		require.Contains(cluster.t, hashes, path, "a quarantined file was deleted")
		require.Equal(cluster.t, expected, hashes[path], "quarantined file %s has changed", path)
	}
}

// replaceShards makes repair replace the shards of 9 nodes, after which those of an earlier backup cannot be decoded.
func (cluster *testCluster) replaceShards() {
	for nodes := range slices.Chunk(cluster.readManifest().Nodes[3:12], 3) {
		require.NoError(cluster.t, cluster.openProcessControl().KillNodes(listNodeNames(nodes)...))
		for _, file := range listShardFiles(cluster.t, nodes...) {
			require.NoError(cluster.t, os.Remove(file.path))
		}
		cluster.restartNodes(listNodeNames(nodes))
	}
}

func (cluster *testCluster) requireUnreadable(expected []workload.Object) {
	var keys, expectedKeys []string
	for _, object := range decodeJSON[dataadmin.DamageReport](cluster.t,
		cluster.runAdminCommand("object", "damaged", "--json")).Objects {
		require.Equal(cluster.t, "unreadable", object.Condition, object.Key)
		keys = append(keys, object.Key)
	}
	for _, object := range expected {
		expectedKeys = append(expectedKeys, object.Key)
		require.Equal(cluster.t, "unreadable", cluster.locateObject(object.Key).Condition)
		err := cluster.client.VerifyObjects(cluster.t.Context(), []workload.Object{object})
		require.GreaterOrEqual(cluster.t, getStatusCode(err), http.StatusInternalServerError, "%v", err)
	}
	require.ElementsMatch(cluster.t, expectedKeys, keys)
}

func TestRestoreKeepsNewerData(t *testing.T) {
	runForEachBasis(t, func(t *testing.T, basis erasure.Basis) {
		cluster := startCluster(t, "--tablets", "2", "--parity-basis", string(basis))
		// Both kinds of volume lose all their rows after the backup: by a deletion of their files, and by punches.
		deleted := cluster.putObjects("deleted-volume/", backupObjectSizes[:4])
		cluster.runAdminCommand("gc", "--wait", "--no-pack")
		kept := cluster.putObjects("kept/", backupObjectSizes)
		garbage := cluster.putObjects("garbage/", backupObjectSizes)
		deleted = append(deleted, cluster.putObjects("deleted-row/", backupObjectSizes[:4])...)
		require.NoError(t, cluster.client.DeleteObjects(t.Context(), garbage))
		olderBackup := cluster.backUpUnderTraffic()

		newer := cluster.putObjects("same-volume/", backupObjectSizes)
		require.NoError(t, cluster.client.DeleteObjects(t.Context(), deleted))
		cluster.runAdminCommand("gc", "--wait", "--no-pack")
		newer = append(newer, cluster.putObjects("new-volume/", backupObjectSizes)...)
		cluster.convertAndWait("12+3")
		cluster.replaceShards()
		newerBackup := cluster.backUpUnderTraffic()
		requireFailure(t, cluster.newAdminCommand("metadata", "restore", olderBackup), "tablet replicas")
		requireFailure(t, cluster.newAdminCommand("metadata", "backup", olderBackup), "already exists")

		oldReplicas := cluster.wipeMetadata()
		checkDamagedBackups(t, cluster, olderBackup)
		hashes := cluster.hashShardFiles()
		report := cluster.restoreMetadata(olderBackup)
		require.Greater(t, report.QuarantinedBytes, sumSizes(newer))
		require.Equal(t, report.QuarantinedBytes, cluster.getStatus().Quarantine.StoredBytes)
		cluster.verifyObjects(kept)
		cluster.requireUnreadable(deleted)
		// F806.
		var unreadableBytes int64
		for tolerance, byteCount := range cluster.getStatus().LogicalBytesByFaultTolerance {
			if tolerance < 0 {
				unreadableBytes += byteCount
			}
		}
		require.GreaterOrEqual(t, unreadableBytes, sumSizes(deleted))
		cluster.requireFilesSurvive(hashes, slices.Concat(kept[:8], deleted[1:]), "12+3")
		cluster.verifyObjects(kept[8:])
		cluster.requireUnreadable(deleted[:1])
		checkOldReplicasAreRefused(t, cluster, oldReplicas)

		cluster.wipeMetadata()
		hashes = cluster.hashShardFiles()
		require.Zero(t, cluster.restoreMetadata(newerBackup).LostRowCount)
		cluster.verifyObjects(slices.Concat(kept, newer))
		cluster.requireFilesSurvive(hashes, kept, "6+3")
		checkRelease(t, cluster, newer)
	})
}

// checkDamagedBackups leaves the backup as it was.
func checkDamagedBackups(t *testing.T, cluster *testCluster, directory string) {
	require.NoError(t, filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
		require.Zero(t, information.Mode().Perm()&0o077, path)
		return err
	}))
	for _, damage := range []struct {
		fileName, expectedMessage string
		change                    func([]byte) []byte
	}{
		{"tablet-2.v1", "bytes, expected", func(content []byte) []byte { return content[:len(content)-1] }},
		{"tablet-1.v1", "checksum", func(content []byte) []byte { content[len(content)/2] ^= 1; return content }},
		{"manifest.json", "parse", func(content []byte) []byte { return content[:len(content)/2] }},
		{"manifest.json", "has format 2", func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"format_version": 1`), []byte(`"format_version": 2`), 1)
		}},
		{"manifest.json", "belongs to cluster", func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"cluster_id": "`), []byte(`"cluster_id": "0`), 1)
		}},
	} {
		path := filepath.Join(directory, damage.fileName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, damage.change(slices.Clone(content)), 0o600))
		requireFailure(t, cluster.newAdminCommand("metadata", "restore", directory), damage.expectedMessage)
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	cluster.runAdminCommand("metadata", "verify", directory)
}

// checkOldReplicasAreRefused starts a member with the replicas that it had before the restore, and then without any.
func checkOldReplicasAreRefused(t *testing.T, cluster *testCluster, oldReplicas string) {
	nodes := cluster.readManifest().Nodes
	node := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool {
		return node.S3Address == "" && slices.Contains(cluster.getStatus().Tablets[1].Members, node.Name)
	})]
	path := filepath.Join(node.Directory, server.MetadataSubdirectory)
	require.NoError(t, cluster.openProcessControl().KillNodes(node.Name))
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Rename(filepath.Join(oldReplicas, node.Name), path))
	_, stderr, err := captureOutput(newCommand(t, nil, executable, "server", "--config", node.ConfigFile))
	require.Error(t, err)
	require.Contains(t, stderr, "are of restore epoch 0, and the cluster is in epoch 1")
	require.NoError(t, os.RemoveAll(path))
	cluster.restartNodes([]string{node.Name})
}

func checkRelease(t *testing.T, cluster *testCluster, objects []workload.Object) {
	requireFailure(t, cluster.newAdminCommand("metadata", "release-quarantine"), "--delete-newer-data")
	cluster.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	cluster.runAdminCommand("gc", "--wait")
	cluster.verifyObjects(objects)
	status := cluster.getStatus()
	require.Nil(t, status.Quarantine)
	require.Equal(t, status.StoredBytes,
		countStoredBlocks(t, listShardFiles(t, cluster.readManifest().Nodes...))*shard.BlockSize)
}

// addServer starts a node that the manifest does not list, with the credentials of the first node.
func (cluster *testCluster) addServer(role config.Role, portOffset int) (exits chan error, log *bytes.Buffer) {
	t := cluster.t
	settings, err := config.LoadServer(cluster.readManifest().Nodes[0].ConfigFile)
	require.NoError(t, err)
	formatAddress := func(offset int) string {
		return "127.0.0.1:" + strconv.Itoa(cluster.basePort+reservedPortCount-offset)
	}
	settings.Name, settings.Roles, settings.Directory = string(role), []config.Role{role}, t.TempDir()
	settings.Address = formatAddress(portOffset)
	settings.ListenAddress = ""
	settings.S3Address = ""
	settings.S3Domain = ""
	settings.AccessLogFile = ""
	if role == config.RoleGateway {
		settings.S3Address = formatAddress(portOffset + 1)
	}
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, config.WriteFile(path, settings))
	command, exits, log := newCommand(t, nil, executable, "server", "--config", path), make(chan error,
		1), &bytes.Buffer{}
	command.Stderr = log
	require.NoError(t, command.Start())
	go func() {
		exits <- command.Wait()
		close(exits)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		t.Log("node", settings.Name, "ended with", <-exits)
	})
	waitUntil(t, "node "+settings.Name+" has joined", func() bool {
		if len(exits) > 0 {
			require.FailNow(t, "the node has exited", log.String())
		}
		return slices.ContainsFunc(cluster.getStatus().Nodes, func(node statusadmin.NodeStatus) bool {
			return node.Name == settings.Name
		})
	})
	return exits, log
}

func TestRestoreOntoChangedNodes(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "1")
	objects := cluster.putObjects("kept/", backupObjectSizes)
	owner := cluster.createKey("owner", "--rights", "all").gateways[0]
	require.NoError(t, owner.MakeBucket(t.Context(), lockedBucket, minio.MakeBucketOptions{ObjectLocking: true}))
	contents, versions := putLockedVersions(t, owner), listVersions(t, owner)
	gatewayExits, gatewayLog := cluster.addServer(config.RoleGateway, 2)
	directory := cluster.backUpUnderTraffic()
	cluster.addServer(config.RoleStorage, 4)

	cluster.wipeMetadata()
	lostNodes := cluster.readManifest().Nodes[6:8]
	require.NoError(t, cluster.openProcessControl().KillNodes(listNodeNames(lostNodes)...))
	requireFailure(t, cluster.newAdminCommand("metadata", "restore", directory), "needs every seed")
	for _, node := range lostNodes {
		require.NoError(t, os.RemoveAll(node.Directory))
	}
	requireSuccess(t, cluster.newDevCommand("start-node", listNodeNames(lostNodes)...))
	requireFailure(t, cluster.newAdminCommand("metadata", "restore", directory, "--max-missing-nodes", "1"),
		"pass --max-missing-nodes 2")
	report := cluster.restoreMetadata(directory)
	require.Equal(t, listNodeNames(lostNodes), report.MissingNodes)
	require.Equal(t, 11, report.NodeCount, "the storage node that joined after the backup must have announced itself")
	require.Zero(t, report.LostRowCount)
	require.Error(t, <-gatewayExits)
	require.Contains(t, gatewayLog.String(), "has cached the earlier state")

	rule := lifecycle.Rule{
		ID: "all", Status: "Enabled", Expiration: lifecycle.Expiration{
			Date: lifecycle.ExpirationDate{Time: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)},
		},
	}
	require.NoError(t, owner.SetBucketLifecycle(t.Context(), lockedBucket,
		&lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
	// A new leader applies the rules at once, unless they are suspended.
	requireSuccess(t, cluster.newDevCommand("down"))
	cluster.restartNodes(listNodeNames(cluster.readManifest().Nodes))
	cluster.verifyObjects(objects)
	verifyVersions(t, owner, versions, contents)
	require.Equal(t, []string{
		"AccessDenied", "AccessDenied", "AccessDenied",
	}, removeVersions(t, owner, versions, false))
	cluster.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	waitUntil(t, "both keys expire", func() bool { return len(listVersions(t, owner)) == len(versions)+2 })
}

// The extents in a backup of the first release have no digests, and its tablets have no members table.
func TestRestoreOfFirstReleaseBackupAfterMoves(t *testing.T) {
	acquireClusterSlot(t)
	stored, cluster := readArchive[fixture](t, "testdata/cluster-v1.gob.gz"), newFixtureCluster(t)
	cluster.extractFixture(stored)
	cluster.startNodes()
	cluster.waitForNodes()
	cluster.runAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	cluster.runAdminCommand("gc", "--wait")
	packing := cluster.waitForNodes().Packing
	require.Positive(t, min(packing.PackedBytes, packing.CompactedBytes))
	cluster.stopNodes()

	require.NoError(t, os.RemoveAll(filepath.Join(cluster.nodes[0].Directory, server.MetadataSubdirectory)))
	cluster.startNodes()
	report := decodeJSON[backup.RestoreReport](t,
		cluster.runAdminCommand("metadata", "restore", filepath.Join(cluster.directory, "backup"), "--json"))
	require.Zero(t, report.LostRowCount)
	require.Positive(t, report.MovedExtentCount)
	cluster.waitForNodes()
	require.Equal(t, stored.Versions, cluster.readVersions())

	cluster.runAdminCommand("metadata", "release-quarantine", "--delete-newer-data")
	cluster.runAdminCommand("gc", "--wait")
	cluster.runAdminCommand("scrub", "--wait")
	require.Zero(t, cluster.waitForNodes().Packing.UnpackedBytes)
	require.Equal(t, stored.Versions, cluster.readVersions())
}

func TestRestoreEndsASuspendedCommandButNotTheDashboard(t *testing.T) {
	cluster, _ := startSlowSplit(t)
	directory := filepath.Join(t.TempDir(), "backup")
	cluster.runAdminCommand("metadata", "backup", directory)
	process := cluster.startDashboard()
	process.waitForMetrics("/metrics", "restripe_cluster_reachable 1")

	command := cluster.newAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	// The first line of progress follows the command's first calls.
	progress := bufio.NewReader(stderr)
	_, err = progress.ReadString('\n')
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))

	cluster.wipeMetadata()
	cluster.runAdminCommand("metadata", "restore", directory)
	// A command that followed the restore would report this cancellation.
	cluster.runAdminCommand("convert", "cancel")
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	output, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Contains(t, string(output), "the metadata has been restored since the command began")
	process.waitForMetrics("/metrics", `state="cancelled"} 1`)
}
