package crash

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin"
	"restripe/internal/admin/nodeadmin"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/cluster"
	"restripe/internal/control/replicaset"
	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore/memfs"
)

// moveStep is a point of a move.
type moveStep struct {
	name string
	// A call on a shard of a volume that has existed before the move is blocked if blocksSource selects it. Any other
	// is on a destination.
	blocksSource, blocksDestination func(operation memfs.Operation, name string) bool
	// blocksLog selects the first content of the tablet's log that must not become durable.
	blocksLog        func(b *moveBreakpoint, log []byte) bool
	hasFiles         func(fileCounts) bool
	isSwapped        bool
	keepsSomeSectors bool
}

func isSync(operation memfs.Operation, _ string) bool { return operation == memfs.OperationSync }

func isRemoval(operation memfs.Operation, _ string) bool { return operation == memfs.OperationRemove }

func hasSyncedRow(files fileCounts) bool {
	return files.newSyncedCount >= 15 && files.newUnsyncedCount == 0 && files.deletedCount == 0
}

var moveSteps = []moveStep{
	{
		name: "blocks reserved", blocksDestination: func(memfs.Operation, string) bool {
			return true
		}, hasFiles: func(files fileCounts) bool { return files.newCount == 0 },
	},
	{name: "row unsynced", blocksDestination: isSync, hasFiles: hasOnlyUnsyncedFiles},
	{name: "row torn", blocksDestination: isSync, hasFiles: hasOnlyUnsyncedFiles, keepsSomeSectors: true},
	{
		name: "one chunk unsynced",
		blocksDestination: func(operation memfs.Operation, name string) bool {
			return isSync(operation, name) && strings.Contains(name, "-p2-")
		},
		hasFiles: func(files fileCounts) bool { return files.newSyncedCount >= 14 && files.newUnsyncedCount > 0 },
	},
	{name: "row synced", blocksLog: (*moveBreakpoint).hasSwap, hasFiles: hasSyncedRow},
	{name: "swapped", blocksLog: (*moveBreakpoint).hasRelease, hasFiles: hasSyncedRow, isSwapped: true},
	{name: "released", blocksSource: isRemoval, hasFiles: hasSyncedRow, isSwapped: true},
	{
		name: "some old shards deleted",
		blocksSource: func(operation memfs.Operation, name string) bool {
			return isRemoval(operation, name) && !strings.Contains(name, "-d00.")
		},
		hasFiles: func(files fileCounts) bool { return files.deletedCount > 0 }, isSwapped: true,
	},
}

// moveBreakpoint stops the moves of a cluster at a step.
type moveBreakpoint struct {
	*callBlocker
	moveStep
	// sourceFiles are the names of the shard files that precede the move.
	sourceFiles []string
}

func (c *testCluster) listShardFileNames() (names []string) {
	for name := range c.listFileStates() {
		if !strings.HasPrefix(name, "journal-") {
			names = append(names, name)
		}
	}
	return names
}

func (c *testCluster) setMoveBreakpoint(step moveStep) *moveBreakpoint {
	b := &moveBreakpoint{callBlocker: c.newCallBlocker(), moveStep: step, sourceFiles: c.listShardFileNames()}
	for _, node := range c.listNodes() {
		node.shardDisk.SetInjector(func(operation memfs.Operation, path string) error {
			name, shouldBlock := filepath.Base(path), b.blocksDestination
			if b.isSourceFile(name) {
				shouldBlock = b.blocksSource
			}
			b.blockCall(strings.HasPrefix(name, "1-") && shouldBlock != nil && shouldBlock(operation, name))
			return nil
		})
		node.setMetadataInjector(func(disk vfs.FS, operation errorfs.Op) error {
			b.blockCall(b.blocksLog != nil && isLogSync(operation) &&
				b.blocksLog(b, readWriteAheadLogs(disk, filepath.Dir(operation.Path))))
			return nil
		})
	}
	return b
}

// isSourceFile takes the name of a shard file, or of a volume followed by a hyphen.
func (b *moveBreakpoint) isSourceFile(name string) bool {
	fields := strings.SplitAfterN(name, "-", 3)
	return len(fields) == 3 && slices.ContainsFunc(b.sourceFiles, func(source string) bool {
		return strings.HasPrefix(source, fields[0]+fields[1])
	})
}

// containsVolumeKey reports whether log has prefix, followed by the ID of a volume of tablet 1 that isSelected accepts.
func containsVolumeKey(log, prefix []byte, isSelected func(shard.VolumeID) bool) bool {
	for _, remainder, isFound := bytes.Cut(log, prefix); isFound &&
		len(remainder) >= 8; _, remainder, isFound = bytes.Cut(remainder, prefix) {
		if id := shard.VolumeID(binary.BigEndian.Uint64(remainder)); id.GetTablet() == 1 && isSelected(id) {
			return true
		}
	}
	return false
}

// hasSwap looks for the extent record of an old copy. Its content ID is zero, and its body ID starts with the
// destination.
func (b *moveBreakpoint) hasSwap(log []byte) bool {
	return containsVolumeKey(log, append([]byte{'e'}, make([]byte, 16)...), func(id shard.VolumeID) bool {
		return !b.isSourceFile(id.String() + "-")
	})
}

// hasRelease looks for a freed row of a source.
func (b *moveBreakpoint) hasRelease(log []byte) bool {
	return containsVolumeKey(log, []byte{'f'}, func(id shard.VolumeID) bool {
		return b.isSourceFile(id.String() + "-")
	})
}

func (c *testCluster) waitUntilMoveStep(b *moveBreakpoint) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the move stops at step %q", b.name), func() string {
		b.mutex.Lock()
		blockedCallCount := b.blockedCallCount
		b.mutex.Unlock()
		files := c.countFiles(len(b.sourceFiles), func(name string) (isNew, isCounted bool) {
			return !b.isSourceFile(name), strings.HasPrefix(name, "1-")
		})
		if blockedCallCount > 0 && b.hasFiles(files) {
			return ""
		}
		return fmt.Sprintf("%d blocked calls, files %+v", blockedCallCount, files)
	})
}

// A packing reads staged rows. A compaction reads a packed row from which one member has been deleted.
func TestPowerLossAtEveryMoveStepLosesNoDataAndLeavesNoDeletedByte(t *testing.T) {
	markParallel(t)
	for _, kind := range []string{"packing", "compaction"} {
		for _, step := range moveSteps {
			// The kinds differ only in what the swap and the release do to the sources.
			if kind == "compaction" && !step.isSwapped && step.name != "row synced" ||
				isRaceEnabled && step.name != "swapped" {
				continue
			}
			t.Run(kind+"/"+step.name, func(t *testing.T) {
				c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
				objects := c.putObjects("objects/", memberSizes)
				c.putContent(markedKey, bytes.Repeat(marker, 300))
				if kind == "compaction" {
					c.putContent("deleted", []byte("dead member"))
					require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
					c.deleteKey("deleted")
				}
				sources, b := c.listObjectVolumes(objects...), c.setMoveBreakpoint(step)
				require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
				c.waitUntilMoveStep(b)
				c.restartAfterPowerLoss(b.callBlocker, step.keepsSomeSectors)
				volumes := c.listObjectVolumes(objects...)
				require.Equal(t, step.isSwapped, !slices.Equal(sources, volumes),
					"the objects were in %v, and are in %v", sources, volumes)
				c.verifyWithLossOfAnyNodes(objects)

				require.NotEmpty(t, c.findMarker())
				c.deleteKey(markedKey)
				require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
				require.Empty(t, c.findMarker(), "deleted bytes remain")
				volumes = c.listObjectVolumes(objects...)
				require.Len(t, volumes, 1)
				require.True(t, strings.HasSuffix(volumes[0], shard.PackedSuffix),
					"volume %s is not packed", volumes[0])
				for _, name := range c.listShardFileNames() {
					require.True(t, strings.HasPrefix(name, volumes[0]+"-"), "shard %s remains beside volume %s",
						name, volumes[0])
				}
				c.verifyWithLossOfAnyNodes(objects)
			})
		}
	}
}

// The object exceeds what the gateway and the sockets buffer, so the reader needs its rows after they have been
// deleted.
func TestSlowReaderFollowsMovesOfPinnedGarbage(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	content := make([]byte, 200*rowSize+5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	c.putContent(markedKey, content)
	sources := c.listObjectVolumes(workload.Object{Key: markedKey})
	body, _, _, err := c.newS3Client().GetObject(c.ctx, c.getTarget().Bucket, markedKey, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer body.Close()

	c.deleteKey(markedKey)
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	for _, name := range c.listShardFileNames() {
		require.False(t, slices.ContainsFunc(sources, func(source string) bool {
			return strings.HasPrefix(name, source+"-")
		}), "shard %s has not been compacted", name)
	}
	received, err := io.ReadAll(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received), "the reader has received other bytes")
	// A false report of damage would replace a shard.
	files := c.listShardFileNames()
	c.waitUntilHealthy()
	require.Subset(t, files, c.listShardFileNames())
}

func TestLaterRequestDoesNotDiscardARequestedMove(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("small/", []int64{1000, 2000, 3000})
	blocker, firstPath := c.newCallBlocker(), make(chan string, 1)
	var once sync.Once
	c.setShardInjector(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && isPackedFile(path) {
			once.Do(func() { firstPath <- path })
			blocker.blockCall(true)
		}
		return nil
	})
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	var destinationPath string
	select {
	case destinationPath = <-firstPath:
	case err := <-result:
		t.Fatalf("the collection has ended without a move: %v", err)
	}

	// The seal of a gateway's volume shows that the scheduler has handled the later request.
	general, _ := c.locateFirstRow(c.putObjects("large/", []int64{rowSize})[0])
	require.NoError(t, c.admin.FreeGarbage(c.ctx, false))
	c.waitUntil("the later request seals the gateway's volume", func() string {
		if c.getVolume(general.ID).IsSealed {
			return ""
		}
		return "an open volume"
	})
	blocker.releaseCalls()
	require.NoError(t, <-result)
	packed, _ := c.locateFirstRow(objects[0])
	require.Contains(t, destinationPath, packed.ID.String()+"-", "the first move must commit")
	require.True(t, packed.IsSealed)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// blockMoves starts a collection, and returns once a move waits for a file of its destination. listDestinations
// returns the packed volumes that any move has written.
func (c *testCluster) blockMoves() (blocker *callBlocker, listDestinations func() []string, finished <-chan error) {
	blocker = c.newCallBlocker()
	var destinations sync.Map
	c.setShardInjector(func(_ memfs.Operation, path string) error {
		if volume, _, isPacked := strings.Cut(filepath.Base(path), "p-"); isPacked {
			destinations.Store(volume+"p", true)
			blocker.blockCall(true)
		}
		return nil
	})
	result := make(chan error, 1)
	go func() { result <- c.admin.CollectGarbage(c.ctx, true) }()
	listDestinations = func() (names []string) {
		for name := range destinations.Range {
			names = append(names, name.(string))
		}
		return names
	}
	c.waitUntil("a move is blocked", func() string {
		if len(listDestinations()) == 0 {
			return "no packed volume has a file"
		}
		return ""
	})
	return blocker, listDestinations, result
}

func (c *testCluster) findObjectTabletLeader() *testNode {
	membership, err := replicaset.GetMembership.Call(c.ctx, c.client.Router, 1, metadata.Empty{})
	require.NoError(c.t, err)
	name := c.syncMap().Nodes[membership.Leader].Name
	index := slices.IndexFunc(c.metadataNodes, func(node *testNode) bool { return node.settings.Name == name })
	return c.metadataNodes[index]
}

func TestPlannedHandoverMovesNoRowTwiceAndAddsNoWork(t *testing.T) {
	options := newClusterOptions(erasure.Nested, wideProfile)
	// Each move has a destination of its own.
	options.settings.VolumeSize = rowSize
	c := startCluster(t, options)
	const rowCount = 3
	objects := c.putObjects("before/", slices.Repeat([]int64{chunkSize}, rowCount*rowSize/chunkSize))
	blocker, listDestinations, finished := c.blockMoves()
	laterObjects := c.putObjects("after/", slices.Repeat([]int64{chunkSize}, rowSize/chunkSize))
	leader := c.findObjectTabletLeader()
	maintenanceErrs := make(chan error, 1)
	go func() {
		request := nodeadmin.MaintenanceRequest{IsForced: true, Duration: time.Hour}
		request.Names = []string{leader.settings.Name}
		_, err := c.admin.StartMaintenance(c.ctx, request, func(string) {})
		maintenanceErrs <- err
	}()
	// A handover that does not wait for the moves ends within this time.
	time.Sleep(1500 * time.Millisecond)
	blocker.releaseCalls()
	require.NoError(t, <-maintenanceErrs)
	require.NoError(t, <-finished)
	require.NotSame(t, leader, c.findObjectTabletLeader())

	require.Len(t, listDestinations(), rowCount)
	expected := statusadmin.PackingStatus{PackedBytes: sumSizes(objects), UnpackedBytes: sumSizes(laterObjects)}
	require.Equal(t, expected, c.getStatus().Packing)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, slices.Concat(objects, laterObjects)))
}

// startStalledConversion first stops a node on which every volume has a shard, so that none converts to a weaker
// profile.
func (c *testCluster) startStalledConversion(target erasure.Profile) {
	c.stopNodes(c.storageNodes[0])
	require.Eventually(c.t, func() bool {
		return !c.getNodeRecord(c.storageNodes[0]).IsUpStorage()
	}, testTimeout/2, pollInterval)
	c.startConversion(target)
}

func TestPackingKeepsTheProfileDuringAPause(t *testing.T) {
	for _, target := range []erasure.Profile{{DataCount: 6, ParityCount: 2}, wideProfile} {
		t.Run(target.String(), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
			objects := c.putObjects("small/", slices.Repeat([]int64{chunkSize / 2}, 24))
			c.startStalledConversion(target)
			require.NoError(t, c.admin.PauseConversion(c.ctx))
			c.startNodes(c.storageNodes[0])
			c.waitUntilHealthy()
			// Each collection moves all objects to a new volume.
			for range 5 {
				c.deleteKey(objects[0].Key)
				objects = objects[1:]
				c.collectGarbage()
				require.Equal(t, map[string]int64{
					"6+3": int64(len(objects)) * chunkSize / 2,
				}, c.getStatus().LogicalBytesByProfile)
				require.Equal(t, cluster.WavePaused, c.syncMap().Wave.State)
			}
		})
	}
}

func TestRunningMoveDoesNotApplyAStoppedWave(t *testing.T) {
	for name, stopWave := range map[string]func(*admin.Client, context.Context, ...string) error{
		"pause": (*admin.Client).PauseConversion, "cancel": (*admin.Client).CancelConversion,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
			c.putObjects("small/", slices.Repeat([]int64{chunkSize / 2}, 12))
			c.startStalledConversion(erasure.Profile{DataCount: 6, ParityCount: 2})
			b := c.setMoveBreakpoint(moveStep{blocksDestination: func(memfs.Operation, string) bool { return true }})
			require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
			require.Eventually(t, func() bool {
				b.mutex.Lock()
				defer b.mutex.Unlock()
				return b.blockedCallCount > 0
			}, testTimeout/2, pollInterval)
			require.NoError(t, stopWave(c.admin, c.ctx))
			b.releaseCalls()
			c.startNodes(c.storageNodes[0])
			c.waitUntilHealthy()
			require.Eventually(t, func() bool {
				return c.getStatus().Packing.PackedBytes > 0
			}, testTimeout/2, pollInterval)
			require.Zero(t, c.getStatus().LogicalBytesByProfile["6+2"])
		})
	}
}
