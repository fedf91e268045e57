package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/base/keyring"
	"restripe/internal/config"
)

// TestUnknownFormatsAreRefused changes one format number of the current fixture at a time. The formats inside binary
// files have unit tests in their packages.
func TestUnknownFormatsAreRefused(t *testing.T) {
	const formatField, unknownField = `"format_version": ?\d+`, `"format_version":99`
	stored := readArchive[fixture](t, currentFixturePath)
	for name, testCase := range map[string]struct {
		// pathPattern selects a file of a node, or of the backup. numberPattern matches its name, or else its content.
		pathPattern, numberPattern, replacement, expectedMessage string
	}{
		"identity":            {"n01/identity.json", formatField, unknownField, "format 99"},
		"protection record":   {"n*/protection.json", formatField, unknownField, "format 99"},
		"lineage":             {"n01/*lineage*", formatField, unknownField, "format 99"},
		"superblock":          {"n01/shards/superblock-*", `superblock-1-`, "superblock-99-", "superblock format 1"},
		"superblock on flash": {"flash/n01/superblock-*", `superblock-1-`, "superblock-99-", "superblock format 1"},
		"journal on flash":    {"flash/n01/journal-*", `\.v1$`, ".v99", "format 1"},
		"write intent":        {"n*/shards/intent-*", `intent-1-`, "intent-99-", "write intent format 1"},
		"shard file":          {"n01/shards/*.v1", `\.v1$`, ".v99", "format 99"},
		"backup":              {"backup/manifest.json", formatField, unknownField, "format 99"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFixtureCluster(t)
			cluster.extractFixture(stored)
			paths, err := filepath.Glob(filepath.Join(cluster.directory, testCase.pathPattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			path := replaceFormatNumber(t, paths[0], regexp.MustCompile(testCase.numberPattern), testCase.replacement)
			arguments := []string{"metadata", "verify", filepath.Dir(path)}
			for _, node := range cluster.nodes {
				if strings.Contains(strings.TrimPrefix(path, cluster.directory), "/"+node.Name+"/") {
					require.NoError(t, config.WriteFile(cluster.getConfigPath(node), node))
					arguments = []string{"server", "--config", cluster.getConfigPath(node)}
				}
			}
			hash := hashFile(t, path)
			command := newCommand(t, nil, executable, arguments...)
			_, stderr, _ := captureOutput(command)
			require.Equal(t, 1, command.ProcessState.ExitCode(), stderr)
			require.Contains(t, stderr, testCase.expectedMessage)
			require.Equal(t, hash, hashFile(t, path))
		})
	}
	t.Run("master key", func(t *testing.T) {
		cluster := newFixtureCluster(t)
		cluster.extractFixture(stored)
		path := filepath.Join(filepath.Dir(cluster.adminConfigPath), config.MasterKeyFileName)
		_, err := keyring.ReadMasterKeys(path)
		require.NoError(t, err)
		_, err = keyring.ReadMasterKeys(replaceFormatNumber(t, path, regexp.MustCompile(`master-key-1`),
			"master-key-99"))
		require.ErrorIs(t, err, errkind.Invalid)
	})
}

// replaceFormatNumber replaces pattern in the file's name, or else in its content, and returns the file's new path.
func replaceFormatNumber(t *testing.T, path string, pattern *regexp.Regexp, replacement string) string {
	if name := filepath.Base(path); pattern.MatchString(name) {
		newPath := filepath.Join(filepath.Dir(path), pattern.ReplaceAllString(name, replacement))
		require.NoError(t, os.Rename(path, newPath))
		return newPath
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, pattern, string(content))
	require.NoError(t, os.WriteFile(path, pattern.ReplaceAll(content, []byte(replacement)), 0o600))
	return path
}
