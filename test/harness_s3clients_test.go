package test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// Each client that can copy on the server moves the large files away and back, so its restore reads copies. The bucket
// of the AWS CLI is versioned, so that also leaves noncurrent versions and delete markers.
var backupClients = []backupClient{
	{"restic", "restic", "restic backup ~/documents/small; restic forget latest --prune", "restic check --read-data"},
	{
		"rclone", "rclone",
		"rclone move store:rclone/documents/large store:rclone/moved; rclone move store:rclone/moved store:rclone/documents/large",
		"rclone check ~/documents store:rclone/documents",
	},
	{
		"s5cmd", "s5cmd",
		"s5cmd mv 's3://s5cmd/documents/large/*' s3://s5cmd/moved/; s5cmd mv 's3://s5cmd/moved/*' s3://s5cmd/documents/large/", "",
	},
	{
		"aws", "AWS CLI",
		"aws s3 mv --recursive s3://aws/documents/large s3://aws/moved; aws s3 mv --recursive s3://aws/moved s3://aws/documents/large", "",
	},
}

// backupClient is a program with a snippet in docs/guide/clients.md. Its bucket and its customer have the program's
// name.
type backupClient struct {
	program, heading string
	// changeCommands run after the snippet's backup, and checkCommands after each restore. Each is a shell script.
	changeCommands, checkCommands string
}

// clientRun is one backupClient on one cluster.
type clientRun struct {
	backupClient
	key         customerKey
	environment []string
	// The snippet consists of setup, which sets variables, then backup, and then restore, which is its last line.
	setup, backup, restore string
	versions               []objectVersion
}

// runScript runs the setup and then scripts in a new working directory, which it returns.
func (run *clientRun) runScript(t *testing.T, scripts ...string) string {
	command := newCommand(t, run.environment, "sh", "-euc", run.setup+strings.Join(scripts, "\n"))
	command.Dir = t.TempDir()
	requireSuccess(t, command)
	return command.Dir
}

func (run *clientRun) listVersions(t *testing.T) (versions []objectVersion) {
	for object := range run.key.gateways[0].ListObjectsIter(t.Context(), run.program,
		minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
		require.NoError(t, object.Err)
		versions = append(versions, objectVersion{
			object.Key, object.VersionID, object.ETag, object.Size, object.LastModified,
		})
	}
	return versions
}

// objectVersion holds what neither a conversion nor a repair may change.
type objectVersion struct {
	key, versionID, etag string
	size                 int64
	modifiedAt           time.Time
}

// listInstalledClients skips t if there is none.
func listInstalledClients(t *testing.T) []backupClient {
	clients := slices.DeleteFunc(slices.Clone(backupClients), func(client backupClient) bool {
		_, err := exec.LookPath(client.program)
		if err != nil {
			require.NotEqual(t, "true", os.Getenv("CI"), "%s must be on PATH when CI=true", client.program)
			t.Logf("%s is not on PATH", client.program)
		}
		return err != nil
	})
	if len(clients) == 0 {
		t.SkipNow()
	}
	return clients
}

func newClientRun(cluster *testCluster, client backupClient, homeDirectory string) *clientRun {
	manifest := cluster.readManifest()
	run := &clientRun{backupClient: client, key: cluster.createKey(client.program)}
	run.environment = []string{
		"HOME=" + homeDirectory, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=" + run.key.AccessKey, "AWS_SECRET_ACCESS_KEY=" + run.key.SecretKey,
		"AWS_ENDPOINT_URL=" + manifest.S3Endpoints[0],
	}
	if manifest.CAFile != "" {
		run.environment = append(run.environment, "SSL_CERT_FILE="+manifest.CAFile,
			"RCLONE_S3_SSE_CUSTOMER_ALGORITHM=AES256", "RCLONE_S3_SSE_CUSTOMER_KEY="+run.key.SecretKey[:32])
	}
	document, err := os.ReadFile("../docs/guide/clients.md")
	require.NoError(cluster.t, err)
	_, snippet, isFound := strings.Cut(string(document), "### "+client.heading+"\n\n```sh\n")
	require.True(cluster.t, isFound, "docs/guide/clients.md has no snippet under %q", client.heading)
	snippet, _, _ = strings.Cut(snippet, "```")
	for line := range strings.Lines(snippet) {
		if strings.HasPrefix(line, client.program) {
			run.backup, run.restore = run.backup+run.restore, line
		} else {
			run.setup += line
		}
	}
	return run
}
