package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/metrics"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/base/clock"
)

const (
	sysmonTimerSlack = time.Millisecond
	// defaultTimerSlack is that of Linux.
	defaultTimerSlack   = 50 * time.Microsecond
	threadCheckInterval = time.Second
)

// ThrottleSysmon makes the runtime's monitor thread poll once per millisecond, until ctx ends. After each system call
// of an idle process it otherwise polls every 70 µs, which is half of a node's context switches and a tenth of its CPU
// time. The price is that a blocking call outside package blockingio keeps its processor for up to 2 ms. Without
// CAP_SYS_NICE it does nothing. See journal/request-cost.md.
func ThrottleSysmon(ctx context.Context) {
	if err := applyTimerSlacks(); err != nil {
		slog.Debug("the runtime's monitor thread keeps its polling interval", "error", err)
		return
	}
	// A thread that the monitor starts inherits its slack, and would fire the timers of goroutines late.
	threadCount := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	for adjustedCount := uint64(0); clock.Sleep(ctx, threadCheckInterval) == nil; {
		metrics.Read(threadCount)
		if count := threadCount[0].Value.Uint64(); count != adjustedCount && applyTimerSlacks() == nil {
			adjustedCount = count
		}
	}
}

// applyTimerSlacks relies on the kernel's listing threads in the order of their creation, and on the runtime's starting
// the monitor before any other.
func applyTimerSlacks() error {
	const sysmonIndex = 1
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer directory.Close()
	threadIDs, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	for index, threadID := range threadIDs {
		slack := defaultTimerSlack
		if index == sysmonIndex {
			slack = sysmonTimerSlack
		}
		path := fmt.Sprintf("/proc/%s/timerslack_ns", threadID)
		err := os.WriteFile(path, strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
		hasExited := errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH)
		if err != nil && !hasExited {
			return err
		}
	}
	return nil
}
