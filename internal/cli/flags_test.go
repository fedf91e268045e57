package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// F781.
func TestRepeatedFlagIsNeverSilentlyDropped(t *testing.T) {
	for commandLine, isRefused := range map[string]bool{
		"key grant KEY --bucket first --bucket second":           true,
		"key create --prefix a/ --prefix b/":                     true,
		"key create --rights read --rights write":                true,
		"key import --customer first --customer second":          true,
		"import --prefix a/ --prefix b/":                         true,
		"import --source-bucket first --source-bucket second":    true,
		"credentials revoke --file first.pem --file second.pem":  true,
		"credentials issue alice --role monitor --role operator": true,
		"usage --month 2027-01 --month 2027-02":                  true,
		"key grant KEY --bucket first --bucket first":            false,
		"convert --cohort first --cohort second":                 false,
		"node drain --rack first --rack second":                  false,
		"deploy --trusted-proxies ::1 --trusted-proxies ::2":     false,
		"status --timeout 1s --timeout 2s":                       false,
	} {
		var stdout, stderr strings.Builder
		exitCode := RunCommand(t.Context(), strings.Fields(commandLine+" --help"), &stdout, &stderr)
		require.Equal(t, isRefused, exitCode != 0, "%s: %s", commandLine, &stderr)
		require.Equal(t, isRefused, strings.Contains(stderr.String(), "takes one value"), commandLine)
	}
}

// F812.
func TestLimitOfZeroIsRefused(t *testing.T) {
	for flag, isRefused := range map[string]bool{
		"--quota=0": true, "--quota=0GiB": true, "--quota=0.5": true, "--request-rate=0": true, "--bandwidth=0": true,
		"--quota=1": false, "--quota=none": false, "--request-rate=None": false,
	} {
		var stdout, stderr strings.Builder
		exitCode := RunCommand(t.Context(), []string{"customer", "set", "acme", flag, "--help"}, &stdout, &stderr)
		require.Equal(t, isRefused, exitCode != 0, "%s: %s", flag, &stderr)
	}
}

// F1313.
func TestIntegerFlagsAreDecimal(t *testing.T) {
	directory := t.TempDir()
	hostsPath := filepath.Join(directory, "hosts.txt")
	require.NoError(t, os.WriteFile(hostsPath, []byte("host1\n"), 0o600))
	var stdout, stderr strings.Builder
	arguments := []string{"deploy", "--dir", filepath.Join(directory, "deployment"), "--s3-port", "07000", hostsPath}
	require.Zero(t, RunCommand(t.Context(), arguments, &stdout, &stderr), &stderr)
	require.Contains(t, stdout.String(), "host1:7000")
	require.Equal(t, 1, RunCommand(t.Context(), strings.Fields("init --tablets 0x10 --help"), &stdout, &stderr))
}

// F811.
func TestFailedOutputFailsTheCommand(t *testing.T) {
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer output.Close()
	for _, commandLine := range []string{"version", "status --help"} {
		var stderr strings.Builder
		require.Equal(t, 1, RunCommand(t.Context(), strings.Fields(commandLine), output, &stderr), commandLine)
		require.Contains(t, stderr.String(), "no space left")
	}
}
