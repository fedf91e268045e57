// Package test drives the restripe binary, on clusters of real processes, the way a user does.
package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20

	commandTimeout = 4 * time.Minute
	pollInterval   = 20 * time.Millisecond
)

var (
	// executable is the binary under test, which `go install` has written to a temporary directory.
	executable string
	// clusterSemaphore limits the number of clusters that run at the same time.
	clusterSemaphore = make(chan struct{}, min(8, max(1, runtime.NumCPU()/3)))
	parityBases      = []erasure.Basis{erasure.Nested, erasure.Separate}
	// shortTierTests has the names of the cluster tests that run with -short.
	shortTierTests sync.Map
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "restripe-test-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	executable = filepath.Join(directory, "restripe")
	exitCode := 1
	install := exec.Command("go", "install", "restripe/cmd/restripe")
	install.Env = append(os.Environ(), "GOBIN="+directory)
	if output, err := install.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "install restripe: %v\n%s", err, output)
	} else {
		exitCode = m.Run()
	}
	os.RemoveAll(directory)
	os.Exit(exitCode)
}

// trackSourceFiles makes the cached result of t depend on the sources of the binary. The go command does not see
// that dependency, but it records the directories that a test reads.
func trackSourceFiles(t *testing.T) {
	for _, directory := range []string{"../cmd", "../internal"} {
		require.NoError(t, filepath.WalkDir(directory, func(_ string, _ os.DirEntry, err error) error { return err }))
	}
}

// includeInShortTier exempts t, but not its subtests, from the skip in acquireClusterSlot.
func includeInShortTier(t *testing.T) { shortTierTests.Store(t.Name(), true) }

// acquireClusterSlot runs t in parallel with as many other cluster tests as clusterSemaphore allows.
func acquireClusterSlot(t *testing.T) {
	if _, isIncluded := shortTierTests.Load(t.Name()); testing.Short() && !isIncluded {
		t.Skip("slow: starts a cluster")
	}
	t.Parallel()
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
}

func runForEachBasis(t *testing.T, test func(*testing.T, erasure.Basis)) {
	t.Parallel()
	for _, basis := range parityBases {
		t.Run(string(basis), func(t *testing.T) { test(t, basis) })
	}
}

// newCommand returns a command that sees only PATH, TMPDIR and environment, and is killed if the test process dies.
func newCommand(t *testing.T, environment []string, program string, arguments ...string) *exec.Cmd {
	trackSourceFiles(t)
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "TMPDIR=" + os.TempDir()}, environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func captureOutput(command *exec.Cmd) (stdout, stderr string, err error) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	err = command.Run()
	return stdoutBuffer.String(), stderrBuffer.String(), err
}

// requireSuccess runs command and returns its standard output.
func requireSuccess(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	stdout, stderr, err := captureOutput(command)
	require.NoError(t, err, "%s\n%s%s", command, stdout, stderr)
	return stdout
}

// requireFailure checks that command exits with 1 and prints one line, which contains expectedMessage.
func requireFailure(t *testing.T, command *exec.Cmd, expectedMessage string) {
	t.Helper()
	requireExitCode(t, command, 1, expectedMessage)
}

func requireExitCode(t *testing.T, command *exec.Cmd, expectedCode int, expectedMessage string) {
	t.Helper()
	stdout, stderr, _ := captureOutput(command)
	require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%s\n%s%s", command, stdout, stderr)
	require.Contains(t, stderr, expectedMessage, command.String())
	require.Equal(t, 1, strings.Count(stderr, "\n"), stderr)
	require.Empty(t, stdout, command.String())
}

func decodeJSON[Document any](t *testing.T, text string) Document {
	t.Helper()
	var document Document
	require.NoError(t, json.Unmarshal([]byte(text), &document), text)
	return document
}

// waitUntil polls isSatisfied on the goroutine of t.
func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(commandTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}
