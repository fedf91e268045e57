package test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/dataadmin"
	"restripe/internal/gateway/s3/exchange"
	"restripe/internal/shard"
	"restripe/internal/storage/shardstore"
)

// writeFixture leaves a split paused, so that the earlier objects are in 12+3 and the later ones in 6+3.
func writeFixture(t *testing.T) {
	cluster := newFixtureClusterOnHost(t, generatorHost)
	for index := 1; index < fixtureNodeCount; index += 2 {
		node := &cluster.nodes[index]
		node.JournalDirectory = filepath.Join(cluster.directory, flashSubdirectory, node.Name)
		require.NoError(t, os.MkdirAll(node.JournalDirectory, 0o700))
	}
	cluster.startNodes()
	// No policy may move the stored key ranges or abort the stored upload.
	cluster.initializeCluster("--range-split-objects", "0", "--upload-expiry", "1000000h")
	cluster.putObjects("wide/")
	features := cluster.createFeatures()
	cluster.runAdminCommand("convert", "--to", "12+3", "--all", "--wait")
	cluster.runAdminCommand("gc", "--wait")
	cluster.startPausedWave("6+3")
	cluster.putObjects("narrow/")
	cluster.recordFeatures(features)
	cluster.runAdminCommand("metadata", "backup", filepath.Join(cluster.directory, "backup"))
	stored := cluster.captureFixture(fixture{Versions: cluster.readVersions(), Features: features})
	for _, prefix := range []string{shardstore.SuperblockNamePrefix, shardstore.IntentNamePrefix, "protection.json"} {
		hasPrefix := func(file sparseFile) bool { return strings.HasPrefix(filepath.Base(file.Path), prefix) }
		require.True(t, slices.ContainsFunc(stored.Files, hasPrefix), "the fixture has no file %s*", prefix)
	}
	writeArchive(t, currentFixturePath, stored)
}

// writeFourthParityFixture leaves a split paused, so that the earlier objects are in 12+4 and the later ones in 6+4.
func writeFourthParityFixture(t *testing.T) {
	cluster := newFixtureClusterOnHost(t, generatorHost)
	cluster.addNodesForFourthParity()
	cluster.startNodes()
	cluster.initializeCluster()
	cluster.putObjects("wide/")
	waitUntil(t, "the tablets have 9 voters", func() bool { return cluster.countMinVoters() == 9 })
	cluster.runAdminCommand("settings", "--parity-slots", "4")
	cluster.runAdminCommand("convert", "--to", "12+4", "--all", "--wait")
	cluster.startPausedWave("6+4")
	cluster.putObjects("narrow/")
	cluster.runAdminCommand("settings", "--conversion-window", fixtureWindow)
	writeArchive(t, currentFourthParityPath, cluster.captureFixture(fixture{Versions: cluster.readVersions()}))
}

func (cluster *fixtureCluster) initializeCluster(flags ...string) {
	t := cluster.t
	cluster.runAdminCommand(append([]string{"init", "--tablets", "2"}, flags...)...)
	cluster.waitForNodes()
	require.NoError(t, cluster.client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}))
	require.NoError(t, cluster.client.MakeBucket(t.Context(), lockedBucket,
		minio.MakeBucketOptions{ObjectLocking: true}))
	rules := []lifecycle.Rule{{
		ID: "unused", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: "unused/"},
		Expiration: lifecycle.Expiration{Days: 1},
	}}
	require.NoError(t, cluster.client.SetBucketLifecycle(t.Context(), bucketName,
		&lifecycle.Configuration{Rules: rules}))
}

func (cluster *fixtureCluster) startPausedWave(profile string) {
	cluster.runAdminCommand("settings", "--conversion-cap", "0.01%")
	cluster.runAdminCommand("convert", "--to", profile, "--all")
	cluster.runAdminCommand("convert", "pause", "--timeout", "3m")
	cluster.runAdminCommand("settings", "--conversion-cap", "10%")
}

// packFixture requires a collection to move every small row, those of noncurrent and locked versions too.
func (cluster *fixtureCluster) packFixture(stored fixture) {
	t := cluster.t
	cluster.runAdminCommand("gc", "--wait")
	smallRowCount := 0
	for _, version := range stored.Versions {
		isDeleteMarker := version.SHA256 == [sha256.Size]byte{}
		if isDeleteMarker {
			continue
		}
		output := cluster.runAdminCommand("object", "locate", version.Bucket, version.Key,
			"--version", version.VersionID, "--json")
		for _, row := range decodeJSON[dataadmin.ObjectLocation](t, output).Rows {
			if row.Length <= mebibyte {
				require.True(t, strings.HasSuffix(row.Volume, shard.PackedSuffix), "key %s has %d bytes in volume %s",
					version.Key, row.Length, row.Volume)
				smallRowCount++
			}
		}
	}
	require.Equal(t, 14, smallRowCount)
}

// TestWriteFixtures is not parallel, so it ends before any test reads a fixture.
func TestWriteFixtures(t *testing.T) {
	if !*shouldWriteFixture {
		t.Skip("needs -write-fixture")
	}
	t.Run("cluster", writeFixture)
	t.Run("fourth-parity", writeFourthParityFixture)
	t.Run("transfers", writeTransferFixture)
}

// TestStoredFixture fails if this build cannot read what an earlier one has stored.
func TestStoredFixture(t *testing.T) {
	acquireClusterSlot(t)
	paths, err := filepath.Glob(fixturePattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".gob.gz"), func(t *testing.T) {
			if cluster := testStoredFixture(t, readArchive[fixture](t, path)); path != currentFixturePath {
				cluster.requireImportRefusal()
			}
		})
	}
}

func testStoredFixture(t *testing.T, stored fixture) *fixtureCluster {
	cluster := newFixtureCluster(t)
	cluster.extractFixture(stored)
	cluster.startNodes()
	cluster.verifyFixture(stored)
	cluster.runAdminCommand("convert", "--to", "6+3", "--all", "--wait")
	// The scrub compares all stored checksums and parity with what this build computes, and repairs a shard that
	// differs.
	cluster.runAdminCommand("scrub", "--wait")
	require.Equal(t, stored.Versions, cluster.readVersions())
	cluster.packFixture(stored)
	cluster.verifyVersions(stored)
	if stored.Features == nil {
		cluster.addMasterKey()
	}
	cluster.putObjects("added/")
	processes := cluster.processes
	cluster.stopNodes()
	require.NotContains(t, fmt.Sprint(processes[0].Stderr), "class=repair")

	// The backup precedes the moves, which have deleted the rows that it names.
	cluster.restoreBackup()
	cluster.waitForNodes()
	cluster.verifyVersions(stored)
	cluster.stopNodes()

	cluster.extractFixture(stored)
	cluster.restoreBackup()
	cluster.verifyFixture(stored)
	return cluster
}

// requireImportRefusal checks L22: a bucket of an earlier release has no record of its imports.
func (cluster *fixtureCluster) requireImportRefusal() {
	t := cluster.t
	key := decodeJSON[customerKeyPair](t, cluster.runCommandLine("key create --customer default --rights all --json"))
	client := cluster.newS3Client(key.AccessKey, key.SecretKey)
	header := http.Header{}
	header.Set(exchange.OriginTimeHeader, "2020-01-01T00:00:00Z")
	header.Set(exchange.OriginVersionHeader, "imported-version-id")
	header.Set(exchange.OriginETagHeader, "etag")
	importVersion := func(method string) int {
		target, err := client.PresignHeader(t.Context(), method, lockedBucket, "imported/"+method, time.Hour, nil, header)
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), method, target.String(), nil)
		require.NoError(t, err)
		request.Header = header
		response, err := cluster.transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for method, expectedStatus := range map[string]int{http.MethodPut: http.StatusOK, http.MethodDelete: http.StatusNoContent} {
		header.Del(exchange.OriginRestoreHeader)
		require.Equal(t, http.StatusPreconditionFailed, importVersion(method), method)
		header.Set(exchange.OriginRestoreHeader, "true")
		require.Equal(t, expectedStatus, importVersion(method), method)
	}
}

var shouldWriteFixture = flag.Bool("write-fixture", false,
	"make TestWriteFixtures replace the fixtures of the unreleased formats")

// Each fixture is in the middle of a split, so both 6+3 and 12+3 convert.
func TestStoredFixtureGetsAFourthParity(t *testing.T) {
	acquireClusterSlot(t)
	paths, err := filepath.Glob(fixturePattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".gob.gz"), func(t *testing.T) {
			stored, cluster := readArchive[fixture](t, path), newFixtureCluster(t)
			cluster.extractFixture(stored)
			cluster.startNodes()
			cluster.waitForNodes()
			raise := newCommand(t, nil, executable, "settings", "--parity-slots", "4",
				"--config", cluster.adminConfigPath)
			requireFailure(t, raise, "the metadata would not survive as many losses")
			cluster.stopNodes()

			cluster.addNodesForFourthParity()
			cluster.startNodes()
			waitUntil(t, "the tablets have 9 voters", func() bool { return cluster.countMinVoters() == 9 })
			cluster.runAdminCommand("settings", "--parity-slots", "4")
			cluster.runAdminCommand("convert", "--to", "12+4", "--all", "--wait")
			cluster.runAdminCommand("gc", "--wait")
			cluster.runAdminCommand("scrub", "--wait")
			status := cluster.waitForNodes()
			require.Equal(t, map[string]int64{"12+4": status.LogicalBytes}, status.LogicalBytesByProfile)
			require.Equal(t, 4, status.MinFaultTolerance)
			require.Contains(t, fmt.Sprint(status.Warnings),
				"9 voters tolerates 3 old disks, and 1 absent server in a cold start")
			cluster.stopNodes()

			if filepath.Base(path) >= "cluster-v3" {
				cluster.restoreBackupWithThreeParities()
				cluster.verifyVersions(stored)
			}
		})
	}
}

// addMasterKey takes a running cluster of an earlier release.
func (cluster *fixtureCluster) addMasterKey() {
	t := cluster.t
	options := minio.PutObjectOptions{ServerSideEncryption: encrypt.NewSSE()}
	_, err := cluster.client.Client.PutObject(t.Context(), bucketName, "encrypted", strings.NewReader("x"), 1, options)
	require.Equal(t, "NotImplemented", getErrorCode(err))
	findSecret := func() []string {
		directory := filepath.Join(t.TempDir(), "backup")
		cluster.runAdminCommand("metadata", "backup", directory)
		return findTexts(t, []string{directory}, fixtureSecretKey)
	}
	require.NotEmpty(t, findSecret())
	cluster.runAdminCommand("encryption", "add-master-key")
	cluster.runAdminCommand("encryption", "activate")
	require.Empty(t, findSecret())
	cluster.putObject(bucketName, "encrypted", 5000, options)
}

const fixtureWindow = "22:00-06:00 Europe/Berlin"

func TestStoredFixtureWithAFourthParity(t *testing.T) {
	acquireClusterSlot(t)
	paths, err := filepath.Glob(fourthParityPattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".gob.gz"), func(t *testing.T) {
			stored, cluster := readArchive[fixture](t, path), newFixtureCluster(t)
			cluster.addNodesForFourthParity()
			// The voters find each other's new addresses through the seeds.
			var seeds []string
			for _, node := range cluster.nodes[:9] {
				seeds = append(seeds, node.Address)
			}
			for index := range cluster.nodes {
				cluster.nodes[index].Seeds = seeds
			}
			cluster.extractFixture(stored)
			cluster.startNodes()
			profileBytes := cluster.waitForNodes().LogicalBytesByProfile
			require.Greater(t, min(profileBytes["6+4"], profileBytes["12+4"]), int64(mebibyte), profileBytes)
			cluster.verifyVersions(stored)
			require.Contains(t, cluster.runAdminCommand("settings", "--json"), fixtureWindow)

			cluster.runAdminCommand("settings", "--conversion-window", "always")
			cluster.runAdminCommand("convert", "--to", "6+4", "--all", "--wait")
			cluster.runAdminCommand("scrub", "--wait")
			require.Equal(t, 4, cluster.waitForNodes().MinFaultTolerance)
			for _, process := range cluster.processes[9:13] {
				require.NoError(t, process.Process.Kill())
			}
			require.Equal(t, stored.Versions, cluster.readVersions())
			processes := cluster.processes
			cluster.stopNodes()
			for _, process := range processes {
				require.NotContains(t, fmt.Sprint(process.Stderr), "class=repair")
			}
		})
	}
}
