package simulation

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const serverAddress = "server:1"

// testLink is a connection between two machines.
type testLink struct {
	world            *world
	client, server   *process
	dialed, accepted net.Conn
}

func runOnLink(t *testing.T, model MachineModel, test func(*testing.T, testLink)) {
	synctest.Test(t, func(t *testing.T) {
		link := testLink{world: newWorld(time.Millisecond, 50_000)}
		link.world.isCharging = true
		link.client = link.world.addMachine("client", model).newProcess()
		link.server = link.world.addMachine("server", model).newProcess()
		listener, err := link.server.Listen(serverAddress)
		require.NoError(t, err)
		link.dialed, err = link.client.DialContext(t.Context(), "tcp", serverAddress)
		require.NoError(t, err)
		link.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(t, link)
	})
}

// transferBytes checks that byteCount random bytes arrive intact, and returns how long that took.
func (link testLink) transferBytes(t *testing.T, byteCount int) time.Duration {
	sent, startTime := make([]byte, byteCount), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent) // It cannot fail.
	go func() {
		_, _ = link.dialed.Write(sent) // The reader finds a short write.
		_ = link.dialed.Close()
	}()
	received, err := io.ReadAll(link.accepted)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	return time.Since(startTime)
}

func TestLinkLimitsTransfer(t *testing.T) {
	runOnLink(t, MachineModel{CoreCount: 1, LinkBytesPerSecond: 10e6}, func(t *testing.T, link testLink) {
		require.InDelta(t, 1, link.transferBytes(t, 10e6).Seconds(), 0.02)
	})
}

func TestProcessorLimitsTransfer(t *testing.T) {
	runOnLink(t, MachineModel{
		CoreCount: 1, LinkBytesPerSecond: 1e9, PacketMicroseconds: 10_000,
	}, func(t *testing.T, link testLink) {
		// Each side handles 200 segments and 108 acknowledgements.
		require.GreaterOrEqual(t, link.transferBytes(t, 10e6).Seconds(), 3.0)
		link.world.runLocked(func() {
			require.InDelta(t, 200, link.client.counters.Traffic[0].PacketCount, 4)
			require.InDelta(t, 108, link.server.counters.Traffic[0].PacketCount, 4)
		})
	})
}

func TestShortCutDelaysTransfer(t *testing.T) {
	runOnLink(t, physicalMachine, func(t *testing.T, link testLink) {
		link.world.runLocked(func() { link.server.isCutOff = true })
		time.AfterFunc(2*time.Second, func() { link.world.runLocked(func() { link.server.isCutOff = false }) })
		// The retransmissions are at 0.2, 0.6, 1.4 and 3 seconds.
		require.InDelta(t, 3, link.transferBytes(t, 2e6).Seconds(), 0.1)
	})
}

func TestLongCutFailsConnectionsAndDials(t *testing.T) {
	runOnLink(t, physicalMachine, func(t *testing.T, link testLink) {
		link.world.runLocked(func() { link.server.isCutOff = true })
		_, err := link.dialed.Write(make([]byte, 2e6))
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
		_, err = link.client.DialContext(t.Context(), "tcp", serverAddress)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestPauseDelaysReads(t *testing.T) {
	runOnLink(t, physicalMachine, func(t *testing.T, link testLink) {
		link.world.runLocked(func() { link.server.setStopped(true) })
		time.AfterFunc(7*time.Second, func() { link.world.runLocked(func() { link.server.setStopped(false) }) })
		require.Equal(t, 7*time.Second, link.transferBytes(t, 1000))
	})
}

func TestKillClosesConnectionsAndRefusesDials(t *testing.T) {
	runOnLink(t, physicalMachine, func(t *testing.T, link testLink) {
		link.world.runLocked(link.server.killProcess)
		_, err := link.dialed.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = link.client.DialContext(t.Context(), "tcp", serverAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestHardDiskSeeksOnlyBetweenRuns(t *testing.T) {
	runOnLink(t, physicalMachine, func(t *testing.T, link testLink) {
		tested := &disk{machine: link.server.machine, model: hardDisk, random: rand.New(rand.NewPCG(1, 1))}
		startTime := time.Now()
		tested.transferExtents(false, extent{"sequential", 0, 150e6})
		require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.03)
		startTime = time.Now()
		for index := range int64(1000) {
			tested.transferExtents(false, extent{"random", index << 24, 4096})
		}
		require.InDelta(t, 12.3, time.Since(startTime).Seconds(), 0.5)
	})
}

func TestWriteBackLeavesTheOtherBytesToTheSync(t *testing.T) {
	const mebibyte = 1 << 20
	file := &cachedFile{dirtyExtents: []extent{{"shard", 0, 3 * mebibyte}, {"shard", 5 * mebibyte, mebibyte}}}
	middle := extent{"shard", mebibyte, mebibyte}
	require.Equal(t, []extent{middle}, file.takeDirtyExtentsWithin(middle))
	require.Equal(t, []extent{
		{"shard", 0, mebibyte}, {"shard", 2 * mebibyte, mebibyte}, {"shard", 5 * mebibyte, mebibyte},
	}, file.takeDirtyExtents())
}
