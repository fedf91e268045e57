package storage_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"restripe/internal/erasure"
	"restripe/internal/shard"
	"restripe/internal/storage"
)

func TestSmallReadsDoNotWaitForTheMemoryOfLargeReads(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		extentLength, readLength int64
		failedNodes              []int
	}{
		"decode of 4 KiB":   {4 << 10, 4 << 10, []int{0}},
		"decode of 16 KiB":  {16 << 10, 16 << 10, []int{0}},
		"decode of 64 KiB":  {64 << 10, 64 << 10, []int{0}},
		"decode of 256 KiB": {256 << 10, 256 << 10, []int{0}},
		"short range":       {16 << 10, 100, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			volume := newVolume(t, erasure.Nested, wideProfile)
			member := volume.appendFullRow(65).getPackedMember(shard.BlockSize, testCase.extentLength)
			ctx, cancel := context.WithTimeout(volume.ctx, time.Minute)
			defer cancel()
			volume.client.ExhaustReadMemory(ctx)
			data, err := volume.client.ReadExtent(ctx, storage.ExtentRequest{
				Extent: member.Extent, End: testCase.readLength, DataSlots: dataSlots,
				Sources: volume.locateShards(volume.shards, testCase.failedNodes...), ReportCorrupt: func(shard.ID) {},
			})
			require.NoError(t, err)
			defer data.ReleaseBuffers()
			require.Equal(t, member.data[:testCase.readLength], bytes.Join(data.Parts, nil))
		})
	}
}
