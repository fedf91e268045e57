package clock

import (
	"bytes"
	"os"
	"strconv"
	"time"
)

const (
	// stealFieldIndex and statTickDuration describe the lines of processors in /proc/stat; see proc_stat(5).
	stealFieldIndex  = 8
	statTickDuration = 10 * time.Millisecond
	// A count of maxTickBits, which is 174 years, fits a time.Duration.
	maxTickBits = 39
)

// ReadStealTime returns how long a hypervisor has kept the mean processor of this machine from running since its boot.
// It returns 0 if the kernel does not report that. Package procfs needs eight times as long, because it parses every
// line.
func ReadStealTime() time.Duration {
	stat, _ := os.ReadFile("/proc/stat")
	return parseStealTime(stat)
}

func parseStealTime(stat []byte) time.Duration {
	totalLine, _, _ := bytes.Cut(stat, []byte("\n"))
	fields, processorCount := bytes.Fields(totalLine), bytes.Count(stat, []byte("\ncpu"))
	if len(fields) <= stealFieldIndex || processorCount == 0 {
		return 0
	}
	tickCount, err := strconv.ParseUint(string(fields[stealFieldIndex]), 10, maxTickBits)
	if err != nil {
		return 0
	}
	return time.Duration(tickCount) * statTickDuration / time.Duration(processorCount)
}
