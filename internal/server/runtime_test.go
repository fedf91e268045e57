package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHeadroomFollowsAllocationRateAndLiveHeap(t *testing.T) {
	require.EqualValues(t, minHeadroomBytes, computeHeadroom(3<<20, 3<<20, maxHeadroomBytes, 2*time.Minute), "idle")
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(54<<20, 3<<20, 5<<20, 1500*time.Millisecond),
		"starved gateway with a backlog")
	require.EqualValues(t, 16<<20, computeHeadroom(8<<20, 3<<20, 4<<20, 250*time.Millisecond), "steady load")
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(8<<20, 3<<20, 4<<20, 0), "burst")
	require.EqualValues(t, 80<<20, computeHeadroom(800<<20, 3<<20, 4<<20, 0), "large heap")
}

func TestHeadroomGrowsWithTheCostOfACollection(t *testing.T) {
	const liveBytes, previousBytes = 146 << 20, 32 << 20
	require.EqualValues(t, maxHeadroomBytes, computeHeadroom(liveBytes, 10<<20, previousBytes, time.Second),
		"mostly buffers")
	require.EqualValues(t, 5*previousBytes, computeHeadroom(liveBytes, 60<<20, previousBytes, time.Second),
		"8,000 connections")
	require.EqualValues(t, 5*maxHeadroomBytes, computeHeadroom(1<<30, 1<<30, previousBytes, 0), "upper limit")
}

func TestOnlyAThreadWithoutGoroutinesGetsTheLongTimerSlack(t *testing.T) {
	// Locked goroutines occupy a thread each, so they reach the threads that the scheduler uses.
	var started, finished sync.WaitGroup
	release := make(chan struct{})
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	slacks := make([]int, threadCount)
	for index := range slacks {
		started.Add(1)
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			<-release
			slacks[index], _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		})
	}
	started.Wait()
	err := applyTimerSlacks()
	close(release)
	finished.Wait()
	if errors.Is(err, fs.ErrPermission) {
		t.Skip("the process lacks CAP_SYS_NICE")
	}
	require.NoError(t, err)
	for _, slack := range slacks {
		require.EqualValues(t, defaultTimerSlack.Nanoseconds(), slack)
	}
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	var values []string
	for _, thread := range threads {
		value, _ := os.ReadFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"))
		values = append(values, string(value))
	}
	require.Contains(t, values, "1000000\n")
}
