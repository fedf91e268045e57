package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"restripe/internal/base/errkind"
	"restripe/internal/config"
	"restripe/internal/rpc"
	"restripe/internal/server"
)

const (
	// terminateTimeout is the time between SIGTERM and SIGKILL.
	terminateTimeout = 10 * time.Second
	killTimeout      = 30 * time.Second
)

var pendingSignalsPattern = regexp.MustCompile(`(?m)^ShdPnd:\s*([0-9a-f]+)$`)

// process refers to a node's process through a pidfd, which never comes to refer to another process.
type process struct {
	nodeName   string
	descriptor int
}

func (node *Node) getArguments() []string {
	return []string{"server", "--config", node.ConfigFile}
}

// openProcess returns an errkind.NotFound error unless node.PID is a process with the node's arguments. A zombie
// has no arguments. The descriptor is opened before the comparison, so a PID that is reused in between is not
// signalled.
func (node *Node) openProcess() (*process, error) {
	notRunningErr := errkind.NotFound.Errorf("node %s is not running", node.Name)
	descriptor, err := unix.PidfdOpen(node.PID, 0)
	if err != nil {
		// EINVAL and ENOENT mean that the PID is 0 or now names a thread.
		if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
			return nil, notRunningErr
		}
		return nil, fmt.Errorf("open process %d of node %s: %w", node.PID, node.Name, err)
	}
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
	_, arguments, _ := strings.Cut(string(commandLine), "\x00")
	if arguments == strings.Join(node.getArguments(), "\x00")+"\x00" {
		return &process{nodeName: node.Name, descriptor: descriptor}, nil
	}
	unix.Close(descriptor)
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return nil, notRunningErr
	}
	return nil, err
}

// IsRunning reports whether node.PID is the node's process. A paused process is running. If the process has been
// sent SIGKILL but has not exited yet, IsRunning waits for the exit.
func (node *Node) IsRunning() (bool, error) {
	process, err := node.openProcess()
	if errors.Is(err, errkind.NotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer process.close()
	if isKillPending(node.PID) {
		return false, process.waitForExit(killTimeout)
	}
	return process.waitForExit(0) != nil, nil
}

func isKillPending(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // A process that has exited has no pending signals.
	match := pendingSignalsPattern.FindSubmatch(status)
	if match == nil {
		return false
	}
	signalMask, _ := strconv.ParseUint(string(match[1]), 16, 64)
	return signalMask&(1<<(unix.SIGKILL-1)) != 0
}

func (process *process) close() {
	unix.Close(process.descriptor)
}

func (process *process) sendSignal(signal unix.Signal) error {
	if err := unix.PidfdSendSignal(process.descriptor, signal, nil, 0); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("send %s to node %s: %w", unix.SignalName(signal), process.nodeName, err)
	}
	return nil
}

// waitForExit returns nil once all threads have exited, whether or not the process has been reaped.
func (process *process) waitForExit(timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for {
		descriptors := []unix.PollFd{{Fd: int32(process.descriptor), Events: unix.POLLIN}}
		readyCount, err := unix.Poll(descriptors, int(max(0, time.Until(deadline).Milliseconds())))
		switch {
		case errors.Is(err, unix.EINTR):
		case err == nil && readyCount == 0:
			return fmt.Errorf("node %s did not exit within %s", process.nodeName, timeout)
		default:
			return err
		}
	}
}

func (process *process) killAndWait() error {
	if err := process.sendSignal(unix.SIGKILL); err != nil {
		return err
	}
	return process.waitForExit(killTimeout)
}

// terminateAndWait sends SIGCONT too, because a paused process does not handle SIGTERM.
func (process *process) terminateAndWait() error {
	if err := errors.Join(process.sendSignal(unix.SIGTERM), process.sendSignal(unix.SIGCONT)); err != nil {
		return err
	}
	if process.waitForExit(terminateTimeout) == nil {
		return nil
	}
	return process.killAndWait()
}

// countProcessors returns the node's GOMAXPROCS. Every client byte passes through one of a few gateways, while
// the idle processors of the many other nodes would spin on the cores that they all share.
func (node *Node) countProcessors() int {
	if node.S3Address != "" {
		return max(2, runtime.NumCPU()/4)
	}
	return max(2, runtime.NumCPU()/16)
}

// formatEmptyDisk takes an empty directory of a node that has run before for a replaced disk. It ignores errors: a
// directory that is not empty needs no format, and the node's start reports any other problem.
func (node *Node) formatEmptyDisk(ctx context.Context) {
	if settings, err := config.LoadServer(node.ConfigFile); err == nil && node.PID != 0 {
		if _, err := server.FormatDisk(settings); err != nil {
			return
		}
		// The removal of the node may have revoked its certificate.
		if issuer, err := config.LoadIssuer(filepath.Dir(settings.CredentialsFile)); err == nil {
			_ = issuer.IssueUnrevokedFile(ctx, rpc.NewOSNetwork(nil), settings.Seeds, settings.CredentialsFile,
				rpc.Holder{Name: settings.Name}, settings.Roles...)
		}
	}
}

// startProcess starts node in its own session and sets node.PID. If the process exits while the caller is alive,
// onExit receives an error that quotes its log.
func (node *Node) startProcess(launcher Launcher, onExit func(error)) error {
	if err := os.MkdirAll(filepath.Dir(node.LogFile), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	logOffset, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	command := exec.Command(launcher.Executable, node.getArguments()...)
	command.Stdout, command.Stderr = logFile, logFile
	// Of duplicate variables the last applies, so the caller's own GOMAXPROCS takes precedence.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", node.countProcessors())}, os.Environ()...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !launcher.IsDetached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	name, logPath := node.Name, node.LogFile
	startResult := make(chan error)
	go func() {
		// Pdeathsig is sent when the parent thread exits, so this thread must outlive the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		startResult <- err
		if err == nil {
			_ = command.Wait() // ProcessState has the result.
			onExit(fmt.Errorf("node %s exited (%s): %s (see %s)", name, command.ProcessState,
				readExitMessage(logPath, logOffset), logPath))
		}
	}()
	if err := <-startResult; err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	node.PID = command.Process.Pid
	return nil
}

// readExitMessage returns the panic message in the log after offset, or else its last line.
func readExitMessage(logPath string, offset int64) string {
	content, err := os.ReadFile(logPath)
	if err != nil {
		return err.Error()
	}
	message := "no output"
	for line := range bytes.Lines(content[min(offset, int64(len(content))):]) {
		message = string(bytes.TrimSpace(line))
		if strings.HasPrefix(message, "panic: ") || strings.HasPrefix(message, "fatal error: ") {
			break
		}
	}
	return message
}
