package shardclient_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/rpc"
	"restripe/internal/rpc/health"
	"restripe/internal/shard"
	"restripe/internal/storage"
	"restripe/internal/storage/shardclient"
	"restripe/internal/storage/storagetest"
)

// segmentFilter runs before a proxy forwards byteCount bytes of one connection. If it returns false, the proxy resets
// that connection.
type segmentFilter func(isAnswer bool, byteCount int) bool

func startFilteringProxy(t *testing.T, peer topology.Peer, newFilter func() segmentFilter) topology.Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	forwardBytes := func(destination, source net.Conn, filter segmentFilter, isAnswer bool) {
		defer destination.Close()
		defer source.Close()
		_ = source.(*net.TCPConn).SetLinger(0)
		buffer := make([]byte, 16<<10)
		for byteCount, err := source.Read(buffer); err == nil && filter(isAnswer, byteCount); byteCount, err = source.Read(buffer) {
			_, _ = destination.Write(buffer[:byteCount])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", peer.Address); err == nil {
				filter := newFilter()
				go forwardBytes(server, client, filter, false)
				go forwardBytes(client, server, filter, true)
			}
		}
	}()
	return topology.Peer{ID: peer.ID, Address: listener.Addr().String()}
}

// proxiedRow is a row of 12 MiB without its parity nodes, so that each read needs node 0, which is behind a proxy.
type proxiedRow struct {
	*storagetest.Volume
	row     storagetest.Row
	sources []storage.Location
}

func newProxiedRow(t *testing.T, newFilter func() segmentFilter) proxiedRow {
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, sources := volume.AppendFullRow(256), volume.LocateShards(volume.Shards, 12, 13, 14)
	sources[0].Peer = startFilteringProxy(t, sources[0].Peer, newFilter)
	return proxiedRow{volume, row, sources}
}

func (fixture proxiedRow) readFirstChunk() ([]shard.Buffer, error) {
	return fixture.Client.ReadData(
		fixture.Context,
		shardclient.DataRequest{
			Sources:   fixture.sources,
			Slots:     []int{0},
			UsedSlots: storagetest.DataSlots,
			Blocks:    fixture.row.Blocks,
		},
	)
}

func (fixture proxiedRow) requireFirstChunk() {
	chunks, err := fixture.readFirstChunk()
	require.NoError(fixture.T, err)
	require.Equal(fixture.T, fixture.row.Chunks[:1], chunks)
}

func TestCallsSucceedAfterRebootHasLeftHalfOpenConnections(t *testing.T) {
	t.Parallel()
	var bootCount, resetCount atomic.Int64
	fixture := newProxiedRow(t, func() segmentFilter {
		initialCount := bootCount.Load()
		return func(isAnswer bool, _ int) bool {
			isKnown := isAnswer || bootCount.Load() == initialCount
			if !isKnown {
				resetCount.Add(1)
			}
			return isKnown
		}
	})
	peer := fixture.sources[0].Peer
	rebootHost := func() {
		fixture.Gateway.Client.KeepSpareConnections(t.Context(), map[qos.Class][]topology.Peer{qos.ClassClient: {peer}}, 8)
		bootCount.Add(1)
	}
	rebootHost()
	fixture.requireFirstChunk()
	require.Positive(t, resetCount.Swap(0))
	rebootHost()
	require.NoError(
		t,
		fixture.Client.WriteShards(
			fixture.Context,
			peer,
			fixture.Shards[:1],
			shard.Ranges{fixture.row.Blocks},
			fixture.row.Chunks[:1],
		),
	)
	require.Positive(t, resetCount.Load())
}

func TestReadThatKeepsReceivingHasNoTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const chunkDuration = 17 * time.Second
	newProxiedRow(t, func() segmentFilter {
		return func(_ bool, byteCount int) bool {
			return clock.Sleep(t.Context(), chunkDuration*time.Duration(byteCount)>>20) == nil
		}
	}).requireFirstChunk()
}

// newStallFilter stops the answers of a connection after 256 KiB, if shouldStall then returns true.
func newStallFilter(t *testing.T, shouldStall func() bool) segmentFilter {
	answerBytes := 0
	return func(isAnswer bool, byteCount int) bool {
		if isAnswer {
			answerBytes += byteCount
			if answerBytes > 256<<10 && shouldStall() {
				<-t.Context().Done()
			}
		}
		return true
	}
}

func TestStarvedConnectionDoesNotExcludeNodeThatServesOtherReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var hasStalled atomic.Bool
	fixture := newProxiedRow(
		t,
		func() segmentFilter { return newStallFilter(t, func() bool { return !hasStalled.Swap(true) }) },
	)
	starvedResult := make(chan error, 1)
	go func() {
		_, err := fixture.readFirstChunk()
		starvedResult <- err
	}()
	require.Eventually(t, hasStalled.Load, time.Minute, time.Millisecond)
	fixture.requireFirstChunk()
	require.NoError(t, <-starvedResult)
}

func TestReadFailsIfRequiredNodeCompletesNoRead(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	_, err := newProxiedRow(
		t,
		func() segmentFilter { return newStallFilter(t, func() bool { return true }) },
	).readFirstChunk()
	require.ErrorIs(t, err, errkind.Unavailable)
}

const clientWriteTimeout = 8 * time.Second

func (fixture proxiedRow) writeFirstChunk() error {
	write := storage.NodeWrite{Shards: fixture.Shards[:1], Buffers: fixture.row.Chunks[:1]}
	return fixture.Client.WriteClientShards(
		fixture.Context,
		fixture.sources[0].Peer,
		write,
		fixture.row.Blocks,
		clientWriteTimeout,
	)
}

// newRequestStallFilter is newStallFilter for the requests of a connection.
func newRequestStallFilter(t *testing.T, shouldStall func() bool) segmentFilter {
	filter := newStallFilter(t, shouldStall)
	return func(isAnswer bool, byteCount int) bool { return filter(!isAnswer, byteCount) }
}

func TestWriteThatKeepsSendingHasNoTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const chunkDuration = 2 * clientWriteTimeout
	require.NoError(t, newProxiedRow(t, func() segmentFilter {
		return func(_ bool, byteCount int) bool {
			return clock.Sleep(t.Context(), chunkDuration*time.Duration(byteCount)>>20) == nil
		}
	}).writeFirstChunk())
}

func TestStarvedWriteIsRepeatedIfNodeCompletesOtherWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var hasStalled atomic.Bool
	fixture := newProxiedRow(
		t,
		func() segmentFilter { return newRequestStallFilter(t, func() bool { return !hasStalled.Swap(true) }) },
	)
	starvedResult := make(chan error, 1)
	go func() { starvedResult <- fixture.writeFirstChunk() }()
	require.Eventually(t, hasStalled.Load, time.Minute, time.Millisecond)
	require.NoError(t, fixture.writeFirstChunk())
	require.NoError(t, <-starvedResult)
}

func TestWriteFailsIfNodeCompletesNoWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	fixture := newProxiedRow(t, func() segmentFilter { return newRequestStallFilter(t, func() bool { return true }) })
	require.ErrorIs(t, fixture.writeFirstChunk(), rpc.ErrTransport)
}

// startReaders repeats request in readerCount goroutines until the test ends.
func startReaders(volume *storagetest.Volume, readerCount int, request shardclient.DataRequest) {
	var readers sync.WaitGroup
	volume.T.Cleanup(readers.Wait)
	for range readerCount {
		readers.Go(func() {
			for volume.Context.Err() == nil {
				if _, err := volume.Client.ReadData(
					volume.Context,
					request,
				); volume.Context.Err() == nil &&
					!assert.NoError(volume.T, err) {
					return
				}
			}
		})
	}
}

// newSharedLink returns a source of filters whose answers share bytesPerSecond.
func newSharedLink(ctx context.Context, bytesPerSecond rate.Limit) func() segmentFilter {
	link := rate.NewLimiter(bytesPerSecond, 16<<10)
	return func() segmentFilter {
		return func(isAnswer bool, byteCount int) bool { return !isAnswer || link.WaitN(ctx, byteCount) == nil }
	}
}

func TestStarvedConnectionDoesNotExcludeNodeWhileOtherPayloadsArriveSlowly(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	var hasStalled atomic.Bool
	fixture := newProxiedRow(
		t,
		func() segmentFilter { return newStallFilter(t, func() bool { return !hasStalled.Swap(true) }) },
	)
	slowSources := slices.Clone(fixture.sources[1:2])
	slowSources[0].Peer = startFilteringProxy(t, slowSources[0].Peer, newSharedLink(t.Context(), 100<<10))
	startReaders(
		fixture.Volume,
		1,
		shardclient.DataRequest{
			Sources:   slowSources,
			Slots:     []int{1},
			UsedSlots: storagetest.DataSlots,
			Blocks:    fixture.row.Blocks,
		},
	)
	fixture.requireFirstChunk()
}

// installProbeCounter returns the number of running health probes of the client class. It must precede the first call
// of client.
func installProbeCounter(client *rpc.Client) *atomic.Int64 {
	const pingMethod rpc.Method[struct{}, rpc.DiskStatus] = "rpc.Ping"
	var probeCount atomic.Int64
	client.Health.Close()
	client.Health = health.NewTable(func(ctx context.Context, peer topology.Peer) (health.Outcome, time.Duration) {
		if qos.GetClass(ctx) == qos.ClassClient {
			probeCount.Add(1)
			defer probeCount.Add(-1)
		}
		status, err := pingMethod.Call(ctx, client, peer, struct{}{})
		switch {
		case err == nil:
			return health.Answered, status.Delay
		case ctx.Err() != nil:
			return health.Cancelled, 0
		}
		return health.Failed, 0
	})
	return &probeCount
}

func TestSaturatedLinkLimitsConcurrentReads(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const readerCount, sampleCount = 20, 100
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	probeCount := installProbeCounter(volume.Gateway.Client)
	row, sources, newFilter := volume.AppendFullRow(
		32,
	), volume.LocateShards(
		volume.Shards[:storagetest.DataSlots],
	), newSharedLink(
		t.Context(),
		3<<20,
	)
	for index, source := range sources {
		sources[index].Peer = startFilteringProxy(t, source.Peer, newFilter)
	}
	startReaders(
		volume,
		readerCount,
		shardclient.DataRequest{
			Sources:   sources,
			Slots:     storagetest.ListIndexes(storagetest.DataSlots),
			UsedSlots: storagetest.DataSlots,
			Blocks:    row.Blocks,
		},
	)
	require.Eventually(t, func() bool {
		for range sampleCount {
			// The calls include the probes of late nodes, which overlap on a saturated link.
			callCount := volume.Gateway.Client.CountRunningCalls(qos.ClassClient)
			if volume.Client.CountRunningReads() > readerCount/3 ||
				callCount-probeCount.Load() > readerCount*storagetest.DataSlots/3 ||
				callCount > readerCount*storagetest.DataSlots/2 ||
				clock.Sleep(t.Context(), 30*time.Millisecond) != nil {
				return false
			}
		}
		return true
	}, time.Minute, 100*time.Millisecond)
}

func TestSmallReadsDoNotQueueBehindLargeReadsOnCongestedLink(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const readerCount = 8
	volume := storagetest.NewVolume(t, erasure.Nested, storagetest.WideProfile)
	row, sources := volume.AppendFullRow(256), volume.LocateShards(volume.Shards[:1])
	slowSources := slices.Clone(sources)
	// A read of 1 MiB takes 4 s at first, and later 64 s.
	var segmentDelay atomic.Int64
	segmentDelay.Store(int64(time.Second / 16))
	slowSources[0].Peer = startFilteringProxy(t, sources[0].Peer, func() segmentFilter {
		return func(_ bool, byteCount int) bool {
			return clock.Sleep(t.Context(), time.Duration(segmentDelay.Load()*int64(byteCount)>>14)) == nil
		}
	})
	largeRequest := shardclient.DataRequest{
		Sources:   slowSources,
		Slots:     []int{0},
		UsedSlots: storagetest.DataSlots,
		Blocks:    row.Blocks,
	}
	_, err := volume.Client.ReadData(volume.Context, largeRequest)
	require.NoError(t, err)
	segmentDelay.Store(int64(time.Second))
	startReaders(volume, readerCount, largeRequest)
	initialSlowCount := volume.Gateway.Client.CountSlowArrivals()
	require.Eventually(
		t,
		func() bool { return volume.Gateway.Client.CountSlowArrivals() > initialSlowCount },
		time.Minute,
		10*time.Millisecond,
	)

	ctx, cancel := context.WithTimeout(volume.Context, 30*time.Second)
	defer cancel()
	for _, blockCount := range []int64{1, 4, 16, 64} {
		_, err := volume.Client.ReadData(ctx, shardclient.DataRequest{
			Sources:   sources,
			Slots:     []int{0},
			UsedSlots: storagetest.DataSlots,
			Blocks:    shard.Range{Start: row.Blocks.Start, Count: blockCount},
		})
		require.NoError(t, err, "blockCount %d", blockCount)
	}
}
