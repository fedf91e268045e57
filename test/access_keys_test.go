package test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/customeradmin"
)

// clientScript runs the snippets of docs/guide/clients.md's clients with other keys.
type clientScript struct {
	*clientRun
	t *testing.T
}

// newClientScript skips t if program is not installed. Its key, of the customer with that name, has the default rights.
func newClientScript(t *testing.T, cluster *testCluster, program string) clientScript {
	clients := listInstalledClients(t)
	index := slices.IndexFunc(clients, func(client backupClient) bool { return client.program == program })
	if index < 0 {
		t.SkipNow()
	}
	return clientScript{newClientRun(cluster, clients[index], t.TempDir()), t}
}

func (script clientScript) useKey(key customeradmin.KeyReport) {
	script.environment = append(script.environment, "AWS_ACCESS_KEY_ID="+key.AccessKey,
		"AWS_SECRET_ACCESS_KEY="+key.SecretKey)
}

func (script clientScript) requireError(commands, expected string) {
	script.t.Helper()
	command := newCommand(script.t, script.environment, "sh", "-euc", script.setup+commands)
	command.Dir = script.t.TempDir()
	stdout, stderr, err := captureOutput(command)
	require.Error(script.t, err, commands)
	require.Contains(script.t, stdout+stderr, expected, commands)
}

func TestRestrictedKeysWithRealClients(t *testing.T) {
	cluster := startCluster(t, "--nodes", "9", "--tablets", "1")
	t.Run("restic", func(t *testing.T) { checkAppendOnlyRestic(cluster, newClientScript(t, cluster, "restic")) })
	t.Run("AWS CLI", func(t *testing.T) { checkImportedPrefixKey(cluster, newClientScript(t, cluster, "aws")) })
	t.Run("labels, settings and generated files",
		func(t *testing.T) { checkClientDefaults(cluster, newClientScript(t, cluster, "aws")) })
	t.Run("rclone", func(t *testing.T) { checkExpiryAndQuota(cluster, newClientScript(t, cluster, "rclone")) })
}

func checkAppendOnlyRestic(cluster *testCluster, script clientScript) {
	t, owner := script.t, script.key.gateways[0]
	require.NoError(t, owner.MakeBucket(t.Context(), "restic", minio.MakeBucketOptions{}))
	key := cluster.createKey("restic", "--bucket", "restic", "--rights", "read,write")
	cluster.runAdminCommand("key", "grant", key.AccessKey, "--bucket", "restic", "--prefix", "locks/", "--rights",
		"read,write,delete")
	script.useKey(key.KeyReport)
	script.runScript(t, "restic init", "echo data > file", "restic backup file",
		`test -z "$(restic list locks --no-lock)"`)
	err := key.gateways[0].RemoveObject(t.Context(), "restic", "config", minio.RemoveObjectOptions{})
	require.Equal(t, "AccessDenied", getErrorCode(err))

	// With versioning, a key that may delete everything still destroys nothing.
	require.NoError(t, owner.EnableVersioning(t.Context(), "restic"))
	before := script.listVersions(t)
	key = cluster.createKey("restic", "--rights", "read,write,delete")
	script.useKey(key.KeyReport)
	script.runScript(t, "restic forget latest --prune")
	for _, version := range before {
		err := key.gateways[0].RemoveObject(t.Context(), "restic", version.key,
			minio.RemoveObjectOptions{VersionID: version.versionID})
		require.Equal(t, "AccessDenied", getErrorCode(err))
	}
	require.Subset(t, script.listVersions(t), before)
}

func checkImportedPrefixKey(cluster *testCluster, script clientScript) {
	t, owner := script.t, script.key.gateways[0]
	require.NoError(t, owner.MakeBucket(t.Context(), "aws", minio.MakeBucketOptions{}))
	require.NoError(t, putText(t.Context(), owner, "aws", "other/key"))
	imported := customeradmin.KeyReport{AccessKey: "former-store.user", SecretKey: "test-only/secret+of=another-store"}
	for _, expectedError := range []string{"", "already exists"} {
		command := cluster.newAdminCommand("key", "import", "--customer", "aws", "--bucket", "aws", "--prefix", "team/")
		command.Env = append(command.Environ(), "RESTRIPE_ACCESS_KEY="+imported.AccessKey,
			"RESTRIPE_SECRET_KEY="+imported.SecretKey)
		if expectedError == "" {
			require.NotContains(t, requireSuccess(t, command), imported.SecretKey)
		} else {
			requireFailure(t, command, expectedError)
		}
	}
	script.useKey(imported)
	script.runScript(
		t,
		"head -c 9000000 /dev/zero > file",
		"aws s3 cp file s3://aws/team/file",
		"aws s3 mv --recursive s3://aws/team/ .",
	)
	script.requireError("aws s3 ls s3://aws/", "AccessDenied")
	script.requireError("aws s3api copy-object --copy-source aws/other/key --bucket aws --key team/copy",
		"AccessDenied")
}

func checkExpiryAndQuota(cluster *testCluster, script clientScript) {
	const upload = "echo data > file; rclone copyto --retries 1 --ignore-times --s3-no-check-bucket file store:rclone/team/file"
	t := script.t
	require.NoError(t, script.key.gateways[0].MakeBucket(t.Context(), "rclone", minio.MakeBucketOptions{}))
	key := cluster.createKey("rclone", "--prefix", "team/", "--expires", "1h")
	script.useKey(key.KeyReport)
	script.runScript(t, upload)
	cluster.runAdminCommand("customer", "set", "rclone", "--quota", "1")
	waitUntil(t, "the quota applies", func() bool {
		return getErrorCode(putText(t.Context(), key.gateways[0], "rclone", "team/probe")) == "QuotaExceeded"
	})
	script.requireError(upload, "QuotaExceeded")
	script.runScript(t, `test "$(rclone cat store:rclone/team/file)" = data`, "rclone delete store:rclone/team/")

	expiring := cluster.createKey("rclone", "--expires", "1s")
	require.Equal(t, 1, strings.Count(cluster.runAdminCommand("key", "list", "--customer", "rclone"), "never"))
	waitUntil(t, "the key has expired", func() bool {
		return getErrorCode(keepError(expiring.gateways[0].ListBuckets(t.Context()))) == "InvalidAccessKeyId"
	})
	script.useKey(expiring.KeyReport)
	script.requireError("rclone lsd --retries 1 store:", "expired at")
}

// checkClientDefaults covers what clients send without needing it.
func checkClientDefaults(cluster *testCluster, script clientScript) {
	const bucket, sosapiPrefix = "defaults", ".system-d26a9498-cb7c-4a87-a44a-8ae204f5ba6c/"
	t := script.t
	key := cluster.createKey("veeam")
	script.useKey(key.KeyReport)
	script.runScript(
		t,
		"aws s3 mb s3://defaults",
		"head -c 9000000 /dev/zero > file",
		"aws s3 cp --storage-class STANDARD_IA file s3://defaults/large",
		"aws s3api put-public-access-block --bucket defaults --public-access-block-configuration BlockPublicAcls=true",
		`aws s3api get-public-access-block --bucket defaults | grep '"BlockPublicAcls": true'`,
		"aws s3api put-bucket-ownership-controls --bucket defaults --ownership-controls 'Rules=[{ObjectOwnership=ObjectWriter}]'",
		"aws s3api get-bucket-ownership-controls --bucket defaults | grep ObjectWriter",
	)

	ctx := t.Context()
	client, err := minio.NewCore(key.gateways[0].EndpointURL().Host, &minio.Options{
		Creds: credentials.NewStaticV2(key.AccessKey, key.SecretKey, ""), BucketLookup: minio.BucketLookupPath,
	})
	require.NoError(t, err)
	require.NoError(
		t,
		keepError(
			client.CopyObject(ctx, bucket, "large", bucket, "standard", nil, minio.CopySrcOptions{},
				minio.PutObjectOptions{}),
		),
	)
	listing, err := client.ListObjects(bucket, "", "", "", 10)
	require.NoError(t, err)
	require.Equal(t, []string{"STANDARD_IA", "STANDARD"},
		[]string{listing.Contents[0].StorageClass, listing.Contents[1].StorageClass})
	id, err := client.NewMultipartUpload(ctx, bucket, "upload", minio.PutObjectOptions{StorageClass: "ONEZONE_IA"})
	require.NoError(t, err)
	parts, err := client.ListObjectParts(ctx, bucket, "upload", id, 0, 10)
	require.NoError(t, err)
	require.Equal(t, "ONEZONE_IA", parts.StorageClass)
	require.Equal(t, "InvalidStorageClass",
		getErrorCode(putZeros(t, client, bucket, "key", 1, minio.PutObjectOptions{StorageClass: "COLD"})))

	readObject := func(key string) (string, http.Header) {
		body, _, header, err := client.GetObject(ctx, bucket, key, minio.GetObjectOptions{})
		require.NoError(t, err)
		defer body.Close()
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		return string(content), header
	}
	_, header := readObject("large")
	require.Equal(t, "STANDARD_IA", header.Get("X-Amz-Storage-Class"))
	system, _ := readObject(sosapiPrefix + "system.xml")
	require.Contains(t, system, `<ProtocolVersion>"1.0"</ProtocolVersion>`)
	capacity, _ := readObject(sosapiPrefix + "capacity.xml")
	require.Regexp(t, `<Available>[1-9]\d+</Available>`, capacity)
	cluster.runAdminCommand("customer", "set", "veeam", "--quota", "20000000")
	waitUntil(t, "capacity.xml follows the quota", func() bool {
		capacity, _ := readObject(sosapiPrefix + "capacity.xml")
		return strings.Contains(capacity,
			"<Capacity>20000000</Capacity><Available>2000000</Available><Used>18000000</Used>")
	})
	require.NoError(t, putText(ctx, client, bucket, sosapiPrefix+"system.xml"))
	system, _ = readObject(sosapiPrefix + "system.xml")
	require.Equal(t, sosapiPrefix+"system.xml", system)
}
