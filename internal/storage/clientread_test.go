package storage_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/base/errkind"
	"restripe/internal/base/qos"
	"restripe/internal/base/topology"
	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

// segmentFilter runs before a proxy forwards byteCount bytes of one connection. If it returns false, the proxy resets that connection.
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
	*testVolume
	row     testRow
	sources []storage.Location
}

func newProxiedRow(t *testing.T, newFilter func() segmentFilter) proxiedRow {
	volume := newVolume(t, erasure.Nested, wideProfile)
	row, sources := volume.appendFullRow(256), volume.locateShards(volume.shards, 12, 13, 14)
	sources[0].Peer = startFilteringProxy(t, sources[0].Peer, newFilter)
	return proxiedRow{volume, row, sources}
}

func (fixture proxiedRow) readFirstChunk() ([]shard.Buffer, error) {
	return fixture.client.ReadData(fixture.ctx, storage.DataRequest{Sources: fixture.sources, Slots: []int{0}, UsedSlots: dataSlots, Blocks: fixture.row.blocks})
}

func (fixture proxiedRow) requireFirstChunk() {
	chunks, err := fixture.readFirstChunk()
	require.NoError(fixture.t, err)
	require.Equal(fixture.t, fixture.row.chunks[:1], chunks)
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
		fixture.gateway.Client.KeepSpareConnections(t.Context(), map[qos.Class][]topology.Peer{qos.ClassClient: {peer}}, 8)
		bootCount.Add(1)
	}
	rebootHost()
	fixture.requireFirstChunk()
	require.Positive(t, resetCount.Swap(0))
	rebootHost()
	require.NoError(t, fixture.client.WriteShards(fixture.ctx, peer, fixture.shards[:1], shard.Ranges{fixture.row.blocks}, fixture.row.chunks[:1]))
	require.Positive(t, resetCount.Load())
}

func TestReadThatKeepsReceivingHasNoTimeout(t *testing.T) {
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
	t.Parallel()
	var hasStalled atomic.Bool
	fixture := newProxiedRow(t, func() segmentFilter { return newStallFilter(t, func() bool { return !hasStalled.Swap(true) }) })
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
	t.Parallel()
	_, err := newProxiedRow(t, func() segmentFilter { return newStallFilter(t, func() bool { return true }) }).readFirstChunk()
	require.ErrorIs(t, err, errkind.Unavailable)
}
