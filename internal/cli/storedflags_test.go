package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/config"
)

// runDeploy deploys one host into directory, and returns the exit code and the standard error.
func runDeploy(t *testing.T, directory string, flags ...string) (int, string) {
	hostsPath := filepath.Join(t.TempDir(), "hosts.txt")
	require.NoError(t, os.WriteFile(hostsPath, []byte("host1\n"), 0o600))
	var stdout, stderr bytes.Buffer
	arguments := append([]string{"deploy", "--dir", directory, hostsPath}, flags...)
	return RunCommand(t.Context(), arguments, &stdout, &stderr), stderr.String()
}

// deployNode returns the file of the host's first node.
func deployNode(t *testing.T, directory string, flags ...string) config.Server {
	exitCode, stderr := runDeploy(t, directory, flags...)
	require.Zero(t, exitCode, stderr)
	node, err := config.LoadServer(filepath.Join(directory, "hosts", "host1", "host1-0.yaml"))
	require.NoError(t, err)
	return node
}

func TestDeployKeepsOmittedFlags(t *testing.T) {
	directory := t.TempDir()
	first := deployNode(t, directory, "--s3-certificate", "/etc/s3.pem", "--link-bandwidth", "1Gbit",
		"--disks", "/a", "--disks", "/b", "--trusted-proxies", "10.0.0.1,10.1.0.0/24", "--s3-domain", "s3.example")
	require.Equal(t, "https", first.GetS3Scheme())
	require.Len(t, first.TrustedProxies, 2)
	for range 2 {
		require.Equal(t, first, deployNode(t, directory))
	}

	exitCode, _ := runDeploy(t, directory, "--disks", "/a,/a")
	require.Equal(t, 1, exitCode)
	require.Equal(t, first, deployNode(t, directory), "a failed run has stored its flags")

	changed := deployNode(t, directory, "--trusted-proxies=", "--s3-certificate=", "--link-bandwidth", "2Gbit")
	require.Equal(t, "http", changed.GetS3Scheme())
	require.Empty(t, changed.TrustedProxies)
	require.Equal(t, 2*first.LinkBandwidth, changed.LinkBandwidth)
	require.Equal(t, first.S3Domain, changed.S3Domain)
	require.Equal(t, changed, deployNode(t, directory))
}

func TestDeployReadsOnlyKnownFormatsOfFlags(t *testing.T) {
	// This is the fixture of format 1.
	const content = `{"format_version":1,"crc32c":3778108806,"state":{"s3-domain":["s3.example"]}}`
	directory := t.TempDir()
	path := filepath.Join(directory, storedFlagsFile.FileName)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.Equal(t, "s3.example", deployNode(t, directory).S3Domain)

	laterContent := bytes.Replace([]byte(content), []byte(`"format_version":1`), []byte(`"format_version":2`), 1)
	require.NoError(t, os.WriteFile(path, laterContent, 0o600))
	exitCode, stderr := runDeploy(t, directory)
	require.Equal(t, 1, exitCode)
	require.Contains(t, stderr, "unknown format")
}

// F1567.
func TestEmptyDiskFlagDropsTheDiskOfAnEarlierRun(t *testing.T) {
	for _, flag := range []string{"--journal-disk=", "--metadata-disk="} {
		directory := t.TempDir()
		expected := deployNode(t, directory, "--disks", "/a,/b")
		require.NotEqual(t, expected, deployNode(t, directory, flag+"/flash"))
		// Without admin.yaml, deploy connects to no seed.
		require.NoError(t, os.Remove(filepath.Join(directory, "admin.yaml")))
		require.Equal(t, expected, deployNode(t, directory, flag), flag)
		require.Equal(t, expected, deployNode(t, directory), flag)
	}
}

// F1632.
func TestEmptyDiskFlagKeepsADiskThatItHasNotSet(t *testing.T) {
	for flag, field := range map[string]string{"--journal-disk=": "journal_disk", "--metadata-disk=": "metadata_disk"} {
		directory, hostsPath := t.TempDir(), filepath.Join(t.TempDir(), "hosts.txt")
		require.NoError(t, os.WriteFile(hostsPath, []byte("host1 "+field+"=/flash\n"), 0o600))
		var output bytes.Buffer
		arguments := []string{"deploy", "--dir", directory, hostsPath, flag + "/other"}
		require.Zero(t, RunCommand(t.Context(), arguments, &output, &output), output.String())
		expected, err := config.LoadServer(filepath.Join(directory, "hosts", "host1", "host1-0.yaml"))
		require.NoError(t, err)
		for range 2 {
			// Without admin.yaml, deploy connects to no seed.
			require.NoError(t, os.Remove(filepath.Join(directory, "admin.yaml")))
			require.Equal(t, expected, deployNode(t, directory, flag), flag)
		}
	}
}
