// Package openbugs shows the open bugs that need real processes, mounts or partitions. Each script in testdata runs the
// binary in namespaces of its own, and exits with 1 on its bug, 0 if the promise holds, and 2 without a verdict.
// The scripts are model-written. A fix replaces its script by a test of the package that it changes.
package openbugs

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/knownbug"
)

const (
	bugExitCode  = 1
	bugIDPattern = "[fkl][0-9]*"
)

var shouldRunScripts = flag.Bool("open-bugs", false,
	"run the scripts, as root, with python3, boto3, nft, ip, strace, faketime, minio, weed and RELEASED_RESTRIPE_BINARY")

func TestOpenBugs(t *testing.T) {
	if !*shouldRunScripts {
		t.Skip("needs -open-bugs")
	}
	binaryPath := filepath.Join(t.TempDir(), "restripe")
	output, err := exec.Command("go", "build", "-o", binaryPath, "restripe/cmd/restripe").CombinedOutput()
	require.NoError(t, err, "%s", output)
	directory, err := filepath.Abs("testdata")
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*", bugIDPattern+"_*.py"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".py")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "python3", path)
			command.Env = append(os.Environ(),
				"RESTRIPE_BINARY="+binaryPath, "PYTHONPATH="+directory, "PYTHONDONTWRITEBYTECODE=1")
			output, violation := command.CombinedOutput()
			if violation != nil {
				require.Equal(t, bugExitCode, command.ProcessState.ExitCode(), "no verdict: %v\n%s", violation, output)
				lines := strings.Split(strings.TrimSpace(string(output)), "\n")
				violation = fmt.Errorf("%w: %s", violation, lines[len(lines)-1])
			}
			bugID, _, _ := strings.Cut(name, "_")
			knownbug.ExpectFailure(t, strings.ToUpper(bugID), violation)
		})
	}
}
