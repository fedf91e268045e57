package test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/admin/statusadmin"
	"restripe/internal/base/certificate"
	"restripe/internal/base/topology"
	"restripe/internal/config"
	"restripe/internal/control/coordinator/membership"
	"restripe/internal/devtools/devcluster"
	"restripe/internal/metadata"
	"restripe/internal/rpc"
)

const (
	fixturePattern = "testdata/cluster-v*.gob.gz"
	// currentFixturePath has this build's formats. The other fixtures are those of releases, and are never rewritten.
	currentFixturePath = "testdata/cluster-v5.gob.gz"
	fixtureNodeCount   = 15
	// fourthParityPattern matches the fixtures of 16 nodes with 9 metadata servers.
	fourthParityPattern     = "testdata/fourth-parity-v*.gob.gz"
	currentFourthParityPath = "testdata/fourth-parity-v5.gob.gz"
	transferPattern         = "testdata/transfers-v*.gob.gz"
	currentTransferPath     = "testdata/transfers-v5.gob.gz"
	// These test-only keys are stored in the fixture, and protect nothing.
	fixtureAccessKey = "TESTONLYFIXTUREKEY00"
	fixtureSecretKey = "test-only-secret-of-the-stored-fixture-0"
	// fixtureHost is an otherwise unused loopback address, because nodes try their stored addresses first.
	fixtureHost = "127.83.0.1"
	// generatorHost is in the stored addresses. No test listens on it, so the clusters of one fixture, which have the
	// same credentials, cannot reach each other.
	generatorHost = "127.84.0.1"
	// flashSubdirectory has the journal_directory of each node that has one.
	flashSubdirectory = "flash"
)

// fixture is a stopped cluster and its backup.
type fixture struct {
	ClusterID string
	Files     []sparseFile
	Versions  []fixtureVersion
	// CredentialFiles are the test-only authority, certificates and master keys. Fixtures 1 to 3 have none.
	CredentialFiles []sparseFile
	// Features is nil in fixtures 1 to 3.
	Features *fixtureFeatures
}

// fixtureVersion is what clients see of a version.
type fixtureVersion struct {
	Bucket, Key, VersionID, ETag, ModifiedAt, Headers string
	SHA256                                            [sha256.Size]byte
}

// fixtureCluster has one metadata server, because a single voter can move to another port by itself.
type fixtureCluster struct {
	t                    *testing.T
	directory, clusterID string
	host                 string
	// transport trusts the gateway, which serves HTTPS because SSE-C requires it.
	transport       *http.Transport
	adminConfigPath string
	nodes           []config.Server
	processes       []*exec.Cmd
	client          *minio.Core
}

func (cluster *fixtureCluster) getConfigPath(node config.Server) string {
	return filepath.Join(filepath.Dir(cluster.adminConfigPath), node.Name+".yaml")
}

func (cluster *fixtureCluster) startNodes() {
	for _, node := range cluster.nodes {
		path := cluster.getConfigPath(node)
		require.NoError(cluster.t, config.WriteFile(path, node))
		process := newCommand(cluster.t, []string{"GOMAXPROCS=2"}, executable, "server", "--config", path)
		process.Stderr = &bytes.Buffer{}
		require.NoError(cluster.t, process.Start())
		cluster.processes = append(cluster.processes, process)
	}
	// This cleanup precedes those of the commands, which would kill them.
	cluster.t.Cleanup(cluster.stopNodes)
	for _, node := range cluster.nodes {
		waitUntil(cluster.t, "node "+node.Name+" listens", func() bool {
			connection, err := net.Dial("tcp", node.Address)
			return err == nil && connection.Close() == nil
		})
	}
}

func (cluster *fixtureCluster) stopNodes() {
	for _, process := range cluster.processes {
		_ = process.Process.Signal(syscall.SIGTERM)
	}
	for index, process := range cluster.processes {
		if err := process.Wait(); err != nil || cluster.t.Failed() {
			cluster.t.Logf("node %d ended with %v:\n%s", index, err, process.Stderr)
		}
	}
	cluster.processes = nil
}

func (cluster *fixtureCluster) runAdminCommand(arguments ...string) string {
	cluster.t.Helper()
	environment := []string{
		"RESTRIPE_CONFIG=" + cluster.adminConfigPath, "RESTRIPE_ACCESS_KEY=" + fixtureAccessKey,
		"RESTRIPE_SECRET_KEY=" + fixtureSecretKey,
	}
	return requireSuccess(cluster.t, newCommand(cluster.t, environment, executable, arguments...))
}

// waitForNodes waits until the cluster is healthy with all nodes at their present addresses.
func (cluster *fixtureCluster) waitForNodes() (status statusadmin.Status) {
	waitUntil(cluster.t, "all nodes are up", func() bool {
		cluster.runAdminCommand("wait", "healthy")
		status = decodeJSON[statusadmin.Status](cluster.t, cluster.runAdminCommand("status", "--json"))
		return status.IsHealthy &&
			slices.EqualFunc(status.Nodes, cluster.nodes,
				func(actual statusadmin.NodeStatus, expected config.Server) bool {
					return actual.State == "up" && actual.Address == expected.Address
				})
	})
	return status
}

// putObject stores bytes that compress well, and still differ between the chunks of a row.
func (cluster *fixtureCluster) putObject(bucket, key string, size int, options minio.PutObjectOptions) {
	content := bytes.Repeat(fmt.Appendf(nil, "%-37s", fmt.Sprint(key, size)), size/37+1)[:size]
	options.PartSize = 5 * mebibyte
	_, err := cluster.client.Client.PutObject(cluster.t.Context(), bucket, key, bytes.NewReader(content),
		int64(size), options)
	require.NoError(cluster.t, err)
}

func (cluster *fixtureCluster) putObjects(prefix string) {
	for _, size := range []int{0, 1, 5000, 100 * kibibyte, 5*mebibyte + 1000} {
		options := minio.PutObjectOptions{
			ContentType: "text/plain", UserMetadata: map[string]string{"origin": prefix},
			UserTags: map[string]string{"class": "daily"},
		}
		cluster.putObject(bucketName, fmt.Sprint(prefix, size), size, options)
	}
	cluster.putObject(lockedBucket, "versioned", 3000+len(prefix), minio.PutObjectOptions{})
	require.NoError(cluster.t,
		cluster.client.RemoveObject(cluster.t.Context(), lockedBucket, "versioned", minio.RemoveObjectOptions{}))
	retainUntil := time.Now().UTC().AddDate(100, 0, 0)
	cluster.putObject(lockedBucket, prefix+"retained", 9000, minio.PutObjectOptions{
		Mode: minio.Compliance, RetainUntilDate: retainUntil,
	})
	cluster.putObject(lockedBucket, prefix+"held", 9000, minio.PutObjectOptions{LegalHold: minio.LegalHoldEnabled})
}

func (cluster *fixtureCluster) readVersions() []fixtureVersion {
	return cluster.readBucketVersions(bucketName, lockedBucket)
}

func (cluster *fixtureCluster) readBucketVersions(buckets ...string) (versions []fixtureVersion) {
	t := cluster.t
	for _, bucket := range buckets {
		for entry := range cluster.client.Client.ListObjects(t.Context(), bucket,
			minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
			require.NoError(t, entry.Err)
			version := fixtureVersion{
				Bucket: bucket, Key: entry.Key, VersionID: entry.VersionID, ETag: entry.ETag,
				ModifiedAt: entry.LastModified.UTC().Format(time.RFC3339Nano),
			}
			if !entry.IsDeleteMarker {
				body, _, header, err := cluster.client.GetObject(t.Context(), bucket, entry.Key,
					minio.GetObjectOptions{VersionID: entry.VersionID})
				require.NoError(t, err)
				content, err := io.ReadAll(body)
				require.NoError(t, errors.Join(err, body.Close()))
				version.SHA256 = sha256.Sum256(content)
				for _, name := range []string{
					"Content-Type", "X-Amz-Meta-Origin", "X-Amz-Tagging-Count", "X-Amz-Object-Lock-Mode",
					"X-Amz-Object-Lock-Retain-Until-Date", "X-Amz-Object-Lock-Legal-Hold",
				} {
					version.Headers += header.Get(name) + ";"
				}
			}
			versions = append(versions, version)
		}
	}
	return versions
}

func (cluster *fixtureCluster) extractFixture(stored fixture) {
	t := cluster.t
	require.NoError(t, os.RemoveAll(cluster.directory))
	writeSparseFiles(t, cluster.directory, stored.Files)
	if len(stored.CredentialFiles) == 0 {
		cluster.replaceClusterID(stored)
		return
	}
	cluster.clusterID = stored.ClusterID
	writeSparseFiles(t, filepath.Dir(cluster.adminConfigPath), stored.CredentialFiles)
	for index, node := range cluster.nodes {
		path := filepath.Join(cluster.directory, flashSubdirectory, node.Name)
		if _, err := os.Stat(path); err == nil {
			cluster.nodes[index].JournalDirectory = path
		}
	}
}

// replaceClusterID adapts a fixture without credentials to the new authority, from which the cluster ID follows.
func (cluster *fixtureCluster) replaceClusterID(stored fixture) {
	t := cluster.t
	replacer := strings.NewReplacer(stored.ClusterID, cluster.clusterID)
	paths, err := filepath.Glob(filepath.Join(cluster.directory, "*/*.json"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, []byte(replacer.Replace(string(content))), 0o600))
	}
}

func (cluster *fixtureCluster) verifyFixture(stored fixture) {
	t := cluster.t
	profileBytes := cluster.waitForNodes().LogicalBytesByProfile
	require.Greater(t, min(profileBytes["6+3"], profileBytes["12+3"]), int64(mebibyte), profileBytes)
	cluster.verifyVersions(stored)
}

// verifyVersions compares the bytes, ETags, version IDs, times and locks of all versions, and the buckets, with the
// stored ones.
func (cluster *fixtureCluster) verifyVersions(stored fixture) {
	t := cluster.t
	require.Equal(t, stored.Versions, cluster.readVersions())
	lockedCount := 0
	for _, version := range stored.Versions {
		if strings.HasSuffix(version.Key, "retained") || strings.HasSuffix(version.Key, "held") {
			err := cluster.client.RemoveObject(t.Context(), version.Bucket, version.Key, minio.RemoveObjectOptions{
				VersionID: version.VersionID, GovernanceBypass: true,
			})
			require.Equal(t, "AccessDenied", getErrorCode(err), version.Key)
			lockedCount++
		}
	}
	require.Equal(t, 4, lockedCount)
	requireExactUsage(t, cluster.runAdminCommand, "default", cluster.client)
	buckets, err := cluster.client.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Len(t, buckets, 2)
	require.ElementsMatch(t, []string{bucketName, lockedBucket}, []string{buckets[0].Name, buckets[1].Name})
	rules, err := cluster.client.GetBucketLifecycle(t.Context(), bucketName)
	require.NoError(t, err)
	require.Equal(t, "unused/", rules.Rules[0].RuleFilter.Prefix)
	if stored.Features != nil {
		cluster.verifyFeatures(stored.Features)
	}
}

// requireInitIsRefused runs init on a seed with a new disk, once the storage nodes have announced themselves.
func (cluster *fixtureCluster) requireInitIsRefused() {
	t := cluster.t
	issued, err := rpc.LoadCredentials(config.GetCredentialsPath(filepath.Dir(cluster.adminConfigPath),
		config.AdminName))
	require.NoError(t, err)
	client := rpc.NewClient(issued, &rpc.Meter{})
	defer client.Close()
	waitUntil(t, "all nodes have announced themselves", func() bool {
		state, err := membership.InspectNode.Call(t.Context(), client,
			topology.Peer{Address: cluster.nodes[0].Address}, metadata.Empty{})
		return err == nil && len(state.AnnouncedNodes) == fixtureNodeCount-1
	})
	_, stderr, err := captureOutput(newCommand(t, nil, executable, "init", "--config", cluster.adminConfigPath))
	require.Error(t, err)
	require.Contains(t, stderr, "use restripe metadata restore")
}

// restoreBackup starts the stopped cluster without its metadata server's directory.
func (cluster *fixtureCluster) restoreBackup() {
	t := cluster.t
	require.NoError(t, os.RemoveAll(cluster.nodes[0].Directory))
	cluster.runAdminCommand("format", "--config", cluster.getConfigPath(cluster.nodes[0]))
	cluster.startNodes()
	cluster.requireInitIsRefused()
	// The backup has the former address of the metadata server, at which nothing answers.
	backupDirectory := filepath.Join(cluster.directory, "backup")
	output := cluster.runAdminCommand("metadata", "restore", backupDirectory, "--json", "--risk-losing-writes")
	report := decodeJSON[backup.RestoreReport](t, output)
	require.Zero(t, report.LostRowCount)
}

// addNodesForFourthParity adds a storage node in a rack of its own, and gives 8 further nodes the metadata role.
func (cluster *fixtureCluster) addNodesForFourthParity() {
	t, configDirectory := cluster.t, filepath.Dir(cluster.adminConfigPath)
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	added := cluster.nodes[len(cluster.nodes)-1]
	added.Name, added.Rack = fmt.Sprintf("n%02d", len(cluster.nodes)), "added"
	added.Directory = filepath.Join(cluster.directory, added.Name)
	added.Address = fmt.Sprintf("%s:%d", cluster.host, ports.BasePort)
	added.CredentialsFile = config.GetCredentialsPath(configDirectory, added.Name)
	cluster.nodes = append(cluster.nodes, added)
	for index := 1; index < 9; index++ {
		cluster.nodes[index].Roles = []config.Role{config.RoleStorage, config.RoleMetadata}
	}
	require.NoError(t, config.IssueCredentials(configDirectory, cluster.nodes))
}

func (cluster *fixtureCluster) countMinVoters() int {
	voterCount := len(cluster.nodes)
	for _, tablet := range cluster.waitForNodes().Tablets {
		voterCount = min(voterCount, tablet.CurrentVoterCount)
	}
	return voterCount
}

// restoreBackupWithThreeParities restores the fixture's backup, which precedes the fourth parity and the added node.
func (cluster *fixtureCluster) restoreBackupWithThreeParities() {
	t := cluster.t
	for _, node := range cluster.nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, "metadata")))
	}
	require.NoError(t, os.RemoveAll(cluster.nodes[0].Directory))
	cluster.runAdminCommand("format", "--config", cluster.getConfigPath(cluster.nodes[0]))
	cluster.startNodes()
	issued, err := rpc.LoadCredentials(config.GetCredentialsPath(filepath.Dir(cluster.adminConfigPath),
		config.AdminName))
	require.NoError(t, err)
	client := rpc.NewClient(issued, &rpc.Meter{})
	defer client.Close()
	waitUntil(t, "all nodes have announced themselves", func() bool {
		seed := topology.Peer{Address: cluster.nodes[0].Address}
		state, err := membership.InspectNode.Call(t.Context(), client, seed, metadata.Empty{})
		return err == nil && len(state.AnnouncedNodes) == len(cluster.nodes)-1
	})
	// Nothing listens on the port that the backup has for its metadata server.
	output := cluster.runAdminCommand("metadata", "restore", filepath.Join(cluster.directory, "backup"), "--json",
		"--risk-losing-writes")
	require.Zero(t, decodeJSON[backup.RestoreReport](t, output).LostRowCount)
	cluster.waitForNodes()
}

func newFixtureCluster(t *testing.T) *fixtureCluster { return newFixtureClusterOnHost(t, fixtureHost) }

func newFixtureClusterOnHost(t *testing.T, host string) *fixtureCluster {
	ports, err := devcluster.ReservePorts(fixtureNodeCount + 1)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	formatAddress := func(offset int) string { return fmt.Sprintf("%s:%d", host, ports.BasePort+offset) }
	configDirectory, seeds := t.TempDir(), []string{formatAddress(0)}
	cluster := &fixtureCluster{
		t: t, host: host, directory: t.TempDir(), adminConfigPath: filepath.Join(configDirectory, "admin.yaml"),
	}
	for index := range fixtureNodeCount {
		name := fmt.Sprintf("n%02d", index)
		cluster.nodes = append(cluster.nodes, config.Server{
			Admin: config.Admin{Seeds: seeds, CredentialsFile: config.GetCredentialsPath(configDirectory, name)},
			Name:  name, Rack: fmt.Sprint("r", index%5), Cohort: config.DefaultCohort,
			Roles:     []config.Role{config.RoleStorage},
			Directory: filepath.Join(cluster.directory, name), Address: formatAddress(index),
			LinkBandwidth: config.DefaultLinkBandwidth, ReservedSpace: 8 * mebibyte,
		})
	}
	cluster.nodes[0].Roles = []config.Role{config.RoleStorage, config.RoleGateway, config.RoleMetadata}
	cluster.nodes[0].S3Address = formatAddress(fixtureNodeCount)
	require.NoError(t, config.IssueCredentials(configDirectory, cluster.nodes))
	adminConfig := config.Admin{
		Seeds: seeds, CredentialsFile: config.GetCredentialsPath(configDirectory, config.AdminName),
	}
	require.NoError(t, config.WriteFile(cluster.adminConfigPath, adminConfig))
	issued, err := rpc.LoadCredentials(adminConfig.CredentialsFile)
	require.NoError(t, err)
	cluster.clusterID = issued.GetClusterID()
	cluster.enableHTTPS()
	cluster.client = cluster.newS3Client(fixtureAccessKey, fixtureSecretKey)
	return cluster
}

func (cluster *fixtureCluster) enableHTTPS() {
	t, directory := cluster.t, cluster.t.TempDir()
	authorityPEM, serverPEM, err := certificate.GenerateForLoopback()
	require.NoError(t, err)
	authorityPath, serverPath := filepath.Join(directory, "ca.pem"), filepath.Join(directory, "gateway.pem")
	require.NoError(t, config.WriteSecretFile(authorityPath, authorityPEM))
	require.NoError(t, config.WriteSecretFile(serverPath, serverPEM))
	cluster.nodes[0].S3CertificateFile = serverPath
	cluster.transport = &http.Transport{TLSClientConfig: loadTLSConfig(t, authorityPath)}
	cluster.transport.TLSClientConfig.ServerName = "localhost"
	t.Cleanup(cluster.transport.CloseIdleConnections)
}

func (cluster *fixtureCluster) newS3Client(accessKey, secretKey string) *minio.Core {
	client, err := minio.NewCore(cluster.nodes[0].S3Address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1",
		BucketLookup: minio.BucketLookupPath,
		Secure:       true, Transport: cluster.transport,
	})
	require.NoError(cluster.t, err)
	return client
}

// captureFixture stops the cluster, and adds its files to stored. The nodes with a journal on flash are killed, so
// that their journals and write intents stay as a crash leaves them.
func (cluster *fixtureCluster) captureFixture(stored fixture) fixture {
	for index, node := range cluster.nodes {
		if node.JournalDirectory != "" {
			require.NoError(cluster.t, cluster.processes[index].Process.Kill())
		}
	}
	cluster.stopNodes()
	stored.ClusterID = cluster.clusterID
	stored.Files = readSparseFiles(cluster.t, cluster.directory, func(name string) bool {
		return !strings.HasPrefix(name, "reserve-")
	})
	stored.CredentialFiles = readSparseFiles(cluster.t, filepath.Dir(cluster.adminConfigPath), func(name string) bool {
		return filepath.Ext(name) != ".yaml"
	})
	return stored
}

// addMetadataServers starts servers whose only seed is the fixture's metadata server.
func (cluster *fixtureCluster) addMetadataServers(serverCount int) {
	t := cluster.t
	ports, err := devcluster.ReservePorts(serverCount)
	require.NoError(t, err)
	t.Cleanup(ports.Close)
	configDirectory := filepath.Dir(cluster.adminConfigPath)
	for index := range serverCount {
		node := cluster.nodes[1]
		node.Name = fmt.Sprintf("n%02d", len(cluster.nodes))
		node.Address = fmt.Sprintf("%s:%d", fixtureHost, ports.BasePort+index)
		node.Rack = node.Name
		node.Roles = []config.Role{config.RoleMetadata}
		node.Directory = filepath.Join(cluster.directory, node.Name)
		node.CredentialsFile = config.GetCredentialsPath(configDirectory, node.Name)
		path := filepath.Join(configDirectory, node.Name+".yaml")
		require.NoError(t, config.IssueCredentials(configDirectory, []config.Server{node}))
		require.NoError(t, config.WriteFile(path, node))
		startServer(t, path)
		cluster.nodes = append(cluster.nodes, node)
	}
}
