package datakey

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/base/codec"
	"restripe/internal/base/errkind"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func newTestKey() *Key { return GenerateKey(Policy{Mode: ModeS3}, 1, GenerateSecret()) }

func sealBytes(cipher *BodyCipher, plaintext []byte, bodyOffset int64, bufferSize int) []byte {
	stored := make([]byte, GetStoredLength(int64(len(plaintext))))
	cipher.SealSegments(NewCursor(slices.Collect(slices.Chunk(stored, bufferSize))), plaintext, bodyOffset)
	return stored
}

func TestSegmentsDecryptInAnyRangeAndBuffers(t *testing.T) {
	cipher := newTestKey().NewBodyCipher([16]byte{1}, [16]byte{2})
	const bodyOffset = 12345
	for _, size := range []int64{1, SegmentSize - 1, SegmentSize, SegmentSize + 1, 3*SegmentSize + 7} {
		plaintext := generateBytes(int(size))
		require.Equal(t, size, GetPlaintextLength(GetStoredLength(size)))
		stored := sealBytes(cipher, plaintext, bodyOffset, 1<<20)
		requireOpened := func(start, end int64, bufferSize int) {
			opened := bytes.Clone(stored[GetStoredLength(start):GetStoredLength(end)])
			source := NewCursor(slices.Collect(slices.Chunk(opened, bufferSize)))
			require.NoError(t, cipher.OpenSegments(*source, end-start, bodyOffset+start))
			require.Equal(t, plaintext[start:end], slices.Concat(source.TakeSlices(end-start)...))
		}
		for _, bufferSize := range []int{7, 4096, storedSegmentSize, storedSegmentSize + 1} {
			require.Equal(t, stored, sealBytes(cipher, plaintext, bodyOffset, bufferSize))
			for _, offset := range []int64{0, size / 2, size - 1} {
				start, end := AlignRange(offset, offset+1, size)
				requireOpened(start, end, bufferSize)
			}
			requireOpened(0, size, bufferSize)
		}
	}
}

func TestChangedSegmentsAreRefused(t *testing.T) {
	key, plaintext := newTestKey(), generateBytes(2*SegmentSize)
	cipher := key.NewBodyCipher([16]byte{1}, [16]byte{2})
	stored := sealBytes(cipher, plaintext, 0, 1<<20)
	flipped := bytes.Clone(stored)
	flipped[storedSegmentSize+5] ^= 1
	for name, read := range map[string]struct {
		cipher     *BodyCipher
		stored     []byte
		bodyOffset int64
	}{
		"flipped bit":      {cipher, flipped, 0},
		"swapped segments": {cipher, slices.Concat(stored[storedSegmentSize:], stored[:storedSegmentSize]), 0},
		"truncated":        {cipher, stored[:storedSegmentSize], 0},
		"other offset":     {cipher, stored, SegmentSize},
		"other body":       {key.NewBodyCipher([16]byte{1}, [16]byte{3}), stored, 0},
		"other content":    {key.NewBodyCipher([16]byte{3}, [16]byte{2}), stored, 0},
		"other key":        {newTestKey().NewBodyCipher([16]byte{1}, [16]byte{2}), stored, 0},
	} {
		source := NewCursor([][]byte{bytes.Clone(read.stored)})
		err := read.cipher.OpenSegments(*source, int64(len(plaintext)), read.bodyOffset)
		require.ErrorIs(t, err, errkind.Corrupt, name)
	}
}

func TestEnvelopeOpensOnlyUnchangedAndWithItsKey(t *testing.T) {
	wrappingKey := GenerateSecret()
	key := GenerateKey(Policy{Mode: ModeKMS, KeyName: "name"}, 7, wrappingKey)
	opened, err := key.GetEnvelope().OpenKey(wrappingKey)
	require.NoError(t, err)
	require.Equal(t, key.secret, opened.secret)
	require.NotContains(t, string(codec.Encode(key.GetEnvelope())), string(key.secret[:]))
	require.Equal(t, "[secret] [secret]", fmt.Sprintf("%v %x", wrappingKey, wrappingKey))

	_, err = key.GetEnvelope().OpenKey(GenerateSecret())
	require.ErrorIs(t, err, ErrWrongKey)
	for expected, change := range map[errkind.Kind]func(*Envelope){
		ErrWrongKey:     func(envelope *Envelope) { envelope.KeyName = "other" },
		errkind.Corrupt: func(envelope *Envelope) { envelope.FormatVersion++ },
	} {
		changed := *key.GetEnvelope()
		change(&changed)
		_, err = changed.OpenKey(wrappingKey)
		require.ErrorIs(t, err, expected)
	}
}

// TestFormat1IsStable reads bytes that the first release of the format wrote.
func TestFormat1IsStable(t *testing.T) {
	const storedEnvelope = "850102646e616d6507584043f51fa5fcc7a73efa9265c5eb4bdb84b8fb154a96cf8df81f03d3f7e3" +
		"5f5b96ff9664e8b255418b7a28641b91ab52d6d214a090d8c9ef238d5767739c85464a"
	const storedSegment = "3f00bb3cba73d8c88d88c3b8d54eb9d0c8c3cc6c"
	encoded, err := hex.DecodeString(storedEnvelope)
	require.NoError(t, err)
	envelope, err := codec.Decode[Envelope](encoded)
	require.NoError(t, err)
	key, err := envelope.OpenKey(Secret{1, 2, 3})
	require.NoError(t, err)
	stored := sealBytes(key.NewBodyCipher([16]byte{4}, [16]byte{5}), make([]byte, SegmentSize+4), 6, 1<<20)
	require.Equal(t, storedSegment, hex.EncodeToString(stored[storedSegmentSize:]))
}

func BenchmarkOpenSegments(b *testing.B) {
	cipher := newTestKey().NewBodyCipher([16]byte{}, [16]byte{})
	for _, size := range []int{256 << 10, 256 << 20} {
		plaintext := make([]byte, size)
		stored := sealBytes(cipher, plaintext, 0, 1<<20)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				require.NoError(b, cipher.OpenSegments(*NewCursor([][]byte{stored}), int64(size), 0))
				b.StopTimer()
				cipher.SealSegments(NewCursor([][]byte{stored}), plaintext, 0)
				b.StartTimer()
			}
		})
	}
}
