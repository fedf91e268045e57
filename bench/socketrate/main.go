// Command socketrate runs a command, and prints as JSON the TCP traffic that each given process had meanwhile.
//
//	socketrate PID[,PID...] COMMAND [ARGUMENT...]
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"restripe/internal/base/tcpinfo"
)

const sampleInterval = 10 * time.Millisecond

type report struct {
	Seconds float64 `json:"seconds"`
	// Sent and Received have one element per process.
	Sent     []traffic `json:"sent"`
	Received []traffic `json:"received"`
}

// sampler sums the counters of each process, including those of sockets that have since been closed.
type sampler struct {
	pids                []int
	processIndexByInode map[uint32]int
	previous            map[uint32]tcpinfo.Counters
	totals              []tcpinfo.Counters
	sent, received      [][]sample
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "socketrate:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) < 2 {
		return errors.New("usage: socketrate PID[,PID...] COMMAND [ARGUMENT...]")
	}
	sampler, err := newSampler(arguments[0])
	if err != nil {
		return err
	}
	command := exec.Command(arguments[1], arguments[2:]...)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr
	exited, startTime := make(chan error, 1), time.Now()
	go func() { exited <- command.Run() }()
	for ticks := time.Tick(sampleInterval); ; {
		select {
		case <-ticks:
			if err := sampler.takeSample(); err != nil {
				return err
			}
		case commandErr := <-exited:
			duration := time.Since(startTime)
			if err := errors.Join(commandErr, sampler.takeSample()); err != nil {
				return err
			}
			return json.NewEncoder(os.Stdout).Encode(report{duration.Seconds(), summarizeTraffic(sampler.sent), summarizeTraffic(sampler.received)})
		}
	}
}

// newSampler takes the first sample.
func newSampler(pidList string) (*sampler, error) {
	sampler := &sampler{processIndexByInode: map[uint32]int{}}
	for field := range strings.SplitSeq(pidList, ",") {
		pid, err := strconv.Atoi(field)
		if err != nil {
			return nil, fmt.Errorf("invalid PID list %q: %w", pidList, err)
		}
		sampler.pids = append(sampler.pids, pid)
	}
	processCount := len(sampler.pids)
	sampler.totals, sampler.sent, sampler.received = make([]tcpinfo.Counters, processCount), make([][]sample, processCount), make([][]sample, processCount)
	return sampler, sampler.takeSample()
}

func (sampler *sampler) takeSample() error {
	startTime := time.Now()
	current, err := tcpinfo.ReadCounters()
	if err != nil {
		return err
	}
	endTime := time.Now()
	sampler.findSocketOwners(current)
	for inode, counters := range current {
		if index, exists := sampler.processIndexByInode[inode]; exists {
			sampler.totals[index].SentBytes += counters.SentBytes - sampler.previous[inode].SentBytes
			sampler.totals[index].ReceivedBytes += counters.ReceivedBytes - sampler.previous[inode].ReceivedBytes
		}
	}
	sampler.previous = current
	for index, total := range sampler.totals {
		sampler.sent[index] = append(sampler.sent[index], sample{startTime, endTime, total.SentBytes})
		sampler.received[index] = append(sampler.received[index], sample{startTime, endTime, total.ReceivedBytes})
	}
	return nil
}

// findSocketOwners scans the descriptors of the processes, which is slow, only if current has a new socket.
func (sampler *sampler) findSocketOwners(current map[uint32]tcpinfo.Counters) {
	for inode := range current {
		if _, exists := sampler.previous[inode]; exists {
			continue
		}
		for index, pid := range sampler.pids {
			for _, ownedInode := range tcpinfo.ListSocketInodes(pid) {
				sampler.processIndexByInode[ownedInode] = index
			}
		}
		return
	}
}
