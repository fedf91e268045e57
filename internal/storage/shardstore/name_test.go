package shardstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
)

func FuzzParseFileName(f *testing.F) {
	for _, name := range []string{"7-1-1-d03.v1", "0-0-0-p1-00-12.v2", "4294967296-1-1-d03.v1", "1-1-1-p1-12-06.v1", "1-1-1-d03.v1\n", ""} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if id, version, isShardFile := parseFileName(name); isShardFile {
			require.NoError(t, id.Role.Validate())
			require.Equal(t, name, formatFileName(id, version))
		}
	})
}

func FuzzFileNameRoundTrip(f *testing.F) {
	f.Add(uint64(1<<64-1), uint32(1<<32-1), uint8(11), uint8(0), uint8(0))
	f.Add(uint64(0), uint32(0), uint8(2), uint8(6), uint8(12))
	f.Fuzz(func(t *testing.T, volume uint64, number uint32, index, start, end uint8) {
		id := shard.ID{Volume: shard.VolumeID(volume), Number: number, Role: erasure.Role{Index: index, Start: start, End: end}}
		if id.Role.Validate() != nil {
			return
		}
		parsed, version, isShardFile := parseFileName(GetFileName(id))
		require.True(t, isShardFile)
		require.EqualValues(t, formatVersion, version)
		require.Equal(t, id, parsed)
	})
}
