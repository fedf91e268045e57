package tablet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/knownbug"
	"restripe/internal/base/release"
	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/wire"
)

func skipDiskFillingTest(t *testing.T) {
	if testing.Short() || hasRaceDetector {
		t.Skip("slow: with the race detector, the disks in memory take minutes to fill and over 20 GiB")
	}
}

// storeMiB writes 1 MiB of random values under keys that start with prefix, or deletes them. It checks no space.
func (c *testCluster) storeMiB(id ID, prefix string, isDeletion bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	for {
		for _, node := range c.nodes {
			if node.host == nil || node.host.GetLeader(id) == nil {
				continue
			}
			if leader := node.host.GetLeader(id); leader != nil && UpdateLocally(ctx, leader, "", func(transaction *Transaction) error {
				for index := range 16 {
					if key := fmt.Appendf(nil, "%s/%d", prefix, index); isDeletion {
						transaction.Delete(key)
					} else {
						transaction.Put(key, newRandomValue())
					}
				}
				return nil
			}) == nil {
				return
			}
		}
		require.NoError(c.t, ctx.Err(), "tablet %d commits no write", id)
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *testCluster) storeValues(id ID, firstMiB, endMiB int, isDeletion bool) {
	c.t.Helper()
	for index := firstMiB; index < endMiB; index++ {
		c.storeMiB(id, fmt.Sprintf("%03d", index), isDeletion)
	}
}

func (c *testCluster) restartNodes(nodes ...*testNode) {
	c.crashNodes(nodes...)
	for _, node := range nodes {
		c.startNode(node)
	}
}

// waitForCatchUp waits until node has recovered its replica of tablet id, and has applied all that other has.
func waitForCatchUp(t *testing.T, node, other *testNode, id ID) {
	t.Helper()
	expectedIndex := other.host.getDriver(id).status.Load().Applied
	require.Eventually(t, func() bool {
		d := node.host.getDriver(id)
		return d != nil && d.status.Load().IsRecovered && d.status.Load().Applied >= expectedIndex
	}, maxSnapshotRetryDelay+waitTimeout, 10*time.Millisecond, "node %d catches up with tablet %d", node.peer.ID, id)
}

func TestOverwritesNeverFillTheDisks(t *testing.T) {
	skipDiskFillingTest(t)
	c := startCluster(t, 3, 3, HostOptions{})
	c.requireCall(incrementMethod, "key", 1)
	for _, node := range c.nodes {
		node.setFreeBytes(40 << 20)
		waitUntil(t, "the host is low on space", node.host.space.isLow.Load)
	}
	for range 48 {
		c.storeMiB(testTablet, "hot", false)
	}
	c.restartNodes(c.nodes...)
	c.requireCall(incrementMethod, "key", 2)
}

func TestExhaustedDisksStillElectLeadersAndCommitDeletions(t *testing.T) {
	skipDiskFillingTest(t)
	t.Parallel()
	for _, freeMiB := range []int64{2, 12} {
		c := startCluster(t, 3, 3, HostOptions{})
		c.requireCall(incrementMethod, "key", 1)
		c.waitForCurrentMembers()
		for _, node := range c.nodes {
			node.setFreeBytes(freeMiB << 20)
			waitUntil(t, "the disk is full", func() bool { return node.host.CheckDisk().Space == SpaceFull })
		}
		c.storeMiB(testTablet, "key", true)
		c.incrementRange("key", 2, 4)
		leaderNode, _ := c.waitForLeader()
		c.crashNodes(leaderNode)
		c.requireCall(incrementMethod, "key", 5)
	}
}

// K18. The disk gets no further space.
func TestFullVoterCatchesUpAfterTheTabletHasShrunk(t *testing.T) {
	skipDiskFillingTest(t)
	for isLeader, remainingMiB := range map[bool]int{false: 0, true: 6} {
		t.Run(fmt.Sprintf("remainingMiB=%d,isLeader=%t", remainingMiB, isLeader), func(t *testing.T) {
			c := startCluster(t, 3, 3, HostOptions{Retention: time.Second})
			require.NoError(t, c.credentials.AdvanceLevels(release.Levels{Active: release.Level5}))
			full, others := c.fillVoter(isLeader, remainingMiB)
			waitForCatchUp(t, full, others[0], testTablet)
			require.Empty(t, full.host.Failed())

			c.crashNodes(others[0])
			c.requireCall(incrementMethod, "key", 2)
		})
	}
}

// fillVoter leaves a voter behind, whose disk holds up to 48 MiB of the tablet and has no room for remainingMiB beside
// them.
func (c *testCluster) fillVoter(isLeader bool, remainingMiB int) (full *testNode, others []*testNode) {
	const capacityMiB, peakMiB = 56, 64
	full, others = c.waitForCurrentMembers()
	if !isLeader {
		full, others[0] = others[0], full
	}
	full.capacityBytes.Store(capacityMiB << 20)
	waitUntil(c.t, "the host is low on space", full.host.space.isLow.Load)
	c.storeValues(testTablet, 0, peakMiB, false)
	waitUntil(c.t, "the disk is full", func() bool { return full.host.CheckDisk().Space == SpaceFull })
	c.storeValues(testTablet, remainingMiB, peakMiB, true)
	c.requireCall(incrementMethod, "key", 1)
	return full, others
}

func TestOversizedSnapshotDiscardsDataOnlyFromLevel5(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{Retention: time.Second})
	require.NoError(t, c.credentials.AdvanceLevels(release.Levels{Active: release.Level5 - 1}))
	leader, followers := c.waitForCurrentMembers()
	small := followers[0]
	c.crashNodes(small)
	c.requireCall(incrementMethod, "key", 1)
	status := &leader.host.getDriver(testTablet).status
	appliedIndex := status.Load().Applied
	waitUntil(t, "the log is truncated", func() bool { return status.Load().TruncatedIndex >= appliedIndex })
	var fileCount atomic.Int32
	small.onOperation.Store(new(func(operation errorfs.Op) error {
		// The first such file has Pebble's options.
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".dbtmp") && fileCount.Add(1) > 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.startNode(small)
	viewState := func() error { return small.host.ViewStoredState(testTablet, func(Reader, uint64) error { return nil }) }
	waitUntil(t, "a third snapshot has begun", func() bool { return fileCount.Load() > 3 })
	// The former release would serve a replica without data, so no replica may discard its data below level 5.
	require.NoError(t, viewState())
	replicaIndex := small.host.getDriver(testTablet).status.Load().Applied
	var violation error
	if replicaIndex < appliedIndex {
		violation = fmt.Errorf("after two snapshots, the applied index is %d, expected %d", replicaIndex, appliedIndex)
	}
	knownbug.ExpectFailure(t, "K18", violation)

	require.NoError(t, c.credentials.AdvanceLevels(release.Levels{Active: release.Level5}))
	waitUntil(t, "the data is discarded", func() bool { return errors.Is(viewState(), errkind.Unavailable) })
	small.onOperation.Store(nil)
	waitForCatchUp(t, small, leader, testTablet)
	c.crashNodes(followers[1])
	c.requireCall(incrementMethod, "key", 2)
}

func TestSnapshotsReplaceOneReplicaAtATime(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const tabletMiB = 8
	ids := []ID{testTablet, 8, 9, 10}
	c := startCluster(t, 3, 3, HostOptions{Retention: time.Second})
	for _, id := range ids[1:] {
		require.NoError(t, BootstrapInEpoch(t.Context(), c.client, id, c.peers, 0))
	}
	small, other := c.nodes[0], c.nodes[1]
	for _, id := range ids {
		c.storeValues(id, 0, tabletMiB, false)
		c.storeMiB(id, "absent", true)
		waitForCatchUp(t, small, other, id)
		waitUntil(t, "the log is truncated", func() bool { return small.host.getDriver(id).status.Load().LogBytes == 0 })
	}
	require.NoError(t, small.host.database.compactDatabase())
	c.crashNodes(small)
	for _, id := range ids {
		c.storeMiB(id, "absent", true)
		c.storeMiB(id, "absent", true)
	}
	for _, node := range c.nodes[1:] {
		for _, d := range node.host.listDrivers() {
			appliedIndex := d.status.Load().Applied
			waitUntil(t, "the log is truncated", func() bool { return d.status.Load().TruncatedIndex >= appliedIndex })
		}
	}
	var stagingCount atomic.Int32
	var hasOverlap atomic.Bool
	// Without a reserve, which would take the free space, it holds the floor and one and a half tablets.
	small.onOperation.Store(new(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, "reserve-") && operation.Kind == errorfs.OpOpen {
			return syscall.EPERM
		}
		if strings.HasSuffix(operation.Path, ".dbtmp") && operation.Kind == errorfs.OpCreate {
			hasOverlap.CompareAndSwap(false, stagingCount.Add(1) > 1)
			// The leaders begin their snapshots within this time.
			time.Sleep(500 * time.Millisecond)
			stagingCount.Add(-1)
		}
		return nil
	}))
	small.setFreeBytes(16<<20 + tabletMiB<<20*3/2)
	c.startNode(small)
	drivers := small.host.listDrivers()
	for _, id := range ids {
		waitForCatchUp(t, small, other, id)
	}
	require.ElementsMatch(t, drivers, small.host.listDrivers(), "no replica was deleted")
	require.False(t, small.hasFilled.Load())
	require.False(t, hasOverlap.Load(), "two snapshots were staged at once")
}

func TestDiskThatIsTooSmallForASnapshotCountsAsFull(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node := c.nodes[0]
	c.waitForLeader()
	node.setFreeBytes(minWorkingBytes + 64<<20)
	waitUntil(t, "the host has ample space", func() bool { return node.host.CheckDisk().Space == SpaceAmple })
	for range 2 {
		node.onOperation.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".dbtmp") {
				return syscall.ENOSPC
			}
			return nil
		}))
		payload := bytes.NewReader(append(wire.AppendFrame(wire.AppendFrame(nil, []byte("uk")), []byte{1}), 0))
		request := snapshotRequest{Format: wire.Format, Tablet: testTablet}
		_, err := snapshotMethod.CallStream(t.Context(), c.client, node.peer, request, payload, nil)
		require.ErrorContains(t, err, "does not fit on the disk")
	}
	waitUntil(t, "the disk is full", func() bool { return node.host.CheckDisk().Space == SpaceFull })
	c.requireCall(incrementMethod, "key", 1)
}

func TestHostReadsOnlyAFewSnapshotsAtOnce(t *testing.T) {
	t.Parallel()
	const tabletCount = 12
	c := startCluster(t, 1, 1, HostOptions{})
	host := c.nodes[0].host
	var transfers sync.WaitGroup
	var readingCount atomic.Int32
	isResumed := make(chan struct{})
	for id := range ID(tabletCount) {
		require.NoError(t, BootstrapInEpoch(t.Context(), c.client, 100+id, c.peers, 0))
	}
	for id := range ID(tabletCount) {
		payload := io.MultiReader(callbackReader(func() {
			readingCount.Add(1)
			<-isResumed
		}), bytes.NewReader([]byte{0}))
		transfers.Go(func() {
			request := snapshotRequest{Format: wire.Format, Tablet: 100 + id}
			_ = host.receiveSnapshot(t.Context(), request, payload, func(struct{}, io.Reader) error { return nil })
		})
	}
	defer transfers.Wait()
	defer close(isResumed)
	waitUntil(t, "the first transfers have begun", func() bool { return readingCount.Load() >= 4 })
	require.Never(t, func() bool { return readingCount.Load() > 4 }, 200*time.Millisecond, 10*time.Millisecond)
}

// callbackReader is empty.
type callbackReader func()

func (reader callbackReader) Read([]byte) (int, error) {
	reader()
	return 0, io.EOF
}

// Each start of a member ends the leader's term, as the poll here does.
func TestSnapshotOutlastsChangesOfTheTerm(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.storeValues(testTablet, 0, 1, false)
	_, leader := c.waitForLeader()
	// The host registers with an unused server, so that endpoint can delay its snapshots.
	endpoint := rpctest.StartEndpoint(t, c.credentials, topology.Peer{ID: 2})
	host, err := OpenHost(HostOptions{
		Directory: testDirectory, FileSystem: vfs.NewMem(), Self: endpoint.Peer, Client: endpoint.Client,
		Server: rpc.NewServer(2, c.credentials, endpoint.Meter),
	})
	require.NoError(t, err)
	defer host.Close()
	host.transport.Register(endpoint.Server)
	snapshotMethod.HandleStream(
		endpoint.Server,
		func(ctx context.Context, request snapshotRequest, payload io.Reader, respond rpc.Responder[struct{}]) error {
			endTerm := callbackReader(func() {
				term := request.Header.LeaderTerm + 1
				for ctx.Err() == nil && !t.Failed() {
					poll := replica.Message{Poll: &replica.Poll{MinTerm: term}}
					d := leader.driver
					d.offerAction(func() { d.replica.Receive(topology.Peer{ID: 3, Address: endpoint.Peer.Address}, poll) })
					// The leader requests its next snapshot meanwhile.
					time.Sleep(time.Second)
					if status := host.getDriver(testTablet).status.Load(); status.Term > term && status.Leader.ID != 0 {
						return
					}
				}
			})
			return host.receiveSnapshot(ctx, request, io.MultiReader(endTerm, payload), respond)
		},
	)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, leader.ChangeMembers(ctx, append(c.peers, endpoint.Peer)))
}

// fillLogs leaves a stopped host with applied entries in its tables, and with a flush that has not finished.
func (c *testCluster) fillLogs() (options HostOptions) {
	node := c.nodes[0]
	host := node.host
	host.maintainer.reserve.mutex.Lock()
	defer host.maintainer.reserve.mutex.Unlock()
	c.requireCall(incrementMethod, "key", 1)
	for range 12 {
		c.storeMiB(testTablet, "hot", false)
	}
	require.NoError(c.t, host.database.flushAndCompact(func() error { return nil }))
	node.onOperation.Store(new(func(operation errorfs.Op) error {
		if isSync(operation) && strings.HasSuffix(operation.Path, tableSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.storeValues(testTablet, 0, 2, false)
	// The table overlaps the memtable, so only the write-ahead log refers to it.
	require.NoError(c.t, host.database.Set([]byte("ingested"), []byte("old"), nil))
	table, err := createTableFile(host.database.fileSystem, testDirectory)
	require.NoError(c.t, err)
	require.NoError(c.t, errors.Join(table.Set([]byte("ingested"), []byte("new")), table.ingestInto(c.t.Context(), host.database.DB)))
	c.requireCall(incrementMethod, "key", 2)
	host.cancel()
	node.endpoint.Close()
	node.host, node.disk = nil, node.copyDisk()
	node.onOperation.Store(nil)
	return host.options
}

func TestHostStartsOnADiskThatItsLogHasFilled(t *testing.T) {
	skipDiskFillingTest(t)
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node, options := c.nodes[0], c.fillLogs()
	node.setFreeBytes(64 << 10)
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	node.onOperation.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRename {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, node.copyDisk())
		}
		return nil
	}))
	c.startNode(node)
	node.onOperation.Store(nil)
	c.requireCall(incrementMethod, "key", 3)
	require.Equal(t, "new", string((&pebbleSource{reader: node.host.database}).Get([]byte("ingested"))))
	c.requireCountAfterCrash(3)

	mutex.Lock()
	defer mutex.Unlock()
	for index, disk := range crashedDisks {
		count, err := c.readStoredCount(options, disk)
		require.NoError(t, err, "after a crash at operation %d", index)
		require.EqualValues(t, 2, count, "after a crash at operation %d", index)
	}
}

func TestStartWithoutSpaceAdvisesToKeepTheDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node := c.nodes[0]
	c.storeMiB(testTablet, "key", false)
	c.requireCall(incrementMethod, "key", 1)
	options := node.host.options
	c.crashNodes(node)
	node.capacityBytes.Store(1)
	_, err := c.readStoredCount(options, limitedFS{node.disk, node, node.disk})
	require.ErrorContains(t, err, "the directory is intact and must be kept: free or add")
	count, err := c.readStoredCount(options, node.copyDisk())
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
}
