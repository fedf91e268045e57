package crash

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/devtools/workload"
	"restripe/internal/erasure"
	"restripe/internal/server"
	"restripe/internal/storage/shardstore/memfs"
	"restripe/internal/tablet"
	"restripe/internal/tablet/vfstest"
)

var transientErrors = []syscall.Errno{syscall.EMFILE, syscall.EIO}

// convertWithFailedDisk stops a wave before the first new parity of a volume is created, and lets it continue
// once injector is installed on the node of slot.
func (c *testCluster) convertWithFailedDisk(target erasure.Profile, slot int, injector memfs.Injector) *testNode {
	c.t.Helper()
	volume := c.findFullWidthVolume()
	step := conversionStep{name: "pending recorded", stage: stagePending, hasFiles: hasDeletedNothing}
	b := c.setBreakpoint(volume, target, step.stage, isNewShardCall)
	started := c.startConversion(target)
	c.waitUntilStep(b, step)
	node := c.listSlotNodes(volume, slot)[0]
	node.shardDisk.SetInjector(injector)
	b.releaseCalls()
	_, err := c.admin.WaitForConversion(c.ctx, started, nil)
	require.NoError(c.t, err)
	return node
}

func TestWaveRepairsAroundFailedDiskOfRunningNode(t *testing.T) {
	markParallel(t)
	for _, test := range []struct {
		name           string
		basis          erasure.Basis
		source, target erasure.Profile
		slot           int
		operations     []memfs.Operation
	}{
		{"all calls on a parity node", erasure.Separate, narrowProfile, wideProfile, 12, nil},
		{"all calls on a data node", erasure.Nested, wideProfile, narrowProfile, 6, nil},
		{"reads", erasure.Nested, wideProfile, narrowProfile, 7, []memfs.Operation{memfs.OperationRead}},
		{"writes", erasure.Nested, wideProfile, narrowProfile, 13, []memfs.Operation{memfs.OperationWrite}},
		{
			"syncs", erasure.Separate, wideProfile, narrowProfile, 14,
			[]memfs.Operation{memfs.OperationSync, memfs.OperationSyncDirectory},
		},
	} {
		if isRaceEnabled && test.operations != nil {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			c := startCluster(t, newRepairOptions(test.basis, test.source))
			objects := c.putObjects("before/", slices.Concat(mixedSizes, mixedSizes))
			node := c.convertWithFailedDisk(test.target, test.slot, newFailingInjector(test.operations...))
			require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
			objects = append(objects, c.putObjects("after/", mixedSizes)...)
			c.waitUntilLost(node)
			require.False(t, node.hasExited())
			c.finishConversion(c.startConversion(test.target), test.target)
			c.stopNodes(node)
			c.verifyWithLossOfAnyNodes(objects)
		})
	}
}

func TestWaveRepairsAroundHungDisk(t *testing.T) {
	c := startCluster(t, newRepairOptions(erasure.Nested, wideProfile))
	objects := c.putObjects("objects/", mixedSizes)
	node := c.convertWithFailedDisk(narrowProfile, 12, func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			<-c.ctx.Done()
		}
		return nil
	})
	c.waitUntilLost(node)
	c.waitUntilHealthy()
	c.verifyWithLossOfAnyNodes(objects)
}

// EPERM is not a device error, so the node stays up.
func TestWaveFinishesAlthoughNodeCannotDeleteFiles(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Separate, narrowProfile))
	objects := c.putObjects("objects/", mixedSizes)
	id := c.findFullWidthVolume().ID
	node := c.convertWithFailedDisk(wideProfile, 12, func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRemove {
			return syscall.EPERM
		}
		return nil
	})
	require.True(t, c.getNodeRecord(node).IsUpStorage())
	node.shardDisk.SetInjector(nil)
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.requireOnlyListedFiles(id)
	c.verifyWithNodeLosses("after the wave", id, objects)
}

func TestShardThatCannotBePunchedIsRebuilt(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, narrowProfile))
	objects := c.putObjects("objects/", slices.Repeat([]int64{rowSize}, 24))
	files := c.listFileStates()
	c.listSlotNodes(c.findFullWidthVolume(), 0)[0].shardDisk.SetInjector(func(
		operation memfs.Operation, path string,
	) error {
		if _, isOld := files[filepath.Base(path)]; isOld && operation == memfs.OperationPunch {
			return syscall.EIO
		}
		return nil
	})
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects[:12]))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	c.finishConversion(c.startConversion(wideProfile), wideProfile)
	c.verifyWithLossOfAnyNodes(objects[12:])
}

// newRandomInjector fails each call with probability 1/divisor.
func newRandomInjector(errno syscall.Errno, divisor int, failureCount *atomic.Int64) memfs.Injector {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(uint64(errno), 0))
	return func(operation memfs.Operation, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation == memfs.OperationGetDiskSpace || random.IntN(divisor) != 0 {
			return nil
		}
		failureCount.Add(1)
		return errno
	}
}

func TestTransientErrorsOnAllDisksLoseNothing(t *testing.T) {
	markParallel(t)
	for _, errno := range transientErrors {
		t.Run(errno.Error(), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Separate, narrowProfile))
			objects := c.putObjects("before/", mixedSizes)
			var failureCount atomic.Int64
			c.setShardInjector(newRandomInjector(errno, 30, &failureCount))
			for round := 0; round < 8 || failureCount.Load() < 200; round++ {
				c.startConversion([]erasure.Profile{wideProfile, narrowProfile}[round%2])
				for _, object := range workload.NewObjects(fmt.Sprintf("round%d/", round), []int64{1, rowSize}) {
					if c.s3.PutObjects(c.ctx, []workload.Object{object}) == nil {
						objects = append(objects, object)
					}
				}
				require.NotErrorIs(t, c.s3.VerifyObjects(c.ctx, objects), workload.WrongAnswer)
			}
			c.resumeBackgroundWork()
			c.waitUntilReady(c.storageNodes)
			started := c.startConversion(wideProfile)
			c.waitUntilConversionFinished()
			c.finishConversion(started, wideProfile)
			c.verifyWithLossOfAnyNodes(objects)
		})
	}
}

// startWithFailedCall starts node with a failure of its file system call at callIndex. It returns false if the
// node served without making so many calls.
func (c *testCluster) startWithFailedCall(node *testNode, callIndex int64, errno syscall.Errno) (hasFailedCall bool) {
	c.t.Helper()
	var callCount atomic.Int64
	var hasPebbleWritten atomic.Bool
	failCall := func() error {
		if callCount.Add(1) == callIndex+1 {
			return errno
		}
		return nil
	}
	node.setMetadataInjector(func(_ vfs.FS, operation errorfs.Op) error {
		// Pebble has read its manifest and logs when it first creates a file. From then on it may answer a failure
		// with a panic on a goroutine of its own, which would end the process of all nodes.
		if operation.Kind == errorfs.OpCreate &&
			filepath.Base(filepath.Dir(operation.Path)) == server.MetadataSubdirectory {
			hasPebbleWritten.Store(true)
		}
		if hasPebbleWritten.Load() {
			return nil
		}
		return failCall()
	})
	node.shardDisk.SetInjector(func(memfs.Operation, string) error { return failCall() })
	node.startServer()
	c.waitUntil("the node listens or exits", func() string {
		if connection, err := net.Dial("tcp", node.settings.Address); err == nil {
			connection.Close()
		} else if !node.hasExited() {
			return err.Error()
		}
		return ""
	})
	hasFailedCall = callCount.Load() > callIndex
	node.setMetadataInjector(nil)
	node.shardDisk.SetInjector(nil)
	if err := node.stopServer(); err != nil {
		require.ErrorContains(c.t, err, errno.Error(), "call %d", callIndex)
	}
	// A real process would release its file locks by exiting.
	node.metadataDisk = vfstest.CrashClone(node.metadataDisk, vfs.CrashCloneCfg{
		UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0)),
	})
	return hasFailedCall
}

// startWithBareQuorum starts the storage nodes and the first quorum of metadata nodes, and declares the others lost.
func (c *testCluster) startWithBareQuorum() {
	const quorum = metadataNodeCount/2 + 1
	var declaration tablet.LossDeclaration
	for _, node := range c.metadataNodes[quorum:] {
		declaration.Addresses = append(declaration.Addresses, node.settings.Address)
	}
	nodes := slices.Concat(c.metadataNodes[:quorum], c.storageNodes)
	for _, node := range nodes {
		node.startServer()
	}
	c.waitUntil("every tablet has a leader", func() string {
		if _, err := c.admin.DeclareLost(c.ctx, declaration); err != nil {
			return err.Error()
		}
		return ""
	})
	c.waitUntilReady(nodes)
}

func TestFailureOfAnyCallAtStartDeletesNothing(t *testing.T) {
	markParallel(t)
	for _, errno := range transientErrors {
		t.Run(errno.Error(), func(t *testing.T) {
			c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
			objects := c.putObjects("objects/", mixedSizes)
			records := c.syncMap().Nodes

			c.stopNodes(c.listNodes()...)
			files := c.listFileStates()
			for _, node := range []*testNode{c.storageNodes[0], c.metadataNodes[0]} {
				callIndex := int64(0)
				for c.startWithFailedCall(node, callIndex, errno) {
					callIndex++
				}
				require.Greater(t, callIndex, int64(10))
			}
			require.Equal(t, files, c.listFileStates())
			c.s3.Close()
			// With a bare quorum, no tablet elects a leader if the restarted member has lost its log.
			c.startWithBareQuorum()
			require.ElementsMatch(t, slices.Collect(maps.Keys(records)),
				slices.Collect(maps.Keys(c.syncMap().Nodes)), "node IDs")
			c.verifyWithNodeLosses("after the failed starts", c.findFullWidthVolume().ID, objects)
		})
	}
}

func TestStatusNamesASlowDisk(t *testing.T) {
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	_, volume, _ := c.putSealedRow()
	node := c.listSlotNodes(volume, 0)[0]
	node.shardDisk.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			time.Sleep(4 * time.Second)
		}
		return nil
	})
	defer node.shardDisk.SetInjector(nil)
	c.waitUntil("the status names the node", func() string {
		require.NoError(t, c.admin.Scrub(c.ctx, true))
		if warnings := fmt.Sprint(c.getStatus().Warnings); !strings.Contains(warnings,
			"the disk of node "+node.settings.Name+" is slow") {
			return warnings
		}
		return ""
	})
}
