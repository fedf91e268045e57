package test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"restripe/internal/devtools/workload"
)

func TestBackupClients(t *testing.T) {
	t.Parallel()
	t.Run("HTTP", func(t *testing.T) { checkBackupClients(t) })
	t.Run("HTTPS", func(t *testing.T) { checkBackupClients(t, "--tls") })
}

// checkBackupClients backs up once. It restores after a merge and after a split, each time with 3 nodes killed.
// The nodes then return empty, so the second restore also reads repaired shards.
// With TLS, rclone uses SSE-C and the others SSE-S3.
func checkBackupClients(t *testing.T, flags ...string) {
	clients := listInstalledClients(t)
	cluster := startCluster(t, append(flags, "--repair-delay", "1h")...)
	if slices.Contains(flags, "--tls") {
		cluster.runAdminCommand("encryption", "default", "AES256")
	}
	homeDirectory := t.TempDir()
	expectedHashes := hashDirectory(t, createSourceDirectory(t, filepath.Join(homeDirectory, "documents")))
	var runs []*clientRun
	for _, client := range clients {
		runs = append(runs, newClientRun(cluster, client, homeDirectory))
	}
	runStep := func(name string, step func(*testing.T, *clientRun)) {
		for _, run := range runs {
			require.True(t, t.Run(name+" with "+run.program, func(t *testing.T) { step(t, run) }))
		}
	}
	runStep("back up", func(t *testing.T, run *clientRun) {
		run.runScript(t, run.backup, run.changeCommands)
		run.versions = run.listVersions(t)
		require.NotEmpty(t, run.versions)
		require.Equal(t, run.program == "aws", run.versions[0].versionID != "null", "version ID %q",
			run.versions[0].versionID)
	})
	for _, profile := range []string{"12+3", "6+3"} {
		require.Greater(t, cluster.convertAndWait(profile).LogicalBytes, int64(len(runs)*40*mebibyte))
		killedNames := cluster.killDataNodes()
		runStep("restore "+profile, func(t *testing.T, run *clientRun) {
			outputDirectory := run.runScript(t, run.restore, run.checkCommands)
			require.Equal(t, expectedHashes, hashDirectory(t, filepath.Join(outputDirectory, "restored")),
				"without %v", killedNames)
		})
		for _, node := range cluster.readManifest().Nodes {
			if slices.Contains(killedNames, node.Name) {
				require.NoError(t, os.RemoveAll(node.Directory))
			}
		}
		cluster.restartNodes(killedNames)
		runStep("list repaired "+profile, func(t *testing.T, run *clientRun) {
			require.Equal(t, run.versions, run.listVersions(t))
		})
	}
}

func createSourceDirectory(t *testing.T, directory string) string {
	sizes := map[string]int64{
		"empty": 0, "one byte": 1, "a+b=c&d%20/größe": 4097, "large/single": 5 * mebibyte,
		"large/multipart": 37*mebibyte + 11,
	}
	// The clients move these on the server, so each name passes through a copy source. A wrong decoding selects another
	// of them.
	for index, name := range []string{"a b", "a+b", "a%20b", "a%2Bb", "only space/+ +"} {
		sizes["large/"+name] = int64(1000 + index)
	}
	for index := range 30 {
		sizes[fmt.Sprintf("small/%02d", index)] = int64(index * index * 300)
	}
	for name, size := range sizes {
		content, err := io.ReadAll(
			workload.Object{Key: name, Version: 1, Size: size}.NewReader(workload.Range{Length: size}))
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
