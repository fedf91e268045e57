package tablet

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/topology"
)

func TestTabletGrowsOnlyIfItCanLoseTheVotersThatAreLowOnSpace(t *testing.T) {
	// Each letter is a member: a voter that is usable (u), low on space (l) or down (d), or a learner that is low (x).
	for states, expected := range map[string]errkind.Kind{
		"u": "", "l": errkind.NoSpace, "uul": errkind.NoSpace, "uuuul": "", "uuuxxx": "",
		"uuuuuull": "", "uuuuulll": errkind.NoSpace, "llllllll": errkind.NoSpace,
		"uuuuuddd": "", "uuuuuddl": "", "uuuudddl": errkind.Unavailable,
	} {
		var members []Member
		for index, state := range states {
			members = append(
				members,
				Member{Peer: topology.Peer{ID: topology.NodeID(index)}, IsVoter: state != 'x', IsCurrent: state != 'd'},
			)
		}
		err := CheckVoterSpace(members, func(id topology.NodeID) bool { return states[id] == 'l' || states[id] == 'x' })
		require.Equal(t, expected, errkind.GetKind(err), "members %s: %v", states, err)
	}
}

func TestMinAvailableBytes(t *testing.T) {
	require.EqualValues(t, 15e9, getMinAvailableBytes(1e12, 0), "a disk that is full of shards has 2% available")
	require.EqualValues(t, 3e9, getMinAvailableBytes(1e12, 4e9))
	require.EqualValues(t, 128<<20, getMinAvailableBytes(1<<30, 0))
	require.EqualValues(t, 16<<20, getMinAvailableBytes(64<<20, 0))
}

// lowFS reports a disk of 1 GiB on which the tables may use capacityBytes before it is low on space.
type lowFS struct {
	vfs.FS
	capacityBytes int64
}

func (disk lowFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	availableBytes := minWorkingBytes + disk.capacityBytes
	names, err := disk.List(directory)
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(directory, name)); err == nil && strings.HasSuffix(name, tableSuffix) {
			availableBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: uint64(availableBytes)}, err
}

// growMethod stores 64 KiB of random bytes under a key, if the tablet has space.
const growMethod Method[string, bool] = "grow"

func (c *testCluster) registerGrowMethod() {
	for _, node := range c.nodes {
		growMethod.Handle(node.host, func(ctx context.Context, leader *Leader, id RequestID, key string) (bool, error) {
			return Update(ctx, leader, id, "", func(transaction *Transaction) (bool, error) {
				transaction.Put([]byte(key), newRandomValue())
				return true, transaction.CheckSpace()
			})
		})
	}
}

func (c *testCluster) waitForGrowResult(expected errkind.Kind) {
	waitUntil(c.t, fmt.Sprintf("a write has error kind %q", expected), func() bool {
		_, err := growMethod.Call(c.t.Context(), c.router, testTablet, "key")
		return errkind.GetKind(err) == expected
	})
}

func TestLeaderLearnsWhichFollowersAreLowOnSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, HostOptions{})
	c.registerGrowMethod()
	leaderNode, _ := c.waitForLeader()
	followers := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leaderNode })
	followers[0].host.space.isLow.Store(true)
	waitUntil(
		t, "the leader has the report", func() bool { return leaderNode.host.space.isLowOnSpace(followers[0].peer.ID) },
	)
	c.waitForGrowResult("")

	followers[1].host.space.isLow.Store(true)
	c.waitForGrowResult(errkind.NoSpace)
	// A refusal adds no entry to the log. Releases of earlier outcomes may.
	status := &leaderNode.host.getDriver(testTablet).status
	initialIndex := status.Load().Applied
	for range 50 {
		c.waitForGrowResult(errkind.NoSpace)
	}
	require.Less(t, status.Load().Applied, initialIndex+25)

	followers[1].host.space.isLow.Store(false)
	c.waitForGrowResult("")
}

func TestDeletionOfAFewKeysEndsAShortageOfSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{Retention: time.Second, FileSystem: lowFS{vfs.NewMem(), 7 << 20}})
	c.registerGrowMethod()
	_, leader := c.waitForLeader()
	host := leader.driver.host
	updateKeys := func(count int, update func(*Transaction, []byte)) {
		for index := range count {
			_, err := Update(t.Context(), leader, RequestID{}, "", func(transaction *Transaction) (bool, error) {
				update(transaction, []byte{byte(index)})
				return true, nil
			})
			require.NoError(t, err)
		}
	}
	updateKeys(128, func(transaction *Transaction, key []byte) { transaction.Put(key, newRandomValue()) })
	waitUntil(t, "the log is truncated", func() bool { return leader.driver.status.Load().LogBytes == 0 })
	require.NoError(t, host.database.Flush())
	waitUntil(t, "the host is low on space", host.space.isLow.Load)
	c.waitForGrowResult(errkind.NoSpace)
	updateKeys(32, (*Transaction).Delete)
	c.waitForGrowResult("")
}

func TestSpaceIsAmpleOnlyWithTwiceTheSizeOfTheReplicasFree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, HostOptions{Retention: time.Second, FileSystem: lowFS{vfs.NewMem(), 7 << 20}})
	_, leader := c.waitForLeader()
	host := leader.driver.host
	waitUntil(t, "the empty host has ample space", func() bool { return host.CheckDisk().Space == SpaceAmple })
	require.InDelta(t, 7<<20, host.CheckDisk().CapacityBytes, 1<<20)
	for index := range 64 {
		_, err := Update(t.Context(), leader, RequestID{}, "", func(transaction *Transaction) (bool, error) {
			transaction.Put([]byte{byte(index)}, make([]byte, 64<<10))
			return true, nil
		})
		require.NoError(t, err)
	}
	waitUntil(t, "4 MiB of replicas end the ample space", func() bool {
		state := host.CheckDisk()
		return state.Space == SpaceSufficient && state.ReplicaBytes >= 4<<20
	})
}

func newRandomValue() []byte {
	value := make([]byte, 64<<10)
	_, _ = rand.Read(value)
	return value
}

// fixedUsageFS reports usage whatever it stores.
type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (disk fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return disk.usage, nil }

func TestCapacityOfASmallDiskExcludesTheWriteAheadLogs(t *testing.T) {
	t.Parallel()
	for usage, expectedBytes := range map[vfs.DiskUsage]int64{
		{TotalBytes: 100 << 20, AvailBytes: 90 << 20}:  1,
		{TotalBytes: 200 << 20, AvailBytes: 190 << 20}: 62 << 20,
	} {
		c := startCluster(t, 1, 1, HostOptions{FileSystem: fixedUsageFS{vfs.NewMem(), usage}})
		host := c.nodes[0].host
		waitUntil(t, "the host reports a capacity", func() bool { return host.CheckDisk().CapacityBytes > 0 })
		require.InDelta(t, expectedBytes, host.CheckDisk().CapacityBytes, 1<<20, "disk usage %+v", usage)
	}
}

func TestNewLeaderAwaitsSlowVotersBeforeItRefusesGrowth(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var firstMembers atomic.Pointer[[]Member]
	c := startCluster(
		t, 5, 5,
		HostOptions{OnLeadership: func(_ context.Context, leader *Leader) { firstMembers.Store(new(leader.ListMembers())) }},
	)
	_, followers := c.waitForCurrentMembers()
	isResumed := make(chan struct{})
	defer close(isResumed)
	for _, node := range followers[2:] {
		node.interceptSyncs(func() error {
			<-isResumed
			return nil
		})
	}
	firstMembers.Store(nil)
	waitUntil(t, "another voter leads", func() bool {
		if node, leader := c.findLeader(); leader != nil && firstMembers.Load() == nil {
			_ = leader.TransferLeadership(
				t.Context(),
				followers[slices.IndexFunc(followers, func(other *testNode) bool { return other != node })].peer.ID,
			)
		}
		return firstMembers.Load() != nil
	})
	isLow := func(id topology.NodeID) bool { return id == followers[1].peer.ID }
	require.NoError(t, CheckVoterSpace(*firstMembers.Load(), isLow))
	waitUntil(t, "the leader refuses growth, since its quorum still needs the low voter", func() bool {
		_, leader := c.findLeader()
		return leader != nil && CheckVoterSpace(leader.ListMembers(), isLow) != nil
	})
}

// strictRemoveFS fails to remove a missing file, unlike the errorfs.FS that it wraps.
type strictRemoveFS struct{ vfs.FS }

func (disk strictRemoveFS) Remove(name string) error { return disk.Unwrap().Remove(name) }

func TestDiskThatRefusesWritesBesideFreeBytesCountsAsFull(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EDQUOT, syscall.ENOSPC} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if needsSpace(operation) {
					return errno
				}
				return nil
			})}
			disk := fixedUsageFS{vfs.NewMem(), vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}}
			c := startCluster(t, 1, 1, HostOptions{FileSystem: strictRemoveFS{errorfs.Wrap(disk, injector)}})
			c.requireCall(incrementMethod, "key", 1)
			host := c.nodes[0].host

			injector.On()
			defer injector.Off()
			host.syncer.requestSync(func() {})
			waitUntil(t, "the disk is full", func() bool { return host.CheckDisk().Space == SpaceFull })
			require.ErrorIs(t, host.CheckDisk().Refusal, errno)

			injector.Off()
			waitUntil(t, "the disk has space", func() bool { return !host.CheckDisk().Space.IsLow() })
			require.NoError(t, host.CheckDisk().Refusal)
			c.requireCall(incrementMethod, "key", 2)
		})
	}
}
