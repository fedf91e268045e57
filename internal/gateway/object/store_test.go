package object_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/writepath"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

func TestStore(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	for name, test := range map[string]func(*testing.T, *testCluster){
		"Sizes": testSizes, "Ranges": testRanges, "FailedBodies": testFailedBodies, "ConditionalWrites": testConditionalWrites,
		"Listing": testListing, "RecreatedBucket": testRecreatedBucket, "DeletionRace": testDeletionRace, "ExpiredContext": testExpiredContext,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func testSizes(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	for index, size := range []int{0, 1, 4096, 4097, 6*4096 + 1, 12*4096 + 1, rowSize - 1, rowSize, rowSize + 1, 3 * rowSize} {
		data := generateBytes(byte(index), size)
		body := newBody(data)
		body.Reader = iotest.DataErrReader(iotest.HalfReader(body.Reader))
		stored, err := g.putBody("key", body, metadata.WriteCondition{})
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", md5.Sum(data)), stored.ETag)
		g.requireBytes("key", nil, data)
	}
}

func testRanges(t *testing.T, c *testCluster) {
	const partSize = 5<<20 + 3
	g, data := c.createBucket(t), generateBytes(1, partSize+rowSize+5)
	require.NoError(t, g.putBytes("single", data))
	g.putParts("multipart", data[:partSize], data[partSize:])
	size := int64(len(data))
	for _, key := range []string{"single", "multipart"} {
		g.requireBytes(key, nil, data)
		for _, boundary := range []int64{4096, chunkSize, rowSize, 6 * rowSize, partSize, partSize + rowSize} {
			for _, span := range [][2]int64{{-1, -1}, {-1, 0}, {0, 0}, {1, 2 * chunkSize}, {-4096, rowSize}} {
				first, last := boundary+span[0], boundary+span[1]
				g.requireBytes(key, &metadata.ByteRange{First: first, Last: last}, data[first:min(last+1, size)])
			}
		}
		g.requireBytes(key, &metadata.ByteRange{Last: 7, IsSuffix: true}, data[size-7:])
		g.requireBytes(key, &metadata.ByteRange{First: size - 1, Last: math.MaxInt64}, data[size-1:])
		_, err := g.getBytes(key, &metadata.ByteRange{First: size, Last: math.MaxInt64})
		requireKind(t, object.ErrInvalidRange, err)
	}
}

// finalErrorReader returns err once, together with its last bytes, and io.EOF after that.
type finalErrorReader struct {
	data *bytes.Reader
	err  error
}

func (reader *finalErrorReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.data.Read(buffer)
	if byteCount > 0 && reader.data.Len() == 0 {
		err = reader.err
	}
	return byteCount, err
}

func testFailedBodies(t *testing.T, c *testCluster) {
	g, previous, errTrailer := c.createBucket(t), generateBytes(1, 100), fmt.Errorf("read the trailer: %w", io.EOF)
	require.NoError(t, g.putBytes("key", previous))
	for _, size := range []int64{10, 2 * rowSize, 2*rowSize + 10} {
		data := generateBytes(2, int(size))
		for _, failure := range []struct {
			body     object.Body
			expected error
		}{
			{object.Body{Reader: bytes.NewReader(nil), Size: size}, writepath.ErrIncompleteBody},
			{object.Body{Reader: bytes.NewReader(data[:size/2]), Size: size}, writepath.ErrIncompleteBody},
			{object.Body{Reader: iotest.DataErrReader(bytes.NewReader(data[:size-1])), Size: size}, writepath.ErrIncompleteBody},
			{object.Body{Reader: bytes.NewReader(data), Size: size - 1}, writepath.ErrIncompleteBody},
			{object.Body{Reader: bytes.NewReader(data), Size: size, MD5: make([]byte, md5.Size)}, object.ErrBadDigest},
			{object.Body{Reader: io.MultiReader(bytes.NewReader(data), iotest.ErrReader(errTrailer)), Size: size}, errTrailer},
			{object.Body{Reader: &finalErrorReader{bytes.NewReader(data), errTrailer}, Size: size}, errTrailer},
		} {
			_, err := g.putBody("key", failure.body, metadata.WriteCondition{})
			require.ErrorIs(t, err, failure.expected)
			g.requireBytes("key", nil, previous)
		}
	}
}

func testConditionalWrites(t *testing.T, c *testCluster) {
	gateways := []*gateway{c.createBucket(t), c.startGateway(t)}
	_, err := gateways[0].putBody("key", newBody(nil), metadata.WriteCondition{IfMatch: "etag"})
	requireKind(t, metadata.ErrNoSuchKey, err)
	condition := metadata.WriteCondition{IfAbsent: true}
	for round := range 3 {
		var writers sync.WaitGroup
		winners := make(chan []byte, 6)
		for index := range cap(winners) {
			writers.Go(func() {
				data := generateBytes(byte(10*round+index), 1000+index%2*rowSize)
				if _, err := gateways[index%2].putBody("key", newBody(data), condition); err == nil {
					winners <- data
				} else {
					assert.Equal(t, metadata.ErrPreconditionFailed, errkind.GetKind(err), "error: %v", err)
				}
			})
		}
		writers.Wait()
		require.Len(t, winners, 1)
		data := <-winners
		gateways[1].requireBytes("key", nil, data)
		condition = metadata.WriteCondition{IfMatch: fmt.Sprintf("%x", md5.Sum(data))}
	}
}

func testListing(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	for _, key := range []string{"a", "b/1", "b/2", "b/3", "b/4", "b/5", "b0", "c/1", "c/2", "c/3", "d", "e"} {
		require.NoError(t, g.putBytes(key, nil))
	}
	g.deleteKeys("e", "absent", "e")
	expected := []string{"a", "b/", "b0", "c/", "d"}
	for limit := 1; limit <= len(expected)+1; limit++ {
		query := metadata.ListQuery{Delimiter: "/", Limit: limit}
		for expectedKeys := range slices.Chunk(expected, limit) {
			page, err := g.ListObjects(g.ctx, g.bucket, query)
			require.NoError(t, err)
			var keys []string
			for _, entry := range page.Entries {
				keys, query.After = append(keys, entry.Key), entry.Key
			}
			require.Equal(t, expectedKeys, keys)
			require.Equal(t, query.After != "d", page.IsTruncated)
		}
	}
}

// callbackReader is an empty reader that calls itself on each read.
type callbackReader func()

func (callback callbackReader) Read([]byte) (int, error) {
	callback()
	return 0, io.EOF
}

func testRecreatedBucket(t *testing.T, c *testCluster) {
	stale, other := c.createBucket(t), c.startGateway(t)
	recreateBucket := func() {
		other.deleteKeys("key")
		require.NoError(t, other.DeleteBucket(other.ctx, other.bucket))
		require.NoError(t, other.CreateBucket(other.ctx, other.bucket, bucketmeta.Configuration{}))
	}
	require.NoError(t, stale.putBytes("key", []byte("first")))
	requireKind(t, metadata.ErrBucketNotEmpty, other.DeleteBucket(other.ctx, other.bucket))
	requireKind(t, bucketmeta.ErrBucketExists, other.CreateBucket(other.ctx, other.bucket, bucketmeta.Configuration{}))

	recreateBucket()
	require.NoError(t, other.putBytes("key", []byte("second")))
	stale.requireBytes("key", nil, []byte("second"))

	recreateBucket()
	data := generateBytes(1, 3*rowSize)
	require.NoError(t, stale.putBytes("key", data))
	other.requireBytes("key", nil, data)

	// The first row has been registered in the old bucket by the time the body ends.
	_, err := stale.putBody("key", object.Body{Reader: io.MultiReader(bytes.NewReader(data), callbackReader(recreateBucket)), Size: 3 * rowSize}, metadata.WriteCondition{})
	requireKind(t, errkind.Unavailable, err)
	_, err = stale.HeadObject(stale.ctx, stale.bucket, "key", "")
	requireKind(t, metadata.ErrNoSuchKey, err)

	require.NoError(t, other.DeleteBucket(other.ctx, other.bucket))
	requireKind(t, bucketmeta.ErrNoSuchBucket, stale.putBytes("key", nil))
}

func testDeletionRace(t *testing.T, c *testCluster) {
	writer, deleter := c.startGateway(t), c.startGateway(t)
	for round := range 30 {
		require.NoError(t, writer.CreateBucket(writer.ctx, writer.bucket, bucketmeta.Configuration{}))
		startedAt := time.Now()
		require.NoError(t, writer.HeadBucket(writer.ctx, writer.bucket))
		// The delay sweeps the write across the round trips of the deletion.
		delay := time.Since(startedAt) * time.Duration(round) / 2
		var deletions sync.WaitGroup
		var deletionCount atomic.Int32
		for range 1 + round%2 {
			deletions.Go(func() {
				if err := deleter.DeleteBucket(deleter.ctx, deleter.bucket); err == nil {
					deletionCount.Add(1)
				} else {
					assert.Contains(t, []errkind.Kind{metadata.ErrBucketNotEmpty, bucketmeta.ErrNoSuchBucket, errkind.Unavailable}, errkind.GetKind(err), "error: %v", err)
				}
			})
		}
		time.Sleep(min(delay, 100*time.Millisecond))
		data := generateBytes(byte(round), round%3)
		err := writer.putBytes("key", data)
		deletions.Wait()
		if err == nil {
			require.Zero(t, deletionCount.Load(), "round %d deleted an acknowledged object", round)
			deleter.requireBytes("key", nil, data)
			deleter.deleteKeys("key")
		} else {
			require.Contains(t, []errkind.Kind{bucketmeta.ErrNoSuchBucket, errkind.Unavailable}, errkind.GetKind(err), "error: %v", err)
		}
		require.LessOrEqual(t, deletionCount.Load(), int32(1))
		if deletionCount.Load() == 0 {
			require.NoError(t, deleter.DeleteBucket(deleter.ctx, deleter.bucket))
		}
	}
}

func testExpiredContext(t *testing.T, c *testCluster) {
	g := c.createBucket(t)
	require.NoError(t, g.putBytes("key", []byte("data")))
	expired, cancel := context.WithTimeout(g.ctx, 0)
	defer cancel()
	g.ctx = expired
	_, err := g.getBytes("key", nil)
	requireKind(t, errkind.Unavailable, err)
	for _, size := range []int{0, 1, 2 * rowSize} {
		requireKind(t, errkind.Unavailable, g.putBytes("key", make([]byte, size)))
	}
	requireKind(t, errkind.Unavailable, g.CreateBucket(expired, "other", bucketmeta.Configuration{}))
	requireKind(t, errkind.Unavailable, g.DeleteBucket(expired, g.bucket))
}
