package crash

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/storage/shardstore/memfs"
)

func TestOnlyUnreadablePartsOfADamagedPackedRowAreLost(t *testing.T) {
	const uploadCount, partSize = 20, 6000
	c := startCluster(t, newClusterOptions(erasure.Nested, wideProfile))
	client, bucket, uploadIDs := c.newS3Client(), c.getTarget().Bucket, map[string]string{}
	content := bytes.Repeat([]byte("part"), partSize/len("part"))
	var parts []minio.CompletePart
	for index := range uploadCount {
		key := fmt.Sprint("upload/", index)
		uploadID, err := client.NewMultipartUpload(c.ctx, bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		part, err := client.PutObjectPart(c.ctx, bucket, key, uploadID, 1, bytes.NewReader(content), partSize, minio.PutObjectPartOptions{})
		require.NoError(t, err)
		uploadIDs[key], parts = uploadID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}
	}
	objects := c.putObjects("objects/", []int64{partSize})
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	volume, block := c.locateFirstRow(objects[0])
	require.True(t, volume.ID.IsPacked())
	// No move takes the readable members out of the row.
	c.setShardInjector(func(_ memfs.Operation, path string) error {
		if isPackedFile(path) && !strings.HasPrefix(filepath.Base(path), volume.ID.String()) {
			return syscall.ENOSPC
		}
		return nil
	})
	for slot := range 4 {
		c.corruptDataBlock(volume, slot, block+1)
	}
	require.ErrorContains(t, c.admin.Scrub(c.ctx, true), "1 block cannot be decoded")

	lostCount := 0
	for key, uploadID := range uploadIDs {
		listing, err := client.ListObjectParts(c.ctx, bucket, key, uploadID, 0, 1)
		require.NoError(t, err)
		_, err = client.CompleteMultipartUpload(c.ctx, bucket, key, uploadID, parts, minio.PutObjectOptions{})
		if err != nil {
			require.Equal(t, "InvalidPart", minio.ToErrorResponse(err).Code)
			require.Empty(t, listing.ObjectParts)
			lostCount++
			continue
		}
		require.Len(t, listing.ObjectParts, 1)
		body, _, _, err := client.GetObject(c.ctx, bucket, key, minio.GetObjectOptions{})
		require.NoError(t, err)
		stored, err := io.ReadAll(body)
		require.NoError(t, errors.Join(err, body.Close()))
		require.Equal(t, content, stored)
	}
	require.True(t, lostCount >= 3 && lostCount <= 8, "%d parts are lost, and each of the 4 corrupt blocks has 1 or 2 members, of which one may be the object", lostCount)
}
