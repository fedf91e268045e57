package test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/certadmin"
	"restripe/internal/admin/customeradmin"
	"restripe/internal/base/certificate"
	"restripe/internal/config"
)

func TestAccessControl(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "1", "--tls")
	alice, bob := cluster.createKey("alice"), cluster.createKey("bob", "--rights", "all")
	t.Run("customers are isolated", func(t *testing.T) { checkIsolation(t, alice.gateways[0], bob.gateways[0]) })
	t.Run("a recreated bucket inherits no access", func(t *testing.T) { checkRecreatedBucket(t, alice, bob) })
	t.Run("grants and revocation", func(t *testing.T) { checkGrantsAndRevocation(t, cluster, alice) })
	t.Run("secrets stay private", func(t *testing.T) {
		checkSecretsArePrivate(t, cluster, alice.SecretKey, bob.SecretKey, cluster.readManifest().SecretKey)
	})
	t.Run("node ports need credentials", func(t *testing.T) { checkNodePorts(t, cluster) })
	t.Run("methods need roles", func(t *testing.T) { checkRoles(t, cluster) })
	t.Run("access log", func(t *testing.T) { checkAccessLog(t, cluster, bob) })
	t.Run("a revoked dashboard exits", func(t *testing.T) { checkRevokedDashboard(t, cluster) })
	t.Run("certificate reload", func(t *testing.T) { checkCertificateReload(t, cluster) })
	t.Run("invalid commands", func(t *testing.T) {
		for expected, arguments := range map[string][]string{
			"--customer is required":           {"create"},
			`unknown right "list"`:             {"create", "--customer", "alice", "--rights", "read,list"},
			`bucket name "Logs"`:               {"create", "--customer", "alice", "--bucket", "Logs"},
			`"rights" not set`:                 {"grant", alice.AccessKey, "--bucket", "logs"},
			`access key "none" does not exist`: {"revoke", "none"},
			"remove the final *":               {"create", "--customer", "alice", "--prefix", "logs/*"},
			"a positive duration":              {"create", "--customer", "alice", "--expires", "0s"},
			"set both RESTRIPE_ACCESS_KEY":     {"import", "--customer", "alice"},
			"needs one access key":             {"revoke"},
		} {
			requireFailure(t, cluster.newAdminCommand(append([]string{"key"}, arguments...)...), expected)
		}
	})
}

func checkIsolation(t *testing.T, owner, other *minio.Core) {
	const bucket = "private"
	ctx := t.Context()
	require.NoError(t, owner.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	require.NoError(t, other.MakeBucket(ctx, "other", minio.MakeBucketOptions{}))
	require.NoError(t, putText(ctx, owner, bucket, "key"))
	uploadID, err := owner.NewMultipartUpload(ctx, bucket, "upload", minio.PutObjectOptions{})
	require.NoError(t, err)
	require.NoError(t, putText(ctx, other, "other", "key"))
	otherUploadID, err := other.NewMultipartUpload(ctx, "other", "upload", minio.PutObjectOptions{})
	require.NoError(t, err)

	for operation, err := range map[string]error{
		"HeadBucket":          keepError(other.BucketExists(ctx, bucket)),
		"DeleteBucket":        other.RemoveBucket(ctx, bucket),
		"GetBucketVersioning": keepError(other.GetBucketVersioning(ctx, bucket)),
		"PutBucketVersioning": other.EnableVersioning(ctx, bucket),
		"GetBucketTagging":    keepError(other.GetBucketTagging(ctx, bucket)),
		"CopyObject from":     copyText(ctx, other, bucket, "other"),
		"CopyObject to":       copyText(ctx, other, "other", bucket),
		"UploadPartCopy from": keepError(other.CopyObjectPart(ctx, bucket, "key", "other", "upload", otherUploadID,
			1, 0, -1, nil)),
		"DeleteBucketTagging": other.RemoveBucketTagging(ctx, bucket),
		"GetObjectTagging":    keepError(other.GetObjectTagging(ctx, bucket, "key", minio.GetObjectTaggingOptions{})),
		"DeleteObjectTagging": other.RemoveObjectTagging(ctx, bucket, "key", minio.RemoveObjectTaggingOptions{}),
		"ListObjectVersions": (<-other.Client.ListObjects(ctx, bucket,
			minio.ListObjectsOptions{WithVersions: true})).Err,
		"ListObjects":           keepError(other.ListObjects(bucket, "", "", "", 10)),
		"GetObject":             getText(ctx, other, bucket, "key"),
		"HeadObject":            keepError(other.StatObject(ctx, bucket, "key", minio.StatObjectOptions{})),
		"PutObject":             putText(ctx, other, bucket, "key"),
		"DeleteObject":          other.RemoveObject(ctx, bucket, "key", minio.RemoveObjectOptions{}),
		"CreateMultipartUpload": keepError(other.NewMultipartUpload(ctx, bucket, "key", minio.PutObjectOptions{})),
		"ListMultipartUploads":  keepError(other.ListMultipartUploads(ctx, bucket, "", "", "", "", 10)),
		"ListParts":             keepError(other.ListObjectParts(ctx, bucket, "upload", uploadID, 0, 10)),
		"UploadPart": keepError(other.PutObjectPart(ctx, bucket, "upload", uploadID, 1,
			strings.NewReader("x"), 1, minio.PutObjectPartOptions{})),
		"AbortMultipartUpload": other.AbortMultipartUpload(ctx, bucket, "upload", uploadID),
	} {
		require.Equal(t, "AccessDenied", getErrorCode(err), "%s: %v", operation, err)
	}
	require.Equal(t, "NoSuchUpload", getErrorCode(other.AbortMultipartUpload(ctx, "other", "upload", uploadID)))
	require.Equal(t, "BucketAlreadyExists", getErrorCode(other.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})))
	require.Equal(t, "BucketAlreadyOwnedByYou",
		getErrorCode(owner.MakeBucket(ctx, bucket, minio.MakeBucketOptions{ObjectLocking: true})))
	for expected, client := range map[string]*minio.Core{bucket: owner, "other": other} {
		buckets, err := client.ListBuckets(ctx)
		require.NoError(t, err)
		require.Len(t, buckets, 1)
		require.Equal(t, expected, buckets[0].Name)
	}
	require.NoError(t, getText(ctx, owner, bucket, "key"))
	require.NoError(t, owner.AbortMultipartUpload(ctx, bucket, "upload", uploadID))
}

// checkRecreatedBucket leaves the first owner's record in the caches of gateways 1 and 2.
func checkRecreatedBucket(t *testing.T, first, second customerKey) {
	const bucket = "reused"
	ctx := t.Context()
	require.NoError(t, first.gateways[0].MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	for _, gateway := range first.gateways {
		require.Equal(t, "NoSuchKey", getErrorCode(getText(ctx, gateway, bucket, "key")))
	}
	require.NoError(t, first.gateways[0].RemoveBucket(ctx, bucket))
	require.NoError(t, second.gateways[0].MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	require.NoError(t, putText(ctx, second.gateways[0], bucket, "key"))

	require.Equal(t, "AccessDenied", getErrorCode(putText(ctx, first.gateways[1], bucket, "key")))
	require.NoError(t, getText(ctx, second.gateways[2], bucket, "key"))
	for _, gateway := range first.gateways {
		require.Equal(t, "AccessDenied", getErrorCode(getText(ctx, gateway, bucket, "key")))
	}
}

func checkGrantsAndRevocation(t *testing.T, cluster *testCluster, manager customerKey) {
	const bucket = "granted"
	ctx := t.Context()
	require.NoError(t, manager.gateways[0].MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	key := cluster.createKey(manager.Customer, "--bucket", bucket, "--rights", "write")
	waitForCode := func(expected string) {
		for _, gateway := range key.gateways {
			waitUntil(t, "a read fails with "+expected, func() bool {
				return getErrorCode(getText(ctx, gateway, bucket, "key")) == expected
			})
		}
	}
	for _, gateway := range key.gateways {
		require.NoError(t, putText(ctx, gateway, bucket, "key"))
		require.Equal(t, "AccessDenied", getErrorCode(copyText(ctx, gateway, bucket, bucket)))
		require.Equal(t, "AccessDenied", getErrorCode(getText(ctx, gateway, bucket, "key")))
	}
	cluster.runAdminCommand("key", "grant", key.AccessKey, "--bucket", bucket, "--rights", "read")
	for _, gateway := range key.gateways {
		require.NoError(t, getText(ctx, gateway, bucket, "key"))
	}
	cluster.runAdminCommand("key", "grant", key.AccessKey, "--bucket", bucket, "--rights", "none")
	waitForCode("AccessDenied")
	cluster.runAdminCommand("key", "grant", key.AccessKey, "--bucket", bucket, "--rights", "read")
	cluster.runAdminCommand("key", "revoke", key.AccessKey)
	waitForCode("InvalidAccessKeyId")
	requireFailure(t, cluster.newAdminCommand("key", "grant", key.AccessKey, "--bucket", "*", "--rights", "all"),
		"is revoked")

	keys := decodeJSON[[]customeradmin.KeyReport](t,
		cluster.runAdminCommand("key", "list", "--customer", manager.Customer, "--json"))
	require.Len(t, keys, 2)
	require.Equal(t, map[string][]string{
		"*": {"read", "write", "delete", "manage", "delete-version", "set-retention"},
	}, keys[0].Grants)
	require.Equal(t, []bool{false, true}, []bool{keys[0].IsRevoked, keys[1].IsRevoked})
}

// checkSecretsArePrivate requires that other local users can open nothing in the cluster's directory.
func checkSecretsArePrivate(t *testing.T, cluster *testCluster, secretKeys ...string) {
	entries, err := os.ReadDir(cluster.directory)
	require.NoError(t, err)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %s", entry.Name(), info.Mode())
	}
	// An operator may have created a node's directory with any mode, so its subdirectories must be private too.
	for _, subdirectory := range []string{"metadata", "shards", "journal"} {
		info, err := os.Stat(filepath.Join(cluster.readManifest().Nodes[0].Directory, subdirectory))
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "%s has mode %s", subdirectory, info.Mode())
	}
	keyFile, err := os.Create(filepath.Join(t.TempDir(), "key.env"))
	require.NoError(t, err)
	defer keyFile.Close()
	require.NoError(t, keyFile.Chmod(0o644))
	command := cluster.newAdminCommand("key", "create", "--customer", "carol")
	command.Stdout = keyFile
	require.NoError(t, command.Run())
	info, err := keyFile.Stat()
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())

	outputs := cluster.runAdminCommand("key", "list", "--json") + cluster.runAdminCommand("status", "--json")
	for _, subdirectory := range []string{"logs", "config"} {
		files := os.DirFS(filepath.Join(cluster.directory, subdirectory))
		names, err := fs.Glob(files, "*")
		require.NoError(t, err)
		for _, name := range names {
			content, err := fs.ReadFile(files, name)
			require.NoError(t, err)
			outputs += string(content)
		}
	}
	for _, secretKey := range secretKeys {
		require.False(t, strings.Contains(outputs, secretKey),
			"a log, a configuration file or a listing holds a secret key")
	}
}

func checkAccessLog(t *testing.T, cluster *testCluster, key customerKey) {
	// waitForLine returns the fields that follow prefix.
	waitForLine := func(prefix string) map[string]any {
		var line string
		waitUntil(t, "the access log has the request", func() bool {
			content, err := os.ReadFile(filepath.Join(cluster.directory, "logs", "n00.access.jsonl"))
			require.NoError(t, err)
			_, rest, _ := strings.Cut(string(content), prefix)
			var isComplete bool
			line, _, isComplete = strings.Cut(rest, "\n")
			return isComplete
		})
		return decodeJSON[map[string]any](t, "{"+line)
	}
	gateway := key.gateways[0].Client
	require.NoError(t, gateway.MakeBucket(t.Context(), "logged", minio.MakeBucketOptions{}))
	require.NoError(t, gateway.EnableVersioning(t.Context(), "logged"))
	upload, err := gateway.PutObject(t.Context(), "logged", "key", strings.NewReader("a"), 1, minio.PutObjectOptions{})
	require.NoError(t, err)
	require.NotEmpty(t, upload.VersionID)
	require.Equal(t, upload.VersionID, waitForLine(`"path":"/logged/key",`)["version_id"])

	// The gateway asks the root for a bucket that it does not know.
	err = getText(t.Context(), key.gateways[0], "missing", "key")
	fields := waitForLine(fmt.Sprintf(`"request_id":%q,`, minio.ToErrorResponse(err).RequestID))
	require.Positive(t, fields["metadata_us"])
	require.LessOrEqual(t, fields["metadata_us"], fields["duration_us"])
	require.Zero(t, fields["storage_us"])
	require.Contains(t, fields["slowest_node"], "127.0.0.1:")
}

func checkRevokedDashboard(t *testing.T, cluster *testCluster) {
	output := cluster.runAdminCommand("credentials", "issue", "viewer", "--role", "monitor", "--json")
	configFile := decodeJSON[certadmin.IssueReport](t, output).ConfigFile
	dashboard := newCommand(t, nil, executable, "dashboard", "--listen", "127.0.0.1:0", "--config", configFile)
	var stderr strings.Builder
	dashboard.Stderr = &stderr
	stdout, err := dashboard.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dashboard.Start())
	_, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	cluster.runAdminCommand("credentials", "revoke", "viewer", "--timeout", "3m")
	require.Error(t, dashboard.Wait())
	require.Contains(t, stderr.String(), "has been revoked")
}

func checkCertificateReload(t *testing.T, cluster *testCluster) {
	manifest := cluster.readManifest()
	authorityPEM, serverPEM, err := certificate.GenerateForLoopback()
	require.NoError(t, err)
	require.NoError(t, config.WriteSecretFile(filepath.Join(cluster.directory, "tls", "gateway.pem"), serverPEM))
	require.NoError(t, config.WriteSecretFile(manifest.CAFile, authorityPEM))
	for _, endpoint := range manifest.S3Endpoints {
		waitUntil(t, endpoint+" serves the new certificate", func() bool {
			connection, err := tls.Dial("tcp", strings.TrimPrefix(endpoint, "https://"),
				loadTLSConfig(t, manifest.CAFile))
			return err == nil && connection.Close() == nil
		})
	}
	for _, subcommand := range []string{"load", "verify"} {
		requireSuccess(t, newCommand(t, nil, executable, "bench", subcommand, "--cluster", cluster.directory,
			"--count", "4"))
	}
}
