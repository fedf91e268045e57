package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/clock"
	"restripe/internal/devtools/workload"
)

const (
	// slowObjectSize exceeds what a gateway and the sockets buffer. Its last row is small, so it is staged and packed.
	slowObjectSize = 30*mebibyte + 5000
	// A slow reader stalls for copyCount times copyInterval, which is longer than packing and the release of the old
	// copy take.
	copyCount    = 20
	copyInterval = 400 * time.Millisecond
)

// slowReaders stall in the download of a deleted object, and meanwhile copy a small one, while moves change the extents
// of both.
type slowReaders struct {
	stopWorkers func()

	// mutex guards the other fields.
	mutex         sync.Mutex
	refusals      []workload.Refusal
	finishedCount int
}

// startSlowReaders starts one worker for each gateway.
func (run *faultRun) startSlowReaders() *slowReaders {
	manifest, readers := run.readManifest(), &slowReaders{}
	schedule, cancel := context.WithCancel(run.t.Context())
	var workers sync.WaitGroup
	readers.stopWorkers = func() {
		cancel()
		workers.Wait()
	}
	run.t.Cleanup(readers.stopWorkers)
	for index, endpoint := range manifest.S3Endpoints {
		client, err := minio.NewCore(strings.TrimPrefix(endpoint, "http://"), &minio.Options{
			Creds: credentials.NewStaticV4(manifest.AccessKey, manifest.SecretKey, ""), Region: "us-east-1",
			BucketLookup: minio.BucketLookupPath, MaxRetries: 1,
		})
		require.NoError(run.t, err)
		workers.Go(func() {
			random, content := rand.NewChaCha8([32]byte{byte(index)}), make([]byte, slowObjectSize)
			for iteration := 0; clock.Sleep(schedule, copyInterval) == nil; iteration++ {
				_, _ = random.Read(content)
				reader := slowReader{
					faultRun: run, client: client, keyPrefix: fmt.Sprintf("slow/%d/%d/", index, iteration),
				}
				startTime := time.Now()
				err := reader.readSlowly(schedule, content)
				readers.recordOutcome(workload.Refusal{
					Endpoint: endpoint, Operation: "slow read", Key: reader.keyPrefix, StartTime: startTime,
					EndTime: time.Now(), Err: err,
				})
			}
		})
	}
	return readers
}

func (readers *slowReaders) recordOutcome(outcome workload.Refusal) {
	readers.mutex.Lock()
	defer readers.mutex.Unlock()
	if outcome.Err == nil {
		readers.finishedCount++
	} else {
		readers.refusals = append(readers.refusals, outcome)
	}
}

// verifySlowReaders requires every failure to overlap an outage of its gateway.
func (run *faultRun) verifySlowReaders(readers *slowReaders) {
	readers.stopWorkers()
	run.t.Logf("%d slow reads, %d failures", readers.finishedCount, len(readers.refusals))
	assert.Positive(run.t, readers.finishedCount)
	run.assertRefusalsOverlapOutages(readers.refusals)
}

type slowReader struct {
	*faultRun
	client    *minio.Core
	keyPrefix string
}

// readSlowly returns the error of a request, and fails the test on wrong bytes. It stalls until schedule ends at the
// latest.
func (reader slowReader) readSlowly(schedule context.Context, content []byte) (err error) {
	ctx, small := reader.t.Context(), content[:40*kibibyte]
	defer func() {
		err = errors.Join(err, reader.deleteKey("large"), reader.deleteKey("source"), reader.deleteKey("copy"))
	}()
	if err := errors.Join(reader.putContent("large", content), reader.putContent("source", small)); err != nil {
		return err
	}
	body, _, _, err := reader.client.GetObject(ctx, bucketName, reader.keyPrefix+"large", minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	if err := reader.deleteKey("large"); err != nil {
		return err
	}
	for index := 0; index < copyCount && clock.Sleep(schedule, copyInterval) == nil; index++ {
		if err := reader.verifyCopy(small); err != nil {
			return err
		}
	}
	return reader.verifyBody("large", body, content)
}

func (reader slowReader) putContent(name string, content []byte) error {
	_, err := reader.client.PutObject(reader.t.Context(), bucketName, reader.keyPrefix+name, bytes.NewReader(content),
		int64(len(content)), "", "",
		minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func (reader slowReader) deleteKey(name string) error {
	return reader.client.RemoveObject(reader.t.Context(), bucketName, reader.keyPrefix+name,
		minio.RemoveObjectOptions{})
}

func (reader slowReader) verifyCopy(expected []byte) error {
	source := minio.CopySrcOptions{Bucket: bucketName, Object: reader.keyPrefix + "source"}
	destination := minio.CopyDestOptions{Bucket: bucketName, Object: reader.keyPrefix + "copy"}
	if _, err := reader.client.Client.CopyObject(reader.t.Context(), destination, source); err != nil {
		return err
	}
	body, _, _, err := reader.client.GetObject(reader.t.Context(), bucketName, destination.Object,
		minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	return reader.verifyBody("copy", body, expected)
}

// verifyBody also checks the bytes that precede an error.
func (reader slowReader) verifyBody(name string, body io.Reader, expected []byte) error {
	received, err := io.ReadAll(body)
	isCorrect := bytes.HasPrefix(expected, received) && (err != nil || len(received) == len(expected))
	assert.True(reader.t, isCorrect, "wrong bytes in the %d that were received of key %s", len(received),
		reader.keyPrefix+name)
	return err
}

// assertDataHasMoved precedes any request for a collection, so the moves were those of the background.
func (run *faultRun) assertDataHasMoved() {
	packing := run.getStatus().Packing
	run.t.Logf("moves: %+v", packing)
	assert.Positive(run.t, packing.PackedBytes)
	assert.Positive(run.t, packing.CompactedBytes)
}
