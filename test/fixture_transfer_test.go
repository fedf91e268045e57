package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/topology"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/rpc"
	"restripe/internal/rpc/rpctest"
	"restripe/internal/server"
	"restripe/internal/server/nodedisk"
	"restripe/internal/tablet"
	"restripe/internal/tablet/routing"
)

const (
	// Each of these buckets has a transfer of all its objects, whose first batch has stopped at another step.
	importingBucket = "importing" // The destination has the first of two chunks, and no tablet owns the batch.
	importedBucket  = "imported"  // The destination owns the batch, and the root does not know that.
	deletingBucket  = "deleting"  // The source still has its copies.
	idleBucket      = "idle"      // The batch has ended, and the second has not begun.
)

var transferBuckets = []string{importingBucket, importedBucket, deletingBucket, idleBucket}

// transferFixture is a stopped cluster with a transfer in each of transferBuckets.
type transferFixture struct {
	Cluster      fixture
	Destinations map[string]tablet.ID
}

func writeTransferFixture(t *testing.T) {
	cluster := newFixtureClusterOnHost(t, generatorHost)
	cluster.startNodes()
	cluster.initializeCluster("--range-split-objects", "0", "--upload-expiry", "1000000h")
	for _, bucket := range transferBuckets {
		cluster.fillTransferBucket(bucket)
	}
	versions := cluster.readBucketVersions(transferBuckets...)
	cluster.stopNodes()

	stored := transferFixture{Destinations: map[string]tablet.ID{}}
	host, router := cluster.openStoppedTablets()
	for _, bucket := range transferBuckets {
		stored.Destinations[bucket] = interruptTransfer(t, host, router, bucket).Destination
	}
	require.NoError(t, host.Close())
	stored.Cluster = cluster.captureFixture(fixture{Versions: versions})
	writeArchive(t, currentTransferPath, stored)
}

// fillTransferBucket stores more than one batch of 500 records, and an unfinished upload in the first. Only the
// versions of a single key can exceed a chunk of 1,000 records.
func (cluster *fixtureCluster) fillTransferBucket(bucket string) {
	t, ctx := cluster.t, cluster.t.Context()
	require.NoError(t, cluster.client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	require.NoError(t, cluster.client.EnableVersioning(ctx, bucket))
	versionCount, keyCount := 2, 510
	if bucket == importingBucket {
		versionCount, keyCount = 1010, 2
	}
	getSize := func(index int) int {
		if index%100 == 0 {
			return 1000 + index
		}
		return 0
	}
	for index := range versionCount {
		cluster.putObject(bucket, "history", getSize(index), minio.PutObjectOptions{})
	}
	require.NoError(t, cluster.client.RemoveObject(ctx, bucket, "history", minio.RemoveObjectOptions{}))
	for index := range keyCount {
		cluster.putObject(bucket, fmt.Sprintf("key/%03d", index), getSize(index), minio.PutObjectOptions{})
	}
	uploadID, err := cluster.client.NewMultipartUpload(ctx, bucket, "history", minio.PutObjectOptions{})
	require.NoError(t, err)
	_, err = cluster.client.PutObjectPart(ctx, bucket, "history", uploadID, 1, strings.NewReader(bucket),
		int64(len(bucket)), minio.PutObjectPartOptions{})
	require.NoError(t, err)
}

// openStoppedTablets leads the replicas of the stopped metadata server, without the services that would advance a
// transfer. The caller must close the host.
func (cluster *fixtureCluster) openStoppedTablets() (*tablet.Host, *routing.Router) {
	t, node := cluster.t, cluster.nodes[0]
	content, err := os.ReadFile(filepath.Join(node.Directory, "identity.json"))
	require.NoError(t, err)
	issued, err := rpc.LoadCredentials(node.CredentialsFile)
	require.NoError(t, err)
	identity := decodeJSON[struct{ State nodedisk.Identity }](t, string(content)).State
	endpoint := rpctest.StartEndpoint(t, issued, topology.Peer{ID: identity.NodeID, Address: node.Address})
	host, err := tablet.OpenHost(tablet.HostOptions{
		Directory: filepath.Join(node.Directory, server.MetadataSubdirectory),
		Self:      endpoint.Peer, Server: endpoint.Server, Client: endpoint.Client,
	})
	require.NoError(t, err)
	metadata.RegisterHandlers(host, nil, nil)
	for id := range tablet.ID(3) {
		waitUntil(t, "the tablet has a leader", func() bool { return host.GetLeader(id) != nil })
	}
	return host, routing.NewRouter(endpoint.Client, func(tablet.ID) []topology.Peer {
		return []topology.Peer{endpoint.Peer}
	})
}

// interruptTransfer takes the steps of the root's driver, up to the one that the bucket's name stands for.
func interruptTransfer(t *testing.T, host *tablet.Host, router *routing.Router, name string) bucketmeta.Transfer {
	ctx, root := t.Context(), host.GetLeader(metadata.RootTablet)
	bucket, err := bucketmeta.GetBucket.Call(ctx, router, metadata.RootTablet, name)
	require.NoError(t, err)
	// The object tablets are 1 and 2.
	source, destination := bucket.SelectTablet(""), 3-bucket.SelectTablet("")
	_, err = bucketmeta.BeginTransfer.Call(ctx, router, metadata.RootTablet, bucketmeta.TransferRequest{
		Name: name, ID: bucket.ID, Keys: keyspace.KeyRange{Start: "history"},
		Destination: destination, Reason: bucketmeta.SizeSplit,
	})
	require.NoError(t, err)
	bucket, err = tablet.View(ctx, root, func(reader tablet.Reader) (bucketmeta.Bucket, error) {
		return bucketmeta.ReadBucket(reader, name)
	})
	require.NoError(t, err)
	state := bucketmeta.TransferState{Bucket: bucket, Transfer: bucket.Directory.Transfers[0]}
	require.NoError(t, metadata.PrepareDestination(ctx, router, state))
	state, err = bucketmeta.BeginBatch(ctx, root, state, bucket.MapVersion)
	require.NoError(t, err)

	errInterrupted := errors.New("the last chunk is withheld")
	importChunk := func(chunk metadata.Chunk) error {
		if name == importingBucket && chunk.IsLast {
			return errInterrupted
		}
		return metadata.ImportChunk(ctx, host.GetLeader(destination), chunk)
	}
	batch, err := metadata.SendBatch(ctx, host.GetLeader(source), metadata.NewBatchRequest(state), importChunk)
	require.Positive(t, batch.RecordCount, "bucket %s: %v", name, err)
	if name == importingBucket {
		require.ErrorIs(t, err, errInterrupted)
		return state.Transfer
	}
	require.NoError(t, err)
	if name == importedBucket {
		return state.Transfer
	}
	state, err = bucketmeta.EndBatch(ctx, root, state, batch)
	require.NoError(t, err)
	if name == deletingBucket {
		return state.Transfer
	}
	_, err = metadata.DeleteBatch.Call(ctx, router, source, metadata.NewBatchDeletion(state))
	require.NoError(t, err)
	state, err = bucketmeta.FinishBatch(ctx, root, state)
	require.NoError(t, err)
	require.True(t, state.Bucket.Directory.IsBusy(), "the first batch has ended the transfer")
	return state.Transfer
}

func TestStoredFixtureFinishesItsTransfers(t *testing.T) {
	acquireClusterSlot(t)
	paths, err := filepath.Glob(transferPattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".gob.gz"), func(t *testing.T) {
			stored, cluster := readArchive[transferFixture](t, path), newFixtureCluster(t)
			cluster.extractFixture(stored.Cluster)
			cluster.startNodes()
			cluster.waitForNodes()
			mapClient := newMapClient(t, cluster.adminConfigPath)
			for _, name := range transferBuckets {
				var bucket bucketmeta.Bucket
				waitUntil(t, "the transfer of bucket "+name+" has ended", func() bool {
					bucket, err = bucketmeta.GetBucket.Call(t.Context(), mapClient.Router, metadata.RootTablet, name)
					return err == nil && !bucket.Directory.IsBusy()
				})
				require.Len(t, bucket.Directory.Ranges, 2, name)
				require.Equal(t, stored.Destinations[name], bucket.SelectTablet("history"), name)
			}
			require.Equal(t, stored.Cluster.Versions, cluster.readBucketVersions(transferBuckets...))
			requireExactUsage(t, cluster.runAdminCommand, "default", cluster.client)

			// The contents are still in the source, which must learn of each deletion from the destination.
			for _, name := range transferBuckets {
				cluster.completeMovedUpload(name)
				versions := cluster.client.Client.ListObjects(t.Context(), name,
					minio.ListObjectsOptions{WithVersions: true, Recursive: true})
				for failure := range cluster.client.RemoveObjects(t.Context(), name, versions, minio.RemoveObjectsOptions{}) {
					require.NoError(t, failure.Err)
				}
				require.NoError(t, cluster.client.RemoveBucket(t.Context(), name))
			}
			cluster.runAdminCommand("gc", "--wait")
			require.Zero(t, cluster.waitForNodes().LogicalBytes)
		})
	}
}

func (cluster *fixtureCluster) completeMovedUpload(bucket string) {
	t, ctx := cluster.t, cluster.t.Context()
	listing, err := cluster.client.ListMultipartUploads(ctx, bucket, "", "", "", "", 1000)
	require.NoError(t, err)
	require.Len(t, listing.Uploads, 1)
	upload := listing.Uploads[0]
	parts, err := cluster.client.ListObjectParts(ctx, bucket, upload.Key, upload.UploadID, 0, 1000)
	require.NoError(t, err)
	require.Len(t, parts.ObjectParts, 1)
	_, err = cluster.client.CompleteMultipartUpload(ctx, bucket, upload.Key, upload.UploadID,
		[]minio.CompletePart{{PartNumber: 1, ETag: parts.ObjectParts[0].ETag}}, minio.PutObjectOptions{})
	require.NoError(t, err)
	body, _, _, err := cluster.client.GetObject(ctx, bucket, upload.Key, minio.GetObjectOptions{})
	require.NoError(t, err)
	var content bytes.Buffer
	_, err = content.ReadFrom(body)
	require.NoError(t, errors.Join(err, body.Close()))
	require.Equal(t, bucket, content.String())
}
