package test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/workload"
)

// backupClient stores a directory in the cluster and restores it to another.
type backupClient struct {
	backUp, restore func(directory string)
}

func TestResticRestoresAfterConversion(t *testing.T) {
	checkBackupClient(t, "restic", func(endpoint string, runClient func(...string)) backupClient {
		runRestic := func(arguments ...string) {
			runClient(append([]string{"--no-cache", "--repo", "s3:" + endpoint + "/restic"}, arguments...)...)
		}
		var sourceDirectory string
		return backupClient{
			backUp: func(directory string) {
				sourceDirectory = directory
				runRestic("init")
				runRestic("backup", directory)
			},
			restore: func(directory string) {
				runRestic("restore", "latest:"+sourceDirectory, "--target", directory)
				runRestic("check", "--read-data")
			},
		}
	})
}

func TestAWSCLIRestoresAfterConversion(t *testing.T) {
	checkBackupClient(t, "aws", func(endpoint string, runClient func(...string)) backupClient {
		runS3 := func(arguments ...string) {
			runClient(append([]string{"--endpoint-url", endpoint, "s3"}, arguments...)...)
		}
		return backupClient{
			backUp: func(directory string) {
				runS3("mb", "s3://aws-cli")
				runS3("sync", "--only-show-errors", directory, "s3://aws-cli/backup")
			},
			restore: func(directory string) { runS3("sync", "--only-show-errors", "s3://aws-cli/backup", directory) },
		}
	})
}

// checkBackupClient backs up once, then restores after a merge and after a split, each time with 3 nodes killed.
func checkBackupClient(t *testing.T, program string, newClient func(endpoint string, runClient func(...string)) backupClient) {
	if _, err := exec.LookPath(program); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "%s must be on PATH when CI=true", program)
		t.Skipf("%s is not on PATH", program)
	}
	cluster := startCluster(t, "--repair-delay", "1h")
	manifest := cluster.readManifest()
	environment := []string{
		"HOME=" + t.TempDir(), "LC_ALL=C.UTF-8", "RESTIC_PASSWORD=test", "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + manifest.AccessKey, "AWS_SECRET_ACCESS_KEY=" + manifest.SecretKey,
	}
	client := newClient(manifest.S3Endpoints[0], func(arguments ...string) {
		requireSuccess(t, newCommand(t, environment, program, arguments...))
	})
	sourceDirectory := createSourceDirectory(t)
	client.backUp(sourceDirectory)
	for _, profile := range []string{"12+3", "6+3"} {
		require.Greater(t, cluster.convertAndWait(profile).LogicalBytes, int64(40*mebibyte))
		killedNodes := cluster.killDataNodes()
		outputDirectory := t.TempDir()
		client.restore(outputDirectory)
		require.Equal(t, hashDirectory(t, sourceDirectory), hashDirectory(t, outputDirectory), "restore in %s without %v", profile, killedNodes)
		cluster.restartNodes(killedNodes)
	}
}

func createSourceDirectory(t *testing.T) string {
	sizes := map[string]int64{"empty": 0, "one byte": 1, "a+b=c&d%20/größe": 4097, "large/single": 5 * mebibyte, "large/multipart": 37*mebibyte + 11}
	for index := range 30 {
		sizes[fmt.Sprintf("small/%02d", index)] = int64(index * index * 300)
	}
	directory := t.TempDir()
	for name, size := range sizes {
		content, err := io.ReadAll(workload.Object{Key: name, Version: 1, Size: size}.NewReader(workload.Range{Length: size}))
		require.NoError(t, err)
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	return directory
}

func hashDirectory(t *testing.T, directory string) map[string]xxh3.Uint128 {
	hashes := map[string]xxh3.Uint128{}
	for _, file := range listFiles(t, directory) {
		hashes[strings.TrimPrefix(file.path, directory)] = hashFile(t, file.path)
	}
	return hashes
}
