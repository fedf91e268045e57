package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/admin/waveadmin"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/devtools/workload"
)

// newMapSizeGetter returns a function that counts the node records in a cluster map, which it keeps current by deltas.
func (cluster *testCluster) newMapSizeGetter() func() int {
	getMap := cluster.newMapGetter()
	return func() int { return len(getMap().Nodes) }
}

// crashLeaders kills the leaders of the root and of the first object tablet, and starts them again.
func (cluster *testCluster) crashLeaders() {
	cluster.t.Helper()
	tablets := cluster.getStatus().Tablets
	names := slices.Compact([]string{tablets[0].Leader, tablets[1].Leader})
	require.NoError(cluster.t, cluster.openProcessControl().KillNodes(names...))
	requireSuccess(cluster.t, cluster.newDevCommand("start-node", names...))
}

func TestDrainAndRebalanceDuringWaves(t *testing.T) {
	// The caps are 2.5 MB/s per node.
	cluster := startFaultCluster(t, "--profile", "12+3", "--chunk-size", "64KiB", "--tablets", "2",
		"--volume-size", "8MiB",
		"--conversion-cap", "0.2%", "--repair-cap", "0.2%", "--repair-delay", "1h")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{3 * mebibyte}, 32))
	traffic := cluster.client.StartTraffic(t.Context(), workload.TrafficOptions{
		Seed: 1, WorkerCount: 2, MaxObjectSize: 64 * kibibyte, RequestInterval: pollInterval, StaticObjects: objects,
	})
	defer traffic.StopWorkers()
	cluster.requireCommandFailure("node drain n10 n11 n12 n13", "at 12+3, would not survive the loss of a rack")
	cluster.requireCommandFailure("node drain --rack r4 n05 --rack r9", `no node has the rack "r9"`)
	cluster.requireCommandFailure("node remove n16", "drain it")
	cluster.requireCommandFailure("node remove n16 --dead", "node n16 is up")

	cluster.startSplit()
	require.Positive(t, runNodeCommand[nodeadmin.NodeReport](cluster, "drain n16 n17").Drain.VolumeCount)
	cluster.crashLeaders()
	for _, node := range runNodeCommand[nodeadmin.NodeReport](cluster, "drain n16 n17 --wait").Nodes {
		require.True(t, node.IsEmpty(), node.Name)
	}
	cluster.convertAndWait("6+3")
	cluster.runAdminCommand("gc", "--wait")
	removed := cluster.getManifestNode("n17")
	require.Empty(t, listShardFiles(t, cluster.getManifestNode("n16"), removed))

	getMapSize := cluster.newMapSizeGetter()
	require.Equal(t, 18, getMapSize())
	cluster.runAdminCommand("node", "remove", "n17")
	require.Len(t, cluster.getStatus().Nodes, 17)
	waitUntil(t, "the removed node exits and leaves the map", func() bool {
		return cluster.countRunningNodes() == 17 && getMapSize() == 17
	})
	requireExitCode(t, newCommand(t, []string{"RESTRIPE_LOG_LEVEL=error"}, executable, "server",
		"--config", removed.ConfigFile), 3, "has been removed")
	require.NoError(t, os.RemoveAll(removed.Directory))
	requireSuccess(t, cluster.newDevCommand("start-node", "n17"))
	waitUntil(t, "the new node joins", func() bool { return len(cluster.getStatus().Nodes) == 18 })
	cluster.runAdminCommand("node", "drain", "--cancel", "n16")

	require.Positive(t, runNodeCommand[nodeadmin.RebalanceReport](cluster, "rebalance --dry-run").PlannedBytes)
	require.False(t, runNodeCommand[nodeadmin.NodeReport](cluster, "list").IsRebalancing, "a dry run changes nothing")
	cluster.runConversion("12+3")
	require.True(t, runNodeCommand[nodeadmin.RebalanceReport](cluster, "rebalance").IsRunning)
	require.False(t, runNodeCommand[nodeadmin.RebalanceReport](cluster, "rebalance --stop").IsRunning)
	cluster.runAdminCommand("node", "rebalance")
	cluster.crashLeaders()
	cluster.convertAndWait("12+3")
	require.NoError(t, traffic.VerifyHistory(t.Context()))
	balanced := runNodeCommand[nodeadmin.RebalanceReport](cluster, "rebalance --wait")
	require.Zero(t, balanced.PlannedBytes)
	for _, node := range balanced.Nodes {
		require.InEpsilon(t, node.TargetBytes, node.StoredBytes, 0.3, node.Name)
	}

	cluster.waitUntilHealthy()
	status := cluster.getStatus()
	require.Equal(t, 3, status.MinFaultTolerance)
	require.Zero(t, status.LogicalBytesNotRackTolerant)
	require.NoError(t, cluster.openProcessControl().KillNodes("n15", "n16", "n17"))
	cluster.verifyObjects(objects)
}

func TestMaintenancePostponesRepairUntilItExpires(t *testing.T) {
	cluster := startCluster(t, "--profile", "12+3", "--tablets", "2", "--repair-delay", "1s")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{2 * mebibyte}, 16))
	control := cluster.openProcessControl()
	require.Zero(t, runNodeCommand[nodeadmin.StopReport](cluster, "safe-to-stop --rack r4").MinFaultTolerance)
	cluster.requireCommandFailure("node safe-to-stop n00 n01 n02", "no gateway would be left")
	cluster.requireCommandFailure("node maintenance start --host 127.0.0.1", "would be unavailable")

	// Each pair alone is safe. One row has chunks on all of them, so no two are.
	var holders []string
	for _, chunk := range cluster.locateObject(objects[0].Key).Rows[0].Chunks {
		if cluster.getManifestNode(chunk.Node).S3Address == "" {
			holders = append(holders, chunk.Node)
		}
	}
	pairs, failures := slices.Collect(slices.Chunk(holders[:6], 2)), make([]error, 3)
	var commands sync.WaitGroup
	for index, names := range pairs {
		command := cluster.newAdminCommand(append([]string{"node", "maintenance", "start"}, names...)...)
		commands.Go(func() { failures[index] = command.Run() })
	}
	commands.Wait()
	require.Contains(t, failures, nil)
	names := pairs[slices.Index(failures, nil)]
	require.Len(t, slices.DeleteFunc(failures, func(err error) bool {
		return err == nil
	}), 2, "only one of the concurrent requests is granted")
	for _, tablet := range cluster.getStatus().Tablets {
		require.NotContains(t, names, tablet.Leader)
	}
	before := cluster.getNodeEntry(names[0])
	objects = append(objects, cluster.putObjects("later/", slices.Repeat([]int64{2 * mebibyte}, 16))...)
	require.Equal(t, before.StoredBytes, cluster.getNodeEntry(names[0]).StoredBytes,
		"a node in maintenance gets no writes")

	// The second node returns to service while it is down. Its repair shows that the repair delay has passed.
	require.NoError(t, control.KillNodes(names...))
	cluster.runAdminCommand("node", "maintenance", "end", names[1])
	waitUntil(t, "the second node is rebuilt", func() bool {
		entry := cluster.getNodeEntry(names[1])
		return entry.StoredBytes == 0 && entry.ReplicaCount == 0
	})
	after := cluster.getNodeEntry(names[0])
	require.Equal(t, "down", after.State)
	require.Equal(t, before.StoredBytes, after.StoredBytes)
	cluster.requireCommandFailure("node safe-to-stop "+strings.Join(holders[6:8], " "), "volumes are at risk")

	cluster.runAdminCommand("node", "maintenance", "start", names[0], "--duration", "1s", "--force")
	waitUntil(t, "the first node is rebuilt", func() bool { return cluster.getNodeEntry(names[0]).IsEmpty() })
	cluster.verifyObjects(objects)
}

func TestReplacedNodeLeavesTheMapAndItsDiskMayReturn(t *testing.T) {
	cluster := startCluster(t, "--nodes", "15", "--racks", "5", "--tablets", "1", "--repair-delay", "1h")
	// These rows use all data slots, so every shard has a file.
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{2 * mebibyte}, 8))
	getMapSize, oldID := cluster.newMapSizeGetter(), cluster.getNodeEntry("n14").ID
	directory, savedDirectory := cluster.getManifestNode("n14").Directory, filepath.Join(t.TempDir(), "n14")
	for _, isOldDisk := range []bool{false, true} {
		require.NoError(t, cluster.openProcessControl().KillNodes("n14"))
		if isOldDisk {
			require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(savedDirectory, directory)))
		} else {
			require.NoError(t, os.Rename(directory, savedDirectory))
		}
		requireSuccess(t, cluster.newDevCommand("start-node", "n14"))
		waitUntil(t, "the disk has the name", func() bool {
			return (cluster.getNodeEntry("n14").ID == oldID) == isOldDisk
		})
		cluster.waitUntilHealthy()
		waitUntil(t, "the replaced node leaves the map", func() bool { return getMapSize() == 15 })
		if isOldDisk {
			waitUntil(t, "the disk that has returned with its data is no failure", func() bool {
				return cluster.listCohorts()[0].Own.FailureCount == 0
			})
		} else {
			require.EqualValues(t, 1, cluster.listCohorts()[0].Own.FailureCount)
		}
	}
	cluster.runAdminCommand("gc", "--wait", "--no-pack")
	require.Len(t, snapshotShards(t, []devcluster.Node{cluster.getManifestNode("n14")}),
		cluster.getNodeEntry("n14").ShardCount)
	cluster.verifyObjects(objects)
}

// A tablet's new leader opens no volume before it has read the map, so it depends on the root's new leader.
func TestVolumesOpenAfterLossOfBothLeadersAndOneMoreNode(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--gateways", "4", "--repair-delay", "1h")
	tablets := cluster.getStatus().Tablets
	var names, endpoints []string
	for _, name := range append([]string{tablets[0].Leader, tablets[1].Leader}, tablets[0].Members...) {
		if len(names) < 3 && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, node := range cluster.readManifest().Nodes {
		if node.S3Address != "" && !slices.Contains(names, node.Name) {
			endpoints = append(endpoints, "http://"+node.S3Address)
		}
	}
	require.NoError(t, cluster.openProcessControl().KillNodes(names...))
	cluster.client = cluster.newGatewayClient(endpoints...)
	cluster.verifyObjects(cluster.putObjects("objects/", slices.Repeat([]int64{mebibyte}, 8)))
}

func TestDamagedObjectsAreListedAndLocated(t *testing.T) {
	cluster := startCluster(t, "--nodes", "16", "--racks", "16", "--profile", "12+3", "--tablets", "2",
		"--chunk-size", "4KiB", "--repair-delay", "1h")
	objects := cluster.putObjects("objects/",
		append([]int64{4 * mebibyte}, slices.Repeat([]int64{48 * kibibyte}, 9)...))
	control := cluster.openProcessControl()
	listDamage := func(flags ...string) (damaged []dataadmin.ObjectHealth) {
		for cursor, more := "", true; more; more = cursor != "" {
			output := cluster.runAdminCommand(append([]string{
				"object", "damaged", "--json", "--limit", "3", "--cursor", cursor,
			}, flags...)...)
			page := decodeJSON[dataadmin.DamageReport](t, output)
			require.LessOrEqual(t, len(page.Objects), 3)
			damaged, cursor = append(damaged, page.Objects...), page.NextCursor
		}
		return damaged
	}
	requireDamage := func(minConditions []string, flags ...string) {
		var expected []dataadmin.ObjectHealth
		for _, object := range objects {
			if health := cluster.locateObject(object.Key).ObjectHealth; slices.Contains(minConditions,
				health.Condition) {
				expected = append(expected, health)
			}
		}
		require.NotEmpty(t, expected)
		require.ElementsMatch(t, expected, listDamage(flags...))
	}
	require.Empty(t, listDamage())
	cluster.requireCommandFailure("object locate "+bucketName+" "+objects[0].Key+" --version "+strings.Repeat("0", 32),
		"does not exist")
	cluster.requireCommandFailure("object locate "+bucketName+" missing", `key "missing" does not exist`)
	cluster.requireCommandFailure("object damaged --cursor zz", "invalid cursor")
	require.Len(t, cluster.locateObject(objects[0].Key).Rows, 86)

	// The 4 nodes leave both object tablets and the root their quorums.
	var names []string
	tablets := cluster.getStatus().Tablets
	for _, chunk := range cluster.locateObject(objects[1].Key).Rows[0].Chunks {
		require.FileExists(t, findShardFile(t, cluster.getManifestNode(chunk.Node), chunk.Shard))
		extended := append(slices.Clip(names), chunk.Node)
		if len(names) < 4 && cluster.getManifestNode(chunk.Node).S3Address == "" &&
			!slices.ContainsFunc(tablets, func(tablet statusadmin.TabletStatus) bool {
				return 2*len(slices.DeleteFunc(slices.Clone(extended), func(name string) bool {
					return !slices.Contains(tablet.Members, name)
				})) >= len(tablet.Members)
			}) {
			names = extended
		}
	}
	require.Len(t, names, 4)
	require.NoError(t, control.KillNodes(names[0]))
	require.Equal(t, 2, cluster.locateObject(objects[1].Key).FaultTolerance)
	requireDamage([]string{"degraded"})
	require.Empty(t, listDamage("--unreadable"))
	require.NoError(t, control.KillNodes(names[1:]...))
	requireDamage([]string{"unreadable"}, "--unreadable")
	cluster.requireCommandFailure("node remove --dead "+names[0], "cannot be decoded")

	requireSuccess(t, cluster.newDevCommand("start-node", names[1:]...))
	waitUntil(t, "the restarted nodes are audited", func() bool { return cluster.getStatus().MinFaultTolerance == 2 })
	cluster.runAdminCommand("node", "remove", "--dead", names[0])
	cluster.waitUntilHealthy()
	require.Empty(t, listDamage())
	cluster.verifyObjects(objects)
}

func findShardFile(t *testing.T, node devcluster.Node, shardName string) string {
	files := listShardFiles(t, node)
	index := slices.IndexFunc(files, func(file regularFile) bool { return strings.Contains(file.path, shardName) })
	require.GreaterOrEqual(t, index, 0, "node %s has no file of shard %s", node.Name, shardName)
	return files[index].path
}

// startUnevenCluster has 12+3 volumes on 15 nodes, and the empty node n15.
func startUnevenCluster(t *testing.T) (*testCluster, []workload.Object) {
	cluster := startCluster(t, "--nodes", "16", "--racks", "16", "--profile", "12+3", "--chunk-size", "64KiB",
		"--tablets", "1",
		"--conversion-cap", "0.02%", "--repair-delay", "1h")
	cluster.runAdminCommand("node", "drain", "n15", "--wait")
	objects := cluster.putObjects("objects/", slices.Repeat([]int64{6 * mebibyte}, 12))
	cluster.runAdminCommand("node", "drain", "n15", "--cancel")
	return cluster, objects
}

func TestRebalanceFinishesWhileWaveIsPaused(t *testing.T) {
	cluster, objects := startUnevenCluster(t)
	cluster.startSplit()
	cluster.runAdminCommand("convert", "pause")
	require.Positive(t, cluster.getConversion().RemainingVolumeCount)
	require.False(t, runNodeCommand[nodeadmin.RebalanceReport](cluster, "rebalance --wait --timeout 1m").IsRunning)
	require.Positive(t, cluster.getNodeEntry("n15").StoredBytes)
	require.Equal(t, waveadmin.ConversionPaused, cluster.getConversion().State)
	cluster.runAdminCommand("settings", "--conversion-cap", "100%")
	cluster.convertAndWait("6+3")
	cluster.killDataNodes()
	cluster.verifyObjects(objects)
}

func TestBlockedRebalanceFailsWithTheReason(t *testing.T) {
	cluster, _ := startUnevenCluster(t)
	cluster.destroyShards("n11", "n12", "n13", "n14")
	_, stderr, err := captureOutput(cluster.newAdminCommand("node", "rebalance", "--wait", "--timeout", "1m"))
	require.Error(t, err)
	require.Regexp(t, "the rebalance is blocked: .* blocks cannot be decoded: .+", stderr)
}

// The node exits only when its registration is refused, seconds after its removal.
func TestRemovedGatewayRefusesRequestsBeforeItExits(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1")
	objects := cluster.putObjects("objects/", []int64{0})
	gateway := cluster.getManifestNode("n01")
	client := cluster.newGatewayClient("http://" + gateway.S3Address)
	cluster.runAdminCommand("node", "drain", gateway.Name, "--wait")
	require.NoError(t, client.VerifyObjects(t.Context(), objects))

	cluster.runAdminCommand("node", "remove", gateway.Name)
	var err error
	waitUntil(t, "a request fails", func() bool {
		err = client.VerifyObjects(t.Context(), objects)
		return err != nil
	})
	require.ErrorContains(t, err, "node n01 is not a member of the cluster")
}

func TestDeadNodeIsNotRemovedWhileOtherHoldersAreSilent(t *testing.T) {
	cluster := startCluster(t, "--nodes", "24", "--profile", "12+3", "--tablets", "1")
	objects, control := cluster.putObjects("objects/", []int64{12 * mebibyte}), cluster.openProcessControl()
	var holders []string
	for _, chunk := range cluster.locateObject(objects[0].Key).Rows[0].Chunks {
		holders = append(holders, chunk.Node)
	}
	// The holders with the lowest ranks are no gateways of the client, lead no tablet, and leave each its quorum.
	ranks := map[string]int{}
	for _, node := range cluster.readManifest().Nodes {
		if node.S3Address != "" {
			ranks[node.Name] += len(holders)
		}
	}
	for _, entry := range cluster.getStatus().Tablets {
		ranks[entry.Leader] += len(holders)
		for _, name := range entry.Members {
			ranks[name]++
		}
	}
	slices.SortFunc(holders, func(a, b string) int { return ranks[a] - ranks[b] })
	stopped, silent := holders[0], holders[1:4]
	require.NoError(t, control.KillNodes(stopped))
	waitUntil(t, "the node is down", func() bool { return cluster.getNodeEntry(stopped).State == "down" })

	require.NoError(t, control.PauseNodes(silent...))
	cluster.requireCommandFailure("node remove --dead "+stopped, "cannot be decoded")
	require.NoError(t, control.KillNodes(silent...))
	requireSuccess(t, cluster.newDevCommand("start-node", stopped))
	waitUntil(t, "the object is readable", func() bool {
		return cluster.client.VerifyObjects(t.Context(), objects) == nil
	})
}

func TestGatewayRefusesRequestsOnceItsRemovalHasReturned(t *testing.T) {
	cluster := startCluster(t, "--tablets", "1", "--gateways", "4")
	objects := cluster.putObjects("objects/", []int64{0})
	for _, name := range []string{"n01", "n02", "n03"} {
		client := cluster.newGatewayClient("http://" + cluster.getManifestNode(name).S3Address)
		cluster.runAdminCommand("node", "drain", name, "--wait")
		require.NoError(t, client.PutObjects(t.Context(), objects))
		cluster.runAdminCommand("node", "remove", name)
		require.Error(t, client.PutObjects(t.Context(), objects), name)
	}
}
