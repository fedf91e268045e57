package object_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"restripe/internal/base/datakey"
	"restripe/internal/base/errkind"
	"restripe/internal/gateway/object"
	"restripe/internal/gateway/writepath"
	"restripe/internal/metadata"
	"restripe/internal/metadata/bucketmeta"
)

// encryptingGateway gives each object a data key that wrappingKey wraps.
type encryptingGateway struct {
	*gateway
	wrappingKey datakey.Secret
}

func newEncryptingGateway(g *gateway) encryptingGateway {
	return encryptingGateway{g, datakey.GenerateSecret()}
}

func (g encryptingGateway) generateKey() *datakey.Key {
	return datakey.GenerateKey(datakey.Policy{Mode: datakey.ModeS3}, 1, g.wrappingKey)
}

func (g encryptingGateway) putEncrypted(key string, source io.Reader, size int) (metadata.Object, error) {
	return g.putBody(key, object.Body{
		Reader: source, Size: int64(size), DataKey: g.generateKey(),
	}, metadata.WriteCondition{})
}

func (g encryptingGateway) newRequest(key string, byteRange *metadata.ByteRange) object.GetRequest {
	return object.GetRequest{
		Bucket: g.bucket, Key: key, Range: byteRange,
		OpenKey: func(envelope *datakey.Envelope) (*datakey.Key, error) { return envelope.OpenKey(g.wrappingKey) },
	}
}

func (g encryptingGateway) requireRange(key string, data []byte, first, last int) {
	g.t.Helper()
	download, err := g.GetObject(g.ctx, g.newRequest(key, &metadata.ByteRange{First: int64(first), Last: int64(last)}))
	require.NoError(g.t, err)
	received, err := readDownload(download)
	require.NoError(g.t, err)
	require.True(g.t, bytes.Equal(data[first:last+1], received), "bytes %d to %d of key %q", first, last, key)
}

// requirePlaintext reads all of data, and ranges that start, end and lie at each of the boundaries.
func (g encryptingGateway) requirePlaintext(key string, data []byte, boundaries ...int) {
	g.t.Helper()
	last := len(data) - 1
	g.requireRange(key, data, 0, last)
	for _, offset := range append(boundaries, last, last/2, datakey.SegmentSize,
		int(datakey.GetPlaintextLength(rowSize))) {
		if offset > 0 && offset <= last {
			g.requireRange(key, data, offset-1, offset)
			g.requireRange(key, data, offset, last)
			g.requireRange(key, data, offset/3, offset-1)
		}
	}
}

// TestEncryptedObjects runs its subtests in order, because some pack the whole cluster.
func TestEncryptedObjects(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := startCluster(t)
	t.Run("Sizes", func(t *testing.T) { testEncryptedSizes(t, c) })
	t.Run("Parts", func(t *testing.T) { testEncryptedParts(t, c.createBucket(t), func() {}) })
	t.Run("MoveUnderReader", func(t *testing.T) { testEncryptedMove(t, c) })
	t.Run("ChunkSizeIsSmall", func(t *testing.T) { testEncryptedChunkIsPacked(t, c) })
	t.Run("StalledClients", func(t *testing.T) { testEncryptedStalls(t, c) })
	t.Run("WrongKey", func(t *testing.T) { testWrongDataKey(t, c) })
	t.Run("OutdatedDefault", func(t *testing.T) { testOutdatedDefaultEncryption(t, c) })
	t.Run("PutFollowsDefault", func(t *testing.T) { testPutFollowsDefaultEncryption(t, c) })
}

func testEncryptedSizes(t *testing.T, c *testCluster) {
	g := newEncryptingGateway(c.createBucket(t))
	rowBytes := int(datakey.GetPlaintextLength(rowSize))
	for index, size := range []int{
		1, 4096, datakey.SegmentSize, datakey.SegmentSize + 1, chunkSize, rowBytes, rowBytes + 1, 7 * rowSize,
	} {
		data := generateBytes(byte(index), size)
		stored, err := g.putEncrypted("key", iotest.DataErrReader(iotest.HalfReader(bytes.NewReader(data))), size)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%x", md5.Sum(data)), stored.ETag)
		require.EqualValues(t, size, stored.Size)
		g.requirePlaintext("key", data)
	}
	_, err := g.putEncrypted("key", bytes.NewReader(make([]byte, rowSize)), rowSize+1)
	requireKind(t, writepath.ErrIncompleteBody, err)
	_, err = g.putEncrypted("key", bytes.NewReader(nil), 0)
	require.NoError(t, err)
	download, err := g.GetObject(g.ctx, g.newRequest("key", nil))
	require.NoError(t, err)
	received, err := readDownload(download)
	require.NoError(t, err)
	require.Empty(t, received)
}

// testEncryptedParts replaces a part, and leaves a gap in the numbers.
// It calls interrupt between the parts and after the completion.
func testEncryptedParts(t *testing.T, plain *gateway, interrupt func()) {
	const partSize = 5<<20 + 3
	g, data := newEncryptingGateway(plain), generateBytes(1, 2*partSize+100)
	dataKey := g.generateKey()
	upload, err := g.CreateUpload(g.ctx, g.bucket, "key",
		metadata.CreateUploadRequest{Encryption: dataKey.GetEnvelope()})
	require.NoError(t, err)
	address := object.UploadAddress{Bucket: g.bucket, Key: "key", ID: upload.ID}
	uploadPart := func(number int, content []byte) metadata.PartReference {
		body := newBody(content)
		body.DataKey = dataKey
		part, err := g.UploadPart(g.ctx, address, number, body)
		require.NoError(t, err)
		return metadata.PartReference{Number: number, ETag: part.ETag}
	}
	uploadPart(2, data[:100])
	first := uploadPart(1, data[:partSize])
	interrupt()
	references := []metadata.PartReference{
		first, uploadPart(2, data[partSize:2*partSize]), uploadPart(7, data[2*partSize:]),
	}
	completed, err := g.CompleteUpload(g.ctx, address, metadata.Completion{Parts: references})
	require.NoError(t, err)
	require.Equal(t, dataKey.GetEnvelope(), completed.Encryption)
	interrupt()
	repeated, err := g.CompleteUpload(g.ctx, address, metadata.Completion{Parts: references})
	require.NoError(t, err)
	require.Equal(t, datakey.ModeS3, repeated.Encryption.GetPolicy().Mode)
	g.requirePlaintext("key", data, partSize, 2*partSize)
}

func testEncryptedMove(t *testing.T, c *testCluster) {
	g, data := newEncryptingGateway(c.createBucket(t)), generateBytes(1, 2*rowSize+30_000)
	_, err := g.putEncrypted("key", bytes.NewReader(data), len(data))
	require.NoError(t, err)
	request := g.newRequest("key", nil)
	request.Check = func(metadata.Object) error {
		c.packAndDrop(g.gateway, "key")
		return nil
	}
	download, err := g.GetObject(g.ctx, request)
	require.NoError(t, err)
	received, err := readDownload(download)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
	g.requirePlaintext("key", data, 2*rowSize)

	// The second read fills the cache, and no later one may decrypt the cache's bytes in place.
	g.Store = object.NewStore(g.cluster, 16<<20)
	for range 4 {
		g.requireRange("key", data, 0, len(data)-1)
	}
}

// The tags make these extents longer than a chunk.
func testEncryptedChunkIsPacked(t *testing.T, c *testCluster) {
	g, data := newEncryptingGateway(c.createBucket(t)), generateBytes(1, chunkSize)
	keys := []string{"a", "b", "c"}
	for _, key := range keys {
		_, err := g.putEncrypted(key, bytes.NewReader(data), len(data))
		require.NoError(t, err)
	}
	require.NoError(t, c.admin.CollectGarbage(c.ctx, true))
	for _, key := range keys {
		_, extent := g.getLastExtent(key)
		require.True(t, extent.IsPacked(), key)
		g.requirePlaintext(key, data)
	}
}

// testEncryptedStalls makes rows end and windows be revoked at offsets within segments.
func testEncryptedStalls(t *testing.T, c *testCluster) {
	const clientCount = 12
	g, uploads, data := newEncryptingGateway(c.createBucket(t)), newStalledClients(t), generateBytes(1, 2<<20)
	g.SetMemoryBudgets(9 << 20)
	uploads.startRequests(g.gateway, clientCount, func(index int, stall func()) {
		offset := 200<<10 + index
		source := io.MultiReader(bytes.NewReader(data[:offset]), callbackReader(stall), bytes.NewReader(data[offset:]))
		_, err := g.putEncrypted(fmt.Sprint(index), source, len(data))
		assert.NoError(t, err)
	})
	uploads.finishRequests()
	downloads := newStalledClients(t)
	downloads.startRequests(g.gateway, clientCount, func(index int, stall func()) {
		download, err := g.GetObject(g.ctx, g.newRequest(fmt.Sprint(index), nil))
		if assert.NoError(t, err) {
			defer download.Body.Close()
			byteCount, err := download.Body.WriteTo(&stallingWriter{0, data, stall})
			assert.NoError(t, err)
			assert.EqualValues(t, len(data), byteCount)
		}
	})
	downloads.finishRequests()
}

func testWrongDataKey(t *testing.T, c *testCluster) {
	g := newEncryptingGateway(c.createBucket(t))
	_, err := g.putEncrypted("key", bytes.NewReader(make([]byte, 100)), 100)
	require.NoError(t, err)
	_, err = g.getBytes("key", nil)
	requireKind(t, errkind.Invalid, err)
	request := g.newRequest("key", nil)
	request.OpenKey = func(*datakey.Envelope) (*datakey.Key, error) { return g.generateKey(), nil }
	_, err = g.GetObject(g.ctx, request)
	requireKind(t, errkind.Corrupt, err)
}

// The gateways of this test are not in the map, so no eviction reaches them.
func testOutdatedDefaultEncryption(t *testing.T, c *testCluster) {
	other := c.createBucket(t)
	for _, write := range []func(*gateway, *datakey.Policy) error{
		func(g *gateway, assumed *datakey.Policy) error {
			_, err := g.putBody("key", newBody([]byte("text")), metadata.WriteCondition{IfDefaultEncryption: assumed})
			return err
		},
		func(g *gateway, assumed *datakey.Policy) error {
			_, err := g.CreateUpload(g.ctx, g.bucket, "key", metadata.CreateUploadRequest{IfDefaultEncryption: assumed})
			return err
		},
	} {
		g := c.startGateway(t)
		outdated, err := g.GetDefaultEncryption(g.ctx, g.bucket)
		require.NoError(t, err)
		changed := bucketmeta.Configuration{Encryption: datakey.Policy{Mode: outdated.Mode + 1}}
		require.NoError(t, other.ChangeConfiguration(g.ctx, g.bucket, bucketmeta.ConfigurationChange{
			Field: bucketmeta.EncryptionField, Values: changed,
		}))
		requireKind(t, errkind.Unavailable, write(g, &outdated))
		current, err := g.GetDefaultEncryption(g.ctx, g.bucket)
		require.NoError(t, err)
		require.Equal(t, changed.Encryption, current)
		require.NoError(t, write(g, &current))
	}
}

func testEncryptedPartsAcrossTransfers(t *testing.T, c *rangeCluster) {
	g := c.createRangeBucket(t)
	testEncryptedParts(t, g, func() { c.moveKeys(g, "key") })
}
