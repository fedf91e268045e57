package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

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
