package shardstore

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
)

func encodeExampleRecord() []byte {
	id := shard.ID{Volume: shard.NewVolumeID(7, 1), Number: 1, Role: erasure.NewDataRole(3)}
	return journalRecord{
		id,
		shard.Range{Start: 257, Count: 1},
		make([]byte, entrySize),
		make([]byte, shard.BlockSize),
	}.appendEncoding(
		nil,
	)
}

// A change of these values makes existing journals unreadable, and needs a new format number.
func TestJournalFormatOneIsStable(t *testing.T) {
	record := encodeExampleRecord()
	require.Equal(
		t,
		"\x01\x01\x00\x00\x00\x00\x00\x00\x01\x00\x0c7-1-1-d03.v1",
		string(record[:len(record)-entrySize-shard.BlockSize]),
	)
	batch := append(make([]byte, batchHeaderSize), record...)
	(&journalFile{salt: 5, endOffset: journalHeaderSize}).fillBatchHeader(batch)
	require.Equal(t, "bcccf6013b27f79827100000", hex.EncodeToString(batch[:batchHeaderSize]))
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(encodeExampleRecord())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, remainder, isValid := decodeRecord(encoded); isValid {
			require.Equal(t, encoded, append(record.appendEncoding(nil), remainder...))
		}
	})
}
