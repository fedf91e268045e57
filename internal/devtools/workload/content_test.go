package workload

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContentIsIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	for version := range uint64(64) {
		_, err := io.Copy(writer, Object{Key: "key", Version: version + 1, Size: 4096}.NewReader(Range{0, 4096}))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), 64*4096)
}

func BenchmarkGenerateContent(b *testing.B) {
	object, buffer := Object{Key: "key", Version: 1, Size: 1 << 20}, make([]byte, 1<<20)
	b.SetBytes(object.Size)
	for b.Loop() {
		_, err := io.ReadFull(object.NewReader(Range{0, object.Size}), buffer)
		require.NoError(b, err)
	}
}

func BenchmarkVerifyContent(b *testing.B) {
	object := Object{Key: "key", Version: 1, Size: 1 << 20}
	content, err := io.ReadAll(object.NewReader(Range{0, object.Size}))
	require.NoError(b, err)
	b.SetBytes(object.Size)
	for b.Loop() {
		require.NoError(b, object.VerifyContent(bytes.NewReader(content), Range{0, object.Size}))
	}
}
