package tablet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/tablet/pebblefs"
	"restripe/internal/tablet/routing"
	"restripe/internal/tablet/vfstest"
)

const (
	testTablet  ID = 7
	waitTimeout    = 30 * time.Second
)

const (
	// incrementMethod adds 1 to a key by read, modify and write, and returns the new count.
	incrementMethod Method[string, int64] = "increment"
	getCountMethod  Method[string, int64] = "getCount"
	// fillMethod sets a key to the result of newFill.
	fillMethod          Method[fillRequest, bool]     = "fill"
	hasFillMethod       Method[fillRequest, bool]     = "hasFill"
	changeMembersMethod Method[[]topology.Peer, bool] = "changeMembers"
)

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelError)
	os.Exit(m.Run())
}

func readCount(reader Reader, key string) (int64, error) {
	value, _, err := reader.Get([]byte(key))
	return DecodeCounter(value), err
}

func incrementCount(ctx context.Context, leader *Leader, id RequestID, key string) (int64, error) {
	return Update(ctx, leader, id, key, func(transaction *Transaction) (int64, error) {
		count, err := readCount(transaction, key)
		transaction.Add([]byte(key), 1)
		return count + 1, err
	})
}

func getCount(ctx context.Context, leader *Leader, _ RequestID, key string) (int64, error) {
	return View(ctx, leader, func(reader Reader) (int64, error) { return readCount(reader, key) })
}

type fillRequest struct {
	Key       string
	ByteCount int
}

func newFill(byteCount int) []byte {
	return bytes.Repeat([]byte("restripe"), byteCount/8+1)[:byteCount]
}

func registerTestMethods(host *Host) {
	incrementMethod.Handle(host, incrementCount)
	getCountMethod.Handle(host, getCount)
	fillMethod.Handle(host, func(ctx context.Context, leader *Leader, id RequestID, request fillRequest) (bool, error) {
		return Update(ctx, leader, id, "", func(transaction *Transaction) (bool, error) {
			transaction.Put([]byte(request.Key), newFill(request.ByteCount))
			return true, nil
		})
	})
	hasFillMethod.Handle(host, func(ctx context.Context, leader *Leader, _ RequestID, request fillRequest) (bool, error) {
		return View(ctx, leader, func(reader Reader) (bool, error) {
			value, _, err := reader.Get([]byte(request.Key))
			return bytes.Equal(value, newFill(request.ByteCount)), err
		})
	})
	changeMembersMethod.Handle(
		host,
		func(ctx context.Context, leader *Leader, _ RequestID, desired []topology.Peer) (bool, error) {
			return true, leader.ChangeMembers(ctx, desired)
		},
	)
}

// requireTrue calls method through the router, which follows the leader if it moves.
func requireTrue[Request any](c *testCluster, method Method[Request, bool], request Request) {
	c.t.Helper()
	isTrue, err := method.Call(c.t.Context(), c.router, testTablet, request)
	require.NoError(c.t, err)
	require.True(c.t, isTrue)
}

type testNode struct {
	peer     topology.Peer
	disk     *vfs.MemFS
	endpoint *rpctest.Endpoint
	// host is nil while the node is stopped.
	host *Host
	// onOperation, if set, runs before each file system operation and can fail it.
	onOperation atomic.Pointer[func(errorfs.Op) error]
	// capacityBytes, unless 0, limits the size of the files; see limitedFS.
	capacityBytes atomic.Int64
	// hasFilled is set once a write has exceeded capacityBytes.
	hasFilled atomic.Bool
}

// testCluster runs real hosts over loopback, on file systems that lose unsynced data in a crash.
type testCluster struct {
	t           testing.TB
	credentials *rpc.Credentials
	options     HostOptions
	client      *rpc.Client
	router      *routing.Router
	nodes       []*testNode
	peers       []topology.Peer
}

// newLoopbackAddress avoids 127.0.0.1, where another socket could take the port of a stopped node.
func newLoopbackAddress() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// startCluster starts nodeCount hosts, and creates testTablet on the first memberCount of them.
func startCluster(t testing.TB, nodeCount, memberCount int, options HostOptions) *testCluster {
	c := &testCluster{t: t, credentials: rpctest.NewCredentials(t), options: options}
	c.client = rpc.NewClient(c.credentials, &rpc.Meter{})
	t.Cleanup(c.client.Close)
	for i := range nodeCount {
		node := &testNode{
			peer: topology.Peer{ID: topology.NodeID(i + 1), Address: newLoopbackAddress()},
			disk: vfs.NewCrashableMem(),
		}
		c.startNode(node)
		c.nodes, c.peers = append(c.nodes, node), append(c.peers, node.peer)
	}
	c.router = routing.NewRouter(c.client, c.listCandidates)
	require.NoError(
		t,
		BootstrapInEpoch(
			t.Context(), c.client, testTablet, c.peers[:memberCount], (&Host{options: options}).getRestoreEpoch(),
		),
	)
	return c
}

func (c *testCluster) startNode(node *testNode) {
	node.endpoint = rpctest.StartEndpoint(c.t, c.credentials, node.peer)
	node.peer = node.endpoint.Peer
	c.startHost(node)
}

func (c *testCluster) startHost(node *testNode) {
	options := c.options
	options.Self, options.Server, options.Client = node.peer, node.endpoint.Server, node.endpoint.Client
	options.Directory = "metadata"
	options.FileSystem = errorfs.Wrap(
		vfstest.CloneSafeFS{MemFS: node.disk},
		errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if onOperation := node.onOperation.Load(); onOperation != nil {
				return (*onOperation)(operation)
			}
			return nil
		}),
	)
	options.FileSystem = limitedFS{options.FileSystem, node, node.disk}
	if c.options.FileSystem != nil {
		options.FileSystem, options.Directory = c.options.FileSystem, c.t.TempDir()
	}
	host, err := OpenHost(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = host.Close() })
	registerTestMethods(host)
	node.host = host
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func (node *testNode) interceptSyncs(onSync func() error) {
	node.onOperation.Store(new(func(operation errorfs.Op) error {
		if isSync(operation) {
			return onSync()
		}
		return nil
	}))
}

func (node *testNode) copyDisk() *vfs.MemFS {
	return vfstest.CrashClone(node.disk, vfs.CrashCloneCfg{})
}

// crashNodes cuts the nodes off, and then keeps only what they had synced.
func (c *testCluster) crashNodes(nodes ...*testNode) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			node.host.cancel()
			node.endpoint.Close()
			disk := node.copyDisk()
			_ = node.host.Close()
			node.host, node.disk = nil, disk
		})
	}
	group.Wait()
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, 5*time.Millisecond, description)
}

// findLeader returns the leader with the highest term, or nil.
func (c *testCluster) findLeader() (leaderNode *testNode, leader *Leader) {
	var highestTerm uint64
	for _, node := range c.nodes {
		if node.host == nil {
			continue
		}
		if candidate := node.host.GetLeader(testTablet); candidate != nil {
			if term := candidate.driver.status.Load().Term; term > highestTerm {
				leaderNode, leader, highestTerm = node, candidate, term
			}
		}
	}
	return leaderNode, leader
}

// waitForLeader returns a leader that, unless it is the only member, can be deposed at any time.
func (c *testCluster) waitForLeader() (node *testNode, leader *Leader) {
	waitUntil(c.t, "a leader is elected", func() bool {
		node, leader = c.findLeader()
		return leader != nil
	})
	return node, leader
}

// waitForCurrentMembers returns the leader's node and the other nodes.
func (c *testCluster) waitForCurrentMembers() (leaderNode *testNode, others []*testNode) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		var leader *Leader
		leaderNode, leader = c.findLeader()
		require.NotNil(t, leader, "no leader is elected")
		term := leader.driver.status.Load().Term
		for _, member := range leader.ListMembers() {
			d := c.nodes[member.Peer.ID-1].host.getDriver(testTablet)
			require.NotNil(t, d, "member %v has no replica", member.Peer)
			status := d.status.Load()
			assert.True(t, member.IsCurrent && status.IsRecovered, "member %+v of term %d has status %+v", member, term, status)
		}
	}, waitTimeout, 5*time.Millisecond, "all members are current")
	return leaderNode, slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leaderNode })
}

func (c *testCluster) requireCall(method Method[string, int64], key string, expected int64) {
	c.t.Helper()
	count, err := method.Call(c.t.Context(), c.router, testTablet, key)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, count)
}

func (c *testCluster) incrementRange(key string, first, last int64) {
	c.t.Helper()
	for count := first; count <= last; count++ {
		c.requireCall(incrementMethod, key, count)
	}
}

func (c *testCluster) listCandidates(ID) []topology.Peer { return c.peers }

// newInformedRouter returns a router that knows the leader and the members, and has neither a time nor a round trip.
func (c *testCluster) newInformedRouter() *routing.Router {
	router, errFound := routing.NewRouter(c.client, c.listCandidates), errors.New("the leader has been found")
	_, err := getCountMethod.Call(
		routing.WithAttemptCheck(c.t.Context(), func() error { return errFound }), router, testTablet, "",
	)
	assert.ErrorIs(c.t, err, errFound)
	return router
}

// These name the files of Pebble.
const (
	logSuffix      = ".log"
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
)

// newTestFileSystem has no reserve.
func newTestFileSystem(t *testing.T, base vfs.FS, fail func(error)) *pebblefs.RetryingFS {
	return pebblefs.NewRetryingFS(t.Context(), base, fail, func() bool { return false })
}
