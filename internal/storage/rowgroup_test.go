package storage_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"restripe/internal/base/qos"
	"restripe/internal/erasure"
	"restripe/internal/metadata"
	"restripe/internal/shard"
)

// sumConversionTraffic returns the bytes that all nodes have moved in qos.ClassConversion.
func (volume *testVolume) sumConversionTraffic() (total metadata.Traffic) {
	for _, node := range volume.nodes {
		readBytes, writtenBytes := node.store.GetByteCounts(qos.ClassConversion)
		_, receivedBytes := node.Meter.GetByteCounts(qos.ClassConversion)
		total = total.AddTraffic(metadata.Traffic{DiskReadBytes: readBytes, DiskWriteBytes: writtenBytes, NetworkBytes: receivedBytes})
	}
	return total
}

func TestConversionOfMixedUsedSlotCountsIsWithinStatedBound(t *testing.T) {
	// Each cycle has rows of 1 to maxRowBlocks blocks, which have every used slot count.
	const cycleCount, maxRowBlocks = 3, 3 * dataSlots
	for _, basis := range []erasure.Basis{erasure.Nested, erasure.Separate} {
		t.Run(string(basis), func(t *testing.T) {
			t.Parallel()
			volume, from := newVolume(t, basis, wideProfile), wideProfile
			for index := range int64(cycleCount * maxRowBlocks) {
				volume.appendRow((index%maxRowBlocks + 1) * shard.BlockSize)
			}
			for _, to := range []erasure.Profile{
				narrowProfile, {DataCount: 4, ParityCount: 3}, wideProfile, {DataCount: 4, ParityCount: 3}, narrowProfile,
				{DataCount: 3, ParityCount: 2}, wideProfile, {DataCount: 3, ParityCount: 3}, wideProfile,
			} {
				var minimum metadata.Traffic
				for _, row := range volume.rows {
					minimum = minimum.AddTraffic(metadata.NewTraffic(volume.code.GetConversionCost(from, to, len(row.chunks)), row.blocks.Count))
				}
				before := volume.sumConversionTraffic()
				volume.convertLayout(to, false)
				after := volume.sumConversionTraffic()
				assertWithinBound := func(name string, byteCount, minBytes int64) {
					assert.LessOrEqual(t, byteCount, minBytes*105/100+256<<10, "%s to %s: %s", from, to, name)
				}
				assertWithinBound("disk read", after.DiskReadBytes-before.DiskReadBytes, minimum.DiskReadBytes)
				assertWithinBound("disk write", after.DiskWriteBytes-before.DiskWriteBytes, minimum.DiskWriteBytes)
				assertWithinBound("network", after.NetworkBytes-before.NetworkBytes, minimum.NetworkBytes)
				from = to
			}
		})
	}
}
