package crash

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/admin/backup"
	"restripe/internal/base/errkind"
	"restripe/internal/control/ranges/rangestest"
	"restripe/internal/devtools/workload"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
	"restripe/internal/metadata/keyspace"
	"restripe/internal/metadata/suspension"
	"restripe/internal/tablet"
)

// backupWriter replaces one key after the other with a body or an upload that takes long enough to span transfers.
type backupWriter struct {
	*transferCluster
	keyPrefix string
	// writtenCount is the number of acknowledged writes. Write i has the key i modulo backupKeyCount.
	writtenCount atomic.Int64
}

func (writer *backupWriter) getKey(index int64) string {
	return fmt.Sprint(writer.keyPrefix, index%backupKeyCount)
}

// getContent begins with index.
func (writer *backupWriter) getContent(index int64) []byte {
	return append(fmt.Appendf(nil, "%8d", index), generateContent(byte(index), 3*rowSize)...)
}

func (writer *backupWriter) writeNextKey() error {
	index := writer.writtenCount.Load()
	key, content := writer.getKey(index), writer.getContent(index)
	body := io.MultiReader(
		bytes.NewReader(content[:len(content)-1]),
		delayingReader{},
		bytes.NewReader(content[len(content)-1:]),
	)
	if index%3 == 0 {
		_, err := writer.core.PutObject(
			writer.ctx,
			writer.bucket,
			key,
			body,
			int64(len(content)),
			"",
			"",
			minio.PutObjectOptions{},
		)
		return err
	}
	uploadID, err := writer.core.NewMultipartUpload(writer.ctx, writer.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	part, err := writer.sendPart(key, uploadID, 1, body, len(content))
	if err == nil {
		_, err = writer.core.CompleteMultipartUpload(
			writer.ctx,
			writer.bucket,
			key,
			uploadID,
			[]minio.CompletePart{part},
			minio.PutObjectOptions{},
		)
	}
	return err
}

// requireRestored requires that each key has the whole content of its last write before the backup, or of a later one.
func (writer *backupWriter) requireRestored(writtenCount int64) {
	for oldest := writtenCount - backupKeyCount; oldest < writtenCount; oldest++ {
		content, err := writer.readContent(writer.getKey(oldest), minio.GetObjectOptions{})
		require.NoError(writer.t, err)
		var index int64
		_, err = fmt.Sscan(string(content[:8]), &index)
		require.NoError(writer.t, err)
		require.GreaterOrEqual(writer.t, index, oldest)
		require.True(
			writer.t,
			bytes.Equal(writer.getContent(index), content),
			"write %d of key %q",
			index,
			writer.getKey(oldest),
		)
	}
}

const backupKeyCount = 4

type delayingReader struct{}

func (delayingReader) Read([]byte) (int, error) {
	time.Sleep(rand.N(200 * time.Millisecond))
	return 0, io.EOF
}

func TestBackupDuringTransfersRestoresWhole(t *testing.T) {
	// The deleted versions of a backup stay readable.
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.GarbageDelay = time.Hour })
	objects := c.putObjects("static/", slices.Concat(largeSizes, smallSizes, smallSizes))
	shuffler := rangestest.StartShuffler(t, c.client, 1)
	var isStopped atomic.Bool
	var running sync.WaitGroup
	stopWriters := func() {
		isStopped.Store(true)
		running.Wait()
	}
	defer stopWriters()
	writers := make([]*backupWriter, 6)
	for index := range writers {
		writer := &backupWriter{transferCluster: c, keyPrefix: fmt.Sprint("written/", index, "/")}
		writers[index] = writer
		running.Go(func() {
			for !isStopped.Load() && assert.NoError(t, writer.writeNextKey()) {
				writer.writtenCount.Add(1)
			}
		})
	}
	c.waitUntil("every key is written", func() string {
		if slices.ContainsFunc(
			writers,
			func(writer *backupWriter) bool { return writer.writtenCount.Load() < backupKeyCount },
		) {
			return "missing keys"
		}
		return ""
	})
	// Each backup compares its snapshots, and the last one is restored.
	var directory string
	writtenCounts := make([]int64, len(writers))
	for range 5 {
		c.waitForTransfers(shuffler, 4)
		for index, writer := range writers {
			writtenCounts[index] = writer.writtenCount.Load()
		}
		directory = c.backUpMetadata()
	}
	c.waitForTransfers(shuffler, 4)
	shuffler.StopTransfers()
	stopWriters()

	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	for index, writer := range writers {
		writer.requireRestored(writtenCounts[index])
	}
	require.Len(t, c.listKeys(""), len(objects)+len(writers)*backupKeyCount)
	c.requireUnreadable(nil)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForTransfers(rangestest.StartShuffler(t, c.client, 2), 4)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
}

// The exports of the first and the last of many tablets do not overlap.
func TestBackupExportsAHomeAgainAfterACompletion(t *testing.T) {
	const home, owner tablet.ID = 1, 24
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.TabletCount = int(owner) })
	c.moveBucketTo(home)
	content, uploadID := generateContent(1, 2*rowSize), c.createUpload("key")
	c.moveBucketTo(owner)
	directory := filepath.Join(t.TempDir(), "backup")
	completeUpload := sync.OnceFunc(func() {
		part, err := c.sendPart("key", uploadID, 1, bytes.NewReader(content), len(content))
		assert.NoError(t, err)
		_, err = c.core.CompleteMultipartUpload(
			c.ctx,
			c.bucket,
			"key",
			uploadID,
			[]minio.CompletePart{part},
			minio.PutObjectOptions{},
		)
		assert.NoError(t, err)
	})
	// A backup creates the file of a tablet directly before its export.
	_, err := c.admin.BackUpMetadata(hookContext{c.ctx, func() {
		if _, err := os.Stat(filepath.Join(directory, fmt.Sprintf("tablet-%d.v1", owner))); err == nil {
			completeUpload()
		}
	}}, directory)
	require.NoError(t, err)
	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireContent("key", minio.GetObjectOptions{}, content)
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.removeBucket(c.bucket)
	c.requireEmptyDisks()
}

// F762. Each of two tablets commits an upload with parts in the other directly before each of its exports.
func TestBackupEndsWhileCompletionsContinue(t *testing.T) {
	const first, last tablet.ID = 1, 24
	const uploadCount = 20
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.TabletCount = int(last) })
	other := &transferCluster{testCluster: c.testCluster, core: c.core, bucket: "other"}
	require.NoError(t, c.core.MakeBucket(c.ctx, other.bucket, minio.MakeBucketOptions{}))
	content, directory := []byte("content"), filepath.Join(t.TempDir(), "backup")
	var completions sync.WaitGroup
	newHook := func(c *transferCluster, home, owner tablet.ID) func() {
		c.moveBucketTo(home)
		var uploadIDs []string
		for index := range uploadCount {
			uploadIDs = append(uploadIDs, c.createUpload(fmt.Sprint(index)))
		}
		c.moveBucketTo(owner)
		var mutex sync.Mutex
		wasEmpty := false
		return func() {
			mutex.Lock()
			defer mutex.Unlock()
			info, err := os.Stat(filepath.Join(directory, fmt.Sprintf("tablet-%d.v1", owner)))
			isEmpty := err == nil && info.Size() == 0
			isStarting := isEmpty && !wasEmpty
			if wasEmpty = isEmpty; !isStarting || len(uploadIDs) == 0 {
				return
			}
			key, uploadID, isDone := fmt.Sprint(uploadCount-len(uploadIDs)), uploadIDs[0], make(chan struct{})
			uploadIDs = uploadIDs[1:]
			completions.Go(func() {
				defer close(isDone)
				part, err := c.sendPart(key, uploadID, 1, bytes.NewReader(content), len(content))
				assert.NoError(t, err)
				ctx, cancel := context.WithTimeout(c.ctx, suspension.Duration/2)
				defer cancel()
				_, err = c.core.CompleteMultipartUpload(ctx, c.bucket, key, uploadID, []minio.CompletePart{part},
					minio.PutObjectOptions{})
				assert.NoError(t, err)
			})
			// A paused completion waits for this export.
			select {
			case <-isDone:
			case <-time.After(500 * time.Millisecond):
			}
		}
	}
	completeInLast, completeInFirst := newHook(c, first, last), newHook(other, last, first)
	_, err := c.admin.BackUpMetadata(hookContext{c.ctx, func() { completeInFirst(); completeInLast() }}, directory)
	completions.Wait()
	require.NoError(t, err)
	c.wipeMetadata()
	c.restoreMetadata(directory)
	for _, restored := range []*transferCluster{c, other} {
		keys := restored.listKeys("")
		require.NotEmpty(t, keys)
		for _, key := range keys {
			restored.requireContent(key, minio.GetObjectOptions{}, content)
		}
	}
}

func TestPausedCompletionWaitsForItsResumption(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	uploadID := c.createUpload("key")
	parts := []minio.CompletePart{c.putPart("key", uploadID, 1, []byte("content"))}
	c.moveBucket()
	updateSuspensions := func(actions ...suspension.Action) {
		for _, action := range actions {
			for _, id := range c.syncMap().ListObjectTablets() {
				_, err := suspension.Update.Call(c.ctx, c.client.Router, id, suspension.Request{Action: action})
				require.NoError(t, err)
			}
		}
	}
	pausedAt, completedAt := time.Now(), make(chan time.Time, 1)
	updateSuspensions(suspension.Begin, suspension.PauseCommits, suspension.Renew)
	go func() {
		_, err := c.core.CompleteMultipartUpload(c.ctx, c.bucket, "key", uploadID, parts, minio.PutObjectOptions{})
		assert.NoError(t, err)
		completedAt <- time.Now()
	}()
	time.Sleep(500 * time.Millisecond)
	// On a slow machine the pause may have expired, which takes 5 s.
	resumedAt := pausedAt.Add(min(time.Since(pausedAt), 4*time.Second))
	updateSuspensions(suspension.ResumeCommits)
	require.True(t, (<-completedAt).After(resumedAt))
	c.requireContent("key", minio.GetObjectOptions{}, []byte("content"))
}

// F1370. The suspension keeps the commit and the abort from the home of the parts.
func TestRepeatedCompletionDoesNotWaitForABackup(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	completedID, abortedID := c.createUpload("key"), c.createUpload("key")
	parts := []minio.CompletePart{c.putPart("key", completedID, 1, []byte("content"))}
	c.putPart("key", abortedID, 1, []byte("content"))
	home := c.moveBucket()
	_, err := suspension.Update.Call(c.ctx, c.client.Router, home, suspension.Request{Action: suspension.Begin})
	require.NoError(t, err)
	completeUpload := func(uploadID string, options minio.PutObjectOptions) (minio.UploadInfo, error) {
		return c.core.CompleteMultipartUpload(c.ctx, c.bucket, "key", uploadID, parts, options)
	}
	completed, err := completeUpload(completedID, minio.PutObjectOptions{})
	require.NoError(t, err)

	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	_, err = completeUpload(abortedID, ifAbsent)
	require.Equal(t, "PreconditionFailed", minio.ToErrorResponse(err).Code)
	require.NoError(t, c.core.AbortMultipartUpload(c.ctx, c.bucket, "key", abortedID))
	require.NoError(t, c.core.RemoveObject(c.ctx, c.bucket, "key", minio.RemoveObjectOptions{}))

	requireFirstAnswers := func() {
		repeated, err := completeUpload(completedID, minio.PutObjectOptions{})
		require.NoError(t, err)
		require.Equal(t, completed, repeated)
		_, err = completeUpload(abortedID, minio.PutObjectOptions{})
		require.Equal(t, "NoSuchUpload", minio.ToErrorResponse(err).Code)
	}
	requireFirstAnswers()
	// The decisions stay in the outbox of the former owner.
	c.moveBucket()
	requireFirstAnswers()
	_, err = suspension.Update.Call(c.ctx, c.client.Router, home, suspension.Request{Action: suspension.Renew})
	require.NoError(t, err, "the suspension must have outlasted the repetitions")
}

func TestRestoreOfForeignContentsThatWereDeleted(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	freed, kept := c.putObjects("freed/", largeSizes[1:]), c.putObjects("kept/", largeSizes)
	c.moveBucket()
	other := &transferCluster{testCluster: c.testCluster, core: c.core, bucket: "other"}
	require.NoError(t, c.core.MakeBucket(c.ctx, other.bucket, minio.MakeBucketOptions{}))
	other.putSmallContents("key", 3)
	other.putPart("upload", other.createUpload("upload"), 1, generateContent(1, rowSize))
	other.moveBucket()
	directory := c.backUpMetadata()
	require.NoError(t, c.s3.DeleteObjects(c.ctx, freed))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	// The second bucket is deleted before the export of the root.
	c.removeBucket(other.bucket)
	replaceRootFile(t, directory, c.backUpMetadata())

	c.wipeMetadata()
	c.restoreMetadata(directory)
	c.requireUnreadable(freed)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, kept))
	require.NoError(t, c.s3.DeleteObjects(c.ctx, freed))
	require.NoError(t, c.admin.FreeGarbage(c.ctx, true))
	c.releaseQuarantine(kept)
}

func TestBackupOfAHashedBucketDuringItsConversion(t *testing.T) {
	c := startTransferCluster(t, func(settings *metadata.Settings) { settings.RangeSplitObjects = 0 })
	var objects []workload.Object
	for _, prefix := range []string{"a", "b", "c", "d", "e"} {
		objects = append(objects, c.putObjects(prefix+"/", smallSizes[:10])...)
	}
	// Each backup stops the conversion after some of its sources.
	var directory, start string
	for index, end := range []string{"b", "c", "d", "e"} {
		c.beginTransfer(bucketmeta.TransferRequest{
			Keys: keyspace.KeyRange{
				Start: start,
				End:   end,
			},
			Destination: tablet.ID(1 + index),
			Reason:      bucketmeta.Conversion,
		})
		start, directory = end, c.backUpMetadata()
	}
	c.wipeMetadata()
	c.restoreMetadata(directory)
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	require.Len(t, c.listKeys(""), len(objects))
	require.NoError(t, c.admin.ReleaseQuarantine(c.ctx))
	c.waitForIdleBucket()
	require.NoError(t, c.s3.VerifyObjects(c.ctx, objects))
	c.removeBucket(c.bucket)
	c.requireEmptyDisks()
}

func TestBackupWhoseRootContradictsTheMarkersIsRefused(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	directory := c.backUpMetadata()
	c.moveBucket()
	replaceRootFile(t, directory, c.backUpMetadata())
	_, err := backup.Open(directory)
	require.ErrorIs(t, err, errkind.Corrupt)
	require.ErrorContains(t, err, `disagree on the owner of the keys from "" of bucket "bucket"`)
}

func TestCollectionWaitsForABackupToDeliverDeletions(t *testing.T) {
	c := startTransferCluster(t, keepSettings)
	objects := c.putObjects("objects/", largeSizes)
	home := c.moveBucket()
	updateSuspension := func(id tablet.ID, action suspension.Action) error {
		_, err := suspension.Update.Call(c.ctx, c.client.Router, id, suspension.Request{Action: action})
		return err
	}
	require.NoError(t, updateSuspension(home, suspension.Begin))
	require.NoError(t, c.s3.DeleteObjects(c.ctx, objects))
	require.NoError(t, c.admin.CollectGarbage(c.ctx, false))
	collected := make(chan error, 1)
	go func() { collected <- c.admin.CollectGarbage(c.ctx, true) }()
	// The waiting command has sent its first request.
	c.waitUntil("two collections are requested", func() string {
		if epoch := c.syncMap().CollectionEpoch; epoch < 2 {
			return fmt.Sprint("epoch ", epoch)
		}
		return ""
	})
	require.Equal(t, sumSizes(objects), c.getStatus().LogicalBytes)
	require.Empty(t, collected)
	require.NoError(t, updateSuspension(home, suspension.End))
	require.NoError(t, <-collected)
	for _, node := range c.storageNodes {
		require.False(t, node.hasShardBytes(), "node %s", node.settings.Name)
	}
	require.ErrorIs(t, updateSuspension(home, suspension.Renew), errkind.Conflict)
}
