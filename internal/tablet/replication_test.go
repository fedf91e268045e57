package tablet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/base/wakeup"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/kv"
	"restripe/internal/tablet/replica"
	"restripe/internal/tablet/transport"
	"restripe/internal/tablet/wire"
)

func countKeys(node *testNode, prefix kv.Prefix) (count int) {
	(&pebbleSource{reader: node.host.database}).Scan(prefix, prefix.GetEnd(), func(_, _ []byte) bool {
		count++
		return true
	})
	return count
}

// requireSoleCopy removes every other member, so that node alone answers for key.
func (c *testCluster) requireSoleCopy(node *testNode, key string, expected int64) {
	requireTrue(c, changeMembersMethod, []topology.Peer{node.peer})
	waitUntil(c.t, "the last member leads", func() bool { return node.host.GetLeader(testTablet) != nil })
	c.requireCall(getCountMethod, key, expected)
}

func TestWritesSurviveThreeLeaderCrashes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7, 7, HostOptions{})
	c.waitForCurrentMembers()
	c.incrementRange("key", 1, 10)
	for i := range int64(3) {
		node, _ := c.waitForLeader()
		c.crashNodes(node)
		c.requireCall(incrementMethod, "key", 11+i)
	}
	c.requireCall(getCountMethod, "key", 13)
}

func TestColdStartOfFiveAfterPowerLoss(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 8, 8, HostOptions{})
	c.waitForCurrentMembers()
	c.incrementRange("key", 1, 20)
	c.crashNodes(c.nodes...)
	for _, node := range c.nodes[3:] {
		c.startNode(node)
	}
	c.declareLost(c.nodes[3:], c.nodes[:3])
	c.waitForLeader()
	c.requireCall(incrementMethod, "key", 21)
}

func TestOldAndEmptyDisksAreHealed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 5, 5, HostOptions{})
	_, followers := c.waitForCurrentMembers()
	c.incrementRange("key", 1, 5)
	backup := followers[0].copyDisk()
	c.incrementRange("key", 6, 10)
	c.crashNodes(followers[:2]...)
	followers[0].disk, followers[1].disk = backup, vfs.NewCrashableMem()
	c.startNode(followers[0])
	c.startNode(followers[1])
	c.waitForCurrentMembers()
	requireTrue(c, changeMembersMethod, []topology.Peer{followers[0].peer, followers[1].peer})
	c.requireCall(incrementMethod, "key", 11)
}

const largeValueBytes = 1 << 20

func TestSnapshotCatchUpAfterTruncation(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{MaxLogEntries: 2})
	leaderNode, followers := c.waitForCurrentMembers()
	c.requireCall(incrementMethod, "key", 1)
	c.crashNodes(followers[0])
	for i := range 3 {
		requireTrue(c, fillMethod, fillRequest{Key: fmt.Sprint("large", i), ByteCount: largeValueBytes})
	}
	c.incrementRange("key", 2, 50)
	logPrefix := getTabletPrefix(testTablet).AppendTag('l')
	waitUntil(
		t, "the log is truncated",
		func() bool { return max(countKeys(leaderNode, logPrefix), countKeys(followers[1], logPrefix)) < 10 },
	)
	c.startNode(followers[0])
	c.waitForCurrentMembers()
	c.crashNodes(followers[0])
	c.startNode(followers[0])
	c.requireSoleCopy(followers[0], "key", 50)
	requireTrue(c, hasFillMethod, fillRequest{Key: "large2", ByteCount: largeValueBytes})
}

// A poll, as from another member's recovery, ends the leader's term during the snapshot.
func TestSnapshotThatOutlastsHeartbeatsIsInstalled(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	for i := range 6 {
		requireTrue(c, fillMethod, fillRequest{Key: fmt.Sprint("large", i), ByteCount: largeValueBytes})
	}
	// The host registers with an unused server, so that endpoint can delay its snapshots.
	endpoint := rpctest.StartEndpoint(t, c.credentials, topology.Peer{ID: 2})
	host, err := OpenHost(HostOptions{
		Directory:  "metadata",
		FileSystem: vfs.NewMem(),
		Self:       endpoint.Peer,
		Server:     rpc.NewServer(2, c.credentials, endpoint.Meter),
		Client:     endpoint.Client,
	})
	require.NoError(t, err)
	defer host.Close()
	host.transport.Register(endpoint.Server)
	var firstSnapshot sync.Once
	snapshotMethod.HandleStream(
		endpoint.Server,
		func(ctx context.Context, request snapshotRequest, payload io.Reader, respond rpc.Responder[struct{}]) error {
			firstSnapshot.Do(func() {
				poll := replica.Message{Poll: &replica.Poll{MinTerm: request.Header.LeaderTerm + 1}}
				host.transport.SendMessage(testTablet, replica.Envelope{To: request.From, Message: poll})
			})
			var parts []io.Reader
			for range 6 {
				parts = append(parts, io.LimitReader(payload, largeValueBytes), delayedEOF{400 * time.Millisecond})
			}
			return host.receiveSnapshot(ctx, request, io.MultiReader(append(parts, payload)...), respond)
		},
	)
	_, leader := c.waitForLeader()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, leader.ChangeMembers(ctx, append(c.peers, endpoint.Peer)))
}

type delayedEOF struct{ delay time.Duration }

func (reader delayedEOF) Read([]byte) (int, error) {
	time.Sleep(reader.delay)
	return 0, io.EOF
}

func TestInterruptedSnapshotLeavesNoData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	c.requireCall(incrementMethod, "key", 1)
	node := c.nodes[0]
	// The tablet's own data is generation 0.
	countStagedKeys := func() (count int) {
		source, prefix := &pebbleSource{reader: node.host.database}, getTabletPrefix(testTablet)
		source.Scan(replica.GetDataPrefix(prefix, 1), prefix.AppendTag('d'+1), func(_, _ []byte) bool {
			count++
			return true
		})
		return count
	}

	var stream bytes.Buffer
	// The first record fills a table that is ingested, and the second starts one that is not.
	for _, field := range [][]byte{[]byte("uk"), make([]byte, snapshotTableBytes), []byte("ul"), {1}} {
		stream.Write(wire.AppendFrame(nil, field))
	}
	request := snapshotRequest{Format: wire.Format, Tablet: testTablet}
	_, err := snapshotMethod.CallStream(t.Context(), c.client, node.peer, request, &stream, nil)
	require.ErrorContains(t, err, "read the length of a frame")
	require.Zero(t, countStagedKeys())
	names, err := node.host.database.fileSystem.List(node.host.options.Directory)
	require.NoError(t, err)
	require.NotContains(t, strings.Join(names, " "), "temporary")

	// The same data, left by a crash.
	require.NoError(t, node.host.writeStore(func(store kv.Store) {
		store.Set(replica.GetDataPrefix(getTabletPrefix(testTablet), 99).AppendTag('u'), []byte("staged"))
	}))
	c.requireCall(incrementMethod, "key", 2)
	require.Equal(t, 1, countStagedKeys())
	c.crashNodes(node)
	c.startNode(node)
	c.requireCall(getCountMethod, "key", 2)
	require.Zero(t, countStagedKeys())
}

func TestStalledSnapshotSenderBlocksNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node, _ := c.waitForLeader()
	request := snapshotRequest{Format: wire.Format, Tablet: testTablet}
	stalledReader, stalledWriter := io.Pipe()
	stalledResult := make(chan error)
	go func() {
		_, err := snapshotMethod.CallStream(t.Context(), c.client, node.peer, request, stalledReader, nil)
		stalledResult <- err
	}()
	waitUntil(
		t, "the first transfer starts",
		func() bool { return node.host.getDriver(testTablet).snapshotCount.Load() == 1 },
	)
	_, err := snapshotMethod.CallStream(t.Context(), c.client, node.peer, request, bytes.NewReader([]byte{0}), nil)
	require.NoError(t, err)
	_, err = stalledWriter.Write([]byte{0})
	require.NoError(t, errors.Join(err, stalledWriter.Close()))
	require.ErrorContains(t, <-stalledResult, "superseded")
}

func TestReplacingAllMembers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 6, 3, HostOptions{})
	c.waitForCurrentMembers()
	c.incrementRange("key", 1, 5)
	requireTrue(c, changeMembersMethod, c.peers[3:])
	c.incrementRange("key", 6, 10)
	for _, node := range c.nodes[:3] {
		waitUntil(t, "the removed replica is deleted", func() bool { return len(node.host.ListTablets()) == 0 })
		require.Equal(t, 1, countKeys(node, getTabletPrefix(testTablet)), "only the tombstone remains")
	}
	require.NoError(t, Bootstrap(t.Context(), c.client, testTablet, c.peers[:3]))
	for _, node := range c.nodes[:3] {
		if d := node.host.getDriver(testTablet); d != nil {
			require.Zero(t, d.status.Load().Applied, "a late bootstrap creates no second tablet")
		}
	}
	c.requireCall(getCountMethod, "key", 10)
}

func TestCancelledChangeLeavesALearnerThatTheNextOneDrops(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 2, 1, HostOptions{})
	c.crashNodes(c.nodes[1])
	_, leader := c.waitForLeader()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- leader.ChangeMembers(ctx, c.peers) }()
	waitUntil(
		t, "the dead node is a learner",
		func() bool { return slices.Contains(leader.ListMembers(), Member{Peer: c.peers[1]}) },
	)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.NoError(t, leader.ChangeMembers(t.Context(), c.peers[:1]))
	require.Len(t, leader.ListMembers(), 1)
}

func TestLateMemberCatchesUpWithoutBootstrap(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 12, 1, HostOptions{})
	c.crashNodes(c.nodes[9:]...)
	require.NoError(t, Bootstrap(t.Context(), c.client, 8, c.peers))
	waitUntil(t, "the tablet has a leader", func() bool {
		return slices.ContainsFunc(c.nodes[:9], func(node *testNode) bool { return node.host.GetLeader(8) != nil })
	})
	c.startNode(c.nodes[9])
	waitUntil(t, "the late member recovers", func() bool {
		d := c.nodes[9].host.getDriver(8)
		return d != nil && d.status.Load().IsRecovered
	})
}

func TestWritesGoOnWhileTheLeadersDiskIsStalled(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 3, 3, HostOptions{})
	leaderNode, _ := c.waitForCurrentMembers()
	leaderNode.interceptSyncs(func() error {
		<-t.Context().Done()
		return nil
	})
	c.incrementRange("key", 1, 5)
	// A flush closes the write-ahead log, which blocks all writers until the sync returns.
	leaderNode.host.startTask(func() { _, _ = leaderNode.host.database.AsyncFlush() })
	c.incrementRange("key", 6, 50)
}

func TestLeaderThatIsBlockedOnItsDiskSendsKeepAlives(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node, leader := c.waitForLeader()
	// The learner never answers, so the sole voter stays the leader, and awake.
	learner := rpctest.StartEndpoint(t, c.credentials, topology.Peer{ID: 2})
	var hasKeepAlive atomic.Bool
	transport.NewEndpoint(t.Context(), transport.Options{
		GetRestoreEpoch: func() uint32 { return 0 }, ListMemberAddresses: func(topology.NodeID) []string { return nil },
		OnSpaceReport: func(topology.NodeID, bool) {}, OnBrokenStream: func(topology.Peer) {},
		Deliver: func(_ topology.Peer, _ ID, message replica.Message) error {
			hasKeepAlive.CompareAndSwap(false, message.KeepAliveTerm != 0)
			return nil
		},
	}).Register(learner.Server)
	go func() { _ = leader.ChangeMembers(t.Context(), []topology.Peer{node.peer, learner.Peer}) }()
	waitUntil(t, "node 2 is a learner", func() bool { return len(leader.ListMembers()) == 2 })
	isClosingLog := wakeup.NewSignal()
	node.interceptSyncs(func() error {
		isClosingLog.NotifyReceiver()
		<-t.Context().Done()
		return nil
	})
	node.host.startTask(func() { _, _ = node.host.database.AsyncFlush() })
	<-isClosingLog
	go func() { _, _ = incrementCount(t.Context(), leader, RequestID{}, "key") }()
	waitUntil(t, "a keep-alive arrives", hasKeepAlive.Load)
}

func TestSyncErrorStopsTheHost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{})
	node, leader := c.waitForLeader()
	node.interceptSyncs(func() error { return errors.New("injected I/O error") })
	_, err := incrementCount(t.Context(), leader, RequestID{}, "key")
	require.ErrorIs(t, err, ErrLeadershipLost)
	require.ErrorContains(t, <-node.host.Failed(), "injected I/O error")
	_, err = getCount(t.Context(), leader, RequestID{}, "key")
	require.ErrorIs(t, err, ErrLeadershipLost)
}

// countKeepAlives ticks a blocked driver of node 1, and returns the keep-alives queued for nodes 2 and 3.
func countKeepAlives(t *testing.T, leaderID topology.NodeID) (counts []int) {
	peers := []topology.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
	d := &driver{host: &Host{options: HostOptions{Self: peers[0]}}, tickSignal: wakeup.NewSignal()}
	d.status.Store(&replica.Status{Term: 5, Leader: peers[leaderID-1], Peers: peers})
	counts = make([]int, 2)
	d.sendMessage = func(envelope replica.Envelope) {
		require.Equal(t, replica.Message{KeepAliveTerm: 5}, envelope.Message)
		counts[envelope.To.ID-2]++
	}
	for range 2 * maxFollowerKeepAliveTicks {
		d.requestTick()
	}
	return counts
}

func TestBlockedDriverSendsKeepAlivesForALimitedTime(t *testing.T) {
	require.Equal(t, []int{maxLeaderKeepAliveTicks, maxLeaderKeepAliveTicks}, countKeepAlives(t, 1))
	require.Equal(t, []int{maxFollowerKeepAliveTicks, 0}, countKeepAlives(t, 2))
}
